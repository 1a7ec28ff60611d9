package dev.varve.cli.imports;

import static java.util.Objects.requireNonNull;

import dev.varve.api.ImportItem;
import dev.varve.cli.client.DataFile;
import dev.varve.cli.imports.csv.Column;
import dev.varve.cli.imports.csv.Mapping;
import dev.varve.cli.imports.csv.Merge;
import dev.varve.cli.output.Console;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import org.h2.mvstore.type.StringDataType;
import org.jspecify.annotations.Nullable;

/**
 * The CSV files of one command. A pipe is copied first, since any later row might belong to a
 * transaction that would be saved already.
 */
final class CsvFiles implements ImportSource {
  private final List<DataFile> files;
  private final List<Mapping> mappings;
  private final Function<String, Column.Named> schema;
  private final List<ImportInput> opened = new ArrayList<>();
  private final ScratchStore scratch = new ScratchStore();
  private @Nullable Merge last;

  CsvFiles(List<DataFile> files, List<Mapping> mappings, Function<String, Column.Named> schema)
      throws IOException {
    this.files = files;
    this.mappings = mappings;
    this.schema = schema;
  }

  /** A second pass comes only after a whole one that found no fault, and reads the same bytes. */
  @Override
  public Iterator<ImportItem> iterator() {
    Merge merge =
        new Merge(
            last == null
                ? scratch.map("begun", StringDataType.INSTANCE, StringDataType.INSTANCE)
                : null);
    for (int i = 0; i < files.size(); i++) {
      int number = i;
      merge.add(files.get(i).name(), () -> read(number), mappings.get(i), schema);
    }
    last = merge;
    return merge;
  }

  private InputStream read(int number) {
    try {
      if (number == opened.size()) {
        opened.add(ImportInput.stored(files.get(number)));
      }
      return opened.get(number).read();
    } catch (IOException e) {
      throw files.get(number).invalid("it cannot be read: " + e);
    }
  }

  @Override
  public void reportChanges() {
    String moves = requireNonNull(last).moves();
    if (moves != null) {
      Console.note(moves);
    }
  }

  @Override
  public void close() throws IOException {
    try (scratch) {
      for (ImportInput input : opened) {
        input.close();
      }
    }
  }
}

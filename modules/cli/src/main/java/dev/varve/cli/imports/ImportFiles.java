package dev.varve.cli.imports;

import dev.varve.api.ImportItem;
import dev.varve.cli.client.DataFile;
import dev.varve.server.format.Format;
import java.io.Closeable;
import java.io.IOException;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The files of one import, which count as one input. Each is opened when it is first reached. */
final class ImportFiles implements Closeable {
  private final List<DataFile> files;
  private final @Nullable Format format;
  private final boolean needsKeys;
  private final List<ImportInput> opened = new CopyOnWriteArrayList<>();

  ImportFiles(List<DataFile> files, @Nullable Format format, boolean needsKeys) {
    this.files = files;
    this.format = format;
    this.needsKeys = needsKeys;
  }

  String name() {
    return files.size() == 1 ? files.getFirst().name() : files.size() + " files";
  }

  boolean hasPipe() {
    return !files.stream().allMatch(DataFile::isRegular);
  }

  /** Starts a pass, and tells the counter how many transactions it has given. */
  Iterator<ImportItem> read(LongConsumer counter) {
    return new Iterator<>() {
      private Iterator<ImportItem> current = Collections.emptyIterator();
      private int reached;
      private long given;

      @Override
      public boolean hasNext() {
        while (!current.hasNext()) {
          current = Collections.emptyIterator();
          if (reached == files.size()) {
            return false;
          }
          current = open(reached++);
        }
        return true;
      }

      @Override
      public ImportItem next() {
        if (!hasNext()) {
          throw new NoSuchElementException();
        }
        counter.accept(++given);
        return current.next();
      }
    };
  }

  @Override
  public void close() throws IOException {
    for (ImportInput input : opened) {
      input.close();
    }
  }

  private TransactionFile open(int number) {
    try {
      if (number == opened.size()) {
        opened.add(ImportInput.checked(files.get(number)));
      }
      return new TransactionFile(opened.get(number), format, needsKeys);
    } catch (IOException e) {
      throw files.get(number).invalid("it cannot be read: " + e);
    }
  }
}

package dev.varve.cli.imports;

import dev.varve.cli.client.Client;
import dev.varve.cli.client.DataFile;
import dev.varve.cli.imports.csv.Column;
import dev.varve.cli.imports.csv.Mapping;
import dev.varve.model.Attribute;
import dev.varve.model.Keyword;
import dev.varve.model.ValueType;
import dev.varve.model.VarveException;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What the commands that save CSV take. */
public final class CsvOptions {
  private static final String DEFINITION =
      "[:db/id :db/isComponent {:db/valueType [:db/ident]} {:db/unique [:db/ident]}]";

  @Option(names = "--csv", description = "The files are CSV, whatever their names.")
  private boolean csv;

  @Option(
      names = "--mapping",
      paramLabel = "FILE",
      description = "A JSON or EDN file that says what the columns of CSV files stand for.")
  private @Nullable String mapping;

  /** Tells whether the files are CSV, which all or none of them must be. */
  public boolean takes(List<DataFile> files) {
    boolean isAsked = csv || mapping != null;
    if (isAsked && files.stream().anyMatch(file -> file.given() != null)) {
      throw VarveException.invalid("--format is for JSON and EDN, and --csv and --mapping for CSV");
    }
    if (!isAsked && files.stream().noneMatch(DataFile::isCsv)) {
      return false;
    }
    for (DataFile file : files) {
      if (!csv && (isAsked ? file.format() != null : !file.isCsv())) {
        throw file.invalid(
            "this is not named as CSV. Save CSV by a command of its own, after its schema");
      }
    }
    return true;
  }

  /** Takes what adds the command's options to the fields of a pull, and makes that call in EDN. */
  public ImportSource open(
      List<DataFile> files, Function<Map<String, @Nullable Object>, Client.Answer> pull)
      throws IOException {
    Map<String, Column.Named> known = new HashMap<>();
    return new CsvFiles(
        files,
        Mapping.of(mapping == null ? null : new DataFile(mapping), files),
        name -> known.computeIfAbsent(name, unused -> attribute(name, pull)));
  }

  private static Column.Named attribute(
      String name, Function<Map<String, @Nullable Object>, Client.Answer> pull) {
    Map<String, @Nullable Object> fields =
        new HashMap<>(Map.of("entity", Keyword.of(name), "pattern", DEFINITION, "sync", true));
    Object found = pull.apply(fields).field("result");
    ValueType type = ValueType.named(ident(found, "db/valueType"));
    if (type == null || !(Client.field(found, "db/id") instanceof Long id)) {
      throw VarveException.invalid(name + " is not an attribute");
    }
    Attribute.Uniqueness uniqueness =
        !(ident(found, "db/unique") instanceof Keyword kind)
            ? Attribute.Uniqueness.NONE
            : kind.name().equals("identity")
                ? Attribute.Uniqueness.IDENTITY
                : Attribute.Uniqueness.VALUE;
    boolean isComponent = Objects.equals(Client.field(found, "db/isComponent"), true);
    return new Column.Named(name, id, type, uniqueness, isComponent);
  }

  private static @Nullable Object ident(@Nullable Object entity, String ref) {
    return Client.field(Client.field(entity, ref), "db/ident");
  }
}

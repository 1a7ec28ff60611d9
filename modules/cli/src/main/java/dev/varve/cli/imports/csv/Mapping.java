package dev.varve.cli.imports.csv;

import dev.varve.cli.client.DataFile;
import dev.varve.model.Coercion;
import dev.varve.model.Keyword;
import dev.varve.model.VarveException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The settings that a mapping gives one CSV file, or one of the objects among them. */
public final class Mapping {
  private static final List<String> SETTINGS =
      List.of(
          "columns key empty change transaction instant user reason skip separator encoding null decimal dates zone"
              .split(" "));

  private final DataFile source;
  private final Map<String, @Nullable Object> fields;

  private Mapping(DataFile source, Map<String, @Nullable Object> fields) {
    this.source = source;
    this.fields = fields;
  }

  /** Returns the settings of each file, in turn. */
  public static List<Mapping> of(@Nullable DataFile source, List<DataFile> files)
      throws IOException {
    if (source == null) {
      return files.stream().map(file -> new Mapping(file, Map.of())).toList();
    }
    Mapping top = new Mapping(source, source.request());
    Mapping listed = top.object("files");
    top.fields.remove("files");
    List<String> names =
        files.stream()
            .map(file -> String.valueOf(Path.of(file.plainName()).getFileName()))
            .toList();
    if (!listed.names().isEmpty() && !listed.names().equals(Set.copyOf(names))) {
      throw source.invalid(
          "it lists the files %s, and the command gives %s".formatted(listed.names(), names));
    }
    List<Mapping> mappings = new ArrayList<>();
    for (String name : names) {
      Map<String, @Nullable Object> own = new HashMap<>(top.fields);
      own.putAll(listed.object(name).fields);
      mappings.add(new Mapping(source, own).allowing(SETTINGS));
    }
    return mappings;
  }

  Mapping allowing(List<String> known) {
    for (String name : names()) {
      if (!known.contains(name)) {
        throw invalid(name, "there is no such setting. Give any of " + String.join(", ", known));
      }
    }
    return this;
  }

  Set<String> names() {
    return new TreeSet<>(fields.keySet());
  }

  /** Is empty if the setting is not given. */
  Mapping object(String name) {
    Map<?, ?> object = get(name, Map.class, "an object");
    return new Mapping(source, source.fields(object == null ? Map.of() : object));
  }

  @Nullable String text(String name) {
    return fields.get(name) instanceof Keyword word
        ? word.text()
        : get(name, String.class, "a string");
  }

  long count(String name) {
    Long count = get(name, Long.class, "a whole number");
    if (count != null && count < 0) {
      throw invalid(name, "it cannot be negative");
    }
    return count == null ? 0 : count;
  }

  @Nullable String oneOf(String name, String one, String other) {
    String text = text(name);
    if (text != null && !text.equals(one) && !text.equals(other)) {
      throw invalid(name, "give \"%s\" or \"%s\"".formatted(one, other));
    }
    return text;
  }

  <T> @Nullable T parsed(String name, Function<String, T> parser, String wanted) {
    String text = text(name);
    try {
      return text == null ? null : parser.apply(text);
    } catch (IllegalArgumentException | DateTimeException | VarveException e) {
      throw invalid(name, Coercion.describe(text) + " is not " + wanted);
    }
  }

  VarveException invalid(String name, String problem) {
    return source.invalid(Coercion.describe(name) + ": " + problem);
  }

  private <T> @Nullable T get(String name, Class<T> type, String wanted) {
    Object value = fields.get(name);
    if (value != null && !type.isInstance(value)) {
      throw invalid(name, Coercion.describe(value) + " is not " + wanted);
    }
    return type.cast(value);
  }
}

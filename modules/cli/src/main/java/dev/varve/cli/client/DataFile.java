package dev.varve.cli.client;

import dev.varve.model.Coercion;
import dev.varve.model.Keyword;
import dev.varve.model.Symbol;
import dev.varve.model.TxRequest;
import dev.varve.model.VarveException;
import dev.varve.server.format.Format;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A JSON or EDN file of requests. The name {@code -} stands for standard input.
 *
 * @param given its format. Without one it is EDN if its name says so, and otherwise JSON
 */
public record DataFile(String name, @Nullable Format given) {
  /** Ends the message of an error of syntax, if nothing has said what the format is. */
  public static final String FORMAT_ADVICE =
      ". If this is EDN, give --format edn. To save CSV, give --csv";

  private static final Set<String> REQUEST_FIELDS = Set.of("data", "key", "user", "reason");

  private static final Pattern STRING = Pattern.compile("\"(?:[^\"\\\\]++|\\\\.)*+\"");

  /** A text without its strings that has only JSON's tokens, with a separator among them. */
  private static final Pattern JSON_TOKENS =
      Pattern.compile(
          "(?s)(?=.*[,:])(?:[\\s\\[\\]{},:]++|-?[0-9][0-9.eE+-]*+|true|false|null)*+(?:(?:;|#_).*)?");

  public DataFile(String name) {
    this(name, null);
  }

  /** Tells whether an argument names such a file. */
  public static boolean isNamedBy(String argument) {
    return argument.equals("-") || argument.matches("(?i)[^\\[:=][^=]*\\.(json|edn)");
  }

  /** Reads an argument of a command, which may be JSON or EDN. Faulty JSON is not taken for EDN. */
  public static List<Object> readArgument(String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    try {
      return Format.JSON.read(bytes);
    } catch (VarveException asJson) {
      if (JSON_TOKENS.matcher(STRING.matcher(text).replaceAll(" ")).matches()) {
        throw VarveException.invalid(
            asJson.getMessage() + ". If this is EDN, leave out the commas");
      }
      try {
        return Format.EDN.read(bytes);
      } catch (VarveException asEdn) {
        throw asEdn.getMessage().equals(asJson.getMessage())
            ? asEdn
            : VarveException.invalid(
                "neither JSON nor EDN. " + asJson.getMessage() + ". " + asEdn.getMessage());
      }
    }
  }

  public InputStream open() throws IOException {
    if (Files.isDirectory(Path.of(name))) {
      throw invalid("this is a directory, not a file");
    }
    return name.equals("-") ? System.in : Files.newInputStream(Path.of(name));
  }

  /** Tells whether it can be read twice. */
  public boolean isRegular() {
    return !name.equals("-") && Files.isRegularFile(Path.of(name));
  }

  /** Returns the name without a final {@code .gz}. */
  public String plainName() {
    return name.regionMatches(true, name.length() - 3, ".gz", 0, 3)
        ? name.substring(0, name.length() - 3)
        : name;
  }

  /** Tells whether its name says so, and no format is given. */
  public boolean isCsv() {
    return given == null && plainName().matches("(?is).*\\.[ct]sv");
  }

  /** Returns null if none is given, and the name does not say. */
  public @Nullable Format format() {
    if (given != null) {
      return given;
    }
    String plain = plainName();
    return switch (plain.substring(plain.lastIndexOf('.') + 1).toLowerCase(Locale.ROOT)) {
      case "json", "jsonl", "ndjson" -> Format.JSON;
      case "edn" -> Format.EDN;
      default -> null;
    };
  }

  /** Names a command's files in what it reports. */
  public static String label(List<DataFile> files) {
    return files.size() == 1 ? files.getFirst().name() : files.size() + " files";
  }

  /** Says which file is given twice, as wildcards do with a link or a gzipped copy, if one is. */
  public static @Nullable String repeated(List<DataFile> files) throws IOException {
    Map<Object, DataFile> seen = new HashMap<>();
    for (DataFile file : files) {
      Set<Object> marks = new HashSet<>();
      marks.add(Path.of(file.plainName()).toAbsolutePath().normalize().toString());
      if (file.isRegular()) {
        Path real = Path.of(file.name).toRealPath();
        marks.add(new DataFile(real.toString()).plainName());
        marks.add(Files.readAttributes(real, BasicFileAttributes.class).fileKey());
      }
      for (Object mark : marks) {
        DataFile earlier = mark == null ? null : seen.put(mark, file);
        if (earlier != null) {
          return file.name
              + " is given twice"
              + (earlier.equals(file) ? "" : ", once as " + earlier.name);
        }
      }
    }
    return null;
  }

  /** Reads one transaction, which may have no fields but its own four. */
  public static TxRequest asRequest(Object item) {
    Map<?, ?> object = item instanceof Map<?, ?> map ? map : Map.of("data", item);
    if (!(Client.field(object, "data") instanceof List<?> data)) {
      throw VarveException.invalid(notATransaction(item));
    }
    Map<String, @Nullable String> texts = new HashMap<>();
    object.forEach((key, value) -> {
      String field = fieldName(key);
      if (!REQUEST_FIELDS.contains(field) || texts.containsKey(field)) {
        throw VarveException.invalid(
            "unexpected field "
                + Coercion.describe(key)
                + ": a transaction has data, key, user and reason, once each");
      }
      if (!field.equals("data") && value != null && !(value instanceof String)) {
        throw VarveException.invalid(
            "the " + field + " must be a string, not " + Coercion.describe(value));
      }
      texts.put(field, value instanceof String text ? text : null);
    });
    return new TxRequest(
        TxRequest.of(data).data(), texts.get("key"), texts.get("user"), texts.get("reason"));
  }

  private static String notATransaction(@Nullable Object item) {
    return "a transaction is a list of operations, or an object with that list as \"data\", not "
        + Coercion.describe(item)
        + (item instanceof Symbol ? ". This looks like plain text. If it is CSV, give --csv" : "");
  }

  /** Returns the top-level values, of which there is at least one. */
  List<Object> values() throws IOException {
    byte[] bytes;
    try (InputStream in = open()) {
      bytes = in.readAllBytes();
    }
    Format format = format();
    List<Object> values;
    try {
      values = (format == null ? Format.JSON : format).read(bytes);
    } catch (VarveException e) {
      throw new VarveException(
          e.code(), name + ": " + e.getMessage() + (format == null ? FORMAT_ADVICE : ""), e);
    }
    if (values.isEmpty()) {
      throw invalid("the file is empty");
    }
    return values;
  }

  /** Returns the fields of the file's one request. */
  public Map<String, @Nullable Object> request() throws IOException {
    List<Object> values = values();
    if (values.size() == 1 && values.getFirst() instanceof Map<?, ?> request) {
      return fields(request);
    }
    throw invalid("the file must hold one object, with the fields of the request");
  }

  /** Returns the fields of a query's request, from a file that holds those or only the query. */
  public Map<String, @Nullable Object> query() throws IOException {
    List<Object> values = values();
    boolean bare =
        values.size() == 1
            && (!(values.getFirst() instanceof Map<?, ?> map)
                || map.containsKey(Keyword.of("find")));
    if (bare) {
      return Map.of("query", values.getFirst());
    }
    if (values.size() == 1 && values.getFirst() instanceof Map<?, ?> request) {
      return fields(request);
    }
    throw invalid("the file must hold one query, or one object with the fields of the request");
  }

  /**
   * Returns the fields of each transaction. A transaction is a list of operations or an object with
   * {@code data}. A file holds one, several in a row, or a list of them.
   */
  public List<Map<String, @Nullable Object>> transactions() throws IOException {
    List<Map<String, @Nullable Object>> transactions = new ArrayList<>();
    for (Object value : values()) {
      List<?> group =
          value instanceof List<?> items
                  && !items.isEmpty()
                  && items.stream().allMatch(DataFile::isTransaction)
              ? items
              : List.of(value);
      for (Object item : group) {
        Map<String, @Nullable Object> request =
            fields(item instanceof Map<?, ?> object ? object : Map.of("data", item));
        if (!(request.get("data") instanceof List)) {
          throw invalid(notATransaction(item));
        }
        transactions.add(request);
      }
    }
    return transactions;
  }

  /** An operation is a list that starts with a name, or a map of attributes. This is neither. */
  private static boolean isTransaction(@Nullable Object item) {
    return switch (item) {
      case List<?> list ->
          !list.isEmpty() && (list.getFirst() instanceof List || list.getFirst() instanceof Map);
      case Map<?, ?> map ->
          Client.field(map, "data") instanceof List
              && map.keySet().stream().allMatch(key -> REQUEST_FIELDS.contains(fieldName(key)));
      case null, default -> false;
    };
  }

  /** Returns an object of this file, with strings for its keys. */
  public Map<String, @Nullable Object> fields(Map<?, ?> object) {
    Map<String, @Nullable Object> fields = new LinkedHashMap<>();
    object.forEach((key, value) -> fields.put(fieldName(key), value));
    if (fields.size() < object.size()) {
      throw invalid("a field is given twice, as a string and as a keyword");
    }
    return fields;
  }

  private static String fieldName(Object key) {
    return key instanceof Keyword keyword ? keyword.text() : key.toString();
  }

  public VarveException invalid(String problem) {
    return VarveException.invalid(name + ": " + problem);
  }
}

package dev.varve.model.text;

import dev.varve.model.Bytes;
import dev.varve.model.Instants;
import dev.varve.model.Keyword;
import dev.varve.model.Symbol;
import dev.varve.model.TempId;
import dev.varve.model.VarveException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.time.Instant;
import java.time.LocalDate;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes EDN as plain data.
 *
 * <p>Scalars are null, {@link Boolean}, {@link String}, {@link Keyword}, {@link Symbol}, {@link
 * Long}, {@link BigInteger}, {@link BigDecimal} and {@link Double}. The tags are {@code #inst}
 * ({@link Instant}), {@code #date} ({@link LocalDate}), {@code #uuid}, {@code #db/id} ({@link
 * TempId}), {@code #bytes} (base64, {@link Bytes}), {@code #uri}, and {@code #symbol} and {@code
 * #keyword} for a name that EDN would read as something else. A vector is a {@link List} and a list
 * is an {@link EdnList}. Sets and maps keep the order in which they were written. From Clojure's
 * notation, a type hint is skipped and a regular expression is read as its text.
 *
 * <p>Malformed text is an invalid error that names the line and the column.
 */
public final class Edn {
  private static final int PIECE_CHARACTERS = 1 << 16;

  private Edn() {}

  /** Reads a text that holds exactly one form, which is not {@code nil}. */
  public static Object parse(String text) {
    return new EdnReader(text, () -> {}).only();
  }

  /** Reads every form of a text. None may be {@code nil}. */
  public static List<Object> parseAll(String text) {
    return parseAll(text, () -> {});
  }

  /**
   * As {@link #parseAll(String)}, with a call for each form, nested ones too, that may refuse it.
   */
  public static List<Object> parseAll(String text, Runnable eachForm) {
    return new EdnReader(text, eachForm).all();
  }

  /** Writes data on one line, so that {@link #parse} reads it back. */
  public static String print(@Nullable Object data) {
    StringBuilder out = new StringBuilder();
    print(out, data, unused -> {});
    return out.toString();
  }

  /** As {@link #print}, a piece at a time, so that no collection or text is held whole. */
  public static void print(@Nullable Object data, Consumer<String> pieces) {
    StringBuilder out = new StringBuilder();
    print(
        out,
        data,
        full -> {
          if (full.length() > PIECE_CHARACTERS) {
            pieces.accept(full.toString());
            full.setLength(0);
          }
        });
    pieces.accept(out.toString());
  }

  private static void print(
      StringBuilder out, @Nullable Object data, Consumer<StringBuilder> drain) {
    switch (data) {
      case null -> out.append("nil");
      case String text -> quote(out, text, drain);
      case Symbol symbol when !readsBack(symbol) ->
          quote(out.append("#symbol "), symbol.text(), drain);
      case Keyword keyword when !readsBack(keyword) ->
          quote(out.append("#keyword "), keyword.text(), drain);
      case Keyword unused -> out.append(data);
      case Symbol unused -> out.append(data);
      case Long unused -> out.append(data);
      case Integer unused -> out.append(data);
      case Boolean unused -> out.append(data);
      case Double unused -> out.append(data);
      case Float unused -> out.append(data);
      case BigDecimal number -> out.append(number).append('M');
      case BigInteger number -> out.append(number).append('N');
      case Instant instant -> quote(out.append("#inst "), Instants.format(instant), drain);
      case LocalDate date -> quote(out.append("#date "), date.toString(), drain);
      case UUID uuid -> quote(out.append("#uuid "), uuid.toString(), drain);
      case Bytes bytes -> quote(out.append("#bytes "), bytes.toString(), drain);
      case URI uri -> quote(out.append("#uri "), uri.toString(), drain);
      case TempId id ->
          out.append("#db/id [:")
              .append(id.partition())
              .append(id.number() == 0 ? "" : " " + id.number())
              .append(']');
      case EdnList items -> printAll(out, "(", items, ')', drain);
      case Set<?> items -> printAll(out, "#{", items, '}', drain);
      case Iterable<?> items -> printAll(out, "[", items, ']', drain);
      case Map<?, ?> map -> {
        String separator = "";
        out.append('{');
        for (Map.Entry<?, ?> entry : map.entrySet()) {
          print(out.append(separator), entry.getKey(), drain);
          print(out.append(' '), entry.getValue(), drain);
          separator = ", ";
        }
        out.append('}');
      }
      default -> throw VarveException.invalid("EDN has no form for " + data.getClass().getName());
    }
    drain.accept(out);
  }

  /** Java can make any keyword, and EDN has none whose name starts with a digit after its slash. */
  private static boolean readsBack(Keyword keyword) {
    try {
      return Keyword.of(keyword.text()).equals(keyword)
          && (keyword.namespace().isEmpty() || !Character.isDigit(keyword.name().charAt(0)));
    } catch (VarveException e) {
      return false;
    }
  }

  /** Tells whether a symbol's bare text means that symbol, as {@code nil} and {@code -1} do not. */
  private static boolean readsBack(Symbol symbol) {
    try {
      return parse(symbol.text()).equals(symbol);
    } catch (VarveException e) {
      return false;
    }
  }

  private static void printAll(
      StringBuilder out,
      String open,
      Iterable<?> items,
      char close,
      Consumer<StringBuilder> drain) {
    String separator = "";
    out.append(open);
    for (Object item : items) {
      print(out.append(separator), item, drain);
      separator = " ";
    }
    out.append(close);
  }

  private static void quote(StringBuilder out, String text, Consumer<StringBuilder> drain) {
    out.append('"');
    for (int i = 0; i < text.length(); ) {
      drain.accept(out);
      int c = text.codePointAt(i);
      i += Character.charCount(c);
      switch (c) {
        case '"', '\\' -> out.append('\\').append((char) c);
        case '\n' -> out.append("\\n");
        case '\r' -> out.append("\\r");
        case '\t' -> out.append("\\t");
        default -> {
          // UTF-8 has no form for half a surrogate pair.
          if (c < ' ' || Character.getType(c) == Character.SURROGATE) {
            out.append("\\u").append(HexFormat.of().toHexDigits((char) c));
          } else {
            out.appendCodePoint(c);
          }
        }
      }
    }
    out.append('"');
  }
}

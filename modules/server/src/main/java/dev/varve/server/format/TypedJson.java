package dev.varve.server.format;

import dev.varve.model.Bytes;
import dev.varve.model.Coercion;
import dev.varve.model.Keyword;
import dev.varve.model.Symbol;
import dev.varve.model.Unordered;
import dev.varve.model.ValueType;
import dev.varve.model.VarveException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The tags of typed JSON. A value that plain JSON would write as a string, though it is none, is an
 * object with one member: {@code {"#bigdec": "12.50"}}. A map that would look like that is written
 * as {@code {"#map": [key, value]}}.
 */
final class TypedJson {
  static final String MAP = "#map";

  /** Is read, and never written. */
  private static final String SET = "#set";

  private TypedJson() {}

  static boolean isTag(String onlyKey) {
    return onlyKey.startsWith("#");
  }

  /** Returns null for a value that needs no tag. */
  static @Nullable String tagOf(@Nullable Object value) {
    return switch (value) {
      case Keyword _ -> "#keyword";
      case BigDecimal _ -> "#bigdec";
      case Instant _ -> "#instant";
      case LocalDate _ -> "#date";
      case UUID _ -> "#uuid";
      case BigInteger _ -> "#bigint";
      case Bytes _ -> "#bytes";
      case Symbol _ -> "#symbol";
      case URI _ -> "#uri";
      case null, default -> null;
    };
  }

  static Object read(String tag, @Nullable Object content) {
    if (tag.equals(MAP)) {
      if (content instanceof List<?> entry
          && entry.size() == 2
          && entry.getFirst() instanceof String key) {
        return Collections.<String, @Nullable Object>singletonMap(key, entry.getLast());
      }
      throw VarveException.invalid(MAP + " takes a list of a string and a value");
    }
    if (tag.equals(SET)) {
      if (content instanceof List<?> members) {
        return new Unordered(members);
      }
      throw VarveException.invalid(SET + " takes a list");
    }
    ValueType type =
        switch (tag) {
          case "#keyword" -> ValueType.KEYWORD;
          case "#bigdec" -> ValueType.BIGDEC;
          case "#instant" -> ValueType.INSTANT;
          case "#date" -> ValueType.DATE;
          case "#uuid" -> ValueType.UUID;
          case "#bigint" -> ValueType.BIGINT;
          case "#bytes" -> ValueType.BYTES;
          case "#symbol" -> ValueType.SYMBOL;
          case "#uri" -> ValueType.URI;
          default -> throw VarveException.invalid("unknown tag " + Coercion.describe(tag));
        };
    return Coercion.to(type, content);
  }
}

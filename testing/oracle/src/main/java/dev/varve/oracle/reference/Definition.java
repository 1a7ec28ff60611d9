package dev.varve.oracle.reference;

import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * An attribute at some t.
 *
 * @param first the first name that it had, which never stops working
 * @param unique {@code identity}, {@code value} or empty
 */
public record Definition(
    String first, String name, String type, boolean many, String unique, boolean component) {
  public boolean isRef() {
    return type.equals("ref");
  }

  public boolean isUnique() {
    return !unique.isEmpty();
  }

  /** Compares two values, decimals by value. */
  public boolean same(Object one, Object other) {
    return type.equals("bigdec")
        ? new BigDecimal((String) one).compareTo(new BigDecimal((String) other)) == 0
        : one.equals(other);
  }

  boolean accepts(@Nullable Object value) {
    return switch (type) {
      case "long" -> value instanceof Long;
      case "boolean" -> value instanceof Boolean;
      case "double" -> value instanceof Double;
      case "float" -> value instanceof Float;
      default -> value instanceof String;
    };
  }
}

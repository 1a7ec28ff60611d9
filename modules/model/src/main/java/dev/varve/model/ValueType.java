package dev.varve.model;

import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The type of an attribute. The order fixes each type's built-in entity id, so it never changes.
 */
public enum ValueType {
  REF,
  STRING,
  KEYWORD,
  LONG,
  BIGDEC,
  INSTANT,
  UUID,
  BOOLEAN,
  BYTES,
  DOUBLE,
  FLOAT,
  BIGINT,
  URI,
  SYMBOL,
  TUPLE,
  /**
   * A calendar day. It is not among the {@link BuiltIns}: the first transaction that uses it makes
   * its entity.
   */
  DATE;

  /**
   * Another name for {@link #STRING}. A release without rights stops at a type that it does not
   * know, so it cannot follow a database in which they are enabled.
   */
  public static final Keyword POLICY = new Keyword("db.type/policy");

  /** As {@link #POLICY}, for constraints, which such a release would not keep. */
  public static final Keyword CONSTRAINT = new Keyword("db.type/constraint");

  private static final Map<Keyword, ValueType> BY_IDENT =
      Stream.of(values()).collect(Collectors.toUnmodifiableMap(ValueType::ident, type -> type));

  /** Returns the type that has this ident, or null. */
  public static @Nullable ValueType named(@Nullable Object ident) {
    if (POLICY.equals(ident) || CONSTRAINT.equals(ident)) {
      return STRING;
    }
    return ident == null ? null : BY_IDENT.get(ident);
  }

  /** Returns the short name, such as {@code bigdec}. */
  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns the type's ident, such as {@code :db.type/bigdec}. */
  public Keyword ident() {
    return new Keyword("db.type/" + label());
  }
}

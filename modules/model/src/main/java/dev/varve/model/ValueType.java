package dev.varve.model;

import java.util.Locale;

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
  TUPLE;

  /** Returns the short name, such as {@code bigdec}. */
  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns the type's ident, such as {@code :db.type/bigdec}. */
  public Keyword ident() {
    return new Keyword("db.type/" + label());
  }
}

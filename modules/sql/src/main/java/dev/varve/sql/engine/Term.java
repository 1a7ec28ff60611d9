package dev.varve.sql.engine;

import java.util.function.Function;
import java.util.function.Supplier;
import org.h2.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * An expression with its type, in H2's words. Those never include a caller's text: names are
 * numbers, and each constant and operation is a numbered call back into the {@link Run}.
 *
 * @param constant gives its value, if that needs no row
 * @param untyped gives it any type, if it is a string, NULL or a parameter that has none yet.
 *     Otherwise that is text
 */
record Term(
    String sql,
    SqlType type,
    @Nullable Supplier<Value> constant,
    @Nullable Function<SqlType, Term> untyped) {
  Term(String sql, SqlType type) {
    this(sql, type, null, null);
  }

  boolean isUntyped() {
    return untyped != null;
  }

  String typeName() {
    return isUntyped() ? "unknown" : type.sqlName();
  }

  /** Returns the value of an expression that a clause needs before it reads a row. */
  Value value(String clause) {
    if (constant == null) {
      throw SqlException.unsupported(
          "in " + clause + ", anything but constants and functions of them");
    }
    return constant.get();
  }

  @Override
  public String toString() {
    return sql;
  }
}

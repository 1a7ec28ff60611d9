package dev.varve.query.value;

import org.jspecify.annotations.Nullable;

/** Stands in a row for a variable that is bound to nil, since null there means unbound. */
public enum Nil {
  NIL;

  public static Object wrap(@Nullable Object value) {
    return value == null ? NIL : value;
  }

  public static @Nullable Object unwrap(@Nullable Object held) {
    return held instanceof Nil ? null : held;
  }
}

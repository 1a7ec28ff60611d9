package dev.varve.query;

import org.jspecify.annotations.Nullable;

/** Stands in a row for a variable that is bound to nil, since null there means unbound. */
enum Nil {
  NIL;

  static Object wrap(@Nullable Object value) {
    return value == null ? NIL : value;
  }

  static @Nullable Object unwrap(@Nullable Object held) {
    return held instanceof Nil ? null : held;
  }
}

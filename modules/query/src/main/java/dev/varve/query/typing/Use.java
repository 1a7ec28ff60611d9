package dev.varve.query.typing;

/**
 * How a value meets a type. Where several offer to convert an input, the first here is asked first.
 */
enum Use {
  /** It shares a variable, and so has to be the very same value. */
  MATCHED,
  /** It stands in for such values, and takes their type if it can. */
  DEFAULT,
  /** It is tested for equality, in which numbers count by value. */
  EQUATED,
  ORDERED,
  /** A function takes it. */
  OPERAND,
  /** A function will convert it, so it has to fit and yet stays as it is. */
  CHECKED;

  boolean isExact() {
    return this == MATCHED || this == DEFAULT;
  }

  /** Tells whether numbers of any two types meet, and tuples of any two lengths. */
  boolean orders() {
    return compareTo(ORDERED) >= 0;
  }
}

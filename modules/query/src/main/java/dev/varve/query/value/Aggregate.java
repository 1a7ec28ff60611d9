package dev.varve.query.value;

import dev.varve.model.VarveException;
import java.util.Arrays;
import java.util.Locale;
import java.util.stream.Collectors;

/** The aggregate functions. Each gives the same result in whatever order it meets its values. */
public enum Aggregate {
  AVG,
  COUNT,
  COUNT_DISTINCT,
  DISTINCT,
  MAX,
  MEDIAN,
  MIN,
  STDDEV,
  SUM,
  VARIANCE;

  public static Aggregate named(String name, int arguments) {
    if (name.equals("rand") || name.equals("sample")) {
      throw VarveException.invalid("an answer never changes, so nothing in a query is random");
    }
    for (Aggregate function : values()) {
      if (function.label().equals(name)) {
        if (arguments != 1 && !(arguments == 2 && (function == MIN || function == MAX))) {
          throw VarveException.invalid(name + " takes one variable");
        }
        return function;
      }
    }
    throw VarveException.invalid(
        "the aggregates are "
            + Arrays.stream(values()).map(Aggregate::label).collect(Collectors.joining(", ")));
  }

  /** Tells whether its result is made of some of the values that it was given. */
  public boolean keepsValues() {
    return this == MIN || this == MAX || this == DISTINCT;
  }

  /** Tells whether it takes only numbers, and how often one comes changes its result. */
  public boolean isTotal() {
    return !keepsValues() && this != COUNT && this != COUNT_DISTINCT;
  }

  private String label() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}

package dev.varve.rivals;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** One quantity, measured in several windows. */
final class Figure {
  private final List<Double> values = new ArrayList<>();

  void add(double value) {
    values.add(value);
    Collections.sort(values);
  }

  double median() {
    return values.get(values.size() / 2);
  }

  @Override
  public String toString() {
    return (median() < 100 ? "%.1f [%.1f-%.1f]" : "%.0f [%.0f-%.0f]")
        .formatted(median(), values.getFirst(), values.getLast());
  }
}

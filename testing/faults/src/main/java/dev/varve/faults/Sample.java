package dev.varve.faults;

import dev.varve.oracle.Dice;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A bounded, uniform sample of everything that was added. Thread-safe. */
final class Sample<T> {
  private static final int SIZE = 20_000;

  private final List<T> items = new ArrayList<>();
  private final Dice dice = new Dice();
  private long added;

  synchronized void add(T item) {
    long place = dice.below(++added);
    if (items.size() < SIZE) {
      items.add(item);
    } else if (place < SIZE) {
      items.set((int) place, item);
    }
  }

  synchronized Optional<T> pick() {
    return items.isEmpty() ? Optional.empty() : Optional.of(dice.pick(items));
  }
}

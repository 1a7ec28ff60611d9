package dev.varve.tx.rules;

import dev.varve.model.Attribute;
import dev.varve.tx.Place;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An entity as a request names it. Each has a slot, numbered from 0, in which its id is kept. */
sealed interface Ref {
  int slot();

  /** An entity given by its id or its ident. */
  record Id(int slot, long e, Place place) implements Ref {}

  /** A lookup ref. Any refs in its value have lower slots. */
  record Lookup(int slot, Attribute attribute, Object value, Place place) implements Ref {}

  /** A tempid, or a map without an id, which has no name. */
  record Temp(int slot, @Nullable String name, Place place) implements Ref {}

  /** The transaction's own entity. */
  record Tx(int slot) implements Ref {}

  /** Returns the refs in a value: the value itself, or slots of a tuple. */
  static List<Ref> within(Object value) {
    return switch (value) {
      case Ref ref -> List.of(ref);
      case List<?> tuple ->
          tuple.stream().filter(Ref.class::isInstance).map(Ref.class::cast).toList();
      default -> List.of();
    };
  }

  /** Returns a value with each ref in it replaced. */
  static Object replace(Object value, Function<Ref, Object> replacement) {
    if (value instanceof Ref ref) {
      return replacement.apply(ref);
    }
    if (!(value instanceof ArrayList<?> tuple)) {
      return value;
    }
    List<@Nullable Object> slots = new ArrayList<>(tuple.size());
    for (Object slot : tuple) {
      slots.add(slot instanceof Ref ref ? replacement.apply(ref) : slot);
    }
    return slots;
  }
}

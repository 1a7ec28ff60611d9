package dev.varve.system;

import dev.varve.api.Fact;
import dev.varve.model.Values;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * What holds of the {@code c/} attributes after some transactions of the log. Immutable, and it
 * shares with the one before it every entity that did not change.
 */
final class Replayed {
  static final Replayed EMPTY = new Replayed(new TreeMap<>());

  private final SortedMap<Long, Map<String, Set<Object>>> entities;

  private Replayed(SortedMap<Long, Map<String, Set<Object>>> entities) {
    this.entities = entities;
  }

  Replayed after(List<Fact> facts) {
    Replayed next = new Replayed(new TreeMap<>(entities));
    for (Fact fact : facts) {
      if (fact.a().text().startsWith("c/")) {
        next.change(fact.e(), fact.a().text().substring(2), fact.v(), fact.added());
      }
    }
    return next;
  }

  /** Returns what holds once some entities have one value in place of another. */
  Replayed replacing(List<Long> holders, String name, Object old, Object value) {
    Replayed next = new Replayed(new TreeMap<>(entities));
    for (long e : holders) {
      next.change(e, name, old, false);
      next.change(e, name, value, true);
    }
    return next;
  }

  /** Returns an attribute's values in order. */
  Set<Object> of(long e, String name) {
    return entities.getOrDefault(e, Map.of()).getOrDefault(name, Set.of());
  }

  /** Returns the entities that have a value, in order. */
  List<Long> holders(String name, Object value) {
    return entities.keySet().stream().filter(e -> of(e, name).contains(value)).toList();
  }

  private void change(long e, String name, Object value, boolean added) {
    Set<Object> values = new TreeSet<>(Values::compare);
    values.addAll(of(e, name));
    if (!(added ? values.add(value) : values.remove(value))) {
      throw new AssertionError("a fact of the log changes nothing: " + List.of(e, name, value));
    }
    Map<String, Set<Object>> entity = new HashMap<>(entities.getOrDefault(e, Map.of()));
    entity.put(name, values);
    entities.put(e, entity);
  }
}

package dev.varve.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Fact;
import dev.varve.api.Transaction;
import dev.varve.model.Values;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/** What holds of the {@code c/} attributes after some transactions of the log. */
final class Replayed {
  private final SortedMap<Long, Map<String, Set<Object>>> entities = new TreeMap<>();

  Replayed(List<Transaction> log) {
    for (Transaction transaction : log) {
      for (Fact fact : transaction.facts()) {
        if (fact.a().text().startsWith("c/")) {
          Set<Object> values = of(fact.e(), fact.a().text().substring(2));
          assertThat(fact.added() ? values.add(fact.v()) : values.remove(fact.v())).isTrue();
        }
      }
    }
  }

  /** Returns an attribute's values in order, which the caller may change. */
  Set<Object> of(long e, String name) {
    return entities
        .computeIfAbsent(e, _ -> new HashMap<>())
        .computeIfAbsent(name, _ -> new TreeSet<>(Values::compare));
  }

  /** Returns the entities that have a value, in order. */
  List<Long> holders(String name, Object value) {
    return entities.keySet().stream().filter(e -> of(e, name).contains(value)).toList();
  }
}

package dev.varve.oracle.reference;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Datomic's pull, without its default limit. An attribute goes by any name that it has today. */
record Pull(Snapshot db, Snapshot today) {
  private static final List<String> EVERYTHING = List.of("*");

  /**
   * Pulls an entity. Only the unbroken line of whole entities that contain it is not expanded
   * again.
   */
  Map<String, Object> entity(List<?> pattern, long e, Set<Long> above) {
    Map<String, Object> result = new TreeMap<>();
    Set<Long> path = new HashSet<>(above);
    if (pattern.contains("*")) {
      path.add(e);
      result.put("db/id", e);
      db.about(e).forEach(fact -> select(result, e, db.definition(fact).name(), null, path));
    }
    for (Object selection : pattern) {
      if (selection instanceof Map<?, ?> nested) {
        nested.forEach((name, inner) -> select(result, e, (String) name, (List<?>) inner, path));
      } else if (selection.equals("db/id")) {
        result.put("db/id", e);
      } else if (!selection.equals("*")) {
        select(result, e, (String) selection, null, path);
      }
    }
    return result;
  }

  @Nullable Long lookup(String name, Object value) {
    Definition attribute = attribute(name);
    return attribute == null ? null : db.holders(attribute, value).findFirst().orElse(null);
  }

  private @Nullable Definition attribute(String name) {
    return db.attribute(Objects.requireNonNull(today.attribute(name), name).first());
  }

  private void select(
      Map<String, Object> result, long e, String name, @Nullable List<?> inner, Set<Long> path) {
    boolean reverse = name.contains("/_");
    Definition attribute = attribute(name.replace("/_", "/"));
    result.remove(name);
    if (attribute == null) {
      return;
    }
    boolean many = reverse ? !attribute.component() : attribute.many();
    List<?> found =
        reverse ? db.holders(attribute, e).sorted().toList() : db.values(e, attribute.first());
    List<Object> values = new ArrayList<>();
    for (Object value : found.subList(0, many ? found.size() : Math.min(1, found.size()))) {
      if (!attribute.isRef()) {
        values.add(value);
      } else if (inner != null) {
        values.add(entity(inner, (Long) value, Set.of()));
      } else if (attribute.component() && !reverse && !path.contains((Long) value)) {
        values.add(entity(EVERYTHING, (Long) value, path));
      } else {
        values.add(Map.of("db/id", value));
      }
    }
    values.removeIf(Map.of()::equals);
    if (!values.isEmpty()) {
      result.put(name, many ? values : values.getFirst());
    }
  }
}

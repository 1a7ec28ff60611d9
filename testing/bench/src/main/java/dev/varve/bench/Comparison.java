package dev.varve.bench;

import dev.varve.model.Keyword;
import dev.varve.oracle.JsonShape;
import dev.varve.oracle.load.ClaimsSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Holds a pulled claim, as Java values or as parsed JSON, against the generator's view of it. */
final class Comparison {
  private Comparison() {}

  /** Returns the path to the first difference and what it is, or null. Ids are not compared. */
  static @Nullable String difference(Map<?, ?> expected, Map<?, ?> actual) {
    int found = 0;
    for (Map.Entry<?, ?> entry : actual.entrySet()) {
      String attribute = text(entry.getKey()).toString();
      if (!attribute.equals("db/id")) {
        found++;
        String difference = difference(attribute, expected.get(attribute), entry.getValue());
        if (difference != null) {
          return attribute + " " + difference;
        }
      }
    }
    return found == expected.size()
        ? null
        : "has " + actual.keySet() + ", not " + expected.keySet();
  }

  private static @Nullable String difference(
      String attribute, @Nullable Object expected, Object actual) {
    if (expected instanceof Map<?, ?> wanted && actual instanceof Map<?, ?> given) {
      return difference(wanted, given);
    }
    if (expected instanceof List<?> wanted && actual instanceof List<?> given) {
      return difference(
          Objects.requireNonNullElse(ClaimsSchema.keyUnder(attribute), "party/name"),
          wanted,
          given);
    }
    boolean same =
        expected != null
            && (expected.equals(text(actual))
                || ((actual instanceof String || actual instanceof Integer)
                    && JsonShape.of(expected).equals(JsonShape.of(actual))));
    return same ? null : "is " + actual + ", not " + expected;
  }

  /** Pairs entities off by an attribute, in whatever order they came. */
  private static @Nullable String difference(String key, List<?> expected, List<?> actual) {
    if (expected.size() != actual.size()) {
      return "has " + actual.size() + " entities, not " + expected.size();
    }
    List<Object> unmatched = new ArrayList<>(expected.reversed());
    for (Object entity : actual) {
      Map<?, ?> given = (Map<?, ?>) entity;
      Object name = get(given, key);
      int at = unmatched.size() - 1;
      while (at >= 0 && !isNamed((Map<?, ?>) unmatched.get(at), key, name)) {
        at--;
      }
      String difference =
          at < 0 ? "is unknown or repeated" : difference((Map<?, ?>) unmatched.remove(at), given);
      if (difference != null) {
        return "[" + name + "] " + difference;
      }
    }
    return null;
  }

  static @Nullable Object get(Map<?, ?> entity, String attribute) {
    Object value = entity.get(new Keyword(attribute));
    return value != null ? value : entity.get(attribute);
  }

  private static boolean isNamed(Map<?, ?> expected, String key, @Nullable Object name) {
    Object wanted = Objects.requireNonNull(expected.get(key));
    return wanted.equals(name) || (name instanceof String && wanted.toString().equals(name));
  }

  private static Object text(Object value) {
    return value instanceof Keyword keyword ? keyword.text() : value;
  }
}

package dev.varve.faults;

import dev.varve.model.Keyword;
import dev.varve.oracle.Dice;
import dev.varve.oracle.JsonShape;
import dev.varve.oracle.load.ClaimsSchema;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Digests that are the same for Java values as for their JSON. */
final class Digests {
  private Digests() {}

  /** Digests a result exactly: with entity ids, and with lists in their order. */
  static long exact(@Nullable Object result) {
    return tree(result, true);
  }

  /** Digests what a model can know of a result: no entity ids, and lists in any order. */
  static long meaning(@Nullable Object result) {
    return tree(result, false);
  }

  /** Sums {@link #assertion} over the values that a transaction's data asserts. */
  static long asserted(Object data) {
    long sum = 0;
    if (data instanceof Map<?, ?> entity) {
      for (Map.Entry<?, ?> entry : entity.entrySet()) {
        String attribute = (String) entry.getKey();
        sum +=
            ClaimsSchema.keyUnder(attribute) != null
                ? asserted(entry.getValue())
                : assertion(attribute, entry.getValue());
      }
    } else if (data instanceof List<?> items) {
      return items.getFirst() instanceof String
          ? assertion((String) items.get(2), items.getLast())
          : items.stream().mapToLong(Digests::asserted).sum();
    }
    return sum;
  }

  /** Digests one fact. Refs and built-in attributes count for nothing: the database fills them. */
  static long assertion(String attribute, Object value) {
    return attribute.startsWith("db/") || ClaimsSchema.isRef(attribute)
        ? 0
        : new Dice(attribute.hashCode(), leaf(value)).bits();
  }

  private static long tree(@Nullable Object value, boolean exact) {
    long sum = 0;
    if (value instanceof Map<?, ?> map) {
      for (Map.Entry<?, ?> entry : map.entrySet()) {
        String attribute = text(entry.getKey());
        if (exact || !attribute.equals("db/id")) {
          sum += new Dice(attribute.hashCode(), tree(entry.getValue(), exact)).bits();
        }
      }
    } else if (value instanceof List<?> items) {
      for (int i = 0; i < items.size(); i++) {
        sum += new Dice(exact ? i : 0, tree(items.get(i), exact)).bits();
      }
    } else if (value != null) {
      sum = leaf(value);
    }
    return sum;
  }

  private static long leaf(Object value) {
    return text(value).hashCode();
  }

  private static String text(Object value) {
    return value instanceof Keyword keyword ? keyword.text() : JsonShape.of(value).toString();
  }
}

package dev.varve.query.value;

import dev.varve.model.Keyword;
import dev.varve.model.Values;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The canonical order of whatever a query can hold, and when two such things are the same. */
public final class Ordering {
  private static final BigDecimal COARSEST_ZERO = BigDecimal.valueOf(0, -1024);

  private Ordering() {}

  /**
   * As {@link Values#compare}, but entities sort first, numbers of different types by value, and
   * sets and maps last.
   */
  @SuppressWarnings("ReferenceEquality")
  public static int compare(@Nullable Object left, @Nullable Object right) {
    if (left == right) {
      return 0;
    }
    if (left instanceof Entity a && right instanceof Entity b) {
      return Long.compare(a.id(), b.id());
    }
    if (left instanceof Long a && right instanceof Long b) {
      return Long.compare(a, b);
    }
    if (left instanceof String a && right instanceof String b) {
      return Values.compareText(a, b);
    }
    if (left instanceof BigDecimal a && right instanceof BigDecimal b) {
      return a.compareTo(b);
    }
    if (left instanceof Keyword a && right instanceof Keyword b) {
      return a.equals(b) ? 0 : a.compareTo(b);
    }
    return compareAny(left, right);
  }

  private static int compareAny(@Nullable Object left, @Nullable Object right) {
    if (left instanceof Number a && right instanceof Number b && a.getClass() != b.getClass()) {
      int byValue = Numbers.compare(a, b);
      return byValue != 0 ? byValue : Values.compare(a, b);
    }
    int byKind = Integer.compare(kind(left), kind(right));
    if (byKind != 0 || kind(left) == 0) {
      return byKind != 0 ? byKind : Values.compare(left, right);
    }
    Iterator<?> a = items(left).iterator();
    Iterator<?> b = items(right).iterator();
    while (a.hasNext() && b.hasNext()) {
      int order = compare(a.next(), b.next());
      if (order != 0) {
        return order;
      }
    }
    return Boolean.compare(a.hasNext(), b.hasNext());
  }

  /** Tells whether two things in rows are one value. */
  public static boolean same(@Nullable Object left, @Nullable Object right) {
    return compare(Nil.unwrap(left), Nil.unwrap(right)) == 0;
  }

  /** As {@link #compare}, but equal numbers of two types tie, inside tuples too. */
  public static int byValue(@Nullable Object left, @Nullable Object right) {
    if (left instanceof Entity a) {
      return right instanceof Entity b ? Long.compare(a.id(), b.id()) : right == null ? 1 : -1;
    }
    if (right instanceof Entity) {
      return left == null ? -1 : 1;
    }
    if (left instanceof Number a && right instanceof Number b) {
      return Numbers.compare(a, b);
    }
    if (!(left instanceof List<?> a && right instanceof List<?> b)) {
      return compare(left, right);
    }
    for (int i = 0; i < Math.min(a.size(), b.size()); i++) {
      int order = byValue(a.get(i), b.get(i));
      if (order != 0) {
        return order;
      }
    }
    return a.size() - b.size();
  }

  /** Tells whether one of two values can be before the other. Nil is before everything. */
  public static boolean areOrdered(@Nullable Object left, @Nullable Object right) {
    if (left instanceof Entity a && right instanceof Entity b) {
      return a.exists() && b.exists();
    }
    if (left instanceof List<?> a && right instanceof List<?> b) {
      return IntStream.range(0, Math.min(a.size(), b.size()))
          .allMatch(i -> areOrdered(a.get(i), b.get(i)));
    }
    return left == null
        || right == null
        || (left instanceof Number
            ? right instanceof Number
            : kind(left) == kind(right) && Inputs.typeOf(left) == Inputs.typeOf(right));
  }

  /** Chooses between spellings of one value, such as 1.0 and 1.00, whichever was met first. */
  public static boolean isFiner(@Nullable Object value, @Nullable Object than) {
    if (value instanceof List<?> a && than instanceof List<?> b && a.size() == b.size()) {
      for (int i = 0; i < a.size(); i++) {
        if (!Objects.equals(a.get(i), b.get(i))) {
          return isFiner(a.get(i), b.get(i));
        }
      }
    }
    return value instanceof BigDecimal a && than instanceof BigDecimal b && a.scale() > b.scale();
  }

  /** Returns a value in the spelling that gives way to every other. */
  public static Object coarsest(Object value) {
    if (value instanceof List<?> slots) {
      return slots.stream()
          .<@Nullable Object>map(slot -> slot == null ? null : coarsest(slot))
          .toList();
    }
    if (value instanceof BigDecimal number) {
      return number.signum() == 0 ? COARSEST_ZERO : number.stripTrailingZeros();
    }
    return value;
  }

  /** Gives a tuple the finer spelling of each value of an equal one. */
  public static void keepFinest(@Nullable Object[] kept, @Nullable Object[] same) {
    for (int i = 0; i < kept.length; i++) {
      kept[i] = isFiner(same[i], kept[i]) ? same[i] : kept[i];
    }
  }

  private static int kind(@Nullable Object value) {
    if (value == null || value instanceof Entity) {
      return value == null ? -2 : -1;
    }
    return value instanceof Long || value instanceof String
        ? 0
        : value instanceof List ? 1 : value instanceof Set ? 2 : value instanceof Map ? 3 : 0;
  }

  public static Collection<?> items(@Nullable Object value) {
    return value instanceof Map<?, ?> map
        ? map.entrySet().stream()
            .map(entry -> Arrays.asList(entry.getKey(), entry.getValue()))
            .toList()
        : (Collection<?>) Objects.requireNonNull(value);
  }
}

package dev.varve.model;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The one order of values, used by indexes and results alike.
 *
 * <p>A value is a {@link Boolean}, {@link Long} (refs too), {@link BigInteger}, {@link BigDecimal},
 * {@link Float}, {@link Double}, {@link Instant}, {@link String}, {@link Keyword}, {@link Symbol},
 * {@link UUID}, {@link URI}, {@link Bytes}, a tuple (a {@link List} of values and nulls) or a
 * {@link LocalDate}. Kinds sort in that order, after null. Text sorts by code point, which is the
 * order of its UTF-8 bytes. UUIDs sort as unsigned numbers. Decimals compare by value, so 1.0 and
 * 1.00 tie.
 */
public final class Values {
  /** Stands for a URI, whose own {@code equals} ignores the case of a host and of an escape. */
  private record UriText(String text) {}

  private Values() {}

  public static int compare(@Nullable Object left, @Nullable Object right) {
    if (left instanceof Long a && right instanceof Long b) {
      return Long.compare(a, b);
    }
    if (left instanceof String a && right instanceof String b) {
      return compareText(a, b);
    }
    int byKind = Integer.compare(rank(left), rank(right));
    if (byKind != 0 || left == null || right == null) {
      return byKind;
    }
    return switch (left) {
      case String a -> compareText(a, (String) right);
      case Keyword a -> a.compareTo((Keyword) right);
      case Instant a -> a.compareTo((Instant) right);
      case LocalDate a -> a.compareTo((LocalDate) right);
      case BigDecimal a -> a.compareTo((BigDecimal) right);
      case UUID a -> compareUuids(a, (UUID) right);
      case Boolean a -> a.compareTo((Boolean) right);
      case Double a -> a.compareTo((Double) right);
      case Float a -> a.compareTo((Float) right);
      case BigInteger a -> a.compareTo((BigInteger) right);
      case Bytes a -> a.compareTo((Bytes) right);
      case List<?> a -> compareTuples(a, (List<?>) right);
      default -> compareText(left.toString(), right.toString());
    };
  }

  /** Returns a value whose {@code equals} and {@code hashCode} agree with {@link #compare}. */
  public static Object key(Object value) {
    return switch (value) {
      case BigDecimal decimal -> decimal.stripTrailingZeros();
      case URI uri -> new Symbol(uri.toString());
      case List<?> tuple -> {
        List<@Nullable Object> keys = new ArrayList<>(tuple.size());
        for (Object element : tuple) {
          keys.add(element == null ? null : key(element));
        }
        yield keys;
      }
      default -> value;
    };
  }

  /**
   * Returns a key that is equal only for the same data, spelled alike. So it tells 1.0 from 1.00,
   * and two URIs that differ in case, inside lists and sets too.
   */
  public static @Nullable Object spelling(@Nullable Object data) {
    return switch (data) {
      case URI uri -> new UriText(uri.toString());
      case Collection<?> items -> {
        Collection<@Nullable Object> keys =
            items instanceof Set ? new HashSet<>() : new ArrayList<>(items.size());
        items.forEach(item -> keys.add(spelling(item)));
        yield keys;
      }
      case null, default -> data;
    };
  }

  /** Compares by code point. */
  public static int compareText(String a, String b) {
    int shared = Math.min(a.length(), b.length());
    for (int i = 0; i < shared; i++) {
      char x = a.charAt(i);
      char y = b.charAt(i);
      if (x != y) {
        boolean xIsHigher = Character.isSurrogate(x);
        return xIsHigher == Character.isSurrogate(y) ? x - y : xIsHigher ? 1 : -1;
      }
    }
    return a.length() - b.length();
  }

  private static int compareUuids(UUID a, UUID b) {
    int high = Long.compareUnsigned(a.getMostSignificantBits(), b.getMostSignificantBits());
    return high != 0
        ? high
        : Long.compareUnsigned(a.getLeastSignificantBits(), b.getLeastSignificantBits());
  }

  private static int compareTuples(List<?> a, List<?> b) {
    for (int i = 0; i < Math.min(a.size(), b.size()); i++) {
      int order = compare(a.get(i), b.get(i));
      if (order != 0) {
        return order;
      }
    }
    return a.size() - b.size();
  }

  private static int rank(@Nullable Object value) {
    return switch (value) {
      case null -> 0;
      case String unused -> 8;
      case Keyword unused -> 9;
      case Long unused -> 2;
      case Instant unused -> 7;
      case BigDecimal unused -> 4;
      case UUID unused -> 11;
      case Boolean unused -> 1;
      case BigInteger unused -> 3;
      case Float unused -> 5;
      case Double unused -> 6;
      case Symbol unused -> 10;
      case URI unused -> 12;
      case Bytes unused -> 13;
      case List<?> unused -> 14;
      case LocalDate unused -> 15;
      default ->
          throw VarveException.invalid("a " + value.getClass().getName() + " is not a value");
    };
  }
}

package dev.varve.query;

import dev.varve.model.Coercion;
import dev.varve.model.ValueType;
import dev.varve.model.VarveException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The aggregate functions. Each gives the same result in whatever order it meets its values. */
final class Aggregates {
  private static final List<String> NAMES =
      List.of(
          "avg",
          "count",
          "count-distinct",
          "distinct",
          "max",
          "median",
          "min",
          "stddev",
          "sum",
          "variance");

  /** One aggregate of one group, part-way. */
  record Accumulator(Consumer<@Nullable Object> add, Supplier<@Nullable Object> result) {}

  private Aggregates() {}

  static String check(String name, int arguments) {
    if (name.equals("rand") || name.equals("sample")) {
      throw VarveException.invalid("an answer never changes, so nothing in a query is random");
    }
    if (!NAMES.contains(name)) {
      throw VarveException.invalid("the aggregates are " + String.join(", ", NAMES));
    }
    if (arguments != 1 && !(arguments == 2 && (name.equals("min") || name.equals("max")))) {
      throw VarveException.invalid(name + " takes one variable");
    }
    return name;
  }

  /** Takes the count of {@code (min 3 ?x)}, or null. */
  static Accumulator start(String name, @Nullable Long count, Budget budget) {
    return switch (name) {
      case "count" -> {
        long[] seen = {0};
        yield new Accumulator(_ -> seen[0]++, () -> seen[0]);
      }
      case "sum" -> moments(false, Moments::sum);
      case "avg" -> moments(false, Moments::mean);
      case "variance" -> moments(true, Moments::variance);
      case "stddev" -> moments(true, moments -> Math.sqrt(moments.variance()));
      case "count-distinct" ->
          sorted(Long.MAX_VALUE, Ordering::compare, budget, values -> (long) values.size());
      case "distinct" ->
          sorted(
              Long.MAX_VALUE,
              Ordering::compare,
              budget,
              values ->
                  Collections.<@Nullable Object>unmodifiableSet(
                      new LinkedHashSet<>(values.keySet())));
      case "median" -> sorted(Long.MAX_VALUE, Ordering::compare, budget, Aggregates::median);
      default ->
          sorted(
              count == null ? 1 : count,
              name.equals("min") ? Ordering::compare : (a, b) -> Ordering.compare(b, a),
              budget,
              values -> count == null ? values.firstKey() : first(values, count));
    };
  }

  /** Keeps the first so many distinct values, each with how often it came. */
  private static Accumulator sorted(
      long most,
      Comparator<@Nullable Object> order,
      Budget budget,
      Function<NavigableMap<@Nullable Object, Long>, @Nullable Object> result) {
    NavigableMap<@Nullable Object, Long> values = new TreeMap<>(order);
    return new Accumulator(
        value -> {
          Long before = values.get(value);
          if (before == null) {
            budget.hold(64 + Rows.bytes(value));
          } else if (Ordering.isFiner(value, values.floorKey(value))) {
            values.remove(value);
          }
          values.put(value, before == null ? 1 : before + 1);
          if (values.size() > most) {
            budget.hold(-64 - Rows.bytes(Objects.requireNonNull(values.pollLastEntry()).getKey()));
          }
        },
        () -> result.apply(values));
  }

  private static List<@Nullable Object> first(
      NavigableMap<@Nullable Object, Long> values, long count) {
    List<@Nullable Object> first = new ArrayList<>();
    values.forEach((value, times) ->
        first.addAll(
            Collections.<@Nullable Object>nCopies(
                (int) Math.min(times, count - first.size()), value)));
    return first;
  }

  private static @Nullable Object median(NavigableMap<@Nullable Object, Long> values) {
    List<@Nullable Object> all = first(values, Integer.MAX_VALUE);
    Object upper = all.get(all.size() / 2);
    return all.size() % 2 == 1
        ? upper
        : Numbers.DIVIDE.apply(
            Numbers.ADD.apply(Numbers.of(all.get(all.size() / 2 - 1)), Numbers.of(upper)), 2L);
  }

  private static Accumulator moments(boolean squares, Function<Moments, Object> result) {
    Moments moments = new Moments(squares);
    return new Accumulator(value -> moments.add(Numbers.of(value)), () -> result.apply(moments));
  }

  /** Exact sums, rounded once at the end if any value was a double. */
  private static final class Moments {
    private final boolean needsSquares;
    private BigDecimal sum = BigDecimal.ZERO;
    private BigDecimal squares = BigDecimal.ZERO;
    private long count;
    private boolean floating;
    private boolean decimal;
    private boolean big;

    Moments(boolean needsSquares) {
      this.needsSquares = needsSquares;
    }

    void add(Number number) {
      floating |= Numbers.isFloating(number);
      decimal |= number instanceof BigDecimal;
      big |= number instanceof BigInteger;
      BigDecimal exact =
          Numbers.isFloating(number)
              ? new BigDecimal(number.doubleValue())
              : Numbers.decimal(number);
      sum = sum.add(exact);
      squares = needsSquares ? squares.add(exact.multiply(exact)) : squares;
      count++;
    }

    Object sum() {
      if (floating || decimal) {
        return floating ? Coercion.to(ValueType.DOUBLE, sum) : sum;
      }
      BigInteger whole = sum.toBigIntegerExact();
      return big || whole.bitLength() >= Long.SIZE ? whole : (Object) whole.longValueExact();
    }

    double mean() {
      return sum.divide(BigDecimal.valueOf(count), MathContext.DECIMAL128).doubleValue();
    }

    double variance() {
      BigDecimal n = BigDecimal.valueOf(count);
      return squares
          .multiply(n)
          .subtract(sum.multiply(sum))
          .divide(n.multiply(n), MathContext.DECIMAL128)
          .doubleValue();
    }
  }
}

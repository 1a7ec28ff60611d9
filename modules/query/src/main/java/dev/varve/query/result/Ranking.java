package dev.varve.query.result;

import dev.varve.model.ValueSet;
import dev.varve.query.ast.Find;
import dev.varve.query.budget.Budget;
import dev.varve.query.rows.Rows;
import dev.varve.query.rows.Sorter;
import dev.varve.query.value.Aggregate;
import dev.varve.query.value.Numbers;
import dev.varve.query.value.Ordering;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One aggregate, of every group, that has to see its values in order. It sorts entries that hold a
 * group's key, a value and how often that came.
 */
final class Ranking implements AutoCloseable {
  private final Budget budget;
  private final Aggregate function;
  private final long most;
  private final int[] keys;
  private final Sorter sorter;
  private @Nullable Iterator<@Nullable Object[]> entries;

  /**
   * Starts with no values.
   *
   * @param most the count of {@code (min 3 ?x)}, or null
   * @param keys the columns that make a group
   */
  Ranking(Budget budget, Aggregate function, @Nullable Long most, int[] keys) {
    this.budget = budget;
    this.function = function;
    this.most = most == null ? Long.MAX_VALUE : most;
    this.keys = keys;
    int value = keys.length;
    this.sorter =
        new Sorter(
            budget,
            (a, b) -> {
              int order = Arrays.compare(a, 0, value, b, 0, value, Ordering::compare);
              return order != 0
                  ? order
                  : function == Aggregate.MAX
                      ? Ordering.compare(b[value], a[value])
                      : Ordering.compare(a[value], b[value]);
            },
            (kept, same) -> {
              Ordering.keepFinest(kept, same);
              kept[value + 1] = times(kept) + times(same);
            });
  }

  static boolean isNeeded(Find.Aggregated column) {
    return switch (column.function()) {
      case COUNT_DISTINCT, DISTINCT, MEDIAN -> true;
      default -> column.count() != null;
    };
  }

  void add(@Nullable Object[] tuple, @Nullable Object value) {
    @Nullable Object[] entry = new Object[keys.length + 2];
    for (int i = 0; i < keys.length; i++) {
      entry[i] = tuple[keys[i]];
    }
    entry[keys.length] = value;
    entry[keys.length + 1] = 1L;
    sorter.add(entry);
  }

  Sorter sorter() {
    return sorter;
  }

  /** Returns the result for the next group in the order of keys, which had so many values. */
  @Nullable Object result(long count) {
    if (entries == null) {
      entries = sorter.finish().iterator();
    }
    List<@Nullable Object> kept = new ArrayList<>();
    long keptBytes = 0;
    long distinct = 0;
    for (long passed = 0; passed < count; distinct++) {
      @Nullable Object[] entry = entries.next();
      long copies = copies(passed, times(entry), count);
      long bytes = copies * Rows.bytes(entry[keys.length]);
      budget.hold(bytes);
      keptBytes += bytes;
      kept.addAll(Collections.<@Nullable Object>nCopies((int) copies, entry[keys.length]));
      passed += times(entry);
    }
    budget.hold(-keptBytes);
    return switch (function) {
      case COUNT_DISTINCT -> distinct;
      case DISTINCT -> new ValueSet(kept);
      case MEDIAN ->
          kept.size() == 1
              ? kept.getFirst()
              : Numbers.midpoint(Numbers.of(kept.getFirst()), Numbers.of(kept.getLast()));
      default -> kept;
    };
  }

  @Override
  public void close() {
    sorter.close();
  }

  /** Returns how often the result needs a value that fills some places among all of its group's. */
  private long copies(long firstPlace, long places, long count) {
    long from = function == Aggregate.MEDIAN ? (count - 1) / 2 : 0;
    long to = function == Aggregate.MEDIAN ? count / 2 + 1 : most;
    return switch (function) {
      case COUNT_DISTINCT -> 0;
      case DISTINCT -> 1;
      default -> Math.max(0, Math.min(to, firstPlace + places) - Math.max(from, firstPlace));
    };
  }

  private static long times(@Nullable Object[] entry) {
    return (Long) Objects.requireNonNull(entry[entry.length - 1]);
  }
}

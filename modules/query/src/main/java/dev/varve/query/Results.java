package dev.varve.query;

import dev.varve.model.Values;
import dev.varve.runtime.Unit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Turns the rows that satisfy a query into its distinct, grouped and ordered tuples. */
final class Results implements Rows.Sink {
  private static final int ENTRY_BYTES = 128;
  private static final int PRUNE_SLACK = 1024;

  private record Group(
      @Nullable Object[] tuple, List<Aggregates.@Nullable Accumulator> accumulators) {}

  private final Find find;
  private final Budget budget;
  private final List<Term.Variable> variables;
  private final Function<Find.Aggregated, Aggregates.Accumulator> start;
  private final boolean aggregates;
  private final boolean streaming;
  private final long wanted;
  private final Map<Object, @Nullable Object[]> distinct = new HashMap<>();
  private final Map<Object, Group> groups = new HashMap<>();
  private final Shelf shelf;
  private long distinctBytes;
  private long largestBytes;

  /**
   * Starts empty.
   *
   * @param streaming whether the rows of an aggregate are known to be distinct
   * @param wanted how many of the part's first tuples are needed
   * @param part ignored by an aggregate, which holds all its groups
   */
  Results(
      Find find,
      Budget budget,
      Function<Find.Aggregated, Aggregates.Accumulator> start,
      boolean streaming,
      long wanted,
      Part part) {
    this.find = find;
    this.budget = budget;
    this.variables = find.variables();
    this.start = start;
    this.aggregates = find.aggregates();
    this.streaming = streaming;
    this.wanted = wanted;
    this.shelf = new Shelf(part, this::compare, wanted, budget);
  }

  @Override
  public void accept(List<@Nullable Object[]> rows) {
    for (@Nullable Object[] row : rows) {
      @Nullable Object[] tuple = new Object[variables.size()];
      for (int i = 0; i < tuple.length; i++) {
        tuple[i] = Given.plain(variables.get(i).in(row));
      }
      if (streaming) {
        accumulate(tuple);
      } else if (shelf.admits(tuple)) {
        remember(tuple);
        if (distinctBytes > shelf.looseBytes() && !aggregates) {
          shelf.put(sorted(distinct.values()));
          keepOnly(List.of());
        }
      }
    }
    if (!aggregates && (distinct.size() - PRUNE_SLACK) / 2 > wanted) {
      keepOnly(sorted(distinct.values()));
    }
  }

  /** Tells whether tuples were left for a later part. */
  boolean isPartial() {
    return shelf.isPartial();
  }

  private void keepOnly(List<@Nullable Object[]> tuples) {
    distinct.clear();
    budget.hold(-distinctBytes);
    distinctBytes = 0;
    tuples.forEach(this::remember);
  }

  /** Returns what can stop the query early, or null if every row counts. */
  @Nullable Page page() {
    if (aggregates) {
      return null;
    }
    Find.Order by = find.order().isEmpty() ? new Find.Order(0, false) : find.order().getFirst();
    return new Page(
        variables.get(by.position()),
        by.descending(),
        wanted,
        () -> {
          budget.work(distinct.size());
          List<@Nullable Object> keys = new ArrayList<>(distinct.size());
          distinct.values().forEach(tuple -> keys.add(tuple[by.position()]));
          return keys;
        });
  }

  /**
   * Returns the first tuples in order. Each has the columns and then the variables of {@code
   * :with}.
   */
  List<@Nullable Object[]> finish() {
    if (!aggregates) {
      List<@Nullable Object[]> tuples = sorted(distinct.values());
      distinct.clear();
      return shelf.finish(tuples);
    }
    distinct.values().forEach(this::accumulate);
    List<@Nullable Object[]> tuples = new ArrayList<>(groups.size());
    for (Group group : groups.values()) {
      for (int i = 0; i < group.tuple().length; i++) {
        Aggregates.Accumulator accumulator = group.accumulators().get(i);
        if (accumulator != null) {
          group.tuple()[i] =
              Syntax.<@Nullable Object>at(
                  ((Find.Aggregated) find.columns().get(i)).text(), accumulator.result());
        }
      }
      tuples.add(group.tuple());
    }
    distinct.clear();
    groups.clear();
    return sorted(tuples);
  }

  private void remember(@Nullable Object[] tuple) {
    long size = Rows.bytes(tuple);
    budget.read(size);
    largestBytes = Math.max(largestBytes, size);
    Object key = Values.key(Arrays.asList(tuple));
    @Nullable Object[] before = distinct.putIfAbsent(key, tuple);
    if (before == null) {
      long bytes = ENTRY_BYTES + size;
      distinctBytes += bytes;
      budget.hold(bytes);
    } else {
      keepFinest(before, tuple);
    }
  }

  private void accumulate(@Nullable Object[] tuple) {
    budget.tick();
    @Nullable Object[] grouping = new Object[find.columns().size()];
    for (int i = 0; i < grouping.length; i++) {
      grouping[i] = find.columns().get(i) instanceof Find.Aggregated ? null : tuple[i];
    }
    Group group =
        groups.computeIfAbsent(
            Values.key(Arrays.asList(grouping)),
            _ -> {
              List<Aggregates.@Nullable Accumulator> accumulators = new ArrayList<>();
              find.columns()
                  .forEach(column ->
                      accumulators.add(
                          column instanceof Find.Aggregated aggregated
                              ? start.apply(aggregated)
                              : null));
              budget.hold((long) ENTRY_BYTES * (1 + grouping.length) + Rows.bytes(grouping));
              return new Group(grouping, accumulators);
            });
    keepFinest(group.tuple(), grouping);
    for (int i = 0; i < grouping.length; i++) {
      Aggregates.Accumulator accumulator = group.accumulators().get(i);
      if (accumulator != null) {
        Object value = tuple[i];
        Syntax.at(
            ((Find.Aggregated) find.columns().get(i)).text(),
            () -> {
              accumulator.add().accept(value);
              return Unit.UNIT;
            });
      }
    }
  }

  static void keepFinest(@Nullable Object[] kept, @Nullable Object[] same) {
    for (int i = 0; i < kept.length; i++) {
      kept[i] = Ordering.isFiner(same[i], kept[i]) ? same[i] : kept[i];
    }
  }

  private List<@Nullable Object[]> sorted(Collection<@Nullable Object[]> tuples) {
    List<@Nullable Object[]> sorted = new ArrayList<>(tuples);
    sorted.sort(this::compare);
    return sorted.subList(0, (int) Math.min(wanted, sorted.size()));
  }

  private int compare(@Nullable Object[] a, @Nullable Object[] b) {
    budget.read(largestBytes);
    for (Find.Order by : find.order()) {
      int order = Ordering.compare(a[by.position()], b[by.position()]);
      if (order != 0) {
        return by.descending() ? -Integer.signum(order) : order;
      }
    }
    return Arrays.compare(a, b, Ordering::compare);
  }
}

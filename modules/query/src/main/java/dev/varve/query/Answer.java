package dev.varve.query;

import dev.varve.db.Db;
import dev.varve.db.Pull;
import dev.varve.db.PullPattern;
import dev.varve.model.Keyword;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a query found, in order. Its pulls are made a batch at a time as it is iterated, so a large
 * answer can be streamed.
 */
public final class Answer implements Iterable<@Nullable Object> {
  /** The four forms of {@code :find}. */
  public enum Shape {
    /** {@code ?a ?b}: rows. */
    RELATION,
    /** {@code [?a ...]}: values. */
    COLLECTION,
    /** {@code [?a ?b]}: the first row. */
    TUPLE,
    /** {@code ?a .}: the first value. */
    SCALAR;

    public boolean isSingle() {
      return this == TUPLE || this == SCALAR;
    }
  }

  /** How to pull one column. */
  record Puller(int column, Db db, PullPattern pattern) {}

  private static final int PULL_TOGETHER = 128;

  private final Find find;
  private final List<@Nullable Object[]> tuples;

  /** Closed. Pulls go on with the time that it has left. */
  private final Budget budget;

  private final List<Puller> pullers;
  private final boolean more;
  private final @Nullable Part nextPart;
  private final Stage plan;
  private final IntPredicate entityColumns;
  private @Nullable Supplier<Answer> rest;

  Answer(
      Find find,
      List<@Nullable Object[]> tuples,
      Budget budget,
      List<Puller> pullers,
      boolean more,
      @Nullable Part nextPart,
      Stage plan,
      IntPredicate entityColumns) {
    this.entityColumns = entityColumns;
    this.find = find;
    this.tuples = tuples;
    this.budget = budget;
    this.pullers = pullers;
    this.more = more;
    this.nextPart = nextPart;
    this.plan = plan;
  }

  Answer continuedBy(Function<Part, Answer> run) {
    Part part = nextPart;
    rest = part == null ? null : () -> run.apply(part);
    return this;
  }

  /** Returns how to get a streamed answer's next part, or null if this is the last. */
  public @Nullable Supplier<Answer> rest() {
    return rest;
  }

  public Shape shape() {
    return find.shape();
  }

  public int size() {
    return tuples.size();
  }

  /** Tells whether the longs in a column are entity ids. */
  public boolean holdsEntities(int column) {
    return entityColumns.test(column);
  }

  /** Tells whether a limit left rows out. */
  public boolean hasMore() {
    return more;
  }

  /** Returns a line for each step that ran, with its method and its rows in and out. Ask once. */
  public List<String> plan() {
    return plan.describe();
  }

  /** Returns the whole answer, which must fit within the query's memory. */
  public List<@Nullable Object> toList() {
    List<@Nullable Object> items = new ArrayList<>(tuples.size());
    try (Budget rest = budget.rest()) {
      if (!pullers.isEmpty()) {
        tuples.forEach(tuple -> rest.hold(Rows.bytes(tuple)));
      }
      for (int from = 0; from < tuples.size(); from += PULL_TOGETHER) {
        items.addAll(batch(from, rest));
      }
    }
    return items;
  }

  /** Streams the rows, as lists or maps, or the values of a collection or scalar. */
  @Override
  public Iterator<@Nullable Object> iterator() {
    return new Iterator<>() {
      private List<@Nullable Object> batch = List.of();
      private Budget last = budget;
      private int next;

      @Override
      public boolean hasNext() {
        return next < tuples.size();
      }

      @Override
      public @Nullable Object next() {
        if (!hasNext()) {
          throw new NoSuchElementException();
        }
        if (next % PULL_TOGETHER == 0) {
          try (Budget rest = last.rest()) {
            last = rest;
            batch = batch(next, rest);
          }
        }
        return batch.get(next++ % PULL_TOGETHER);
      }
    };
  }

  private List<@Nullable Object> batch(int from, Budget within) {
    List<@Nullable Object[]> rows = new ArrayList<>();
    for (@Nullable Object[] tuple :
        tuples.subList(from, Math.min(tuples.size(), from + PULL_TOGETHER))) {
      rows.add(Arrays.copyOf(tuple, find.columns().size()));
    }
    for (Puller puller : pullers) {
      long[] entities = new long[rows.size()];
      Arrays.setAll(
          entities, i -> Probe.entity(puller.db(), Given.of(rows.get(i)[puller.column()])));
      List<@Nullable Map<Keyword, Object>> pulled =
          Pull.pullWithin(within.allowance(), puller.db(), puller.pattern(), entities);
      for (int i = 0; i < entities.length; i++) {
        rows.get(i)[puller.column()] = pulled.get(i);
      }
    }
    List<@Nullable Object> items = new ArrayList<>(rows.size());
    rows.forEach(row -> items.add(shaped(row)));
    return items;
  }

  private @Nullable Object shaped(@Nullable Object[] row) {
    if (find.shape() == Shape.COLLECTION || find.shape() == Shape.SCALAR) {
      return row[0];
    }
    if (find.keys().isEmpty()) {
      return Collections.<@Nullable Object>unmodifiableList(Arrays.asList(row));
    }
    Map<Object, @Nullable Object> map = new LinkedHashMap<>();
    for (int i = 0; i < row.length; i++) {
      map.put(find.keys().get(i), row[i]);
    }
    return Collections.<Object, @Nullable Object>unmodifiableMap(map);
  }
}

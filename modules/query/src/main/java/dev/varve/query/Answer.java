package dev.varve.query;

import dev.varve.db.Db;
import dev.varve.db.pull.Pull;
import dev.varve.db.pull.PullPattern;
import dev.varve.model.ErrorCode;
import dev.varve.model.KeyedRow;
import dev.varve.model.Keyword;
import dev.varve.model.VarveException;
import dev.varve.query.ast.Clause;
import dev.varve.query.ast.Find;
import dev.varve.query.budget.Budget;
import dev.varve.query.builtin.Builtins;
import dev.varve.query.rows.Rows;
import dev.varve.query.rows.Slice;
import dev.varve.query.typing.Program;
import dev.varve.query.typing.TypedQuery;
import dev.varve.query.value.Entity;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a query found, in order. Its pulls are made a batch at a time as it is iterated, so a large
 * answer can be streamed.
 */
public final class Answer implements Iterable<@Nullable Object> {

  /** How to pull one column. */
  record Puller(int column, Db db, PullPattern pattern) {}

  private static final int PULL_TOGETHER = 128;

  /**
   * Nothing counts what an iterator holds between its steps, so it keeps no row after this much.
   */
  private static final long HELD_BYTES = 4 << 20;

  private final Program query;
  private final Find find;
  private final Slice slice;

  /** Closed. Pulls go on with the time that it has left. */
  private final Budget budget;

  private final List<Puller> pullers;
  private final Supplier<List<String>> plan;
  private final TypedQuery typed;

  Answer(
      Program query,
      Slice slice,
      Budget budget,
      List<Puller> pullers,
      Supplier<List<String>> plan,
      TypedQuery typed) {
    this.typed = typed;
    this.query = query;
    this.find = query.find();
    this.slice = slice;
    this.budget = budget;
    this.pullers = pullers;
    this.plan = plan;
  }

  public Find.Shape shape() {
    return find.shape();
  }

  /** Returns the number of rows, unless the answer is streamed. */
  public int size() {
    return ((Slice.Whole) slice).tuples().size();
  }

  /** Shows a visitor each row before any pull is made. That uses up a streamed answer. */
  public void forEachUnpulled(Consumer<List<@Nullable Object>> visitor) {
    for (@Nullable Object[] tuple : slice) {
      visitor.accept(Arrays.<@Nullable Object>asList(columnsOf(tuple)));
    }
  }

  /** Returns a name for each column: its key, or else its variable or aggregate. */
  public List<String> columns() {
    return find.names();
  }

  /** Tells whether the longs in a column, at some indexes into its lists, may be entity ids. */
  public boolean holdsEntities(int column, List<Integer> indexes) {
    return typed.holdsEntities(column, indexes);
  }

  /** Tells whether another version of Java, or other time-zone rules, might give another answer. */
  public boolean restsOnLibraries() {
    return Stream.concat(
            Stream.of(query.body()), query.rules().stream().flatMap(rule -> rule.bodies.stream()))
        .flatMap(body -> body.clauses().stream())
        .anyMatch(clause ->
            clause instanceof Clause.Call call && Builtins.restsOnLibraries(call.function()));
  }

  /** Tells whether a limit left rows out of an answer that is not streamed. */
  public boolean hasMore() {
    return slice instanceof Slice.Whole whole && whole.more() && !find.shape().isSingle();
  }

  /** Returns a line for each step that ran, with its method and its rows in and out. Ask once. */
  public List<String> plan() {
    return plan.get();
  }

  /** Returns the whole answer, which must fit within the query's memory. */
  public List<@Nullable Object> toList() {
    List<@Nullable Object> items = new ArrayList<>();
    if (!(slice instanceof Slice.Whole whole) || pullers.isEmpty()) {
      forEach(items::add);
      return items;
    }
    try (Budget rest = budget.rest()) {
      whole.tuples().forEach(tuple -> rest.hold(Rows.bytes(tuple)));
      List<@Nullable Object[]> tuples = whole.tuples();
      for (int from = 0; from < tuples.size(); from += PULL_TOGETHER) {
        items.addAll(
            batch(tuples.subList(from, Math.min(tuples.size(), from + PULL_TOGETHER)), rest));
      }
    }
    return items;
  }

  /**
   * Streams the rows, as lists or maps, or the values of a collection or scalar. After a failure it
   * gives the same row next, or fails again.
   */
  @Override
  public Iterator<@Nullable Object> iterator() {
    Iterator<@Nullable Object[]> tuples = slice.iterator();
    return new Iterator<>() {
      // A row leaves it when it is given, since a slow reader may hold this iterator for long.
      private final List<@Nullable Object> batch = new ArrayList<>();

      private final List<@Nullable Object[]> unpulled = new ArrayList<>();
      private int together = PULL_TOGETHER;
      private Budget last = budget;

      @Override
      public boolean hasNext() {
        return !batch.isEmpty() || !unpulled.isEmpty() || tuples.hasNext();
      }

      @Override
      public @Nullable Object next() {
        if (pullers.isEmpty()) {
          return shaped(columnsOf(tuples.next()));
        }
        if (!hasNext()) {
          throw new NoSuchElementException();
        }
        while (batch.isEmpty()) {
          while (unpulled.size() < together && tuples.hasNext()) {
            unpulled.add(tuples.next());
          }
          try (Budget rest = slice instanceof Slice.Whole ? last.rest() : last.renewed()) {
            last = rest;
            List<@Nullable Object> items =
                batch(unpulled.subList(0, Math.min(together, unpulled.size())), rest);
            int kept = rest.usedBytes() <= HELD_BYTES ? items.size() : fitting(items);
            together =
                kept < items.size()
                    ? kept
                    : Math.min(
                        PULL_TOGETHER, rest.usedBytes() > HELD_BYTES / 2 ? together : 2 * together);
            batch.addAll(items.subList(0, kept));
            unpulled.subList(0, kept).clear();
          } catch (VarveException e) {
            int tried = Math.min(together, unpulled.size());
            if (e.code() != ErrorCode.TOO_LARGE || tried == 1) {
              throw e;
            }
            together = tried / 2;
          }
        }
        return batch.removeFirst();
      }
    };
  }

  /** Frees the file of a streamed answer that will not be read to its end. */
  public void close() {
    slice.close();
  }

  private @Nullable Object[] columnsOf(@Nullable Object[] tuple) {
    @Nullable Object[] columns = new Object[find.columns().size()];
    for (int i = 0; i < columns.length; i++) {
      columns[i] = Entity.shown(tuple[i]);
    }
    return columns;
  }

  private List<@Nullable Object> batch(List<@Nullable Object[]> tuples, Budget within) {
    return within.limited(() -> pulled(tuples, within));
  }

  private List<@Nullable Object> pulled(List<@Nullable Object[]> tuples, Budget within) {
    List<@Nullable Object[]> rows = new ArrayList<>();
    tuples.forEach(tuple -> rows.add(columnsOf(tuple)));
    for (Puller puller : pullers) {
      long[] entities = new long[rows.size()];
      Arrays.setAll(entities, i -> Entity.idOf(tuples.get(i)[puller.column()]));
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

  private static int fitting(List<@Nullable Object> items) {
    int count = 0;
    for (long bytes = 0; count < items.size() && bytes < HELD_BYTES; count++) {
      bytes += Rows.bytes(items.get(count));
    }
    return count;
  }

  private @Nullable Object shaped(@Nullable Object[] row) {
    if (find.shape() == Find.Shape.COLLECTION || find.shape() == Find.Shape.SCALAR) {
      return row[0];
    }
    if (find.keys().isEmpty()) {
      return Collections.<@Nullable Object>unmodifiableList(Arrays.asList(row));
    }
    return new KeyedRow(find.keys(), row);
  }
}

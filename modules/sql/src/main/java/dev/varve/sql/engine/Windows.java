package dev.varve.sql.engine;

import dev.varve.sql.engine.Syntax.Frame;
import dev.varve.sql.engine.Syntax.Order;
import dev.varve.sql.engine.Syntax.Window;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Supplier;
import org.h2.value.Value;
import org.h2.value.ValueBigint;
import org.h2.value.ValueDouble;
import org.h2.value.ValueNull;

/**
 * The rows of one SELECT with their window functions' results, as a table, which the rest of the
 * SELECT reads. H2's own windows can neither be stopped nor have their memory counted.
 */
final class Windows implements Source {
  /** A result's column. For each partition it gives what works out the rows' results, in order. */
  private record Result(int column, Supplier<Function<Place, Value>> function) {}

  private final Run run;
  private final Scope scope;
  private final String source;
  private final Relation relation;

  /** What H2 gives for each column. A result's is NULL, until it is filled in. */
  private final List<String> selected = new ArrayList<>();

  private final Map<String, Integer> columns = new HashMap<>();
  private final List<Over> windows = new ArrayList<>();

  /** Takes the clauses that give the rows, and becomes the scope's one table. */
  Windows(Translator translator, Scope scope, String source) {
    this.scope = scope;
    this.source = source;
    run = translator.run;
    relation =
        translator.isInferring
            ? new Relation(run, "", List.of(), this)
            : translator.relation(List.of(), this);
    relation.imports = scope.imports;
    scope.relations.clear();
    scope.relations.add(relation);
  }

  String from() {
    return " FROM " + relation.name;
  }

  /** Returns the column that passes on a value of the rows. */
  Term pass(Term value) {
    return new Term(relation.column(input(value)).sql(), value.type());
  }

  private int input(Term value) {
    return columns.computeIfAbsent(value.sql(), sql -> addColumn(sql, value.type()));
  }

  private int addColumn(String sql, SqlType type) {
    selected.add(sql);
    return relation.addColumn(type);
  }

  @Override
  public Iterator<Value[]> scan(BitSet used) {
    List<Value[]> rows = new ArrayList<>();
    run.h2.stream(
        "SELECT " + String.join(", ", selected) + source,
        scope.arguments,
        row -> {
          scope.holdings.add(Memory.bytes(row));
          return rows.add(row);
        });
    windows.forEach(window -> window.fill(rows));
    return rows.iterator();
  }

  /** One window, to which functions are added. */
  final class Over {
    private final Frame frame;
    private final List<Result> results = new ArrayList<>();
    private Comparator<Value[]> partition = (_, _) -> 0;
    private Comparator<Value[]> order = partition;

    /** Takes the translations of the keys that partition, and then of those that sort. */
    Over(Window window, List<Term> keys) {
      frame = window.frame();
      int parting = window.partition().size();
      for (int i = 0; i < keys.size(); i++) {
        Order how =
            i < parting
                ? new Order(window.partition().get(i), false, false)
                : window.order().get(i - parting);
        order = order.thenComparing(run.h2.order(input(keys.get(i)), how));
        partition = i < parting ? order : partition;
      }
      windows.add(this);
    }

    /** Adds row_number, rank, dense_rank, percent_rank or cume_dist. */
    Term place(String name, SqlType type) {
      Function<Place, Value> function =
          switch (name) {
            case "row_number" -> at -> ValueBigint.get(at.row + 1L);
            case "rank" -> at -> ValueBigint.get(at.tieStart + 1L);
            case "dense_rank" -> at -> ValueBigint.get(at.ties);
            case "percent_rank" ->
                at -> ValueDouble.get(at.tieStart / Math.max(1.0, at.rows.size() - 1));
            default -> at -> ValueDouble.get(at.tieEnd / (double) at.rows.size());
          };
      return add(type, () -> function);
    }

    /** Adds ntile, whose first tiles have a row more if the rows do not divide evenly. */
    Term tile(Term tiles) {
      int count = input(tiles);
      return add(
          SqlType.INT4,
          () ->
              at -> {
                long wanted = at.rows.getFirst()[count].getLong();
                long size = at.rows.size() / wanted;
                long larger = at.rows.size() % wanted;
                boolean isInLarger = at.row < larger * (size + 1);
                return ValueBigint.get(
                    1 + (isInLarger ? at.row / (size + 1) : (at.row - larger) / size));
              });
    }

    /** Adds lag, whose sign is -1, or lead. */
    Term neighbour(int sign, Term value, Term distance, Term otherwise) {
      int column = input(value);
      int steps = input(distance);
      int fallback = input(otherwise);
      return add(
          value.type(),
          () ->
              at -> {
                Value[] own = at.rows.get(at.row);
                long other = at.row + sign * own[steps].getLong();
                boolean exists = other >= 0 && other < at.rows.size();
                return exists ? at.rows.get((int) other)[column] : own[fallback];
              });
    }

    /** Adds first_value or last_value. */
    Term edge(boolean isFirst, Term value) {
      int column = input(value);
      return add(
          value.type(),
          () ->
              at ->
                  at.start >= at.end
                      ? ValueNull.INSTANCE
                      : at.rows.get(isFirst ? at.start : at.end - 1)[column]);
    }

    /** Adds count, sum, min, max, bool_and or bool_or. */
    Term total(String name, SqlType type, Term value) {
      int column = input(value);
      if (name.equals("count")) {
        Function<Value[], Value> one = row -> ValueBigint.get(Run.isNull(row[column]) ? 0 : 1);
        return add(type, () -> new Sliding(one, Value::add, ValueBigint.get(0)));
      }
      BinaryOperator<Value> step = Grouping.step(run, name, value.type());
      return add(type, () -> new Sliding(row -> row[column], step, ValueNull.INSTANCE));
    }

    private Term add(SqlType type, Supplier<Function<Place, Value>> function) {
      int column = addColumn("NULL", type);
      results.add(new Result(column, function));
      return relation.column(column);
    }

    /** Rows that tie keep the order in which they came, so all windows agree on it. */
    private void fill(List<Value[]> rows) {
      List<Value[]> sorted = new ArrayList<>(rows);
      sorted.sort((a, b) -> {
        run.check();
        return order.compare(a, b);
      });
      for (int start = 0; start < sorted.size(); ) {
        int end = endOfEqual(sorted, start, partition);
        fillPartition(sorted.subList(start, end));
        start = end;
      }
    }

    private void fillPartition(List<Value[]> rows) {
      var functions = results.stream().map(each -> each.function.get()).toList();
      for (Place at = new Place(rows); at.row < rows.size(); at.row++) {
        if (at.row == at.tieEnd) {
          at.tieStart = at.row;
          at.tieEnd = endOfEqual(rows, at.row, order);
          at.ties++;
        }
        at.start =
            Math.clamp((frame.isRange() ? at.tieStart : at.row) + frame.start(), 0, rows.size());
        at.end =
            Math.clamp((frame.isRange() ? at.tieEnd : at.row + 1) + frame.end(), 0, rows.size());
        for (int i = 0; i < functions.size(); i++) {
          run.check();
          Value result = functions.get(i).apply(at);
          scope.holdings.add(Memory.bytes(result));
          rows.get(at.row)[results.get(i).column] = result;
        }
      }
    }

    private int endOfEqual(List<Value[]> rows, int start, Comparator<Value[]> by) {
      int end = start + 1;
      while (end < rows.size() && by.compare(rows.get(start), rows.get(end)) == 0) {
        run.check();
        end++;
      }
      return end;
    }
  }

  /** Where a row is in its partition. Each range is up to, but not including, its end. */
  private static final class Place {
    final List<Value[]> rows;
    int row;

    // The rows that tie with it, and how many such sets there have been.
    int tieStart;
    int tieEnd;
    int ties;

    // Its frame.
    int start;
    int end;

    Place(List<Value[]> rows) {
      this.rows = rows;
    }
  }

  /**
   * The total of a frame whose edges only move forward, at a few steps for each row, however wide
   * it is. Nothing is subtracted, so a value that has left the frame leaves no trace.
   */
  private final class Sliding implements Function<Place, Value> {
    private final Function<Value[], Value> ofRow;
    private final BinaryOperator<Value> step;
    private final Value ofNone;

    /** For each row from the frame's start up to the middle, the total from it to the middle. */
    private final Deque<Value> front = new ArrayDeque<>();

    /** The total from the middle to the end. */
    private Value back;

    private int middle;
    private int end;

    Sliding(Function<Value[], Value> ofRow, BinaryOperator<Value> step, Value ofNone) {
      this.ofRow = ofRow;
      this.step = step;
      this.ofNone = ofNone;
      back = ofNone;
    }

    @Override
    public Value apply(Place at) {
      while (!front.isEmpty() && front.size() > middle - at.start) {
        scope.holdings.add(-Memory.bytes(front.pop()));
      }
      if (at.start > middle) {
        middle = Math.max(at.start, at.end);
        end = middle;
        back = ofNone;
        for (int i = middle - 1; i >= at.start; i--) {
          run.check();
          front.push(step.apply(ofRow.apply(at.rows.get(i)), first()));
          scope.holdings.add(Memory.bytes(first()));
        }
      }
      for (; end < at.end; end++) {
        run.check();
        back = step.apply(back, ofRow.apply(at.rows.get(end)));
      }
      return step.apply(first(), back);
    }

    private Value first() {
      return front.isEmpty() ? ofNone : front.getFirst();
    }
  }
}

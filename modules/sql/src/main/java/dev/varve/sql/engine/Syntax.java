package dev.varve.sql.engine;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A query as it was written. */
interface Syntax {
  /** A name. One without quotes is in lower case. */
  record Name(String text, boolean isQuoted) {
    /** Varve's names differ in more than case, so they need no quotes whatever their case. */
    boolean matchesStored(String stored) {
      return isQuoted ? text.equals(stored) : text.equalsIgnoreCase(stored);
    }
  }

  /** An expression. */
  sealed interface Expr {}

  /** A constant. A string or NULL has no type until it meets one. */
  record Literal(@Nullable SqlType type, @Nullable String text) implements Expr {}

  /** Counts from 1. */
  record Parameter(int number) implements Expr {}

  /** A column, or all of them if it has no name. */
  record Reference(@Nullable Name table, @Nullable Name column) implements Expr {}

  /** A column whose name has been looked up. */
  record Resolved(Scope.Field field) implements Expr {}

  /** The digits are those of {@code numeric(precision, scale)}, or none. */
  record Cast(Expr value, SqlType type, String label, List<Integer> digits) implements Expr {}

  /** A function, an operator, or a construct such as CASE, whose name is in upper case. */
  record Call(String name, List<Expr> arguments, Options options) implements Expr {
    Call(String name, Expr... arguments) {
      this(name, List.of(arguments), Options.NONE);
    }
  }

  /** What an aggregate or a window function takes besides its arguments. */
  record Options(
      boolean isDistinct, List<Order> order, @Nullable Expr filter, @Nullable Window over) {
    static final Options NONE = new Options(false, List.of(), null, null);
  }

  /** What follows OVER. */
  record Window(List<Expr> partition, List<Order> order, Frame frame) {}

  /** Its edges are distances from the current row, or for RANGE from the rows that tie with it. */
  record Frame(boolean isRange, long start, long end) {
    static final long UNBOUNDED = Long.MAX_VALUE / 2;
    static final Frame USUAL = new Frame(true, -UNBOUNDED, 0);
  }

  /** Its use is EXISTS, a comparison of the operand with ANY or ALL, or empty for its one value. */
  record Subquery(String use, @Nullable Expr operand, Query query) implements Expr {}

  /** A key to sort by. */
  record Order(Expr key, boolean isDescending, boolean hasNullsFirst) {}

  /** A body with all that may stand around it. */
  record Query(
      List<Derived> with, Body body, List<Order> order, @Nullable Expr limit, @Nullable Expr offset)
      implements Body {
    Query(Body body) {
      this(List.of(), body, List.of(), null, null);
    }
  }

  /** What gives a query its rows. */
  sealed interface Body {}

  /** One SELECT, without its order and limit. */
  record Select(
      boolean isDistinct,
      List<Expr> distinctOn,
      List<Output> outputs,
      @Nullable From from,
      @Nullable Expr where,
      List<Expr> groups,
      @Nullable Expr having)
      implements Body {}

  /** An item of a select list. */
  record Output(Expr value, @Nullable Name alias) {}

  /** Its operator is UNION, UNION ALL, INTERSECT or EXCEPT. */
  record Combined(String operator, Body left, Body right) implements Body {}

  /** A list of constant rows. */
  record ValueList(List<List<Expr>> rows) implements Body {}

  /** The rows of {@code generate_series}. */
  record Series(List<Expr> arguments) implements Body {}

  /** What FROM reads. */
  sealed interface From {}

  /** New names for a table and its first columns. */
  record Alias(Name table, List<Name> columns) {}

  /** One of Varve's tables, or one that WITH has named. */
  record Named(
      Name name, @Nullable String schema, boolean isHistory, @Nullable Expr asOf, Alias alias)
      implements From {}

  /** A query that serves as a table. */
  record Derived(Body body, Alias alias) implements From {}

  /**
   * Its side is INNER, LEFT, RIGHT or FULL. With no condition and no columns it is a cross join.
   */
  record Join(String side, From left, From right, @Nullable Expr on, List<Name> using)
      implements From {}
}

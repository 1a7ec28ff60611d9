package dev.varve.query.ast;

import dev.varve.model.Keyword;
import dev.varve.model.Symbol;
import dev.varve.query.value.Aggregate;
import dev.varve.query.value.Term;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a query returns.
 *
 * @param with further variables that tell rows apart
 * @param keys the key of each column if rows are maps, or else empty
 * @param limit the most rows, or {@link Long#MAX_VALUE}
 */
public record Find(
    Shape shape,
    List<Column> columns,
    List<Term.Variable> with,
    List<Object> keys,
    List<Order> order,
    long offset,
    long limit) {
  /** One element of {@code :find}. */
  public sealed interface Column {
    Term.Variable variable();
  }

  public record Plain(Term.Variable variable) implements Column {}

  /** The pattern is a {@link PullPattern}, or the name of an argument. */
  public record Pulled(Term.Variable variable, Symbol source, Object pattern) implements Column {}

  /** The count is that of {@code (min 3 ?x)}: a number, the name of an argument, or null. */
  public record Aggregated(
      Term.Variable variable, Aggregate function, @Nullable Object count, String text)
      implements Column {}

  /** A position among the columns and then the {@code with} variables. */
  public record Order(int position, boolean descending) {}

  public Find withoutLimit() {
    return new Find(shape, columns, with, keys, order, offset, Long.MAX_VALUE);
  }

  public boolean aggregates() {
    for (Column column : columns) {
      if (column instanceof Aggregated) {
        return true;
      }
    }
    return false;
  }

  /** Returns each column's key, or else a name such as {@code amount} or {@code sum_amount}. */
  public List<String> names() {
    if (!keys.isEmpty()) {
      return keys.stream()
          .map(key -> key instanceof Keyword(String text) ? text : key.toString())
          .toList();
    }
    return columns.stream()
        .map(column ->
            (column instanceof Aggregated aggregated
                    ? aggregated.function().name().toLowerCase(Locale.ROOT) + "_"
                    : "")
                + column.variable().name().text().substring(1))
        .toList();
  }

  /** Returns the variable of each column, and then those of {@code with}. */
  public List<Term.Variable> variables() {
    return Stream.concat(columns.stream().map(Column::variable), with.stream()).toList();
  }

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

    public boolean hasRows() {
      return this == RELATION || this == TUPLE;
    }

    public boolean isSingle() {
      return this == TUPLE || this == SCALAR;
    }
  }
}

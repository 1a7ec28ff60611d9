package dev.varve.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a {@link Query}, in its one canonical order. Iterating gives its rows, or the
 * values of {@code [?x ...]}, and makes their pulls as it goes.
 */
public interface QueryResult extends Iterable<@Nullable Object> {
  /** Returns the basis, which a cursor keeps. */
  long t();

  /** Tells whether {@code :find} asks for one value or one tuple, rather than all. */
  boolean isSingle();

  /** Tells whether each item is a row of columns, rather than one value. */
  boolean hasRows();

  /**
   * Returns a name for each column: its key, or one such as {@code amount} or {@code sum_amount}.
   */
  List<String> columns();

  /** Tells whether the longs in a column, counted from 0, may be entity ids. */
  default boolean holdsEntities(int column) {
    return holdsEntities(column, List.of());
  }

  /** The same, for a place in a column's tuples or collections: its indexes, outermost first. */
  boolean holdsEntities(int column, List<Integer> indexes);

  /** Returns the whole answer: a list, or if it is single its one item or null. */
  @Nullable Object value();

  /** Returns the cursor of the next page, or null if no limit left rows out. */
  @Nullable String next();

  /** Explains the query: a line for each step that ran, with its method and its rows in and out. */
  List<String> plan();

  /** Frees the disk space of a streamed answer at once. Reading it to its end does that too. */
  void close();
}

package dev.varve.db.pull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Stands in a pull's tree for an entity that has not been fetched yet. */
final class Hole {
  /**
   * A row's value that has holes in it, at any depth.
   *
   * @param complete applies the default and the transform, which have to wait
   */
  record Unfinished(@Nullable Object value, UnaryOperator<@Nullable Object> complete) {
    /** Returns one that gives way to the value that it replaces, if it proves to have none. */
    Unfinished orElse(Object replaced) {
      return new Unfinished(
          value,
          whole -> {
            Object own = complete.apply(whole);
            return own != null
                ? own
                : replaced instanceof Unfinished other ? other.finished() : replaced;
          });
    }

    @Nullable Object finished() {
      return complete.apply(finish(value));
    }
  }

  final Trail trail;
  @Nullable Row row;

  Hole(Trail trail) {
    this.trail = trail;
  }

  /** Replaces the filled holes of a row or a hole. It visits only the rows that lead to one. */
  @SuppressWarnings("ReferenceEquality")
  static @Nullable Row finishRow(@Nullable Object tree) {
    Row row = tree instanceof Hole hole ? hole.row : (Row) tree;
    if (row == null) {
      return null;
    }
    Object[] pairs = row.pairs;
    int kept = 0;
    for (int i = 0; i < row.pairs.length; i += 2) {
      Object value = row.pairs[i + 1];
      if (value instanceof Unfinished unfinished) {
        pairs = pairs == row.pairs ? pairs.clone() : pairs;
        value = unfinished.finished();
      }
      if (value != null && pairs != row.pairs) {
        pairs[kept] = row.pairs[i];
        pairs[kept + 1] = value;
      }
      kept += value == null ? 0 : 2;
    }
    return pairs == row.pairs ? row : new Row(row.shape(), Arrays.copyOf(pairs, kept));
  }

  /** Finishes each of a list of rows and holes, and leaves out those that match nothing. */
  static List<Object> finishAll(List<?> entities) {
    List<Object> rows = new ArrayList<>(entities.size());
    for (Object entity : entities) {
      Row row = finishRow(entity);
      if (row != null && !row.isEmpty()) {
        rows.add(row);
      }
    }
    return rows;
  }

  /** Finishes an entity or a list of them, and returns null if that leaves nothing. */
  private static @Nullable Object finish(@Nullable Object value) {
    if (value instanceof List<?> entities) {
      List<Object> rows = finishAll(entities);
      return rows.isEmpty() ? null : Collections.unmodifiableList(rows);
    }
    Row row = finishRow(value);
    return row == null || row.isEmpty() ? null : row;
  }
}

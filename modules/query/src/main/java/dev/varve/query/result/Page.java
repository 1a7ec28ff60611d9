package dev.varve.query.result;

import dev.varve.query.ast.Clause;
import dev.varve.query.ast.Find;
import dev.varve.query.rows.Rows;
import dev.varve.query.value.Ordering;
import dev.varve.query.value.Term;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stops a query with a limit early. Once rows have the variable that the answer is first sorted by,
 * they go on through the other clauses in that order, a few at a time, and those that sort after a
 * full page are dropped.
 *
 * <p>This applies only where the clauses left are data patterns. A function could fail on a row
 * that was dropped, and the outcome would then depend on the plan.
 */
public final class Page {
  private final Term.Variable key;
  private final Function<@Nullable Object[], @Nullable Object> keyIn;
  private final Comparator<@Nullable Object> order;
  private final long wanted;
  private final Supplier<@Nullable Object @Nullable []> lastWanted;
  private final int position;
  private long passed;

  /**
   * Starts with no rows.
   *
   * @param keyIn gives the key of a row as the answer will have it
   * @param lastWanted gives the last tuple of a full page, or null while the page is not full
   */
  Page(
      Term.Variable key,
      Function<@Nullable Object[], @Nullable Object> keyIn,
      Find.Order by,
      long wanted,
      Supplier<@Nullable Object @Nullable []> lastWanted) {
    this.key = key;
    this.keyIn = keyIn;
    this.order = by.descending() ? (a, b) -> Ordering.compare(b, a) : Ordering::compare;
    this.position = by.position();
    this.wanted = wanted;
    this.lastWanted = lastWanted;
  }

  /** Tells whether some rows are so many that it pays to sort them before these clauses. */
  public boolean saves(int rows, List<Clause> left) {
    return rows / 2 > wanted
        && !left.isEmpty()
        && left.stream().allMatch(Clause.Pattern.class::isInstance);
  }

  public boolean isKeyIn(BitSet slots) {
    return slots.get(key.slot());
  }

  /** Sends on the rows that can reach the page. The sink must have finished with them on return. */
  public void feed(List<@Nullable Object[]> rows, Rows.Sink sink) {
    List<@Nullable Object[]> left = new ArrayList<>(rows);
    dropLate(left);
    left.sort((a, b) -> order.compare(keyOf(a), keyOf(b)));
    while (!left.isEmpty()) {
      long count = passed == 0 ? wanted + wanted / 2 : passed / 2 + 1;
      List<@Nullable Object[]> next = left.subList(0, (int) Math.min(count, left.size()));
      passed += next.size();
      sink.accept(new ArrayList<>(next));
      next.clear();
      dropLate(left);
    }
  }

  private void dropLate(List<@Nullable Object[]> rows) {
    @Nullable Object[] last = lastWanted.get();
    if (last != null) {
      rows.removeIf(row -> order.compare(keyOf(row), last[position]) > 0);
    }
  }

  private @Nullable Object keyOf(@Nullable Object[] row) {
    return keyIn.apply(row);
  }
}

package dev.varve.index.run.read;

import com.carrotsearch.hppc.sorting.IndirectSort;
import dev.varve.index.run.format.DatomRows;
import dev.varve.index.run.format.Order;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * Gives rows in AVET order that runs hold only in another. Memory is bounded: each pass over the
 * input keeps the lowest rows that fit and have not been given yet.
 */
final class SortingCursor extends Cursor {
  /** What a row takes in memory, besides its value. */
  private static final int ROW_BYTES = 40;

  private final Supplier<Cursor> input;
  private final int limitBytes;
  private final LongConsumer room;
  private Cursor sorted = Cursor.merge(Order.AVET, List.of());
  private boolean more = true;

  SortingCursor(Supplier<Cursor> input, int limitBytes, LongConsumer room) {
    this.input = input;
    this.limitBytes = limitBytes;
    this.room = room;
  }

  @Override
  public boolean next() {
    while (!sorted.next()) {
      if (!more) {
        return false;
      }
      pass();
    }
    return follow(sorted);
  }

  private void pass() {
    more = false;
    DatomRows kept = new DatomRows();
    int ceiling = 0;
    long reportedBytes = 0;
    for (Cursor all = input.get(); all.next(); ) {
      if ((rows.size > 0 && Order.AVET.compare(all.rows, all.at, rows, at) <= 0)
          || (more && Order.AVET.compare(all.rows, all.at, kept, ceiling) > 0)) {
        continue;
      }
      kept.add(all.rows, all.at);
      long bytes = (long) kept.size * ROW_BYTES + kept.values.size();
      if (bytes > reportedBytes) {
        // The arrays grow by doubling.
        reportedBytes = Math.min(2 * bytes, Math.max(bytes, limitBytes));
        room.accept(reportedBytes + reportedBytes / 2);
      }
      if (kept.size > 1 && bytes > limitBytes) {
        kept = lowerHalf(kept);
        ceiling = kept.size - 1;
        more = true;
      }
    }
    sorted = Cursor.over(kept, sort(kept), 0, kept.size);
  }

  private static int[] sort(DatomRows rows) {
    return IndirectSort.mergesort(0, rows.size, (i, j) -> Order.AVET.compare(rows, i, rows, j));
  }

  private static DatomRows lowerHalf(DatomRows all) {
    DatomRows half = new DatomRows();
    int[] order = sort(all);
    for (int i = 0; i < order.length / 2; i++) {
      half.add(all, order[i]);
    }
    return half;
  }
}

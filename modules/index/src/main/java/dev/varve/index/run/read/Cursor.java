package dev.varve.index.run.read;

import dev.varve.index.run.format.DatomRows;
import dev.varve.index.run.format.Order;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Walks sorted rows. The {@link DatomRows} that it has stood on stay valid after it moves on. */
public abstract class Cursor {
  private static final DatomRows NONE = new DatomRows(0, 0);

  /** So many scattered rows are read together, which overlaps their cache misses. */
  private static final int ROWS_AHEAD = 32;

  public DatomRows rows = NONE;
  public int at;

  /** Moves to the next row, and returns false if there is none. May block. */
  public abstract boolean next();

  /** Stands where another cursor does. */
  public final boolean follow(Cursor other) {
    rows = other.rows;
    at = other.at;
    return true;
  }

  /** Tells whether a row is wanted. */
  public interface Test {
    boolean passes(DatomRows rows, int i);
  }

  public final Cursor where(Test test) {
    Cursor all = this;
    return new Cursor() {
      @Override
      public boolean next() {
        while (all.next()) {
          if (test.passes(all.rows, all.at)) {
            return follow(all);
          }
        }
        return false;
      }
    };
  }

  /** Walks the rows whose numbers lie in part of an array. */
  public static Cursor over(DatomRows source, int[] numbers, int from, int to) {
    return new Cursor() {
      private int position = from;

      // Keeps the reads ahead from being dropped.
      @SuppressWarnings("UnusedVariable")
      private long touched;

      @Override
      public boolean next() {
        if (position >= to) {
          return false;
        }
        if ((position - from) % ROWS_AHEAD == 0) {
          for (int i = position; i < Math.min(to, position + ROWS_AHEAD); i++) {
            touched += source.touch(numbers[i]);
          }
        }
        rows = source;
        at = numbers[position++];
        return true;
      }
    };
  }

  /** Walks one cursor after another, asking for each only when it is needed. */
  public static Cursor chain(Iterator<Cursor> cursors) {
    return new Cursor() {
      private @Nullable Cursor current;

      @Override
      public boolean next() {
        while (current == null || !current.next()) {
          current = cursors.hasNext() ? cursors.next() : null;
          if (current == null) {
            return false;
          }
        }
        return follow(current);
      }
    };
  }

  public static Cursor merge(Order order, List<Cursor> cursors) {
    return cursors.size() == 1 ? cursors.getFirst() : new Tournament(order, cursors);
  }
}

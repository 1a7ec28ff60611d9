package dev.varve.index.run.read;

import dev.varve.index.run.format.DatomRows;
import dev.varve.index.run.format.LongValues;
import dev.varve.index.run.format.Order;
import dev.varve.model.VarveException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Turns {@link LongValues} into pointers, and back. */
public final class LongValueCursors {
  private static final int FIRST_BATCH_ROWS = 32;
  private static final int LARGEST_BATCH_ROWS = 1024;

  private LongValueCursors() {}

  /** Replaces long values with pointers. */
  public static Cursor replaced(Cursor all) {
    return new Cursor() {
      private final LongValues.Places places = new LongValues.Places();
      private DatomRows pointers = new DatomRows();

      @Override
      public boolean next() {
        if (!all.next()) {
          return false;
        }
        follow(all);
        if (LongValues.isLong(rows, at)) {
          pointers = pointers.size < LARGEST_BATCH_ROWS ? pointers : new DatomRows();
          int start = pointers.values.size();
          places.writePointer(pointers.values, rows, at);
          pointers.add(
              rows.e[at], rows.a[at], rows.time[at], start, pointers.values.size() - start);
          rows = pointers;
          at = pointers.size - 1;
        }
        return true;
      }
    };
  }

  /**
   * Replaces pointers with their values, at one round trip for each batch of rows. Large values are
   * fetched a few at a time as they are reached, and none is copied.
   */
  public static Cursor resolved(Cursor all, List<OpenRun> runs, LongConsumer room) {
    return new Cursor() {
      private final Deque<Stretch> unstarted = new ArrayDeque<>();
      private int batchRows = FIRST_BATCH_ROWS;
      private DatomRows batch = new DatomRows(0, 0);
      private @Nullable Stretch[] stretchOf = {};
      private int next;

      @Override
      public boolean next() {
        if (next == batch.size && !fill()) {
          return false;
        }
        int i = next++;
        Stretch stretch = stretchOf[i];
        stretchOf[i] = null;
        if (stretch == null) {
          rows = batch;
          at = i;
          return true;
        }
        if (!unstarted.isEmpty() && unstarted.getFirst().pointers.getFirst() == i) {
          startSome(unstarted, room);
        }
        return follow(stretch.resolve(batch, i));
      }

      private boolean fill() {
        batch = new DatomRows();
        next = 0;
        while (batch.size < batchRows && all.next()) {
          batch.add(all.rows, all.at);
        }
        batchRows = Math.min(batchRows * 2, LARGEST_BATCH_ROWS);
        stretchOf = new Stretch[batch.size];
        runs.stream()
            .flatMap(run -> stretches(run, batch).stream())
            .sorted(Comparator.comparing(stretch -> stretch.pointers.getFirst()))
            .forEach(stretch -> {
              unstarted.add(stretch);
              stretch.pointers.forEach(i -> stretchOf[i] = stretch);
            });
        return batch.size > 0;
      }
    };
  }

  /** Pointers whose values lie close enough in one run's EAVT to be read together. */
  private record Stretch(
      OpenRun run,
      List<Integer> pointers,
      BlockStream blocks,
      Cursor values,
      LongValues.Places places) {
    static Stretch of(OpenRun run, DatomRows batch, List<Integer> pointers) {
      byte[] from = Order.EAVT.key(batch, pointers.getFirst());
      byte[] last = Order.EAVT.key(batch, pointers.getLast());
      BlockStream blocks =
          run.blocks(Order.EAVT.live(), from, Arrays.copyOf(last, last.length + 1));
      return new Stretch(
          run,
          pointers,
          blocks,
          blocks.rows(Order.EAVT).where(LongValues::isLong),
          new LongValues.Places());
    }

    /** Returns a cursor that stands on the value of its next pointer. */
    Cursor resolve(DatomRows batch, int i) {
      int wanted = batch.body(i).readVarInt();
      do {
        if (!values.next()) {
          throw VarveException.corrupt(run + " lacks a long value of entity " + batch.e[i]);
        }
      } while (places.of(values.rows, values.at) != wanted
          || !batch.ties(i, values.rows, values.at));
      return values;
    }
  }

  private static void startSome(Deque<Stretch> unstarted, LongConsumer room) {
    LargeBlocks.Tally tally = new LargeBlocks.Tally();
    List<BlockStream> streams = new ArrayList<>();
    while (!unstarted.isEmpty() && !tally.isFull()) {
      streams.add(unstarted.remove().blocks());
      tally.add(streams.getLast());
    }
    tally.report(room);
    streams.forEach(stream -> stream.room = room);
    BlockStream.start(streams, tally.share(BlockStream.FIRST_READ_BYTES));
  }

  private static List<Stretch> stretches(OpenRun run, DatomRows batch) {
    List<List<Integer>> groups = new ArrayList<>();
    int last = -1;
    for (int i = 0; i < batch.size; i++) {
      if (LongValues.isPointer(batch, i) && run.overlaps(batch.t(i) - 1, batch.t(i))) {
        if (last < 0 || batch.a[i] != batch.a[last] || !run.near(batch.e[last], batch.e[i])) {
          groups.add(new ArrayList<>());
        }
        groups.getLast().add(i);
        last = i;
      }
    }
    return groups.stream().map(pointers -> Stretch.of(run, batch, pointers)).toList();
  }
}

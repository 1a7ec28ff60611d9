package dev.varve.index.run.format;

import dev.varve.index.run.read.BlockStream;
import dev.varve.index.run.read.Cursor;
import dev.varve.index.run.read.OpenRun;
import dev.varve.model.VarveException;
import dev.varve.model.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * AEVT does not repeat long values. In place of one it has a pointer into EAVT: a tag, then the
 * value's place among the long values that share its entity, attribute, t and operation.
 */
public final class LongValues {
  /** The longest encoded value that AEVT holds. Part of the stored format. */
  private static final int MAX_INLINE_BYTES = 36;

  private static final int POINTER_TAG = 0xFF;
  private static final int FIRST_BATCH_ROWS = 32;
  private static final int LARGEST_BATCH_ROWS = 1024;
  private static final int BATCH_BYTES = 4 << 20;

  private LongValues() {}

  public static boolean isLong(Rows rows, int i) {
    return rows.length[i] > MAX_INLINE_BYTES;
  }

  public static boolean isPointer(Rows rows, int i) {
    return rows.tag(i) == POINTER_TAG;
  }

  /** Numbers the long values of a cursor in EAVT or AEVT order. */
  public static final class Places {
    private @Nullable Rows lastRows;
    private int last;
    private int place;

    int of(Rows rows, int i) {
      place = lastRows != null && rows.ties(i, lastRows, last) ? place + 1 : 0;
      lastRows = rows;
      last = i;
      return place;
    }

    public void writePointer(ByteWriter out, Rows rows, int i) {
      out.writeByte(POINTER_TAG).writeVarLong(of(rows, i));
    }
  }

  /** Replaces long values with pointers. */
  public static Cursor replaced(Cursor all) {
    return new Cursor() {
      private final Places places = new Places();
      private Rows pointers = new Rows();

      @Override
      public boolean next() {
        if (!all.next()) {
          return false;
        }
        follow(all);
        if (isLong(rows, at)) {
          pointers = pointers.size < LARGEST_BATCH_ROWS ? pointers : new Rows();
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

  /** Replaces pointers with their values, at one round trip for each batch of rows. */
  public static Cursor resolved(Cursor all, List<OpenRun> runs) {
    return new Cursor() {
      private int batchRows = FIRST_BATCH_ROWS;

      @Override
      public boolean next() {
        if (++at < rows.size) {
          return true;
        }
        Rows batch = new Rows();
        while (batch.size < batchRows && all.next()) {
          batch.add(all.rows, all.at);
        }
        runs.stream()
            .flatMap(run -> stretches(run, batch).stream())
            .collect(Collectors.collectingAndThen(Collectors.toList(), LongValues::start))
            .forEach(stretch -> stretch.resolve(batch));
        batchRows =
            Math.min(
                batch.values.size() < BATCH_BYTES ? batchRows * 2 : batchRows / 2 + 1,
                LARGEST_BATCH_ROWS);
        rows = batch;
        at = 0;
        return batch.size > 0;
      }
    };
  }

  /** Pointers whose values lie close enough in one run's EAVT to be read together. */
  private record Stretch(OpenRun run, List<Integer> pointers, BlockStream blocks) {
    static Stretch of(OpenRun run, Rows batch, List<Integer> pointers) {
      byte[] from = Order.EAVT.key(batch, pointers.getFirst());
      byte[] last = Order.EAVT.key(batch, pointers.getLast());
      byte[] to = Arrays.copyOf(last, last.length + 1);
      return new Stretch(run, pointers, run.blocks(Order.EAVT.live(), from, to));
    }

    void resolve(Rows batch) {
      Cursor values = blocks.rows(Order.EAVT).where(LongValues::isLong);
      Places places = new Places();
      for (int i : pointers) {
        int wanted = batch.body(i).readVarInt();
        do {
          if (!values.next()) {
            throw VarveException.corrupt(run + " lacks a long value of entity " + batch.e[i]);
          }
        } while (places.of(values.rows, values.at) != wanted
            || !batch.ties(i, values.rows, values.at));
        batch.start[i] = batch.values.size();
        batch.length[i] = values.rows.length[values.at];
        batch.values.writeRaw(values.rows.bytes(), values.rows.start[values.at], batch.length[i]);
      }
    }
  }

  private static List<Stretch> start(List<Stretch> stretches) {
    BlockStream.start(
        stretches.stream().map(Stretch::blocks).toList(), BlockStream.FIRST_READ_BYTES);
    return stretches;
  }

  private static List<Stretch> stretches(OpenRun run, Rows batch) {
    List<List<Integer>> groups = new ArrayList<>();
    int last = -1;
    for (int i = 0; i < batch.size; i++) {
      if (isPointer(batch, i) && run.overlaps(batch.t(i) - 1, batch.t(i))) {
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

package dev.varve.index.run.format;

import dev.varve.model.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * AEVT does not repeat long values. In place of one it has a pointer into EAVT: a tag, then the
 * value's place among the long values that share its entity, attribute, t and operation.
 */
public final class LongValues {
  /** The longest encoded value that AEVT holds. Part of the stored format. */
  public static final int MAX_INLINE_BYTES = 36;

  private static final int POINTER_TAG = 0xFF;

  private LongValues() {}

  public static boolean isLong(DatomRows rows, int i) {
    return rows.length[i] > MAX_INLINE_BYTES;
  }

  public static boolean isPointer(DatomRows rows, int i) {
    return rows.tag(i) == POINTER_TAG;
  }

  /** Numbers the long values of a cursor in EAVT or AEVT order. */
  public static final class Places {
    private @Nullable DatomRows lastRows;
    private int last;
    private int place;

    public int of(DatomRows rows, int i) {
      place = lastRows != null && rows.ties(i, lastRows, last) ? place + 1 : 0;
      lastRows = rows;
      last = i;
      return place;
    }

    public void writePointer(ByteWriter out, DatomRows rows, int i) {
      out.writeByte(POINTER_TAG).writeVarLong(of(rows, i));
    }
  }
}

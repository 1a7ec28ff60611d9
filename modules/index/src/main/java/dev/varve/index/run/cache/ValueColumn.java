package dev.varve.index.run.cache;

import dev.varve.index.run.format.DatomRows;
import dev.varve.index.run.format.LongValues;
import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.ValueCodec;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * At most one datom of an attribute for each of many first members, in about ten bytes each.
 * Immutable.
 *
 * <pre>
 * entry = familyStep:varint (0 | t:varint shared:u8 more:u8 bytes)
 * </pre>
 *
 * <p>A value shares its first bytes with the one before, except at every sixteenth entry, where a
 * binary search can land.
 */
public final class ValueColumn {
  /** Stands for a retraction, or for a value that is too long to keep. */
  public static final Datom NOT_KEPT = new Datom(0, 0, false, Long.MAX_VALUE, false);

  private static final int STRIDE = 16;
  private static final int OVERHEAD_BYTES = 256;

  private final int a;
  private final long afterT;
  private final int[] families;
  private final int[] starts;
  private final byte[] entries;

  /** Takes rows of AEVT, one for each entity, in order. */
  public static final class Builder {
    private final int a;
    private final long afterT;
    private final IntStream.Builder families = IntStream.builder();
    private final IntStream.Builder starts = IntStream.builder();
    private final ByteWriter entries = new ByteWriter();
    private final byte[] value = new byte[LongValues.MAX_INLINE_BYTES];
    private int length;
    private long family;
    private int count;

    /** Takes a t that lies before that of every row. */
    public Builder(int a, long afterT) {
      this.a = a;
      this.afterT = afterT;
    }

    public void add(DatomRows rows, int i) {
      long next = Ids.family(rows.e[i]);
      if (count++ % STRIDE == 0) {
        families.add((int) next);
        starts.add(entries.size());
        family = next;
        length = 0;
      }
      entries.writeVarLong(next - family);
      family = next;
      if (!rows.added(i) || LongValues.isPointer(rows, i)) {
        entries.writeByte(0);
        return;
      }
      int start = rows.start[i];
      int differs = Arrays.mismatch(value, 0, length, rows.bytes(), start, start + rows.length[i]);
      int shared = differs < 0 ? length : differs;
      length = rows.length[i];
      System.arraycopy(rows.bytes(), start, value, 0, length);
      entries.writeVarLong(rows.t(i) - afterT).writeByte(shared).writeByte(length - shared);
      entries.writeRaw(value, shared, length - shared);
    }

    public ValueColumn build() {
      return new ValueColumn(this);
    }
  }

  private ValueColumn(Builder built) {
    a = built.a;
    afterT = built.afterT;
    families = built.families.build().toArray();
    starts = built.starts.add(built.entries.size()).build().toArray();
    entries = built.entries.toArray();
  }

  public long heapBytes() {
    return OVERHEAD_BYTES + 2L * Integer.BYTES * families.length + entries.length;
  }

  /** Returns a first member's assertion, or {@link #NOT_KEPT}, or null if it was given no row. */
  public @Nullable Datom get(long e) {
    long wanted = Ids.family(e);
    int found = Arrays.binarySearch(families, (int) wanted);
    int group = found >= 0 ? found : -found - 2;
    if (group < 0) {
      return null;
    }
    ByteReader in = new ByteReader(entries, starts[group], starts[group + 1]);
    byte[] value = new byte[LongValues.MAX_INLINE_BYTES];
    for (long family = Integer.toUnsignedLong(families[group]); in.remaining() > 0; ) {
      family += in.readVarLong();
      if (family > wanted) {
        break;
      }
      long sinceT = in.readVarLong();
      if (sinceT > 0) {
        int shared = in.readByte();
        int more = in.readByte();
        System.arraycopy(entries, in.skip(more), value, shared, more);
      }
      if (family == wanted) {
        return sinceT == 0
            ? NOT_KEPT
            : new Datom(e, a, ValueCodec.read(new ByteReader(value)), afterT + sinceT, true);
      }
    }
    return null;
  }
}

package dev.varve.index.run.format;

import static dev.varve.index.run.format.BlockFormat.ADDED;
import static dev.varve.index.run.format.BlockFormat.ATTRIBUTES;
import static dev.varve.index.run.format.BlockFormat.BINARY;
import static dev.varve.index.run.format.BlockFormat.COLUMNS;
import static dev.varve.index.run.format.BlockFormat.CONTEXTS;
import static dev.varve.index.run.format.BlockFormat.ENTITY_MASK;
import static dev.varve.index.run.format.BlockFormat.FAMILIES;
import static dev.varve.index.run.format.BlockFormat.FLAGS;
import static dev.varve.index.run.format.BlockFormat.FROM_LAST;
import static dev.varve.index.run.format.BlockFormat.FROM_ZERO;
import static dev.varve.index.run.format.BlockFormat.HEADS;
import static dev.varve.index.run.format.BlockFormat.INSTANT_KIND;
import static dev.varve.index.run.format.BlockFormat.LONG_KIND;
import static dev.varve.index.run.format.BlockFormat.MAX_ROWS;
import static dev.varve.index.run.format.BlockFormat.MEMBERS;
import static dev.varve.index.run.format.BlockFormat.NEW_ATTRIBUTE;
import static dev.varve.index.run.format.BlockFormat.NEXT_ENTITY;
import static dev.varve.index.run.format.BlockFormat.NUMBER;
import static dev.varve.index.run.format.BlockFormat.NUMBERS;
import static dev.varve.index.run.format.BlockFormat.OWN_T;
import static dev.varve.index.run.format.BlockFormat.REPEATED_T;
import static dev.varve.index.run.format.BlockFormat.REPEATED_VALUE;
import static dev.varve.index.run.format.BlockFormat.REPEATS;
import static dev.varve.index.run.format.BlockFormat.SAME_ENTITY;
import static dev.varve.index.run.format.BlockFormat.SAME_FAMILY;
import static dev.varve.index.run.format.BlockFormat.SAME_T;
import static dev.varve.index.run.format.BlockFormat.SAME_VALUE;
import static dev.varve.index.run.format.BlockFormat.TEXT;
import static dev.varve.index.run.format.BlockFormat.TIMES;
import static dev.varve.index.run.format.BlockFormat.T_MASK;
import static dev.varve.index.run.format.BlockFormat.VALUE_MASK;
import static dev.varve.index.run.format.BlockFormat.hasLength;
import static dev.varve.index.run.format.BlockFormat.isText;
import static dev.varve.index.run.format.BlockFormat.unit;

import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.Ids;
import dev.varve.model.ValueCodec;
import dev.varve.model.VarveException;
import java.util.Arrays;

/**
 * Reads blocks, as {@link BlockFormat} describes them, into arrays. An instance is for one thread,
 * and uses the same arrays for each block, since fresh memory costs a long scan more than decoding.
 */
public final class BlockDecoder {
  private static final int MOST_KEPT_BYTES = 64 << 10;

  private final ByteReader[] columns = new ByteReader[COLUMNS];
  private final long[] lastNumber = new long[CONTEXTS];
  private final int[] literalStart = new int[CONTEXTS];
  private final int[] literalLength = new int[CONTEXTS];

  /** Where TEXT and BINARY lie. They are the largest columns, and a short read may need neither. */
  private final ByteReader[] packed = new ByteReader[COLUMNS];

  private DatomRows rows = new DatomRows(0, 0);
  private long[] times = {};
  private int[] rowOfValue = {};
  private int timeCount;
  private int valueCount;

  /**
   * Returns at least one row.
   *
   * @throws VarveException corrupt, if the bytes are not a block
   */
  public static DatomRows decode(byte[] payload) {
    return new BlockDecoder().decodeUpTo(payload, 0, Long.MAX_VALUE);
  }

  /**
   * Stops before the first row past an entity, among attributes from one on. There may be none. The
   * rows last until the next call.
   */
  public DatomRows decodeUpTo(byte[] payload, int fromA, long lastE) {
    ByteReader in = new ByteReader(payload);
    int count = Columns.size(in, MAX_ROWS);
    int valueBytes = Columns.size(in, Columns.MAX_BYTES);
    Arrays.fill(columns, null);
    for (int i = 0; i < COLUMNS; i++) {
      if (lastE == Long.MAX_VALUE || i < TEXT) {
        columns[i] = Columns.read(in);
      } else {
        packed[i] = Columns.skip(in);
      }
    }
    check(count > 0 && in.remaining() == 0);
    reset(count, valueBytes);
    return rows(count, valueBytes, fromA, lastE);
  }

  private void reset(int count, int valueBytes) {
    if (valueCount > 0) {
      Arrays.fill(lastNumber, 0);
      Arrays.fill(literalStart, 0);
      Arrays.fill(literalLength, 0);
    }
    if (times.length < count || rows.bytes().length > MOST_KEPT_BYTES) {
      rows = new DatomRows(count, valueBytes + 10);
      times = new long[count];
      rowOfValue = new int[count];
    }
    rows.clear();
    timeCount = 0;
    valueCount = 0;
  }

  private DatomRows rows(int count, int valueBytes, int fromA, long lastE) {
    // The collector checks each load of a reference from a field, so the loop keeps its own.
    DatomRows into = rows;
    long[] es = into.e;
    int[] as = into.a;
    long[] stamps = into.time;
    int[] starts = into.start;
    int[] lengths = into.length;
    ByteWriter values = into.values;
    ByteReader attributes = columns[ATTRIBUTES];
    byte[] allFlags = columns[FLAGS].buffer();
    int firstFlags = columns[FLAGS].skip(count);
    long e = 0;
    int a = 0;
    long t = 0;
    long entityT = 0;
    for (int i = 0; i < count; i++) {
      int flags = allFlags[firstFlags + i];
      boolean newEntity = (flags & ENTITY_MASK) != SAME_ENTITY;
      e = entity(flags, e);
      a = (flags & NEW_ATTRIBUTE) == 0 ? a : attributes.readVarInt();
      if (e > lastE && a >= fromA) {
        return into;
      }
      int start = values.size();
      int source = value(flags, e, a);
      check(values.size() <= valueBytes);
      t =
          switch (flags & T_MASK) {
            case SAME_T -> t;
            case OWN_T -> Ids.t(e);
            case REPEATED_T -> times[below(timeCount, timeCount - columns[REPEATS].readVarInt())];
            default -> newTime((newEntity ? entityT : t) + columns[TIMES].readSigned());
          };
      entityT = newEntity ? t : entityT;
      if (source == i) {
        rowOfValue[valueCount++] = i;
        starts[i] = start;
        lengths[i] = values.size() - start;
      } else {
        starts[i] = starts[source];
        lengths[i] = lengths[source];
      }
      es[i] = e;
      as[i] = a;
      stamps[i] = DatomRows.time(t, (flags & ADDED) != 0);
      into.size = i + 1;
    }
    for (ByteReader column : columns) {
      check(column == null || column.remaining() == 0);
    }
    return into;
  }

  private long newTime(long t) {
    times[timeCount++] = t;
    return t;
  }

  private long entity(int flags, long before) {
    return switch (flags & ENTITY_MASK) {
      case SAME_ENTITY -> before;
      case NEXT_ENTITY -> before + 1;
      case SAME_FAMILY -> before + columns[MEMBERS].readSigned();
      default ->
          Ids.of(
              Ids.family(before) + columns[FAMILIES].readSigned(), columns[MEMBERS].readVarInt());
    };
  }

  /** Returns the earlier row that has the next row's value, or appends it and returns that row. */
  private int value(int flags, long e, int a) {
    return switch (flags & VALUE_MASK) {
      case SAME_VALUE -> below(rows.size, rows.size - 1);
      case REPEATED_VALUE -> rowOfValue[below(valueCount, columns[REPEATS].readVarInt())];
      case NUMBER -> number(e, a % CONTEXTS);
      default -> literal(a % CONTEXTS);
    };
  }

  private int number(long e, int context) {
    int head = columns[HEADS].readByte();
    int base = head >>> 2 & 3;
    long number =
        (base == FROM_ZERO ? 0 : base == FROM_LAST ? lastNumber[context] : e)
            + columns[NUMBERS].readSigned() * unit(head >>> 4);
    lastNumber[context] = number;
    switch (head & 3) {
      case LONG_KIND -> rows.values.writeByte(ValueCodec.LONG).writeSigned(number);
      case INSTANT_KIND -> rows.values.writeByte(ValueCodec.INSTANT).writeSigned(number);
      default -> {
        int bytes = (Long.SIZE - Long.numberOfLeadingZeros(number ^ (number >> 63))) / 8 + 1;
        rows.values.writeByte(ValueCodec.BIGDEC).writeSigned(columns[HEADS].readSigned());
        rows.values.writeByte(bytes);
        for (int i = bytes - 1; i >= 0; i--) {
          rows.values.writeByte((int) (number >> (8 * i)));
        }
      }
    }
    return rows.size;
  }

  private int literal(int context) {
    int tag = columns[HEADS].readByte();
    int shared = below(literalLength[context] + 1, columns[HEADS].readVarInt());
    int more = columns[HEADS].readVarInt();
    int column = isText(tag) ? TEXT : BINARY;
    if (columns[column] == null) {
      columns[column] = Columns.read(packed[column]);
    }
    ByteReader source = columns[column];
    int offset = source.skip(more);
    rows.values.writeByte(tag);
    if (hasLength(tag)) {
      rows.values.writeVarLong(shared + more);
    }
    int start = rows.values.size();
    if (shared > 0) {
      rows.values.writeRaw(rows.bytes(), literalStart[context], shared);
    }
    rows.values.writeRaw(source.buffer(), offset, more);
    literalStart[context] = start;
    literalLength[context] = shared + more;
    return rows.size;
  }

  private static int below(int limit, int index) {
    check(index >= 0 && index < limit);
    return index;
  }

  private static void check(boolean sound) {
    if (!sound) {
      throw VarveException.corrupt("a block of datoms does not agree with its own header");
    }
  }
}

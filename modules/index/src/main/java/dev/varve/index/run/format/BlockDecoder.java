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
import dev.varve.model.Ids;
import dev.varve.model.ValueCodec;
import dev.varve.model.VarveException;
import java.util.Arrays;

/** Reads one block, as {@link BlockFormat} describes it, into arrays. */
public final class BlockDecoder {
  private static final int LIKELY_ROWS = 128;

  private final ByteReader[] columns = new ByteReader[COLUMNS];
  private final long[] lastNumber = new long[CONTEXTS];
  private final int[] literalStart = new int[CONTEXTS];
  private final int[] literalLength = new int[CONTEXTS];

  /** Where TEXT and BINARY lie. They are the largest columns, and a short read may need neither. */
  private final ByteReader[] packed = new ByteReader[COLUMNS];

  private final int count;
  private final int valueBytes;
  private final DatomRows rows;
  private long[] times;
  private int[] rowOfValue;
  private int timeCount;
  private int valueCount;

  private BlockDecoder(ByteReader in, boolean whole) {
    count = Columns.size(in, MAX_ROWS);
    valueBytes = Columns.size(in, Columns.MAX_BYTES);
    for (int i = 0; i < COLUMNS; i++) {
      if (whole || i < TEXT) {
        columns[i] = Columns.read(in);
      } else {
        packed[i] = Columns.skip(in);
      }
    }
    int expected = whole ? count : Math.min(count, LIKELY_ROWS);
    rows = new DatomRows(expected, (int) ((long) valueBytes * expected / Math.max(1, count)) + 10);
    times = new long[expected];
    rowOfValue = new int[expected];
    check(count > 0 && in.remaining() == 0);
  }

  /**
   * Returns at least one row.
   *
   * @throws VarveException corrupt, if the bytes are not a block
   */
  public static DatomRows decode(byte[] payload) {
    return new BlockDecoder(new ByteReader(payload), true).rows(0, Long.MAX_VALUE);
  }

  /** Stops before the first row past an entity, among attributes from one on. There may be none. */
  public static DatomRows decodeUpTo(byte[] payload, int fromA, long lastE) {
    return new BlockDecoder(new ByteReader(payload), false).rows(fromA, lastE);
  }

  private DatomRows rows(int fromA, long lastE) {
    long e = 0;
    int a = 0;
    long t = 0;
    long entityT = 0;
    for (int i = 0; i < count; i++) {
      int flags = columns[FLAGS].readByte();
      boolean newEntity = (flags & ENTITY_MASK) != SAME_ENTITY;
      e = entity(flags, e);
      a = (flags & NEW_ATTRIBUTE) == 0 ? a : columns[ATTRIBUTES].readVarInt();
      if (e > lastE && a >= fromA) {
        return rows;
      }
      if (i == times.length) {
        times = Arrays.copyOf(times, count);
        rowOfValue = Arrays.copyOf(rowOfValue, count);
      }
      int start = rows.values.size();
      int source = value(flags, e, a);
      check(rows.values.size() <= valueBytes);
      t =
          switch (flags & T_MASK) {
            case SAME_T -> t;
            case OWN_T -> Ids.t(e);
            case REPEATED_T -> times[below(timeCount, timeCount - columns[REPEATS].readVarInt())];
            default -> newTime((newEntity ? entityT : t) + columns[TIMES].readSigned());
          };
      entityT = newEntity ? t : entityT;
      long time = DatomRows.time(t, (flags & ADDED) != 0);
      if (source == i) {
        rowOfValue[valueCount++] = i;
        rows.add(e, a, time, start, rows.values.size() - start);
      } else {
        rows.add(e, a, time, rows.start[source], rows.length[source]);
      }
    }
    for (ByteReader column : columns) {
      check(column == null || column.remaining() == 0);
    }
    return rows;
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
    rows.values.writeRaw(rows.bytes(), literalStart[context], shared);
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

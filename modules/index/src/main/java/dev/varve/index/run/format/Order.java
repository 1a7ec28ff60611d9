package dev.varve.index.run.format;

import dev.varve.model.ByteReader;
import dev.varve.model.Index;
import dev.varve.model.Search;
import dev.varve.model.ValueCodec;
import dev.varve.model.Values;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/**
 * The four {@link Index#historyOrder history orders} over {@link DatomRows}, and their block keys.
 */
public enum Order {
  EAVT(0),
  AEVT(1),
  AVET(2),
  VAET(3);

  /** Stands for this order in the stored format. */
  public final int code;

  Order(int code) {
    this.code = code;
  }

  public static Order of(Index index) {
    return switch (index) {
      case EAVT -> EAVT;
      case AEVT -> AEVT;
      case AVET -> AVET;
      case VAET -> VAET;
    };
  }

  /** Returns the section of the datoms that are not {@link #retired}. */
  public int live() {
    return code * 2;
  }

  /** Returns the section of assertions paired with their retractions. EAVT's is empty. */
  public int retired() {
    return code * 2 + 1;
  }

  public int compare(DatomRows x, int i, DatomRows y, int j) {
    int byAttribute = Integer.compare(x.a[i], y.a[j]);
    int byEntity = Long.compare(x.e[i], y.e[j]);
    int order =
        switch (this) {
          case EAVT -> byEntity != 0 ? byEntity : byAttribute;
          case AEVT -> byAttribute;
          case AVET -> byAttribute != 0 ? byAttribute : compareValues(x, i, y, j);
          case VAET -> {
            int byValue = compareValues(x, i, y, j);
            yield byValue != 0 ? byValue : byAttribute;
          }
        };
    order = order != 0 ? order : byEntity != 0 ? byEntity : Long.compare(x.time[i], y.time[j]);
    // Rows that tie this far always lie in one section of one run, in the order of their values.
    return order != 0 || LongValues.isPointer(x, i) || LongValues.isPointer(y, j)
        ? order
        : compareValues(x, i, y, j);
  }

  /** With {@link #minor}, orders rows as {@link #compare} does, except that it has more ties. */
  public long major(DatomRows rows, int i) {
    return switch (this) {
      case EAVT -> rows.e[i];
      case AEVT, AVET -> rows.a[i];
      case VAET -> prefix(rows, i);
    };
  }

  public long minor(DatomRows rows, int i) {
    return switch (this) {
      case EAVT -> rows.a[i];
      case AEVT -> rows.e[i];
      case AVET -> prefix(rows, i);
      case VAET -> rows.tag(i) == ValueCodec.LONG ? rows.a[i] : 0;
    };
  }

  /** Returns a number that never falls as the values of one type rise. */
  public static long prefix(DatomRows rows, int i) {
    ByteReader body = rows.body(i);
    switch (rows.tag(i)) {
      case ValueCodec.LONG, ValueCodec.INSTANT, ValueCodec.DATE -> {
        return body.readSigned();
      }
      case ValueCodec.STRING, ValueCodec.KEYWORD, ValueCodec.BYTES -> body.readVarLong();
      case ValueCodec.UUID_TAG -> {}
      default -> {
        return 0;
      }
    }
    if (body.remaining() >= Long.BYTES) {
      return body.readLong() ^ Long.MIN_VALUE;
    }
    long prefix = 0;
    for (int shift = 56; body.remaining() > 0; shift -= 8) {
      prefix |= (long) body.readByte() << shift;
    }
    return prefix ^ Long.MIN_VALUE;
  }

  /** Returns a row's key, which never falls as rows rise, though neighbours may share one. */
  public byte[] key(DatomRows rows, int i) {
    Key key = new Key();
    return switch (this) {
      case EAVT -> key.number(rows.e[i]).number(rows.a[i]).number(rows.t(i)).start();
      case AEVT -> key.number(rows.a[i]).number(rows.e[i]).start();
      case AVET -> key.number(rows.a[i]).value(startOfValue(rows, i)).number(rows.e[i]).start();
      case VAET -> key.value(rows.value(i)).number(rows.a[i]).number(rows.e[i]).start();
    };
  }

  /** Decodes no more of a long text than a key has room for. Its broken end is cut off too. */
  private static Object startOfValue(DatomRows rows, int i) {
    int enough = 2 * Key.MAX_BYTES;
    if (rows.tag(i) != ValueCodec.STRING || rows.length[i] < 2 * enough) {
      return rows.value(i);
    }
    ByteReader body = rows.body(i);
    body.readVarInt();
    return new String(rows.bytes(), body.position(), enough, StandardCharsets.UTF_8);
  }

  /** Returns how many of some sorted rows have a key below the given one. */
  public int countBelow(byte[] key, DatomRows rows, int count, IntUnaryOperator rowAt) {
    return Search.first(count, i -> Key.compare(key(rows, rowAt.applyAsInt(i)), key) >= 0);
  }

  /** Agrees with {@link Values#compare}, and builds no objects for the common types. */
  static int compareValues(DatomRows x, int i, DatomRows y, int j) {
    int tag = x.tag(i);
    if (tag == y.tag(j)) {
      ByteReader left = x.body(i);
      ByteReader right = y.body(j);
      switch (tag) {
        case ValueCodec.LONG, ValueCodec.INSTANT, ValueCodec.DATE -> {
          return Long.compare(left.readSigned(), right.readSigned());
        }
        case ValueCodec.STRING, ValueCodec.KEYWORD, ValueCodec.BYTES -> {
          left.readVarLong();
          right.readVarLong();
          return compareRest(left, right);
        }
        case ValueCodec.UUID_TAG -> {
          return compareRest(left, right);
        }
        default -> {}
      }
    }
    return x.sameBytes(i, y, j) ? 0 : Values.compare(x.value(i), y.value(j));
  }

  private static int compareRest(ByteReader x, ByteReader y) {
    return Arrays.compareUnsigned(
        x.buffer(),
        x.position(),
        x.position() + x.remaining(),
        y.buffer(),
        y.position(),
        y.position() + y.remaining());
  }
}

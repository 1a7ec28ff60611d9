package dev.varve.index.run.format;

import dev.varve.index.run.DatomDigest;
import dev.varve.model.ByteWriter;
import dev.varve.model.Bytes;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.Symbol;
import dev.varve.model.ValueCodec;
import dev.varve.model.VarveException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Builds the keys by which storage finds blocks. As unsigned bytes they sort as their parts do,
 * values as {@link Values#compare} says. Keys are cut at {@value #MAX_BYTES} bytes, which may make
 * two of them equal but never swaps them.
 *
 * <p>No part starts with 0xFF, and no part is a prefix of another. A stored key is a section's
 * number followed by such a key.
 */
public final class Key {
  public static final int MAX_BYTES = 160;
  public static final byte[] LOWEST = {};

  public static final int FILTERS = 8;
  public static final int MANIFEST = 9;

  private final ByteWriter out = new ByteWriter(32);

  /** Returns a key that follows every block's. */
  public static byte[] highest() {
    return new byte[] {(byte) 0xFF};
  }

  public static int compare(byte[] x, byte[] y) {
    return Arrays.compareUnsigned(x, y);
  }

  public static byte[] min(byte[] x, byte[] y) {
    return compare(x, y) <= 0 ? x : y;
  }

  public static byte[] max(byte[] x, byte[] y) {
    return compare(x, y) >= 0 ? x : y;
  }

  public static byte[] stored(int section, byte[] key) {
    byte[] stored = new byte[key.length + 1];
    stored[0] = (byte) section;
    System.arraycopy(key, 0, stored, 1, key.length);
    return stored;
  }

  public static byte[] withoutSection(byte[] stored) {
    return Arrays.copyOfRange(stored, 1, stored.length);
  }

  /**
   * Returns an EAVT key that lies strictly between the range of an entity's family and that of the
   * family before. A block that starts there is all that a read of either needs to see of the
   * other.
   */
  public static byte[] beforeFamily(long e) {
    byte[] end = new Key().number(Ids.of(Ids.family(e), 0) - 1).end();
    return Arrays.copyOf(end, end.length + 1);
  }

  /** Returns the number with which a key starts. */
  public static long firstNumber(byte[] key) {
    long number = 0;
    for (int i = 1; i <= key[0]; i++) {
      number = number << 8 | (key[i] & 0xFF);
    }
    return number;
  }

  /** Returns a hash on which values that compare as equal agree. */
  public static long hash(DatomRows rows, int i) {
    int tag = rows.tag(i);
    return tag == ValueCodec.BIGDEC || tag == ValueCodec.LIST
        ? hash(rows.value(i))
        : rows.bytesHash(i);
  }

  public static long hash(Object value) {
    Key key = new Key();
    if (value instanceof BigDecimal || value instanceof List) {
      key.value(value);
    } else {
      ValueCodec.write(key.out, value);
    }
    return DatomDigest.hash(key.out.buffer(), 0, key.out.size());
  }

  /** Returns the lowest key that starts with the parts so far. */
  public byte[] start() {
    return Arrays.copyOf(out.buffer(), Math.min(out.size(), MAX_BYTES));
  }

  /** Returns a key just above all those that start with the parts so far. */
  public byte[] end() {
    int length = Math.min(out.size(), MAX_BYTES);
    byte[] end = Arrays.copyOf(out.buffer(), length + 1);
    end[length] = (byte) 0xFF;
    return end;
  }

  /** Appends an id or a t: a count of bytes, then the bytes. A negative number counts as zero. */
  public Key number(long number) {
    int bytes = (71 - Long.numberOfLeadingZeros(Math.max(0, number))) / 8;
    out.writeByte(bytes);
    for (int i = bytes - 1; i >= 0; i--) {
      out.writeByte((int) (number >>> (8 * i)));
    }
    return this;
  }

  /** Appends bytes as they are, for a caller that ends the part itself. */
  Key raw(byte[] bytes) {
    out.writeRaw(bytes);
    return this;
  }

  public Key value(@Nullable Object value) {
    switch (value) {
      case null -> out.writeByte(1);
      case Boolean flag -> out.writeByte(2).writeByte(flag ? 1 : 0);
      case Long number -> signed(3, number);
      case BigInteger number -> decimal(4, new BigDecimal(number));
      case BigDecimal number -> decimal(5, number);
      case Float number -> floating(6, number);
      case Double number -> floating(7, number);
      case Instant instant -> {
        signed(8, instant.getEpochSecond());
        out.writeInt(instant.getNano());
      }
      case String text -> text(9, text);
      case Keyword keyword -> text(10, keyword.text());
      case Symbol symbol -> text(11, symbol.text());
      case UUID uuid ->
          out.writeByte(12)
              .writeLong(uuid.getMostSignificantBits())
              .writeLong(uuid.getLeastSignificantBits());
      case URI uri -> text(13, uri.toString());
      case Bytes bytes -> escaped(14, bytes.toArray());
      case List<?> tuple -> {
        out.writeByte(15);
        tuple.forEach(this::value);
        out.writeByte(0);
      }
      case LocalDate date -> signed(16, date.toEpochDay());
      default ->
          throw VarveException.invalid("a " + value.getClass().getName() + " is not a value");
    }
    return this;
  }

  private void signed(int kind, long number) {
    out.writeByte(kind).writeLong(number ^ Long.MIN_VALUE);
  }

  private void floating(int kind, double number) {
    long bits = Double.doubleToLongBits(number);
    signed(kind, bits < 0 ? bits ^ Long.MAX_VALUE : bits);
  }

  /** The sign, the place of the first digit, then the digits: all inverted below zero. */
  private void decimal(int kind, BigDecimal number) {
    out.writeByte(kind).writeByte(number.signum() + 1);
    if (number.signum() != 0) {
      BigDecimal plain = number.stripTrailingZeros();
      int flip = number.signum() < 0 ? -1 : 0;
      out.writeLong(((long) plain.precision() - plain.scale()) ^ Long.MIN_VALUE ^ flip);
      BigInteger whole = plain.unscaledValue().abs();
      String digits =
          whole.bitLength() < Long.SIZE ? Long.toString(whole.longValue()) : whole.toString();
      for (int i = 0; i < digits.length(); i++) {
        out.writeByte(digits.charAt(i) ^ flip);
      }
      out.writeByte(flip);
    }
  }

  /**
   * A bound may have half a surrogate pair, which UTF-8 lacks. A first half sorts just below the
   * characters that start with it, and a second half above every character.
   */
  private void text(int kind, String text) {
    int half = ValueCodec.firstHalfPair(text);
    if (half < 0) {
      escaped(kind, text.getBytes(StandardCharsets.UTF_8));
      return;
    }
    boolean isFirst = Character.isHighSurrogate(text.charAt(half));
    int nearest =
        isFirst
            ? Character.toCodePoint(text.charAt(half), Character.MIN_LOW_SURROGATE)
            : Character.MAX_CODE_POINT;
    byte[] bytes =
        (text.substring(0, half) + Character.toString(nearest)).getBytes(StandardCharsets.UTF_8);
    bytes[bytes.length - 1] += (byte) (isFirst ? -1 : 1);
    escaped(kind, bytes);
  }

  /** Writes 0 as 1 1 and 1 as 1 2, so that a lone 0 can end the part. */
  private void escaped(int kind, byte[] bytes) {
    out.writeByte(kind);
    for (byte next : bytes) {
      if (next == 0 || next == 1) {
        out.writeByte(1).writeByte(next + 1);
      } else {
        out.writeByte(next);
      }
    }
    out.writeByte(0);
  }
}

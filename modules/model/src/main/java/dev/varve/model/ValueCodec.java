package dev.varve.model;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a value, or request data made of values, lists and maps, as a tag byte and a body.
 *
 * <p>The tags are part of the stored format. Equal values have equal bytes, except decimals, which
 * keep their scale. An {@link Integer} is written as a long, and instants keep microseconds. A date
 * is its count of days since 1970.
 */
public final class ValueCodec {
  /** The deepest nesting of lists and maps. */
  public static final int MAX_DEPTH = 200;

  public static final int NULL = 0;
  public static final int FALSE = 1;
  public static final int TRUE = 2;
  public static final int LONG = 3;
  public static final int STRING = 4;
  public static final int KEYWORD = 5;
  public static final int INSTANT = 6;
  public static final int BIGDEC = 7;
  public static final int UUID_TAG = 8;
  public static final int BYTES = 9;
  public static final int DOUBLE = 10;
  public static final int FLOAT = 11;
  public static final int BIGINT = 12;
  public static final int URI_TAG = 13;
  public static final int SYMBOL = 14;
  public static final int LIST = 15;
  private static final int MAP = 16;
  private static final int TEMPID = 17;
  public static final int DATE = 18;

  private ValueCodec() {}

  public static void write(ByteWriter out, @Nullable Object value) {
    write(out, value, 0);
  }

  /** Reads a value that cannot be null. */
  public static Object read(ByteReader in) {
    return required(readBody(in, in.readByte(), 0));
  }

  public static @Nullable Object readNullable(ByteReader in) {
    return read(in, 0);
  }

  /** Moves past one value. */
  public static void skip(ByteReader in) {
    skip(in, 0);
  }

  private static void skip(ByteReader in, int depth) {
    int tag = in.readByte();
    switch (tag) {
      case LONG, INSTANT, DATE -> in.readVarLong();
      case STRING, KEYWORD, BYTES, BIGINT, URI_TAG, SYMBOL -> in.skip(in.readVarInt());
      case BIGDEC -> {
        in.readVarLong();
        in.skip(in.readVarInt());
      }
      case UUID_TAG -> in.skip(16);
      case LIST -> {
        requireShallow(depth);
        for (int left = in.readLength(); left > 0; left--) {
          skip(in, depth + 1);
        }
      }
      default -> readBody(in, tag, depth);
    }
  }

  private static void write(ByteWriter out, @Nullable Object value, int depth) {
    if (depth > MAX_DEPTH) {
      throw new VarveException(
          ErrorCode.TOO_LARGE, "data is nested more than " + MAX_DEPTH + " deep");
    }
    switch (value) {
      case null -> out.writeByte(NULL);
      case Long number -> out.writeByte(LONG).writeSigned(number);
      case String text -> out.writeByte(STRING).writeString(wellFormed(text));
      case Keyword keyword -> out.writeByte(KEYWORD).writeString(wellFormed(keyword.text()));
      case Instant instant -> out.writeByte(INSTANT).writeSigned(Instants.toMicros(instant));
      case BigDecimal decimal ->
          out.writeByte(BIGDEC)
              .writeSigned(decimal.scale())
              .writeBytes(decimal.unscaledValue().toByteArray());
      case UUID uuid ->
          out.writeByte(UUID_TAG)
              .writeLong(uuid.getMostSignificantBits())
              .writeLong(uuid.getLeastSignificantBits());
      case Boolean flag -> out.writeByte(flag ? TRUE : FALSE);
      case Integer number -> out.writeByte(LONG).writeSigned(number);
      case Bytes bytes -> out.writeByte(BYTES).writeBytes(bytes.toArray());
      case byte[] bytes -> out.writeByte(BYTES).writeBytes(bytes);
      case Double number -> out.writeByte(DOUBLE).writeLong(Double.doubleToLongBits(number));
      case Float number -> out.writeByte(FLOAT).writeInt(Float.floatToIntBits(number));
      case BigInteger number -> out.writeByte(BIGINT).writeBytes(number.toByteArray());
      case URI uri -> out.writeByte(URI_TAG).writeString(wellFormed(uri.toString()));
      case Symbol symbol -> out.writeByte(SYMBOL).writeString(wellFormed(symbol.text()));
      case LocalDate date ->
          out.writeByte(DATE)
              .writeSigned(((LocalDate) Coercion.to(ValueType.DATE, date)).toEpochDay());
      case TempId id -> out.writeByte(TEMPID).writeString(id.partition()).writeSigned(id.number());
      case Collection<?> items -> {
        out.writeByte(LIST).writeVarLong(items.size());
        for (Object item : items) {
          write(out, item, depth + 1);
        }
      }
      case Map<?, ?> map -> {
        out.writeByte(MAP).writeVarLong(map.size());
        for (Map.Entry<?, ?> entry : map.entrySet()) {
          write(out, entry.getKey(), depth + 1);
          write(out, entry.getValue(), depth + 1);
        }
      }
      default ->
          throw VarveException.invalid("a " + value.getClass().getName() + " cannot be stored");
    }
  }

  /** UTF-8 has no form for half a surrogate pair, and would store a question mark in its place. */
  public static String wellFormed(String text) {
    int half = firstHalfPair(text);
    if (half >= 0) {
      throw VarveException.invalid(
          "the string that starts %s has half a surrogate pair at character %d"
              .formatted(Coercion.describe(text.substring(0, half)), half + 1));
    }
    return text;
  }

  /** Returns the index of the first surrogate that lacks its other half, or -1. */
  public static int firstHalfPair(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (Character.isSurrogate(text.charAt(i))
          && !Character.isSupplementaryCodePoint(text.codePointAt(i++))) {
        return i - 1;
      }
    }
    return -1;
  }

  /**
   * Tells whether a fact can have a value. One that a query makes may be beyond its type's bounds.
   */
  public static boolean canBeStored(@Nullable Object value) {
    return switch (value) {
      case String text -> firstHalfPair(text) < 0;
      case URI uri -> firstHalfPair(uri.toString()) < 0;
      case LocalDate date -> Coercion.hasFourDigitYear(date);
      case List<?> tuple -> tuple.stream().allMatch(ValueCodec::canBeStored);
      case null, default -> true;
    };
  }

  private static @Nullable Object read(ByteReader in, int depth) {
    return readBody(in, in.readByte(), depth);
  }

  private static void requireShallow(int depth) {
    if (depth > MAX_DEPTH) {
      throw VarveException.corrupt("data is nested more than " + MAX_DEPTH + " deep");
    }
  }

  private static @Nullable Object readBody(ByteReader in, int tag, int depth) {
    requireShallow(depth);
    return switch (tag) {
      case NULL -> null;
      case FALSE -> false;
      case TRUE -> true;
      case LONG -> Long.valueOf(in.readSigned());
      case STRING -> in.readString();
      case KEYWORD -> new Keyword(in.readString());
      case INSTANT -> Instants.ofMicros(in.readSigned());
      case DATE -> readDate(in);
      case BIGDEC -> readDecimal(in);
      case UUID_TAG -> new UUID(in.readLong(), in.readLong());
      case BYTES -> Bytes.copyOf(in.readBytes());
      case DOUBLE -> Double.valueOf(Double.longBitsToDouble(in.readLong()));
      case FLOAT -> Float.valueOf(Float.intBitsToFloat(in.readInt()));
      case BIGINT -> readInteger(in, in.readVarInt());
      case URI_TAG -> readUri(in);
      case SYMBOL -> new Symbol(in.readString());
      case TEMPID -> new TempId(in.readString(), in.readSigned());
      case LIST -> {
        List<@Nullable Object> items = new ArrayList<>();
        for (int left = in.readLength(); left > 0; left--) {
          items.add(read(in, depth + 1));
        }
        yield Collections.<@Nullable Object>unmodifiableList(items);
      }
      case MAP -> {
        Map<Object, @Nullable Object> map = new LinkedHashMap<>();
        for (int left = in.readLength(); left > 0; left--) {
          map.put(required(read(in, depth + 1)), read(in, depth + 1));
        }
        yield map;
      }
      default -> throw VarveException.corrupt("unknown value tag " + tag);
    };
  }

  private static BigDecimal readDecimal(ByteReader in) {
    int scale = (int) in.readSigned();
    int length = in.readVarInt();
    if (length == 0 || length > Long.BYTES) {
      return new BigDecimal(readInteger(in, length), scale);
    }
    long unscaled = (byte) in.readByte();
    for (int i = 1; i < length; i++) {
      unscaled = (unscaled << 8) | in.readByte();
    }
    return BigDecimal.valueOf(unscaled, scale);
  }

  private static BigInteger readInteger(ByteReader in, int length) {
    if (length == 0) {
      throw VarveException.corrupt("a number has no digits");
    }
    return new BigInteger(in.buffer(), in.skip(length), length);
  }

  private static LocalDate readDate(ByteReader in) {
    try {
      return LocalDate.ofEpochDay(in.readSigned());
    } catch (DateTimeException e) {
      throw new VarveException(ErrorCode.CORRUPT, "a stored date is out of range", e);
    }
  }

  private static URI readUri(ByteReader in) {
    try {
      return URI.create(in.readString());
    } catch (IllegalArgumentException e) {
      throw new VarveException(ErrorCode.CORRUPT, "a stored URI does not parse", e);
    }
  }

  private static Object required(@Nullable Object value) {
    if (value == null) {
      throw VarveException.corrupt("null stands where a value belongs");
    }
    return value;
  }
}

package dev.varve.extract;

import dev.varve.model.Attribute;
import dev.varve.model.Bytes;
import dev.varve.model.Instants;
import dev.varve.model.Keyword;
import dev.varve.model.Symbol;
import dev.varve.model.ValueType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.apache.parquet.column.ColumnWriter;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Types;
import org.jspecify.annotations.Nullable;

/**
 * How Parquet holds the values of one of Varve's types, other than a tuple.
 *
 * @param length the bytes in each value, if its type is an array of a fixed length
 */
record ParquetType(
    PrimitiveTypeName physical,
    int length,
    @Nullable LogicalTypeAnnotation logical,
    Encoder encoder) {
  private static final int DECIMAL_DIGITS = 38;
  private static final int WIDE_BYTES = 16;

  /** Writes a value at Parquet's levels, and returns about how many bytes that took. */
  interface Encoder {
    int write(ColumnWriter out, Object value, int repetition, int definition);
  }

  static ParquetType of(Attribute attribute, ValueType type, Typing typing) {
    return switch (type) {
      case REF, LONG -> int64(null, value -> (Long) value);
      case INSTANT ->
          int64(
              LogicalTypeAnnotation.timestampType(true, LogicalTypeAnnotation.TimeUnit.MICROS),
              value -> Instants.toMicros((Instant) value));
      case STRING, URI -> text(Object::toString);
      case KEYWORD -> text(value -> ((Keyword) value).text());
      case SYMBOL -> text(value -> ((Symbol) value).text());
      case BIGDEC, BIGINT -> typing.decimals().typeOf(attribute, type);
      case BYTES -> binary(0, null, value -> ((Bytes) value).toArray());
      case UUID ->
          typing.hasBinaryUuids()
              ? binary(WIDE_BYTES, LogicalTypeAnnotation.uuidType(), value -> uuid((UUID) value))
              : text(Object::toString);
      case DATE ->
          new ParquetType(
              PrimitiveTypeName.INT32,
              0,
              LogicalTypeAnnotation.dateType(),
              (out, value, repetition, definition) -> {
                out.write((int) ((LocalDate) value).toEpochDay(), repetition, definition);
                return Integer.BYTES;
              });
      case BOOLEAN ->
          new ParquetType(
              PrimitiveTypeName.BOOLEAN,
              0,
              null,
              (out, value, repetition, definition) -> {
                out.write((boolean) value, repetition, definition);
                return 1;
              });
      case DOUBLE ->
          new ParquetType(
              PrimitiveTypeName.DOUBLE,
              0,
              null,
              (out, value, repetition, definition) -> {
                out.write((double) value, repetition, definition);
                return Double.BYTES;
              });
      case FLOAT ->
          new ParquetType(
              PrimitiveTypeName.FLOAT,
              0,
              null,
              (out, value, repetition, definition) -> {
                out.write((float) value, repetition, definition);
                return Float.BYTES;
              });
      case TUPLE -> throw new IllegalArgumentException(attribute.ident() + " nests tuples");
    };
  }

  static ParquetType text(Function<Object, String> text) {
    return binary(
        0,
        LogicalTypeAnnotation.stringType(),
        value -> text.apply(value).getBytes(StandardCharsets.UTF_8));
  }

  /** Its encoder throws {@link ArithmeticException} for a number that it cannot hold exactly. */
  static ParquetType decimal(int scale) {
    return binary(
        WIDE_BYTES,
        LogicalTypeAnnotation.decimalType(scale, DECIMAL_DIGITS),
        value ->
            unscaled(
                value instanceof BigInteger whole ? new BigDecimal(whole) : (BigDecimal) value,
                scale));
  }

  Type named(String name) {
    return Types.optional(physical).length(length).as(logical).named(name);
  }

  private static ParquetType int64(
      @Nullable LogicalTypeAnnotation logical, ToLongFunction<Object> number) {
    return new ParquetType(
        PrimitiveTypeName.INT64,
        0,
        logical,
        (out, value, repetition, definition) -> {
          out.write(number.applyAsLong(value), repetition, definition);
          return Long.BYTES;
        });
  }

  private static ParquetType binary(
      int length, @Nullable LogicalTypeAnnotation logical, Function<Object, byte[]> encode) {
    PrimitiveTypeName physical =
        length == 0 ? PrimitiveTypeName.BINARY : PrimitiveTypeName.FIXED_LEN_BYTE_ARRAY;
    return new ParquetType(
        physical,
        length,
        logical,
        (out, value, repetition, definition) -> {
          byte[] bytes = encode.apply(value);
          out.write(Binary.fromConstantByteArray(bytes), repetition, definition);
          return Integer.BYTES + bytes.length;
        });
  }

  private static byte[] uuid(UUID value) {
    return ByteBuffer.allocate(WIDE_BYTES)
        .putLong(value.getMostSignificantBits())
        .putLong(value.getLeastSignificantBits())
        .array();
  }

  private static byte[] unscaled(BigDecimal number, int scale) {
    if (number.signum() != 0
        && (long) number.precision() - number.scale() > DECIMAL_DIGITS - scale) {
      throw new ArithmeticException("too many digits");
    }
    byte[] digits = number.setScale(scale, RoundingMode.UNNECESSARY).unscaledValue().toByteArray();
    byte[] wide = new byte[WIDE_BYTES];
    Arrays.fill(wide, (byte) (number.signum() < 0 ? -1 : 0));
    System.arraycopy(digits, 0, wide, WIDE_BYTES - digits.length, digits.length);
    return wide;
  }
}

package dev.varve.sql.wire;

import dev.varve.query.value.Zone;
import dev.varve.sql.engine.SqlException;
import dev.varve.sql.engine.SqlType;
import dev.varve.sql.engine.Texts;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Values in PostgreSQL's binary format. */
final class BinaryValues {
  private static final LocalDate FIRST_DAY = LocalDate.of(2000, 1, 1);
  private static final Instant EPOCH = FIRST_DAY.atStartOfDay().toInstant(ZoneOffset.UTC);

  /** A numeric is written in groups of so many decimal digits. */
  private static final int GROUP = 4;

  private static final int NEGATIVE = 0x4000;
  private static final int MAX_SCALE = 0x3fff;
  private static final int MAX_WHOLE_DIGITS = 131_072;

  private BinaryValues() {}

  /** Writes a value after its length. */
  static void write(SqlType type, @Nullable Object value, ByteBuf out) {
    int start = out.writeInt(-1).writerIndex();
    if (value == null) {
      return;
    }
    switch (type) {
      case TEXT, UUID ->
          out.writeCharSequence(Texts.withoutNul((String) value), StandardCharsets.UTF_8);
      case BOOL -> out.writeBoolean((Boolean) value);
      case INT2 -> out.writeShort(((Number) value).shortValue());
      case INT4 -> out.writeInt(((Number) value).intValue());
      case INT8 -> out.writeLong(((Number) value).longValue());
      case FLOAT4 -> out.writeFloat((Float) value);
      case FLOAT8 -> out.writeDouble((Double) value);
      case NUMERIC -> writeNumeric((BigDecimal) value, out);
      case BYTEA -> out.writeBytes((byte[]) value);
      case DATE ->
          out.writeInt(Math.toIntExact(FIRST_DAY.until((LocalDate) value, ChronoUnit.DAYS)));
      case TIMESTAMP ->
          out.writeLong(
              EPOCH.until(((LocalDateTime) value).toInstant(ZoneOffset.UTC), ChronoUnit.MICROS));
      case TIMESTAMPTZ -> out.writeLong(EPOCH.until((Instant) value, ChronoUnit.MICROS));
      case INTERVAL -> {
        SqlType.Interval span = (SqlType.Interval) value;
        out.writeLong(span.micros()).writeInt(span.days()).writeInt(span.months());
      }
    }
    out.setInt(start - Integer.BYTES, out.writerIndex() - start);
  }

  /** Reads a value that fills the buffer. */
  static Object read(SqlType type, ByteBuf in) {
    try {
      Object value = readValue(type, in);
      require(!in.isReadable(), "a binary " + type.label() + " is too long");
      return value;
    } catch (IndexOutOfBoundsException _) {
      throw new SqlException("22P03", "a binary " + type.label() + " is too short");
    }
  }

  private static Object readValue(SqlType type, ByteBuf in) {
    return switch (type) {
      case TEXT -> Message.text(in);
      case BOOL -> in.readBoolean();
      case INT2 -> in.readShort();
      case INT4 -> in.readInt();
      case INT8 -> in.readLong();
      case FLOAT4 -> in.readFloat();
      case FLOAT8 -> in.readDouble();
      case NUMERIC -> readNumeric(in);
      case BYTEA -> ByteBufUtil.getBytes(in.readSlice(in.readableBytes()));
      case UUID -> new UUID(in.readLong(), in.readLong());
      case DATE -> FIRST_DAY.plusDays(finite(in.readInt(), Integer.MAX_VALUE));
      case TIMESTAMP -> LocalDateTime.ofInstant(readInstant(in), ZoneOffset.UTC);
      case TIMESTAMPTZ -> readInstant(in);
      case INTERVAL -> {
        long micros = in.readLong();
        int days = in.readInt();
        yield new SqlType.Interval(in.readInt(), days, micros);
      }
    };
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new SqlException("22P03", otherwise);
    }
  }

  private static long finite(long value, long infinity) {
    require(value != infinity && value != ~infinity, "an infinite date is not supported");
    return value;
  }

  private static Instant readInstant(ByteBuf in) {
    return EPOCH.plus(finite(in.readLong(), Long.MAX_VALUE), ChronoUnit.MICROS);
  }

  private static void writeNumeric(BigDecimal given, ByteBuf out) {
    if (given.scale() > MAX_SCALE || (long) given.precision() - given.scale() > MAX_WHOLE_DIGITS) {
      throw new SqlException("22003", "the value overflows the type numeric");
    }
    BigDecimal number = given.setScale(Math.max(0, given.scale()));
    int fractionGroups = Math.ceilDiv(number.scale(), GROUP);
    String digits = number.abs().setScale(fractionGroups * GROUP).unscaledValue().toString();
    digits = "0".repeat(Math.floorMod(-digits.length(), GROUP)) + digits;
    int groups = digits.length() / GROUP;
    int weight = groups - fractionGroups - 1;
    while (groups > 0 && digits.startsWith("0000", (groups - 1) * GROUP)) {
      groups--;
    }
    out.writeShort(groups).writeShort(groups == 0 ? 0 : weight);
    out.writeShort(number.signum() < 0 ? NEGATIVE : 0).writeShort(number.scale());
    for (int i = 0; i < groups; i++) {
      out.writeShort(Integer.parseInt(digits, i * GROUP, (i + 1) * GROUP, 10));
    }
  }

  private static BigDecimal readNumeric(ByteBuf in) {
    int groups = in.readUnsignedShort();
    int weight = in.readShort();
    int sign = in.readUnsignedShort();
    int scale = in.readUnsignedShort();
    require(sign == 0 || sign == NEGATIVE, "a numeric must be finite");
    require(scale <= MAX_SCALE, "a binary numeric has an invalid scale");
    StringBuilder digits = new StringBuilder(sign == 0 ? "0" : "-0");
    for (int i = 0; i < groups; i++) {
      int group = in.readUnsignedShort();
      require(group < 10_000, "a binary numeric has an invalid digit");
      digits.append(Integer.toString(10_000 + group), 1, 1 + GROUP);
    }
    String number = digits + "e" + (weight + 1 - groups) * GROUP;
    return ((BigDecimal) Texts.parse(SqlType.NUMERIC, number, Zone.UTC))
        .setScale(scale, RoundingMode.DOWN);
  }
}

package dev.varve.sql.engine;

import dev.varve.model.Instants;
import dev.varve.sql.engine.SqlType.Interval;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import org.h2.value.TypeInfo;
import org.h2.value.Value;
import org.h2.value.ValueBigint;
import org.h2.value.ValueBoolean;
import org.h2.value.ValueDecfloat;
import org.h2.value.ValueDouble;
import org.h2.value.ValueNull;
import org.h2.value.ValueNumeric;
import org.h2.value.ValueVarbinary;
import org.h2.value.ValueVarchar;
import org.jspecify.annotations.Nullable;

/**
 * The types in which H2 holds values. It only compares and sums them, so a date or a time is a
 * count of days or microseconds, and none of H2's rules for calendars and zones comes into play.
 */
enum Carrier {
  BOOLEAN(TypeInfo.TYPE_BOOLEAN),
  BIGINT(TypeInfo.TYPE_BIGINT),
  NUMERIC(TypeInfo.TYPE_NUMERIC_FLOATING_POINT),
  DOUBLE(TypeInfo.TYPE_DOUBLE),
  VARCHAR(TypeInfo.TYPE_VARCHAR),
  VARBINARY(TypeInfo.TYPE_VARBINARY);

  @SuppressWarnings("ImmutableEnumChecker")
  final TypeInfo info;

  Carrier(TypeInfo info) {
    this.info = info;
  }

  static Carrier of(SqlType type) {
    return switch (type) {
      case BOOL -> BOOLEAN;
      case INT2, INT4, INT8, DATE, TIMESTAMP, TIMESTAMPTZ -> BIGINT;
      case NUMERIC -> NUMERIC;
      case FLOAT4, FLOAT8 -> DOUBLE;
      case TEXT, UUID -> VARCHAR;
      case BYTEA, INTERVAL -> VARBINARY;
    };
  }

  /** Refuses a value that is out of its type's range. */
  static Value pack(SqlType type, @Nullable Object value) {
    if (value == null) {
      return ValueNull.INSTANCE;
    }
    return switch (type) {
      case BOOL -> ValueBoolean.get((Boolean) value);
      case INT2, INT4, INT8 ->
          ValueBigint.get(type.whole(((Number) value).longValue()).longValue());
      case NUMERIC -> ValueNumeric.get(Numbers.checked((BigDecimal) value));
      case FLOAT4, FLOAT8 ->
          ValueDouble.get(type.floating(((Number) value).doubleValue()).doubleValue());
      case TEXT, UUID -> ValueVarchar.get(Strings.checked(value.toString()));
      case BYTEA -> ValueVarbinary.getNoCopy((byte[]) value);
      case DATE -> ValueBigint.get(inRange(((LocalDate) value).toEpochDay(), 1));
      case TIMESTAMP ->
          pack(SqlType.TIMESTAMPTZ, ((LocalDateTime) value).toInstant(ZoneOffset.UTC));
      case TIMESTAMPTZ ->
          ValueBigint.get(inRange(Times.micros((Instant) value), 24 * Times.HOUR_MICROS));
      case INTERVAL -> {
        Interval span = (Interval) value;
        yield ValueVarbinary.getNoCopy(
            ByteBuffer.allocate(16)
                .putInt(span.months())
                .putInt(span.days())
                .putLong(span.micros())
                .array());
      }
    };
  }

  static @Nullable Object unpack(SqlType type, Value value) {
    if (value.getValueType() == Value.NULL) {
      return null;
    }
    return switch (type) {
      case BOOL -> value.getBoolean();
      case INT2, INT4, INT8 -> type.whole(value.getLong());
      case NUMERIC -> value.getBigDecimal();
      case FLOAT4, FLOAT8 -> {
        // H2 sums doubles as decimals, which do not overflow.
        boolean isFinite = value instanceof ValueDecfloat sum && sum.isFinite();
        yield type.floating(Numbers.finite(value.getDouble(), !isFinite, true));
      }
      case TEXT, UUID -> value.getString();
      case BYTEA -> value.getBytesNoCopy();
      case DATE -> LocalDate.ofEpochDay(value.getLong());
      case TIMESTAMP -> LocalDateTime.ofInstant(Instants.ofMicros(value.getLong()), ZoneOffset.UTC);
      case TIMESTAMPTZ -> Instants.ofMicros(value.getLong());
      case INTERVAL -> {
        ByteBuffer parts = ByteBuffer.wrap(value.getBytesNoCopy());
        yield new Interval(parts.getInt(), parts.getInt(), parts.getLong());
      }
    };
  }

  /**
   * Returns what is equal for values that compare so, whatever their scale or H2's type for them.
   */
  static @Nullable Object key(SqlType type, Value value) {
    return Run.isNull(value)
        ? null
        : switch (of(type)) {
          case BIGINT -> (Object) value.getLong();
          case NUMERIC -> value.getBigDecimal().stripTrailingZeros();
          case VARCHAR -> value.getString();
          default -> value;
        };
  }

  /** Returns the {@link #key}s of a row's first values, which are those of some terms. */
  static List<@Nullable Object> keys(List<Term> terms, Value[] row) {
    @Nullable Object[] keys = new Object[terms.size()];
    Arrays.setAll(keys, i -> key(terms.get(i).type(), row[i]));
    return Arrays.asList(keys);
  }

  /** Varve's years are 0 to 9999, and this leaves over a century on each side. */
  private static long inRange(long count, long perDay) {
    if (count / perDay < -800_000 || count / perDay > 3_000_000) {
      throw new SqlException("22008", "date or timestamp out of range");
    }
    return count;
  }
}

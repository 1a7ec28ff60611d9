package dev.varve.sql.engine;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * PostgreSQL's types, as far as parameters and answers have them. A value of {@code TIMESTAMPTZ} is
 * an {@code Instant}, one of an array is a {@code List}, and any other has the class that JDBC 4.2
 * gives it.
 */
public enum SqlType {
  BOOL(16),
  BYTEA(17),
  INT8(20),
  INT2(21),
  INT4(23),
  TEXT(25),
  /** Its values are strings. */
  JSON(114),
  FLOAT4(700),
  FLOAT8(701),
  DATE(1082),
  TIME(1083),
  TIMESTAMP(1114),
  TIMESTAMPTZ(1184),
  /** Its values are {@link Interval}s. */
  INTERVAL(1186),
  NUMERIC(1700),
  UUID(2950),
  BOOL_ARRAY(1000, BOOL),
  BYTEA_ARRAY(1001, BYTEA),
  INT8_ARRAY(1016, INT8),
  INT2_ARRAY(1005, INT2),
  INT4_ARRAY(1007, INT4),
  TEXT_ARRAY(1009, TEXT),
  JSON_ARRAY(199, JSON),
  FLOAT4_ARRAY(1021, FLOAT4),
  FLOAT8_ARRAY(1022, FLOAT8),
  DATE_ARRAY(1182, DATE),
  TIME_ARRAY(1183, TIME),
  TIMESTAMP_ARRAY(1115, TIMESTAMP),
  TIMESTAMPTZ_ARRAY(1185, TIMESTAMPTZ),
  INTERVAL_ARRAY(1187, INTERVAL),
  NUMERIC_ARRAY(1231, NUMERIC),
  UUID_ARRAY(2951, UUID);

  /** A span of time, in PostgreSQL's three parts. */
  public record Interval(int months, int days, long micros) {}

  private final int oid;
  private final @Nullable SqlType element;

  SqlType(int oid) {
    this(oid, null);
  }

  SqlType(int oid, @Nullable SqlType element) {
    this.oid = oid;
    this.element = element;
  }

  public int oid() {
    return oid;
  }

  /** Returns the type of an array's items, or null if this is no array. */
  public @Nullable SqlType element() {
    return element;
  }

  /** Returns the name in {@code pg_type}. */
  public String label() {
    return element == null ? name().toLowerCase(Locale.ROOT) : "_" + element.label();
  }
}

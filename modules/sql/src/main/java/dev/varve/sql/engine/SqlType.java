package dev.varve.sql.engine;

import java.math.BigDecimal;
import java.util.Locale;

/**
 * PostgreSQL's types, as far as parameters and answers have them. A value of {@code TIMESTAMPTZ} is
 * an {@code Instant}, and any other has the class that JDBC 4.2 gives it. Numbers, and likewise
 * moments, are in the order in which they widen.
 */
public enum SqlType {
  BOOL(16, 1, "boolean"),
  BYTEA(17, -1, "bytea"),
  TEXT(25, -1, "text"),
  /** Only a parameter has it. It stands for its text, which is how columns hold one. */
  UUID(2950, 16, "uuid"),
  /** Its values are {@link Interval}s. */
  INTERVAL(1186, 16, "interval"),
  INT2(21, 2, "smallint"),
  INT4(23, 4, "integer"),
  INT8(20, 8, "bigint"),
  NUMERIC(1700, -1, "numeric"),
  FLOAT4(700, 4, "real"),
  FLOAT8(701, 8, "double precision"),
  DATE(1082, 4, "date"),
  TIMESTAMP(1114, 8, "timestamp without time zone"),
  TIMESTAMPTZ(1184, 8, "timestamp with time zone");

  /** A span of time, in PostgreSQL's three parts. */
  public record Interval(int months, int days, long micros) {
    Interval plus(Interval other) {
      return new Interval(
          Math.addExact(months, other.months),
          Math.addExact(days, other.days),
          Math.addExact(micros, other.micros));
    }

    Interval times(long factor) {
      return new Interval(
          Math.toIntExact(Math.multiplyExact(factor, months)),
          Math.toIntExact(Math.multiplyExact(factor, days)),
          Math.multiplyExact(factor, micros));
    }

    /** As {@link #times}, but in floats, as PostgreSQL's operator multiplies. */
    Interval scaled(long factor) {
      Interval exact = times(factor);
      BigDecimal rounded = new BigDecimal((double) micros * (double) factor);
      return new Interval(exact.months, exact.days, rounded.longValueExact());
    }
  }

  private final int oid;
  private final int width;
  private final String sqlName;

  SqlType(int oid, int width, String sqlName) {
    this.oid = oid;
    this.width = width;
    this.sqlName = sqlName;
  }

  public int oid() {
    return oid;
  }

  /** Returns the name in {@code pg_type}. */
  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns the bytes that a value takes in PostgreSQL, or -1 if that varies. */
  public int width() {
    return width;
  }

  /** Returns the name in messages. */
  String sqlName() {
    return sqlName;
  }

  boolean isWhole() {
    return this == INT2 || this == INT4 || this == INT8;
  }

  boolean isFloat() {
    return this == FLOAT4 || this == FLOAT8;
  }

  boolean isNumber() {
    return isWhole() || isFloat() || this == NUMERIC;
  }

  boolean isMoment() {
    return this == DATE || this == TIMESTAMP || this == TIMESTAMPTZ;
  }

  /** Tells whether its values serve as the other's with no cast written. */
  boolean widensTo(SqlType other) {
    boolean isAlike = (isNumber() && other.isNumber()) || (isMoment() && other.isMoment());
    return this == other || (isAlike && compareTo(other) < 0);
  }

  /** Returns a whole number in this type's class, if it is in range. */
  Number whole(long number) {
    if (this == INT8) {
      return number;
    }
    if (number != (this == INT2 ? (short) number : (int) number)) {
      throw new SqlException("22003", sqlName + " out of range");
    }
    return this == INT2 ? (Number) (short) number : (Number) (int) number;
  }

  /** Returns the nearest number in this type's class, if it is in range. */
  Number floating(double number) {
    return this == FLOAT8
        ? (Number) number
        : (Number) (float) Numbers.finite((float) number, Double.isInfinite(number), number == 0);
  }
}

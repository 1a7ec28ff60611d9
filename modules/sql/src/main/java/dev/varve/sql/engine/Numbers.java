package dev.varve.sql.engine;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;

/** PostgreSQL's rules for the digits and the range of a number. */
final class Numbers {
  static final int MAX_DIGITS = 10_000;
  private static final int MAX_QUOTIENT_PLACES = 1000;

  private Numbers() {}

  /** Returns the number with no exponent. It refuses one that is too long, and never rounds. */
  static BigDecimal checked(BigDecimal number) {
    if (number.scale() > MAX_DIGITS || (long) number.precision() - number.scale() > MAX_DIGITS) {
      throw new SqlException("22003", "a numeric value has over " + MAX_DIGITS + " digits");
    }
    return number.scale() < 0 ? number.setScale(0, RoundingMode.UNNECESSARY) : number;
  }

  /** Refuses a result that has overflowed to infinity, or underflowed to zero. */
  static double finite(double result, boolean mayBeInfinite, boolean mayBeZero) {
    if ((Double.isInfinite(result) && !mayBeInfinite) || (result == 0 && !mayBeZero)) {
      throw new SqlException(
          "22003", "value out of range: " + (result == 0 ? "underflow" : "overflow"));
    }
    return result;
  }

  static <N extends Number> N divisor(N number) {
    if (number instanceof BigDecimal exact ? exact.signum() == 0 : number.doubleValue() == 0) {
      throw new SqlException("22012", "division by zero");
    }
    return number;
  }

  /**
   * A quotient has about 16 significant digits or more, and no fewer places than either operand.
   * PostgreSQL estimates its size from the operands' first digits in base 10,000.
   */
  static BigDecimal divide(BigDecimal x, BigDecimal y) {
    int weight = weight(x) - weight(y) - (firstDigit(x) <= firstDigit(y) ? 1 : 0);
    int places = Math.max(16 - 4 * weight, Math.max(x.scale(), y.scale()));
    return x.divide(divisor(y), Math.min(places, MAX_QUOTIENT_PLACES), RoundingMode.HALF_UP);
  }

  static BigDecimal remainder(BigDecimal x, BigDecimal y) {
    return x.subtract(x.divide(divisor(y), 0, RoundingMode.DOWN).multiply(y));
  }

  static BigDecimal round(BigDecimal number, long places, RoundingMode mode) {
    if (Math.abs(places) > MAX_QUOTIENT_PLACES) {
      throw SqlException.unsupported("rounding to " + places + " places");
    }
    return checked(number.setScale((int) places, mode));
  }

  /** Keeps the digits that the type is sure to have. */
  static BigDecimal exact(double number, SqlType type) {
    if (!Double.isFinite(number)) {
      throw SqlException.unsupported("a numeric value of " + number);
    }
    MathContext digits = new MathContext(type == SqlType.FLOAT4 ? 6 : 15, RoundingMode.HALF_EVEN);
    return new BigDecimal(number).round(digits).stripTrailingZeros();
  }

  /** Returns the variance of n numbers, or its root. The divisor is n, or n - 1 for a sample. */
  static BigDecimal spread(long n, long divisor, BigDecimal sum, BigDecimal squares, boolean root) {
    BigDecimal count = BigDecimal.valueOf(n);
    BigDecimal excess = count.multiply(squares).subtract(sum.multiply(sum));
    if (excess.signum() == 0) {
      return BigDecimal.ZERO;
    }
    BigDecimal variance = divide(excess, count.multiply(BigDecimal.valueOf(divisor)));
    MathContext plenty = new MathContext(variance.precision() + variance.scale() + 20);
    return root ? variance.sqrt(plenty).setScale(variance.scale(), RoundingMode.HALF_UP) : variance;
  }

  private static int weight(BigDecimal number) {
    return number.signum() == 0 ? 0 : Math.floorDiv(number.precision() - number.scale() - 1, 4);
  }

  private static int firstDigit(BigDecimal number) {
    return number.abs().movePointLeft(4 * weight(number)).intValue();
  }
}

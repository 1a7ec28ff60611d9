package dev.varve.query.value;

import dev.varve.model.Coercion;
import dev.varve.model.ValueType;
import dev.varve.model.Values;
import dev.varve.model.VarveException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Collections;
import java.util.EnumSet;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.DoubleBinaryOperator;
import java.util.function.LongBinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Arithmetic across the numeric types. The result has the widest type among the operands, in the
 * order long, big integer, decimal, double. Longs do not wrap: overflow is an error.
 */
public final class Numbers {
  /** One operation, for each type. */
  public record Operation(
      LongBinaryOperator longs,
      BinaryOperator<BigInteger> integers,
      BinaryOperator<BigDecimal> decimals,
      DoubleBinaryOperator doubles) {
    public Number apply(Number a, Number b) {
      if (a instanceof Long x && b instanceof Long y) {
        return longs.applyAsLong(x, y);
      }
      if (isFloating(a) || isFloating(b)) {
        double result = doubles.applyAsDouble(a.doubleValue(), b.doubleValue());
        if (!Double.isFinite(result)) {
          throw new ArithmeticException("the result is not a finite number");
        }
        return result + 0.0;
      }
      if (a instanceof BigDecimal || b instanceof BigDecimal) {
        return (Number) Coercion.to(ValueType.BIGDEC, decimals.apply(decimal(a), decimal(b)));
      }
      return (Number)
          Coercion.to(
              ValueType.BIGINT,
              integers.apply(decimal(a).toBigInteger(), decimal(b).toBigInteger()));
    }
  }

  public static final Operation ADD =
      new Operation(Math::addExact, BigInteger::add, BigDecimal::add, Double::sum);
  public static final Operation SUBTRACT =
      new Operation(
          Math::subtractExact, BigInteger::subtract, BigDecimal::subtract, (a, b) -> a - b);
  public static final Operation MULTIPLY =
      new Operation(
          Math::multiplyExact, BigInteger::multiply, BigDecimal::multiply, (a, b) -> a * b);

  /** Whole numbers divide to a whole number. A decimal quotient keeps up to 34 digits. */
  public static final Operation DIVIDE =
      new Operation(
          Math::divideExact,
          BigInteger::divide,
          (a, b) -> a.divide(b, MathContext.DECIMAL128),
          (a, b) -> a / b);

  public static final Operation QUOTIENT =
      new Operation(
          Math::divideExact,
          BigInteger::divide,
          BigDecimal::divideToIntegralValue,
          (a, b) -> a / b < 0 ? Math.ceil(a / b) : Math.floor(a / b));
  public static final Operation REMAINDER =
      new Operation((a, b) -> a % b, BigInteger::remainder, BigDecimal::remainder, (a, b) -> a % b);

  /** The types of numbers, and those of whole ones. Each can be asked about null. */
  public static final Set<ValueType> TYPES =
      Collections.unmodifiableSet(
          EnumSet.of(
              ValueType.LONG,
              ValueType.BIGINT,
              ValueType.BIGDEC,
              ValueType.DOUBLE,
              ValueType.FLOAT));

  public static final Set<ValueType> WHOLE =
      Collections.unmodifiableSet(EnumSet.of(ValueType.LONG, ValueType.BIGINT));

  private static final BigDecimal HALF = new BigDecimal("0.5");

  private Numbers() {}

  public static Number of(@Nullable Object value) {
    if (value instanceof Number number) {
      return number;
    }
    throw VarveException.invalid(Coercion.describe(Nil.unwrap(value)) + " is not a number");
  }

  /**
   * Returns the equal number of a type, or the number itself if the type has none. A float equals
   * both its shortest spelling and the double that arithmetic makes of it.
   */
  public static Number exactly(ValueType type, Number number) {
    if (Inputs.typeOf(number) == type) {
      return number;
    }
    BigDecimal value = decimal(number);
    if ((type == ValueType.LONG || type == ValueType.BIGINT)
        && value.stripTrailingZeros().scale() > 0) {
      return number;
    }
    return Inputs.ifItFits(type, () -> Coercion.to(type, value)) instanceof Number typed
            && (decimal(typed).compareTo(value) == 0
                || (typed instanceof Float
                    && new BigDecimal(typed.toString()).compareTo(value) == 0))
        ? typed
        : number;
  }

  public static Number modulo(Number a, Number b) {
    Number remainder = REMAINDER.apply(a, b);
    return sign(remainder) != 0 && sign(remainder) != sign(b) ? ADD.apply(remainder, b) : remainder;
  }

  /** Returns the mean of two numbers. That of two whole ones is whole too, or ends in a half. */
  public static Number midpoint(Number a, Number b) {
    if (isFloating(a) || isFloating(b)) {
      double sum = a.doubleValue() + b.doubleValue();
      return finite(Double.isFinite(sum) ? sum / 2 : a.doubleValue() / 2 + b.doubleValue() / 2);
    }
    BigDecimal mean = decimal(a).add(decimal(b)).divide(BigDecimal.TWO);
    if (a instanceof BigDecimal || b instanceof BigDecimal) {
      return mean;
    }
    if (mean.scale() > 0) {
      return doubleIfExact(mean);
    }
    return a instanceof Long && b instanceof Long
        ? (Number) mean.longValueExact()
        : mean.toBigInteger();
  }

  /** Rounds to a whole number, which is a double unless none holds it. */
  public static Number whole(Number number, RoundingMode mode) {
    return doubleIfExact(exact(number).setScale(0, mode));
  }

  /** Rounds to the nearest long, and a half upwards. */
  public static long round(Number number) {
    return exact(number).add(HALF).setScale(0, RoundingMode.FLOOR).longValueExact();
  }

  /** Rounds to a decimal with some places, and a half away from zero. */
  public static Object round(Number number, long places) {
    if (places < -Coercion.MAX_DIGITS || places > Coercion.MAX_DIGITS) {
      throw VarveException.invalid("a decimal has at most " + Coercion.MAX_DIGITS + " places");
    }
    BigDecimal exact =
        number instanceof Float ? new BigDecimal(number.toString()) : decimal(number);
    BigDecimal rounded = exact.setScale((int) places, RoundingMode.HALF_UP);
    return Coercion.to(ValueType.BIGDEC, rounded.setScale(Math.max(0, (int) places)));
  }

  /** Returns the nearest double, or throws an invalid error if there is none. */
  public static Double finite(Number number) {
    return (Double) Coercion.to(ValueType.DOUBLE, number);
  }

  /** As {@link #decimal}, but a double counts as the very number that its bits hold. */
  public static BigDecimal exact(Number number) {
    return isFloating(number) ? new BigDecimal(number.doubleValue()) : decimal(number);
  }

  private static Number doubleIfExact(BigDecimal number) {
    Double near = finite(number);
    return exact(near).compareTo(number) == 0 ? near : number;
  }

  public static int sign(Number number) {
    return compare(number, 0L);
  }

  public static int compare(Number a, Number b) {
    return a.getClass() == b.getClass() ? Values.compare(a, b) : decimal(a).compareTo(decimal(b));
  }

  public static boolean isWhole(@Nullable Object value) {
    return value instanceof Long || value instanceof BigInteger;
  }

  public static boolean isFloating(Number number) {
    return number instanceof Double || number instanceof Float;
  }

  /** Converts without loss. A double counts as its shortest decimal spelling, so 0.1 is 0.1. */
  public static BigDecimal decimal(Number number) {
    return switch (number) {
      case BigDecimal decimal -> decimal;
      case BigInteger integer -> new BigDecimal(integer);
      case Long whole -> BigDecimal.valueOf(whole);
      default -> BigDecimal.valueOf(number.doubleValue());
    };
  }
}

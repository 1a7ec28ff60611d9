package dev.varve.model;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.net.URISyntaxException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.time.format.DateTimeParseException;
import java.util.Base64;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Reads what a caller wrote, in Java, EDN or JSON, as a value of some type. No number is rounded.
 * An instant is cut to the microsecond, since clocks give finer ones unasked.
 */
public final class Coercion {
  /** The most digits, and the largest exponent, of a decimal or a big integer. */
  public static final int MAX_DIGITS = 1024;

  private Coercion() {}

  /**
   * Converts to the class that stands for the type, or throws an invalid error that says why not. A
   * ref must already be an id, and a tuple's slots are left to the caller.
   */
  public static Object to(ValueType type, @Nullable Object given) {
    try {
      Object value = given == null ? null : convert(type, given);
      if (value != null) {
        return value;
      }
    } catch (IllegalArgumentException | ArithmeticException | URISyntaxException e) {
      throw new VarveException(ErrorCode.INVALID, mismatch(type, given), e);
    }
    throw VarveException.invalid(mismatch(type, given));
  }

  /** Writes a value for an error message, shortened if it is long. */
  public static String describe(@Nullable Object value) {
    String text = value instanceof String ? "\"" + value + "\"" : String.valueOf(value);
    return text.length() > 80 ? text.substring(0, 77) + "..." : text;
  }

  private static String mismatch(ValueType type, @Nullable Object given) {
    return describe(given) + " is not of type " + type.label();
  }

  private static @Nullable Object convert(ValueType type, Object given) throws URISyntaxException {
    return switch (type) {
      case STRING -> given instanceof String ? given : null;
      case BOOLEAN -> given instanceof Boolean ? given : null;
      case TUPLE -> given instanceof List ? given : null;
      case KEYWORD ->
          given instanceof String text ? Keyword.of(text) : given instanceof Keyword ? given : null;
      case SYMBOL ->
          given instanceof String text
              ? new Symbol(Keyword.of(text).text())
              : given instanceof Symbol ? given : null;
      case URI ->
          given instanceof String text ? new URI(text) : given instanceof URI ? given : null;
      case LONG, REF -> given instanceof Long ? given : exactLong(whole(given));
      case BIGINT -> whole(given);
      case BIGDEC -> decimal(given);
      case DOUBLE -> given instanceof Number number ? finite(number.doubleValue() + 0.0) : null;
      case FLOAT -> given instanceof Number number ? finite(nearestFloat(number) + 0.0f) : null;
      case UUID -> given instanceof String text ? uuid(text) : given instanceof UUID ? given : null;
      case INSTANT -> inMicros(instant(given));
      case DATE -> date(given);
      case BYTES ->
          switch (given) {
            case Bytes bytes -> bytes;
            case byte[] array -> Bytes.copyOf(array);
            case String text -> Bytes.copyOf(Base64.getDecoder().decode(text));
            default -> null;
          };
    };
  }

  /** EDN gives a float as a double. Its digits are rounded once, where its bits would be twice. */
  private static float nearestFloat(Number number) {
    return number instanceof Double ? Float.parseFloat(number.toString()) : number.floatValue();
  }

  private static @Nullable Long exactLong(@Nullable BigInteger number) {
    return number == null ? null : number.longValueExact();
  }

  private static @Nullable BigInteger whole(Object given) {
    BigDecimal decimal = exact(given);
    if (decimal == null) {
      return null;
    }
    // 1e1024 is within the limits, and has to be so too when it comes back with all its zeros.
    if (decimal.precision() > 2 * MAX_DIGITS
        || Math.abs((long) decimal.scale()) > MAX_DIGITS
        || (decimal.precision() > MAX_DIGITS
            && (decimal.scale() != 0 || decimal.stripTrailingZeros().precision() > MAX_DIGITS))) {
      throw tooManyDigits(given);
    }
    return decimal.toBigIntegerExact();
  }

  private static @Nullable BigDecimal decimal(Object given) {
    BigDecimal decimal = exact(given);
    if (decimal != null
        && (decimal.precision() > MAX_DIGITS || Math.abs((long) decimal.scale()) > MAX_DIGITS)) {
      throw tooManyDigits(given);
    }
    return decimal;
  }

  private static @Nullable BigDecimal exact(Object given) {
    return switch (given) {
      case BigDecimal exact -> exact;
      case Long number -> BigDecimal.valueOf(number);
      case Integer number -> BigDecimal.valueOf(number);
      case BigInteger number -> new BigDecimal(number);
      // Parsing takes quadratic time, so a long text is refused unread.
      case String text when text.length() > 2 * MAX_DIGITS -> throw tooManyDigits(given);
      case String text -> new BigDecimal(text);
      default -> null;
    };
  }

  private static VarveException tooManyDigits(Object given) {
    return new VarveException(
        ErrorCode.TOO_LARGE, describe(given) + " has more than " + MAX_DIGITS + " digits");
  }

  private static @Nullable Number finite(Number number) {
    return Double.isFinite(number.doubleValue()) ? number : null;
  }

  /** The JDK also accepts short groups, such as 1-2-3-4-5. */
  private static @Nullable UUID uuid(String text) {
    UUID uuid = UUID.fromString(text);
    return uuid.toString().equalsIgnoreCase(text) ? uuid : null;
  }

  @SuppressWarnings("JavaUtilDate") // Programs written for Datomic pass dates.
  private static @Nullable Instant instant(Object given) {
    return switch (given) {
      case Instant instant -> instant;
      case String text -> Instants.parse(text);
      case OffsetDateTime time -> time.toInstant();
      case ZonedDateTime time -> time.toInstant();
      case Date date -> moment(date);
      default -> null;
    };
  }

  /** JDBC's timestamp has finer digits. Its day and its time of day are no instants, and say so. */
  @SuppressWarnings("JavaUtilDate")
  private static @Nullable Instant moment(Date date) {
    try {
      return date.toInstant();
    } catch (UnsupportedOperationException e) {
      return null;
    }
  }

  private static LocalDate date(Object given) {
    try {
      Object parsed = given instanceof String text ? LocalDate.parse(text) : given;
      if (parsed instanceof LocalDate date
          && hasFourDigitYear(date)
          // The JDK also accepts a longer year with a sign, such as +02024.
          && !(given instanceof String text && text.startsWith("+"))) {
        return date;
      }
    } catch (DateTimeParseException e) {
      throw new VarveException(ErrorCode.INVALID, notADate(given), e);
    }
    throw VarveException.invalid(notADate(given));
  }

  static boolean hasFourDigitYear(LocalDate date) {
    return date.getYear() >= 0 && date.getYear() <= 9999;
  }

  private static String notADate(Object given) {
    return mismatch(ValueType.DATE, given)
        + ": write a real day of the years 0000 to 9999 with no time, such as 2024-03-01";
  }

  private static @Nullable Instant inMicros(@Nullable Instant instant) {
    return instant == null ? null : Instants.ofMicros(Instants.toMicros(instant));
  }
}

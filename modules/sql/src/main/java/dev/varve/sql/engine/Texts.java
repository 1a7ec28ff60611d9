package dev.varve.sql.engine;

import dev.varve.query.value.Zone;
import dev.varve.sql.engine.SqlType.Interval;
import java.math.BigDecimal;
import java.math.MathContext;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.SignStyle;
import java.time.temporal.ChronoField;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Set;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Values as text. It writes what PostgreSQL does, and reads those of PostgreSQL's forms that have
 * one meaning under any settings.
 */
public final class Texts {
  private static final Pattern DECIMAL =
      Pattern.compile("[-+]?(\\d++\\.?\\d*+|\\.\\d++)(e[-+]?\\d{1,4})?", Pattern.CASE_INSENSITIVE);
  private static final Pattern WHOLE = Pattern.compile("[-+]?\\d+");
  private static final Pattern HEX = Pattern.compile("\\\\x\\w*");
  private static final Pattern UUID_FORM = Pattern.compile("\\w{8}(-\\w{4}){3}-\\w{12}");
  private static final Pattern TRUTH = Pattern.compile("(?i)t|true|y|yes|on|1|f|false|n|no|off|0");
  private static final String CLOCK = "(?!24:00|.{6}60)\\d\\d:\\d\\d(?::\\d\\d(?:\\.\\d{1,6})?)?";
  private static final Pattern MOMENT =
      Pattern.compile(
          "(\\d{4})-(\\d\\d?)-(\\d\\d?)(?:[ T](%s) ?| |$)(?:(Z|[-+]\\d\\d(?::?\\d\\d|:\\d\\d:\\d\\d)?)|((?i:UTC)|[A-Z]\\w+/[-+\\w/]+))?"
              .formatted(CLOCK));
  private static final Pattern SPAN =
      Pattern.compile(
          "\\G(?:([-+]?\\d{1,18}) *(year|month|mon|week|day|hour|minute|min|second|sec)s?(?: +|$)|([-+]?)(\\d{1,9}):([0-5]\\d)(?::([0-5]\\d(?:\\.\\d{1,6})?))?$)");
  private static final DateTimeFormatter DAY =
      new DateTimeFormatterBuilder()
          .appendValue(ChronoField.YEAR_OF_ERA, 4, 9, SignStyle.NEVER)
          .appendPattern("-MM-dd")
          .toFormatter(Locale.ROOT);
  private static final DateTimeFormatter OFFSET =
      new DateTimeFormatterBuilder().appendOffset("+HH:mm:ss", "+00").toFormatter(Locale.ROOT);

  private Texts() {}

  public static String format(SqlType type, Object value, Zone zone) {
    return switch (type) {
      case BOOL -> (Boolean) value ? "t" : "f";
      case BYTEA -> "\\x" + HexFormat.of().formatHex((byte[]) value);
      case NUMERIC -> ((BigDecimal) value).toPlainString();
      case FLOAT4 -> floating((Number) value, 6);
      case FLOAT8 -> floating((Number) value, 15);
      case DATE -> moment((LocalDate) value, "");
      case TIMESTAMP -> moment((LocalDateTime) value, "");
      case TIMESTAMPTZ -> {
        OffsetDateTime there = zone.at((Instant) value);
        yield moment(there.toLocalDateTime(), OFFSET.format(there));
      }
      case INTERVAL -> span((Interval) value);
      case INT2, INT4, INT8, TEXT, UUID -> value.toString();
    };
  }

  public static Object parse(SqlType type, String given, Zone zone) {
    String text = given.trim();
    try {
      return switch (type) {
        case TEXT -> given;
        case BOOL -> require(text, TRUTH).matches("(?i)[ty1].*|on");
        case BYTEA -> HexFormat.of().parseHex(require(given, HEX).substring(2));
        case INT2, INT4, INT8 -> type.whole(decimal(require(text, WHOLE)).longValueExact());
        case NUMERIC -> Numbers.checked(decimal(text));
        case FLOAT4, FLOAT8 -> floating(type, text);
        case UUID -> UUID.fromString(require(text, UUID_FORM));
        case DATE, TIMESTAMP, TIMESTAMPTZ -> moment(type, text, zone);
        case INTERVAL -> span(text.toLowerCase(Locale.ROOT));
      };
    } catch (IllegalArgumentException _) {
      if (text.matches("(?is)" + otherForms(type))) {
        throw SqlException.unsupported(
            "%s in the form \"%.100s\"".formatted(type.sqlName(), given));
      }
      boolean isTime = type.isMoment() || type == SqlType.INTERVAL;
      throw refusal(isTime ? "22007" : "22P02", "invalid input syntax", type, given);
    } catch (ArithmeticException _) {
      throw refusal("22003", "value out of range", type, given);
    } catch (DateTimeException _) {
      throw refusal("22008", "date/time field value out of range", type, given);
    }
  }

  /** Clients written in C would take the text to end there. */
  public static String withoutNul(String text) {
    if (text.indexOf(0) >= 0) {
      throw new SqlException("22021", "PostgreSQL's text cannot hold the character U+0000");
    }
    return text;
  }

  /** Matches what is not read here, and PostgreSQL might read. */
  private static String otherForms(SqlType type) {
    return switch (type) {
      case BOOL -> "tru?|fa|fals?|ye|of";
      case BYTEA -> "(?!\\\\x\\S*$).*";
      case NUMERIC, FLOAT4, FLOAT8 -> "[-+]?(nan|inf|infinity)";
      case UUID -> "[-{}\\p{XDigit}]{32,}";
      case DATE, TIMESTAMP, TIMESTAMPTZ, INTERVAL ->
          ".*(\\d|now|today|tomorrow|yesterday|epoch|infinity).*";
      case INT2, INT4, INT8, TEXT -> "(?!)";
    };
  }

  private static SqlException refusal(String state, String what, SqlType type, String text) {
    return new SqlException(
        state, "%s for type %s: \"%.100s\"".formatted(what, type.sqlName(), text));
  }

  private static String require(String text, Pattern pattern) {
    if (!pattern.matcher(text).matches()) {
      throw new IllegalArgumentException();
    }
    return text;
  }

  private static BigDecimal decimal(String text) {
    if (text.length() > Numbers.MAX_DIGITS || !DECIMAL.matcher(text).matches()) {
      throw new IllegalArgumentException();
    }
    return new BigDecimal(text);
  }

  private static Number floating(SqlType type, String text) {
    if (text.matches("NaN|[-+]?Infinity")) {
      return type.floating(Double.parseDouble(text));
    }
    BigDecimal exact = decimal(text);
    double near = type == SqlType.FLOAT4 ? exact.floatValue() : exact.doubleValue();
    return type.floating(Numbers.finite(near, false, exact.signum() == 0));
  }

  private static String floating(Number number, int plainDigits) {
    if (!Double.isFinite(number.doubleValue())) {
      return number.toString();
    }
    BigDecimal shortest = new BigDecimal(number.toString()).stripTrailingZeros();
    // Java writes at least two digits, where one may do for the least floats.
    BigDecimal single = shortest.round(new MathContext(1));
    if (number.equals(
        number instanceof Float ? (Number) single.floatValue() : (Number) single.doubleValue())) {
      shortest = single.stripTrailingZeros();
    }
    int exponent = shortest.precision() - shortest.scale() - 1;
    return exponent >= -4 && exponent < plainDigits
        ? shortest.toPlainString()
        : String.format(
            Locale.ROOT,
            "%se%+03d",
            shortest.movePointLeft(exponent).stripTrailingZeros(),
            exponent);
  }

  private static Object moment(SqlType type, String text, Zone zone) {
    Matcher parts = MOMENT.matcher(text);
    if (!parts.matches()) {
      throw new IllegalArgumentException();
    } else if (text.startsWith("0000")) {
      throw new DateTimeException("there is no year 0");
    }
    LocalDateTime local =
        LocalDate.of(
                Integer.parseInt(parts.group(1)),
                Integer.parseInt(parts.group(2)),
                Integer.parseInt(parts.group(3)))
            .atTime(parts.group(4) == null ? LocalTime.MIDNIGHT : LocalTime.parse(parts.group(4)));
    Zone named = parts.group(6) == null ? zone : Times.zone(parts.group(6), zone);
    ZoneOffset offset = parts.group(5) == null ? null : ZoneOffset.of(parts.group(5));
    return switch (type) {
      case DATE -> local.toLocalDate();
      case TIMESTAMP -> local;
      default -> offset == null ? named.instant(local) : local.toInstant(offset);
    };
  }

  private static String moment(LocalDate day, String time) {
    return DAY.format(day) + time + (day.getYear() < 1 ? " BC" : "");
  }

  private static String moment(LocalDateTime local, String offset) {
    return moment(
        local.toLocalDate(), " " + DateTimeFormatter.ISO_LOCAL_TIME.format(local) + offset);
  }

  private static Interval span(String text) {
    Interval sum = new Interval(0, 0, 0);
    Set<Interval> units = new HashSet<>();
    Matcher part = SPAN.matcher(text);
    int end = -1;
    while (part.find()) {
      if (part.group(1) != null) {
        Interval unit = Times.unit(part.group(2));
        sum = sum.plus(unit.times(Long.parseLong(part.group(1))));
        end = units.add(unit) ? part.end() : text.length() + 1;
      } else {
        BigDecimal seconds = new BigDecimal(part.group(6) == null ? "0" : part.group(6));
        long minutes = Long.parseLong(part.group(4)) * 60 + Long.parseLong(part.group(5));
        long micros = minutes * 60_000_000 + seconds.movePointRight(6).longValue();
        end = sum.micros() == 0 ? part.end() : text.length() + 1;
        sum = sum.plus(new Interval(0, 0, part.group(3).equals("-") ? -micros : micros));
      }
      if (end >= text.length()) {
        break;
      }
    }
    if (end > text.length()) {
      throw refusal("22007", "a unit is given twice", SqlType.INTERVAL, text);
    } else if (end < text.length()) {
      throw new IllegalArgumentException();
    }
    return sum;
  }

  /** A part that follows a negative one shows its sign. */
  private static String span(Interval span) {
    StringJoiner text = new StringJoiner(" ");
    int[] amounts = {span.months() / 12, span.months() % 12, span.days()};
    String[] units = {" year", " mon", " day"};
    String plus = "";
    for (int i = 0; i < amounts.length; i++) {
      if (amounts[i] != 0) {
        text.add(
            (amounts[i] > 0 ? plus : "") + amounts[i] + units[i] + (amounts[i] == 1 ? "" : "s"));
        plus = amounts[i] < 0 ? "+" : "";
      }
    }
    if (span.micros() != 0 || text.length() == 0) {
      long hours = Math.abs(span.micros() / Times.HOUR_MICROS);
      LocalTime rest = LocalTime.ofNanoOfDay(Math.abs(span.micros() % Times.HOUR_MICROS) * 1000);
      String sign = span.micros() < 0 ? "-" : plus;
      String clock = DateTimeFormatter.ISO_LOCAL_TIME.format(rest).substring(2);
      text.add(sign + (hours < 10 ? "0" : "") + hours + clock);
    }
    return text.toString();
  }
}

package dev.varve.sql.engine;

import dev.varve.model.VarveException;
import dev.varve.query.value.Zone;
import dev.varve.sql.engine.SqlType.Interval;
import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.time.temporal.IsoFields;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's rules for dates, times and zones. */
final class Times {
  static final long HOUR_MICROS = 3_600_000_000L;
  private static final long DAY_MICROS = 24 * HOUR_MICROS;

  private static final Set<String> BELOW_A_DAY = Set.of("hour", "minute", "second");

  /** A field, quoted text, or a character that stands for itself. */
  private static final Pattern TEMPLATE =
      Pattern.compile(
          "\\G(?:(YYYY|MM|DD(?!D)|HH24|MI|SS(?!S)|Q|Mon(?!th))|\"([^\"\\\\]*)\"|([-/:., ]))");

  private static final Map<String, String> JAVA_PATTERNS =
      Map.of(
          "YYYY", "yyyy", "MM", "MM", "DD", "dd", "HH24", "HH", "MI", "mm", "SS", "ss", "Q", "Q",
          "Mon", "MMM");

  private Times() {}

  /** Takes no abbreviation or offset, since PostgreSQL and Java give those different meanings. */
  static Zone zone(String name, Zone session) {
    try {
      if (name.equalsIgnoreCase("UTC")) {
        return session.named("UTC");
      } else if (name.contains("/")) {
        return session.named(name);
      }
    } catch (VarveException _) {
      // It is refused as any other name is.
    }
    throw new SqlException(
        "22023",
        "time zone \"%.100s\" not recognized: give UTC, or a name such as America/New_York"
            .formatted(name));
  }

  static long micros(Instant instant) {
    return Math.addExact(
        Math.multiplyExact(instant.getEpochSecond(), 1_000_000), instant.getNano() / 1000);
  }

  static Interval unit(String name) {
    return switch (name) {
      case "year" -> new Interval(12, 0, 0);
      case "month", "mon" -> new Interval(1, 0, 0);
      case "week" -> new Interval(0, 7, 0);
      case "day" -> new Interval(0, 1, 0);
      case "hour" -> new Interval(0, 0, HOUR_MICROS);
      case "minute", "min" -> new Interval(0, 0, 60_000_000);
      default -> new Interval(0, 0, 1_000_000);
    };
  }

  static LocalDateTime plus(LocalDateTime local, Interval span) {
    return local
        .plusMonths(span.months())
        .plusDays(span.days())
        .plus(span.micros(), ChronoUnit.MICROS);
  }

  /** Months and then days move the zone's clock, and the rest is elapsed time. */
  static Instant plus(Instant start, Interval span, Zone zone) {
    Instant moved = start;
    if (span.months() != 0) {
      moved = zone.instant(zone.local(moved).plusMonths(span.months()));
    }
    if (span.days() != 0) {
      moved = zone.instant(zone.local(moved).plusDays(span.days()));
    }
    return moved.plus(span.micros(), ChronoUnit.MICROS);
  }

  static Interval minus(Instant later, Instant earlier) {
    long micros = micros(later) - micros(earlier);
    return new Interval(0, (int) (micros / DAY_MICROS), micros % DAY_MICROS);
  }

  /** Returns the seconds by which intervals compare, with 30 days to a month. */
  static BigDecimal length(Interval span) {
    return BigDecimal.valueOf((span.months() * 30L + span.days()) * 86_400)
        .add(BigDecimal.valueOf(span.micros(), 6));
  }

  static LocalDateTime truncate(String unit, LocalDateTime local) {
    LocalDate day = local.toLocalDate();
    return switch (unit.toLowerCase(Locale.ROOT)) {
      case "year" -> day.withDayOfYear(1).atStartOfDay();
      case "quarter" -> day.with(IsoFields.DAY_OF_QUARTER, 1).atStartOfDay();
      case "month" -> day.withDayOfMonth(1).atStartOfDay();
      case "week" -> day.with(DayOfWeek.MONDAY).atStartOfDay();
      case "day" -> day.atStartOfDay();
      case "hour" -> local.truncatedTo(ChronoUnit.HOURS);
      case "minute" -> local.truncatedTo(ChronoUnit.MINUTES);
      case "second" -> local.truncatedTo(ChronoUnit.SECONDS);
      default -> throw badUnit(unit);
    };
  }

  /** A unit below a day keeps the offset, so the two hours of a night's overlap stay apart. */
  static Instant truncate(String unit, Instant instant, Zone zone) {
    OffsetDateTime there = zone.at(instant);
    LocalDateTime start = truncate(unit, there.toLocalDateTime());
    return BELOW_A_DAY.contains(unit.toLowerCase(Locale.ROOT))
        ? start.toInstant(there.getOffset())
        : zone.instant(start);
  }

  static BigDecimal extract(String field, LocalDate day) {
    return BigDecimal.valueOf(
        switch (field) {
          case "year" -> day.getYear() - (day.getYear() < 1 ? 1 : 0);
          case "quarter" -> day.get(IsoFields.QUARTER_OF_YEAR);
          case "month" -> day.getMonthValue();
          case "week" -> day.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
          case "day" -> day.getDayOfMonth();
          case "doy" -> day.getDayOfYear();
          case "dow" -> day.getDayOfWeek().getValue() % 7;
          case "isodow" -> day.getDayOfWeek().getValue();
          case "epoch" -> day.toEpochDay() * 86_400;
          default -> throw badUnit(field);
        });
  }

  static BigDecimal extract(String field, OffsetDateTime time) {
    return switch (field) {
      case "hour" -> BigDecimal.valueOf(time.getHour());
      case "minute" -> BigDecimal.valueOf(time.getMinute());
      case "second" -> BigDecimal.valueOf(time.getSecond() * 1_000_000L + time.getNano() / 1000, 6);
      case "epoch" -> BigDecimal.valueOf(micros(time.toInstant()), 6);
      default -> extract(field, time.toLocalDate());
    };
  }

  static BigDecimal extract(String field, Interval span) {
    return switch (field) {
      case "day" -> BigDecimal.valueOf(span.days());
      case "hour" -> BigDecimal.valueOf(span.micros() / HOUR_MICROS);
      // Here a year has 365.25 days.
      case "epoch" -> length(span).add(BigDecimal.valueOf(span.months() / 12 * 453_600L));
      default -> throw badUnit(field);
    };
  }

  /** PostgreSQL adds a second's fraction to it as a float, which rounds twice. */
  static double asFloat(String field, BigDecimal part) {
    return field.equals("second")
        ? part.intValue() + part.remainder(BigDecimal.ONE).doubleValue()
        : part.doubleValue();
  }

  static @Nullable String toChar(LocalDateTime local, String template) {
    StringBuilder text = new StringBuilder();
    Matcher part = TEMPLATE.matcher(template);
    int end = 0;
    while (part.find()) {
      String java = part.group(1) == null ? null : JAVA_PATTERNS.get(part.group(1));
      // Java gives a year of five digits a sign, and PostgreSQL does not.
      text.append(
          java == null
              ? part.group(part.group(2) == null ? 3 : 2)
              : DateTimeFormatter.ofPattern(java, Locale.ENGLISH).format(local).replace("+", ""));
      end = part.end();
    }
    if (end < template.length()) {
      throw SqlException.unsupported(
          "to_char's pattern \"%.20s\"".formatted(template.substring(end)));
    }
    return template.isEmpty() ? null : text.toString();
  }

  private static SqlException badUnit(String unit) {
    return SqlException.unsupported("for this type, the unit \"%.100s\"".formatted(unit));
  }
}

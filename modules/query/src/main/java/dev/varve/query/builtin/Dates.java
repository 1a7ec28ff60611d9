package dev.varve.query.builtin;

import dev.varve.model.Coercion;
import dev.varve.model.ValueType;
import dev.varve.model.VarveException;
import dev.varve.query.ast.Builtin;
import dev.varve.query.value.TimeZones;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import org.joda.time.DateTimeZone;

/**
 * Finds the calendar date of an instant. The zone is always named, and its rules are those of the
 * basis, so every peer agrees.
 */
public final class Dates {
  private Dates() {}

  /** Takes a date, or else an instant and the name of a zone. */
  static LocalDate of(Builtin.Arguments args) {
    if (args.size() == 1) {
      if (args.value(0) instanceof Instant) {
        throw VarveException.invalid("an instant needs a time zone after it, such as \"UTC\"");
      }
      return at(args, 0);
    }
    if (args.value(0) instanceof LocalDate) {
      throw VarveException.invalid("a date has no time zone: leave the zone out");
    }
    Instant instant =
        args.value(0) instanceof Instant exact
            ? exact
            : (Instant) Coercion.to(ValueType.INSTANT, args.value(0));
    DateTimeZone zone =
        TimeZones.of(args.db()).zone(args.value(1) instanceof String name ? name : args.text(1));
    return LocalDate.ofInstant(
        instant.plusMillis(zone.getOffset(instant.toEpochMilli())), ZoneOffset.UTC);
  }

  static LocalDate at(Builtin.Arguments args, int place) {
    // The day of the last instant of 9999 may be in a year that no stored date has.
    return args.value(place) instanceof LocalDate day
        ? day
        : (LocalDate) Coercion.to(ValueType.DATE, args.value(place));
  }

  /** Takes a date, and how many of a unit to add. */
  static Object plus(Builtin.Arguments args, ChronoUnit unit) {
    return Coercion.to(ValueType.DATE, at(args, 0).plus(args.whole(1), unit));
  }
}

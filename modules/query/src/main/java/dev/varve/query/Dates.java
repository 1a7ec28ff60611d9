package dev.varve.query;

import dev.varve.model.Coercion;
import dev.varve.model.ValueType;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import org.joda.time.DateTimeZone;

/**
 * Finds the calendar date of an instant. The zone is always named, and its rules are those of the
 * basis, so every peer agrees.
 */
final class Dates {
  private Dates() {}

  /** Takes an instant and the name of a zone. */
  static LocalDate of(Builtin.Arguments args) {
    Instant instant =
        args.value(0) instanceof Instant exact
            ? exact
            : (Instant) Coercion.to(ValueType.INSTANT, args.value(0));
    DateTimeZone zone =
        TimeZones.of(args.db()).zone(args.value(1) instanceof String name ? name : args.text(1));
    return LocalDate.ofInstant(
        instant.plusMillis(zone.getOffset(instant.toEpochMilli())), ZoneOffset.UTC);
  }
}

package dev.varve.query;

import dev.varve.model.Coercion;
import dev.varve.model.ValueType;
import dev.varve.model.VarveException;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Finds the calendar date of an instant. The zone is always named, so every peer agrees. */
final class Dates {
  /** More than there are regions. Offsets can be spelled in many more ways. */
  private static final int MOST_ZONES = 1024;

  private static final Map<String, ZoneId> ZONES = new ConcurrentHashMap<>();

  private Dates() {}

  /** Takes an instant and the name of a zone. */
  static LocalDate of(Builtin.Arguments args) {
    Instant instant =
        args.value(0) instanceof Instant exact
            ? exact
            : (Instant) Coercion.to(ValueType.INSTANT, args.value(0));
    return LocalDate.ofInstant(
        instant, zone(args.value(1) instanceof String name ? name : args.text(1)));
  }

  private static ZoneId zone(String name) {
    ZoneId zone = ZONES.get(name);
    if (zone == null) {
      try {
        zone = ZoneId.of(name);
      } catch (DateTimeException e) {
        throw VarveException.invalid(
            Coercion.describe(name)
                + " is not a time zone: write one such as \"America/New_York\", \"UTC\" or \"+05:30\"");
      }
      if (ZONES.size() < MOST_ZONES) {
        ZONES.put(name, zone);
      }
    }
    return zone;
  }
}

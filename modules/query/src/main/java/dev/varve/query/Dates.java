package dev.varve.query;

import dev.varve.model.Coercion;
import dev.varve.model.ValueType;
import dev.varve.model.VarveException;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.joda.time.DateTimeZone;

/**
 * Finds the calendar date of an instant. The zone is always named, and its rules come with Varve
 * and not with the JDK, so every peer agrees.
 */
final class Dates {
  /** More than there are regions. Offsets can be spelled in many more ways. */
  private static final int MOST_ZONES = 1024;

  private static final Pattern OFFSET = Pattern.compile("Z|(UTC?|GMT)?([+-].*)?");
  private static final Map<String, DateTimeZone> ZONES = new ConcurrentHashMap<>();

  private Dates() {}

  /** Takes an instant and the name of a zone. */
  static LocalDate of(Builtin.Arguments args) {
    Instant instant =
        args.value(0) instanceof Instant exact
            ? exact
            : (Instant) Coercion.to(ValueType.INSTANT, args.value(0));
    DateTimeZone zone = zone(args.value(1) instanceof String name ? name : args.text(1));
    return LocalDate.ofInstant(
        instant.plusMillis(zone.getOffset(instant.toEpochMilli())), ZoneOffset.UTC);
  }

  private static DateTimeZone zone(String name) {
    DateTimeZone zone = ZONES.get(name);
    if (zone == null) {
      try {
        zone =
            OFFSET.matcher(name).matches()
                ? DateTimeZone.forOffsetMillis(
                    1000 * ZoneId.of(name).getRules().getOffset(Instant.EPOCH).getTotalSeconds())
                : DateTimeZone.forID(name);
      } catch (DateTimeException | IllegalArgumentException e) {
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

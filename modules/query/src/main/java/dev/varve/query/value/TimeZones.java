package dev.varve.query.value;

import dev.varve.db.Db;
import dev.varve.model.Coercion;
import dev.varve.model.Schema;
import dev.varve.model.TimeZoneVersions;
import dev.varve.model.VarveException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZoneId;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.joda.time.DateTimeZone;
import org.joda.time.tz.ZoneInfoProvider;
import org.jspecify.annotations.Nullable;

/** One version of the time zones' rules. Neither the JDK's nor Joda-Time's own play a part. */
public final class TimeZones {
  /** More than there are regions. Offsets can be spelled in many more ways. */
  private static final int MOST_ZONES = 1024;

  private static final Pattern OFFSET = Pattern.compile("Z|(UTC?|GMT)?([+-].*)?");
  private static final Map<String, TimeZones> VERSIONS = new ConcurrentHashMap<>();

  private final Map<String, DateTimeZone> zones = new ConcurrentHashMap<>();
  public final ZoneInfoProvider regions;

  private TimeZones(String version) {
    try {
      regions =
          new ZoneInfoProvider(
              TimeZoneVersions.RESOURCES + version, TimeZones.class.getClassLoader());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the rules of a basis, or with no database the first. */
  public static TimeZones of(@Nullable Db db) {
    return ofSchema(db == null ? Schema.BUILT_IN : db.schema());
  }

  public static TimeZones ofSchema(Schema schema) {
    return VERSIONS.computeIfAbsent(TimeZoneVersions.of(schema), TimeZones::new);
  }

  public DateTimeZone zone(String name) {
    DateTimeZone zone = zones.get(name);
    if (zone == null) {
      try {
        zone =
            OFFSET.matcher(name).matches()
                ? DateTimeZone.forOffsetMillis(
                    1000 * ZoneId.of(name).getRules().getOffset(Instant.EPOCH).getTotalSeconds())
                : regions.getZone(name);
      } catch (DateTimeException | IllegalArgumentException ignored) {
        // It is refused below.
      }
      if (zone == null) {
        throw VarveException.invalid(
            Coercion.describe(name)
                + " is not a time zone: write one such as \"America/New_York\", \"UTC\" or \"+05:30\"");
      }
      if (zones.size() < MOST_ZONES) {
        zones.put(name, zone);
      }
    }
    return zone;
  }
}

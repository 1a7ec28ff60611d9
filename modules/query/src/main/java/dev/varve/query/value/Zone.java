package dev.varve.query.value;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.Stream;
import org.joda.time.DateTimeZone;

/** One time zone under one version of the rules, for the classes of {@code java.time}. */
public record Zone(TimeZones version, DateTimeZone rules) {
  public static final Zone UTC = new Zone(TimeZones.of(null), DateTimeZone.UTC);

  /** Returns another zone of the same version, or throws invalid. */
  public Zone named(String name) {
    return new Zone(version, version.zone(name));
  }

  public OffsetDateTime at(Instant instant) {
    return instant.atOffset(offset(instant));
  }

  public LocalDateTime local(Instant instant) {
    return at(instant).toLocalDateTime();
  }

  /**
   * Returns, in order, when the clocks showed a time: never if they skipped it, or else once or
   * twice.
   */
  public List<Instant> instants(LocalDateTime local) {
    return Stream.of(offsetNear(local, -1), offsetNear(local, 1))
        .distinct()
        .filter(offset -> offset(local.toInstant(offset)).equals(offset))
        .map(local::toInstant)
        .toList();
  }

  /** Takes the later of two, and reads a time that was skipped by the clocks before the change. */
  public Instant instant(LocalDateTime local) {
    ZoneOffset after = offsetNear(local, 1);
    Instant later = local.toInstant(after);
    return offset(later).equals(after) ? later : local.toInstant(offsetNear(local, -1));
  }

  /** No offset is as large as a day, and no zone has changed twice within two days. */
  private ZoneOffset offsetNear(LocalDateTime local, int days) {
    return offset(local.toInstant(ZoneOffset.UTC).plus(Duration.ofDays(days)));
  }

  private ZoneOffset offset(Instant instant) {
    return ZoneOffset.ofTotalSeconds(rules.getOffset(instant.toEpochMilli()) / 1000);
  }

  @Override
  public String toString() {
    return rules.getID();
  }
}

package dev.varve.model;

import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.Locale;
import java.util.regex.Pattern;

/** Instants as Varve keeps them: whole microseconds since 1970, in the years 0 to 9999. */
public final class Instants {
  private static final Instant FIRST = Instant.parse("0000-01-01T00:00:00Z");
  private static final Instant END = Instant.parse("+10000-01-01T00:00:00Z");
  private static final DateTimeFormatter MILLIS =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSS'Z'", Locale.ROOT)
          .withZone(ZoneOffset.UTC);
  private static final DateTimeFormatter MICROS =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSSSSS'Z'", Locale.ROOT)
          .withZone(ZoneOffset.UTC);

  private static final Pattern BASIC_OFFSET = Pattern.compile("([+-]\\d\\d)(\\d\\d)$");

  private Instants() {}

  /** Converts to microseconds, rounding down. */
  public static long toMicros(Instant instant) {
    if (instant.isBefore(FIRST) || !instant.isBefore(END)) {
      throw VarveException.invalid(instant + " is outside the years 0 to 9999");
    }
    return instant.getEpochSecond() * 1_000_000 + instant.getNano() / 1000;
  }

  public static Instant ofMicros(long micros) {
    return Instant.ofEpochSecond(
        Math.floorDiv(micros, 1_000_000), Math.floorMod(micros, 1_000_000) * 1000L);
  }

  /**
   * Reads ISO-8601 with an offset: Z, +01:00, +0100 or +01. A space may stand for the {@code T}.
   */
  public static Instant parse(String text) {
    try {
      String spelt = text.endsWith("Z") ? text : BASIC_OFFSET.matcher(text).replaceFirst("$1:$2");
      return OffsetDateTime.parse(spelt.replace(' ', 'T')).toInstant();
    } catch (DateTimeParseException e) {
      throw new VarveException(
          ErrorCode.INVALID,
          "\""
              + text
              + "\" is not an ISO-8601 instant with an offset, such as 2024-03-01T09:30:00Z",
          e);
    }
  }

  /** Writes UTC with three decimals, or six when the instant needs them. */
  public static String format(Instant instant) {
    return (toMicros(instant) % 1000 == 0 ? MILLIS : MICROS).format(instant);
  }
}

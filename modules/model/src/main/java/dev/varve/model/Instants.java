package dev.varve.model;

import java.time.Instant;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.util.regex.Pattern;

/** Instants as Varve keeps them: whole microseconds since 1970, in the years 0 to 9999. */
public final class Instants {
  private static final Instant FIRST = Instant.parse("0000-01-01T00:00:00Z");
  private static final Instant END = Instant.parse("+10000-01-01T00:00:00Z");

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
    boolean millis = toMicros(instant) % 1000 == 0;
    LocalDateTime time = LocalDateTime.ofEpochSecond(instant.getEpochSecond(), 0, ZoneOffset.UTC);
    // By hand, because a DateTimeFormatter took a fifth of the time of writing a claim as JSON.
    char[] text =
        (millis ? "0000-00-00T00:00:00.000Z" : "0000-00-00T00:00:00.000000Z").toCharArray();
    digits(text, 4, time.getYear());
    digits(text, 7, time.getMonthValue());
    digits(text, 10, time.getDayOfMonth());
    digits(text, 13, time.getHour());
    digits(text, 16, time.getMinute());
    digits(text, 19, time.getSecond());
    digits(text, text.length - 1, instant.getNano() / (millis ? 1_000_000 : 1000));
    return new String(text);
  }

  private static void digits(char[] text, int end, int number) {
    for (int at = end - 1, left = number; left > 0; at--, left /= 10) {
      text[at] = (char) ('0' + left % 10);
    }
  }
}

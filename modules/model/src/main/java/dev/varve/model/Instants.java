package dev.varve.model;

import static java.util.Objects.requireNonNullElse;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Instants as Varve keeps them: whole microseconds since 1970, in the years 0 to 9999. */
public final class Instants {
  private static final Instant FIRST = Instant.parse("0000-01-01T00:00:00Z");
  private static final Instant END = Instant.parse("+10000-01-01T00:00:00Z");

  private static final Pattern SPELLING =
      Pattern.compile(
          "(\\d{4})-?(\\d\\d)-?(\\d\\d)[T ](\\d\\d):?(\\d\\d)(?::?(\\d\\d)(?:[.,](\\d{0,9}))?)?"
              + " ?(?:Z|UTC|([+-][\\d:]{2,8}))",
          Pattern.CASE_INSENSITIVE);

  private Instants() {}

  /** Converts to microseconds, rounding down. */
  public static long toMicros(Instant instant) {
    if (instant.isBefore(FIRST) || !instant.isBefore(END)) {
      throw VarveException.invalid(instant + " is outside the years 0 to 9999");
    }
    return instant.getEpochSecond() * 1_000_000 + instant.getNano() / 1000;
  }

  public static Instant ofMicros(long micros) {
    return Instant.ofEpochSecond(micros / 1_000_000, micros % 1_000_000 * 1000);
  }

  /**
   * Reads ISO-8601, with or without its dashes and colons, and with an offset: Z, UTC, +01:00,
   * +0100 or +01. A space may stand for the {@code T}, and before the offset.
   */
  public static Instant parse(String text) {
    Matcher parts = SPELLING.matcher(text);
    if (!parts.matches()) {
      throw VarveException.invalid(
          Coercion.describe(text)
              + " is not an ISO-8601 instant with an offset, such as 2024-03-01T09:30:00Z");
    }
    try {
      return LocalDateTime.of(
              Integer.parseInt(parts.group(1)),
              Integer.parseInt(parts.group(2)),
              Integer.parseInt(parts.group(3)),
              Integer.parseInt(parts.group(4)),
              Integer.parseInt(parts.group(5)),
              Integer.parseInt(requireNonNullElse(parts.group(6), "0")),
              Integer.parseInt(requireNonNullElse(parts.group(7), "") + "000000000", 0, 9, 10))
          .toInstant(ZoneOffset.of(requireNonNullElse(parts.group(8), "Z")));
    } catch (DateTimeException e) {
      throw new VarveException(
          ErrorCode.INVALID, Coercion.describe(text) + " is no real time: " + e.getMessage(), e);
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

package dev.varve.oracle.reference;

import dev.varve.oracle.Dice;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Values of every type, from pools small enough to collide, with the edges of each type in them.
 */
final class RandomValues {
  private static final Map<String, List<?>> POOLS =
      new TreeMap<>(
          Map.ofEntries(
              Map.entry(
                  "string",
                  List.of(
                      "",
                      "a",
                      "ab",
                      "a\0",
                      "a\0b",
                      "é",
                      "\uFFFD",
                      "😀",
                      "x".repeat(300),
                      "x".repeat(299) + "y",
                      "z".repeat(5000))),
              Map.entry("keyword", List.of("a", "a/b", "a/c", "a.b/c", "é/ü")),
              Map.entry("symbol", List.of("a", "a/b", "b")),
              Map.entry(
                  "long",
                  List.of(0L, 1L, -1L, 127L, 128L, 1L << 53, Long.MIN_VALUE, Long.MAX_VALUE)),
              Map.entry(
                  "bigint", List.of("0", "-1", "255", "256", "-" + "9".repeat(40), "9".repeat(40))),
              Map.entry(
                  "bigdec",
                  List.of("0", "0.00", "1.0", "1.00", "-1.5", "10", "0.1", "9".repeat(30) + ".01")),
              Map.entry("double", List.of(0.0, 0.1, -2.5, Double.MIN_VALUE, Double.MAX_VALUE)),
              Map.entry("float", List.of(0f, 0.5f, -2.5f, Float.MAX_VALUE)),
              Map.entry("boolean", List.of(true, false)),
              Map.entry(
                  "instant",
                  List.of(
                      "1970-01-01T00:00:00.000Z",
                      "1969-12-31T23:59:59.999999Z",
                      "0001-01-01T00:00:00.000Z",
                      "2024-02-29T12:00:00.001Z",
                      "9999-12-31T23:59:59.999Z")),
              Map.entry(
                  "date",
                  List.of(
                      "0000-01-01",
                      "1582-10-10",
                      "1969-12-31",
                      "1970-01-01",
                      "2024-02-29",
                      "9999-12-31")),
              Map.entry(
                  "uuid",
                  List.of(
                      "00000000-0000-0000-0000-000000000000",
                      "ffffffff-ffff-ffff-ffff-ffffffffffff",
                      "80000000-0000-4000-8000-000000000001")),
              Map.entry("uri", List.of("urn:a", "urn:b", "mailto:a@example.org")),
              Map.entry("bytes", List.of("", "AA==", "AAA=", "/w==", "AQID"))));

  static final List<String> TYPES = List.copyOf(POOLS.keySet());

  private RandomValues() {}

  static Object of(String type, Dice dice) {
    boolean fresh = dice.percent(60);
    return switch (fresh ? type : "") {
      case "string" -> "s" + dice.below(200);
      case "long" -> dice.below(200) - 100;
      case "bigdec" -> BigDecimal.valueOf(dice.below(200), 1 + dice.index(2)).toString();
      case "date" -> LocalDate.ofEpochDay(dice.below(200) - 100).toString();
      case "uuid" -> dice.uuid().toString();
      default -> dice.pick(Objects.requireNonNull(POOLS.get(type)));
    };
  }
}

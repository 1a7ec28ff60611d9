package dev.varve.db.history;

import dev.varve.model.Bytes;
import dev.varve.model.Datom;
import dev.varve.model.Keyword;
import dev.varve.model.Symbol;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Estimates the heap that datoms and values take. */
public final class HeapSize {
  public static final int DATOM_BYTES = 44;

  static final int LONG_BYTES = 16;

  /** What any other value of a fixed size takes. */
  static final int SMALL_BYTES = 40;

  private HeapSize() {}

  /** Estimates the heap that a datom takes, with its value and its place in a list. */
  public static int ofDatom(Datom datom) {
    return DATOM_BYTES + ofValue(datom.v());
  }

  /** Estimates the heap that a decoded value takes. */
  public static int ofValue(@Nullable Object value) {
    // A pull asks about every value, and these tests are cheaper than the switch.
    if (value instanceof String text) {
      return ofText(text);
    }
    if (value instanceof Long) {
      return LONG_BYTES;
    }
    if (value instanceof Instant) {
      return SMALL_BYTES;
    }
    if (value instanceof BigDecimal number) {
      // Up to 18 digits fit the object itself.
      return number.precision() <= 18 ? SMALL_BYTES : 96 + number.precision() / 2;
    }
    if (value instanceof Keyword keyword) {
      return ofKeyword(keyword);
    }
    return value == null
        ? 0
        : value instanceof Boolean || value instanceof UUID ? SMALL_BYTES : rareBytes(value);
  }

  static int ofText(String text) {
    return 40 + 2 * text.length();
  }

  static int ofKeyword(Keyword keyword) {
    return 64 + keyword.text().length();
  }

  private static int rareBytes(Object value) {
    return switch (value) {
      case Bytes bytes -> 40 + bytes.length();
      // A URI keeps its text, and copies of its parts.
      case URI uri -> 200 + 4 * uri.toString().length();
      case Symbol symbol -> 64 + symbol.text().length();
      case BigInteger number -> 56 + number.bitLength() / 8;
      case List<?> tuple -> 96 + tuple.stream().mapToInt(HeapSize::ofValue).sum();
      default -> SMALL_BYTES;
    };
  }

  /** Estimates the heap that some datoms take. */
  public static long ofDatoms(List<Datom> datoms) {
    long bytes = 0;
    for (Datom datom : datoms) {
      bytes += HeapSize.ofDatom(datom);
    }
    return bytes;
  }
}

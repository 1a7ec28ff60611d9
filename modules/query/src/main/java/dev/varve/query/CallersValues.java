package dev.varve.query;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The values that a caller gave at one place of a query, or that one call has computed from such
 * values alone. A number is found again in any type, and so are the parts of a collection. In
 * doubt, a value counts as one of them. Thread-safe.
 */
final class CallersValues {
  private static final Pattern NUMBER = Pattern.compile("[-+]?[0-9]{1,19}(\\.[0-9]{1,40})?");

  private final Set<Long> keys = ConcurrentHashMap.newKeySet();
  private final AtomicInteger room;
  private volatile boolean hasOverflowed;

  /** Takes the count of values that may yet be kept, which all the places of a query share. */
  CallersValues(AtomicInteger room) {
    this.room = room;
  }

  void add(@Nullable Object value) {
    if (hasOverflowed) {
      return;
    }
    for (Long key : keys(value)) {
      if (keys.add(key) && room.decrementAndGet() < 0) {
        hasOverflowed = true;
        return;
      }
    }
  }

  boolean contains(@Nullable Object value) {
    return hasOverflowed || keys.containsAll(keys(value));
  }

  private static List<Long> keys(@Nullable Object value) {
    List<Long> keys = new ArrayList<>();
    GivenNumbers.parts(value).forEach(part -> keys.addAll(keys(part)));
    if (keys.isEmpty()) {
      keys.add(
          switch (value) {
            case Number number -> number.longValue();
            case String text when NUMBER.matcher(text).matches() ->
                new BigDecimal(text).longValue();
            case null, default -> Long.MIN_VALUE + Objects.hashCode(value);
          });
    }
    return keys;
  }
}

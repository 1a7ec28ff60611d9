package dev.varve.peer;

import dev.varve.db.pull.PullPattern;
import dev.varve.model.Keyword;
import dev.varve.runtime.flow.FifoCache;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Parses pull patterns, remembering them because applications use a few again and again. */
final class Patterns {
  private static final int MAX_CHARACTERS = 1 << 18;
  private static final int MAX_SPELLED_DEPTH = 32;
  private static final int CONSTANTS = 32;

  private record Known(PullPattern pattern, int characters) {}

  private final FifoCache<String, Known> parsed = cache();
  private final FifoCache<String, Known> spelled = cache();

  /** A pattern that cannot change, so that it is known by its identity. */
  private record Constant(Object data, PullPattern parsed) {}

  /** By identity hash. A race only loses an entry. */
  private final @Nullable Constant[] constants = new Constant[CONSTANTS];

  /** Takes EDN text, lists and maps, or a pattern that is already parsed. */
  @SuppressWarnings("ReferenceEquality")
  PullPattern parse(Object pattern) {
    if (pattern instanceof String edn) {
      return remembered(parsed, edn, edn);
    }
    int slot = System.identityHashCode(pattern) & (CONSTANTS - 1);
    Constant known = constants[slot];
    if (known != null && known.data == pattern) {
      return known.parsed;
    }
    StringBuilder key = new StringBuilder(256);
    if (!spell(pattern, key, 0)) {
      return PullPattern.parse(pattern);
    }
    PullPattern result = remembered(spelled, key.toString(), pattern);
    if (isConstant(pattern)) {
      constants[slot] = new Constant(pattern, result);
    }
    return result;
  }

  /** Takes data that could be spelled. The JDK's copies return an unmodifiable argument itself. */
  @SuppressWarnings({"ReferenceEquality", "UndefinedEquals"})
  private static boolean isConstant(Object data) {
    return switch (data) {
      case List<?> items ->
          List.copyOf(items) == items && items.stream().allMatch(Patterns::isConstant);
      case Map<?, ?> map ->
          Map.copyOf(map) == map
              && map.keySet().stream().allMatch(Patterns::isConstant)
              && map.values().stream().allMatch(Patterns::isConstant);
      default -> true;
    };
  }

  /**
   * Writes a text that only equal data has, or returns false if it is not simple enough for that.
   */
  private static boolean spell(@Nullable Object data, StringBuilder key, int depth) {
    if (depth > MAX_SPELLED_DEPTH) {
      return false;
    }
    switch (data) {
      case String text -> key.append('"').append(text.length()).append(' ').append(text);
      case Keyword name ->
          key.append(':').append(name.text().length()).append(' ').append(name.text());
      case Long number -> key.append('#').append(number);
      case List<?> items -> {
        key.append('[');
        for (Object item : items) {
          if (!spell(item, key, depth + 1)) {
            return false;
          }
        }
        key.append(']');
      }
      case Map<?, ?> map -> {
        key.append('{');
        for (Map.Entry<?, ?> entry : map.entrySet()) {
          if (!spell(entry.getKey(), key, depth + 1) || !spell(entry.getValue(), key, depth + 1)) {
            return false;
          }
        }
        key.append('}');
      }
      case null, default -> {
        return false;
      }
    }
    return true;
  }

  private static PullPattern remembered(
      FifoCache<String, Known> cache, String key, Object pattern) {
    Known known = cache.get(key);
    if (known == null) {
      known = new Known(PullPattern.parse(pattern), key.length());
      cache.merge(key, known, (old, unused) -> old);
    }
    return known.pattern();
  }

  /** Not Caffeine's, which a peer that reads through relays would load for this alone. */
  private static FifoCache<String, Known> cache() {
    return new FifoCache<>(MAX_CHARACTERS, Known::characters, (key, known) -> {});
  }
}

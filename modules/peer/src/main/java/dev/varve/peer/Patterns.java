package dev.varve.peer;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.varve.db.PullPattern;

/** Parses pull patterns, remembering them because applications use a few again and again. */
final class Patterns {
  private static final int MAX_CHARACTERS = 1 << 20;

  private final Cache<String, PullPattern> parsed =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_CHARACTERS)
          .<String, PullPattern>weigher((text, _) -> text.length())
          .build();

  /** Takes EDN text, lists and maps, or a pattern that is already parsed. */
  PullPattern parse(Object pattern) {
    return pattern instanceof String edn
        ? parsed.get(edn, PullPattern::parse)
        : PullPattern.parse(pattern);
  }
}

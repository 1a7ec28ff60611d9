package dev.varve.datomic;

import dev.varve.model.Keyword;
import dev.varve.model.Symbol;
import dev.varve.model.ValueType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Seeded choices. */
final class Dice {
  private final Random random;

  Dice(long seed) {
    random = new Random(new SplittableRandom(seed).nextLong());
  }

  int below(int bound) {
    return random.nextInt(bound);
  }

  boolean percent(int chance) {
    return below(100) < chance;
  }

  /** Returns null if there is nothing to pick. */
  <T> T pick(List<T> items) {
    return items.isEmpty() ? null : items.get(below(items.size()));
  }

  <T> T pick(List<T> items, Predicate<T> wanted) {
    return pick(items.stream().filter(wanted).toList());
  }

  String oneOf(String... choices) {
    return pick(List.of(choices));
  }

  /** Returns from one to {@code most} things. */
  <T> List<T> several(int most, Supplier<T> next) {
    return Stream.generate(next)
        .limit(1L + below(most))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  <T> List<T> shuffled(Collection<T> items) {
    List<T> copy = new ArrayList<>(items);
    Collections.shuffle(copy, random);
    return copy;
  }

  /**
   * Draws from a small pool, so that values collide and joins find partners. The pools keep to
   * values that both sort and equate alike: {@link DifferencesTest} has the others.
   */
  Object value(ValueType type) {
    return switch (type) {
      case STRING ->
          oneOf(
              "",
              "a",
              "ab",
              "Ab",
              "hail",
              "hail damage",
              " roof ",
              "Zoë",
              "10",
              "7",
              "a,b,c",
              "雹",
              "say \"no\"");
      case KEYWORD -> Keyword.of(oneOf("s/open", "s/closed", "t/open", "t/a", "a", "closed"));
      case SYMBOL -> new Symbol(oneOf("alpha", "n/beta", "n/alpha", "beta"));
      case LONG -> (long) below(16) - 4;
      case BIGINT ->
          BigInteger.valueOf((below(8) - 3) * 2000L + 1000).shiftLeft(percent(20) ? 70 : 0);
      case BIGDEC -> BigDecimal.valueOf((below(17) - 4) * 25L, 2);
      case DOUBLE -> (below(17) - 4) / 4.0;
      case FLOAT -> (below(9) - 2) / 2f + 0.125f;
      case BOOLEAN -> percent(50);
      case INSTANT -> Instant.ofEpochMilli((below(12) - 2) * 123_456_789_123L);
      case UUID -> new UUID(below(8) * 0x1111_1111_1111_1111L, 7);
      case URI -> URI.create("urn:claim:" + below(6));
      case REF, TUPLE, BYTES, DATE -> throw new IllegalArgumentException("no pool of " + type);
    };
  }
}

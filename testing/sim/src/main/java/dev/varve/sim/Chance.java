package dev.varve.sim;

import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/** Random choices. */
final class Chance {
  private Chance() {}

  static <T> T among(RandomGenerator random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  static int among(RandomGenerator random, int... choices) {
    return choices[random.nextInt(choices.length)];
  }

  /** Returns a time below one of some limits, so that short and long ones both come up. */
  static Duration upTo(RandomGenerator random, int... limitsMs) {
    return Duration.ofNanos(random.nextLong(among(random, limitsMs) * 1_000_000L));
  }
}

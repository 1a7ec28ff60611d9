package dev.varve.sim;

import com.google.errorprone.annotations.FormatMethod;
import dev.varve.simhost.SimWorld;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the first broken invariant, and counts coverage. A check does not throw, because the code
 * around it might catch that: the step in which it failed does.
 */
final class Referee {
  private final SimWorld world;
  private final Map<String, Long> coverage = new TreeMap<>();
  private @Nullable Invariant broken;
  private String detail = "";

  Referee(SimWorld world) {
    this.world = world;
    world.afterEachStep(this::stopIfBroken);
  }

  @FormatMethod
  void require(Invariant invariant, boolean holds, String format, @Nullable Object... arguments) {
    if (!holds && broken == null) {
      broken = invariant;
      detail = "at " + world.elapsed().toMillis() + " ms, " + format.formatted(arguments);
    }
  }

  void stopIfBroken() {
    if (broken != null) {
      throw new AssertionError(broken + ": " + detail);
    }
  }

  void count(String what) {
    count(what, 1);
  }

  void count(String what, long times) {
    coverage.merge(what, times, Long::sum);
  }

  Outcome outcome(long seed) {
    return new Outcome(seed, broken, detail, world.traceHash(), coverage);
  }
}

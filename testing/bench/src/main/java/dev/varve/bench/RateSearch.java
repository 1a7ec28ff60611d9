package dev.varve.bench;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Finds the highest rate of reads that holds a p99 for whole claims. The rate only rises, by steps
 * on the same warm JVMs, since a system that has been overloaded may not be itself for a while.
 */
record RateSearch(double p99Ms) {
  private static final double RISE = 1.12;
  private static final int STEPS = 30;

  /** A stall can spoil a step or two, so the search ends only after so many misses in a row. */
  private static final int MISSES = 3;

  static List<Stage> steps(Stage first) {
    return IntStream.range(0, STEPS)
        .mapToObj(step -> first.lasting(first.seconds(), 1, Math.pow(RISE, step)))
        .toList();
  }

  /** Returns the highest step that held before the search was over. */
  Optional<Report.Stretch> best(List<Report.Stretch> steps) {
    return IntStream.range(0, steps.size())
        .filter(step -> holds(steps.get(step)) && !isOver(steps.subList(0, step)))
        .mapToObj(steps::get)
        .reduce((_, later) -> later);
  }

  boolean isOver(List<Report.Stretch> steps) {
    return IntStream.rangeClosed(MISSES, steps.size())
        .anyMatch(end -> steps.subList(end - MISSES, end).stream().noneMatch(this::holds));
  }

  /** Quick claims do not count if they are bought by refusing the other reads. */
  private boolean holds(Report.Stretch step) {
    Report.Waits claims = step.of(Measure.CLAIM);
    return claims.count() > 0
        && claims.p99Ms() <= p99Ms
        && Measure.READS.stream()
            .map(step::of)
            .allMatch(kind -> kind.failed() * 100 <= kind.count());
  }
}

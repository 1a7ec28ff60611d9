package dev.varve.bench.replay;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/** What some peers did and asked of storage, by second and by cause. Not thread-safe. */
public final class Traffic {
  /** A kind of read, or upkeep: following the log, manifests, filters and background scans. */
  public enum Cause {
    CLAIM,
    HISTORY,
    WORKLIST,
    TOTALS,
    PARTY,
    UPKEEP
  }

  public enum Count {
    READS,
    CPU_NS,
    /** Fetches that a read waited for, one after another. */
    ROUNDS,
    /** Reads with no such fetch. */
    HITS,
    /** Reads with two or more. */
    SLOW_READS,
    /** A fetch sends one to each storage node that it needs. */
    MESSAGES,
    /** A message has one for each range of a segment. */
    REQUESTS,
    BYTES
  }

  private record Cell(int second, Cause cause, Count count) {}

  private final Map<Cell, Long> cells = new HashMap<>();

  void add(int second, Cause cause, Count count, long amount) {
    cells.merge(new Cell(second, cause, count), amount, Long::sum);
  }

  void add(Traffic other) {
    other.cells.forEach((cell, amount) -> cells.merge(cell, amount, Long::sum));
  }

  /** Keeps the seconds from one up to, and not including, another. */
  public Traffic between(int fromSecond, int toSecond) {
    return during(second -> second >= fromSecond && second < toSecond);
  }

  public Traffic during(IntPredicate seconds) {
    return where(cell -> seconds.test(cell.second));
  }

  public Traffic of(Cause... causes) {
    return where(cell -> List.of(causes).contains(cell.cause));
  }

  public long total(Count count) {
    return where(cell -> cell.count == count).cells.values().stream().mapToLong(n -> n).sum();
  }

  public double perRead(Count count) {
    return (double) total(count) / total(Count.READS);
  }

  private Traffic where(Predicate<Cell> wanted) {
    Traffic part = new Traffic();
    part.cells.putAll(cells);
    part.cells.keySet().removeIf(wanted.negate());
    return part;
  }
}

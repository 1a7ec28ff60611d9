package dev.varve.faults.check;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The time from some moment until any new write that was sent after it is acknowledged. */
public record Stall(long fromNs, long toNs) {
  public Duration length() {
    return Duration.ofNanos(toNs - fromNs);
  }

  /**
   * Finds the stalls that are longer than a threshold. Of those that overlap, it keeps the longest.
   *
   * <p>Gaps between acknowledgments would flatter: one that arrives late, for a write that the old
   * writer saved, cuts a gap in two.
   */
  public static List<Stall> find(Stream<? extends Call> calls, Duration threshold) {
    Staircase shown = new Staircase();
    List<Call> fresh = new ArrayList<>();
    calls
        .filter(call -> call instanceof Call.Swap && call.shownT() > 0)
        .sorted(Comparator.comparingLong(Call::doneNs))
        .forEachOrdered(call -> {
          // A retry that gets its first reply again commits nothing.
          if (call.shownT() > shown.highestBefore(call.sentNs())) {
            fresh.add(call);
          }
          shown.add(call.doneNs(), call.shownT());
        });
    List<Stall> stalls = new ArrayList<>();
    Call latestSent = null;
    for (Call call : fresh) {
      if (latestSent == null || call.sentNs() > latestSent.sentNs()) {
        if (latestSent != null && call.doneNs() - latestSent.sentNs() > threshold.toNanos()) {
          keepLongest(stalls, new Stall(latestSent.sentNs(), call.doneNs()));
        }
        latestSent = call;
      }
    }
    return stalls;
  }

  private static void keepLongest(List<Stall> stalls, Stall next) {
    if (stalls.isEmpty() || stalls.getLast().toNs <= next.fromNs) {
      stalls.add(next);
    } else if (next.length().compareTo(stalls.getLast().length()) > 0) {
      stalls.set(stalls.size() - 1, next);
    }
  }
}

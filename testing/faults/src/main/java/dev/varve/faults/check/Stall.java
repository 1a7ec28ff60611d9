package dev.varve.faults.check;

import dev.varve.model.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The time from some moment until any new write that was sent after it is acknowledged. */
public record Stall(long fromNs, long toNs) {
  public Duration length() {
    return Duration.ofNanos(toNs - fromNs);
  }

  /**
   * Finds each peer's stalls that are longer than a threshold. Of those that overlap, it keeps the
   * longest.
   *
   * <p>Gaps between acknowledgments would flatter: one that arrives late, for a write that the old
   * writer saved, cuts a gap in two. So would an attempt that follows one of unknown outcome, since
   * it may only fetch that one's reply.
   */
  public static Map<String, List<Stall>> find(Stream<? extends Call> calls, Duration threshold) {
    List<Call.Swap> swaps =
        calls.filter(Call.Swap.class::isInstance).map(Call.Swap.class::cast).toList();
    Map<String, Long> openSinceNs = new HashMap<>();
    swaps.stream()
        .filter(swap -> swap.outcome().equals(new Outcome.Failed(ErrorCode.UNKNOWN_OUTCOME)))
        .forEach(swap -> openSinceNs.merge(swap.key(), swap.sentNs(), Math::min));
    Staircase shown = new Staircase();
    List<Call> fresh = new ArrayList<>();
    swaps.stream()
        .filter(call -> call.shownT() > 0)
        .sorted(Comparator.comparingLong(Call::doneNs))
        .forEachOrdered(call -> {
          // A retry that gets its first reply again commits nothing.
          if (call.shownT() > shown.highestBefore(call.sentNs())
              && call.sentNs() <= openSinceNs.getOrDefault(call.key(), Long.MAX_VALUE)) {
            fresh.add(call);
          }
          shown.add(call.doneNs(), call.shownT());
        });
    return fresh.stream()
        .collect(Collectors.groupingBy(Call::peer, TreeMap::new, Collectors.toList()))
        .entrySet()
        .stream()
        .collect(Collectors.toMap(Map.Entry::getKey, own -> between(own.getValue(), threshold)));
  }

  /** Returns, of any stalls that overlap, only the longest. */
  public static List<Stall> longestOf(Stream<Stall> stalls) {
    List<Stall> longest = new ArrayList<>();
    stalls
        .sorted(Comparator.comparingLong(Stall::fromNs))
        .forEachOrdered(stall -> keepLongest(longest, stall));
    return longest;
  }

  private static List<Stall> between(List<Call> fresh, Duration threshold) {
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

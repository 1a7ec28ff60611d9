package dev.varve.faults.check;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/** A stretch in which some peer acknowledged no write. */
public record Stall(long fromNs, long toNs) {
  public Duration length() {
    return Duration.ofNanos(toNs - fromNs);
  }

  /** Finds where the calls go without a new acknowledgment for longer than a threshold. */
  public static List<Stall> find(Stream<? extends Call> calls, Duration threshold) {
    List<Stall> stalls = new ArrayList<>();
    Iterator<? extends Call> saved =
        calls
            .filter(call -> call instanceof Call.Swap && call.shownT() > 0)
            .sorted(Comparator.comparingLong(Call::doneNs))
            .iterator();
    for (Call last = null; saved.hasNext(); ) {
      Call call = saved.next();
      // An old transaction that is acknowledged late, or again, does not show that writes work.
      if (last == null || call.shownT() > last.shownT()) {
        if (last != null && call.doneNs() - last.doneNs() > threshold.toNanos()) {
          stalls.add(new Stall(last.doneNs(), call.doneNs()));
        }
        last = call;
      }
    }
    return stalls;
  }
}

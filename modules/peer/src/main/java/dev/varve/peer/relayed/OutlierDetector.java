package dev.varve.peer.relayed;

import dev.varve.runtime.Deadline;
import dev.varve.runtime.Host;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Notices a relay that runs, but fails or sits on reads that others answer, such as one that cannot
 * reach storage. One such read only makes the next hedges come sooner. Several move the peer.
 * Thread-safe.
 */
final class OutlierDetector {
  private static final long MEMORY_NS = Duration.ofSeconds(5).toNanos();
  private static final int READS_TO_LEAVE = 3;

  private final Host host;
  private final Relays relays;
  private @Nullable RelayLink loser;
  private Deadline.@Nullable Call lastRead;
  private int reads;
  private long lostNs;
  private long allLostNs;

  OutlierDetector(Host host, Relays relays) {
    this.host = host;
    this.relays = relays;
    allLostNs = host.nowNs() - MEMORY_NS;
  }

  /** Notes that this thread's read was answered by another relay than the one first asked. */
  void lost(RelayLink asked, RelayLink answering) {
    if (asked == relays.inUse() && count(asked) >= READS_TO_LEAVE) {
      relays.replace(asked, answering);
    }
  }

  /** Notes that storage has answered a read before any relay did. That never moves the peer. */
  synchronized void allLost() {
    allLostNs = host.nowNs();
  }

  synchronized boolean hasLost(RelayLink link) {
    return link == loser && host.nowNs() - lostNs < MEMORY_NS;
  }

  synchronized boolean haveAllLost() {
    return host.nowNs() - allLostNs < MEMORY_NS;
  }

  private synchronized int count(RelayLink asked) {
    Deadline deadline = host.deadline();
    Deadline.Call read = deadline == null ? null : deadline.call();
    reads = !hasLost(asked) ? 1 : read != lastRead ? reads + 1 : reads;
    loser = asked;
    lastRead = read;
    lostNs = host.nowNs();
    return reads;
  }
}

package dev.varve.transactor.failover;

import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.tx.protocol.TxProtocol;
import dev.varve.tx.protocol.TxProtocol.Shortfall;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Moves the writing away from a writer that is behind its load, if a standby may do better. The
 * writer tells the standbys, and goes on until one fences it. Thread-safe.
 *
 * <p>Only a trial shows whether the machine or the load is at fault. So each transactor remembers
 * the rate at which it last fell behind, and takes the writing back only on new evidence. See
 * journal/slow-writer.md.
 */
public final class Handover {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
  private static final long MEMORY_NS = Duration.ofMinutes(10).toNanos();

  /** Long enough for a monitor to see it, though a standby takes over at once. */
  private static final long UNHEALTHY_NS = Duration.ofSeconds(15).toNanos();

  /** The pause after a handover, which doubles with each that follows soon. */
  private static final long FIRST_PAUSE_NS = Duration.ofSeconds(20).toNanos();

  /** Rates that differ by less than this factor count as equal. */
  private static final double CLEARLY = 1.5;

  private record Seen(Shortfall shortfall, long atNs) {}

  private final Host host;
  private final List<Cluster.Node> others;

  // Guarded by this.
  private @Nullable Seen own;
  private int calls;
  private long acceptedNs;
  private long pauseNs;

  public Handover(Host host, Cluster cluster) {
    this.host = host;
    this.others =
        cluster.nodes(Role.TRANSACTOR).stream()
            .filter(node -> !node.name().equals(host.name()))
            .toList();
    this.acceptedNs = host.nowNs();
    host.metrics().watch(this::trouble);
  }

  /** Tells the next standby in turn that this writer is behind. */
  public void offer(Shortfall shortfall) {
    int turn;
    synchronized (this) {
      own = new Seen(shortfall, host.nowNs());
      turn = calls++;
    }
    if (!others.isEmpty()) {
      Cluster.Node standby = others.get(turn % others.size());
      host.network().call(standby.address(), TxProtocol.BEHIND, shortfall, CALL_TIMEOUT);
    }
  }

  /** Decides whether this standby takes over from a writer that is behind. */
  public synchronized boolean accept(Shortfall writer) {
    Shortfall mine = ownWithin(MEMORY_NS);
    double better = CLEARLY * writer.rate();
    boolean promising =
        writer.bestRate() > better || (mine == null ? writer.waitsForLog() : mine.rate() > better);
    long sinceNs = host.nowNs() - acceptedNs;
    if (!promising || sinceNs < pauseNs) {
      return false;
    }
    acceptedNs = host.nowNs();
    boolean wasQuiet = sinceNs > pauseNs + MEMORY_NS;
    pauseNs = wasQuiet ? FIRST_PAUSE_NS : Math.clamp(2 * pauseNs, FIRST_PAUSE_NS, MEMORY_NS);
    return true;
  }

  private @Nullable String trouble() {
    Shortfall mine = ownWithin(UNHEALTHY_NS);
    return mine == null
        ? null
        : "as the writer it has fallen behind its load, at %d requests a second"
            .formatted(mine.rate());
  }

  private synchronized @Nullable Shortfall ownWithin(long ageNs) {
    return own != null && host.nowNs() - own.atNs < ageNs ? own.shortfall : null;
  }
}

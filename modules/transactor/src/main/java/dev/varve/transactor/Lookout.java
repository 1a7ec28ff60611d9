package dev.varve.transactor;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.storage.LogStore;
import dev.varve.storage.LogStore.Suspicion;
import dev.varve.tx.TxProtocol;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A standby's watch on the other transactors, for what storage cannot see: a writer that is gone,
 * that no peer can reach, or whose clock is far behind. It only advises storage, which decides when
 * a standby may try. Thread-safe.
 */
final class Lookout {
  private static final Logger LOG = LoggerFactory.getLogger(Lookout.class);
  private static final Duration HAIL_TIMEOUT = Duration.ofMillis(500);

  /** Dates settle this much late under such a writer. */
  private static final long MOST_CLOCK_LAG_MICROS = 2_000_000;

  /** A peer's complaint counts only if nobody else has committed for this long. */
  private static final long IDLE_NS = Duration.ofMillis(750).toNanos();

  /** Peers that each reach another transactor must not keep both from writing. */
  private static final long REVOKE_PACE_NS = Duration.ofSeconds(3).toNanos();

  private final Host host;
  private final LogStore log;
  private final List<Cluster.Node> others;

  // Guarded by this.
  private final Set<String> awaited = new TreeSet<>();
  private final Map<String, Long> revokedNs = new TreeMap<>();
  private long lastT;
  private long idleSinceNs;
  private long lookedNs;

  Lookout(Host host, Cluster cluster, LogStore log) {
    this.host = host;
    this.log = log;
    this.others =
        cluster.nodes(Role.TRANSACTOR).stream()
            .filter(node -> !node.name().equals(host.name()))
            .toList();
    this.idleSinceNs = host.nowNs();
    this.lookedNs = idleSinceNs;
  }

  /** Called often while standing by, with the last transaction known to have committed. */
  void look(long t) {
    List<Cluster.Node> due;
    synchronized (this) {
      long nowNs = host.nowNs();
      if (t != lastT || nowNs - lookedNs > IDLE_NS) {
        idleSinceNs = nowNs;
      }
      lastT = t;
      lookedNs = nowNs;
      due = others.stream().filter(node -> awaited.add(node.name())).toList();
    }
    due.forEach(this::hail);
  }

  CompletableFuture<Long> hailed(TxProtocol.Hail hail) {
    for (Cluster.Node other : others) {
      if (hail.unreachable().contains(other.name()) && isIdle()) {
        revoke(other.name(), Suspicion.UNREACHABLE);
      }
    }
    return CompletableFuture.completedFuture(host.wallMicros());
  }

  private void hail(Cluster.Node other) {
    long sentMicros = host.wallMicros();
    host.network()
        .call(other.address(), TxProtocol.HAIL, new TxProtocol.Hail(List.of()), HAIL_TIMEOUT)
        .whenComplete((theirMicros, failure) -> {
          synchronized (this) {
            awaited.remove(other.name());
          }
          if (failure == null) {
            if (Math.min(sentMicros, host.wallMicros()) - theirMicros > MOST_CLOCK_LAG_MICROS) {
              revoke(other.name(), Suspicion.SLOW_CLOCK);
            }
          } else if (VarveException.from(failure).code() == ErrorCode.UNAVAILABLE) {
            log.suspect(other.name(), Suspicion.GONE);
          }
        });
  }

  private synchronized boolean isIdle() {
    return lookedNs - idleSinceNs > IDLE_NS && host.nowNs() - lookedNs < IDLE_NS;
  }

  private void revoke(String writer, Suspicion suspicion) {
    synchronized (this) {
      Long last = revokedNs.get(writer);
      if (last != null && host.nowNs() - last < REVOKE_PACE_NS) {
        return;
      }
      revokedNs.put(writer, host.nowNs());
    }
    LOG.info("{} asks storage to end any lease of {}: {}", host.name(), writer, suspicion);
    log.suspect(writer, suspicion);
  }
}

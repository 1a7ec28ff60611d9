package dev.varve.peer.write;

import dev.varve.model.VarveException;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import dev.varve.tx.protocol.TxProtocol;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Finds the transactor that is writing, at a pace shared by all of a peer's requests. Thread-safe.
 *
 * <p>It also hails every transactor. That keeps a connection to each standby open for when it is
 * needed, and tells them of a writer that this peer cannot reach.
 */
final class WriterSearch {
  static final Duration PACE = Duration.ofMillis(50);
  private static final Duration PROBE_TIMEOUT = Duration.ofMillis(500);
  private static final Duration HAIL_PACE = Duration.ofMillis(250);
  private static final Duration IDLE_HAIL_PACE = Duration.ofSeconds(5);

  /** A transactor is unreachable after missing so many hails in a row that another answered. */
  private static final int MOST_MISSED = 3;

  /**
   * Who was last seen to be writing.
   *
   * @param number rises each time that a writer proves itself, even the same one
   */
  record Finding(Address writer, TxProtocol.Ticket ticket, long number) {
    Route route() {
      return new Route(writer, ticket.epoch());
    }
  }

  /** One spell of one writer. */
  record Route(Address writer, long epoch) {}

  private final Host host;
  private final List<Cluster.Node> transactors;
  private final Runnable onFound;
  private volatile Finding finding;
  private volatile long hailedNs;

  // Guarded by this.
  private final Map<String, Integer> missed = new TreeMap<>();
  private boolean doubted;
  private long nextSearchNs;

  /** Takes what to do, with no lock held, when the finding may have a new route. */
  WriterSearch(Host host, Cluster cluster, Runnable onFound) {
    this.onFound = onFound;
    this.host = host;
    this.transactors = cluster.nodes(Role.TRANSACTOR);
    if (transactors.isEmpty()) {
      throw VarveException.invalid("the cluster lists no transactor");
    }
    this.finding = new Finding(transactors.getFirst().address(), TxProtocol.Ticket.NONE, 0);
    this.nextSearchNs = host.nowNs();
    this.hailedNs = host.nowNs() - IDLE_HAIL_PACE.toNanos();
  }

  Finding finding() {
    return finding;
  }

  /** Notes that the supposed writer turned a request away, so that it too must prove itself. */
  synchronized void doubt(Finding refuted) {
    doubted |= refuted.number() == finding.number();
  }

  /** Takes the ticket from a writer's answer, unless another writer has been found since. */
  synchronized void renew(Finding asked, TxProtocol.Ticket ticket) {
    if (asked.route().equals(finding.route())) {
      finding = new Finding(finding.writer(), ticket, finding.number());
    }
  }

  synchronized boolean isDoubted() {
    return doubted;
  }

  void keepInTouch() {
    hailAfter(IDLE_HAIL_PACE);
  }

  /** Asks the transactors to prove that they are writing. */
  void search() {
    Address trusted;
    synchronized (this) {
      if (host.nowNs() - nextSearchNs < 0) {
        return;
      }
      nextSearchNs = host.nowNs() + PACE.toNanos();
      trusted = doubted ? null : finding.writer();
    }
    for (Cluster.Node candidate : transactors) {
      if (!candidate.address().equals(trusted)) {
        host.network()
            .call(candidate.address(), TxProtocol.TICKET, Unit.UNIT, PROBE_TIMEOUT)
            .thenAccept(ticket -> found(candidate.address(), ticket));
      }
    }
    hailAfter(HAIL_PACE);
  }

  private void found(Address writer, TxProtocol.Ticket ticket) {
    synchronized (this) {
      finding = new Finding(writer, ticket, finding.number() + 1);
      doubted = false;
    }
    onFound.run();
  }

  private void hailAfter(Duration pause) {
    if (transactors.size() == 1 || host.nowNs() - hailedNs < pause.toNanos()) {
      return;
    }
    TxProtocol.Hail hail;
    synchronized (this) {
      long sinceNs = host.nowNs() - hailedNs;
      if (sinceNs < pause.toNanos()) {
        return;
      }
      if (sinceNs >= IDLE_HAIL_PACE.toNanos()) {
        missed.clear();
      }
      hailedNs = host.nowNs();
      hail =
          new TxProtocol.Hail(
              missed.keySet().stream()
                  .filter(name -> missed.getOrDefault(name, 0) >= MOST_MISSED)
                  .toList());
    }
    Map<String, CompletableFuture<Long>> calls = new TreeMap<>();
    for (Cluster.Node node : transactors) {
      calls.put(
          node.name(), host.network().call(node.address(), TxProtocol.HAIL, hail, PROBE_TIMEOUT));
    }
    Unit.all(calls.values()).whenComplete((unused, unused2) -> count(calls));
  }

  private synchronized void count(Map<String, CompletableFuture<Long>> calls) {
    if (!calls.values().stream().allMatch(CompletableFuture::isCompletedExceptionally)) {
      calls.forEach((name, call) ->
          missed.put(name, call.isCompletedExceptionally() ? missed.getOrDefault(name, 0) + 1 : 0));
    }
  }
}

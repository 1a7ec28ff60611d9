package dev.varve.feed;

import dev.varve.db.HistorySource;
import dev.varve.db.Parcel;
import dev.varve.index.root.StoredDatabase;
import dev.varve.index.run.Holding;
import dev.varve.index.run.Listing;
import dev.varve.index.run.Runs;
import dev.varve.model.Batch;
import dev.varve.model.Datom;
import dev.varve.model.ErrorCode;
import dev.varve.model.Position;
import dev.varve.model.Schema;
import dev.varve.model.VarveException;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.Rpc;
import dev.varve.runtime.Unit;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Storage as a peer sees it when a relay runs on its machine: the short reads of its runs go
 * through that relay. One message then stands for those to every keeper, and the machine's peers
 * share what they fetch. Whatever the relay fails to answer is read from storage. Thread-safe.
 */
public final class LocalRelay implements StoredDatabase, HistorySource {
  private static final Logger LOG = LoggerFactory.getLogger(LocalRelay.class);

  /** How many times longer than a silent relay a busy one is waited for. */
  private static final int BUSY_PATIENCES = 20;

  private final Host host;
  private final Address address;
  private final StoredDatabase stored;
  private final Duration patience;
  private final LongAdder relayed;
  private final LongAdder failures;

  /** While the relay is shunned, it is probed beside the reads, so that none waits to find out. */
  private volatile boolean shunned;

  private final AtomicLong nextProbeNs;

  private LocalRelay(Host host, Address address, StoredDatabase stored, Duration patience) {
    this.host = host;
    this.address = address;
    this.stored = stored;
    this.patience = patience;
    this.relayed = host.metrics().counter("relayed_reads", "Batches of reads sent to a relay");
    this.failures =
        host.metrics().counter("relayed_read_failures", "Of those, the ones made again on storage");
    this.nextProbeNs = new AtomicLong(host.nowNs());
  }

  /** Finds the relay on this machine. It would only add a hop if all of storage were here too. */
  public static Optional<Address> find(Host host, Cluster cluster) {
    if (cluster.nodes(Role.STORAGE).stream()
        .map(Cluster.Node::address)
        .allMatch(host.network()::isLocal)) {
      return Optional.empty();
    }
    return cluster.nodes(Role.RELAY).stream()
        .map(Cluster.Node::address)
        .filter(host.network()::isLocal)
        .findFirst();
  }

  /** Reads through a relay, wherever it is. */
  public static LocalRelay at(Address relay, StoredDatabase stored, Host host, FeedConfig config) {
    return new LocalRelay(host, relay, stored, config.patience());
  }

  @Override
  public CompletableFuture<Opened> newest() {
    return stored
        .newest()
        .thenApply(opened -> new Opened(opened.root(), new Relayed(opened.runs())));
  }

  @Override
  public CompletableFuture<Position> indexed() {
    return stored.indexed();
  }

  @Override
  public CompletableFuture<Batch> log(long afterT, int maxBytes) {
    return stored.log(afterT, maxBytes);
  }

  @Override
  public CompletableFuture<Parcel> histories(Parcel.Order order) {
    return ask(
        RunsProtocol.HISTORIES, order, () -> CompletableFuture.completedFuture(Parcel.EMPTY));
  }

  private <Q, R> CompletableFuture<R> ask(
      Rpc<Q, R> rpc, Q request, Supplier<CompletableFuture<R>> direct) {
    if (shunned) {
      probe();
      return direct.get();
    }
    relayed.increment();
    return call(rpc, request, patience)
        .exceptionallyCompose(failure ->
            isOnlyBusy(VarveException.from(failure))
                .thenCompose(busy ->
                    busy
                        ? call(rpc, request, patience.multipliedBy(BUSY_PATIENCES))
                        : CompletableFuture.failedFuture(failure)))
        .exceptionallyCompose(failure -> {
          LOG.debug(
              "Reading past the relay at {}: {}",
              address,
              VarveException.from(failure).getMessage());
          failures.increment();
          return host.spawn(direct::get).thenCompose(read -> read);
        });
  }

  private <Q, R> CompletableFuture<R> call(Rpc<Q, R> rpc, Q request, Duration timeout) {
    return host.network().call(address, rpc, request, timeout);
  }

  /**
   * Tells whether a relay that has failed a call is worth waiting for, and shuns one that is gone.
   * A relay is mostly slow because storage or the machine is, and each of its peers reading for
   * itself would make both slower still.
   */
  private CompletableFuture<Boolean> isOnlyBusy(VarveException failure) {
    boolean slow =
        failure.code() == ErrorCode.UNKNOWN_OUTCOME || failure.code() == ErrorCode.OVERLOADED;
    if (!slow && failure.code() != ErrorCode.UNAVAILABLE) {
      return CompletableFuture.completedFuture(false);
    }
    return call(RunsProtocol.PROBE, Unit.UNIT, patience.dividedBy(2))
        .handle((_, silence) -> {
          shunned = silence != null;
          return slow && silence == null;
        });
  }

  private void probe() {
    long dueNs = nextProbeNs.get();
    long nowNs = host.nowNs();
    if (nowNs - dueNs >= 0 && nextProbeNs.compareAndSet(dueNs, nowNs + patience.toNanos())) {
      call(RunsProtocol.PROBE, Unit.UNIT, patience).thenRun(() -> shunned = false);
    }
  }

  /** Long scans, and all that a manifest can answer, stay with the peer's own runs. */
  private final class Relayed implements Runs {
    private final Runs own;

    Relayed(Runs own) {
      this.own = own;
    }

    @Override
    public CompletableFuture<List<Fetched>> fetch(List<Read> reads, int maxDatoms) {
      return ask(
              RunsProtocol.FETCH,
              new RunsProtocol.Fetch(reads, maxDatoms),
              () -> own.fetch(reads, maxDatoms).thenApply(RunsProtocol.Reply::new))
          .thenApply(RunsProtocol.Reply::results);
    }

    @Override
    public CompletableFuture<List<Datom>> latest(List<Seek> seeks, long upToT) {
      return ask(
              RunsProtocol.LATEST,
              new RunsProtocol.Latest(seeks, upToT),
              () -> own.latest(seeks, upToT).thenApply(RunsProtocol.Datoms::new))
          .thenApply(RunsProtocol.Datoms::datoms);
    }

    @Override
    public boolean makesLists() {
      return !shunned;
    }

    @Override
    public CompletableFuture<Listing.Found> list(Listing listing) {
      return ask(RunsProtocol.LIST, listing, () -> own.list(listing));
    }

    @Override
    public CompletableFuture<Long> tAt(long instantMicros) {
      return ask(
          RunsProtocol.DATE,
          new RunsProtocol.Date(instantMicros, indexedT()),
          () -> own.tAt(instantMicros));
    }

    @Override
    public long indexedT() {
      return own.indexedT();
    }

    @Override
    public Schema schema() {
      return own.schema();
    }

    @Override
    public long lastFamily() {
      return own.lastFamily();
    }

    @Override
    public boolean mayHoldFamily(long family, long afterT, long upToT) {
      return own.mayHoldFamily(family, afterT, upToT);
    }

    @Override
    public boolean mayHoldValue(int a, Object value, long afterT, long upToT) {
      return own.mayHoldValue(a, value, afterT, upToT);
    }

    @Override
    public long reachBack(long e, int a, long upToT, int runs) {
      return own.reachBack(e, a, upToT, runs);
    }

    @Override
    public boolean mayHoldField(long e, int a, long afterT, long upToT) {
      return own.mayHoldField(e, a, afterT, upToT);
    }

    @Override
    public CompletableFuture<List<Holding>> holdings(Read read, boolean byEra) {
      return own.holdings(read, byEra);
    }

    @Override
    public long holdingsCost(Read read) {
      return own.holdingsCost(read);
    }

    @Override
    public Iterator<Datom> scan(Read read) {
      return own.scan(read);
    }

    @Override
    public CompletableFuture<List<Datom>> last(long e, int a, long upToT) {
      return own.last(e, a, upToT);
    }

    @Override
    public long estimate(Read read) {
      return own.estimate(read);
    }
  }
}

package dev.varve.feed;

import dev.varve.db.HistorySource;
import dev.varve.db.Parcel;
import dev.varve.index.root.StoredDatabase;
import dev.varve.index.run.Holding;
import dev.varve.index.run.Listing;
import dev.varve.index.run.Runs;
import dev.varve.model.Batch;
import dev.varve.model.Datom;
import dev.varve.model.Position;
import dev.varve.model.Schema;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Storage as a peer sees it when a relay runs on its machine: the short reads of its runs go
 * through that relay. One message then stands for those to every keeper, and the machine's peers
 * share what they fetch. Whatever the relay fails to answer is read from storage. Thread-safe.
 */
public final class LocalRelay implements StoredDatabase, HistorySource {
  private final RelayLink link;
  private final StoredDatabase stored;

  private LocalRelay(RelayLink link, StoredDatabase stored) {
    this.link = link;
    this.stored = stored;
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
    return new LocalRelay(new RelayLink(host, relay, config.patience()), stored);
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
    return link.ask(
        RunsProtocol.HISTORIES, order, () -> CompletableFuture.completedFuture(Parcel.EMPTY));
  }

  /** Long scans, and all that a manifest can answer, stay with the peer's own runs. */
  private final class Relayed implements Runs {
    private final Runs own;

    Relayed(Runs own) {
      this.own = own;
    }

    @Override
    public CompletableFuture<List<Fetched>> fetch(List<Read> reads, int maxDatoms) {
      return link.ask(
          RunsProtocol.FETCH,
          new RunsProtocol.Fetch(reads, maxDatoms),
          () -> own.fetch(reads, maxDatoms));
    }

    @Override
    public CompletableFuture<List<Datom>> latest(List<Seek> seeks, long upToT) {
      return link.ask(
              RunsProtocol.LATEST,
              new RunsProtocol.Latest(seeks, upToT),
              () -> own.latest(seeks, upToT).thenApply(RunsProtocol.Datoms::new))
          .thenApply(RunsProtocol.Datoms::datoms);
    }

    @Override
    public boolean makesLists() {
      return !link.isShunned();
    }

    @Override
    public CompletableFuture<Listing.Found> list(Listing listing) {
      return link.ask(RunsProtocol.LIST, listing, () -> own.list(listing));
    }

    @Override
    public CompletableFuture<Long> tAt(long instantMicros) {
      return link.ask(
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

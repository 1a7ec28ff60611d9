package dev.varve.peer;

import dev.varve.api.Basis;
import dev.varve.api.Bookmark;
import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.api.Export;
import dev.varve.api.ExportRequest;
import dev.varve.api.Import;
import dev.varve.api.PeerStatus;
import dev.varve.api.Sender;
import dev.varve.api.Subscription;
import dev.varve.api.Transaction;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.TxRequest;
import dev.varve.model.TxResult;
import dev.varve.model.merkle.Checkpoint;
import dev.varve.runtime.Era;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An application's connection, which outlasts a recovery. Its peer is then closed with all that it
 * holds, and the next call starts another.
 */
final class LastingConnection implements Connection {
  private record Life(Era era, Connection peer) {}

  private final Function<Era, Connection> start;
  private volatile Life life;
  private volatile boolean closed;

  /** Takes a way to start a peer, which fails or closes when its era passes. */
  LastingConnection(Function<Era, Connection> start) {
    this.start = start;
    this.life = begin(Era.first());
  }

  private Life begin(Era era) {
    try {
      return new Life(era, start.apply(era));
    } catch (RuntimeException e) {
      if (!era.hasPassed()) {
        throw e;
      }
      return begin(era.next().join());
    }
  }

  private Connection peer() {
    return life.era.hasPassed() ? renewed() : life.peer;
  }

  private synchronized Connection renewed() {
    while (!closed && life.era.hasPassed()) {
      life = begin(life.era.next().join());
    }
    if (closed) {
      life.peer.close();
    }
    return life.peer;
  }

  @Override
  public DatabaseInfo info() {
    return peer().info();
  }

  @Override
  public Database db() {
    return peer().db();
  }

  @Override
  public Database db(Basis basis) {
    return peer().db(basis);
  }

  @Override
  public CompletableFuture<TxResult> transactFor(
      Sender sender, TxRequest request, Duration timeout) {
    return peer().transactFor(sender, request, timeout);
  }

  @Override
  public TxResult transact(TxRequest request) {
    return peer().transact(request);
  }

  @Override
  public TxResult transact(String edn) {
    return peer().transact(edn);
  }

  @Override
  public Import.Progress importAll(Import job) {
    return peer().importAll(job);
  }

  @Override
  public Iterable<Transaction> log(@Nullable UUID database, long fromT, long toT) {
    return peer().log(database, fromT, toT);
  }

  @Override
  public Subscription subscribe(Bookmark after, Consumer<Transaction> listener) {
    return peer().subscribe(after, listener);
  }

  @Override
  public Subscription subscribe(long afterT, Consumer<Transaction> listener) {
    return peer().subscribe(afterT, listener);
  }

  @Override
  public Checkpoint checkpoint(Basis basis) {
    return peer().checkpoint(basis);
  }

  @Override
  public Export export(Basis basis, ExportRequest request) {
    return peer().export(basis, request);
  }

  @Override
  public PeerStatus status() {
    return life.peer.status();
  }

  @Override
  public Map<String, Double> metrics() {
    return life.peer.metrics();
  }

  @Override
  public String metricsText() {
    return life.peer.metricsText();
  }

  @Override
  public void close() {
    closed = true;
    life.peer.close();
  }
}

package dev.varve.api;

import dev.varve.model.DatabaseInfo;
import dev.varve.model.TxRequest;
import dev.varve.model.TxResult;
import dev.varve.model.Viewer;
import dev.varve.model.merkle.Checkpoint;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A peer: one application's link to one database, with its caches. Thread-safe, and meant to live
 * as long as the application. Failures are {@link dev.varve.model.VarveException}s.
 *
 * <p>After a restore or a recovery, a call fails with {@code LOST_HISTORY} unless it or the
 * connection's settings name the database, or it only reads as of the earliest fork or before.
 */
public interface Connection extends AutoCloseable {
  /** Returns the identity of the database. */
  DatabaseInfo info();

  /**
   * Returns a view of this connection that reads and writes with one user's rights, and records
   * that user in the author of each write. It is cheap to make. Closing it does nothing.
   */
  Connection as(Viewer viewer);

  /**
   * Returns a number that this connection has given, such as a write's, in the form to keep.
   *
   * @throws dev.varve.model.VarveException {@code LOST_HISTORY} if it lies past a fork, and this
   *     connection has not named the database
   */
  Bookmark bookmark(long t);

  /**
   * Returns the database at this peer's newest basis, which includes this connection's acknowledged
   * writes. It waits if the last of them has yet to come down the feed. A peer that has been idle
   * first asks its relay for the news, and waits at most 30 ms for that.
   */
  Database db();

  /**
   * Returns the database at a basis, waiting for this peer to reach it.
   *
   * @throws dev.varve.model.VarveException {@code NOT_READY} if the basis was not reached or its
   *     date was not settled in time, {@code UNAVAILABLE} if it needs a writer and none answered,
   *     {@code LOST_HISTORY} if it lies past a restore
   */
  Database db(Basis basis);

  /**
   * Commits a transaction. One without a key gets a fresh one, and is sent again across a failover
   * until time is up. When the future succeeds the transaction is saved, and {@link #db()} on this
   * connection includes it. Callbacks on the future must not block.
   *
   * <p>After {@code UNKNOWN_OUTCOME} the transaction may have been saved: send it again with its
   * key. After any other failure this call saved nothing. After a {@code CONFLICT}, no earlier call
   * with the key can be saved either.
   *
   * @param onBehalfOf the client that this process authenticated, recorded as part of the author
   */
  default CompletableFuture<TxResult> transactAsync(
      TxRequest request, @Nullable String onBehalfOf, Duration timeout) {
    return transactFor(new Sender(onBehalfOf, null, null, Duration.ZERO), request, timeout);
  }

  /**
   * As {@link #transactAsync(TxRequest, String, Duration)}, with all that is known of its sender.
   */
  CompletableFuture<TxResult> transactFor(Sender sender, TxRequest request, Duration timeout);

  /**
   * As {@link #transactAsync(TxRequest, String, Duration)}, with the right to change existing
   * attributes and checks. Without it, such a change is {@code FORBIDDEN} to a peer's credentials.
   *
   * @param adminToken the secret of a token with the admin role, which the transactor checks
   */
  default CompletableFuture<TxResult> transactAsAdmin(
      TxRequest request, @Nullable String onBehalfOf, String adminToken, Duration timeout) {
    return transactFor(new Sender(onBehalfOf, adminToken, null, Duration.ZERO), request, timeout);
  }

  /** As {@link #transactAsync(TxRequest, String, Duration)}, with the default timeout. */
  default CompletableFuture<TxResult> transactAsync(TxRequest request) {
    return transactAsync(request, null, Basis.DEFAULT_TIMEOUT);
  }

  /**
   * Commits a transaction and waits for it. See {@link #transactAsync(TxRequest, String,
   * Duration)}. An interrupt ends the call as its timeout would, and the thread stays interrupted.
   */
  TxResult transact(TxRequest request);

  /** Commits operations written as Java lists and maps. */
  default TxResult transact(List<?> data) {
    return transact(TxRequest.of(data));
  }

  /** Commits operations written as EDN. */
  TxResult transact(String edn);

  /**
   * Commits many transactions in order, far faster than one call each could, and blocks until all
   * are saved. It carries on across failovers. Running it again after any crash saves exactly those
   * that are missing. From then on {@link #db()} includes them.
   *
   * @throws dev.varve.model.VarveException the refusal of the first bad transaction, with its
   *     place. None after it is saved. Those before it are, unless it was found by the check that
   *     comes first
   */
  Import.Progress importAll(Import job);

  /**
   * Starts an import of transactions that come over time, and are saved as they come. Nothing
   * checks whether a later one is already saved.
   *
   * @param name makes no keys: a transaction without one of its own is {@code INVALID}
   */
  ImportWriter openImport(String name);

  /**
   * Streams the transactions from one number to another, both included. It waits for this peer to
   * reach {@code toT}, and the transaction before {@code fromT}. The iterator blocks while it
   * fetches.
   *
   * @param toT the last transaction, or {@link Long#MAX_VALUE} for this peer's newest basis
   * @throws dev.varve.model.VarveException {@code NOT_READY} if those were not reached in time
   */
  default Iterable<Transaction> log(long fromT, long toT) {
    return log(null, fromT, toT);
  }

  /**
   * As {@link #log(long, long)}, saying which database the numbers come from.
   *
   * @throws dev.varve.model.VarveException {@code LOST_HISTORY} if a restore may have lost {@code
   *     toT}, or the transaction before {@code fromT}
   */
  Iterable<Transaction> log(@Nullable UUID database, long fromT, long toT);

  /**
   * Gives a listener every transaction after one, once each and in order, on a thread of its own,
   * until the subscription is closed or the listener throws. A slow listener holds up nobody else.
   *
   * @throws dev.varve.model.VarveException {@code LOST_HISTORY} if a restore has lost that one
   */
  Subscription subscribe(Bookmark after, Consumer<Transaction> listener);

  /** As {@link #subscribe(Bookmark, Consumer)}, with a number of this connection's database. */
  Subscription subscribe(long afterT, Consumer<Transaction> listener);

  /** Returns the signed checkpoint of the log up to a basis. It needs an indexer, active or not. */
  Checkpoint checkpoint(Basis basis);

  /** Returns evidence about the log up to a basis, under that basis's checkpoint. */
  Export export(Basis basis, ExportRequest request);

  /** Returns how far this peer has got. */
  PeerStatus status();

  /** Returns this peer's counters and gauges as they are now, by their names in Prometheus. */
  Map<String, Double> metrics();

  /** Returns all of this peer's metrics, with its histograms, in Prometheus's text format. */
  String metricsText();

  /** Fails every write that is unanswered, with {@code UNKNOWN_OUTCOME} if it may be saved. */
  @Override
  void close();
}

package dev.varve.peer;

import dev.varve.api.Export;
import dev.varve.api.ExportRequest;
import dev.varve.db.Db;
import dev.varve.db.PastHolders;
import dev.varve.index.root.TreeReader;
import dev.varve.model.Coercion;
import dev.varve.model.ErrorCode;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import dev.varve.model.VarveException;
import dev.varve.model.merkle.Checkpoint;
import dev.varve.model.merkle.Hash;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.Rpc;
import dev.varve.runtime.Unit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/** Gathers checkpoints and exports from the notaries. Its methods block. */
final class Exports {
  private static final int MAX_AT_ONCE = 2;

  private static final Duration HEDGE = Duration.ofMillis(500);

  /** Refusals that no other notary may overrule. */
  private static final Set<ErrorCode> FINAL = Set.of(ErrorCode.TOO_LARGE, ErrorCode.CORRUPT);

  private final Host host;
  private final List<Cluster.Node> notaries;
  private final LazyStorage stored;
  private final Semaphore slots = new Semaphore(MAX_AT_ONCE);

  Exports(Host host, Cluster cluster, LazyStorage stored) {
    this.host = host;
    this.notaries = cluster.nodes(Role.INDEXER);
    this.stored = stored;
  }

  Checkpoint checkpoint(long t) {
    return ask(NotaryProtocol.SIGN, t, NotaryProtocol.SIGN_TIMEOUT, "a checkpoint");
  }

  private TreeReader tree() {
    return new TreeReader(host, stored.reader());
  }

  /** Asks the next notary as soon as the one before has refused, or has been slow. */
  private <Q, R> R ask(Rpc<Q, R> rpc, Q request, Duration timeout, String what) {
    long startLeftNs = host.timeLeftNs();
    CompletableFuture<R> first = new CompletableFuture<>();
    List<CompletableFuture<R>> calls = new ArrayList<>();
    for (int i = 0; i < notaries.size() && !first.isDone(); i++) {
      calls.add(
          host.network()
              .call(notaries.get(i).address(), rpc, request, beforeDeadline(timeout))
              .whenComplete((reply, failure) -> {
                if (failure == null) {
                  first.complete(reply);
                } else if (FINAL.contains(VarveException.from(failure).code())) {
                  first.completeExceptionally(failure);
                }
              }));
      host.awaitAtMost(HEDGE, CompletableFuture.anyOf(first, calls.getLast()));
    }
    host.await(CompletableFuture.anyOf(first, Unit.all(calls).exceptionally(unused -> Unit.UNIT)));
    if (!first.isDone()) {
      List<VarveException> causes =
          calls.stream().map(call -> VarveException.from(call.exceptionNow())).toList();
      boolean late = host.timeLeftNs() < startLeftNs / 10;
      throw new VarveException(
          late ? ErrorCode.TIMEOUT : ErrorCode.UNAVAILABLE,
          "no indexer signed "
              + what
              + ": "
              + causes.stream().map(VarveException::getMessage).toList());
    }
    return host.await(first);
  }

  /** Leaves the caller time to say which notaries were silent. */
  private Duration beforeDeadline(Duration timeout) {
    return Duration.ofNanos(Math.clamp(host.timeLeftNs() / 20 * 19, 0, timeout.toNanos()));
  }

  Hash root(long size) {
    return tree().root(size);
  }

  Export export(Db db, ExportRequest request) {
    if (!slots.tryAcquire()) {
      throw new VarveException(
          ErrorCode.OVERLOADED,
          "this peer is making " + MAX_AT_ONCE + " exports already: try again");
    }
    try {
      return gather(db, request);
    } finally {
      slots.release();
    }
  }

  private Export gather(Db db, ExportRequest request) {
    Long since = request.since();
    if (since != null && (since < 0 || since > db.t())) {
      throw VarveException.invalid("since must be from 0 to the export's t, " + db.t());
    }
    Long entity = request.entity() == null ? null : subject(db, request.entity());
    for (long t : request.transactions()) {
      if (t < 1 || t > db.t()) {
        throw VarveException.invalid("there is no transaction " + t + " as of t = " + db.t());
      }
    }
    NotaryProtocol.Wanted wanted =
        new NotaryProtocol.Wanted(db.t(), entity, request.transactions());
    Export signed = ask(NotaryProtocol.EXPORT, wanted, NotaryProtocol.EXPORT_TIMEOUT, "the export");
    return new Export(
        signed.checkpoint(),
        entity,
        signed.transactions(),
        since == null ? null : new Export.Consistency(since, tree().consistency(since, db.t())),
        signed.attestation());
  }

  private static long subject(Db db, Object entity) {
    long e = PastHolders.only(db, entity);
    if (e == Ids.NONE || !db.history(Scan.entity(e, Scan.ANY), 0).hasNext()) {
      throw VarveException.invalid(
          Coercion.describe(entity) + " has no history as of t = " + db.t());
    }
    return e;
  }
}

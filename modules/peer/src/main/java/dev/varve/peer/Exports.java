package dev.varve.peer;

import dev.varve.api.Export;
import dev.varve.api.ExportRequest;
import dev.varve.db.Changes;
import dev.varve.db.Db;
import dev.varve.index.root.StoredReader;
import dev.varve.index.root.TreeReader;
import dev.varve.model.BuiltIns;
import dev.varve.model.Coercion;
import dev.varve.model.Datom;
import dev.varve.model.ErrorCode;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import dev.varve.model.VarveException;
import dev.varve.model.merkle.Checkpoint;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;

/** Gathers checkpoints from the notaries, and proofs from storage. Its methods block. */
final class Exports {
  private static final int MAX_TRANSACTIONS = 10_000;
  private static final long MAX_FRAME_BYTES = 34 << 20;
  private static final int MAX_AT_ONCE = 2;
  private static final int PAGE_ROWS = 100_000;
  private static final Duration SIGN_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration HEDGE = Duration.ofMillis(500);

  private final Host host;
  private final List<Cluster.Node> notaries;
  private final TreeReader tree;
  private final Semaphore slots = new Semaphore(MAX_AT_ONCE);

  Exports(Host host, Cluster cluster, StoredReader stored) {
    this.host = host;
    this.notaries = cluster.nodes(Role.INDEXER);
    this.tree = new TreeReader(host, stored);
  }

  /** Asks the next notary as soon as the one before has refused, or has been slow. */
  Checkpoint checkpoint(long t) {
    CompletableFuture<Checkpoint> first = new CompletableFuture<>();
    List<CompletableFuture<Boolean>> calls = new ArrayList<>();
    for (int i = 0; i < notaries.size() && !first.isDone(); i++) {
      calls.add(
          host.network()
              .call(notaries.get(i).address(), NotaryProtocol.SIGN, t, SIGN_TIMEOUT)
              .thenApply(first::complete));
      host.await(
          CompletableFuture.anyOf(calls.getLast().exceptionally(_ -> false), host.delay(HEDGE)));
    }
    host.await(CompletableFuture.anyOf(first, Unit.all(calls).exceptionally(_ -> Unit.UNIT)));
    if (!first.isDone()) {
      List<VarveException> causes =
          calls.stream().map(call -> VarveException.from(call.exceptionNow())).toList();
      throw new VarveException(
          causes.stream().anyMatch(e -> e.code() == ErrorCode.CORRUPT)
              ? ErrorCode.CORRUPT
              : ErrorCode.UNAVAILABLE,
          "no indexer signed a checkpoint: "
              + causes.stream().map(VarveException::getMessage).toList());
    }
    return first.resultNow();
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
    Checkpoint checkpoint = checkpoint(db.t());
    List<TreeReader.Proven> proven =
        entity == null
            ? whole(db, request.transactions())
            : tree.inclusions(history(db, entity), db.t(), MAX_FRAME_BYTES);
    return new Export(
        checkpoint,
        entity,
        proven.stream().map(one -> new Export.Inclusion(one.frame(), one.proof())).toList(),
        since == null ? null : new Export.Consistency(since, tree.consistency(since, db.t())));
  }

  /** Every fact of these will be shown, so whatever names an attribute must have its own named. */
  private List<TreeReader.Proven> whole(Db db, List<Long> transactions) {
    NavigableSet<Long> ts = new TreeSet<>();
    for (long t : transactions) {
      if (t < 1 || t > db.t()) {
        throw VarveException.invalid("there is no transaction " + t + " as of t = " + db.t());
      }
      add(ts, t);
    }
    List<TreeReader.Proven> proven = List.of();
    while (proven.size() < ts.size()) {
      proven = tree.inclusions(ts, db.t(), MAX_FRAME_BYTES);
      addSchema(db, proven.stream().flatMap(one -> one.frame().datoms().stream()), ts);
    }
    return proven;
  }

  private static long subject(Db db, Object entity) {
    long e = Histories.subject(db, entity);
    if (e == Ids.NONE || !db.history(Scan.entity(e, Scan.ANY), 0).hasNext()) {
      throw VarveException.invalid(
          Coercion.describe(entity) + " has no history as of t = " + db.t());
    }
    return e;
  }

  private static NavigableSet<Long> history(Db db, long e) {
    NavigableSet<Long> ts = new TreeSet<>();
    for (Changes.Start start = Changes.Start.at(1); start != null; ) {
      Changes.Page page = Changes.history(db, e, Scan.ANY, true, start, PAGE_ROWS);
      page.datoms().forEach(datom -> add(ts, datom.t()));
      addSchema(db, page.datoms().stream(), ts);
      start = page.next();
    }
    return ts;
  }

  /** Adds the transactions that name these datoms' attributes, or make them components. */
  private static void addSchema(Db db, Stream<Datom> datoms, Set<Long> ts) {
    for (int a : datoms.map(Datom::a).distinct().toList()) {
      for (int shaping : new int[] {BuiltIns.IDENT, BuiltIns.IS_COMPONENT}) {
        db.history(Scan.entity(a, shaping), 0).forEachRemaining(datom -> add(ts, datom.t()));
      }
    }
  }

  private static void add(Set<Long> ts, long t) {
    if (ts.add(t) && ts.size() > MAX_TRANSACTIONS) {
      throw new VarveException(
          ErrorCode.TOO_LARGE, "an export holds at most " + MAX_TRANSACTIONS + " transactions");
    }
  }
}

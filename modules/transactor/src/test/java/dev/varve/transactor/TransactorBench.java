package dev.varve.transactor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.Db;
import dev.varve.db.DbConfig;
import dev.varve.db.LiveDb;
import dev.varve.db.TieredDb;
import dev.varve.index.root.Catalog;
import dev.varve.index.root.StoredReader;
import dev.varve.index.run.RunConfig;
import dev.varve.indexer.Indexer;
import dev.varve.indexer.IndexerConfig;
import dev.varve.memstore.MemoryLog;
import dev.varve.memstore.MemoryRefs;
import dev.varve.memstore.MemorySegments;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.Frame;
import dev.varve.model.Position;
import dev.varve.model.TxRequest;
import dev.varve.model.TxResult;
import dev.varve.model.text.Edn;
import dev.varve.oracle.load.Scale;
import dev.varve.oracle.load.StandardLoad;
import dev.varve.oracle.load.Tx;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import dev.varve.runtime.system.LocalNetwork;
import dev.varve.transactor.pipeline.TransactorConfig;
import dev.varve.tx.protocol.EncodedRequest;
import dev.varve.tx.protocol.TxProtocol;
import dev.varve.tx.rules.Plan;
import dev.varve.tx.rules.RecentChanges;
import dev.varve.tx.rules.Stamp;
import dev.varve.tx.rules.TxRules;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Times each stage on one thread, and then the whole pipeline with an indexer, over storage in
 * memory. It runs only when asked for: {@code bin/mvn -pl modules/transactor -am test
 * -Dtest=TransactorBench}, and prints to target/surefire-reports.
 */
class TransactorBench {
  private static final Address ADDRESS = new Address("transactor", 1);
  private static final int ROUNDS = 3;

  @Test
  void stages() {
    for (int round = 0; round < ROUNDS; round++) {
      stages("standard", standard(round, 90_000));
      stages("batches", batches(round));
    }
  }

  @Test
  void pipeline() throws InterruptedException {
    for (int round = 0; round < ROUNDS; round++) {
      pipeline("saturated", standard(round, 180_000), 1000, 0);
      pipeline("batches", batches(round), 8, 0);
      pipeline("3000/s", standard(round, 18_000), 1000, 3000);
    }
  }

  private static void stages(String name, List<TxRequest> requests) {
    try (Host host = new LocalNetwork().host("transactor", Role.TRANSACTOR, ADDRESS, null)) {
      LiveDb live = TieredDb.empty(host, DbConfig.defaults());
      TxRules rules = new TxRules();
      Position position = Position.start(false);
      RecentChanges recent = new RecentChanges(20);
      long[] ns = new long[5];
      for (TxRequest request : requests) {
        Db db = live.latest();
        long start = System.nanoTime();
        EncodedRequest encoded = EncodedRequest.of(request);
        start = lap(ns, 0, start);
        Plan plan = rules.plan(db, encoded);
        start = lap(ns, 1, start);
        host.await(db.prefetch(rules.firstReads(db, plan)));
        rules.rehearse(db, plan, recent);
        start = lap(ns, 2, start);

        Frame frame =
            rules.apply(db, plan, new Stamp("peer", position, host.wallMicros()), recent).frame();
        start = lap(ns, 3, start);
        live.append(frame);
        lap(ns, 4, start);
        position = new Position(frame.t(), frame.instantMicros(), false);
      }
      double facts = (double) live.noveltyDatoms();
      System.out.printf(
          "stages %s: %.0f facts/tx; ns/fact: encode %.0f, plan %.0f, warm %.0f, apply %.0f,"
              + " append %.0f; serial %.1f us/tx%n",
          name,
          facts / requests.size(),
          ns[0] / facts,
          ns[1] / facts,
          ns[2] / facts,
          ns[3] / facts,
          ns[4] / facts,
          (ns[3] + ns[4]) / 1e3 / requests.size());
    }
  }

  private static long lap(long[] ns, int stage, long start) {
    long now = System.nanoTime();
    ns[stage] += now - start;
    return now;
  }

  /**
   * Sends at a rate, timing from when each was due, or with no rate as fast as the window lets it.
   * A write to a claim waits for the reply to the one before, unless all are in order.
   */
  private static void pipeline(String name, List<TxRequest> requests, int window, int perSecond)
      throws InterruptedException {
    LocalNetwork network = new LocalNetwork();
    Cluster.Node node =
        new Cluster.Node("transactor", Role.TRANSACTOR, ADDRESS, ADDRESS, false, false);
    Cluster cluster = new Cluster(UUID.randomUUID(), List.of(node));
    MemoryLog log = new MemoryLog();
    MemoryRefs refs = new MemoryRefs();
    MemorySegments segments = new MemorySegments();
    Catalog.create(refs, new DatabaseInfo(cluster.database()), true).join();
    List<TxProtocol.Submit> submits =
        requests.parallelStream().map(request -> new TxProtocol.Submit(request, null)).toList();
    try (Host host = network.host("transactor", Role.TRANSACTOR, ADDRESS, null);
        Host peer = network.host("peer", Role.PEER, new Address("peer", 1), null);
        Host other = network.host("indexer", Role.INDEXER, new Address("indexer", 1), null);
        Indexer _ = Indexer.start(other, log, refs, segments, IndexerConfig.defaults());
        Transactor transactor =
            Transactor.start(
                host,
                cluster,
                log,
                refs,
                segments,
                new StoredReader(host, log, refs, segments, RunConfig.forTransactor()),
                TransactorConfig.defaults())) {
      while (!transactor.active()) {
        Thread.sleep(10);
      }
      Duration limit = Duration.ofMinutes(1);
      TxProtocol.Ticket ticket =
          peer.network().call(ADDRESS, TxProtocol.TICKET, Unit.UNIT, limit).join();
      Semaphore room = new Semaphore(window);
      long[] waitsNs = new long[submits.size()];
      List<CompletableFuture<TxResult>> replies = new ArrayList<>();
      long start = System.nanoTime();
      Map<String, CompletableFuture<?>> lastOfClaim = new HashMap<>();
      for (TxProtocol.Submit submit : submits) {
        int i = replies.size();
        room.acquire();
        long due = perSecond == 0 ? System.nanoTime() : start + i * 1_000_000_000L / perSecond;
        LockSupport.parkNanos(due - System.nanoTime());
        String key = submit.encoded().key();
        String claim = key.substring(0, (key + "v").indexOf('v'));
        CompletableFuture<TxResult> reply =
            lastOfClaim
                .getOrDefault(claim, Unit.done())
                .thenCompose(_ ->
                    peer.network()
                        .call(
                            ADDRESS,
                            TxProtocol.SEND,
                            Rig.sent(new TxProtocol.Offer(submit, ticket, 0), null, null),
                            limit))
                .thenApply(answer -> Objects.requireNonNull(answer.result(), () -> "" + answer))
                .whenComplete((_, _) -> {
                  waitsNs[i] = System.nanoTime() - due;
                  room.release();
                });
        replies.add(reply);
        lastOfClaim.put(claim, reply);
        if (key.startsWith("setup")) {
          reply.join();
        }
      }
      List<Long> numbers = replies.stream().map(reply -> reply.join().t()).toList();
      double seconds = (System.nanoTime() - start) / 1e9;
      assertThat(numbers).doesNotHaveDuplicates().contains((long) submits.size());
      long[] lastHalf = Arrays.stream(waitsNs).skip(waitsNs.length / 2).sorted().toArray();
      Map<String, Double> figures = host.metrics().values();
      System.out.printf(
          "pipeline %s: %.0f tx/s, %.0f facts/s, serial %.1f us/tx of CPU, %.0f%% busy, indexed to %.0f of %d;"
              + " second half p50 %.2f ms, p99 %.2f ms%n",
          name,
          submits.size() / seconds,
          figures.get("transactor_facts") / seconds,
          serialCpuNs() / 1e3 / submits.size(),
          figures.get("transactor_apply_nanoseconds") / 1e7 / seconds,
          figures.get("indexed_t"),
          submits.size(),
          lastHalf[lastHalf.length / 2] / 1e6,
          lastHalf[lastHalf.length * 99 / 100] / 1e6);
    }
  }

  /** On a shared machine this says more than the time that passed. */
  private static long serialCpuNs() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    return Arrays.stream(threads.dumpAllThreads(false, false))
        .filter(thread -> thread.getThreadName().equals("transactor-apply"))
        .mapToLong(thread -> threads.getThreadCpuTime(thread.getThreadId()))
        .sum();
  }

  private static List<TxRequest> standard(long seed, int writes) {
    StandardLoad load = StandardLoad.of(new Scale(seed, writes / 10, writes));
    return LongStream.rangeClosed(1, load.past().lastT())
        .parallel()
        .mapToObj(t -> {
          Tx tx = load.past().transaction(t);
          tx.data().removeLast(); // Its instant, which would need them all in order.
          return new TxRequest(tx.data(), tx.key(), tx.user(), null);
        })
        .toList();
  }

  /** Batches of 200 new claims, each with 20 notes that have unique keys. */
  private static List<TxRequest> batches(long seed) {
    Random random = new Random(seed);
    List<TxRequest> requests = new ArrayList<>();
    requests.add(
        TxRequest.of(
                Edn.parseAll(
                    Rig.SCHEMA
                        + "{:db/ident :note/amount :db/valueType :bigdec :db/cardinality :one}"))
            .withKey("setup"));
    while (requests.size() <= 150) {
      List<Object> claims = new ArrayList<>();
      while (claims.size() < 200) {
        List<Object> notes = new ArrayList<>();
        while (notes.size() < 20) {
          notes.add(
              Map.of(
                  "claim/number",
                  "N-" + random.nextLong(),
                  "claim/count",
                  random.nextLong(1000),
                  "claim/text",
                  "note " + random.nextInt(),
                  "note/amount",
                  BigDecimal.valueOf(random.nextInt(), 2)));
        }
        claims.add(Map.of("claim/number", "C-" + random.nextLong(), "claim/notes", notes));
      }
      requests.add(TxRequest.of(claims).withKey("batch-" + requests.size()));
    }
    return requests;
  }
}

package dev.varve.system;

import static dev.varve.system.RandomClaims.ATTRIBUTES;
import static dev.varve.system.RandomClaims.CLAIMS;
import static dev.varve.system.RandomClaims.SCHEMA;
import static dev.varve.system.RandomClaims.change;
import static dev.varve.system.RandomClaims.oneQueueEach;
import static dev.varve.system.RandomClaims.turnOver;
import static dev.varve.system.RandomClaims.value;
import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Basis;
import dev.varve.api.Change;
import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.api.Fact;
import dev.varve.api.HistoryRequest;
import dev.varve.api.Query;
import dev.varve.api.QueryResult;
import dev.varve.api.Transaction;
import dev.varve.db.DbConfig;
import dev.varve.feed.FeedConfig;
import dev.varve.index.run.RunConfig;
import dev.varve.indexer.IndexerConfig;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Keyword;
import dev.varve.model.TxRequest;
import dev.varve.model.Values;
import dev.varve.node.NodeConfig;
import dev.varve.peer.PeerConfig;
import dev.varve.relay.RelayConfig;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Peers read claims, lists, dates and histories through relays, on real threads and TLS, at any t
 * and with small caches. Meanwhile transactions arrive, runs are written and merged, the schema
 * changes and relays restart. No read may fail, and every answer must be what the log says.
 */
class ThreadedRelayTest {
  private static final int PEERS = 3;
  private static final int READERS_A_PEER = 2;
  private static final int TRANSACTIONS = 900;
  private static final int READS_A_TRANSACTION = 4;
  private static final Basis PATIENT = Basis.NEWEST.within(Duration.ofMinutes(1));

  private final List<Transaction> log = new CopyOnWriteArrayList<>();

  /** What holds at each t. It is added to before the log is. */
  private final List<Replayed> states = new CopyOnWriteArrayList<>(List.of(Replayed.EMPTY));

  private final List<Future<?>> readers = new ArrayList<>();
  private final AtomicInteger asked = new AtomicInteger();
  private final AtomicInteger sieved = new AtomicInteger();
  private volatile boolean writing = true;

  /** In the first, a relay's store holds a tenth of the claims, and some are giants. */
  @ParameterizedTest
  @CsvSource({"24000, 48000, 24", "4000000, 1000000, 96"})
  @Timeout(600)
  void everyAnswerIsTheLogs(int storeBytes, int cacheBytes, int maxDatoms, @TempDir Path directory)
      throws Exception {
    DbConfig small = new DbConfig(cacheBytes, 1 << 20, maxDatoms, 1024, 64, 80 << 20);
    Random random = new Random(storeBytes);
    try (TlsCluster cluster = new TlsCluster(directory, nodes(storeBytes, small));
        ExecutorService threads = Executors.newCachedThreadPool()) {
      Connection writer = cluster.connect("writer", PeerConfig.defaults());
      transact(writer, SCHEMA);
      transact(writer, "[{:c/number 0} {:c/number 1} {:c/number 2}]");
      try {
        for (int i = 0; i < PEERS; i++) {
          Connection peer =
              cluster.connect(
                  "peer-" + i, new PeerConfig(small, runs(), feed(), Duration.ofMinutes(1)));
          random
              .longs(READERS_A_PEER)
              .forEach(seed -> readers.add(threads.submit(() -> read(peer, new Random(seed)))));
        }
        for (int i = 0; i < TRANSACTIONS && !aReaderFailed(); i++) {
          disturb(cluster, i);
          transact(writer, transaction(i, random));
          int due = i * READS_A_TRANSACTION;
          await(() -> asked.get() >= due || aReaderFailed());
        }
      } finally {
        writing = false;
      }
      for (Future<?> reader : readers) {
        reader.get();
      }
      assertThat(sieved).hasValueGreaterThan(100);
      assertThat(writer.status().indexedT()).isPositive();
      for (int i = 0; i < PEERS; i++) {
        assertThat(cluster.figures("peer-" + i).get("peer_relay_calls")).isGreaterThan(100);
      }
    }
  }

  /** Restarts the relays one at a time and together, with and without an index on the tags. */
  private void disturb(TlsCluster cluster, int step) {
    switch (step) {
      case 150, 380 -> cluster.stop(TlsCluster.RELAYS.getFirst());
      case 200, 400 -> cluster.start(TlsCluster.RELAYS.getFirst());
      case 550 -> TlsCluster.RELAYS.forEach(cluster::stop);
      case 620 -> TlsCluster.RELAYS.forEach(cluster::start);
      case 250, 430, 650 -> {
        for (int i = 0; i < PEERS; i++) {
          String peer = "peer-" + i;
          await(() -> figure(cluster, peer, "peer_relays_passed") == 0 || aReaderFailed());
        }
      }
      case 370, 540, 800 -> {
        int t = log.size();
        await(() -> figure(cluster, "indexer", "indexer_indexed_t") >= t);
      }
      default -> {}
    }
  }

  private String transaction(int step, Random random) {
    Replayed now = states.getLast();
    return switch (step) {
      case 100 -> "[[:db/add :c/queue :db/cardinality :db.cardinality/many]]";
      case 350, 530 -> "[[:db/retract :c/tags :db/index true]]";
      case 470, 590 -> "[[:db/add :c/tags :db/index true]]";
      case 500 -> "[[:db/add :c/days :db/index true]]";
      case 699 -> oneQueueEach(now);
      case 700 -> "[[:db/add :c/queue :db/cardinality :db.cardinality/one]]";
      default -> step % 8 == 7 ? turnOver(random, now) : change(random, now);
    };
  }

  private void transact(Connection writer, String edn) {
    long t = writer.transact(edn).t();
    for (Transaction transaction : writer.log(t, t)) {
      states.add(states.getLast().after(transaction.facts()));
      log.add(transaction);
    }
    assertThat(log).hasSize((int) t);
  }

  private void read(Connection peer, Random random) {
    while (writing) {
      int basis = random.nextInt(10);
      Database db = peer.db(basis == 0 ? PATIENT.atLeast(log.size()) : PATIENT.atLeast(2));
      long newestT = db.t();
      await(() -> log.size() >= newestT || !writing);
      int t = basis < 6 ? (int) newestT : random.nextInt(2, (int) newestT + 1);
      if (t > log.size()) {
        return;
      }
      List<Transaction> past = List.copyOf(log).subList(0, t);
      Replayed expected = states.get(t);
      if (basis >= 8) {
        db = db.asOf(past.getLast().provenance().instant());
      } else if (basis >= 6) {
        db = db.asOf(t);
      } else if (basis == 5) {
        List<Long> passed =
            expected.holders("status", 0L).stream().filter(_ -> random.nextInt(8) == 0).toList();
        List<?> data = passed.stream().map(e -> List.of("db/add", e, "c/status", 1L)).toList();
        db = db.with(TxRequest.of(data)).after();
        expected = expected.replacing(passed, "status", 0L, 1L);
      }
      switch (random.nextInt(4)) {
        case 0 -> checkClaim(db, expected, random);
        case 1 -> checkHolders(db, expected, random);
        default -> checkList(db, expected, random);
      }
      if (basis != 5) {
        assertThat(db.t()).isEqualTo(t);
        checkHistory(db, past, expected, random);
      }
      asked.incrementAndGet();
    }
  }

  private static void checkClaim(Database db, Replayed expected, Random random) {
    long number = random.nextInt(random.nextBoolean() ? 20 : CLAIMS);
    Map<Keyword, Object> claim = db.pull("[*]", List.of("c/number", number));
    List<Long> holders = expected.holders("number", number);
    assertThat(claim == null).as("no claim %d at %d", number, db.t()).isEqualTo(holders.isEmpty());
    for (long e : holders) {
      checkEntity(db, claim, e, expected);
      List<?> parts = claim.get(Keyword.of("c/parts")) instanceof List<?> all ? all : List.of();
      assertThat(parts).hasSameSizeAs(expected.of(e, "parts"));
      parts.forEach(part -> checkEntity(db, part, e + 1, expected));
    }
  }

  private static void checkEntity(Database db, Object pulled, long e, Replayed expected) {
    for (String name : ATTRIBUTES) {
      assertThat(Values.key(RandomClaims.values(pulled, name)))
          .as("%s of %d at %d", name, e, db.t())
          .isEqualTo(Values.key(List.copyOf(expected.of(e, name))));
    }
  }

  private static void checkHolders(Database db, Replayed expected, Random random) {
    String name = random.nextBoolean() ? "tags" : ATTRIBUTES.get(random.nextInt(ATTRIBUTES.size()));
    Object value = value(random, name);
    Iterable<Fact> facts =
        name.equals("desk")
            ? db.datoms(Index.VAET, value)
            : db.datoms(Index.AVET, "c/" + name, value);
    assertThat(stream(facts).map(Fact::e).toList())
        .as("holders of %s %s at %d", name, value, db.t())
        .isEqualTo(expected.holders(name, value));
  }

  private static void checkHistory(
      Database db, List<Transaction> past, Replayed expected, Random random) {
    for (long e : expected.holders("number", (long) random.nextInt(CLAIMS))) {
      assertThat(
              db.history(HistoryRequest.of(e).withComponents()).changes().stream()
                  .map(Change::fact))
          .as("history of %d at %d", e, db.t())
          .containsExactlyInAnyOrderElementsOf(
              past.stream()
                  .flatMap(transaction -> transaction.facts().stream())
                  .filter(fact -> Ids.family(fact.e()) == Ids.family(e))
                  .toList());
    }
  }

  private void checkList(Database db, Replayed facts, Random random) {
    RandomClaims.checkList(
        db.t(),
        facts,
        random,
        query -> {
          QueryResult answer = db.query(Query.of(query));
          sieved.addAndGet(answer.plan().toString().contains("sieved") ? 1 : 0);
          return answer;
        });
  }

  private static NodeConfig nodes(int storeBytes, DbConfig db) {
    NodeConfig usual = NodeConfig.defaults();
    IndexerConfig tiny = IndexerConfig.tiny();
    return new NodeConfig(
        usual.log(),
        usual.segments(),
        usual.transactor(),
        new IndexerConfig(
            1000,
            tiny.timing(),
            usual.indexer().limits(),
            usual.indexer().runTiers(),
            usual.indexer().logTiers(),
            runs().withSizes(256, 1 << 16),
            usual.indexer().stretches()),
        usual.transactorRuns(),
        feed(),
        new RelayConfig(storeBytes, 1 << 20, 16 << 20, db, runs()));
  }

  private static RunConfig runs() {
    return RunConfig.defaults().withCaches(48 << 10, 1 << 20);
  }

  private static FeedConfig feed() {
    FeedConfig usual = FeedConfig.defaults();
    return new FeedConfig(
        usual.bufferBytes(),
        usual.replyBytes(),
        usual.hold(),
        usual.patience(),
        usual.pace(),
        Duration.ofMillis(200),
        usual.maxNoveltyBytes(),
        0);
  }

  private boolean aReaderFailed() {
    return readers.stream().anyMatch(Future::isDone);
  }

  private static double figure(TlsCluster cluster, String process, String name) {
    return cluster.figures(process).getOrDefault(name, 0.0);
  }

  private static Stream<Fact> stream(Iterable<Fact> facts) {
    return StreamSupport.stream(facts.spliterator(), false);
  }

  private static void await(BooleanSupplier done) {
    while (!done.getAsBoolean()) {
      assertThat(Thread.currentThread().isInterrupted()).as("out of time").isFalse();
      LockSupport.parkNanos(Duration.ofMillis(1).toNanos());
    }
  }
}

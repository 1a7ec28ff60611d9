package dev.varve.system;

import static dev.varve.system.RandomClaims.SCHEMA;
import static dev.varve.system.RandomClaims.change;
import static dev.varve.system.RandomClaims.oneQueueEach;
import static dev.varve.system.RandomClaims.turnOver;
import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Fact;
import dev.varve.db.Db;
import dev.varve.db.DbConfig;
import dev.varve.db.TieredDb;
import dev.varve.index.run.RunConfig;
import dev.varve.index.run.RunRef;
import dev.varve.index.run.Runs;
import dev.varve.index.run.read.RunOpener;
import dev.varve.index.run.verify.RunVerifier;
import dev.varve.index.run.write.RunWriter;
import dev.varve.memstore.MemorySegments;
import dev.varve.model.Frame;
import dev.varve.model.Schema;
import dev.varve.model.TxRequest;
import dev.varve.model.text.Edn;
import dev.varve.query.Answer;
import dev.varve.query.Datalog;
import dev.varve.query.ast.Source;
import dev.varve.query.ast.Steering;
import dev.varve.runtime.Address;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.system.LocalNetwork;
import dev.varve.storage.SegmentId;
import dev.varve.tx.rules.TxRules;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Reads lists on real threads, at any t and with small caches, while transactions arrive, runs are
 * written and merged, and the schema changes. Every answer must be what the log says.
 */
class ThreadedListsTest {
  private static final int READERS = 3;
  private static final int TRANSACTIONS = 900;
  private static final Datalog.Limits LIMITS =
      new Datalog.Limits(0, Long.MAX_VALUE, Duration.ofMinutes(1), 16 << 20);

  private final Host host = new LocalNetwork().host("peer", Role.PEER, new Address("p", 0), null);
  private final MemorySegments segments = new MemorySegments();
  private final RunConfig config =
      RunConfig.defaults().withSizes(256, 1 << 14).withCaches(48 << 10, 1 << 20);
  private final RunOpener opener =
      new RunOpener(
          host,
          (requests, priority) -> host.spawn(() -> segments.read(requests, priority).join()),
          config);
  private final RunWriter writer = new RunWriter(host, segments, config);
  private final List<RunRef> runs = new ArrayList<>();

  /** What holds at each t. */
  private final List<Replayed> states = new CopyOnWriteArrayList<>(List.of(Replayed.EMPTY));

  private final AtomicInteger asked = new AtomicInteger();
  private final AtomicInteger sieved = new AtomicInteger();
  private volatile boolean writing = true;
  private int jobs;

  @AfterEach
  void stop() {
    host.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {48 << 10, 160 << 10})
  void everyListIsTheLogs(int cacheBytes) throws Exception {
    TieredDb live = TieredDb.empty(host, new DbConfig(cacheBytes, 1 << 20, 96, 128, 64, 80 << 20));
    readWhileWriting(new Random(cacheBytes), List.of(live), live::append, live::adopt);
    assertThat(host.metrics().counts().get("db_searched_entities")).isGreaterThan(500);
  }

  private void readWhileWriting(
      Random random, List<TieredDb> peers, Consumer<Frame> append, Consumer<Runs> adopt)
      throws Exception {
    TieredDb own = TieredDb.empty(host, DbConfig.defaults());
    List<Frame> unindexed = new ArrayList<>();
    Consumer<String> transact =
        edn -> {
          unindexed.add(frame(own.latest(), edn));
          own.append(unindexed.getLast());
          states.add(states.getLast().after(facts(own.latest(), unindexed.getLast())));
          append.accept(unindexed.getLast());
        };
    transact.accept(SCHEMA);
    transact.accept("[{:c/number 0} {:c/number 1} {:c/number 2}]");
    Datalog datalog =
        new Datalog(host, () -> peers.getFirst().latest().allowance(), READERS, Steering.NONE);
    try (ExecutorService threads = Executors.newFixedThreadPool(READERS)) {
      List<Future<?>> readers = new ArrayList<>();
      for (long seed : random.longs(READERS).toArray()) {
        TieredDb live = peers.get(readers.size() % peers.size());
        readers.add(threads.submit(() -> read(datalog, live, new Random(seed))));
      }
      try {
        for (int i = 0; i < TRANSACTIONS; i++) {
          transact.accept(
              switch (i) {
                case 300 -> "[[:db/add :c/queue :db/cardinality :db.cardinality/many]]";
                case 500 -> "[[:db/add :c/days :db/index true]]";
                case 699 -> oneQueueEach(states.getLast());
                case 700 -> "[[:db/add :c/queue :db/cardinality :db.cardinality/one]]";
                default ->
                    i % 8 == 7
                        ? turnOver(random, states.getLast())
                        : change(random, states.getLast());
              });
          if (random.nextInt(40) == 0) {
            adopt.accept(index(unindexed, own.latest().schema(), random));
          }
          while (asked.get() < i && readers.stream().noneMatch(Future::isDone)) {
            Thread.sleep(1);
          }
        }
      } finally {
        writing = false;
      }
      for (Future<?> reader : readers) {
        reader.get();
      }
    }
    runs.forEach(run -> RunVerifier.verify(opener, run));
    assertThat(sieved).hasValueGreaterThan(100);
  }

  private Runs index(List<Frame> unindexed, Schema schema, Random random) {
    runs.add(writer.write(new SegmentId.Job(1, ++jobs), List.copyOf(unindexed), schema));
    unindexed.clear();
    if (runs.size() > 4 && random.nextBoolean()) {
      int first = random.nextInt(runs.size() - 2);
      List<RunRef> merged = runs.subList(first, first + 3);
      RunRef run =
          writer.merge(
              new SegmentId.Job(1, ++jobs), List.copyOf(merged), schema, RunWriter.Throttle.NONE);
      merged.clear();
      merged.add(run);
    }
    return host.await(opener.open(List.copyOf(runs)));
  }

  private void read(Datalog datalog, TieredDb live, Random random) {
    while (writing) {
      Db now = live.latest();
      Db db = random.nextBoolean() ? now : now.asOf(random.nextLong(2, now.t() + 1));
      Replayed expected = states.get((int) db.t());
      if (random.nextInt(10) == 0) {
        Replayed newest = states.get((int) now.t());
        Frame imagined = frame(now, change(random, newest));
        db = now.with(imagined);
        expected = newest.after(facts(db, imagined));
      }
      List<@Nullable Object> arguments = List.of(new Source.Facts(db, false));
      RandomClaims.checkList(
          db.t(),
          expected,
          random,
          query -> {
            Answer answer = datalog.run(query, arguments, LIMITS);
            sieved.addAndGet(answer.plan().toString().contains("sieved") ? 1 : 0);
            return answer;
          });
      asked.incrementAndGet();
    }
  }

  private static List<Fact> facts(Db after, Frame frame) {
    return frame.datoms().stream()
        .map(d ->
            new Fact(
                d.e(),
                Objects.requireNonNull(after.schema().attribute(d.a())).ident(),
                d.v(),
                d.t(),
                d.added()))
        .toList();
  }

  private static Frame frame(Db db, String edn) {
    TxRequest request = TxRequest.of((List<?>) Objects.requireNonNull(Edn.parse(edn)));
    return new TxRules().speculate(db, request, "test", 0, true);
  }
}

package dev.varve.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.Db;
import dev.varve.db.DbConfig;
import dev.varve.db.TieredDb;
import dev.varve.index.run.RunConfig;
import dev.varve.index.run.RunRef;
import dev.varve.index.run.Runs;
import dev.varve.index.run.read.RunOpener;
import dev.varve.index.run.write.RunWriter;
import dev.varve.memstore.MemorySegments;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import dev.varve.model.TxRequest;
import dev.varve.model.Values;
import dev.varve.model.text.Edn;
import dev.varve.runtime.Address;
import dev.varve.runtime.Host;
import dev.varve.runtime.LocalNetwork;
import dev.varve.runtime.Role;
import dev.varve.storage.SegmentId;
import dev.varve.tx.TxRules;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Reads lists on real threads, at any t and with small caches, while transactions arrive, runs are
 * written and merged, and the schema changes. Every answer must be what the log says.
 */
class ThreadedListsTest {
  private static final int CLAIMS = 400;
  private static final int READERS = 3;
  private static final int TRANSACTIONS = 900;
  private static final List<String> ATTRIBUTES =
      List.of("status", "queue", "tags", "desk", "days", "amount");
  private static final String SCHEMA =
      """
      [{:db/ident :c/number :db/valueType :db.type/long :db/cardinality :db.cardinality/one :db/unique :db.unique/identity}
       {:db/ident :c/status :db/valueType :db.type/long :db/cardinality :db.cardinality/one :db/index true}
       {:db/ident :c/queue :db/valueType :db.type/long :db/cardinality :db.cardinality/one :db/index true}
       {:db/ident :c/tags :db/valueType :db.type/long :db/cardinality :db.cardinality/many :db/index true}
       {:db/ident :c/desk :db/valueType :db.type/ref :db/cardinality :db.cardinality/one}
       {:db/ident :c/days :db/valueType :db.type/long :db/cardinality :db.cardinality/one}
       {:db/ident :c/amount :db/valueType :db.type/bigdec :db/cardinality :db.cardinality/one :db/index true}
       {:db/ident :c/parts :db/valueType :db.type/ref :db/cardinality :db.cardinality/many :db/isComponent true}]
      """;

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
  private final List<List<Datom>> log = new CopyOnWriteArrayList<>();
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
          log.add(unindexed.getLast().datoms());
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
                case 699 -> oneQueueEach(own.latest());
                case 700 -> "[[:db/add :c/queue :db/cardinality :db.cardinality/one]]";
                default ->
                    i % 8 == 7 ? turnOver(random, own.latest()) : change(random, own.latest());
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
    runs.forEach(opener::verify);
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
      List<List<Datom>> frames = new ArrayList<>(new ArrayList<>(log).subList(0, (int) db.t()));
      if (random.nextInt(10) == 0) {
        Frame imagined = frame(now, change(random, now));
        db = now.with(imagined);
        frames = new ArrayList<>(new ArrayList<>(log).subList(0, (int) now.t()));
        frames.add(imagined.datoms());
      }
      check(datalog, db, new Facts(db.schema(), frames), random);
      asked.incrementAndGet();
    }
  }

  private void check(Datalog datalog, Db db, Facts facts, Random random) {
    List<String> names = new ArrayList<>(ATTRIBUTES);
    Collections.shuffle(names, random);
    Object first = value(random, names.get(0));
    Object second = value(random, names.get(1));
    String key = random.nextBoolean() ? "number" : names.get(2);
    int limit = random.nextBoolean() ? 3 : 1000;
    String query =
        "[:find ?k ?c (pull ?c [:c/%s :c/%s]) :where [?c :c/%s ?k] [?c :c/%s %s] [?c :c/%s %s] :limit %d]"
            .formatted(
                names.get(3),
                names.get(4),
                key,
                names.get(0),
                Edn.print(first),
                names.get(1),
                Edn.print(second),
                limit);
    List<List<Object>> expected = new ArrayList<>();
    for (long e : facts.entities.keySet()) {
      if (facts.of(e, names.get(0)).contains(first) && facts.of(e, names.get(1)).contains(second)) {
        for (Object k : facts.of(e, key)) {
          expected.add(
              List.of(
                  k,
                  e,
                  List.copyOf(facts.of(e, names.get(3))),
                  List.copyOf(facts.of(e, names.get(4)))));
        }
      }
    }
    expected.sort(Values::compare);
    Answer answer = Desk.ask(datalog, db, query);
    sieved.addAndGet(answer.plan().toString().contains("sieved") ? 1 : 0);
    List<Object> found = new ArrayList<>();
    for (Object item : answer.toList()) {
      List<?> row = (List<?>) Objects.requireNonNull(item);
      found.add(
          Arrays.asList(
              row.get(0),
              row.get(1),
              pulled(row.get(2), names.get(3)),
              pulled(row.get(2), names.get(4))));
    }
    assertThat(Values.key(found))
        .as("%s at %d", query, db.t())
        .isEqualTo(Values.key(expected.subList(0, Math.min(limit, expected.size()))));
  }

  private static List<?> pulled(@Nullable Object entity, String name) {
    return switch (entity instanceof Map<?, ?> map ? map.get(Keyword.of("c/" + name)) : null) {
      case null -> List.of();
      case List<?> many -> many;
      case Map<?, ?> ref -> List.copyOf(ref.values());
      case Object one -> List.of(one);
    };
  }

  /** What holds after some transactions. */
  private static final class Facts {
    final Map<Long, Map<Integer, Set<Object>>> entities = new HashMap<>();
    private final Schema schema;

    Facts(Schema schema, List<List<Datom>> frames) {
      this.schema = schema;
      for (List<Datom> frame : frames) {
        frame.stream().filter(datom -> !Ids.isTransaction(datom.e())).forEach(this::see);
      }
    }

    private void see(Datom datom) {
      Set<Object> values =
          entities
              .computeIfAbsent(datom.e(), _ -> new HashMap<>())
              .computeIfAbsent(datom.a(), _ -> new TreeSet<>(Values::compare));
      assertThat(datom.added() ? values.add(datom.v()) : values.remove(datom.v())).isTrue();
    }

    Set<Object> of(long e, String name) {
      int a = Objects.requireNonNull(schema.attribute(Keyword.of("c/" + name))).id();
      return entities.getOrDefault(e, Map.of()).getOrDefault(a, Set.of());
    }
  }

  private static Frame frame(Db db, String edn) {
    TxRequest request = TxRequest.of((List<?>) Objects.requireNonNull(Edn.parse(edn)));
    return new TxRules().speculate(db, request, "test", 0, true);
  }

  private static String change(Random random, Db db) {
    StringBuilder data = new StringBuilder("[");
    for (int number : random.ints(3, CLAIMS).distinct().limit(6).toArray()) {
      long e = db.resolve(List.of("c/number", (long) number));
      String name = ATTRIBUTES.get(random.nextInt(ATTRIBUTES.size()));
      boolean hasPart = number % 4 == 0;
      long subject = hasPart && random.nextBoolean() ? e + 1 : e;
      if (e == Ids.NONE) {
        data.append(
            "{:c/number %d %s :c/parts [%s]}"
                .formatted(number, all(random), hasPart ? "{" + all(random) + "}" : ""));
      } else if (random.nextInt(5) == 0) {
        data.append("[:db/retract %d :c/%s]".formatted(subject, name));
      } else {
        data.append(
            "[:db/add %d :c/%s %s]".formatted(subject, name, Edn.print(value(random, name))));
      }
    }
    return data.append("]").toString();
  }

  /** Passes a status on to other claims, so that a run has far more holders than any moment. */
  private static String turnOver(Random random, Db db) {
    int status = Objects.requireNonNull(db.attribute("c/status")).id();
    StringBuilder data = new StringBuilder("[");
    db.scan(Scan.attribute(status))
        .forEachRemaining(fact -> {
          boolean held = fact.v().equals(0L);
          if (random.nextInt(held ? 2 : 20) == 0) {
            data.append("[:db/add %d :c/status %d]".formatted(fact.e(), held ? 1 : 0));
          }
        });
    return data.append("]").toString();
  }

  private static String oneQueueEach(Db db) {
    int queue = Objects.requireNonNull(db.attribute("c/queue")).id();
    Set<Long> seen = new HashSet<>();
    StringBuilder data = new StringBuilder("[");
    db.scan(Scan.attribute(queue))
        .forEachRemaining(fact ->
            data.append(
                seen.add(fact.e())
                    ? ""
                    : "[:db/retract %d :c/queue %s]".formatted(fact.e(), fact.v())));
    return data.append("]").toString();
  }

  /**
   * Few components have the values that lists ask for, so that most families are sieved exactly.
   */
  private static String all(Random random) {
    return ATTRIBUTES.stream()
        .map(name -> ":c/" + name + " " + Edn.print(value(random, name)))
        .collect(Collectors.joining(" "));
  }

  private static Object value(Random random, String name) {
    long value = random.nextInt(3);
    return switch (name) {
      case "desk" -> Ids.of(1 + value, 0);
      case "amount" -> BigDecimal.valueOf(value).setScale(random.nextInt(3));
      default -> value;
    };
  }
}

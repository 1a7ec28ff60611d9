package dev.varve.query;

import dev.varve.db.Db;
import dev.varve.db.DbConfig;
import dev.varve.db.TieredDb;
import dev.varve.index.run.RunConfig;
import dev.varve.index.run.RunRef;
import dev.varve.index.run.Runs;
import dev.varve.index.run.read.RunOpener;
import dev.varve.index.run.write.RunWriter;
import dev.varve.memstore.MemorySegments;
import dev.varve.model.Frame;
import dev.varve.model.TxRequest;
import dev.varve.model.text.Edn;
import dev.varve.query.ast.Source;
import dev.varve.query.ast.Steering;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimWorld;
import dev.varve.storage.SegmentId;
import dev.varve.tx.rules.TxRules;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A database in a simulated world, whose runs are in memory and whose reads are counted. */
final class Desk {
  private static final String SCHEMA =
      """
      [{:db/ident :claim/number :db/valueType :db.type/long :db/cardinality :db.cardinality/one :db/unique :db.unique/identity}
       {:db/ident :claim/status :db/valueType :db.type/keyword :db/cardinality :db.cardinality/one :db/index true}
       {:db/ident :claim/adjuster :db/valueType :db.type/ref :db/cardinality :db.cardinality/one}
       {:db/ident :claim/reserve :db/valueType :db.type/bigdec :db/cardinality :db.cardinality/one :db/index true}
       {:db/ident :claim/days :db/valueType :db.type/long :db/cardinality :db.cardinality/one}
       {:db/ident :claim/tags :db/valueType :db.type/long :db/cardinality :db.cardinality/many :db/index true}
       {:db/ident :claim/parts :db/valueType :db.type/ref :db/cardinality :db.cardinality/many :db/isComponent true}
       {:db/ident :desk/number :db/valueType :db.type/long :db/cardinality :db.cardinality/one :db/unique :db.unique/identity}
       {:db/ident :desk/above :db/valueType :db.type/ref :db/cardinality :db.cardinality/one}]
      """;

  final SimWorld world;
  final Host host;
  final MemorySegments segments = new MemorySegments();
  private final RunConfig config = RunConfig.defaults().withSizes(512, 1 << 16);
  private final TxRules rules = new TxRules();
  private final List<Frame> unindexed = new ArrayList<>();
  final List<RunRef> runs = new ArrayList<>();
  private long jobs;
  TieredDb live;

  Desk(long seed, DbConfig dbConfig) {
    world = new SimWorld(seed);
    host = world.host("peer", Role.PEER);
    live = TieredDb.empty(host, dbConfig);
    transact(SCHEMA);
  }

  long count(String metric) {
    return host.metrics().counts().getOrDefault(metric, 0L);
  }

  Frame speculate(String edn) {
    return rules.speculate(
        live.latest(),
        TxRequest.of((List<?>) Objects.requireNonNull(Edn.parse(edn))),
        "test",
        0,
        true);
  }

  void transact(String edn) {
    unindexed.add(speculate(edn));
    live.append(unindexed.getLast());
  }

  void index() {
    index(new RunWriter(host, segments, config));
  }

  void index(RunWriter writer) {
    runs.add(
        writer.write(new SegmentId.Job(1, ++jobs), List.copyOf(unindexed), live.latest().schema()));
    unindexed.clear();
    live.adopt(open());
  }

  void merge(RunWriter writer, int from, int to) {
    List<RunRef> merged = runs.subList(from, to);
    RunRef run =
        writer.merge(
            new SegmentId.Job(1, ++jobs), merged, live.latest().schema(), RunWriter.Throttle.NONE);
    merged.clear();
    runs.add(from, run);
    live.adopt(open());
  }

  /** Starts again from the runs, with nothing cached. */
  Db cold(DbConfig dbConfig) {
    Runs opened = open();
    return new TieredDb(host, opened, () -> CompletableFuture.completedFuture(opened), dbConfig)
        .latest();
  }

  Datalog datalog(Steering steering) {
    return new Datalog(host, () -> live.latest().allowance(), 3, steering);
  }

  /** Chooses each step, and each method, at random. */
  static Steering atRandom(Random random) {
    return new Steering() {
      @Override
      public int next(int clauses) {
        return random.nextInt(clauses);
      }

      @Override
      public boolean uses(Method method, boolean planned) {
        return random.nextBoolean();
      }
    };
  }

  static Answer ask(Datalog datalog, Db db, String query, Object... args) {
    return ask(datalog, db, 16 << 20, false, query, args);
  }

  static Answer ask(
      Datalog datalog, Db db, long maxBytes, boolean streamed, String query, Object... args) {
    List<@Nullable Object> arguments = new ArrayList<>(Arrays.asList(args));
    arguments.addFirst(new Source.Facts(db, false));
    Datalog.Limits limits = new Datalog.Limits(0, Long.MAX_VALUE, Duration.ofMinutes(1), maxBytes);
    return streamed
        ? datalog.stream(query, arguments, limits)
        : datalog.run(query, arguments, limits);
  }

  private Runs open() {
    return host.await(
        new RunOpener(host, segments, config.withCaches(0, 1 << 20)).open(List.copyOf(runs)));
  }
}

package dev.varve.tx;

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
import dev.varve.model.ErrorCode;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.TxRequest;
import dev.varve.model.VarveException;
import dev.varve.runtime.Address;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.system.LocalNetwork;
import dev.varve.storage.SegmentId;
import dev.varve.tx.cache.CurrentValueCache;
import dev.varve.tx.protocol.EncodedRequest;
import dev.varve.tx.reads.Answers.Room;
import dev.varve.tx.rules.Draft;
import dev.varve.tx.rules.KeyIsSaved;
import dev.varve.tx.rules.Plan;
import dev.varve.tx.rules.RecentChanges;
import dev.varve.tx.rules.Stamp;
import dev.varve.tx.rules.Turns;
import dev.varve.tx.rules.TxRules;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Prepares transactions on real threads while others are applied, with a summary that keeps little,
 * runs that are adopted, rules that change and writers that start again. Every outcome must be that
 * of a ledger which has none of these.
 */
class ThreadedWriterTest {
  private static final int TERMS = 4;
  private static final int STEPS = 800;
  private static final int IN_FLIGHT = 12;
  private static final String PAIRS =
      """
      {:db/ident :claim/pair :db/valueType :db.type/tuple :db/cardinality :db.cardinality/one
       :db/tupleAttrs [:claim/alias :claim/amount] :db/unique :db.unique/value}
      {:db/ident :claim/tidy :db.entity/preds claim/few-tags}
      """;
  private static final List<String> RULE_CHANGES =
      List.of(
          "[:db/add :note/body :db/unique :db.unique/value]",
          "[:db/retract :note/body :db/unique :db.unique/value]",
          "[:db/add :claim/status :db/cardinality :db.cardinality/many]",
          "[:db/add :claim/status :db/cardinality :db.cardinality/one]",
          "[:db/add :claim/notes :db/isComponent false]",
          "[:db/add :claim/notes :db/isComponent true]");

  private record Prepared(EncodedRequest request, @Nullable Plan plan, @Nullable Draft draft) {}

  private final Host host =
      new LocalNetwork().host("writer", Role.TRANSACTOR, new Address("writer", 0), null);
  private final MemorySegments segments = new MemorySegments();
  private final RunConfig config = RunConfig.forTransactor().withSizes(512, 1 << 16);
  private final List<RunRef> runs = new ArrayList<>();
  private final List<Frame> unindexed = new ArrayList<>();
  private final Ledger plain = new Ledger(true, 0);
  private int drafted;
  private int sentBack;

  @AfterEach
  void stop() {
    host.close();
  }

  @ParameterizedTest
  @ValueSource(longs = {4_000, 40_000, 4_000_000})
  void everyOutcomeIsThatOfAPlainLedger(long presentBytes) throws Exception {
    Random random = new Random(presentBytes);
    unindexed.add(plain.commit(Ledger.request(Ledger.CLAIMS)));
    unindexed.add(plain.commit(Ledger.request(PAIRS)));
    try (ExecutorService threads = Executors.newFixedThreadPool(3)) {
      for (int term = 0; term < TERMS; term++) {
        Writer writer = new Writer(presentBytes);
        Deque<Future<Prepared>> inFlight = new ArrayDeque<>();
        for (int step = 0; step < STEPS; step++) {
          EncodedRequest request = EncodedRequest.of(request(random));
          boolean imported = random.nextBoolean();
          inFlight.add(threads.submit(() -> writer.prepare(request, imported)));
          if (inFlight.size() > IN_FLIGHT) {
            writer.check(inFlight.remove().get());
          }
          if (random.nextInt(300) == 0 && !unindexed.isEmpty()) {
            writer.index();
          }
        }
      }
    }
    assertThat(plain.db().t()).isGreaterThan(TERMS * STEPS / 3);
    assertThat(drafted).isGreaterThan(TERMS * STEPS / 10);
    assertThat(sentBack).isPositive();
  }

  @Test
  void whatIsAppendedTogetherIsInTheSummaryBeforeAnyReaderHasIt() throws Exception {
    unindexed.add(plain.commit(Ledger.request(Ledger.CLAIMS)));
    CurrentValueCache live = new Writer(64 << 20).live;
    int number = plain.db().attribute("claim/number").id();
    List<Frame> frames = new ArrayList<>();
    for (int t = 2; t < 2 + 6400; t++) {
      frames.add(plain.commit(Ledger.request("{:claim/number \"" + t + "\"}")));
    }
    try (ExecutorService appender = Executors.newSingleThreadExecutor()) {
      Future<?> appended =
          appender.submit(() -> {
            for (int at = 0; at < frames.size(); at += 64) {
              live.append(frames.subList(at, at + 64));
            }
          });
      while (!appended.isDone()) {
        long t = live.latest().t();
        if (t > 1) {
          assertThat(live.holder(number, "" + t, false)).isNotEqualTo(Ids.NONE);
          assertThat(live.facts(Ids.of(t - 1, 0), number)).hasSize(1);
        }
      }
      appended.get();
    }
    assertThat(live.familyCount()).isEqualTo(frames.size());
  }

  /** One term, which starts from the runs and the log after them. */
  private final class Writer {
    private final RecentChanges recent = new RecentChanges(12);
    private final CurrentValueCache live;
    private final TxRules rules;
    private volatile long rulesT;

    Writer(long presentBytes) {
      Runs first = open();
      DbConfig small = DbConfig.defaults().withCacheBytes(32 << 10);
      TieredDb tiered =
          new TieredDb(host, first, () -> CompletableFuture.completedFuture(first), small);
      live = new CurrentValueCache(tiered, first, presentBytes, host);
      rules = new TxRules(live);
      unindexed.forEach(live::append);
    }

    Prepared prepare(EncodedRequest request, boolean imported) {
      Db db = live.latest();
      Plan plan = null;
      try {
        plan = rules.plan(db, request);
        live.loadAll(Ledger.entitiesAmong(rules.firstReads(db, plan)), _ -> {});
        live.loadAll(Ledger.entitiesAmong(rules.secondReads(db, plan)), _ -> {});
        Db later = imported ? db : live.latest();
        if (plan.hasRulesOf(rulesT)) {
          rules.rehearse(later, plan, recent);
        }
      } catch (VarveException e) {
        assertThat(e.code()).isIn(ErrorCode.INVALID, ErrorCode.CONFLICT);
      }
      return imported && plan != null && plan.draft() != null
          ? new Prepared(request, null, plan.draft())
          : new Prepared(request, plan, null);
    }

    void check(Prepared next) {
      Stamp stamp = new Stamp("ann", plain.position, Ledger.NOW_MICROS);
      long saved = plain.rules.savedAs(plain.db(), next.request().key());
      Object expected =
          saved != Ids.NONE
              ? Ids.t(saved)
              : outcome(() -> plain.commit(plain.rules.plan(plain.db(), next.request())));
      assertThat(outcome(() -> commit(next, stamp)))
          .as("%s after t = %d", next.request().decode(), stamp.after().t())
          .isEqualTo(expected);
    }

    private Frame commit(Prepared next, Stamp stamp) {
      Db db = live.latest();
      Plan plan = next.plan();
      TxRules.Outcome outcome =
          next.draft() != null && next.draft().stands(rulesT, recent)
              ? next.draft().apply(db.t() + 1, db.nextFamily(), db.schema(), stamp, recent)
              : turn(next.request(), plan, stamp);
      if (outcome.changedRules()) {
        rulesT = outcome.frame().t();
      }
      drafted += outcome.asRehearsed() ? 1 : 0;
      live.append(outcome.frame());
      unindexed.add(outcome.frame());
      return outcome.frame();
    }

    private TxRules.Outcome turn(EncodedRequest request, @Nullable Plan first, Stamp stamp) {
      Db db = live.latest();
      Plan plan = first;
      for (int missed = 0; missed < 3; missed++) {
        var outcome = new Turns(rules).take(db, request, plan, rulesT, stamp, recent);
        if (outcome.isPresent()) {
          return outcome.get();
        }
        sentBack++;
        plan =
            new Turns(rules)
                .prepare(
                    db, request, plan, rulesT, stamp, recent, missed > 0 ? Room.LARGE : Room.SMALL);
      }
      throw new AssertionError("it is sent back though nothing changes");
    }

    void index() {
      SegmentId.Job job = new SegmentId.Job(1, runs.size() + 1);
      runs.add(
          new RunWriter(host, segments, config)
              .write(job, List.copyOf(unindexed), live.latest().schema()));
      unindexed.clear();
      live.adopt(open());
    }
  }

  private Runs open() {
    return host.await(new RunOpener(host, segments, config).open(List.copyOf(runs)));
  }

  private static Object outcome(Supplier<Frame> attempt) {
    try {
      return attempt.get();
    } catch (KeyIsSaved e) {
      return e.t();
    } catch (VarveException e) {
      return e.code();
    }
  }

  private static TxRequest request(Random random) {
    if (random.nextInt(60) == 0) {
      return Ledger.request(RULE_CHANGES.get(random.nextInt(RULE_CHANGES.size())));
    }
    StringBuilder data = new StringBuilder();
    for (int left = random.nextInt(1, 3); left > 0; left--) {
      String e = entity(random);
      String fact = fact(random);
      data.append(
          switch (random.nextInt(19)) {
            case 0 -> "[:db/retractEntity " + e + "]";
            case 1 -> "[:db/retract " + e + " " + fact + "]";
            case 2 -> "[:db/retract " + e + " " + fact.substring(0, fact.indexOf(' ')) + "]";
            case 3 -> "[:db/cas " + e + " :claim/code nil " + skewed(random) + "]";
            case 4, 5 ->
                "{:db/id %s :claim/notes [{:note/body \"%d\"}]}"
                    .formatted(e, random.nextInt(100_000));
            case 16 -> "[:db/unchangedSince %s %s]".formatted(e, random.nextInt(2000));
            case 17 -> "[:claim/raise " + e + " 1]";
            case 18 -> "{:db/id " + e + " " + fact + " :db/ensure :claim/tidy}";
            case 11 -> ownerAndComponent(random, fact);
            case 6, 7, 8, 9, 10 ->
                "{:db/id \"it\" :claim/number \"%d\"} [:db/add \"it\" %s]"
                    .formatted(skewed(random), fact);
            default -> "[:db/add " + e + " " + fact + "]";
          });
    }
    return Ledger.request(data.toString()).withKey("k" + random.nextInt(40_000));
  }

  /** Gives a claim a component with a key, or changes both, naming each by its key. */
  private static String ownerAndComponent(Random random, String fact) {
    int number = skewed(random);
    String owner = "[:claim/number \"" + number + "\"]";
    String key = ":claim/alias \"%d.%d\"".formatted(number, random.nextInt(3));
    return random.nextBoolean()
        ? "{:db/id %s :claim/notes [{%s}]}".formatted(owner, key)
        : "[:db/add %s :claim/status :open] [:db/add [%s] %s]".formatted(owner, key, fact);
  }

  private static String entity(Random random) {
    return switch (random.nextInt(8)) {
      case 0 -> "\"new\"";
      case 1, 2, 3 -> "[:claim/number \"" + skewed(random) + "\"]";
      default -> Long.toString(Ids.of(1 + skewed(random), random.nextInt(8) / 7));
    };
  }

  private static String fact(Random random) {
    return switch (random.nextInt(9)) {
      case 0 -> ":claim/number \"" + skewed(random) + "\"";
      case 1 -> ":claim/alias \"" + skewed(random) + "\"";
      case 2 -> ":claim/code " + skewed(random);
      case 3 -> ":claim/status " + (random.nextInt(50) == 0 ? ":closed" : ":open");
      case 4 -> ":claim/amount " + random.nextInt(3) + (random.nextBoolean() ? "M" : ".0M");
      case 5 -> ":claim/tags \"" + random.nextInt(12) + "x".repeat(900) + "\"";
      case 6 -> ":claim/related " + entity(random);
      case 7 -> ":note/body \"" + random.nextInt(100_000) + "\"";
      default -> ":review/of " + entity(random);
    };
  }

  private static int skewed(Random random) {
    return random.nextInt(1 << random.nextInt(2, 10));
  }
}

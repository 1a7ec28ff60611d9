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
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Scan;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimWorld;
import dev.varve.storage.SegmentId;
import dev.varve.tx.reads.Answers;
import dev.varve.tx.reads.NotedDb;
import dev.varve.tx.reads.Reading;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Makes random reads beside the serial stage, lets random transactions and roots pass, and makes
 * them again in a turn. That either gives up, or answers as a plain database does.
 */
class ReadingTest {
  private static final int SEEDS = Integer.getInteger("seeds", 4);
  private static final List<String> ATTRIBUTES =
      List.of("claim/code", "claim/amount", "claim/tags", "claim/related", "claim/notes");

  private final Map<String, Integer> seen = new HashMap<>();

  @Test
  void aTurnIsNeverToldAnythingStale() {
    for (int seed = 0; seed < SEEDS; seed++) {
      SimWorld world = new SimWorld(seed);
      Host host = world.host("writer", Role.TRANSACTOR);
      Trial trial = new Trial(host, seed);
      world.await(host.spawn(trial::run));
    }
    assertThat(Stream.of("answered", "answered anew", "gave up", "repeats", "differs"))
        .allSatisfy(what -> assertThat(seen.get(what)).as(what).isGreaterThan(10 * SEEDS));
  }

  private final class Trial {
    private final Host host;
    private final int seed;
    private final Random random;
    private final Ledger plain = new Ledger(true, 0);
    private final MemorySegments segments = new MemorySegments();
    private final RunConfig config = RunConfig.forTransactor().withSizes(512, 1 << 16);
    private final List<RunRef> runs = new ArrayList<>();
    private final List<Frame> unindexed = new ArrayList<>();
    private TieredDb live;

    Trial(Host host, int seed) {
      this.host = host;
      this.seed = seed;
      this.random = new Random(seed);
    }

    boolean run() {
      // Half the time most histories are giants, or no history stays cached.
      int giant = seed % 2 == 0 ? 1 << 15 : 8;
      long cacheBytes = seed % 4 < 2 ? 1 << 20 : 0;
      Runs first = open();
      live =
          new TieredDb(
              host,
              first,
              () -> CompletableFuture.completedFuture(first),
              new DbConfig(cacheBytes, 1 << 20, giant, giant, 16, 80 << 20));
      append(plain.commit(Ledger.request(Ledger.CLAIMS)));
      append(plain.commit(Ledger.request("{:claim/status :open}".repeat(6))));
      for (int request = 0; request < 150; request++) {
        request();
      }
      return true;
    }

    private void request() {
      Answers answers = new Answers();
      List<Function<Db, Object>> reads = Stream.generate(this::read).limit(3).toList();
      Reading first = Reading.beside(live.latest(), live, answers);
      List<Object> told = answers(reads, plain.db());
      assertThat(answers(reads, first.db())).as("seed %d", seed).isEqualTo(told);
      for (int turn = 0; turn < 3; turn++) {
        IntStream.range(0, random.nextInt(3)).forEach(_ -> write());
        if (random.nextInt(4) == 0) {
          Reading.beside(live.latest(), live, answers).catchUp();
        }
        List<Object> expected = answers(reads, plain.db());
        if (Reading.inTurn(live.latest(), live, answers, 0).repeats(first)) {
          assertThat(told).as("seed %d", seed).isEqualTo(expected);
          count("repeats");
        } else {
          count("differs");
        }
        Frame next = next();
        for (int i = 0; i < reads.size(); i++) {
          boolean isAfter = random.nextInt(3) == 0;
          Reading reading =
              random.nextInt(5) == 0
                  ? Reading.beside(live.latest(), live, answers)
                  : Reading.inTurn(live.latest(), live, answers, 0);
          try {
            assertThat(reads.get(i).apply(isAfter ? reading.db().with(next) : reading.db()))
                .as("seed %d", seed)
                .isEqualTo(reads.get(i).apply(isAfter ? plain.db().with(next) : plain.db()));
            count(expected.get(i).equals(told.get(i)) ? "answered" : "answered anew");
          } catch (VarveException e) {
            assertThat(reading.hasGivenUp()).as("%s", e).isTrue();
            count("gave up");
          }
        }
      }
    }

    private Function<Db, Object> read() {
      long e = entity();
      String name = ATTRIBUTES.get(random.nextInt(ATTRIBUTES.size()));
      int a = plain.db().attribute(name).id();
      int code = plain.db().attribute("claim/code").id();
      int tags = plain.db().attribute("claim/tags").id();
      long v = random.nextLong(6);
      long t = random.nextLong(plain.db().t() + 1);
      int most = random.nextBoolean() ? Integer.MAX_VALUE : random.nextInt(4);
      Scan scan =
          switch (random.nextInt(9)) {
            case 0 -> Scan.entity(e, a);
            case 1 -> Scan.entity(e, Scan.ANY);
            case 2 -> Scan.family(Ids.family(e));
            case 3 -> Scan.attribute(a);
            case 4 -> Scan.value(code, v);
            case 5 -> Scan.range(code, new Scan.Bound(v, false), null);
            case 6 -> Scan.refsTo(e, Scan.ANY);
            case 7 -> Scan.refsTo(e, a);
            default -> Scan.all(Index.VAET);
          };
      return switch (random.nextInt(12)) {
        case 0 -> db -> db.facts(e);
        case 1 -> db -> db.facts(e, a);
        case 2 -> db -> db.lookup(code, v);
        case 3 -> db -> db.nextMember(Ids.family(e));
        case 4 -> db -> first(db.attributesOf(e), Integer.MAX_VALUE).stream().sorted().toList();
        case 5 -> db -> NotedDb.among(db, e, tags, List.of("v" + v, "v0"));
        case 6 -> db -> first(db.asOf(t).scan(scan), most);
        case 7, 8 -> db -> first(db.history(scan, t), most);
        default -> db -> first(db.scan(scan), most);
      };
    }

    private long entity() {
      return Ids.of(random.nextInt(1, 7), random.nextInt(6) / 5);
    }

    /** Returns a transaction that could come next. */
    private Frame next() {
      while (true) {
        try {
          return plain.rules.speculate(
              plain.db(), Ledger.request(change() + change()), "ann", Ledger.NOW_MICROS, true);
        } catch (VarveException _) {
          // Another will do.
        }
      }
    }

    private String change() {
      String fact =
          switch (random.nextInt(5)) {
            case 0 -> ":claim/code " + random.nextInt(6);
            case 1 -> ":claim/amount " + random.nextInt(3) + (random.nextBoolean() ? "M" : ".0M");
            case 2 -> ":claim/related " + entity();
            default -> ":claim/tags \"v" + random.nextInt(6) + "\"";
          };
      return switch (random.nextInt(12)) {
        case 0 -> "[:db/retractEntity " + entity() + "]";
        case 1 -> "{:db/id " + entity() + " :claim/notes {" + fact + "}}";
        case 2 -> "{" + fact + "}";
        case 3, 4, 5 -> "[:db/retract " + entity() + " " + fact + "]";
        default -> "[:db/add " + entity() + " " + fact + "]";
      };
    }

    private void write() {
      Frame frame = next();
      plain.live.append(frame);
      append(frame);
      if (random.nextInt(12) == 0) {
        SegmentId.Job job = new SegmentId.Job(1, runs.size() + 1);
        runs.add(
            new RunWriter(host, segments, config)
                .write(job, List.copyOf(unindexed), live.schema()));
        unindexed.clear();
        live.adopt(open());
        host.await(host.delay(Duration.ofMillis(1)));
      }
    }

    private void append(Frame frame) {
      live.append(frame);
      unindexed.add(frame);
    }

    private Runs open() {
      return host.await(new RunOpener(host, segments, config).open(List.copyOf(runs)));
    }
  }

  private void count(String what) {
    seen.merge(what, 1, Integer::sum);
  }

  private static List<Object> answers(List<Function<Db, Object>> reads, Db db) {
    return reads.stream().map(read -> read.apply(db)).toList();
  }

  private static <T> List<T> first(Iterator<T> items, int most) {
    List<T> some = new ArrayList<>();
    while (some.size() < most && items.hasNext()) {
      some.add(items.next());
    }
    return some;
  }
}

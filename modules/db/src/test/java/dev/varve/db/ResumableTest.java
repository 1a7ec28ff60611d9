package dev.varve.db;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.memory.Hold;
import dev.varve.db.scan.Scanner;
import dev.varve.index.run.RunConfig;
import dev.varve.model.Datom;
import dev.varve.model.ErrorCode;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Keyword;
import dev.varve.model.Scan;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimWorld;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A scan of runs and novelty gives each datom once, whatever befalls it between or in its steps.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ResumableTest {
  private static final DbConfig STREAMING = new DbConfig(1 << 20, 1 << 20, 4, 2, 64, 1 << 26);

  private final Host host = new SimWorld(1).host("peer", Role.PEER);
  private final Ledger ledger = new Ledger();
  private final RealStorage storage =
      new RealStorage(host, RunConfig.defaults().withSizes(256, 1024));
  private int untilFailure;

  @BeforeAll
  void write() {
    RandomGenerator random = new SplittableRandom(1);
    RandomClaims claims = new RandomClaims(ledger, random);
    for (int run = 0; run < 3; run++) {
      int first = run == 0 ? 0 : (int) ledger.t();
      IntStream.range(0, 50).forEach(_ -> claims.transact());
      ledger.set(Ids.of(40 + run, 0), Ledger.BODY, "x".repeat(Hold.LARGE_BYTES)).commit();
      if (run < 2) {
        storage.flush(ledger.frames.subList(first, (int) ledger.t()), ledger.schema(ledger.t()));
      }
    }
    storage.beforeRead =
        () -> {
          if (--untilFailure == 0) {
            throw new VarveException(ErrorCode.OVERLOADED, "try again");
          }
        };
  }

  static Stream<Scan> scans() {
    return Stream.of(
        Scan.all(Index.EAVT),
        Scan.all(Index.VAET),
        Scan.entity(Ids.of(1, 0), Scan.ANY),
        Scan.entity(Ids.of(1, 0), Ledger.TAGS),
        Scan.attribute(Ledger.BODY),
        Scan.attribute(Ledger.FRIENDS),
        Scan.range(Ledger.STATUS, null, null),
        Scan.range(Ledger.AMOUNT, null, null),
        Scan.range(Ledger.BODY, null, null),
        Scan.value(Ledger.STATUS, new Keyword("status/s1")),
        Scan.refsTo(Ids.of(1, 0), Scan.ANY));
  }

  static Stream<Scan> scansAndWholeIndexes() {
    return Stream.concat(scans(), Stream.of(Scan.all(Index.AEVT), Scan.all(Index.AVET)));
  }

  @ParameterizedTest
  @MethodSource("scans")
  void itFindsItsPlaceWhenItsBuffersAreTakenAfterEachStep(Scan scan) {
    for (DbConfig config : List.of(DbConfig.defaults(), STREAMING)) {
      TieredDb tiered = storage.open(config);
      Db db = ledger.feed(tiered);
      for (boolean history : List.of(false, true)) {
        Resumable datoms = new Resumable(tiered, scan, opener(db, history));
        List<Datom> seen = new ArrayList<>();
        while (datoms.hasNext()) {
          seen.add(datoms.next());
          datoms.opened.clear();
        }
        assertThat(seen).isNotEmpty().isEqualTo(whole(scan, history));
      }
    }
  }

  @ParameterizedTest
  @MethodSource("scansAndWholeIndexes")
  void itGoesOnFromTheSamePlaceWhicheverReadOfStorageFails(Scan scan) {
    for (boolean history : List.of(false, true)) {
      List<Datom> whole = whole(scan, history);
      int read = 0;
      do {
        untilFailure = 0;
        Snapshot db = (Snapshot) ledger.feed(storage.open(STREAMING));
        Iterator<Datom> datoms = db.resumable(scan, opener(db, history));
        untilFailure = ++read;
        List<Datom> seen = new ArrayList<>();
        try {
          datoms.forEachRemaining(seen::add);
        } catch (VarveException _) {
          datoms.forEachRemaining(seen::add);
        }
        assertThat(seen).as("read %d failed", read).isEqualTo(whole);
      } while (untilFailure <= 0);
      untilFailure = 0;
      assertThat(read).isGreaterThan(1);
    }
  }

  @Test
  void aScanOfAllRefsDoesNotStartAgainWhenItsBuffersAreTaken() {
    Scan all = Scan.all(Index.VAET);
    TieredDb tiered = storage.open(STREAMING);
    Db db = ledger.feed(tiered);
    List<Scan> parts = new ArrayList<>();
    Resumable datoms =
        new Resumable(
            tiered,
            all,
            part -> {
              parts.add(part);
              return db.scan(part);
            });
    List<Datom> whole = whole(all, false);
    whole.forEach(_ -> datoms.next());
    datoms.opened.clear();

    assertThat(datoms.hasNext()).isFalse();
    assertThat(whole.stream().filter(parts.getLast()::contains).map(Datom::v))
        .containsOnly(whole.getLast().v());
  }

  @Test
  void aScanOfAllRefsDoesNotStartAgainAfterAFailedRead() {
    Scan all = Scan.all(Index.VAET);
    List<Datom> whole = whole(all, true);
    Datom last = whole.getLast();

    assertThat(whole.stream().filter(Scanner.startingAt(last, all)::contains).map(Datom::v))
        .containsOnly(last.v());
  }

  private static Function<Scan, Iterator<Datom>> opener(Db db, boolean history) {
    return part -> history ? db.history(part, -1) : db.scan(part);
  }

  private List<Datom> whole(Scan scan, boolean history) {
    return history ? ledger.history(scan, -1, ledger.t()) : ledger.facts(scan, ledger.t());
  }
}

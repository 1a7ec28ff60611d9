package dev.varve.db;

import static dev.varve.db.Ledger.AMOUNT;
import static dev.varve.db.Ledger.BODY;
import static dev.varve.db.Ledger.COVER;
import static dev.varve.db.Ledger.NUMBER;
import static dev.varve.db.Ledger.STATUS;
import static dev.varve.db.Ledger.TAGS;
import static dev.varve.db.Ledger.list;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.db.history.Sieve;
import dev.varve.db.memory.Allowance;
import dev.varve.index.run.Runs;
import dev.varve.model.Attribute;
import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.ErrorCode;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Keyword;
import dev.varve.model.Scan;
import dev.varve.model.ValueType;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import dev.varve.simhost.SimHost;
import dev.varve.simhost.SimWorld;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class TieredDbTest {
  private static final long CLAIM = Ids.of(2, 0);
  private static final Keyword OPEN = new Keyword("status/open");
  private static final Keyword CLOSED = new Keyword("status/closed");

  private final SimWorld world = new SimWorld(1);
  private final Host host = world.host("peer", Role.PEER);
  private final Ledger ledger = new Ledger();
  private final FakeStorage storage = new FakeStorage(ledger);
  private TieredDb db;

  @BeforeEach
  void openOnIndexedClaim() {
    ledger.set(CLAIM, NUMBER, "C-1").set(CLAIM, STATUS, OPEN).commit();
    storage.index(2);
    db = storage.open(host, DbConfig.defaults());
  }

  @Test
  void aDatabaseWithoutRunsHasTheBuiltInFacts() {
    Db empty = TieredDb.empty(host, DbConfig.defaults()).latest();

    assertThat(empty.resolve(List.of("db/ident", "db/doc"))).isEqualTo(BuiltIns.DOC);
    assertThat(list(empty.scan(Scan.all(Index.EAVT)))).isEqualTo(BuiltIns.DATOMS);
    assertThat(list(empty.history(Scan.all(Index.EAVT), 0))).isEmpty();
    assertThat(empty.nextFamily()).isEqualTo(1);
  }

  @ParameterizedTest
  @EnumSource(Index.class)
  void aScanThatFailsAtAnyStepGoesOnFromTheSamePlace(Index index) {
    for (int i = 3; i < 7; i++) {
      ledger.set(Ids.of(i, 0), NUMBER, "C-" + i).set(Ids.of(i, 0), Ledger.PARTY, CLAIM);
      ledger.set(CLAIM, TAGS, (long) i).set(CLAIM, STATUS, i % 2 == 0 ? OPEN : CLOSED).commit();
    }
    Db all = indexAll();
    Scan scan = Scan.all(index);
    assertWholeDespiteFailures(() -> all.scan(scan), ledger.facts(scan, all.t()));
    assertWholeDespiteFailures(() -> all.history(scan, 0), ledger.history(scan, 0, all.t()));
  }

  private void assertWholeDespiteFailures(Supplier<Iterator<Datom>> open, List<Datom> whole) {
    AtomicInteger untilFailure = new AtomicInteger();
    storage.strikes =
        () -> {
          if (untilFailure.decrementAndGet() == 0) {
            throw new VarveException(ErrorCode.UNAVAILABLE, "storage is away");
          }
          return false;
        };
    for (int step = 1; untilFailure.get() <= 0; step++) {
      untilFailure.set(step);
      Iterator<Datom> datoms = open.get();
      List<Datom> seen = new ArrayList<>();
      try {
        datoms.forEachRemaining(seen::add);
      } catch (VarveException _) {
        datoms.forEachRemaining(seen::add);
      }
      assertThat(seen).as("failed at step %d", step).isEqualTo(whole);
    }
  }

  @Test
  void aQueryDoesNotCatchUpASieveOnABulkLoad() {
    for (int i = 0; i < 1100; i++) {
      ledger.set(Ids.of(10 + i, 0), STATUS, OPEN);
    }
    ledger.commit();
    long absent = Ids.of(3, 0);
    assertThat(indexAll().sieve(STATUS, OPEN, 1000).admits(absent)).isFalse();

    for (int i = 0; i < 20_000; i++) {
      ledger.set(Ids.of(2000 + i, 0), STATUS, OPEN);
    }
    ledger.commit();

    assertThat(ledger.feed(db).sieve(STATUS, OPEN, 1000)).isSameAs(Sieve.OPEN);
    Sieve refetched = indexAll().sieve(STATUS, OPEN, 1000);
    assertThat(refetched.admits(absent)).isFalse();
    assertThat(refetched.vouchesFor(Ids.of(21_999, 0))).isTrue();
  }

  @Test
  void aNewRootCostsAWarmPeerNoFetch() {
    long other = Ids.of(4, 0);
    Db before = db.latest();
    assertThat(before.lookup(NUMBER, "C-1")).isEqualTo(CLAIM);
    assertThat(before.lookup(NUMBER, "C-2")).isEqualTo(Ids.NONE);
    assertThat(status(before)).containsExactly(OPEN);
    int fetches = storage.fetches.get();

    ledger.set(CLAIM, STATUS, CLOSED).set(other, NUMBER, "C-2").commit();
    Db after = indexAll();

    assertThat(db.noveltyBytes()).isZero();
    assertThat(after.lookup(NUMBER, "C-1")).isEqualTo(CLAIM);
    assertThat(after.lookup(NUMBER, "C-2")).isEqualTo(other);
    assertThat(status(after)).containsExactly(CLOSED);
    assertThat(status(before)).containsExactly(OPEN);
    assertThat(storage.fetches).hasValue(fetches);
  }

  @Test
  void aFetchThatLandsAfterItsNoveltyWasDroppedCountsOnlyForItsOwnT() {
    CompletableFuture<Unit> gate = new CompletableFuture<>();
    storage.delay = () -> gate;
    CompletableFuture<Unit> prefetch =
        db.latest().prefetch(List.of(Scan.entity(CLAIM, Scan.ANY), Scan.value(NUMBER, "C-2")));
    ledger.set(CLAIM, STATUS, CLOSED).set(CLAIM, NUMBER, "C-2").commit();
    Db after = indexAll();
    assertThat(db.noveltyBytes()).isZero();

    gate.complete(Unit.UNIT);

    assertThat(prefetch).isCompleted();
    assertThat(status(after)).containsExactly(CLOSED);
    assertThat(after.lookup(NUMBER, "C-2")).isEqualTo(CLAIM);
    assertThat(host.metrics().values()).containsEntry("db_fetched_gaps", 2.0);
  }

  @Test
  void aJumpLeavesTheCacheShortAndNotWrong() {
    assertThat(status(db.latest())).containsExactly(OPEN);
    ledger.set(CLAIM, STATUS, CLOSED).commit();

    db.adopt(storage.index(3));

    assertThat(status(db.latest())).containsExactly(CLOSED);
    assertThat(host.metrics().values()).containsEntry("db_fetched_gaps", 1.0);
  }

  @Test
  void readersOfOneKeyShareOneFetch() {
    storage.delay = () -> host.delay(Duration.ofMillis(1));

    List<CompletableFuture<List<Object>>> readers =
        Stream.generate(() -> host.spawn(() -> status(db.latest()))).limit(20).toList();

    readers.forEach(reader -> assertThat(world.await(reader)).containsExactly(OPEN));
    assertThat(storage.fetches).hasValue(1);
    assertThat(db.latest().prefetch(List.of(Scan.entity(CLAIM, STATUS)))).isCompleted();
  }

  @Test
  void aLongReadGoesOnAtItsOwnTWhenItsRunsAreCollected() {
    for (int i = 0; i < 60; i++) {
      ledger.set(Ids.of(3 + i % 20, 0), STATUS, i % 3 == 0 ? CLOSED : OPEN).commit();
    }
    Db held = indexAll();
    Scan scan = Scan.range(STATUS, null, null);
    List<Datom> read = new ArrayList<>();

    for (Iterator<Datom> rest = held.scan(scan); rest.hasNext(); ) {
      read.add(rest.next());
      ledger.retract(Ids.of(3 + read.size() % 20, 0), STATUS, OPEN).commit();
      storage.index(ledger.t());
      storage.collect();
    }

    assertThat(read).hasSize(21).isEqualTo(ledger.facts(scan, held.t()));
    assertThat(host.metrics().values().get("db_resumed_reads")).isGreaterThan(10);
  }

  @Test
  void aFailedFetchIsAnErrorAndIsNotRemembered() {
    storage.delay =
        () -> CompletableFuture.failedFuture(VarveException.corrupt("block 7 is damaged"));
    assertThatThrownBy(() -> db.latest().facts(CLAIM)).hasMessage("block 7 is damaged");

    storage.delay = () -> host.delay(Duration.ofMillis(1));
    assertThat(status(db.latest())).containsExactly(OPEN);
  }

  @Test
  void runsThatStayGoneEndInUnavailable() {
    Runs lost = storage.index(2);
    storage.collect();
    Db value =
        new TieredDb(host, lost, () -> CompletableFuture.completedFuture(lost), DbConfig.defaults())
            .latest();

    assertThatThrownBy(() -> value.facts(CLAIM))
        .isInstanceOfSatisfying(
            VarveException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.UNAVAILABLE));
  }

  @Test
  void aSweepOfColdFamiliesLeavesTheHotOnesCached() {
    for (int family = 2; family < 1200; family += 2) {
      ledger.set(Ids.of(family, 0), BODY, "x".repeat(600));
    }
    ledger.commit();
    storage.index(3);
    Db value = storage.open(host, DbConfig.defaults().withCacheBytes(100_000)).latest();
    Runnable hot = () -> IntStream.range(1, 21).forEach(i -> value.facts(Ids.of(2L * i, 0)));
    IntStream.range(21, 121).forEach(i -> value.facts(Ids.of(2L * i, 0)));
    IntStream.range(0, 10).forEach(_ -> hot.run());

    IntStream.range(121, 600).forEach(i -> value.facts(Ids.of(2L * i, 0)));
    int fetches = storage.fetches.get();
    hot.run();

    assertThat(storage.fetches).hasValue(fetches);
    assertThat(host.metrics().values().get("db_cache_bytes")).isLessThanOrEqualTo(100_000);
  }

  @Test
  void noveltyThatPilesUpTakesItsMemoryFromTheCacheAndFromLargeReads() {
    IntStream.range(1, 41).forEach(i -> ledger.set(Ids.of(2L * i, 0), BODY, "x".repeat(100_000)));
    ledger.commit();
    storage.index(3);
    SimHost small = world.host("small", Role.PEER);
    small.limitHeap(56 << 20);
    db = storage.open(small, DbConfig.defaults().withCacheBytes(8 << 20));
    Runnable readAll =
        () -> IntStream.range(1, 41).forEach(i -> db.latest().facts(Ids.of(2L * i, 0)));
    Runnable largeRead =
        () -> {
          try (Allowance allowance = db.latest().allowance()) {
            allowance.take(2 << 20);
          }
        };
    readAll.run();
    assertThat(small.metrics().values().get("db_cache_bytes")).isGreaterThan(4e6);

    for (int i = 0; i < 168; i++) {
      ledger.set(Ids.of(1000 + 2L * i, 0), BODY, "y".repeat(1 << 18)).commit();
    }
    ledger.feed(db);
    assertThat(small.metrics().values().get("db_cache_bytes")).isLessThanOrEqualTo(1 << 20);
    assertThatThrownBy(largeRead::run).hasMessageContaining("too little of this process's heap");

    indexAll();
    largeRead.run();
    readAll.run();
    assertThat(small.metrics().values().get("db_cache_bytes")).isGreaterThan(4e6);
  }

  @Test
  void aValueRevisedThousandsOfTimesReadsRightAtEveryTWhetherCachedOrGiant() {
    for (int i = 0; i < 1500; i++) {
      ledger
          .set(CLAIM, BODY, "v" + (ledger.t() + 1))
          .retract(CLAIM, TAGS, i - 1L)
          .set(CLAIM, TAGS, (long) i)
          .commit();
    }
    storage.index(1400);

    for (int maxDatoms : new int[] {100, 100_000}) {
      Db value =
          ledger.feed(
              storage.open(host, new DbConfig(1 << 20, 1 << 20, maxDatoms, 100, 256, 1 << 26)));
      for (long t = 3; t <= value.t(); t += maxDatoms == 100 ? 149 : 1) {
        assertThat(value.asOf(t).facts(CLAIM))
            .extracting(Datom::v)
            .containsExactly("C-1", OPEN, "v" + t, t - 3);
      }
    }
  }

  @Test
  void anIndexAddedLaterFindsEarlierValuesWhateverTheirScale() {
    ledger.set(CLAIM, AMOUNT, new BigDecimal("1.50")).commit();
    Scan scan = Scan.value(AMOUNT, new BigDecimal("1.5"));
    List<Datom> expected = List.of(new Datom(CLAIM, AMOUNT, new BigDecimal("1.50"), 3, true));
    assertThat(list(ledger.feed(db).scan(scan))).isEqualTo(expected);

    ledger.set(AMOUNT, BuiltIns.INDEX, true).commit();

    assertThat(list(ledger.feed(db).scan(scan))).isEqualTo(expected);
  }

  @Test
  void aSpeculativeValueNeverMixesWithWhatReallyCameNext() {
    Db base = db.latest();
    Keyword denied = new Keyword("status/denied");
    Db imagined =
        base.with(
            Frame.of(
                3,
                30,
                List.of(
                    new Datom(CLAIM, STATUS, OPEN, 3, false),
                    new Datom(CLAIM, STATUS, denied, 3, true)),
                Map.of(),
                0));
    ledger.set(CLAIM, STATUS, CLOSED).set(CLAIM, BODY, "real").commit();

    assertThat(status(ledger.feed(db))).containsExactly(CLOSED);
    assertThat(imagined.facts(CLAIM)).extracting(Datom::v).containsExactly("C-1", denied);
    assertThat(list(imagined.scan(Scan.attribute(BODY)))).isEmpty();
    assertThat(status(base)).containsExactly(OPEN);
  }

  @Test
  void todaysNamesWorkOnAnyDate() {
    ledger
        .set(NUMBER, BuiltIns.IDENT, new Keyword("claim/ref"))
        .define(140, "claim/late", ValueType.LONG, false)
        .commit();
    Db past = ledger.feed(db).asOf(2);

    assertThat(past.attribute(":claim/ref").ident()).isEqualTo(new Keyword("claim/number"));
    assertThat(past.resolve(List.of("claim/ref", "C-1"))).isEqualTo(CLAIM);
    assertThat(past.attribute("claim/late")).isNull();
    assertThat(past.resolve(":claim/late")).isEqualTo(Ids.NONE);
    assertThatThrownBy(() -> past.attribute("claim/lat"))
        .hasMessage("unknown attribute \"claim/lat\"");
  }

  @Test
  void valuesAreReadByTheirAttributesType() {
    Db value = db.latest();
    Attribute cover = value.attribute(COVER);

    assertThat(value.coerce(cover, List.of("1.50", List.of("claim/number", "C-1"))))
        .isEqualTo(List.of(new BigDecimal("1.50"), CLAIM));
    assertThat(value.coerce(cover, List.of("1.50", ":no/such"))).isNull();
    assertThatThrownBy(() -> value.coerce(cover, List.of(1)))
        .hasMessage(":claim/cover: [1] is not a tuple of 2 values");
    assertThatThrownBy(() -> value.resolve(List.of("claim/number", 7)))
        .hasMessage(":claim/number: 7 is not of type string");
    assertThatThrownBy(() -> value.resolve(List.of("claim/status", "status/open")))
        .hasMessageContaining(":claim/status is not unique");
    assertThatThrownBy(() -> value.resolve("C-1")).hasMessageContaining("\"C-1\" is not an entity");
    assertThatThrownBy(() -> value.asOf(3)).hasMessageContaining("runs from 0 to 2");
  }

  private Db indexAll() {
    ledger.feed(db);
    db.adopt(storage.index(ledger.t()));
    world.runFor(Duration.ofMillis(10));
    return db.latest();
  }

  private static List<Object> status(Db value) {
    return value.facts(CLAIM, STATUS).stream().map(Datom::v).toList();
  }
}

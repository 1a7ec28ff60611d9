package dev.varve.db;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Scan;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import dev.varve.simhost.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A database that is filled from another's cache gives the naive model's answers. */
class ParcelTest {
  private final Ledger ledger = new Ledger();
  private final FakeStorage storage = new FakeStorage(ledger);
  private final List<Parcel> parcels = new ArrayList<>();

  static LongStream seeds() {
    return RandomHistoryTest.seeds();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void whetherTheOtherIsAheadBehindSlowOrFailing(long seed) {
    SimWorld world = new SimWorld(seed);
    Host host = world.host("peer", Role.PEER);
    RandomGenerator random = new SplittableRandom(seed);
    RandomClaims claims = new RandomClaims(ledger, random);
    storage.delay =
        () -> host.delay(Duration.ofMillis(random.nextInt(10) == 0 ? random.nextInt(40) : 0));
    storage.filtersLoaded = random::nextBoolean;
    TieredDb relay = storage.open(world.host("relay", Role.RELAY), RandomClaims.config(random));
    HistorySource flaky =
        order ->
            random.nextInt(20) == 0
                ? CompletableFuture.failedFuture(VarveException.corrupt("planted"))
                : send(relay, order).thenCombine(storage.delay.get(), (parcel, _) -> parcel);
    TieredDb peer = storage.open(host, flaky, RandomClaims.config(random));
    ledger.feed(peer);
    List<CompletableFuture<Unit>> readers = new ArrayList<>();

    while (ledger.t() < 200) {
      claims.transact();
      for (TieredDb db : List.of(relay, peer)) {
        if (random.nextInt(3) == 0) {
          ledger.feed(db);
        }
        if (random.nextInt(8) == 0) {
          db.adopt(storage.index(Math.max(0, ledger.t() - random.nextInt(12))));
        }
      }
      Db newest = peer.latest();
      for (int i = 0; i < 4; i++) {
        readers.add(
            host.spawn(() -> {
              claims.check(host, newest);
              return Unit.UNIT;
            }));
      }
      world.runFor(Duration.ofMillis(random.nextInt(3)));
    }
    readers.forEach(world::await);
    assertThat(parcels).anyMatch(parcel -> !parcel.histories.isEmpty());
  }

  @Test
  void aUniqueValueBringsItsFamilyAndTheSmallOnesThatItNames() {
    Host host = new SimWorld(1).host("peer", Role.PEER);
    RandomClaims claims = new RandomClaims(ledger, new SplittableRandom(1));
    while (ledger.t() < 40) {
      claims.transact();
    }
    storage.index(ledger.t());
    TieredDb relay = storage.open(host, DbConfig.defaults());
    int named = 0;
    for (Datom unique : ledger.history(Scan.all(Index.EAVT), 0, ledger.t())) {
      if (!relay.latest().schema().attributeOf(unique.a()).isUnique()
          || Ids.isTransaction(unique.e())) {
        continue;
      }
      Db peer = storage.open(host, order -> send(relay, order), DbConfig.defaults()).latest();
      parcels.clear();
      long holder = peer.lookup(unique.a(), unique.v());
      long last = parcels.getFirst().histories.values().iterator().next().lastEntity(ledger.t());
      if (holder == last) {
        assertThat(peer.facts(holder)).isEqualTo(relay.latest().facts(holder));
        assertThat(parcels).hasSize(1);
        named += parcels.getFirst().histories.size() - 2;
      }
    }
    assertThat(named).isPositive();
  }

  @Test
  void aPartyWithALargeValueIsNotSentWithEachOfItsClaims() {
    long party = Ids.of(1, 0);
    long claim = Ids.of(2, 0);
    ledger.set(party, Ledger.BODY, "x".repeat(100_000)).set(claim, Ledger.PARTY, party).commit();
    storage.index(ledger.t());
    Host host = new SimWorld(1).host("peer", Role.PEER);
    TieredDb relay = storage.open(host, DbConfig.defaults());
    Db peer = storage.open(host, order -> send(relay, order), DbConfig.defaults()).latest();

    assertThat(peer.facts(claim)).hasSize(1);
    assertThat(parcels.getFirst().histories.keySet()).containsExactly(Key.holding(claim));
    assertThat(peer.facts(party)).isEqualTo(relay.latest().facts(party));
  }

  @Test
  void aRelayThatHasNotHeardOfAnIndexSendsNoListByIt() {
    storage.index(ledger.set(Ids.of(1, 0), Ledger.NAME, "Ada").commit().t());
    Host host = new SimWorld(1).host("peer", Role.PEER);
    TieredDb relay = storage.open(host, DbConfig.defaults());
    TieredDb peer = storage.open(host, order -> send(relay, order), DbConfig.defaults());
    ledger.set(Ids.of(2, 0), Ledger.NAME, "Ada").commit();
    ledger.feed(relay);
    ledger.set(Ledger.NAME, BuiltIns.INDEX, true).commit();

    assertThat(Ledger.list(ledger.feed(peer).scan(Scan.value(Ledger.NAME, "Ada"))))
        .map(Datom::e)
        .containsExactly(Ids.of(1, 0), Ids.of(2, 0));
  }

  private CompletableFuture<Parcel> send(TieredDb relay, Parcel.Order order) {
    return relay
        .pack(Parcel.Order.CODEC.decode(Parcel.Order.CODEC.encode(order)))
        .thenApply(parcel -> {
          parcels.add(parcel);
          return Parcel.CODEC.decode(Parcel.CODEC.encode(parcel));
        });
  }
}

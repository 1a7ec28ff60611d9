package dev.varve.db;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.index.run.RunConfig;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Scan;
import dev.varve.runtime.Address;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import dev.varve.runtime.system.LocalNetwork;
import dev.varve.simhost.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Whatever the caches, roots and delays, every read gives the naive model's answer. */
class RandomHistoryTest {
  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("varve.seeds", 40));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void answersDoNotDependOnCachesRootsOrDelays(long seed) {
    SimWorld world = new SimWorld(seed);
    Host host = world.host("peer", Role.PEER);
    RandomGenerator random = new SplittableRandom(seed);
    Ledger ledger = new Ledger();
    RandomClaims claims = new RandomClaims(ledger, random);
    FakeStorage storage = new FakeStorage(ledger);
    storage.delay =
        () -> host.delay(Duration.ofMillis(random.nextInt(10) == 0 ? random.nextInt(40) : 0));
    storage.strikes = () -> random.nextInt(2000) == 0;
    storage.filtersLoaded = random::nextBoolean;
    TieredDb db = storage.open(host, RandomClaims.config(random));
    List<Db> held = new ArrayList<>(List.of(db.latest()));
    List<CompletableFuture<Unit>> readers = new ArrayList<>();

    while (ledger.t() < 200) {
      claims.transact();
      if (random.nextInt(40) == 0) {
        claims.transact();
        db.adopt(storage.index(ledger.t()));
      }
      Db newest = ledger.feed(db);
      assertThat(newest.nextFamily()).isEqualTo(1 + lastFamily(ledger));
      if (random.nextInt(8) == 0) {
        db.adopt(storage.index(Math.max(0, ledger.t() - random.nextInt(12))));
      }
      if (random.nextInt(25) == 0) {
        storage.index(ledger.t());
        storage.collect();
      }
      assertThat(db.noveltyDatoms())
          .isEqualTo(ledger.history(Scan.all(Index.EAVT), db.indexedT(), ledger.t()).size());
      held.add(newest);
      for (Db value :
          List.of(
              newest,
              newest,
              newest,
              held.get(random.nextInt(held.size())),
              imagine(ledger, newest, random))) {
        readers.add(
            host.spawn(() -> {
              claims.check(host, value);
              return Unit.UNIT;
            }));
      }
      world.runFor(Duration.ofMillis(random.nextInt(3)));
    }
    readers.forEach(world::await);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void realRunsGiveTheSameAnswersThroughFlushesAndCollections(long seed) {
    Host host = new SimWorld(seed).host("peer", Role.PEER);
    RandomGenerator random = new SplittableRandom(seed);
    Ledger ledger = new Ledger();
    RandomClaims claims = new RandomClaims(ledger, random);
    RealStorage storage =
        new RealStorage(
            host,
            RunConfig.defaults().withSizes(256, 4096).withCaches(random.nextInt(2) << 20, 1 << 20));
    TieredDb db = storage.open(RandomClaims.config(random));

    while (ledger.t() < 150) {
      claims.transact();
      Db newest = ledger.feed(db);
      if (random.nextInt(20) == 0) {
        db.adopt(
            storage.flush(
                ledger.frames.subList((int) db.indexedT(), (int) ledger.t()), newest.schema()));
        if (random.nextBoolean()) {
          storage.compact(random.nextInt(1, 4), newest.schema());
        }
      }
      host.await(host.delay(Duration.ofMillis(1)));
      claims.check(host, newest);
      claims.check(host, newest);
      claims.check(host, imagine(ledger, newest, random));
    }
  }

  @Test
  void readersOnOtherThreadsNeedNoLock() throws Exception {
    Ledger ledger = new Ledger();
    RandomClaims claims = new RandomClaims(ledger, new SplittableRandom(1));
    FakeStorage storage = new FakeStorage(ledger);
    AtomicBoolean done = new AtomicBoolean();
    AtomicInteger reads = new AtomicInteger();
    try (Host host = new LocalNetwork().host("peer", Role.PEER, new Address("peer", 1), null);
        ExecutorService threads = Executors.newCachedThreadPool()) {
      storage.delay =
          () -> host.delay(Duration.ofNanos(ThreadLocalRandom.current().nextInt(500_000)));
      TieredDb db = storage.open(host, new DbConfig(30_000, 10_000, 200, 50, 64, 1 << 26));
      ledger.feed(db);
      List<Future<?>> readers = new ArrayList<>();
      for (int i = 0; i < 4; i++) {
        RandomClaims own = new RandomClaims(ledger, new SplittableRandom(i));
        readers.add(
            threads.submit(() -> {
              for (; !done.get(); reads.incrementAndGet()) {
                own.check(host, db.latest());
              }
            }));
      }
      try {
        while (ledger.t() < 600 && readers.stream().noneMatch(Future::isDone)) {
          if (reads.get() < 8 * ledger.t()) {
            host.await(host.delay(Duration.ofMillis(1)));
            continue;
          }
          claims.transact();
          ledger.feed(db);
          if (ledger.t() % 5 == 0) {
            db.adopt(storage.index(ledger.t() - 2));
          }
        }
      } finally {
        done.set(true);
      }
      for (Future<?> reader : readers) {
        reader.get();
      }
    }
  }

  /** Returns a value whose last transactions were given to {@code with}. */
  private static Db imagine(Ledger ledger, Db newest, RandomGenerator random) {
    Db db = newest.asOf(random.nextLong(newest.t()));
    for (int left = random.nextInt(1, 4); left > 0 && db.t() < newest.t(); left--) {
      db = db.with(ledger.frames.get((int) db.t()));
    }
    return db;
  }

  private static long lastFamily(Ledger ledger) {
    return Ids.family(
        ledger
            .history(Scan.all(Index.EAVT).entities(0, Ids.FIRST_TRANSACTION - 1), -1, ledger.t())
            .getLast()
            .e());
  }
}

package dev.varve.transactor.refusals;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.index.refusal.KeyTable;
import dev.varve.index.refusal.RefusalJobs;
import dev.varve.index.refusal.RefusalRefs;
import dev.varve.index.refusal.RefusedKey;
import dev.varve.index.refusal.RefusedKey.Name;
import dev.varve.memstore.MemoryRefs;
import dev.varve.memstore.MemorySegments;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimHost;
import dev.varve.simhost.SimWorld;
import dev.varve.storage.RefReader;
import dev.varve.storage.Refs;
import dev.varve.storage.SegmentId;
import dev.varve.storage.SegmentStore;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junitpioneer.jupiter.params.IntRangeSource;

/** The store of refusals alone, with tiny pages, over storage whose calls are slow and fail. */
class RefusalsTest {
  private static final RefusalConfig TINY =
      new RefusalConfig(4000, 300, 2, 64, Duration.ofSeconds(1));

  private final SimWorld world = new SimWorld(1);
  private final SimHost host = world.host("transactor", Role.TRANSACTOR);
  private final Random random = new Random(1);
  private final MemoryRefs refs = new MemoryRefs();
  private final MemorySegments segments = new MemorySegments();
  private final RefusalFilters filters = new RefusalFilters(host, segments, TINY.filterBytes());

  /** The highest level of each key whose refusal a caller may have heard. */
  private final Map<Name, Long> given = new HashMap<>();

  private double refFailures;
  private double segmentFailures;
  private boolean keepersAreSilent;
  private long recoveries;
  private long epoch;

  /** Deposed writers do not know it, and go on. */
  @ParameterizedTest
  @IntRangeSource(from = 0, to = 40)
  void noGivenRefusalIsLostWhateverFailsAndWhoeverStillWrites(int seed) {
    random.setSeed(seed);
    List<Refusals> writers = new ArrayList<>();
    for (int term = 0; term < 6; term++) {
      writers.add(takeOver());
      assertKnowsAll(writers.getLast());
      refFailures = random.nextInt(3) * 0.03;
      segmentFailures = random.nextInt(3) * 0.03;
      for (int left = random.nextInt(600); left > 0; left--) {
        Refusals writer =
            random.nextInt(5) > 0 ? writers.getLast() : writers.get(random.nextInt(writers.size()));
        refuse(writer, "k" + random.nextInt(1500), random.nextInt(8));
        world.runFor(Duration.ofMillis(random.nextInt(30)));
      }
      refFailures = 0;
      segmentFailures = 0;
    }
    Refusals last = takeOver();
    writers.forEach(Refusals::close);
    world.runFor(Duration.ofSeconds(30));
    assertKnowsAll(last);
    assertThat(given).hasSizeGreaterThan(200);
    assertThat(segments.jobs().join().stream().filter(RefusalJobs::isKeyTable))
        .hasSizeBetween(1, 15)
        .containsExactlyInAnyOrderElementsOf(
            RefusalRefs.keyTables(host, refs).stream().map(KeyTable::job).toList());
  }

  @Test
  void filtersStayWithinTheirMemoryAndRefsWithinTheirs() {
    Refusals writer = takeOver();
    refuseInTurn(writer, 0, 20_000);
    world.runFor(Duration.ofMinutes(1));
    assertThat(given).hasSize(20_000);
    assertKnowsAll(writer);
    assertThat(writer.level(Name.of("never"))).isEqualTo(RefusedKey.NEVER);
    assertThat(filters.bytes()).isBetween(1L, TINY.filterBytes() * 5 / 4);
    assertThat(RefusalRefs.snapshot(host, refs).journal()).hasSizeLessThan(2000);
  }

  @Test
  void withoutKeepersItGivesWhatItCanStoreAndThenRecovers() {
    Refusals writer = takeOver();
    segmentFailures = 1;
    refuseInTurn(writer, 0, 3000);
    assertThat(given).hasSizeBetween(100, 2000);
    segmentFailures = 0;
    world.runFor(Duration.ofSeconds(10));
    refuse(writer, "later", 1);
    world.runFor(Duration.ofSeconds(1));
    assertThat(given).containsKey(Name.of("later"));
    assertKnowsAll(takeOver());
  }

  @Test
  void aRecoveryThatPutsTheListBackFindsTheTablesThatReplacedItsOwn() {
    Refusals writer = takeOver();
    refuseInTurn(writer, 0, 200);
    RefReader.Ref early = refs.read(RefusalRefs.TABLES.name()).join();
    refuseInTurn(writer, 200, 3000);
    world.runFor(Duration.ofSeconds(30));
    writer.close();
    refs.putBack(RefusalRefs.TABLES.name(), early);
    recoveries++;
    assertKnowsAll(takeOver());
  }

  @Test
  void tablesThatARecoveryFindsAreMergedIntoNoMorePartsThanTheirKeysNeed() {
    takeOver().close();
    RefReader.Ref early = refs.read(RefusalRefs.TABLES.name()).join();
    for (int i = 0; i < 4; i++) {
      RefusedKey key = new RefusedKey(Name.of("k" + i), 1);
      KeyTable table = KeyTable.plan(random, 1, TINY.keysPerPart());
      segments.put(table.segments().getFirst(), table.encode(0, List.of(key))).join();
      given.put(key.name(), key.level());
    }
    refs.putBack(RefusalRefs.TABLES.name(), early);
    recoveries++;
    Refusals next = takeOver();
    world.runFor(Duration.ofSeconds(30));

    assertThat(segments.segments().size()).isLessThanOrEqualTo(4);
    assertThat(RefusalRefs.keyTables(host, refs)).hasSize(1);
    assertKnowsAll(next);
  }

  @Test
  void aRecoveryTakesBackTheTablesOfKeepersThatWereSilent() {
    Refusals writer = takeOver();
    RefReader.Ref early = refs.read(RefusalRefs.TABLES.name()).join();
    refuseInTurn(writer, 0, 3000);
    world.runFor(Duration.ofSeconds(30));
    writer.close();
    refs.putBack(RefusalRefs.TABLES.name(), early);
    recoveries++;

    keepersAreSilent = true;
    takeOver().close();
    Refusals next = takeOver();
    world.runFor(Duration.ofSeconds(30));
    keepersAreSilent = false;
    world.runFor(Duration.ofSeconds(30));

    assertKnowsAll(next);
    assertThat(RefusalRefs.TABLES.decode(refs.read(RefusalRefs.TABLES.name()).join()).recoveries())
        .isOne();
  }

  /** One keeper missed the deletion of a table that had been merged. */
  @Test
  void aRecoveryDropsATableOfWhichOnlyTheFirstPartIsLeft() {
    Refusals writer = takeOver();
    refuseInTurn(writer, 0, 600);
    RefReader.Ref early = refs.read(RefusalRefs.TABLES.name()).join();
    var stored = segments.segments();
    refuseInTurn(writer, 600, 5000);
    world.runFor(Duration.ofSeconds(30));
    writer.close();
    SegmentId left =
        RefusalRefs.TABLES.decode(early).keys().stream()
            .filter(table -> table.parts() > 1 && !segments.jobs().join().contains(table.job()))
            .map(table -> table.segments().getFirst())
            .findFirst()
            .orElseThrow();
    segments.put(left, stored.get(left)).join();
    refs.putBack(RefusalRefs.TABLES.name(), early);
    recoveries++;
    assertKnowsAll(takeOver());
  }

  private Refusals takeOver() {
    WritersRefs own = new WritersRefs(host, unreliable(Refs.class, refs), ++epoch);
    Refusals refusals =
        new Refusals(host, own, unreliable(SegmentStore.class, segments), filters, TINY);
    refusals.startUpkeep();
    return refusals;
  }

  private void refuseInTurn(Refusals writer, int from, int to) {
    for (int i = from; i < to; i++) {
      refuse(writer, "k" + i, 1);
      world.runFor(Duration.ofMillis(5));
    }
  }

  private void refuse(Refusals writer, String key, long level) {
    Name name = Name.of(key);
    try {
      writer
          .store(writer.add(new RefusedKey(name, level)))
          .thenRun(() -> given.merge(name, level, Math::max));
    } catch (VarveException e) {
      assertThat(e.code()).isEqualTo(ErrorCode.OVERLOADED);
    }
  }

  private void assertKnowsAll(Refusals writer) {
    new HashMap<>(given)
        .forEach((name, level) -> assertThat(writer.level(name)).isGreaterThanOrEqualTo(level));
  }

  /** A call that fails may have taken effect, or may yet. */
  private <T> T unreliable(Class<T> type, T target) {
    InvocationHandler handler =
        (_, method, args) -> {
          if (method.getName().equals("recoveries")) {
            return recoveries;
          }
          if (keepersAreSilent && method.getName().equals("jobs")) {
            return CompletableFuture.completedFuture(List.of());
          }
          boolean fails =
              (keepersAreSilent && method.getName().equals("everyJob"))
                  || random.nextDouble() < (type == Refs.class ? refFailures : segmentFailures);
          boolean arrives = !fails || (segmentFailures < 1 && random.nextBoolean());
          Duration way = Duration.ofMillis(random.nextInt(fails ? 3000 : 6));
          CompletableFuture<Object> call =
              host.spawn(() -> {
                host.await(host.delay(way));
                Object reply =
                    arrives ? host.await((CompletableFuture<?>) method.invoke(target, args)) : way;
                host.await(host.delay(way));
                return reply;
              });
          return fails
              ? CompletableFuture.failedFuture(
                  new VarveException(ErrorCode.UNAVAILABLE, "no reply"))
              : call;
        };
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}

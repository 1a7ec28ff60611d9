package dev.varve.index.run.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.index.run.History;
import dev.varve.index.run.RunConfig;
import dev.varve.index.run.RunRef;
import dev.varve.index.run.Runs;
import dev.varve.index.run.Shelf;
import dev.varve.index.run.format.BlockDecoder;
import dev.varve.index.run.format.Order;
import dev.varve.index.run.format.ValueFilter;
import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Keyword;
import dev.varve.model.Scan;
import dev.varve.model.ValueType;
import dev.varve.storage.Block;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What reads cost in round trips and blocks, and runs in files and bytes. */
final class ReadCostTest {
  private static final RunConfig SMALL =
      new RunConfig(2000, 64_000, 1024, 1 << 26, 0, 1 << 20, false, 0);
  private static final Keyword OPEN = new Keyword("status/open");
  private static final Keyword CLOSED = new Keyword("status/closed");

  private final History history = new History();
  private final Shelf shelf = new Shelf(1, SMALL);
  private final int number = history.define(ValueType.STRING, false);
  private final int status = history.define(ValueType.KEYWORD, false);
  private final int amount = history.define(ValueType.LONG, false);
  private final int note = history.define(ValueType.STRING, false);
  private int claims;

  private record Cost(long roundTrips, long blocks) {}

  ReadCostTest() {
    history.add(number, BuiltIns.UNIQUE, BuiltIns.UNIQUE_IDENTITY);
    history.add(status, BuiltIns.INDEX, true);
    history.commit();
  }

  @Test
  void theBlocksOfALargeFamilyAreLeftToItsReaderAndThoseOfALookUpAreKept() {
    addClaims(300);
    shelf.flush(history);
    Runs runs = shelf.open(SMALL.withCaches(1 << 20, 1 << 20));
    Runs.Read family = all(Scan.all(Index.EAVT).entities(claim(7), claim(27) - 1));
    Runs.Read lookUp = all(Scan.value(number, "C-7"));
    shelf.fetch(runs, family);
    shelf.fetch(runs, lookUp);
    shelf.world.runFor(Duration.ofSeconds(1));

    assertThat(runs.fetch(List.of(lookUp), 10)).isCompleted();
    assertThat(cost(() -> shelf.fetch(runs, family))).isNotEqualTo(new Cost(0, 0));
  }

  @Test
  void aMissOnSomethingSmallBringsItsNeighboursOnlyWhileTheCacheHasRoom() {
    addClaims(900);
    shelf.flush(history);
    IntFunction<Runs.Read> family =
        i -> all(Scan.all(Index.EAVT).entities(claim(i), claim(i + 1) - 1));
    IntFunction<Runs.Read> lookUp = i -> all(Scan.value(number, "C-" + i));

    for (IntFunction<Runs.Read> read : List.of(family, lookUp)) {
      Runs roomy = shelf.open(SMALL.withCaches(1 << 20, 0));
      assertThat(shelf.fetch(roomy, read.apply(500))).isNotEmpty();
      assertThat(cost(() -> assertThat(shelf.fetch(roomy, read.apply(590))).isNotEmpty()))
          .isEqualTo(new Cost(0, 0));

      Runs full = shelf.open(SMALL.withCaches(0, 0));
      assertThat(cost(() -> shelf.fetch(full, read.apply(500)))).isEqualTo(new Cost(1, 1));
    }
  }

  @Test
  void theValuesThatListsSearchForComeToBeKnownFromMemoryUntilTheirRunIsReplaced() {
    addClaims(300);
    long firstT = shelf.flush(history).lastT();
    history.set(claim(7), amount, -1L);
    history.set(claim(8), note, "Its amount stays.");
    history.commit();
    history.set(claim(7), amount, -2L);
    history.commit();
    shelf.flush(history);
    RunOpener opener = shelf.opener(SMALL.withLocalCopies(0, 1 << 20));
    Runs runs = shelf.host.await(opener.open(shelf.runs));
    assertThat(runs.peekValue(claim(9), amount, history.t())).isNull();

    shelf.host.await(
        runs.latest(
            List.of(new Runs.Seek(claim(7), amount, 0), new Runs.Seek(claim(8), amount, 0)),
            history.t()));
    shelf.world.runFor(Duration.ofSeconds(1));
    for (int i = 1; i <= claims; i++) {
      for (long t : List.of(firstT, history.t())) {
        Runs.Read field = new Runs.Read(Scan.entity(claim(i), amount), 0, t, false);
        assertThat(runs.peekValue(claim(i), amount, t))
            .isEqualTo(history.answer(field, history.schema).getLast());
      }
    }
    assertThat(runs.peekValue(claim(7), amount, firstT + 1)).as("replaced in its run").isNull();

    shelf.merge(0, 2, history.schema);
    shelf.host.await(opener.open(shelf.runs));
    shelf.host.await(opener.open(shelf.runs));
    assertThat(shelf.host.metrics().values()).containsEntry("run_column_bytes", 0.0);
  }

  @Test
  void aClaimNumberCostsOneBlockAndANewOneNone() {
    for (int i = 0; i < 6; i++) {
      addClaims(300);
      shelf.flush(history);
    }
    Runs runs = shelf.open(SMALL);
    shelf.fetch(runs, all(Scan.value(number, "C-1")));
    shelf.world.runFor(Duration.ofSeconds(1));

    assertThat(
            cost(() ->
                assertThat(shelf.fetch(runs, all(Scan.value(number, "C-777"))))
                    .extracting(Datom::e)
                    .containsExactly(claim(777))))
        .isEqualTo(new Cost(1, 1));
    assertThat(runs.mayHoldValue(number, "C-777", 0, runs.indexedT())).isTrue();
    assertThat(runs.mayHoldValue(number, "C-9999", 0, runs.indexedT())).isFalse();
    assertThat(runs.fetch(List.of(all(Scan.value(number, "C-9999"))), 10))
        .isCompletedWithValue(List.of(new Runs.Fetched(List.of(), true)));
  }

  @Test
  void theHoldersOfACommonValueCostOneBlockAndANumberLiesInOneRun() {
    addClaims(3000);
    shelf.flush(history);
    addClaims(3000);
    shelf.flush(history);
    Runs runs = shelf.open(SMALL);
    Runs.Read open =
        new Runs.Read(Scan.value(status, OPEN), 0, shelf.runs.getFirst().lastT(), false);

    assertThat(
            cost(() ->
                assertThat(
                        shelf
                            .host
                            .await(runs.holdings(open, false))
                            .getFirst()
                            .asserted()
                            .getCardinality())
                    .isEqualTo(3000)))
        .isEqualTo(new Cost(1, 1));
    assertThat(runs.reachBack(claim(7), number, runs.indexedT(), 0)).isEqualTo(open.upToT());
    assertThat(runs.reachBack(claim(7), number, runs.indexedT(), 1)).isZero();
  }

  @Test
  void aFilterLetsThroughFewAbsentValues() {
    RandomGenerator random = new SplittableRandom(1);
    ValueFilter filter = ValueFilter.sizedFor(100_000);
    long[] present = random.longs(100_000).toArray();
    LongStream.of(present).forEach(filter::add);

    assertThat(LongStream.of(present).filter(filter::mayHold).count()).isEqualTo(100_000);
    assertThat(random.longs(1_000_000).filter(filter::mayHold).count()).isBetween(500L, 1500L);
  }

  @Test
  void filtersStayWithinTheirMemoryAndOnlyThoseInUseAreLoaded() {
    for (int i = 0; i < 4; i++) {
      addClaims(320);
      shelf.flush(history);
    }
    Runs runs = shelf.open(SMALL.withCaches(0, 1500));
    assertThat(shelf.host.metrics().values()).containsEntry("run_filter_bytes", 0.0);
    for (int i = 1; i <= claims; i += 100) {
      assertThat(shelf.fetch(runs, all(Scan.value(number, "C-" + i)))).hasSize(1);
    }
    assertThat(shelf.host.metrics().values()).containsEntry("run_filter_bytes", 2 * 640.0);
  }

  @Test
  void aTransactorHasANewRunsFiltersWhenItAdoptsIt() {
    RunOpener opener = shelf.opener(SMALL.withPreloadedFilters());
    shelf.host.await(opener.open(List.of()));
    addClaims(100);
    shelf.flush(history);
    Runs runs = shelf.host.await(opener.open(shelf.runs));

    assertThat(cost(() -> shelf.fetch(runs, all(Scan.value(number, "C-55x")))))
        .isEqualTo(new Cost(0, 0));
    assertThat(cost(() -> opener.open(shelf.runs))).isEqualTo(new Cost(0, 0));
  }

  @Test
  void aTransactorShortOfMemoryKeepsNarrowerFiltersOfEveryRun() {
    for (int size : new int[] {8000, 2000, 500, 125}) {
      addClaims(size);
      shelf.flush(history);
    }
    // Each claim has a number, and its transaction a key.
    long wholeBytes = 4L * claims;
    RunOpener opener = shelf.opener(SMALL.withCaches(0, wholeBytes / 2).withPreloadedFilters());
    shelf.host.await(opener.open(List.of()));
    Runs runs = shelf.host.await(opener.open(shelf.runs));

    assertThat(shelf.host.metrics().values().get("run_filter_bytes"))
        .isBetween(wholeBytes / 3.0, wholeBytes / 2.0);
    assertThat(IntStream.rangeClosed(1, claims))
        .allMatch(i -> runs.mayHoldValue(number, "C-" + i, 0, Long.MAX_VALUE));
    assertThat(
            IntStream.range(0, 10_000)
                .filter(i -> runs.mayHoldValue(number, "D-" + i, 0, Long.MAX_VALUE))
                .count())
        .isLessThan(1000);
  }

  @Test
  void aNarrowerFilterHoldsEveryValueAndLetsThroughWhatItsWidthSays() {
    ValueFilter whole = ValueFilter.sizedFor(100_000);
    new Random(1).longs(100_000).forEach(whole::add);
    for (int width = 1; width <= ValueFilter.GROUP_WORDS; width++) {
      ValueFilter filter = whole.narrowedTo(width);
      assertThat(new Random(1).longs(100_000).allMatch(filter::mayHold)).isTrue();
      assertThat(new Random(2).longs(200_000).filter(filter::mayHold).count() / 200_000.0)
          .isBetween(ValueFilter.passes(width) * 0.75, ValueFilter.passes(width) * 1.25);
    }
  }

  @Test
  void aFilterThatIsMadeInPartsHoldsEveryValue() {
    Shelf cramped = new Shelf(1, new RunConfig(2000, 64_000, 1024, 1024, 0, 1 << 20, true, 0));
    for (int half = 0; half < 2; half++) {
      for (int i = 0; i < 20_000; i++) {
        history.add(claim(1) + i + 20_000L * half, number, "C-" + half + "-" + i);
      }
      history.commit();
      cramped.flush(history);
    }
    cramped.merge(0, 2, history.schema);
    RunOpener opener = cramped.opener(SMALL.withPreloadedFilters());
    cramped.host.await(opener.open(List.of()));
    Runs runs = cramped.host.await(opener.open(cramped.runs));

    assertThat(IntStream.range(0, 40_000))
        .allMatch(i -> runs.mayHoldValue(number, "C-" + i % 2 + "-" + i / 2, 0, Long.MAX_VALUE));
    assertThat(
            IntStream.range(0, 10_000)
                .filter(i -> runs.mayHoldValue(number, "D-" + i, 0, Long.MAX_VALUE))
                .count())
        .isLessThan(50);
  }

  @Test
  void familiesTransactionsAndValuesShareOneRoundTripAndAreThenCached() {
    addClaims(400);
    shelf.flush(history);
    addClaims(400);
    shelf.flush(history);
    Runs runs = shelf.open(SMALL.withCaches(1 << 20, 0));
    List<Runs.Read> reads =
        Stream.of(
                Scan.all(Index.EAVT).entities(claim(399), claim(400) - 1),
                Scan.entity(Ids.transaction(17), Scan.ANY),
                Scan.entity(Ids.transaction(700), Scan.ANY),
                Scan.value(number, "C-5"))
            .map(this::all)
            .toList();

    assertThat(cost(() -> shelf.host.await(runs.fetch(reads, 100))).roundTrips()).isEqualTo(1);
    assertThat(runs.fetch(reads, 100).resultNow())
        .extracting(Runs.Fetched::datoms)
        .isEqualTo(reads.stream().map(read -> history.answer(read, history.schema)).toList());
  }

  @Test
  void theLastOfManyRevisionsIsOneSeekAndADateOneBlock() {
    for (long i = 0; i < 20_000; i++) {
      history.set(claim(1), amount, i);
      history.commit();
    }
    shelf.flush(history);
    Runs runs = shelf.open(SMALL);

    assertThat(shelf.host.await(runs.latest(List.of(new Runs.Seek(claim(1), amount, 0)), 12_347)))
        .isEqualTo(shelf.host.await(runs.last(claim(1), amount, 12_347)));
    assertThat(
            cost(() ->
                assertThat(shelf.host.await(runs.last(claim(1), amount, 12_347)))
                    .containsExactly(new Datom(claim(1), amount, 12_345L, 12_347, true))))
        .isEqualTo(new Cost(1, 1));
    assertThat(
            cost(() ->
                assertThat(shelf.host.await(runs.tAt(History.instantMicros(777) + 5)))
                    .isEqualTo(777)))
        .isEqualTo(new Cost(1, 1));
    assertThat(shelf.host.await(runs.fetch(List.of(all(Scan.entity(claim(1), Scan.ANY))), 100)))
        .containsExactly(new Runs.Fetched(List.of(), false));
  }

  @Test
  void openClaimsSkipThoseThatClosedOnceTheRunsAreMerged() {
    for (int i = 0; i < 3; i++) {
      addClaims(1000);
      shelf.flush(history);
    }
    shelf.merge(0, 3, history.schema);
    Runs runs = shelf.open(SMALL);
    Runs.Read open = new Runs.Read(Scan.value(status, OPEN), 0, history.t(), true);

    assertThat(
            cost(() ->
                assertThat(Shelf.scan(runs, open))
                    .extracting(Datom::e)
                    .containsExactly(claim(2998), claim(2999), claim(3000))))
        .isEqualTo(new Cost(1, 1));
    assertThat(runs.estimate(open)).isEqualTo(3);
    assertThat(runs.estimate(all(Scan.value(status, OPEN)))).isEqualTo(5997);
    assertThat(runs.estimate(all(Scan.value(number, "C-5")))).isEqualTo(1);
    assertThat(runs.estimate(all(Scan.attribute(amount)))).isEqualTo(3000);
    assertThat(runs.estimate(all(Scan.value(amount, 7L)))).isBetween(5L, 20L);
    assertThat(runs.estimate(all(Scan.attribute(note)))).isZero();
  }

  @Test
  void aSmallRunIsOneFileAndALargeOneIsShardedByFamily() {
    addClaims(100);
    RunRef small = shelf.flush(history);
    addClaims(5000);
    RunRef large = shelf.flush(history);

    assertThat(shelf.host.await(shelf.opener(SMALL).segments(small))).hasSize(1);
    assertThat(shelf.host.await(shelf.opener(SMALL).segments(large)))
        .containsExactlyInAnyOrderElementsOf(
            shelf.store.segments().keySet().stream()
                .filter(id -> id.job().equals(large.job()))
                .toList());
    Map<Long, Long> shardOfFamily = new TreeMap<>();
    shelf
        .store
        .segments()
        .forEach((id, blocks) -> {
          for (Block block : blocks) {
            if (id.job().equals(large.job()) && block.firstKey()[0] == Order.EAVT.live()) {
              LongStream.of(BlockDecoder.decode(block.payload()).e)
                  .forEach(e -> shardOfFamily.put(Ids.family(e), id.shard()));
            }
          }
        });
    assertThat(
            LongStream.range(claims / 2, claims - 50)
                .filter(family -> shardOfFamily.get(family) != family / 1024))
        .isEmpty();
  }

  @Test
  void aMegabyteValueIsStoredOnceThoughRetracted() {
    byte[] noise = new byte[750_000];
    new SplittableRandom(1).nextBytes(noise);
    history.set(claim(1), note, Base64.getEncoder().encodeToString(noise));
    history.commit();
    history.set(claim(1), note, "short");
    history.commit();

    assertThat(shelf.flush(history).bytes()).isBetween(750_000L, 800_000L);
    for (Scan scan :
        List.of(Scan.entity(claim(1), note), Scan.attribute(note), Scan.range(note, null, null))) {
      assertThat(shelf.fetch(shelf.open(SMALL), all(scan)))
          .hasSize(3)
          .isEqualTo(history.answer(all(scan), history.schema));
    }
  }

  @Test
  void mergingARunAloneIndexesAnOlderAttribute() {
    addClaims(3000);
    RunRef before = shelf.flush(history);
    history.add(amount, BuiltIns.INDEX, true);
    history.commit();
    shelf.flush(history);
    Runs.Read read = all(Scan.value(amount, 7L));
    List<Datom> expected = history.answer(read, history.schema);
    Runs slow = shelf.open(SMALL);
    assertThat(
            cost(() -> assertThat(shelf.fetch(slow, read)).hasSize(10).isEqualTo(expected))
                .blocks())
        .isGreaterThan(8);
    assertThat(RunOpener.needsIndexing(shelf.opener(SMALL).openOne(before), history.schema))
        .isTrue();

    RunRef after = shelf.merge(0, 1, history.schema);
    Runs fast = shelf.open(SMALL);
    assertThat(cost(() -> assertThat(shelf.fetch(fast, read)).isEqualTo(expected)))
        .isEqualTo(new Cost(1, 1));
    assertThat(RunOpener.needsIndexing(shelf.opener(SMALL).openOne(after), history.schema))
        .isFalse();
  }

  @Test
  void mergingARunAloneGivesANewlyUniqueAttributeItsFilter() {
    history.add(note, BuiltIns.INDEX, true);
    history.set(claim(1), note, "only");
    history.commit();
    RunRef before = shelf.flush(history);
    history.add(note, BuiltIns.UNIQUE, BuiltIns.UNIQUE_VALUE);
    history.commit();
    RunRef after = shelf.merge(0, 1, history.schema);

    assertThat(RunOpener.needsIndexing(shelf.opener(SMALL).openOne(before), history.schema))
        .isTrue();
    assertThat(RunOpener.needsIndexing(shelf.opener(SMALL).openOne(after), history.schema))
        .isFalse();
  }

  @Test
  void aCommonValueStandsOutAmongManyRareOnes() {
    for (int i = 1; i <= 5000; i++) {
      history.set(claim(i), amount, i % 4 == 0 ? 0L : i);
    }
    history.commit();
    shelf.flush(history);
    Runs runs = shelf.open(SMALL);

    assertThat(runs.estimate(all(Scan.value(amount, 0L)))).isBetween(1150L, 1250L);
    assertThat(runs.estimate(all(Scan.value(amount, 1L)))).isBetween(1L, 2L);
  }

  /** Opens claims, each of which closes when the third after it opens. */
  private void addClaims(int count) {
    for (int i = 0; i < count; i++) {
      claims++;
      history.set(claim(claims), number, "C-" + claims);
      history.set(claim(claims), status, OPEN);
      history.set(claim(claims), amount, claims % 300L);
      history.set(Ids.of(claims, 1), BuiltIns.DOC, Long.toString(claims * 0x9E3779B97F4A7C15L));
      if (claims > 3) {
        history.set(claim(claims - 3), status, CLOSED);
      }
      history.commit();
    }
  }

  private static long claim(long family) {
    return Ids.of(family, 0);
  }

  private Runs.Read all(Scan scan) {
    return new Runs.Read(scan, 0, history.t(), false);
  }

  private Cost cost(Runnable work) {
    Cost before = new Cost(shelf.store.reads(), shelf.store.blocksRead());
    work.run();
    return new Cost(
        shelf.store.reads() - before.roundTrips(), shelf.store.blocksRead() - before.blocks());
  }
}

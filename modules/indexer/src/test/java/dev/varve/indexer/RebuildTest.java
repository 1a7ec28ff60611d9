package dev.varve.indexer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.index.log.Stretch;
import dev.varve.index.run.RunRef;
import dev.varve.model.Batch;
import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.Keyword;
import dev.varve.model.Position;
import dev.varve.model.ValueType;
import dev.varve.simhost.SimHost;
import dev.varve.storage.SegmentId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Segments that lose every copy. */
class RebuildTest {
  private final Rig rig = new Rig(1, false);

  private void trickle(int rounds) {
    for (int i = 0; i < rounds; i++) {
      rig.write(8);
      rig.awaitIndexed();
    }
  }

  private void lose(Predicate<SegmentId> chosen) {
    List<SegmentId> ids = rig.segments.segments().keySet().stream().filter(chosen).toList();
    assertThat(ids).isNotEmpty();
    rig.lose(ids);
  }

  private static boolean isOfRun(SegmentId id) {
    return IndexerTerm.Kind.of(id.job()) == IndexerTerm.Kind.RUN;
  }

  private static double figure(SimHost host, String name) {
    return host.metrics().values().get(name);
  }

  @Test
  void aStandbyFlushesThoughNoOldRunCanBeOpenedOrRebuilt() {
    Rig rig = new Rig(1, false);
    Rig.Node active = rig.start("a");
    rig.write(100);
    rig.settleAndCheck();
    rig.start("b");
    rig.world.runFor(Duration.ofSeconds(2));

    active.host().kill();
    rig.lose(List.copyOf(rig.segments.segments().keySet()));
    rig.write(5);
    rig.awaitIndexed();

    assertThat(rig.catalog().root().indexed().t()).isEqualTo(105);
  }

  @Test
  void anIndexerThatHasJustStartedFlushesThoughNoOldRunCanBeOpenedOrRebuilt() {
    Rig rig = new Rig(1, false);
    Rig.Node active = rig.start("a");
    rig.write(Rig.INDEX_T + 50);
    rig.settleAndCheck();

    active.host().kill();
    rig.lose(List.copyOf(rig.segments.segments().keySet()));
    rig.start("b");
    rig.write(5);
    rig.awaitIndexed();

    assertThat(rig.catalog().root().indexed().t()).isEqualTo(Rig.INDEX_T + 55);
  }

  @Test
  void aRunThatLosesOneSegmentIsMadeAgainAndNothingElseIs() {
    SimHost host = rig.start("a").host();
    trickle(60);
    rig.settleAndCheck();
    RunRef largest = rig.catalog().root().runs().getFirst();
    assertThat(figure(host, "indexer_rebuilt")).isZero();

    lose(id -> id.job().equals(largest.job()) && id.part() == 1);
    rig.settleAndCheck();

    assertThat(figure(host, "indexer_rebuilt")).isEqualTo(1);
    assertThat(figure(host, "indexer_lost")).isZero();
    assertThat(rig.catalog().root().runs().getFirst().digest()).isEqualTo(largest.digest());
  }

  @Test
  void aRunOfSmallFactsIsMadeAgainInPiecesOfFewBytes() {
    IndexerConfig tiny = rig.config;
    rig.config =
        new IndexerConfig(
            1_000_000,
            tiny.timing(),
            new IndexerConfig.Limits(2048, 16 << 10, 1, 1 << 20),
            new Tiering(3, 30, 1_000_000),
            tiny.logTiers(),
            tiny.runs(),
            tiny.stretches());
    rig.write(1);
    rig.write(300, 60);
    rig.start("a");
    rig.settleAndCheck();
    RunRef largest = rig.catalog().root().runs().getFirst();
    Set<SegmentId.Job> written = new HashSet<>();
    rig.damage =
        (id, blocks) -> {
          written.add(id.job());
          return blocks;
        };

    lose(id -> id.job().equals(largest.job()));
    rig.world.runUntil(() -> !rig.listed().contains(largest.job()), Duration.ofMinutes(5));

    assertThat(written).hasSizeGreaterThan((int) largest.datoms() / (2048 + 128));
  }

  @Test
  void aLargeRunIsMadeAgainFromAFewPiecesAtATime() {
    SimHost first = rig.start("a").host();
    trickle(60);
    rig.settleAndCheck();
    first.kill();
    RunRef largest = rig.catalog().root().runs().getFirst();
    IndexerConfig tiny = rig.config;
    rig.config =
        new IndexerConfig(
            tiny.flushAfterFacts(),
            tiny.timing(),
            new IndexerConfig.Limits(512, 128, 3, 1 << 20),
            tiny.runTiers(),
            tiny.logTiers(),
            tiny.runs(),
            tiny.stretches());
    List<Long> readTogether = new ArrayList<>();
    rig.jobsRead.clear();
    rig.damage =
        (id, blocks) -> {
          readTogether.add(
              rig.jobsRead.stream().filter(job -> job.epoch() == id.job().epoch()).count());
          rig.jobsRead.clear();
          return blocks;
        };

    lose(id -> id.job().equals(largest.job()));
    SimHost host = rig.start("b").host();
    rig.world.runUntil(() -> !rig.listed().contains(largest.job()), Duration.ofMinutes(5));
    rig.settleAndCheck();

    assertThat(figure(host, "indexer_rebuilt")).isEqualTo(1);
    assertThat(Collections.max(readTogether)).isBetween(2L, 10L);
  }

  @Test
  void mergesThatMeetALostRunGoOnOnceItIsBack() {
    rig.start("a");
    trickle(20);
    lose(RebuildTest::isOfRun);
    trickle(60);
    rig.settleAndCheck();
    assertThat(rig.catalog().root().runs()).hasSizeLessThan(10);
  }

  @Test
  void aNewIndexerKeepsItsLeaseThroughARebuildThatHoldsUpItsFlushes() {
    SimHost first = rig.start("a").host();
    trickle(60);
    first.kill();
    lose(RebuildTest::isOfRun);
    rig.putTime = () -> Duration.ofMillis(700);
    rig.write(8);
    long epoch = rig.catalog().lease().epoch();
    Duration start = rig.world.elapsed();

    rig.start("b");
    rig.start("c");
    rig.world.runUntil(
        () -> rig.catalog().root().indexed().t() == rig.position.t(), Duration.ofMinutes(10));

    assertThat(rig.world.elapsed().minus(start)).isGreaterThan(Duration.ofSeconds(20));
    assertThat(rig.catalog().lease().epoch()).isEqualTo(epoch + 1);
    rig.putTime = () -> Duration.ZERO;
    rig.settleAndCheck();
  }

  @Test
  void everythingIsMadeAgainFromATailThatWasNotTrimmed() {
    rig.copying = false;
    rig.start("a");
    trickle(40);
    lose(_ -> true);
    rig.world.runFor(Duration.ofSeconds(5));
    rig.copying = true;
    rig.settleAndCheck();
  }

  @Test
  void aMergedStretchIsMadeAgainFromThoseThatItReplaced() {
    SimHost host = rig.start("a").host();
    trickle(2);
    rig.settleAndCheck();
    Stretch first = rig.catalog().log().stretches().getFirst();
    rig.copying = false;
    while (rig.catalog().log().stretches().contains(first)) {
      trickle(1);
    }
    rig.world.runFor(Duration.ofSeconds(5));
    Stretch merged = rig.catalog().log().stretches().getFirst();
    assertThat(rig.log.trimmedT()).isPositive();

    rig.lose(merged.segments());
    rig.world.runFor(Duration.ofSeconds(5));
    rig.copying = true;

    rig.settleAndCheck();
    assertThat(figure(host, "indexer_rebuilt")).isEqualTo(1);
  }

  @Test
  void whatCannotBeMadeAgainIsReportedAndIndexingGoesOn() {
    SimHost host = rig.start("a").host();
    trickle(60);
    rig.settleAndCheck();
    Stretch first = rig.catalog().log().stretches().getFirst();
    RunRef last = rig.catalog().root().runs().getLast();
    assertThat(last.afterT()).isGreaterThanOrEqualTo(first.lastT());

    lose(id -> id.job().equals(first.job()) || id.job().equals(last.job()));
    rig.world.runFor(Duration.ofSeconds(5));
    trickle(3);

    assertThat(rig.catalog().log().stretches()).contains(first);
    assertThat(figure(host, "indexer_lost")).isEqualTo(1);
    assertThat(figure(host, "indexer_rebuilt")).isEqualTo(1);
  }

  @Test
  void anIndexerThatHasJustStartedNeedsNoOldRunForALargeSchema() {
    Rig rig = new Rig(1, false);
    Rig.Node active = rig.start("a");
    rig.write(1);
    long micros = rig.position.settledMicros() + 10;
    List<Datom> idents = new ArrayList<>();
    for (int i = 1; i <= 6000; i++) {
      idents.add(
          new Datom(
              Rig.AMOUNT + i, BuiltIns.IDENT, new Keyword("code/" + "c".repeat(100) + i), 2, true));
    }
    rig.position = new Position(2, micros, true);
    rig.writer
        .append(new Batch(List.of(Frame.of(2, micros, idents, Map.of(), 0)), rig.position))
        .join();
    rig.awaitIndexed();
    rig.world.runFor(Duration.ofSeconds(10));

    active.host().kill();
    rig.lose(List.copyOf(rig.segments.segments().keySet()));
    rig.start("b");
    rig.write(5);
    rig.world.runFor(Duration.ofSeconds(60));
    assertThat(rig.catalog().root().indexed().t()).isEqualTo(7);

    // Names that this indexer has never seen are retracted, or become those of attributes.
    long first = Rig.AMOUNT + 1;
    long second = Rig.AMOUNT + 2;
    List<Datom> changes =
        List.of(
            new Datom(first, BuiltIns.VALUE_TYPE, BuiltIns.typeId(ValueType.LONG), 8, true),
            new Datom(first, BuiltIns.CARDINALITY, BuiltIns.CARDINALITY_ONE, 8, true),
            new Datom(second, BuiltIns.VALUE_TYPE, BuiltIns.typeId(ValueType.TUPLE), 8, true),
            new Datom(second, BuiltIns.TUPLE_ATTRS, List.of(idents.get(0).v()), 8, true),
            new Datom(Rig.AMOUNT + 3, BuiltIns.IDENT, idents.get(2).v(), 8, false),
            new Datom(Rig.AMOUNT + 3, (int) first, 1L, 8, true));
    micros = rig.position.settledMicros() + 10;
    rig.position = new Position(8, micros, true);
    rig.writer
        .append(new Batch(List.of(Frame.of(8, micros, changes, Map.of(), 0)), rig.position))
        .join();
    rig.world.runFor(Duration.ofSeconds(20));
    assertThat(rig.catalog().root().indexed().t()).isEqualTo(8);
  }
}

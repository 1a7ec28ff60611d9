package dev.varve.oracle.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.varve.oracle.Dice;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class StandardLoadTest {
  private static final StandardLoad FULL = StandardLoad.of(Scale.ofFacts(1, 5_000_000_000L));
  private static final long NOW = FULL.scale().pastTicks();

  @Test
  void theFullScaleHasHalfAMillionOpenClaimsAndFourThousandAdjusters() {
    assertThat(FULL.scale().openClaims()).isEqualTo(500_000);
    assertThat(FULL.people().adjusters()).isEqualTo(4000);
    assertThat(FULL.past().instant(FULL.past().tOf(0))).isEqualTo("2016-01-01T00:00:00Z");
    assertThat(FULL.past().instant(FULL.past().lastT()))
        .isBetween("2025-12-31T23:00:00Z", "2026-01-01T00:00:00Z");
  }

  @Test
  void theUniformReadsOfASmallStoreCanAllGoToClosedClaims() {
    StandardLoad load = StandardLoad.of(new Scale(1, 5000, 100_000));
    assertThat(closedPercent(load, load.readers().uniformClosed()))
        .isGreaterThan(5)
        .isGreaterThan(closedPercent(load, load.readers()) + 2);
  }

  private static double closedPercent(StandardLoad load, Readers readers) {
    long ticks = load.scale().pastTicks();
    Schedule schedule = load.schedule();
    return IntStream.range(0, 100_000)
            .mapToObj(i -> readers.claim(new Dice(i), ticks))
            .filter(claim -> schedule.version(claim, ticks) >= schedule.closingVersion(claim))
            .count()
        / 1000.0;
  }

  @Test
  void theClosedFormsAgreeWithAReplay() {
    StandardLoad load = StandardLoad.of(new Scale(7, 50, 20_000));
    Map<Claim, Integer> versions = new HashMap<>();
    int[] opened = new int[50];
    for (long tick = 0; tick < 30_000; tick++) {
      Write write = load.schedule().at(tick);
      Claim claim = write.claim();
      assertThat(load.schedule().version(claim, tick)).isEqualTo(versions.getOrDefault(claim, 0));
      assertThat(versions.merge(claim, 1, Integer::sum)).isEqualTo(write.version());
      assertThat(load.schedule().tickOf(write)).isEqualTo(tick);
      opened[claim.rank()] += write.version() == 1 ? 1 : 0;
      assertThat(load.schedule().opened(claim.rank(), tick + 1)).isEqualTo(opened[claim.rank()]);
      assertThat(Write.parse(write.key())).isEqualTo(write);
    }
  }

  @Test
  void ticksAndWritesCorrespondAtTenTimesTheFullScale() {
    Schedule schedule = new Schedule(Scale.ofFacts(1, 50_000_000_000L));
    Dice dice = new Dice(2);
    for (int i = 0; i < 2000; i++) {
      long tick = dice.below(2_400_000_000L);
      assertThat(schedule.tickOf(schedule.at(tick))).isEqualTo(tick);
    }
  }

  @Test
  void claimsCloseAt300FactsAtTheMedianAnd4000AtThe99thPercentile() {
    int[] sizes =
        IntStream.range(0, 20_000)
            .parallel()
            .mapToObj(i -> new Claim(i, i % 7))
            .mapToInt(claim ->
                FULL.stories().history(claim, FULL.schedule().closingVersion(claim)).stream()
                    .mapToInt(List::size)
                    .sum())
            .sorted()
            .toArray();
    assertThat(sizes[sizes.length / 2]).isCloseTo(300, withinPercentage(3));
    assertThat(sizes[sizes.length * 99 / 100]).isCloseTo(4000, withinPercentage(7));
  }

  @Test
  void transactionsHave5To40FactsOfWhich3PercentAreTextAnd3PercentUuids() {
    IntSummaryStatistics facts = new IntSummaryStatistics();
    long texts = 0;
    long uuids = 0;
    for (int rank = 0; rank < 4000; rank++) {
      Claim claim = new Claim(rank, 3);
      for (List<Row> rows : FULL.stories().history(claim, FULL.schedule().lastVersion(claim))) {
        facts.accept(rows.size());
        for (Row row : rows) {
          texts += row.value() instanceof String text && text.length() == 200 ? 1 : 0;
          uuids += row.value() instanceof UUID && !ClaimsSchema.isRef(row.attribute()) ? 1 : 0;
        }
      }
    }
    assertThat(facts.getMin()).isEqualTo(5);
    assertThat(facts.getMax()).isEqualTo(40);
    assertThat(facts.getAverage()).isCloseTo(22, within(0.1));
    assertThat(100.0 * texts / facts.getSum()).isCloseTo(3, within(0.1));
    assertThat(100.0 * uuids / facts.getSum()).isCloseTo(3, within(0.1));
  }

  @Test
  void oneWriteInTwentyTouchesAClaimThatClosedYearsAgo() {
    List<Double> yearsClosed = new ArrayList<>();
    for (long tick = NOW; tick < NOW + 100_000; tick++) {
      Write write = FULL.schedule().at(tick);
      int closing = FULL.schedule().closingVersion(write.claim());
      if (write.version() > closing) {
        long closed = FULL.schedule().tickOf(new Write(write.claim(), closing));
        yearsClosed.add(10.0 * (tick - closed) / NOW);
      }
    }
    Collections.sort(yearsClosed);
    assertThat(yearsClosed.size()).isCloseTo(5000, withinPercentage(5));
    assertThat(yearsClosed.get(yearsClosed.size() / 20)).isGreaterThan(0.5);
    assertThat(yearsClosed.get(yearsClosed.size() / 2)).isBetween(1.5, 2.5);
  }

  @Test
  void writesFollowZipf06AndReadsZipf099() {
    Dice dice = new Dice(3);
    int samples = 200_000;
    int[] written =
        LongStream.range(NOW, NOW + samples).mapToInt(FULL.schedule()::rankAt).toArray();
    int[] read =
        IntStream.range(0, samples).map(_ -> FULL.readers().claim(dice, NOW).rank()).toArray();
    for (int top : new int[] {1, 100, 10_000, 250_000}) {
      assertThat(shareBelow(written, top)).isCloseTo(zipf(top, 0.6), withinPercentage(2));
      assertThat(shareBelow(read, top))
          .isCloseTo(0.95 * zipf(top, 0.99) + 0.05 * zipf(top, 0.6), withinPercentage(2));
    }
  }

  @Test
  void pastReadsFallEvenlyWithinAClaimsLife() {
    Dice dice = new Dice(4);
    double progress = 0;
    for (int i = 0; i < 4000; i++) {
      Claim claim = FULL.readers().claim(dice, NOW);
      int version = FULL.schedule().version(claim, FULL.readers().tickInLife(dice, claim, NOW) + 1);
      int last =
          Math.min(FULL.schedule().version(claim, NOW), FULL.schedule().closingVersion(claim));
      assertThat(version).isBetween(1, last);
      progress += (version - 0.5) / last / 4000;
    }
    assertThat(progress).isCloseTo(0.5, within(0.03));
  }

  private static double shareBelow(int[] ranks, int top) {
    return IntStream.of(ranks).filter(rank -> rank < top).count() / (double) ranks.length;
  }

  private static double zipf(int top, double exponent) {
    return harmonic(top, exponent) / harmonic(500_000, exponent);
  }

  private static double harmonic(int ranks, double exponent) {
    return IntStream.rangeClosed(1, ranks).mapToDouble(rank -> Math.pow(rank, -exponent)).sum();
  }
}

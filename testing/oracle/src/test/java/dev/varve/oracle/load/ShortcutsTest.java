package dev.varve.oracle.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.oracle.Dice;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Holds each quick calculation against the plain one, at the full size. */
class ShortcutsTest {
  private static final StandardLoad LOAD = StandardLoad.of(Scale.ofFacts(1, 5_000_000_000L));
  private static final Schedule SCHEDULE = LOAD.schedule();
  private static final long TICKS = LOAD.scale().pastTicks();

  private final Dice dice = new Dice(1);

  @Test
  void aWriteLeadsBackToItsTick() {
    for (Schedule schedule : List.of(SCHEDULE, new Schedule(new Scale(1, 4, 40)))) {
      for (int i = 0; i < 100_000; i++) {
        long tick = dice.below(1L << dice.between(1, 29));
        assertThat(schedule.tickOf(schedule.at(tick))).isEqualTo(tick);
      }
    }
  }

  @Test
  void aDriverOwnsTheTicksOfItsRanks() {
    for (int parts : new int[] {1, 8, 500}) {
      assertThat(LongStream.range(0, 100_000).filter(SCHEDULE.ticksOf(parts - 1, parts)).toArray())
          .isEqualTo(
              LongStream.range(0, 100_000)
                  .filter(tick -> SCHEDULE.rankAt(tick) % parts == parts - 1)
                  .toArray());
    }
  }

  @Test
  void aRouteGetsItsShareOfTheWholeDraw() {
    List<Claim> kept =
        Stream.generate(() -> LOAD.readers().claim(dice, TICKS))
            .limit(400_000)
            .filter(claim -> claim.rank() % 8 == 3)
            .toList();
    Readers.Route route = LOAD.readers().route(3, 8);
    List<Claim> drawn = Stream.generate(() -> route.claim(dice, TICKS)).limit(kept.size()).toList();
    assertThat(kept.size() / 400_000.0 / route.share()).isBetween(0.98, 1.02);
    assertThat(drawn).allMatch(claim -> claim.rank() % 8 == 3);
    for (Predicate<Claim> kind :
        List.<Predicate<Claim>>of(
            claim -> claim.rank() == 3,
            claim -> claim.rank() > 10_000,
            claim -> claim.generation() < SCHEDULE.opened(claim.rank(), TICKS) - 1)) {
      assertThat((double) drawn.stream().filter(kind).count() / kept.stream().filter(kind).count())
          .isBetween(0.92, 1.08);
    }
  }

  @Test
  void listsAreThoseOfASearchOfAllClaims() {
    People people = LOAD.people();
    Map<Integer, List<String>> byParty = new HashMap<>();
    Map<Integer, List<String>> byAdjuster = new HashMap<>();
    for (int rank = 0; rank < LOAD.scale().openClaims(); rank++) {
      for (int generation = SCHEDULE.opened(rank, TICKS) - 1; generation >= 0; generation--) {
        Claim claim = new Claim(rank, generation);
        for (int seat = 0; seat < 3; seat++) {
          int party = people.partyNumber(claim, seat);
          if (party % 1000 == 0 && seat < people.partiesOf(claim).size()) {
            byParty.computeIfAbsent(party, _ -> new ArrayList<>()).add(claim.number());
          }
        }
        if (people.adjusterNumber(claim) < 20
            && SCHEDULE.version(claim, TICKS) < SCHEDULE.closingVersion(claim)) {
          byAdjuster
              .computeIfAbsent(people.adjusterNumber(claim), _ -> new ArrayList<>())
              .add(claim.number());
        }
      }
    }
    Reports reports = LOAD.reports();
    assertThat(byParty)
        .hasSizeGreaterThan(1000)
        .allSatisfy((party, numbers) ->
            assertThat(reports.claimsOf(party, reports.after(TICKS)))
                .isEqualTo(numbers.stream().sorted().toList()));
    assertThat(byAdjuster)
        .hasSize(20)
        .allSatisfy((adjuster, numbers) ->
            assertThat(reports.worklist(adjuster, reports.after(TICKS)))
                .isEqualTo(numbers.stream().sorted().limit(Reports.PAGE).toList()));
  }
}

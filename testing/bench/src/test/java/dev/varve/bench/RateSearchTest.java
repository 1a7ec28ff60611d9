package dev.varve.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RateSearchTest {
  private final RateSearch search = new RateSearch(10);

  @Test
  void aStallIsPassedOverButNothingCountsAfterThreeMisses() {
    List<Report.Stretch> steps = Stream.of(2, 50, 9, 11, 12, 13, 3).map(ms -> step(ms, 0)).toList();

    assertThat(search.isOver(steps.subList(0, 5))).isFalse();
    assertThat(search.isOver(steps.subList(0, 6))).isTrue();
    assertThat(search.best(steps)).contains(steps.get(2));
  }

  @Test
  void aStepThatRefusesItsListsDoesNotHold() {
    assertThat(search.best(List.of(step(2, 1), step(3, 2)))).contains(step(2, 1));
  }

  private static Report.Stretch step(double p99Ms, int failedLists) {
    Report.Waits answered = new Report.Waits(100, 0, 1, p99Ms, p99Ms, p99Ms);
    Report.Waits lists = new Report.Waits(100, failedLists, 1, 1, 1, 1);
    return new Report.Stretch(
        0,
        10,
        Map.of(Measure.CLAIM, answered, Measure.HISTORY, answered, Measure.DATALOG, lists),
        30,
        0,
        30,
        Map.of(),
        Map.of());
  }
}

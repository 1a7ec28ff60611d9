package dev.varve.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.oracle.load.Scale;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PlanTest {
  static Plan plan(int drivers, Stage... stages) {
    return new Plan(
        new Scale(1, 10, 1000),
        1000,
        0,
        List.of(stages),
        0,
        0,
        1,
        false,
        false,
        0,
        32,
        Collections.nCopies(drivers, "a:1"),
        List.of());
  }

  @Test
  void aBurstTriplesTheRatesAndDatesFollowIt() {
    Pace pace = new Pace();
    pace.warmupSeconds = 10;
    pace.stages = List.of("100:10:1000", "20:1:0:routed");
    pace.burstAt = 20;
    Plan plan = plan(1, pace.stages().toArray(Stage[]::new));

    assertThat(plan.seconds()).isEqualTo(120);
    assertThat(
            LongStream.of(300, 330, 2100, 2305)
                .map(writes -> plan.dateOf(1000 + writes).getEpochSecond()))
        .containsExactly(30L, 31L, 90L, 115L);
    Map<Double, Long> reads =
        LongStream.generate(new Arrivals(plan, 0, 1))
            .takeWhile(ns -> ns < Long.MAX_VALUE)
            .boxed()
            .collect(
                Collectors.groupingBy(
                    ns -> plan.stageAt(ns).readsPerSecond(), Collectors.counting()));
    assertThat(reads).containsOnlyKeys(1000.0, 3000.0);
    assertThat(reads.get(1000.0)).isBetween(44_000L, 46_000L);
    assertThat(reads.get(3000.0)).isBetween(160_000L, 164_000L);
  }

  @Test
  void neighboursAreOnOtherMachines() {
    Plan plan = plan(500, new Stage(1, 1, 1, false));
    for (int driver = 0; driver < 500; driver++) {
      assertThat(plan.neighboursOf(driver).map(other -> other / 25))
          .hasSize(8)
          .doesNotHaveDuplicates()
          .doesNotContain(driver / 25);
    }
  }
}

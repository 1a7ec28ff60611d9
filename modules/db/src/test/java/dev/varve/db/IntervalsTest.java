package dev.varve.db;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IntervalsTest {
  @ParameterizedTest
  @CsvSource({
    "1, 3000, 1, 0",
    "2, 3000, 5, 5",
    "3, 3000, 150, 1",
    "4, 3000, 3000, 50",
    "5, 4, 2, 5",
    "6, 1, 1, 100"
  })
  void everyPointFindsItsIntervalsAndFewOthers(long seed, int span, int life, int endlessPercent) {
    Random random = new Random(seed);
    int[] firsts = random.ints(2000, 0, span).toArray();
    int[] lasts =
        Arrays.stream(firsts)
            .map(first ->
                random.nextInt(100) < endlessPercent
                    ? Intervals.ENDLESS
                    : first + random.nextInt(life))
            .toArray();
    Intervals intervals = new Intervals(firsts, lasts);
    for (int point = 0; point <= span + life; point++) {
      int at = point;
      int[] holding =
          IntStream.range(0, 2000).filter(i -> firsts[i] <= at && at <= lasts[i]).toArray();
      int[] near = intervals.near(point);
      assertThat(Arrays.stream(near).filter(i -> firsts[i] <= at && at <= lasts[i]).toArray())
          .isEqualTo(holding);
      assertThat(near.length).isLessThanOrEqualTo(2 * holding.length + Intervals.SLACK);
    }
    assertThat(intervals.heapBytes()).isLessThan(5 * Integer.BYTES * 2000);
  }

  @Test
  void afterTheLastEndOnlyEndlessIntervalsAreFound() {
    Intervals intervals =
        new Intervals(
            new int[] {0, 3, 4, 5},
            new int[] {7, Intervals.ENDLESS, Intervals.ENDLESS - 1, Intervals.ENDLESS});
    assertThat(intervals.near(Intervals.ENDLESS)).containsExactly(1, 3);
    assertThat(intervals.near(Intervals.ENDLESS - 1)).contains(1, 2, 3);
  }
}

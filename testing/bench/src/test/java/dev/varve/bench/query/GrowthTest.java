package dev.varve.bench.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GrowthTest {
  @Test
  void casesArePairedByTheirRowsAndNoneIsUsedTwice() {
    List<Asker.Case> small = pool(1, 2, 3, 3, 5);
    List<Asker.Case> large = pool(3, 4, 2, 2, 3, 5);
    assertThat(Growth.ofEqualRows(List.of(small, large), 3))
        .containsExactly(
            List.of(small.get(2), small.get(1), small.get(3)),
            List.of(large.get(0), large.get(2), large.get(4)));
  }

  private static List<Asker.Case> pool(int... rows) {
    return IntStream.range(0, rows.length)
        .mapToObj(i -> new Asker.Case(i, 1, Collections.nCopies(rows[i], 0L)))
        .toList();
  }
}

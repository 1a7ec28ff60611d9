package dev.varve.db.novelty;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.history.HeapSize;
import dev.varve.model.Datom;
import dev.varve.model.Index;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SortedInPassesTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 5000, 1 << 20})
  void givesEveryDatomInOrderAndHoldsOnlyAPart(int partBytes) {
    Random random = new Random(1);
    List<Datom> datoms = new ArrayList<>();
    for (int t = 1; t <= 500; t++) {
      datoms.add(new Datom(random.nextInt(9), 200, "v".repeat(random.nextInt(200)), t, true));
    }
    int[] passes = {0};
    List<Datom> sorted = new ArrayList<>();
    new SortedInPasses(
            visitor -> {
              passes[0]++;
              datoms.forEach(visitor);
            },
            Index.AVET.historyOrder(),
            partBytes)
        .forEachRemaining(sorted::add);
    assertThat(sorted).isEqualTo(datoms.stream().sorted(Index.AVET.historyOrder()).toList());
    long bytes = datoms.stream().mapToLong(HeapSize::ofDatom).sum();
    assertThat(passes[0]).isGreaterThanOrEqualTo((int) Math.min(500, bytes / partBytes));
  }
}

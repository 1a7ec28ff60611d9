package dev.varve.relay.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import java.util.Objects;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PagesTest {
  /** Open families grow to some 30 KB each, close, and are pushed out, ten times the store over. */
  @Test
  void aFamilyLiesInFewRunsAfterLongUse() {
    FamilyStore store = new FamilyStore(new Pages(16 << 20), 1 << 24, 1 << 20);
    Random random = new Random(1);
    long[] open = LongStream.rangeClosed(1, 400).toArray();
    long nextFamily = open.length + 1L;
    for (long t = 1; t <= 400_000; t++) {
      int place = random.nextInt(open.length);
      open[place] = random.nextInt(60) == 0 ? nextFamily++ : open[place];
      Changes.append(store, change(open[place], t, 100 + random.nextInt(700)));
    }

    double runs =
        LongStream.of(open)
            .mapToInt(family ->
                Objects.requireNonNullElse(store.read(family, FamilyStore.Held::runCount), 0))
            .average()
            .orElseThrow();
    assertThat(runs).isLessThan(4);
    assertThat(store.usedBytes()).isGreaterThan(15 << 20);
  }

  private static Datom change(long family, long t, int bytes) {
    return new Datom(
        Ids.of(family, (int) (t % 5)), BuiltIns.TX_REASON, Changes.noise(t, bytes), t, true);
  }
}

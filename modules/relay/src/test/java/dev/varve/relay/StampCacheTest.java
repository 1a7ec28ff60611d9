package dev.varve.relay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.index.run.format.PackedDatoms;
import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class StampCacheTest {
  @Test
  void itGivesATransactionsOwnStampOrNoneHoweverOftenItHasFilled() {
    for (long bytes : new long[] {0, 10_000, 100_000}) {
      StampCache cache = new StampCache(bytes);
      assertThat(cache.get(0)).isNull();
      Random random = new Random(bytes);
      for (int i = 0; i < 30_000; i++) {
        long t = random.nextInt(5000);
        cache.add(t, PackedDatoms.of(stamp(t)));
        assertThat(cache.get(t)).isEqualTo(stamp(t));
        long other = random.nextInt(5000);
        List<Datom> found = cache.get(other);
        if (found != null) {
          assertThat(found).isEqualTo(stamp(other));
        }
      }
    }
  }

  @Test
  void whatATransactionSaysOfAnotherIsNoPartOfEitherStamp() {
    StampCache cache = new StampCache(100_000);
    cache.add(1, PackedDatoms.of(stamp(1)));
    List<Datom> datoms = new ArrayList<>(stamp(2));
    datoms.addFirst(new Datom(Ids.transaction(1), BuiltIns.TX_REASON, "later", 2, true));
    cache.add(2, PackedDatoms.of(datoms));

    assertThat(cache.get(1)).isEqualTo(stamp(1));
    assertThat(cache.get(2)).isEqualTo(stamp(2));
  }

  @Test
  void aLongStampOrOneWithNoInstantIsLeftToTheRuns() {
    StampCache cache = new StampCache(100_000);
    Datom essay = new Datom(Ids.transaction(1), BuiltIns.TX_REASON, "x".repeat(50_000), 1, true);
    cache.add(1, PackedDatoms.of(List.of(stamp(1).getFirst(), essay)));
    cache.add(2, PackedDatoms.of(List.of(stamp(2).getLast())));

    assertThat(cache.get(1)).isNull();
    assertThat(cache.get(2)).isNull();
  }

  private static List<Datom> stamp(long t) {
    long e = Ids.transaction(t);
    return List.of(
        new Datom(e, BuiltIns.TX_INSTANT, Instant.ofEpochSecond(t), t, true),
        new Datom(e, BuiltIns.TX_REASON, Changes.noise(t, (int) (t % 200)), t, true));
  }
}

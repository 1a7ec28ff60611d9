package dev.varve.runtime.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FifoCacheTest {
  private final List<Integer> dropped = new ArrayList<>();
  private final FifoCache<Integer, Integer> cache =
      new FifoCache<>(1000, bytes -> bytes, (key, _) -> dropped.add(key));

  @Test
  void aScanEvictsOnlyItself() {
    IntStream.range(0, 900).forEach(key -> read(key, 1));
    IntStream.range(1000, 50_000).forEach(key -> read(key, 5));
    assertThat(dropped).hasSize(48_900).allMatch(key -> key >= 1000);
  }

  @Test
  void newcomersDisplaceEntriesThatWereOncePopular() {
    IntStream.range(0, 1000).forEach(key -> read(key, 50));
    int misses = 0;
    for (int lap = 0; lap < 8; lap++) {
      misses = IntStream.range(1000, 1500).map(key -> read(key, 1)).sum();
    }
    assertThat(misses).isZero();
  }

  @Test
  void theBytesAreThoseOfWhatIsHeldAndStayWithinTheBound() {
    Random random = new Random(1);
    long maxBytes = 1000;
    for (int step = 0; step < 20_000; step++) {
      int key = random.nextInt(200);
      switch (random.nextInt(20)) {
        case 0 -> cache.remove(key);
        case 1 -> {
          maxBytes = random.nextInt(2000);
          cache.resize(maxBytes);
        }
        case 2, 3, 4, 5 -> cache.get(key);
        default -> cache.merge(key, 1 + random.nextInt(60), Math::max);
      }
      assertThat(cache.bytes())
          .isLessThanOrEqualTo(maxBytes)
          .isEqualTo(
              IntStream.range(0, 200).map(k -> Objects.requireNonNullElse(cache.peek(k), 0)).sum());
    }
  }

  /** Uses a key several times in a row, as one read does, and returns 1 if that was a miss. */
  private int read(int key, int uses) {
    int missed = cache.get(key) == null ? 1 : 0;
    cache.merge(key, 1, (old, _) -> old);
    IntStream.range(1, uses).forEach(_ -> cache.get(key));
    return missed;
  }
}

package dev.varve.tx.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.Ids;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HolderHintsTest {
  @Test
  void theOldestOwnersAndTheNewestComponentsOutlastTheRest() {
    HolderHints hints = new HolderHints(32 << 10, Runnable::run);
    int families = 400;
    int members = 50;
    long[] hashes = new SplittableRandom(1).longs((long) families * members).toArray();
    long[] entities =
        IntStream.range(0, hashes.length)
            .mapToLong(i -> Ids.of(1 + i / members, i % members))
            .toArray();
    assertThat(hints.capacity()).isLessThan(hashes.length / 5);
    for (int i = 0; i < hashes.length; i++) {
      hints.put(hashes[i], entities[i]);
    }

    for (int i = 0; i < hashes.length; i++) {
      if (i % members == 0 || i >= hashes.length - 5 * members) {
        assertThat(hints.guess(hashes[i])).isEqualTo(entities[i]);
      }
    }
  }
}

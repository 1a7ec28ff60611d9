package dev.varve.tx.cache;

import static org.assertj.core.api.Assertions.assertThat;

import com.carrotsearch.hppc.BitMixer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SeenValuesTest {
  @Test
  void aLargeTableIsMadeInTheBackgroundAndNothingIsForgottenMeanwhile() {
    Deque<Runnable> background = new ArrayDeque<>();
    SeenValues seen = new SeenValues(16 << 20, background::add);
    hashes(0, 1_000_000).forEach(seen::add);
    assertThat(background).hasSize(1);
    long crowded = hashes(-100_000, 0).filter(seen::mayHold).count();

    background.remove().run();
    hashes(1_000_000, 2_000_000).forEach(seen::add);

    assertThat(hashes(0, 2_000_000).allMatch(seen::mayHold)).isTrue();
    assertThat(hashes(-100_000, 0).filter(seen::mayHold).count()).isLessThan(crowded + 100);
  }

  private static LongStream hashes(long from, long to) {
    return LongStream.range(from, to).map(BitMixer::mix64);
  }
}

package dev.varve.peer.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GivenUpKeysTest {
  @Test
  void noNumberOfOthersMakesItForgetAKeyButAVerdictDoes() {
    GivenUpKeys keys = new GivenUpKeys();
    int count = 3 * GivenUpKeys.MOST_EXACT;
    IntStream.range(0, count).forEach(i -> keys.note("k" + i, true));
    assertThat(IntStream.range(0, count)).allMatch(i -> keys.contains("k" + i));
    assertThat(IntStream.range(0, 1000).filter(i -> keys.contains("other" + i)))
        .hasSizeLessThan(20);
    keys.note("k0", false);
    assertThat(keys.contains("k0")).isFalse();
  }
}

package dev.varve.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.codec.Codec;
import org.junit.jupiter.api.Test;

class IdRangesTest {
  private record Released(int format, IdRanges ranges) {}

  @Test
  void theRefKeepsItsReleasedBytes() {
    IdRanges ranges = IdRanges.highestAfter(70_000, 300);
    byte[] released = Codec.of(Released.class).encode(new Released(1, ranges));
    assertThat(ranges.encode()).isEqualTo(released);
    assertThat(IdRanges.decode(released)).isEqualTo(ranges);
  }
}

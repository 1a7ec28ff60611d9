package dev.varve.cli.imports;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WaitTest {
  private static final long MS = 1_000_000;

  private long nowNs;
  private final Wait wait = new Wait(() -> nowNs);

  @Test
  void bytesThatAreReadJustAfterAPauseAreAsOldAsItsStart() {
    assertThat(lookAfter(10, 50)).isEqualTo(500 * MS);
    assertThat(lookAfter(3000, 1)).isEqualTo(500 * MS);
    assertThat(lookAfter(10, 5)).isEqualTo(500 * MS);
    assertThat(lookAfter(3000, 1)).isEqualTo(500 * MS);
    assertThat(lookAfter(10, 50)).isEqualTo(nowNs);
  }

  private long lookAfter(long ms, int times) {
    long dated = 0;
    for (int i = 0; i < times; i++) {
      nowNs += ms * MS;
      dated = wait.look();
    }
    return dated;
  }
}

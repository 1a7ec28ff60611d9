package dev.varve.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.oracle.load.Scale;
import dev.varve.oracle.load.StandardLoad;
import dev.varve.oracle.load.Write;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class GapsTest {
  private static final StandardLoad LOAD = StandardLoad.of(new Scale(1, 100, 1000));
  private static final int END = 20_000;

  @Test
  void aDeadDriversWritesAndALoneEarlyOneAreFound() {
    List<Write> missing =
        LongStream.range(1000, END - 1)
            .filter(tick -> tick == 1500 || (tick > 9000 && LOAD.schedule().rankAt(tick) % 10 == 3))
            .mapToObj(LOAD.schedule()::at)
            .toList();
    Gaps gaps = gaps(Set.copyOf(missing));
    assertThat(gaps.nearTheEnd()).isTrue();
    assertThat(gaps.below(END + 5000, 10)).isEqualTo(missing);
  }

  @Test
  void aRunThatStoppedEvenlyHasNone() {
    assertThat(gaps(Set.of()).nearTheEnd()).isFalse();
    assertThat(gaps(Set.of()).below(END + 5000, 10)).isEmpty();
  }

  private static Gaps gaps(Set<Write> missing) {
    return new Gaps(
        LOAD,
        END - missing.size(),
        write -> LOAD.schedule().tickOf(write) < END && !missing.contains(write));
  }
}

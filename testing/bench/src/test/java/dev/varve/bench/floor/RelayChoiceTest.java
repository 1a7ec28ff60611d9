package dev.varve.bench.floor;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RelayChoiceTest {
  @Test
  void aPeerLeavesASlowRelayAndStaysWithOneThatIsNearlyTheBest() {
    assertThat(settled(List.of(9_000_000L, 1_000_000L))).isEqualTo(1_000_000);
    assertThat(settled(List.of(2_000_000L, 1_000_000L))).isEqualTo(2_000_000);
  }

  @Test
  void aPeerLeavesASilentRelayAfterOneQuestion() {
    List<Long> asked = new ArrayList<>();
    RelayChoice<Long> choice =
        new RelayChoice<>(
            List.of(RelayChoice.SILENT, 1L),
            0,
            relay -> {
              asked.add(relay);
              return relay;
            });
    while (asked.isEmpty()) {
      choice.compare();
    }
    assertThat(choice.current()).isEqualTo(1);
  }

  /** Each relay is its round trip, and the peer starts with the first. */
  private static long settled(List<Long> relays) {
    RelayChoice<Long> choice = new RelayChoice<>(relays, 0, Long::longValue);
    for (int i = 0; i < 200; i++) {
      choice.compare();
    }
    return choice.current();
  }
}

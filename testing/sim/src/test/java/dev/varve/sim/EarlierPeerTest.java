package dev.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Offers of both releases are held up and lose their replies, while writers come and go. */
class EarlierPeerTest {
  private static final List<Fault> FAULTS =
      List.of(
          Fault.LATE_MESSAGES, Fault.LATE_MESSAGES, Fault.LOST_REPLIES, Fault.KILL, Fault.PAUSE);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void noInvariantBreaks(long seed) {
    Set<String> offered = new HashSet<>();
    Outcome outcome =
        Trial.run(
            seed,
            _ -> Setup.plain(),
            trial -> {
              Rig rig = trial.rig;
              rig.hasEarlierPeer = true;
              rig.host("p2").kill();
              rig.start("p2");
              rig.world.runUntil(() -> rig.isConnected("p2"));
              trial.startLoad();
              try (var _ =
                  rig.world
                      .network()
                      .drop(message -> {
                        offered.add(message.rpc());
                        return false;
                      })) {
                new Nemesis(rig, trial.operator, FAULTS, false).storm(Duration.ofSeconds(15));
              }
              trial.recovery.demand();
            });
    assertThat(outcome.broken()).as(outcome.toString()).isNull();
    assertThat(offered).containsAll(EarlierPeer.OFFERS);
  }
}

package dev.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Role;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnreachableLogTest {
  private static final int READERS = 12;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void readersOfAPartThatNobodyServesDoNotStopThoseOfTheRest(boolean tailIsServed) {
    Stage.play(
        1,
        stage -> {
          long sealedT = stage.indexedT();
          stage.rig.setup.names(Role.INDEXER).forEach(stage.network::isolate);
          stage.changeClaims(READERS);
          Rig.Client client = stage.restart("p1");
          long servedT = tailIsServed ? sealedT + 1 : 1;
          long lostT = tailIsServed ? 1 : sealedT + 1;
          read(client, servedT);

          List<CompletableFuture<Integer>> others;
          try (var _ =
              stage.network.drop(Stage.from("p1", tailIsServed ? "segments.read" : "log.read"))) {
            others =
                LongStream.range(lostT, lostT + READERS)
                    .mapToObj(t -> client.host().spawn(() -> failuresToRead(client, t)))
                    .toList();
            for (int i = 0; i < 40; i++) {
              stage.world.runFor(Duration.ofMillis(i == 0 ? 10 : 1000));
              long startNs = client.host().nowNs();
              read(client, servedT);
              assertThat(Duration.ofNanos(client.host().nowNs() - startNs))
                  .isLessThan(Duration.ofMillis(i == 0 ? 1200 : 100));
            }
          }
          others.forEach(other -> assertThat(stage.world.await(other)).isPositive());
        });
  }

  private static int failuresToRead(Rig.Client client, long t) {
    for (int failures = 0; ; failures++) {
      try {
        read(client, t);
        return failures;
      } catch (VarveException e) {
        assertThat(e.code()).isIn(ErrorCode.TIMEOUT, ErrorCode.UNAVAILABLE);
      }
    }
  }

  private static void read(Rig.Client client, long t) {
    assertThat(client.peer().log(t, t).iterator().next().t()).isEqualTo(t);
  }
}

package dev.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.runtime.Role;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A writer whose link is fast enough for its lease, and too slow for its load. */
class SlowWriterTest {
  private static final int A_SECOND = 100;

  @Test
  @ExpectedToFail("C156: a writer on a slow link keeps its lease beside a warm standby")
  void itGivesWayToAStandbyWithinFifteenSeconds() {
    AtomicLong lastRate = new AtomicLong();
    Stage.play(
        1,
        () -> Parts.with(Setup.plain(), "nodes.transactor.groupBytes", 1000),
        stage -> {
          String writer = stage.active(Role.TRANSACTOR);
          assertThat(commitsASecond(stage, 2)).isGreaterThan(A_SECOND * 9L / 10);
          stage.network.limit(writer, 22_000);
          commitsASecond(stage, 15);
          lastRate.set(commitsASecond(stage, 3));
          stage.network.limit(writer, Long.MAX_VALUE);
        });

    assertThat(lastRate.get()).as("commits a second").isGreaterThan(A_SECOND * 9L / 10);
  }

  private static long commitsASecond(Stage stage, int seconds) {
    long before = stage.rig.ledger.shownT();
    for (int i = 0; i < seconds * A_SECOND; i++) {
      stage.send(
          "p1",
          stage.trial.writers.prepare(
              List.of(List.of("db/add", "note", "note/body", "A note. ".repeat(40))), true));
      stage.world.runFor(Duration.ofSeconds(1).dividedBy(A_SECOND));
    }
    return (stage.rig.ledger.shownT() - before) / seconds;
  }
}

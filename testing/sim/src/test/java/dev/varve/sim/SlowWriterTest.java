package dev.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.runtime.Role;
import dev.varve.simhost.Parts;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A writer whose link is fast enough for its lease, and too slow for its load. */
class SlowWriterTest {
  private static final int A_SECOND = 100;
  private static final long SLOW_LINK = 22_000;

  @Test
  void itGivesWayToAStandbyWithinFifteenSeconds() {
    play(stage -> {
      assertThat(commitsASecond(stage, 2)).isGreaterThan(A_SECOND * 9L / 10);
      slowTheWriterAndSeeItReplaced(stage);
    });
  }

  @Test
  void oneWhoseLinkWasMendedTakesOverAgainWhenTheOthersIsSlow() {
    play(stage -> {
      String first = slowTheWriterAndSeeItReplaced(stage);
      commitsASecond(stage, 10);
      assertThat(stage.rig.host(first).metrics().troubles()).isEmpty();
      slowTheWriterAndSeeItReplaced(stage);
      assertThat(stage.active(Role.TRANSACTOR)).isEqualTo(first);
    });
  }

  @Test
  void aLoadThatIsTooMuchForEitherCostsOneHandover() {
    play(stage -> {
      List<String> both = stage.rig.setup.names(Role.TRANSACTOR);
      commitsASecond(stage, 6);
      both.forEach(name -> stage.network.limit(name, SLOW_LINK));
      String writer = stage.active(Role.TRANSACTOR);
      int handovers = 0;
      for (int second = 0; second < 35; second++) {
        commitsASecond(stage, 1);
        String now = stage.active(Role.TRANSACTOR);
        handovers += now.equals(writer) ? 0 : 1;
        writer = now;
      }
      assertThat(handovers).isOne();
      assertThat(stage.rig.host(writer).metrics().troubles()).isNotEmpty();
      both.forEach(name -> stage.network.limit(name, Long.MAX_VALUE));
    });
  }

  private static String slowTheWriterAndSeeItReplaced(Stage stage) {
    String writer = stage.active(Role.TRANSACTOR);
    stage.network.limit(writer, SLOW_LINK);
    commitsASecond(stage, 15);
    assertThat(stage.rig.host(writer).metrics().troubles())
        .anyMatch(trouble -> trouble.contains("behind its load"));
    assertThat(commitsASecond(stage, 3)).as("commits a second").isGreaterThan(A_SECOND * 9L / 10);
    stage.network.limit(writer, Long.MAX_VALUE);
    return writer;
  }

  private static void play(Consumer<Stage> race) {
    Stage.play(1, () -> Parts.with(Setup.plain(), "nodes.transactor.groupBytes", 1000), race);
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

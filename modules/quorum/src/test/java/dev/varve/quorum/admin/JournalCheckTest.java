package dev.varve.quorum.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.quorum.Rig;
import dev.varve.quorum.journal.JournalFormat;
import dev.varve.simhost.SimNetwork;
import dev.varve.storage.tail.Group;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** s4 replaces s3, for which s1 or s2 must read its journal and find it sound. */
class JournalCheckTest {
  private static final String INSPECT = "log.inspect";

  private final Rig rig = new Rig(1, 3, 1);
  private final SimNetwork network = rig.world.network();

  @BeforeEach
  void write() {
    rig.run(500);
    rig.write(rig.writer("a"), 1, 10);
  }

  private CompletableFuture<Group> replace() {
    return rig.admin().changeGroup(rig.members("s1", "s2", "s4"));
  }

  @Test
  void oneSoundJournalIsEnoughThoughAnotherIsNeverRead() {
    network.drop(SimNetwork.requests(INSPECT).and(message -> message.to().equals("s1")));
    CompletableFuture<Group> change = replace();
    rig.run(2000);
    assertThat(change).isCompleted();
  }

  @Test
  void membersWhoseAnswersWereLostAreAskedAgain() {
    CompletableFuture<Group> change;
    try (var lost = network.drop(SimNetwork.replies(INSPECT))) {
      change = replace();
      rig.run(1000);
      assertThat(lost.caught()).isEqualTo(2);
    }
    rig.run(5000);
    assertThat(change).isCompleted();
  }

  @Test
  void membersThatFallSilentAreNotWaitedFor() {
    CompletableFuture<Group> change;
    try (var held = network.hold(SimNetwork.requests(INSPECT))) {
      change = replace();
      rig.world.runUntil(() -> held.caught() == 2);
      List.of("s1", "s2").forEach(network::isolate);
    }
    rig.run(10_000);
    assertThat(change).isCompletedExceptionally();
    assertThatThrownBy(change::join).hasMessageContainingAll("sound log", "s1", "s2", "timed out");
  }

  @Test
  void aReadThatTakesMinutesIsWaitedForAndSeldomRepeated() {
    CompletableFuture<Group> change;
    try (var held = network.hold(SimNetwork.replies(INSPECT))) {
      change = replace();
      rig.run(180_000);
      assertThat(change).isNotDone();
      assertThat(held.caught()).isLessThanOrEqualTo(2 * 6);
    }
    rig.run(2000);
    assertThat(change).isCompleted();
  }

  @Test
  void damageOnAllWhoStayRefusesTheChange() {
    for (String name : List.of("s1", "s2")) {
      rig.world
          .disk(name)
          .files()
          .forEach((path, size) -> {
            if (path.startsWith(JournalFormat.DIRECTORY)) {
              rig.world.disk(name).flipByteBelowCache(path, size / 2);
            }
          });
    }
    assertThatThrownBy(() -> rig.await(replace()))
        .hasMessageContainingAll("no member that stays has a sound log", "damaged");
  }
}

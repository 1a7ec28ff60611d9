package dev.varve.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.ErrorCode;
import dev.varve.quorum.FormerGroupTest.Grown;
import dev.varve.runtime.Era;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimHost;
import dev.varve.simhost.SimNetwork;
import dev.varve.storage.tail.TailClient;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node or command starts with the present cluster file, and so first asks the founders. */
class FirstAnswerTest {
  /** The founder runs from an image, apart from the later members. Clients reach all three. */
  private static Rig besideAnImage(boolean withOldFile) {
    Grown grown = Grown.from(1, 1);
    Rig rig = grown.rig();
    rig.await(rig.admin().refs().compareAndSet("r", 0, Rig.bytes("true")));
    rig.write(grown.writer(), 3, 5);
    rig.world.network().partition(List.of("s1"), grown.later());
    grown.putBack(_ -> withOldFile);
    return rig;
  }

  private static void requireNoFreshStart(Rig rig) {
    Era era = Era.first();
    SimHost host = rig.world.host("starting", Role.TRANSACTOR);
    SimNetwork.holdTo(host, era);
    QuorumClient client = new QuorumClient(host, rig.cluster, Rig.SMALL);
    rig.failure(client.refs().peek("r"));
    rig.failure(client.refs().read("r"));
    rig.run(5000);
    assertThat(era.hasPassed()).isFalse();
    assertThat(rig.await(client.log().acquire("starting", true)).start().t()).isEqualTo(5);
  }

  private static void requirePromptAnswer(Rig rig, Duration limit) {
    SimHost host = rig.world.host("command", Role.ADMIN);
    long startNs = host.nowNs();
    assertThat(Rig.text(rig.await(new TailClient(host, rig.cluster).peek("r"))))
        .isEqualTo("1:true");
    assertThat(Duration.ofNanos(host.nowNs() - startNs)).isLessThan(limit);
  }

  @Test
  void aNodeThatStartsBesideAnImageNeedNotStartAfresh() {
    requireNoFreshStart(besideAnImage(true));
  }

  @Test
  void norBesideAnOldDiskThatWaitsForTheOthers() {
    requireNoFreshStart(besideAnImage(false));
  }

  @Test
  void aCommandTakesNoRefFromTheImage() {
    requirePromptAnswer(besideAnImage(true), Duration.ofMillis(200));
  }

  @Test
  void theStatusIsThatOfThePresentGroup() {
    Rig rig = besideAnImage(true);
    var command = new QuorumClient(rig.world.host("command", Role.ADMIN), rig.cluster, Rig.SMALL);
    assertThat(rig.await(command.status()).group().members()).hasSize(3);
  }

  @Test
  void aCommandThatReachesOnlyTheImageFailsUntilItReachesMore() {
    Rig rig = besideAnImage(true);
    rig.world.network().partition(List.of("s1", "command"), List.of("s2", "s3"));
    var command = new QuorumClient(rig.world.host("command", Role.ADMIN), rig.cluster, Rig.SMALL);
    assertThat(rig.failure(command.refs().peek("r"))).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(rig.failure(command.log().read(0, 1000))).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(rig.failure(command.status())).isEqualTo(ErrorCode.UNAVAILABLE);

    rig.world.network().heal();
    assertThat(Rig.text(rig.await(command.refs().peek("r")))).isEqualTo("1:true");
  }

  @Test
  void aGrownGroupAnswersAtOnceWithALaterMemberSilent() {
    Rig rig = Grown.from(1, 1).rig();
    rig.await(rig.admin().refs().compareAndSet("r", 0, Rig.bytes("true")));
    rig.run(500);
    rig.world.network().isolate("s2");
    requirePromptAnswer(rig, Duration.ofMillis(200));
  }

  @Test
  void aGroupThatNeverChangedAnswersAtOnceWithEveryOtherStorageNodeSilent() {
    for (int founders : List.of(1, 3)) {
      Rig rig = new Rig(1, founders, 2);
      rig.run(500);
      rig.await(rig.admin().refs().compareAndSet("r", 0, Rig.bytes("true")));
      rig.run(500);
      List.of(1, 2).forEach(n -> rig.world.network().isolate("s" + (founders + n)));
      requirePromptAnswer(rig, Duration.ofMillis(200));
    }
  }
}

package dev.varve.quorum;

import static dev.varve.quorum.Rig.bytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimNetwork;
import dev.varve.storage.LogStore;
import dev.varve.storage.LogWriter;
import dev.varve.storage.tail.Group;
import dev.varve.storage.tail.TailClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GroupChangeTest {
  private static Rig filled(int members) {
    Rig rig = new Rig(1, members, 3);
    rig.run(500);
    rig.await(rig.admin().refs().compareAndSet("r", 0, bytes("kept")));
    return rig;
  }

  @Test
  void aWriterCarriesOnWhileEveryMemberIsReplaced() {
    Rig rig = filled(3);
    LogWriter writer = rig.writer("a");
    rig.write(writer, 1, 100);
    CompletableFuture<Group> change = rig.admin().changeGroup(rig.members("s4", "s5", "s6"));
    rig.write(writer, 101, 300);
    assertThat(rig.await(change)).isEqualTo(new Group(2, rig.members("s4", "s5", "s6"), List.of()));

    Stream.of("s1", "s2", "s3").forEach(node -> rig.host(node).kill());
    rig.write(writer, 301, 310);
    assertThat(rig.read(0)).hasSize(310);
    assertThat(Rig.text(rig.await(rig.admin().refs().read("r")))).isEqualTo("1:kept");
  }

  @Test
  void aDeadMemberIsReplacedAndAnOldClusterFileStillWorks() {
    Rig rig = filled(3);
    rig.host("s3").kill();
    rig.write(rig.writer("a"), 1, 50);
    rig.await(rig.admin().changeGroup(rig.members("s1", "s2", "s4")));
    rig.run(500);
    rig.host("s1").kill();
    Cluster old = new Cluster(rig.cluster.database(), rig.cluster.nodes().subList(0, 3));
    LogStore log = new QuorumClient(rig.world.host("b", Role.TRANSACTOR), old, Rig.SMALL).log();
    assertThat(rig.await(log.acquire("b", true)).start().t()).isEqualTo(50);
  }

  @Test
  void anIdleClientFollowsTheGroupThroughTheOthersOfItsNode() {
    Rig rig = filled(3);
    Cluster old = new Cluster(rig.cluster.database(), rig.cluster.nodes().subList(0, 3));
    Host peer = rig.world.host("peer", Role.PEER);
    TailClient idle = new TailClient(peer, old);
    rig.await(rig.admin().changeGroup(rig.members("s4", "s5", "s6")));
    rig.await(new TailClient(peer, old).peek("r"));
    Stream.of("s1", "s2", "s3").forEach(node -> rig.host(node).kill());
    assertThat(Rig.text(rig.await(idle.peek("r")))).isEqualTo("1:kept");
  }

  @Test
  void aLoneNodeThatGrewToThreeShrinksToAnother() {
    Rig rig = filled(1);
    LogWriter writer = rig.writer("a");
    rig.write(writer, 1, 50);
    rig.await(rig.changeAsBefore(rig.members("s1", "s2", "s3")));
    rig.write(writer, 51, 60);
    assertThat(rig.await(rig.admin().changeGroup(rig.members("s3"))).generation()).isEqualTo(4);
    rig.host("s1").kill();
    rig.host("s2").kill();
    rig.start("s3");
    rig.run(200);
    assertThat(rig.read(0)).hasSize(60);
  }

  @Test
  void aChangeOutlivesItsOperatorAndWaitsForTheNewMembersToCatchUp() {
    Rig rig = filled(3);
    rig.write(rig.writer("a"), 1, 50);
    SimNetwork.Trap copies = rig.world.network().hold(SimNetwork.requests("log.copy"));
    rig.admin().changeGroup(rig.members("s4", "s5", "s6"));
    rig.run(1000);
    assertThat(rig.await(rig.admin().status()).group().isChanging()).isTrue();
    copies.close();
    rig.run(1000);
    assertThat(rig.await(rig.admin().status()).group().generation()).isEqualTo(2);
  }

  @Test
  void aNodeOutsideTheGroupKeepsNoLog() {
    Rig rig = filled(3);
    rig.write(rig.writer("a"), 1, 50);
    rig.run(6000);
    assertThat(rig.figure("s4", "log_committed_t")).isZero();
    Stream.of("s1", "s2", "s3").forEach(node -> rig.host(node).kill());
    assertThat(rig.failure(rig.admin().log().read(0, 1))).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void aGroupWithANodeThatIsDownIsRefused() {
    Rig rig = filled(3);
    rig.host("s4").kill();
    assertThatThrownBy(() -> rig.await(rig.admin().changeGroup(rig.members("s1", "s2", "s4"))))
        .hasMessageContaining("s4 is not");
    assertThat(rig.await(rig.admin().status()).group().generation()).isZero();
  }

  @Test
  void twoLostMembersOfFiveAreReplacedInTurn() {
    Rig rig = filled(5);
    LogWriter writer = rig.writer("a");
    Stream.of("s1", "s2").forEach(node -> rig.host(node).kill());
    rig.write(writer, 1, 20);
    rig.await(rig.admin().changeGroup(rig.members("s2", "s3", "s4", "s5", "s6")));
    rig.await(rig.admin().changeGroup(rig.members("s3", "s4", "s5", "s6", "s7")));
    rig.run(500);
    Stream.of("s3", "s4").forEach(node -> rig.host(node).kill());
    rig.write(writer, 21, 30);
  }

  @Test
  void aChangeThatCouldNotFinishWithoutAMemberThatIsDownIsRefused() {
    Rig rig = filled(3);
    rig.host("s2").kill();
    assertThatThrownBy(() -> rig.await(rig.admin().changeGroup(rig.members("s2", "s3", "s4"))))
        .hasMessageContaining("s2 is not");
  }

  @Test
  void anEditThatBeginsInAnOutageAppliesToTheGroupOfTheDay() {
    Rig rig = filled(3);
    rig.await(rig.admin().changeGroup(rig.members("s1", "s2", "s3", "s4")));
    QuorumClient admin = rig.admin();
    SimNetwork.Trap outage = rig.world.network().hold(m -> m.from().equals("admin"));
    CompletableFuture<Boolean> member = admin.hasBeenMember("s4");
    CompletableFuture<Group> change = admin.exchangeMembers("s1", null);
    rig.run(3500);
    outage.close();
    assertThat(rig.await(member)).isTrue();
    assertThat(rig.await(change).members()).isEqualTo(rig.members("s2", "s3", "s4"));
  }

  @Test
  void anEditPutsBackNobodyWhomAnotherIsTakingOut() {
    for (int lag = 0; lag < 200; lag += 10) {
      Rig rig = filled(5);
      CompletableFuture<Group> first = rig.client("one", Role.ADMIN).exchangeMembers("s4", null);
      rig.run(lag);
      CompletableFuture<Group> second = rig.client("two", Role.ADMIN).exchangeMembers("s5", null);
      List<Boolean> left = List.of(rig.failure(first) == null, rig.failure(second) == null);
      Group group = rig.await(rig.admin().steadyGroup());
      assertThat(List.of(!group.includes("s4"), !group.includes("s5")))
          .isEqualTo(left)
          .contains(true);
    }
  }

  @Test
  void aNodeThatMissedTheReplacementOfAllItKnowsAsksTheTransactors() {
    Rig rig = filled(3);
    Address address = new Address("a", 1);
    List<Cluster.Node> nodes = new ArrayList<>(rig.cluster.nodes().subList(0, 3));
    nodes.add(new Cluster.Node("a", Role.TRANSACTOR, address, address, false, false));
    Cluster old = new Cluster(rig.cluster.database(), nodes);
    TailClient awake = new TailClient(rig.world.host(old.node("a")), old);
    rig.await(rig.admin().changeGroup(rig.members("s4", "s5", "s6")));
    rig.await(awake.peek("r"));
    Stream.of("s1", "s2", "s3").forEach(node -> rig.host(node).kill());
    TailClient asleep = new TailClient(rig.world.host("peer", Role.PEER), old);
    rig.failure(asleep.peek("r"));
    rig.run(100);
    assertThat(Rig.text(rig.await(asleep.peek("r")))).isEqualTo("1:kept");
  }

  @Test
  void aNewClientReadsARefThoughEveryFounderIsRetiredAndSilent() {
    Rig moved = new Rig(1, 3, 3);
    moved.run(500);
    moved.await(moved.admin().refs().compareAndSet("r", 0, Rig.bytes("kept")));
    moved.await(moved.admin().changeGroup(moved.members("s4", "s5", "s6")));
    moved.run(500);
    List.of("s1", "s2", "s3").forEach(name -> moved.host(name).pause());
    assertThat(Rig.text(moved.await(moved.admin().refs().read("r")))).isEqualTo("1:kept");
  }

  @Test
  void writesOutlastAMemberThatIsLostJustAsAnotherIsReplaced() {
    Rig group = new Rig(1, 3, 1);
    group.run(500);
    LogWriter writer = group.writer("a");
    group.write(writer, 1, 3);
    CompletableFuture<Group> change;
    try (var _ = group.world.network().drop(m -> m.from().equals("s4") && m.to().equals("s3"))) {
      change = group.admin().changeGroup(group.members("s2", "s3", "s4"));
      while (group.figure("s4", "log_member") == 0 && !change.isDone()) {
        group.run(1);
      }
      group.host("s3").kill();
    }
    group.write(writer, 4, 5);
    assertThat(group.await(change).members()).isEqualTo(group.members("s2", "s3", "s4"));
  }

  @Test
  void aCheckSeesTheListThatAnotherChangeHasLeft() {
    Rig group = new Rig(1, 3, 2);
    group.run(500);
    QuorumClient late = group.client("late", Role.ADMIN);
    group.await(late.steadyGroup());
    group.await(group.admin().exchangeMembers(null, group.members("s4").getFirst()));
    CompletableFuture<Group> fifth =
        late.exchangeMembers(
            null,
            group.members("s5").getFirst(),
            next -> {
              if (next.size() > 4) {
                throw VarveException.invalid("too many");
              }
            });
    assertThat(group.failure(fifth)).isEqualTo(ErrorCode.INVALID);
    assertThat(group.await(late.steadyGroup()).members()).hasSize(4);
  }

  @Test
  void writesOutlastAMemberThatIsLostAfterAChangeAndBeforeItsNewcomerVotes() {
    Rig group = new Rig(1, 3, 1);
    group.run(500);
    LogWriter writer = group.writer("a");
    group.write(writer, 1, 3);
    try (var _ =
        group
            .world
            .network()
            .drop(
                SimNetwork.requests("log.copy")
                    .or(m -> m.from().equals("s4") && m.to().equals("s3")))) {
      group.await(group.admin().changeGroup(group.members("s2", "s3", "s4")));
      assertThat(group.votes("s4")).isFalse();
      group.host("s3").kill();
    }
    group.run(6000);
    assertThat(group.writer("b").start().t()).isEqualTo(3);
  }

  @Test
  void aNewcomerWhoseClockIsAheadOfEveryMembersJoinsOnlyOnceItIsSet() {
    Rig lone = new Rig(1, 1, 1);
    lone.run(500);
    lone.host("s2").jumpClock(Duration.ofDays(1));
    assertThat(lone.failure(lone.admin().changeGroup(lone.members("s2"))))
        .isEqualTo(ErrorCode.UNAVAILABLE);
    lone.host("s2").jumpClock(Duration.ofDays(-1));
    assertThat(lone.failure(lone.admin().changeGroup(lone.members("s2")))).isNull();
  }
}

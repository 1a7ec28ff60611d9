package dev.varve.quorum;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.model.ErrorCode;
import dev.varve.quorum.FormerGroupTest.Grown;
import dev.varve.quorum.admin.GroupAdmin;
import dev.varve.quorum.journal.Journal;
import dev.varve.quorum.journal.Replay;
import dev.varve.quorum.journal.Store;
import dev.varve.quorum.protocol.Protocol;
import dev.varve.quorum.protocol.Stamp;
import dev.varve.runtime.Address;
import dev.varve.runtime.Footing;
import dev.varve.runtime.Network;
import dev.varve.runtime.Role;
import dev.varve.runtime.Rpc;
import dev.varve.runtime.Unit;
import dev.varve.simhost.SimHost;
import dev.varve.storage.tail.Group;
import dev.varve.storage.tail.TailClient;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Members beside 0.6.0, and on what it left, for which these tests stand in. */
class PreviousReleaseTest {
  private final Grown grown = Grown.from(1, 1);
  private final Rig rig = grown.rig();

  private Stamp stampOf(String member) {
    Network network = rig.world.host("prober", Role.ADMIN).network();
    return rig.await(
            network.call(
                rig.cluster.node(member).address(),
                Protocol.PROBE,
                Unit.UNIT,
                Duration.ofSeconds(1)))
        .stamp();
  }

  /** Has a member save a poll's group and notes with no thought, as 0.5.0 did. */
  private void adopt(String member, Group group, Map<String, Long> notes) {
    SimHost old = rig.world.host(rig.cluster.node(member));
    Replay.Result disk = rig.await(old.spawn(() -> Replay.of(old.disk(), rig.cluster, Rig.SMALL)));
    long lastFile = disk.files().isEmpty() ? 0 : disk.files().getLast();
    Journal journal =
        new Journal(old, old.newLoop("log"), old.newLoop("disk"), lastFile, disk.states());
    Store store = new Store(disk, journal, Rig.SMALL);
    store.adopt(group);
    store.learnIncarnations(notes);
    rig.await(journal.durable());
  }

  @Test
  void anOldImageThatHeardFromThePreviousReleaseGivesUpItsLogOnceUpgraded() {
    Group present = stampOf("s2").group();
    FormerGroupTest.fork(grown);
    adopt("s1", present, Map.of("s1/ran", present.generation()));
    grown.later().forEach(rig::start);
    rig.start("s1");
    rig.run(3000);
    assertThat(rig.cluster.nodes()).allMatch(node -> rig.votes(node.name()));
    assertThat(rig.writer("c").start().t()).isEqualTo(5);
    assertThat(rig.read(0)).hasSize(5).containsOnly("x");
  }

  @Test
  void aMemberOnAnEmptyDiskShowsTheNoteWithoutWhichThePreviousReleaseIgnoresIt() {
    Group present = stampOf("s2").group();
    adopt("s2", present, Map.of("s1/ran", present.generation()));
    rig.start("s2");
    rig.run(1000);
    rig.startEmpty("s1");
    rig.run(2000);
    assertThat(stampOf("s1").incarnations())
        .containsEntry("s1/own", present.generation())
        .doesNotContainKeys("s1/ran", "s2/own");
  }

  @Test
  void itsCommandsReadTheGroupAndCannotChangeIt() {
    Rig lone = new Rig(1, 1, 1);
    lone.run(500);
    var caller = new Network.Caller("earlier", Role.ADMIN, -1, null, true, () -> false);
    SimHost host = lone.world.host(caller, null);
    GroupAdmin earlier = new QuorumClient(host, lone.cluster, Rig.SMALL).admin;
    Group from = lone.await(host.spawn(earlier::steadyGroup));
    assertThatThrownBy(
            () -> lone.await(host.spawn(() -> earlier.handOver(from, lone.members("s1", "s2")))))
        .hasMessageContaining("use the upgraded varve");
    assertThat(lone.await(lone.admin().changeGroup(lone.members("s2"))).generation()).isEqualTo(2);
  }

  @Test
  void aPeerTakesNoReplyOfAFormerGroupsTransactor() {
    SimHost peer = rig.world.host("peer", Role.PEER);
    rig.await(new TailClient(peer, rig.cluster).read(0, 1000));
    Address address = new Address("t1", 1);
    SimHost old = rig.world.host("t1", Role.TRANSACTOR, address);
    Footing.of(old).restOn(0, false);
    Rpc<Unit, Long> write = Rpc.open("write", Unit.class, Long.class);
    old.network().serve(write, (_, _) -> completedFuture(3L));
    assertThat(rig.failure(peer.network().call(address, write, Unit.UNIT, Duration.ofSeconds(1))))
        .isEqualTo(ErrorCode.UNKNOWN_OUTCOME);
  }

  @Test
  void aNewClientThatReachesOnlyTheImageDoesNotBelieveIt() {
    FormerGroupTest.fork(grown);
    TailClient peer = new TailClient(rig.world.host("peer", Role.PEER), rig.cluster);
    assertThat(rig.failure(peer.glance("r", 0))).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(rig.failure(rig.admin().refs().read("r"))).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  @ExpectedToFail(
      value = "L55: an image's own programs acknowledge writes that are later given up",
      withExceptions = AssertionError.class)
  void theImageAcknowledgesNothingToItsOwnClients() {
    rig.write(grown.writer(), 3, 5);
    grown.later().forEach(name -> rig.host(name).kill());
    grown.putBack(_ -> true);
    var own = new QuorumClient(rig.world.host("old", Role.TRANSACTOR), rig.fileOf(1), Rig.SMALL);
    var saved = own.log().acquire("old", true).thenCompose(log -> log.append(Rig.batch(3, "lost")));
    assertThat(rig.failure(saved)).isNotNull();
  }
}

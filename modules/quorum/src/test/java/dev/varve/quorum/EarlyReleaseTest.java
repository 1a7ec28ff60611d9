package dev.varve.quorum;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.quorum.FormerGroupTest.Grown;
import dev.varve.runtime.Acquaintances;
import dev.varve.runtime.Address;
import dev.varve.runtime.Footing;
import dev.varve.runtime.Network;
import dev.varve.runtime.Role;
import dev.varve.runtime.Rpc;
import dev.varve.runtime.Unit;
import dev.varve.simhost.SimHost;
import dev.varve.storage.tail.Group;
import dev.varve.storage.tail.Growth;
import dev.varve.storage.tail.TailClient;
import dev.varve.storage.tail.TailProtocol;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A host of a grown group goes back to 0.5.0, for which these tests stand in. */
class EarlyReleaseTest {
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

  /** Has a member save all that a poll tells it, as 0.5.0 does, and returns its stamp. */
  private Stamp adopt(String member, Stamp poll) {
    SimHost old = rig.world.host(rig.cluster.node(member));
    Replay.Result disk = rig.await(old.spawn(() -> Replay.of(old.disk(), rig.cluster, Rig.SMALL)));
    long lastFile = disk.files().isEmpty() ? 0 : disk.files().getLast();
    Journal journal =
        new Journal(old, old.newLoop("log"), old.newLoop("disk"), lastFile, disk.states());
    Store store = new Store(disk, journal, Rig.SMALL);
    store.adopt(poll.group());
    store.learnIncarnations(poll.incarnations());
    rig.await(journal.durable());
    return new Stamp(member, false, store.group(), store.incarnations());
  }

  private boolean isAnswered(Stamp poll) {
    Network network = rig.world.host(rig.cluster.node("s1")).network();
    return rig.failure(
            network.call(
                rig.cluster.node("s2").address(), Protocol.POLL, poll, Duration.ofSeconds(1)))
        == null;
  }

  /** Has each member hear the others under 0.5.0, and then be upgraded. */
  private void upgradeInTurn() {
    for (String member : List.of("s1", "s2", "s3")) {
      adopt(member, stampOf(member.equals("s1") ? "s2" : "s1"));
      rig.start(member);
      rig.run(1000);
      assertThat(rig.votes(member)).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOldImageIsNotAnsweredAndGivesUpItsLogOnceUpgraded(boolean rolling) {
    if (rolling) {
      upgradeInTurn();
    }
    Stamp present = stampOf("s2");
    FormerGroupTest.fork(grown);
    Stamp impostor = adopt("s1", present);
    grown.later().forEach(rig::start);
    rig.run(500);
    assertThat(isAnswered(impostor)).isFalse();

    rig.start("s1");
    rig.run(3000);
    assertThat(rig.cluster.nodes()).allMatch(node -> rig.votes(node.name()));
    assertThat(rig.writer("c").start().t()).isEqualTo(5);
    assertThat(rig.read(0)).hasSize(5).containsOnly("x");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMemberMayGoBackOnItsTrueDisk(boolean rolling) {
    if (rolling) {
      upgradeInTurn();
    }
    assertThat(isAnswered(adopt("s1", stampOf("s2")))).isTrue();
    rig.start("s1");
    rig.run(1000);
    assertThat(rig.votes("s1")).isTrue();
    assertThat(FormerGroupTest.givenUp(rig, "s1")).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "L57: a member that still runs 0.5.0 makes an old image look sound",
      withExceptions = AssertionError.class)
  void anOldImageIsNotAnsweredBesideAMemberThatIsYetToBeUpgraded() {
    Stamp ofEarlyMember = adopt("s3", stampOf("s1"));
    FormerGroupTest.fork(grown);
    Stamp impostor = adopt("s1", ofEarlyMember);
    rig.start("s2");
    rig.run(500);
    assertThat(isAnswered(impostor)).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "C322: a member that goes back to 0.5.0 on an empty disk is ignored",
      withExceptions = AssertionError.class)
  void aMemberMayGoBackOnAnEmptyDisk() {
    assertThat(isAnswered(goBackOnAnEmptyDisk())).isTrue();
  }

  @Test
  void itMayGoBackOnceThisReleaseHasFilledThatDisk() {
    goBackOnAnEmptyDisk();
    rig.start("s1");
    rig.run(2000);
    assertThat(rig.votes("s1")).isTrue();
    assertThat(isAnswered(adopt("s1", stampOf("s2")))).isTrue();
  }

  private Stamp goBackOnAnEmptyDisk() {
    rig.host("s1").kill();
    rig.world.disk("s1").wipe();
    return adopt("s1", stampOf("s2"));
  }

  @Test
  void readersPassOverOneThatHearsNoQuorum() {
    rig.write(grown.writer(), 3, 3);
    rig.run(500);
    Group present = stampOf("s2").group();
    Network old = rig.world.host(rig.cluster.node("s1")).network();
    old.serve(
        TailProtocol.READ,
        (_, _) -> completedFuture(new TailProtocol.Frames(present, Rig.batch(3, "forked"))));
    old.serve(
        TailProtocol.GLANCE,
        (_, _) -> completedFuture(new TailProtocol.Glanced(present, 3, null, false)));
    SimHost peer = rig.world.host("peer", Role.PEER);
    Acquaintances.of(peer).note("s1", Acquaintances.Kind.EARLY_RELEASE);
    var batch = rig.await(new TailClient(peer, rig.fileOf(1)).read(2, 1000));
    assertThat(batch.frames().getFirst().datoms().getFirst().v()).isEqualTo("x");
  }

  @Test
  void anIndexerThatHadBeenUpgradedTrimsNothing() {
    rig.await(rig.client("i1", Role.INDEXER).refs().read("r"));
    rig.run(500);
    assertThat(rig.failure(earlyIndexer("i1").log().trim(2))).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(rig.read(0)).hasSize(2);
    assertThat(rig.failure(earlyIndexer("i2").log().trim(2)))
        .as("one that is next in turn")
        .isNull();
  }

  @Test
  void aPeerTakesNoReplyOfAFormerGroupsTransactor() {
    assertThat(isBelievedAfterTheUpgrade(rig, false)).isFalse();
  }

  @Test
  void norOfOneThatHasGoneBackToAnEarlyRelease() {
    assertThat(isBelievedAfterTheUpgrade(rig, true)).isFalse();
  }

  @Test
  void anEarlyReleaseIsBelievedIfTheGroupHasNeverChanged() {
    assertThat(isBelievedAfterTheUpgrade(Rig.of(3), true)).isTrue();
  }

  @Test
  void aNewClientThatReachesOnlyTheImageDoesNotBelieveIt() {
    FormerGroupTest.fork(grown);
    forgetOutsiders(rig, "s1");
    TailClient peer = new TailClient(rig.world.host("peer", Role.PEER), rig.cluster);
    assertThat(rig.failure(peer.glance("r", 0))).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(rig.failure(rig.admin().refs().read("r"))).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void aSoundGroupOfTheEarlyReleaseIsBelievedWithOneAddedNodeDown() {
    Rig sound = new Rig(1, 3, 2);
    sound.run(500);
    List.of("s1", "s2", "s3").forEach(member -> forgetOutsiders(sound, member));
    sound.host("s5").kill();
    assertThat(sound.failure(sound.admin().refs().read("r"))).isNull();
  }

  private static void forgetOutsiders(Rig rig, String member) {
    String lack = member + " is not serving " + Growth.KNOWN.name();
    rig.host(member)
        .network()
        .serve(
            Growth.KNOWN, (_, _) -> failedFuture(new VarveException(ErrorCode.UNAVAILABLE, lack)));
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

  private static boolean isBelievedAfterTheUpgrade(Rig rig, boolean early) {
    rig.writer("t1");
    rig.await(rig.client("i1", Role.INDEXER).refs().read("r"));
    rig.run(500);
    SimHost peer = rig.world.host("peer", Role.PEER);
    rig.await(new TailClient(peer, rig.cluster).read(0, 1000));
    Address address = new Address("t1", 1);
    SimHost old =
        rig.world.host(
            new Network.Caller("t1", Role.TRANSACTOR, -1, null, early, () -> false), address);
    if (!early) {
      Footing.of(old).restOn(0, false);
    }
    Rpc<Unit, Long> write = Rpc.open("write", Unit.class, Long.class).needingFooting(true);
    old.network().serve(write, (_, _) -> completedFuture(3L));
    return rig.failure(peer.network().call(address, write, Unit.UNIT, Duration.ofSeconds(1)))
        == null;
  }

  private QuorumClient earlyIndexer(String name) {
    var early = new Network.Caller(name, Role.INDEXER, -1, null, true, () -> false);
    return new QuorumClient(rig.world.host(early, null), rig.cluster, Rig.SMALL);
  }
}

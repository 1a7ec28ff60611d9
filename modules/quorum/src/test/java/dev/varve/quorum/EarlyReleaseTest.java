package dev.varve.quorum;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.ErrorCode;
import dev.varve.quorum.FormerGroupTest.Grown;
import dev.varve.runtime.Acquaintances;
import dev.varve.runtime.Network;
import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import dev.varve.simhost.SimHost;
import dev.varve.storage.tail.Group;
import dev.varve.storage.tail.TailClient;
import dev.varve.storage.tail.TailProtocol;
import java.time.Duration;
import org.junit.jupiter.api.Test;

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

  /** Has s1 save all that a poll tells it, as 0.5.0 does, and returns its stamp. */
  private Stamp adopt(Stamp poll) {
    SimHost old = rig.world.host(rig.cluster.node("s1"));
    Replay.Result disk = rig.await(old.spawn(() -> Replay.of(old.disk(), rig.cluster, Rig.SMALL)));
    Journal journal =
        new Journal(
            old, old.newLoop("log"), old.newLoop("disk"), disk.files().getLast(), disk.states());
    Store store = new Store(disk, journal, Rig.SMALL);
    store.adopt(poll.group());
    store.learnIncarnations(poll.incarnations());
    rig.await(journal.durable());
    return new Stamp("s1", false, store.group(), store.incarnations());
  }

  private boolean isAnswered(Stamp poll) {
    Network network = rig.world.host(rig.cluster.node("s1")).network();
    return rig.failure(
            network.call(
                rig.cluster.node("s2").address(), Protocol.POLL, poll, Duration.ofSeconds(1)))
        == null;
  }

  @Test
  void anOldImageIsNotAnsweredAndGivesUpItsLogOnceUpgraded() {
    Stamp present = stampOf("s2");
    FormerGroupTest.fork(grown);
    Stamp impostor = adopt(present);
    grown.later().forEach(rig::start);
    rig.run(500);
    assertThat(isAnswered(impostor)).isFalse();

    rig.start("s1");
    rig.run(3000);
    assertThat(rig.cluster.nodes()).allMatch(node -> rig.votes(node.name()));
    assertThat(rig.writer("c").start().t()).isEqualTo(5);
    assertThat(rig.read(0)).hasSize(5).containsOnly("x");
  }

  @Test
  void aMemberMayGoBackOnItsTrueDisk() {
    assertThat(isAnswered(adopt(stampOf("s2")))).isTrue();
    rig.start("s1");
    rig.run(1000);
    assertThat(rig.votes("s1")).isTrue();
    assertThat(FormerGroupTest.givenUp(rig, "s1")).isEmpty();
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

  private QuorumClient earlyIndexer(String name) {
    var early = new Network.Caller(name, Role.INDEXER, -1, null, true, () -> false);
    return new QuorumClient(rig.world.host(early, null), rig.cluster, Rig.SMALL);
  }
}

package dev.varve.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.merkle.Checkpoint;
import dev.varve.peer.Peer;
import dev.varve.peer.PeerConfig;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimDisk;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A recovery loses transactions whose checkpoint only an auditor still has. */
class ForkedCheckpointTest {
  private final Rig rig = Rig.withClaims(1, 10);

  @Test
  @ExpectedToFail(
      value = "W154: a recovered database signs under its parent's identity",
      withExceptions = AssertionError.class)
  void oneIdentityHasOneRootAtEachSize() {
    rig.settle();
    SimDisk.Image second = rig.world.disk("storage-2").copy();
    SimDisk.Image third = rig.world.disk("storage-3").copy();
    rig.write(1);
    Checkpoint kept = rig.peer().checkpoint(Basis.NEWEST);
    rig.peer().close();
    rig.stop(Role.STORAGE, Role.TRANSACTOR, Role.INDEXER);
    rig.world.disk("storage-2").restore(second);
    rig.world.disk("storage-3").restore(third);
    rig.world.disk("indexer-1").wipe();
    rig.world.disk("indexer-2").wipe();

    Connection peer = recover();
    peer.transact(Rig.note(100));
    Checkpoint next = peer.checkpoint(Basis.NEWEST.asOf(kept.size()));

    assertThat(next)
        .satisfiesAnyOf(
            _ -> assertThat(next.origin()).isNotEqualTo(kept.origin()),
            _ -> assertThat(next.root()).isEqualTo(kept.root()));
  }

  private Connection recover() {
    rig.start(Role.STORAGE);
    rig.host("storage-1").kill();
    rig.world.runFor(Duration.ofSeconds(3));
    rig.world.await(rig.quorum.recoverWithout("storage-1"));
    rig.world.runFor(Duration.ofSeconds(1));
    DatabaseInfo child = new Recovery(rig.admin, rig.cluster).finish();
    rig.start(Role.TRANSACTOR, Role.INDEXER);
    PeerConfig named = PeerConfig.defaults().withDatabase(child.id());
    return Peer.start(rig.world.host("new peer", Role.ADMIN), rig.cluster, named);
  }
}

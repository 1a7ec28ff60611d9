package dev.varve.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.api.Export;
import dev.varve.api.ExportRequest;
import dev.varve.audit.restore.Recovery;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.merkle.Checkpoint;
import dev.varve.peer.Peer;
import dev.varve.peer.PeerConfig;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimDisk;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A recovery loses transactions whose checkpoint only an auditor still has. */
class ForkedCheckpointTest {
  private final Rig rig = Rig.withClaims(1, 10);

  @Test
  void oneIdentityHasOneRootAtEachSize(@TempDir Path dir) throws Exception {
    rig.settle();
    SimDisk.Image second = rig.world.disk("storage-2").copy();
    SimDisk.Image third = rig.world.disk("storage-3").copy();
    Checkpoint early = rig.peer().checkpoint(Basis.NEWEST);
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

    assertThat(next.root()).isNotEqualTo(kept.root());
    assertThat(next.origin()).isEqualTo(kept.origin() + "/" + peer.info().id());
    rig.key.publicKey().check(next);

    Export export = peer.export(Basis.NEWEST, ExportRequest.consistency(early));
    Export read = Export.fromJson(export.toJson());
    read.check(rig.key.publicKey());
    read.checkExtends(early);
    assertThat(problemsWith(early, next)).isEmpty();
    assertThat(problemsWith(kept)).singleElement().asString().contains("another hash");

    Files.writeString(dir.resolve("key"), rig.key.publicKey().toString());
    Checkpoint unsigned =
        new Checkpoint(next.origin(), next.size(), next.root(), kept.signatures());
    assertThat(pythonStatus(dir, export, early)).isZero();
    assertThat(pythonStatus(dir, export, next)).isZero();
    assertThat(pythonStatus(dir, export, kept)).isOne();
    assertThat(pythonStatus(dir, export, unsigned)).isOne();
  }

  private static int pythonStatus(Path dir, Export export, Checkpoint kept) throws Exception {
    Files.writeString(dir.resolve("kept"), kept.toString());
    return PythonChecker.run(dir, export.toJson()).status();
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

  /** Leaves out that the member which was given up cannot be checked. */
  private List<String> problemsWith(Checkpoint... kept) {
    return Rig.problems(rig.running(), kept).stream()
        .filter(one -> !one.startsWith("storage-1 could not"))
        .toList();
  }
}

package dev.varve.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.quorum.journal.LogFiles;
import dev.varve.runtime.Role;
import dev.varve.segments.KeeperAdmin;
import dev.varve.segments.SegmentFolder;
import dev.varve.simhost.SimDisk;
import dev.varve.storage.SegmentId;
import dev.varve.storage.segment.SegmentClient;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Every check of a copy sees damage on the device, though the page cache has sound bytes. */
class HiddenDamageTest {
  private final Rig rig = Rig.withClaims(1, 40);
  private final SimDisk disk = rig.world.disk("storage-3");
  private SegmentId sealed;
  private String path;
  private byte[] sound;

  @BeforeEach
  void damageASealedStretch() {
    rig.settle();
    sealed = rig.catalog().log().stretches().getFirst().segments().getFirst();
    path = "segments/" + SegmentFolder.fileName(sealed);
    sound = disk.copy().files().get(path);
    disk.flipByteBelowCache(path, sound.length - 1);
  }

  private byte[] afterAPowerCut() {
    rig.host("storage-3").powerLoss();
    return disk.copy().files().get(path);
  }

  @Test
  void anInspectionReportsIt() {
    var folder =
        new SegmentFolder(
            rig.host("storage-3").disk(), SegmentFolder.OF_NODE, rig.cluster.database());
    assertThat(folder.inspect(List.of(sealed)).getFirst().damage()).contains("damaged");
  }

  @Test
  void theCheckBeforeATrimFails() {
    rig.world.disk("storage-2").flipByteBelowCache(path, sound.length - 1);
    rig.world.network().drop(m -> m.rpc().equals("segments.read"));
    SegmentClient client = new SegmentClient(rig.admin, rig.cluster, rig.quorum.refs());
    assertThat(rig.world.await(client.checkCopies(List.of(sealed)))).isFalse();
  }

  @Test
  void itIsMendedBeforeTheOtherCopiesAreDropped() {
    KeeperAdmin keepers = new KeeperAdmin(rig.admin, rig.cluster, rig.quorum.refs());
    List.of("storage-1", "storage-2").forEach(name -> rig.world.run(() -> keepers.drain(name)));
    rig.world.runFor(Duration.ofSeconds(20));
    assertThat(rig.world.run(keepers::list).all()).hasSize(1);
    assertThat(afterAPowerCut()).isEqualTo(sound);
  }

  @Test
  void theLogIsInspectedAndScrubbedOnTheDevice() throws IOException {
    rig.stop(Role.INDEXER);
    rig.peer().transact(List.of(Map.of("claim/number", "unsealed")));
    rig.world.runFor(Duration.ofSeconds(1));
    disk.copy()
        .files()
        .forEach((file, bytes) -> {
          int at = new String(bytes, StandardCharsets.ISO_8859_1).indexOf("unsealed");
          if (at >= 0) {
            disk.flipByteBelowCache(file, at);
          }
        });
    rig.host("storage-3").kill();
    assertThat(LogFiles.inspect(rig.world.host(rig.cluster.node("storage-3")).disk()).files())
        .hasSize(1);

    rig.start(node -> node.name().equals("storage-3"));
    rig.world.runFor(Duration.ofSeconds(3));
    assertThat(LogFiles.inspect(rig.host("storage-3").disk()).files()).isEmpty();
  }
}

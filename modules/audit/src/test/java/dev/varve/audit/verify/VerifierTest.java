package dev.varve.audit.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.api.Basis;
import dev.varve.audit.Rig;
import dev.varve.audit.source.DatabaseSource;
import dev.varve.audit.source.RunningSource;
import dev.varve.audit.store.FolderStore;
import dev.varve.index.run.DatomDigest;
import dev.varve.model.Bytes;
import dev.varve.model.ErrorCode;
import dev.varve.model.Frame;
import dev.varve.model.TxRequest;
import dev.varve.model.VarveException;
import dev.varve.model.merkle.Checkpoint;
import dev.varve.runtime.Disk;
import dev.varve.runtime.Role;
import dev.varve.segments.KeeperAdmin;
import dev.varve.segments.SegmentFolder;
import dev.varve.storage.Block;
import dev.varve.storage.SegmentId;
import dev.varve.storage.segment.SegmentFile;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class VerifierTest {
  private final Rig rig = Rig.withClaims(1, 60);

  @Test
  void aNodeThatIsRemovedMeanwhileIsNotCalledDamage() {
    rig.settle();
    Consumer<String> remove =
        stage -> {
          if (stage.startsWith("Reading every copy") && stage.endsWith("files")) {
            rig.admin.await(rig.quorum.exchangeMembers("storage-3", null));
            rig.host("storage-3").kill();
            new KeeperAdmin(rig.admin, rig.cluster, rig.quorum.refs())
                .release("storage-3", () -> {});
          }
        };
    assertThatThrownBy(() -> rig.world.run(() -> Verifier.verify(rig.running(), List.of(), remove)))
        .isInstanceOfSatisfying(
            VarveException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.UNAVAILABLE))
        .hasMessageContaining("joined or left");
  }

  @Test
  void aSoundDatabasePassesRunningOrStoppedAndIsNotChanged() throws IOException {
    Checkpoint early = rig.peer().checkpoint(Basis.NEWEST.asOf(9));
    rig.settle();
    // This makes a second run, even if all the others have just been merged.
    rig.write(1);
    rig.settle();
    rig.write(1);
    Checkpoint unsealed = rig.peer().checkpoint(Basis.NEWEST);
    rig.stop(Role.INDEXER);
    Verifier.Report report = Verifier.verify(rig.running(), List.of(early, unsealed), _ -> {});
    assertThat(report.problems()).isEmpty();
    assertThat(report.t()).isEqualTo(63).isGreaterThan(report.indexedT());
    assertThat(report.runs()).isGreaterThan(1);

    rig.stop(Role.TRANSACTOR, Role.STORAGE);
    assertThat(Rig.problems(rig.stopped(_ -> {}), early, unsealed)).isEmpty();
    assertThat(rig.world.disk("copy of storage-1").copy().files())
        .usingRecursiveComparison()
        .isEqualTo(rig.world.disk("storage-1").copy().files());
  }

  @Test
  void aChangedByteInAnyFileOfAStoppedNodeIsNamed() throws IOException {
    rig.settle();
    rig.stop(Role.INDEXER, Role.TRANSACTOR, Role.STORAGE);
    Map<String, Integer> files = rig.world.disk("storage-2").files();
    assertThat(files.keySet()).anyMatch(path -> path.startsWith("log/")).hasSizeGreaterThan(8);
    for (Map.Entry<String, Integer> file : files.entrySet()) {
      for (int at :
          new int[] {0, rig.world.random().nextInt(file.getValue()), file.getValue() - 1}) {
        DatabaseSource source =
            rig.stopped(_ -> rig.world.disk("copy of storage-2").flipByte(file.getKey(), at));
        assertThat(Rig.problems(source))
            .as("byte %d of %s", at, file)
            .anyMatch(problem -> problem.startsWith("storage-2: " + file.getKey() + " is damaged"));
      }
    }
  }

  @Test
  void aRunningNodeReportsAChangedByteOrALostFileAndThenMendsIt() throws IOException {
    rig.settle();
    String path = "segments/" + SegmentFolder.fileName(firstOfLog());
    rig.world.disk("storage-3").flipByte(path, 200);
    assertThat(Rig.problems(rig.running()))
        .singleElement()
        .asString()
        .startsWith("storage-3: " + path + " is damaged");
    rig.settle();
    assertThat(Rig.problems(rig.running())).isEmpty();
    rig.host("storage-2").disk().delete(path);
    assertThat(Rig.problems(rig.running())).containsExactly("storage-2: " + path + " is missing");
    rig.settle();
    rig.world.disk("storage-2").flipByte("segments/deleted", 9);
    assertThat(Rig.problems(rig.running()))
        .containsExactly("storage-2: segments/deleted is damaged");
    rig.host("storage-2").disk().delete("segments/deleted");
    String journal = rig.world.disk("storage-1").files().keySet().iterator().next();
    rig.world.disk("storage-1").flipByte(journal, 50);
    assertThat(Rig.problems(rig.running()))
        .containsExactly("storage-1: " + journal + " is damaged in the entry at byte 0");
  }

  @Test
  void aNodeThatIsDownOrEmptyIsNotTakenForSound() throws IOException {
    rig.settle();
    assertThat(Rig.problems(rig.stopped(_ -> rig.world.disk("copy of storage-1").wipe())))
        .anyMatch(problem -> problem.startsWith("storage-1: it has lost"))
        .anyMatch(problem ->
            problem.endsWith("should have 3 copies, and is only on [storage-2, storage-3]"));
    rig.host("storage-2").kill();
    assertThat(Rig.problems(rig.running()))
        .singleElement()
        .asString()
        .startsWith("storage-2 could not be checked");
  }

  @Test
  void transactionsDroppedFromTheMiddleAreMissedThoughTheChecksumsAreRight() throws IOException {
    rig.settle();
    SegmentId id = firstOfLog();
    Consumer<Disk> dropFirstBlock =
        disk -> {
          SegmentFolder folder =
              new SegmentFolder(disk, SegmentFolder.OF_NODE, rig.cluster.database());
          List<Block> rest = new ArrayList<>();
          for (Block block : folder.readAll(id)) {
            if (block.number() != 1) {
              rest.add(new Block(rest.size(), block.firstKey(), block.lastKey(), block.payload()));
            }
          }
          new FolderStore(disk)
              .put(
                  SegmentFolder.OF_NODE + "/" + SegmentFolder.fileName(id),
                  new SegmentFile(rig.cluster.database(), id).encode(rest));
        };
    assertThat(Rig.problems(rig.stopped(disks -> disks.values().forEach(dropFirstBlock))))
        .anyMatch(problem ->
            problem.matches("the log of transactions 1 to .*(lacks|before) transaction .*"));
    assertThat(
            Rig.problems(
                rig.stopped(disks ->
                    dropFirstBlock.accept(Objects.requireNonNull(disks.get("storage-3"))))))
        .singleElement()
        .asString()
        .endsWith("some were rewritten: [[storage-1, storage-2], [storage-3]]");
  }

  @Test
  void aLastTransactionDroppedFromEveryDiskIsMissedByACheckpoint() throws IOException {
    rig.settle();
    DatabaseSource earlier = rig.stopped(_ -> {});
    rig.write(1);
    assertThat(Rig.problems(earlier)).isEmpty();
    assertThat(Rig.problems(earlier, rig.peer().checkpoint(Basis.NEWEST)))
        .containsExactly(
            "the checkpoint at t = 62: the log ends at 61, so transactions are missing");
  }

  @Test
  void aRewrittenLogDisagreesWithItsTreeAndItsIndex() {
    List<Frame> real = sealedAndStill();
    rig.forge(Rig.withAnotherReserve(real, 61), real, real);
    assertThat(Rig.problems(rig.running()))
        .anyMatch(problem -> problem.endsWith("do not match the Merkle tree that follows them"))
        .anyMatch(problem -> problem.startsWith("the index of transactions 1 to 61"));
  }

  @Test
  void aRewrittenIndexDisagreesWithTheLog() {
    List<Frame> real = sealedAndStill();
    rig.forge(real, real, Rig.withAnotherReserve(real, 61));
    assertThat(Rig.problems(rig.running()))
        .singleElement()
        .asString()
        .startsWith("the index of transactions 1 to 61");
  }

  @Test
  void anIndexForgedToMatchTheStoredDigestStillDisagreesWithTheLog() {
    // Where a value repeats these 8 bytes of XXH3's secret, the next 8 do not affect its hash.
    byte[] scan = new byte[62];
    System.arraycopy(HexFormat.of().parseHex("cb79e64eccc0e578"), 0, scan, 14, 8);
    Bytes saved = Bytes.copyOf(scan);
    rig.peer().transact(TxRequest.of(List.of(Map.of("note/scan", saved))));
    scan[22]++;
    List<Frame> real = sealedAndStill();
    List<Frame> forged = Rig.withAnotherValue(real, 62, saved, Bytes.copyOf(scan));
    assertThat(DatomDigest.of(forged.getLast())).isEqualTo(DatomDigest.of(real.getLast()));
    rig.forge(real, real, forged);
    assertThat(Rig.problems(rig.running()))
        .singleElement()
        .asString()
        .startsWith("the index of transactions 1 to 62");
  }

  @Test
  void aHistoryRewrittenWholeIsCaughtOnlyByACheckpointFromAfterTheChange() {
    Checkpoint before = rig.peer().checkpoint(Basis.NEWEST.asOf(57));
    Checkpoint after = rig.peer().checkpoint(Basis.NEWEST.asOf(58));
    List<Frame> forged = Rig.withAnotherReserve(sealedAndStill(), 58);
    rig.forge(forged, forged, forged);
    assertThat(Rig.problems(rig.running(), before)).isEmpty();
    assertThat(Rig.problems(rig.running(), before, after))
        .containsExactly(
            "the checkpoint at t = 58: the log has another hash there, so history has been rewritten");
  }

  @Test
  void aRunningClusterIsReadNoFasterThanItsRate() {
    rig.settle();
    long bytes =
        rig.world.disk("storage-1").files().entrySet().stream()
            .filter(file -> file.getKey().endsWith(".seg"))
            .mapToLong(Map.Entry::getValue)
            .sum();
    long startNs = rig.admin.nowNs();
    assertThat(Rig.problems(RunningSource.of(rig.admin, rig.cluster, bytes / 100))).isEmpty();
    // Each node needs up to 100 s for its copies, and fetching their content takes as long.
    assertThat(Duration.ofNanos(rig.admin.nowNs() - startNs).toSeconds()).isBetween(100L, 300L);
  }

  @Test
  void itOutlastsMergesAndCollection() {
    rig.world.network().delay(Duration.ofMillis(20), Duration.ofMillis(60));
    CompletableFuture<?> writing = rig.world.spawn(() -> rig.write(150));
    int checks = 0;
    for (; !writing.isDone(); checks++) {
      assertThat(Rig.problems(rig.running())).isEmpty();
    }
    assertThat(checks).isPositive();
  }

  private List<Frame> sealedAndStill() {
    rig.settle();
    rig.stop(Role.INDEXER);
    return rig.frames();
  }

  private SegmentId firstOfLog() {
    return rig.catalog().log().stretches().getFirst().segments().getFirst();
  }
}

package dev.varve.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.audit.backup.Backup;
import dev.varve.audit.backup.BackupTest;
import dev.varve.audit.restore.Restore;
import dev.varve.audit.restore.RestorePoint;
import dev.varve.audit.source.BackupManifest;
import dev.varve.audit.source.BackupPieces;
import dev.varve.audit.source.BackupSource;
import dev.varve.audit.source.SalvagedSource;
import dev.varve.audit.source.StoppedSource;
import dev.varve.audit.source.UnlistedLog;
import dev.varve.audit.store.FolderStore;
import dev.varve.audit.store.MemoryStore;
import dev.varve.audit.verify.Verifier;
import dev.varve.index.log.Stretch;
import dev.varve.index.refusal.KeyTable;
import dev.varve.index.refusal.RefusalRefs;
import dev.varve.index.root.Catalog;
import dev.varve.index.run.RunRef;
import dev.varve.model.ErrorCode;
import dev.varve.model.Instants;
import dev.varve.model.Position;
import dev.varve.model.TxResult;
import dev.varve.model.VarveException;
import dev.varve.runtime.Disk;
import dev.varve.runtime.Role;
import dev.varve.segments.SegmentFolder;
import dev.varve.simhost.SimDisk;
import dev.varve.storage.Refs;
import dev.varve.storage.SegmentId;
import dev.varve.storage.access.AccessList;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Backups whose stores lose files or fail, and survivors' folders that lack some. */
class LostFilesTest {
  private final Rig rig = Rig.withClaims(3, 20);
  private final NavigableMap<String, byte[]> files = new TreeMap<>();
  private final MemoryStore store = new MemoryStore(rig.admin, files);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRestoreTakesTheLogThatLostManifestsListed(boolean sealed) {
    if (!sealed) {
      rig.stop(Role.INDEXER);
    }
    Map<String, byte[]> earlier = backUp();
    assertThat(BackupTest.sendEach(rig, 1, 0)).allMatch(told -> told.contains("made/later"));
    rig.peer().transact("[{:db/ident :made/later}]");
    TxResult last = rig.write(30);
    rig.settle();
    backUp();
    loseManifestsSince(earlier);

    assertThat(Rig.problems(open())).isEmpty();
    Rig child = restore(RestorePoint.latest(open()), "child-");
    assertThat(child.peer().transact(Rig.note(last.t()))).isEqualTo(last);
    assertThat(BackupTest.sendEach(child, 1, 0)).allMatch(told -> told.contains("refused before"));
  }

  @Test
  void laterLogThatCannotBeUsedFailsARestoreUntilItsEndIsNamed() {
    rig.stop(Role.INDEXER);
    Map<String, byte[]> earlier = backUp();
    Backup backup = new Backup(rig.running(), store);
    List<String> shipped = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      rig.write(2);
      backup.shipLog();
      SegmentId piece = open().contents.log().stretches().getLast().segments().getFirst();
      shipped.add(BackupPieces.FOLDER + "/" + SegmentFolder.fileName(piece));
    }
    loseManifestsSince(earlier);
    assertThat(open().lastT()).isEqualTo(27);

    files.put(shipped.get(2), new byte[100]);
    assertEndsEarly(25, shipped.get(2) + " is damaged");
    files.remove(shipped.get(2));
    files.remove(shipped.get(0));
    assertEndsEarly(21, "log up to t = 25");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theClocksAreHeldAgainstLogThatCannotBeRestored(boolean listed) {
    rig.stop(Role.INDEXER);
    Map<String, byte[]> earlier = backUp();
    Backup backup = new Backup(rig.running(), store);
    rig.write(1);
    backup.shipLog();
    SegmentId piece = open().contents.log().stretches().getLast().segments().getFirst();
    rig.world.runFor(Duration.ofSeconds(60));
    rig.write(1);
    backup.shipLog();
    files.put(BackupPieces.FOLDER + "/" + SegmentFolder.fileName(piece), new byte[100]);
    if (!listed) {
      loseManifestsSince(earlier);
    }
    BackupSource part = listed ? open().soundPart() : open();
    Restore restore = Restore.checked(RestorePoint.asOf(part, part.lastT()), _ -> {});
    Rig child = new Rig(rig.world, "child-");
    child.jumpClocks(Duration.ofSeconds(-40));
    assertThatThrownBy(() -> restore.into(child.admin, child.cluster, true, _ -> {}))
        .hasMessageContaining("--accept-clock");
  }

  private void assertEndsEarly(long t, String why) {
    assertThat(Rig.problems(open())).singleElement().asString().contains(why);
    assertThatThrownBy(() -> RestorePoint.latest(open()))
        .hasMessageContainingAll(why, "--as-of " + t);
    assertThat(restore(RestorePoint.asOf(open(), t), "at" + t).peer().db().t()).isEqualTo(t);
  }

  @Test
  void logFromAfterARecoveryIsNotTakenForItsParents() {
    Map<String, byte[]> earlier = backUp();
    Position fork = open().acknowledged();
    store.put(UnlistedLog.FORKS + "/" + rig.cluster.database() + "-" + fork.t(), new byte[0]);
    rig.write(2);
    backUp();
    loseManifestsSince(earlier);

    assertEndsEarly(fork.t(), "after a recovery");

    SegmentId index = open().segmentsOf(open().catalog().root().runs().getFirst()).getFirst();
    files.remove(BackupPieces.FOLDER + "/" + SegmentFolder.fileName(index));
    assertThat(open().soundPart().lastT()).isEqualTo(fork.t());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void liveLogIsNotStoredBeforeTheEndOfTheImport(boolean shipped) {
    Rig parent = Rig.created(4, true);
    parent.peer().transact("[]");
    MemoryStore reader = new MemoryStore(parent.admin, files);
    Backup.run(parent.running(), reader, _ -> {});
    BackupTest.goLive(parent);
    long t = parent.peer().transact("[]").t();
    parent.settle();
    MemoryStore killed = new MemoryStore(parent.admin, files);
    killed.trouble =
        what -> {
          if (what.startsWith("put") && BackupSource.of(parent.admin, reader).lastT() == t) {
            throw new VarveException(ErrorCode.UNAVAILABLE, "killed");
          }
        };
    Backup backup = new Backup(parent.running(), killed);
    assertThatThrownBy(shipped ? backup::shipLog : () -> backup.update(_ -> {}))
        .hasMessage("killed");

    Instant before = Instants.ofMicros(parent.admin.wallMicros());
    RestorePoint point = RestorePoint.latest(BackupSource.of(parent.admin, reader));
    TxResult next = Rig.restored(parent.world, point, "child-").peer().transact("[]");
    assertThat(next.t()).isEqualTo(t + 1);
    assertThat(next.instant()).isAfter(before);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void logIsNotStoredBeforeTheRefusalsAndRevocationsThatItFollows(boolean shipped) {
    backUp();
    AccessList revoked = refuseAndRevoke();
    long t = rig.peer().transact("[{:db/ident :made/later}]").t();
    rig.settle();
    MemoryStore killed = new MemoryStore(rig.admin, files);
    killed.trouble =
        what -> {
          if (what.startsWith("put") && open().lastT() == t) {
            throw new VarveException(ErrorCode.UNAVAILABLE, "killed");
          }
        };
    Backup backup = new Backup(rig.running(), killed);
    assertThatThrownBy(shipped ? backup::shipLog : () -> backup.update(_ -> {}))
        .hasMessage("killed");

    assertThat(open().access().list()).isEqualTo(revoked);
    Rig child = restore(RestorePoint.latest(open()), "child-");
    assertThat(BackupTest.sendEach(child, 1, 0)).allMatch(told -> told.contains("refused before"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void revocationsOutlastTheManifestsThatHadThem(boolean logFollows) {
    Map<String, byte[]> earlier = backUp();
    AccessList revoked = refuseAndRevoke();
    if (logFollows) {
      rig.write(2);
    }
    backUp();
    loseManifestsSince(earlier);

    assertThat(open().access().list()).isEqualTo(revoked);
    assertThat(Rig.problems(open())).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void revocationsThatHaveLostEveryCopyFailARestoreUntilItsEndIsNamed(boolean damaged) {
    AccessList first = refuseAndRevoke();
    Map<String, byte[]> earlier = backUp();
    AccessList both = first.merge(new AccessList(List.of(), List.of("late read 2"), List.of()));
    rig.world.await(rig.quorum.refs().compareAndSet(AccessList.REF, 1, both.encode()));
    long t = rig.write(2).t();
    List<String> copies = backUp().keySet().stream().filter(n -> n.endsWith(".access")).toList();
    assertThat(copies).hasSize(1);
    files.compute(copies.getFirst(), (_, _) -> damaged ? new byte[100] : null);
    assertThat(Rig.problems(open())).singleElement().asString().contains(copies.getFirst());
    assertThat(RestorePoint.latest(open()).end.t()).isEqualTo(t);
    assertThat(open().access().list()).isEqualTo(both);

    loseManifestsSince(earlier);
    assertEndsEarly(t, "revocations");
    backUp();
    assertThat(Rig.problems(open())).isEmpty();
    assertThat(open().access().list()).isEqualTo(both);
  }

  @Test
  void logIsShippedWhileATableOfRefusedKeysHasNoCopy() {
    backUp();
    Backup backup = new Backup(rig.running(), store);
    long t = rig.write(2).t();
    rig.settle();
    rig.stop(Role.TRANSACTOR);
    listTables(List.of(KeyTable.plan(rig.world.random(), 1, KeyTable.KEYS_PER_PART)));
    backup.shipLog();
    assertEndsEarly(t, "refused keys");

    listTables(List.of());
    backup.shipLog();
    assertThat(Rig.problems(open())).isEmpty();
  }

  private void listTables(List<KeyTable> tables) {
    Refs refs = rig.quorum.refs();
    String name = RefusalRefs.TABLES.name();
    byte[] value =
        RefusalRefs.TABLES.encode(0, new RefusalRefs.Tables(0, refs.recoveries(), tables));
    long version = rig.world.await(refs.read(name)).version();
    assertThat(rig.world.await(refs.compareAndSet(name, version, value))).isTrue();
  }

  @Test
  void logThatARestoreFoundUnlistedOutlastsLaterBackups() {
    rig.stop(Role.INDEXER);
    Map<String, byte[]> earlier = backUp();
    long t = rig.write(2).t();
    backUp();
    loseManifestsSince(earlier);
    Set<String> pieces = Set.copyOf(store.list(BackupPieces.FOLDER));
    assertThat(open().lastT()).isEqualTo(t);

    backUp();
    backUp();
    assertThat(store.list(BackupPieces.FOLDER)).containsAll(pieces);
    rig.outlastGrace();
    backUp();
    assertThat(store.list(BackupPieces.FOLDER).containsAll(pieces)).isFalse();
  }

  @Test
  void aDamagedPieceCostsOnlyTheLogFromThereOn() {
    long lastT = rig.write(30).t();
    rig.settle();
    Map<String, byte[]> sound = backUp();
    Catalog catalog = open().catalog();
    Map<SegmentId, Long> ends = new LinkedHashMap<>();
    catalog.root().runs().forEach(run -> ends.put(open().segmentsOf(run).getFirst(), lastT));
    catalog.log().stretches().forEach(one -> ends.put(one.segments().getFirst(), one.afterT()));
    ends.forEach((id, t) -> {
      files.putAll(sound);
      files.put(BackupPieces.FOLDER + "/" + SegmentFolder.fileName(id), new byte[100]);
      BackupSource part = open().soundPart();
      assertThat(part.lastT()).isEqualTo(t);
      Rig child = restore(RestorePoint.asOf(part, t), id + "-");
      assertThat(child.peer().transact("[]").t()).isEqualTo(t + 1);
      child.stop(Role.STORAGE, Role.TRANSACTOR, Role.INDEXER);
    });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aDamagedTableOfRefusedKeysCostsNoTransaction(boolean listed) {
    Map<String, byte[]> earlier = backUp();
    refuseAndRevoke();
    long t = rig.write(2).t();
    backUp();
    SegmentId table = open().refusalTables().getFirst().segments().getFirst();
    files.put(BackupPieces.FOLDER + "/" + SegmentFolder.fileName(table), new byte[100]);
    if (!listed) {
      loseManifestsSince(earlier);
    }

    assertThatThrownBy(() -> Restore.checked(RestorePoint.latest(open()), _ -> {}))
        .hasMessageContaining(SegmentFolder.fileName(table));
    BackupSource part = open().soundPart();
    assertThat(restore(RestorePoint.asOf(part, t), "child-").peer().db().t()).isEqualTo(t);
    assertThat(Rig.problems(part)).singleElement().asString().contains("refused keys");
  }

  @Test
  void aBadByteInASurvivorsJournalCostsOnlyATransactionThatItAloneHad() throws IOException {
    rig.settle();
    rig.host("storage-1").powerLoss(); // The log is still sealed, but no longer trimmed.
    refuseAndRevoke();
    rig.write(3);
    rig.settle();
    rig.stop(Role.INDEXER);
    long sealedT = rig.catalog().log().lastT();
    long t = rig.write(3).t();
    rig.world.runFor(Duration.ofSeconds(2));
    rig.stop(Role.STORAGE, Role.TRANSACTOR);
    rig.world.disk("storage-1").wipe();
    rig.world.disk("storage-2").wipe();
    SimDisk disk = rig.world.disk("storage-3");
    SimDisk.Image sound = disk.copy();
    String journal =
        Collections.max(
            sound.files().keySet().stream().filter(name -> name.matches("log/\\d+")).toList());
    String text = new String(sound.files().get(journal), StandardCharsets.ISO_8859_1);
    Map<List<String>, Long> ends =
        Map.of(
            List.of("VCAT"), t,
            List.of("note " + (sealedT - 1)), t,
            List.of("note " + sealedT, "VCAT"), t,
            List.of("note " + (sealedT - 1), "note " + (t - 1)), t - 2);

    for (Map.Entry<List<String>, Long> each : ends.entrySet()) {
      disk.restore(sound);
      each.getKey().forEach(mark -> disk.flipByte(journal, text.lastIndexOf(mark)));
      assertThat(salvageWithout(_ -> false)).as("%s", each).isEqualTo(each.getValue());
    }
    sound.files().keySet().removeIf(name -> name.startsWith("log/"));
    disk.restore(sound);
    Map<String, Disk> left = Map.of("storage-3", rig.world.host("storage-3", Role.ADMIN).disk());
    assertThat(salvage(StoppedSource.ofSurvivors(rig.admin, rig.cluster, left).salvage()))
        .isEqualTo(sealedT);
  }

  @Test
  void theEndOfAnImportOutlastsTheManifestsThatHadIt() {
    Rig parent = Rig.created(4, true);
    parent.peer().transact("[]");
    MemoryStore target = new MemoryStore(parent.admin, files);
    Backup.run(parent.running(), target, _ -> {});
    Map<String, byte[]> earlier = Map.copyOf(files);
    BackupTest.goLive(parent);
    long t = parent.peer().transact("[]").t();
    Backup.run(parent.running(), target, _ -> {});
    loseManifestsSince(earlier);

    Position end = RestorePoint.latest(BackupSource.of(parent.admin, target)).end;
    assertThat(end.t()).isEqualTo(t);
    assertThat(end.live()).isTrue();
  }

  @Test
  void journalsThatAreDamagedInDifferentPlacesMakeOneLog() throws IOException {
    rig.settle();
    rig.stop(Role.INDEXER);
    long t = rig.write(6).t();
    rig.world.runFor(Duration.ofSeconds(2));
    rig.stop(Role.STORAGE, Role.TRANSACTOR);
    rig.world.disk("storage-1").wipe();
    for (long lost = t - 4; lost < t; lost++) {
      SimDisk disk = rig.world.disk("storage-" + (2 + lost % 2));
      String mark = "note " + lost;
      disk.copy()
          .files()
          .forEach((name, bytes) -> {
            int at = new String(bytes, StandardCharsets.ISO_8859_1).indexOf(mark);
            if (at >= 0) {
              disk.flipByte(name, at);
            }
          });
    }
    assertThat(rig.stopped(_ -> {}).lastT()).isEqualTo(t - 4);
    assertThat(salvage(rig.stopped(_ -> {}).salvage())).isEqualTo(t);
  }

  @Test
  void aStoreThatFailsIsWaitedForAndNeverCalledDamaged() {
    rig.settle();
    backUp();
    BackupSource backup = open();
    failFor(Duration.ofSeconds(20));
    assertThat(Rig.problems(backup)).isEmpty();

    RestorePoint point = RestorePoint.latest(open());
    failFor(Duration.ofHours(1));
    assertThatThrownBy(() -> Restore.checked(point, _ -> {}))
        .isInstanceOfSatisfying(
            VarveException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.UNAVAILABLE))
        .hasMessage("slow down");
  }

  @Test
  void aNodeThatIsDownIsNoDamage() {
    rig.settle();
    rig.host("storage-2").powerLoss();
    Verifier.Report report = Verifier.verify(rig.running(), List.of(), _ -> {});
    assertThat(report.problems()).isNotEmpty();
    assertThat(report.damaged()).as("%s", report.problems()).isFalse();
  }

  @Test
  void aSurvivorThatLacksAnyJobIsSalvagedAsFarAsItsLogGoes() throws IOException {
    rig.write(70);
    rig.settle();
    rig.stop(Role.INDEXER);
    long t = rig.write(3).t();
    rig.world.runFor(Duration.ofSeconds(2));
    Catalog catalog = rig.catalog();
    rig.stop(Role.STORAGE, Role.TRANSACTOR);
    assertThat(catalog.root().runs()).hasSizeGreaterThan(1);

    for (RunRef run : catalog.root().runs()) {
      assertThat(salvageWithout(id -> id.job().equals(run.job()))).isEqualTo(t);
    }
    for (Stretch stretch : catalog.log().stretches()) {
      SegmentId last = stretch.segments().getLast();
      assertThat(salvageWithout(id -> id.job().equals(stretch.job())))
          .isGreaterThanOrEqualTo(stretch.afterT());
      if (stretch.parts() > 1) {
        assertThat(salvageWithout(last::equals)).as("without a directory").isEqualTo(t);
      }
    }
  }

  @Test
  void aSalvageTakesNoRefusalOrRevocationFromAnEarlierBackup() throws IOException {
    rig.settle();
    SimDisk.Image behind = rig.world.disk("storage-3").copy();
    AccessList revoked = refuseAndRevoke();
    backUp();
    rig.stop(Role.STORAGE, Role.TRANSACTOR, Role.INDEXER);
    rig.world.disk("storage-1").wipe();
    rig.world.disk("storage-2").wipe();
    rig.world.disk("storage-3").restore(behind);

    Backup.run(rig.stopped(_ -> {}).salvage(), store, _ -> {});
    assertThat(open().access().list()).isEqualTo(revoked);
    Rig child = restore(RestorePoint.latest(open()), "child-");
    child.peer().transact("[{:db/ident :made/later}]");
    assertThat(BackupTest.sendEach(child, 1, 0)).allMatch(told -> told.contains("refused before"));
    SegmentId table = open().contents.inherited().getFirst().segments().getFirst();
    files.remove(BackupPieces.FOLDER + "/" + SegmentFolder.fileName(table));
    assertThat(Backup.run(rig.stopped(_ -> {}).salvage(), store, _ -> {}).replaced()).hasSize(1);
    assertThat(Rig.problems(open())).isEmpty();
  }

  private AccessList refuseAndRevoke() {
    assertThat(BackupTest.sendEach(rig, 1, 0)).allMatch(told -> told.contains("made/later"));
    AccessList revoked = new AccessList(List.of(), List.of("leaked read 1"), List.of());
    rig.world.await(rig.quorum.refs().compareAndSet(AccessList.REF, 0, revoked.encode()));
    return revoked;
  }

  /** Returns where the restored database ends. */
  private long salvageWithout(Predicate<SegmentId> lost) throws IOException {
    Disk empty = rig.world.host("empty", Role.ADMIN).disk();
    SalvagedSource survivor =
        rig.stopped(
                disks -> {
                  disks.replaceAll((name, disk) -> name.equals("storage-3") ? disk : empty);
                  FolderStore folder =
                      new FolderStore(Objects.requireNonNull(disks.get("storage-3")));
                  for (String file : folder.list(SegmentFolder.OF_NODE)) {
                    SegmentId id = SegmentFolder.parse(file);
                    if (id != null && lost.test(id)) {
                      folder.delete(SegmentFolder.OF_NODE + "/" + file);
                    }
                  }
                })
            .salvage();
    return salvage(survivor);
  }

  private long salvage(SalvagedSource survivor) {
    files.clear();
    long t = Backup.run(survivor, store, _ -> {}).end().t();
    assertThat(survivor.risks()).last().asString().contains("after t = " + t + " ");
    Rig child = restore(RestorePoint.latest(open()), rig.world.elapsed() + "-");
    assertThat(child.peer().transact("[]").t()).isEqualTo(t + 1);
    child.settle();
    assertThat(Rig.problems(child.running())).isEmpty();
    child.stop(Role.STORAGE, Role.TRANSACTOR, Role.INDEXER);
    return t;
  }

  private void failFor(Duration time) {
    long untilNs = rig.admin.nowNs() + time.toNanos();
    store.trouble =
        _ -> {
          if (rig.admin.nowNs() - untilNs < 0) {
            throw new VarveException(ErrorCode.UNAVAILABLE, "slow down");
          }
        };
  }

  private void loseManifestsSince(Map<String, byte[]> earlier) {
    files.keySet().removeIf(name -> name.contains(BackupManifest.FOLDER));
    earlier.forEach((name, bytes) -> {
      if (name.contains(BackupManifest.FOLDER)) {
        files.put(name, bytes);
      }
    });
  }

  /** Returns the store's files afterwards. */
  private Map<String, byte[]> backUp() {
    Backup.run(rig.running(), store, _ -> {});
    return Map.copyOf(files);
  }

  private BackupSource open() {
    return BackupSource.of(rig.admin, store);
  }

  private Rig restore(RestorePoint point, String name) {
    return Rig.restored(rig.world, point, name);
  }
}

package dev.varve.audit.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.api.Basis;
import dev.varve.api.Bookmark;
import dev.varve.api.Connection;
import dev.varve.api.ExportRequest;
import dev.varve.audit.Rig;
import dev.varve.audit.SalvageTest;
import dev.varve.audit.backup.Backup;
import dev.varve.audit.backup.BackupTest;
import dev.varve.audit.source.BackupManifest;
import dev.varve.audit.source.BackupPieces;
import dev.varve.audit.source.BackupSource;
import dev.varve.audit.source.CatalogPrefix;
import dev.varve.audit.source.DatabaseSource;
import dev.varve.audit.source.NodeMemo;
import dev.varve.audit.source.StoppedSource;
import dev.varve.audit.store.FolderStore;
import dev.varve.audit.store.MemoryStore;
import dev.varve.audit.verify.JoinCheck;
import dev.varve.index.log.Stretch;
import dev.varve.index.log.StretchWriter;
import dev.varve.index.root.Catalog;
import dev.varve.index.run.RunRef;
import dev.varve.index.run.write.RunWriter;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.ErrorCode;
import dev.varve.model.Frame;
import dev.varve.model.Instants;
import dev.varve.model.Position;
import dev.varve.model.TxResult;
import dev.varve.model.VarveException;
import dev.varve.model.merkle.Checkpoint;
import dev.varve.model.merkle.SigningKey;
import dev.varve.peer.Peer;
import dev.varve.peer.PeerConfig;
import dev.varve.quorum.QuorumClient;
import dev.varve.quorum.protocol.LogConfig;
import dev.varve.runtime.Host;
import dev.varve.runtime.Network;
import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import dev.varve.segments.SegmentFolder;
import dev.varve.simhost.SimDisk;
import dev.varve.simhost.SimHost;
import dev.varve.storage.LogWriter;
import dev.varve.storage.SegmentId;
import dev.varve.storage.SegmentStore;
import dev.varve.storage.segment.SegmentClient;
import dev.varve.storage.tail.Group;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.LongStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two members come back on old disks, and the third is given up. */
class RecoveryTest {
  private final Rig rig = Rig.withClaims(1, 10);
  private final UUID parent = rig.cluster.database();

  @Test
  void whatWasLostNamesNothingElse() {
    Map<String, SimDisk.Image> old = copyDisks();
    TxResult lost = rig.peer().transact("[{:db/id \"c\" :claim/number \"lost\"}]");
    recoverOn(old);
    DatabaseInfo child = finish();
    Connection peer = restart();
    TxResult next = peer.transact("[{:db/id \"c\" :claim/number \"new\"}]");

    assertThat(next.t()).isEqualTo(lost.t());
    assertThat(peer.info()).isEqualTo(child);
    assertThat(child.stored()).isEqualTo(new DatabaseInfo(parent));
    Connection unnamed =
        Peer.start(rig.world.host("unnamed", Role.ADMIN), rig.cluster, PeerConfig.defaults());
    assertLost(() -> unnamed.db().asOf(lost.t()));
    assertLost(() -> unnamed.transact("[]"));
    assertLost(() -> peer.db().asOf(new Bookmark(parent, lost.t())));
    assertLost(() -> peer.db().asOf(lost.instant()));
    assertThat(peer.db().asOf(new Bookmark(parent, 11)).t()).isEqualTo(11);
    assertThat(peer.db(Basis.NEWEST.asOf(peer.bookmark(next.t()))).t()).isEqualTo(next.t());
    assertThat(next.tempids().get("c")).isGreaterThan(lost.tempids().get("c"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSalvageTakesNothingThatWasLostFromAFolderOfBefore(boolean sealed) throws IOException {
    Map<String, SimDisk.Image> old = copyDisks();
    if (!sealed) {
      rig.stop(Role.INDEXER);
    }
    rig.write(3);
    rig.settle();
    SimDisk.Image before = rig.world.disk("storage-1").copy();
    recoverOn(old);
    DatabaseInfo child = finish();
    SalvageTest.keepMemo(rig, "storage-2");
    TxResult next = restart().transact("[]");
    rig.settle();
    rig.stop(Role.STORAGE, Role.TRANSACTOR, Role.INDEXER);
    rig.world.disk("storage-1").restore(before);
    SalvageTest.loseJournal(rig, "storage-2");

    BackupSource backup = SalvageTest.salvage(rig, "storage-1", "storage-2");
    assertThat(backup.catalog().root().database()).isEqualTo(child);
    assertThat(backup.lastT()).isEqualTo(next.t());
    assertThat(CatalogPrefix.positionAt(next.t(), backup).settledMicros())
        .isEqualTo(Instants.toMicros(next.instant()));
    assertThat(backup.acknowledged().live()).isTrue();
  }

  @Test
  void norFromItsSegmentsWhenEveryJournalIsLost() throws IOException {
    Map<String, SimDisk.Image> old = copyDisks();
    SalvageTest.keepMemo(rig, "storage-1");
    rig.write(3);
    rig.settle();
    SimDisk.Image before = rig.world.disk("storage-1").copy();
    recoverOn(old);
    DatabaseInfo child = finish();
    SalvageTest.keepMemo(rig, "storage-2");
    restart();
    rig.settle();
    rig.stop(Role.STORAGE, Role.TRANSACTOR, Role.INDEXER);
    rig.world.disk("storage-1").restore(before);
    SalvageTest.loseJournal(rig, "storage-1");
    SalvageTest.loseJournal(rig, "storage-2");

    BackupSource backup = SalvageTest.salvage(rig, "storage-1", "storage-2");
    assertThat(backup.catalog().root().database()).isEqualTo(child);
    assertThat(backup.lastT()).isEqualTo(child.forks().getLast().t());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void norFromAnOldJournalBesideACurrentOne(boolean sealed) throws IOException {
    Map<String, SimDisk.Image> old = copyDisks();
    if (!sealed) {
      rig.stop(Role.INDEXER);
    }
    rig.write(6);
    SimDisk.Image before = copyDisks().get("storage-2");
    recoverOn(old);
    DatabaseInfo child = finish();
    List<Frame> log = writeOnceAndStop(rig);
    rig.world.disk("storage-2").restore(before);

    assertSalvages(rig, child, log, "storage-2", "storage-3");
  }

  /** The old disk's catalog has the higher version, and its sealed log meets the newer journals. */
  @ParameterizedTest
  @ValueSource(strings = {"storage-2", "storage-2 storage-3"})
  void aStoppedClustersBackupHasTheRecoveredHistoryOrIsRefused(String oldDisks) throws IOException {
    Map<String, SimDisk.Image> old = copyDisks();
    rig.write(6);
    Map<String, SimDisk.Image> givenUp = copyDisks();
    recoverOn(old);
    DatabaseInfo child = finish();
    rejoinFirstMember();
    rig.start(Role.TRANSACTOR);
    Connection peer = connect();
    LongStream.range(100, 110).forEach(n -> peer.transact(Rig.note(n)));
    rig.settle();
    List<Frame> log = logOf(rig.running());
    rig.stop(Role.STORAGE, Role.TRANSACTOR);
    List<String> names = List.of(oldDisks.split(" "));
    names.forEach(name -> rig.world.disk(name).restore(givenUp.get(name)));

    StoppedSource folders = rig.stopped(_ -> {});
    NavigableMap<String, byte[]> files = new TreeMap<>();
    Runnable backup = () -> Backup.run(folders, new MemoryStore(rig.admin, files), _ -> {});
    assertThat(Rig.problems(folders))
        .anyMatch(problem -> problem.contains("storage-2") && problem.contains("recovery"));
    if (names.size() > 1) {
      assertThatThrownBy(backup::run).hasMessageContainingAll("storage-2", "recovery", "--salvage");
    } else {
      backup.run();
      assertThat(logOf(open(files))).isEqualTo(log);
      assertThat(open(files).catalog().root().database()).isEqualTo(child);
      assertThat(JoinCheck.find(open(files))).isEmpty();
    }
  }

  @Test
  void norIsItTakenFromOldMembersIfAKeeperRemembersTheRecovery() throws IOException {
    Map<String, SimDisk.Image> old = copyDisks();
    recoverOn(old);
    finish();
    SalvageTest.keepMemo(rig, "storage-3");
    writeOnceAndStop(rig);
    rig.world.disk("storage-1").restore(rig.world.disk("storage-3").copy());
    SalvageTest.loseJournal(rig, "storage-1");
    old.forEach((name, image) -> rig.world.disk(name).restore(image));

    assertThatThrownBy(rig.stopped(_ -> {})::acknowledged).hasMessageContaining("recovery");
  }

  /** Release 0.7.0 made such backups. The later history adds entities, or only changes one. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBackupThatJoinsTwoHistoriesIsRestoredOnlyToANamedEnd(boolean addsEntities) {
    Map<String, SimDisk.Image> old = copyDisks();
    rig.write(6);
    rig.settle();
    NavigableMap<String, byte[]> files = new TreeMap<>();
    long joinT = backUp(files);
    assertThat(JoinCheck.find(open(files))).isEmpty();
    recoverOn(old);
    finish();
    rig.start(Role.TRANSACTOR);
    Connection peer = connect();
    for (int n = 0; n < 8; n++) {
      peer.transact(
          "[{:claim/number \"C-%d\" :claim/reserve %d}]".formatted(addsEntities ? 50 + n : 1, n));
    }
    BackupSource parents = open(files);
    BackupPieces pieces =
        new BackupPieces(rig.admin, new MemoryStore(rig.admin, files), new DatabaseInfo(parent));
    StretchWriter tail =
        new StretchWriter(
            rig.admin,
            pieces::put,
            StretchWriter.Sizes.defaults(),
            RunWriter.Throttle.NONE,
            new SegmentId.Job(0, 1),
            parents.contents.log().tree());
    rig.running().stored.replay(joinT, joinT + 2, tail::add);
    tail.finish();

    BackupSource joined = open(files);
    assertThat(joined.lastT()).isEqualTo(joinT + 2);
    assertThat(JoinCheck.find(joined).orElseThrow()).contains("transaction " + (joinT + 1));
    assertThatThrownBy(() -> Restore.checked(RestorePoint.latest(joined), _ -> {}))
        .hasMessageContainingAll("two histories", "--as-of " + joinT);
    List<String> notes = new ArrayList<>();
    Restore.checked(RestorePoint.asOf(joined, joinT + 2), notes::add);
    assertThat(notes).anyMatch(note -> note.contains("two histories"));
  }

  private static List<Frame> logOf(DatabaseSource source) {
    List<Frame> log = new ArrayList<>();
    source.stored.replay(0, source.lastT(), log::add);
    return log;
  }

  @Test
  void norFromAnOldJournalBesideAKeeperThatKnowsTheNewGroup() throws IOException {
    Map<String, SimDisk.Image> old = copyDisks();
    rig.stop(Role.INDEXER);
    rig.write(6);
    SimDisk.Image before = copyDisks().get("storage-2");
    recoverOn(old);
    DatabaseInfo child = finish();
    SalvageTest.keepMemo(rig, "storage-3");
    List<Frame> log = writeOnceAndStop(rig);
    // Under the name of a node that is no member, a current folder counts as a keeper's does.
    rig.world.disk("storage-1").restore(rig.world.disk("storage-3").copy());
    rig.world.disk("storage-2").restore(before);

    assertSalvages(rig, child, log, "storage-1", "storage-2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"never", "after a recovery", "during a recovery"})
  void norFromSegmentsThatACurrentFolderHasYetToDelete(String restored) throws IOException {
    Rig at =
        switch (restored) {
          case "never" -> rig;
          case "after a recovery" -> restoredAfterARecovery();
          default -> restoredDuringARecovery();
        };
    String survivor = at.cluster.nodes(Role.STORAGE).getLast().name();
    Map<String, SimDisk.Image> old = copyDisks(at);
    List<Frame> log = at.frames();
    at.write(6);
    at.settle();
    Map<String, byte[]> givenUp = segmentFiles(at, survivor);
    recoverOn(at, old);
    DatabaseInfo child = new Recovery(at.admin, at.cluster).finish();
    SalvageTest.keepMemo(at, survivor);
    at.world.runFor(Duration.ofSeconds(5));
    at.stop(Role.STORAGE);
    addFiles(at, survivor, givenUp);
    assertSalvages(at, child, log, survivor);

    at.start(Role.STORAGE);
    at.host(at.cluster.nodes(Role.STORAGE).getFirst().name()).kill();
    log = writeOnceAndStop(at);
    addFiles(at, survivor, givenUp);
    SalvageTest.loseJournal(at, survivor);
    assertSalvages(at, child, log, survivor);
  }

  @Test
  void aSalvageThatCannotFindTheForkRefusesUnlessLaterSegmentsVouchForTheLog() throws IOException {
    Map<String, SimDisk.Image> old = copyDisks();
    rig.write(6);
    SimDisk.Image before = copyDisks().get("storage-2");
    recoverOn(old);
    finish();
    List<Frame> log = writeOnceAndStop(rig);
    rig.world.disk("storage-2").restore(before);
    SalvageTest.loseJournal(rig, "storage-3");

    assertThatThrownBy(() -> SalvageTest.salvage(rig, "storage-2", "storage-3"))
        .hasMessageContaining("may have given up");
    assertSalvages(rig, new DatabaseInfo(parent), log, "storage-3");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itAlsoRefusesIfInheritedEpochsHideTheRecovery(boolean aFolderHasTheGroup)
      throws IOException {
    Rig at = restoredAfterARecovery();
    Map<String, SimDisk.Image> old = copyDisks(at);
    at.stop(Role.INDEXER);
    long firstGivenUp = at.write(1).t();
    at.write(5);
    SimDisk.Image before = copyDisks(at).get("child-storage-2");
    recoverOn(at, old);
    new Recovery(at.admin, at.cluster).finish();
    writeOnceAndStop(at);
    // Under the name of a node that is no member, a current folder counts as a keeper's does.
    at.world.disk("child-storage-1").restore(at.world.disk("child-storage-3").copy());
    if (!aFolderHasTheGroup) {
      SalvageTest.loseJournal(at, "child-storage-1");
    }
    at.world.disk("child-storage-2").restore(before);
    SalvageTest.spoil(at, "child-storage-2", "note " + firstGivenUp, SimDisk::flipByte);

    assertThatThrownBy(() -> SalvageTest.salvage(at, "child-storage-1", "child-storage-2"))
        .hasMessageContaining("may have given up");
  }

  private Rig restoredAfterARecovery() {
    recoverOn(copyDisks());
    finish();
    restart().transact("[]");
    rig.settle();
    NavigableMap<String, byte[]> files = new TreeMap<>();
    backUp(files);
    return Rig.restored(rig.world, RestorePoint.latest(open(files)), "child-");
  }

  /** Its jobs inherit the epochs of an era that its lineage does not show. */
  private Rig restoredDuringARecovery() throws IOException {
    recoverOn(copyDisks());
    rig.start(Role.INDEXER);
    rig.settle();
    assertThat(rig.catalog().lease().epoch()).isGreaterThan(SegmentId.Job.EPOCHS_PER_RECOVERY);
    rig.stop(Role.STORAGE, Role.INDEXER);
    BackupSource backup = SalvageTest.salvage(rig, "storage-2", "storage-3");
    return Rig.restored(rig.world, RestorePoint.latest(backup), "child-");
  }

  /** Returns the whole log of a recovered database, which then has one transaction of its own. */
  private static List<Frame> writeOnceAndStop(Rig rig) {
    rig.start(Role.TRANSACTOR, Role.INDEXER);
    connect(rig).transact("[]");
    rig.settle();
    List<Frame> log = rig.frames();
    rig.stop(Role.STORAGE, Role.TRANSACTOR, Role.INDEXER);
    return log;
  }

  private static Map<String, byte[]> segmentFiles(Rig rig, String node) {
    Map<String, byte[]> files = new TreeMap<>(rig.world.disk(node).copy().files());
    files.keySet().removeIf(path -> !path.startsWith(SegmentFolder.OF_NODE + "/"));
    return files;
  }

  private static void addFiles(Rig rig, String node, Map<String, byte[]> files) {
    SimDisk.Image image = rig.world.disk(node).copy();
    files.forEach(image.files()::putIfAbsent);
    rig.world.disk(node).restore(image);
  }

  private static void assertSalvages(
      Rig rig, DatabaseInfo database, List<Frame> log, String... survivors) throws IOException {
    BackupSource backup = SalvageTest.salvage(rig, survivors);
    assertThat(backup.lastT()).isEqualTo(log.getLast().t());
    assertThat(logOf(backup)).isEqualTo(log);
    assertThat(backup.catalog().root().database()).isEqualTo(database);
  }

  @Test
  void aMemoForgetsTheEndOfAnImportThatWasLost() {
    Rig importing = Rig.created(4, true);
    importing.peer().transact("[]");
    Map<String, SimDisk.Image> old = copyDisks(importing);
    SalvageTest.keepMemo(importing, "storage-2");
    BackupTest.goLive(importing);
    importing.settle();
    assertThat(isLiveByMemo(importing)).isTrue();
    byte[] memo = importing.world.disk("storage-2").copy().files().get(NodeMemo.PATH);
    old.values().forEach(image -> image.files().put(NodeMemo.PATH, memo));
    recoverOn(importing, old);
    new Recovery(importing.admin, importing.cluster).finish();
    SalvageTest.keepMemo(importing, "storage-2");
    importing.world.runFor(Duration.ofSeconds(5));
    assertThat(isLiveByMemo(importing)).isFalse();
  }

  private static boolean isLiveByMemo(Rig rig) {
    return NodeMemo.read(rig.host("storage-2").disk(), rig.cluster.database()).live();
  }

  @Test
  void aTryThatFailsHalfWayStillLosesTheSameDates() {
    Map<String, SimDisk.Image> old = copyDisks();
    TxResult lost = rig.write(1);
    recoverOn(old);
    SimHost first = rig.world.host("first try", Role.ADMIN);
    first.spawn(new Recovery(first, rig.cluster)::finish);
    long lostMicros = Instants.toMicros(lost.instant());
    while (rig.world.await(rig.quorum.log().read(11, 1)).end().settledMicros() < lostMicros) {
      rig.world.runFor(Duration.ofNanos(100_000));
    }
    first.kill();
    finish();
    Connection peer = restart();
    assertLost(() -> peer.db(Basis.NEWEST.asOf(lost.instant())));
    peer.transact(Rig.note(100));
    peer.transact(Rig.note(101));
    assertThat(peer.db().asOf(13).t()).isEqualTo(13);
  }

  @Test
  void signingSaysHowToGoOnWhetherTheLogIsShorterThanWhatWasSignedOrDiffers() {
    Map<String, SimDisk.Image> old = copyDisks();
    rig.write(2);
    rig.peer().checkpoint(Basis.NEWEST);
    recoverOn(old);
    finish();
    Connection peer = restart();
    ExportRequest history = ExportRequest.history(Rig.claim(2));
    for (int i = 0; i < 3; i++) {
      assertWaitsForRekey(() -> peer.export(Basis.NEWEST, history));
      assertWaitsForRekey(() -> peer.checkpoint(Basis.NEWEST));
      peer.transact(Rig.note(100 + i));
    }
    assertThat(troublesSoon("indexer-1") + troublesSoon("indexer-2")).contains("no longer agrees");
    rig.key = SigningKey.generate(parent);
    assertThat(troublesSoon("indexer-1") + troublesSoon("indexer-2")).isEmpty();
    assertThat(peer.export(Basis.NEWEST, history).checkpoint().size()).isEqualTo(14);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anIndexerThatWasAwaySignsNoLogThatMayHaveBeenPutBack(boolean byRecovery) {
    Map<String, SimDisk.Image> old = new TreeMap<>(copyDisks());
    old.put("storage-1", rig.world.disk("storage-1").copy());
    rig.host("indexer-2").kill();
    rig.write(2);
    rig.peer().checkpoint(Basis.NEWEST);
    if (byRecovery) {
      recoverOn(old);
      finish();
    } else {
      rig.peer().close();
      rig.stop(Role.STORAGE, Role.TRANSACTOR, Role.INDEXER);
      old.forEach((name, image) -> rig.world.disk(name).restore(image));
      rig.start(Role.STORAGE);
    }
    rig.start(node -> node.role() == Role.TRANSACTOR || node.name().equals("indexer-2"));
    Connection peer = connect();
    peer.transact(Rig.note(100));
    peer.transact(Rig.note(101));
    assertThatThrownBy(() -> peer.checkpoint(Basis.NEWEST))
        .hasMessageContaining("must first hear what [indexer-1] signed");
    assertThat(troublesSoon("indexer-2")).contains("must first hear what [indexer-1] signed");

    rig.start(node -> node.name().equals("indexer-1"));
    assertThat(troublesSoon("indexer-2")).isEmpty();
    assertWaitsForRekey(() -> peer.checkpoint(Basis.NEWEST));
  }

  @Test
  void oneIndexerGoesOnSigningThroughARollingRestart() {
    rig.settle();
    rig.host("indexer-1").kill();
    for (String name : List.of("storage-1", "storage-2", "storage-3", "indexer-2")) {
      rig.start(node -> node.name().equals(name));
      rig.world.runFor(Duration.ofSeconds(3));
    }
    rig.host("storage-1").pause();
    rig.write(2);
    assertThat(rig.peer().checkpoint(Basis.NEWEST).size()).isEqualTo(13);
    assertThat(troublesSoon("indexer-2")).isEmpty();
  }

  private String troublesSoon(String node) {
    rig.world.runFor(Duration.ofSeconds(15));
    return String.join("; ", rig.host(node).metrics().troubles());
  }

  private static void assertWaitsForRekey(ThrowingCallable signing) {
    assertThatThrownBy(signing)
        .hasMessageContaining("varve rekey")
        .isInstanceOfSatisfying(
            VarveException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.CORRUPT));
  }

  @Test
  void aSignerThatReachesOnlyALaggingMemberDoesNotCallTheLogCorrupt() {
    rig.settle();
    rig.host("indexer-2").kill();
    rig.world
        .network()
        .partition(List.of("storage-3"), List.of("transactor-1", "storage-1", "storage-2"));
    rig.write(2);
    rig.peer().checkpoint(Basis.NEWEST);
    rig.world.network().partition(List.of("indexer-1"), List.of("storage-1", "storage-2"));

    assertThatThrownBy(() -> rig.peer().checkpoint(Basis.NEWEST.asOf(11)))
        .isInstanceOfSatisfying(
            VarveException.class,
            e -> assertThat(e.code()).isIn(ErrorCode.UNAVAILABLE, ErrorCode.TIMEOUT));
  }

  @Test
  void foldersOfAnUnfinishedRecoverySettleNoLostDate() throws IOException {
    Map<String, SimDisk.Image> old = copyDisks();
    TxResult lost = rig.write(1);
    recoverOn(old);
    try (LogWriter writer = rig.world.await(rig.quorum.restoreLog(null))) {
      Restore.settlePresent(rig.admin, rig.quorum, writer, writer.start());
    }
    rig.world.runFor(Duration.ofSeconds(2));
    rig.stop(Role.STORAGE);

    StoppedSource folders = rig.stopped(_ -> {});
    for (DatabaseSource source : List.of(folders, folders.salvage())) {
      Position end = Backup.run(source, new MemoryStore(rig.admin, new TreeMap<>()), _ -> {}).end();
      assertThat(end.t()).isEqualTo(lost.t() - 1);
      assertThat(Instants.ofMicros(end.settledMicros())).isBefore(lost.instant());
    }
  }

  @Test
  void unlistedLogThatARecoveryLostDoesNotBecomeItsOwn() {
    Map<String, SimDisk.Image> old = copyDisks();
    NavigableMap<String, byte[]> files = new TreeMap<>();
    MemoryStore store = new MemoryStore(rig.admin, files);
    Backup.run(rig.running(), store, _ -> {});
    Map<String, byte[]> earlier = Map.copyOf(files);
    long lostT = rig.write(2).t();
    new Backup(rig.running(), store).shipLog();
    files.keySet().removeIf(name -> !name.startsWith(BackupPieces.FOLDER));
    files.putAll(earlier);
    recoverOn(old);
    finish();
    restart();

    assertThatThrownBy(() -> Backup.run(rig.running(), store, _ -> {}))
        .hasMessageContaining("back up to a new place");
    BackupSource backup = BackupSource.of(rig.admin, store);
    assertThat(backup.catalog().root().database().forks()).isEmpty();
    assertThat(RestorePoint.latest(backup).end.t()).isEqualTo(lostT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aParentsPutsThatArriveAfterItsChildsFirstBackupAreNotFollowed(boolean sealed) {
    Map<String, SimDisk.Image> old = copyDisks();
    NavigableMap<String, byte[]> files = new TreeMap<>();
    long forkT = backUp(files);
    NavigableMap<String, byte[]> heldUp = new TreeMap<>(files);
    if (!sealed) {
      rig.stop(Role.INDEXER);
    }
    rig.write(3);
    rig.settle();
    backUp(heldUp);
    recoverOn(old);
    finish();
    Connection peer = restart();
    backUp(files);
    addPieces(heldUp, files);
    assertThat(RestorePoint.latest(open(files)).end.t()).isEqualTo(forkT);

    peer.transact(Rig.note(100));
    NavigableMap<String, byte[]> later = new TreeMap<>(files);
    backUp(later);
    addPieces(later, files);
    Checkpoint own = peer.checkpoint(Basis.NEWEST);
    for (BackupSource backup : List.of(open(files), open(later), withoutIndexes(later))) {
      assertThat(RestorePoint.latest(backup).end.t()).isEqualTo(forkT + 1);
      assertThat(Rig.problems(backup, own)).isEmpty();
    }
  }

  @Test
  void aBackupThatIsRefusedAfterARecoveryLeavesTheParentsAsItWas() {
    Map<String, SimDisk.Image> old = copyDisks();
    NavigableMap<String, byte[]> files = new TreeMap<>();
    rig.write(2);
    backUp(files);
    NavigableMap<String, byte[]> heldUp = new TreeMap<>(files);
    long lostT = rig.write(2).t();
    backUp(heldUp);
    recoverOn(old);
    finish();
    restart();

    assertThatThrownBy(() -> backUp(files)).hasMessageContaining("stays");
    addPieces(heldUp, files);
    assertThat(RestorePoint.latest(open(files)).end.t()).isEqualTo(lostT);
  }

  @Test
  void unlistedLogThatASecondRecoveryLostDoesNotBecomeItsOwn() {
    NavigableMap<String, byte[]> files = new TreeMap<>();
    backUp(files);
    recoverOn(copyDisks());
    finish();
    Connection peer = restart();
    rejoinFirstMember();
    Map<String, SimDisk.Image> old = copyDisks();
    peer.transact(Rig.note(100));
    NavigableMap<String, byte[]> interrupted = new TreeMap<>(files);
    backUp(interrupted);
    interrupted.keySet().removeIf(name -> name.contains(BackupManifest.FOLDER));
    files.putAll(interrupted);

    peer.close();
    recoverOn(old);
    assertThat(finish().forks()).hasSize(2);
    restart();

    assertThatThrownBy(() -> backUp(files)).hasMessageContaining("back up to a new place");
    assertThat(open(files).lastT()).isEqualTo(11);
    assertThatThrownBy(() -> RestorePoint.latest(open(files)))
        .hasMessageContaining("after a recovery");
  }

  @Test
  void theRefusalOfALostCheckpointNamesEachForkThatMayHaveLostIt() {
    recoverOn(copyDisks());
    finish();
    Connection before = restart();
    rejoinFirstMember();
    before.transact(Rig.note(100));
    Map<String, SimDisk.Image> old = copyDisks();
    before.transact(Rig.note(101));
    Checkpoint lost = before.checkpoint(Basis.NEWEST);
    before.close();
    recoverOn(old);
    assertThat(finish().forks()).map(DatabaseInfo.Fork::t).containsExactly(11L, 12L);
    Connection peer = restart();
    peer.transact(Rig.note(102));

    assertThatThrownBy(() -> peer.export(Basis.NEWEST, ExportRequest.consistency(lost)))
        .hasMessageEndingWith("recovered at transaction 11, and again at 12");
  }

  private void rejoinFirstMember() {
    rig.world.disk("storage-1").wipe();
    rig.start(node -> node.name().equals("storage-1"));
    rig.world.await(rig.quorum.changeGroup(Group.founding(rig.cluster).members()));
  }

  private long backUp(NavigableMap<String, byte[]> files) {
    return Backup.run(rig.running(), new MemoryStore(rig.admin, files), _ -> {}).end().t();
  }

  private BackupSource open(NavigableMap<String, byte[]> files) {
    return BackupSource.of(rig.admin, new MemoryStore(rig.admin, files));
  }

  private BackupSource withoutIndexes(NavigableMap<String, byte[]> files) {
    BackupSource whole = open(files);
    SegmentId first = whole.segmentsOf(whole.catalog().root().runs().getFirst()).getFirst();
    NavigableMap<String, byte[]> rest = new TreeMap<>(files);
    assertThat(rest.keySet().removeIf(name -> name.endsWith(SegmentFolder.fileName(first))))
        .isTrue();
    return open(rest).soundPart();
  }

  private static void addPieces(Map<String, byte[]> from, Map<String, byte[]> to) {
    from.forEach((name, bytes) -> {
      if (name.startsWith(BackupPieces.FOLDER)) {
        to.putIfAbsent(name, bytes);
      }
    });
  }

  @Test
  void aBackupNamesTheRecoveredDatabase() throws IOException {
    recoverOn(copyDisks());
    DatabaseInfo child = finish();
    restart();
    Backup.Result result = Backup.run(rig.running(), new FolderStore(rig.admin.disk()), _ -> {});
    assertThat(result.database()).isEqualTo(child.id());
  }

  /** Release 0.5.0 reads version 3, and cannot find a recovered database's pieces. */
  @Test
  void onlyARecoveredDatabasesBackupHasTheNewerVersion() {
    NavigableMap<String, byte[]> before = new TreeMap<>();
    backUp(before);
    recoverOn(copyDisks());
    finish();
    restart();
    NavigableMap<String, byte[]> after = new TreeMap<>();
    backUp(after);

    assertThat(List.of(before, after))
        .map(files -> (int) files.lowerEntry("manifests/~").getValue()[Integer.BYTES])
        .containsExactly(3, 4);
  }

  @Test
  void aLogThatEndsBeforeTheSealedOneGoesOnAfterIt() {
    Map<String, SimDisk.Image> old = copyDisks();
    rig.write(5);
    rig.settle();
    Catalog later = rig.catalog();
    assertThat(later.log().lastT()).isEqualTo(16);
    keepSegments(old);
    recoverOn(old);
    long version = rig.world.await(rig.quorum.refs().read(Catalog.REF)).version();
    rig.world.await(rig.quorum.refs().compareAndSet(Catalog.REF, version, later.encode()));
    assertThat(finish().forks().getLast().t()).isEqualTo(16);
    Connection peer = restart();
    assertThat(peer.transact(Rig.note(100)).t()).isEqualTo(17);
    assertThat(peer.log(1, Long.MAX_VALUE)).hasSize(17);
    rig.settle();
    assertThat(rig.catalog().log().lastT()).isEqualTo(17);
  }

  @Test
  void anIndexerThatSleptThroughARecoveryTrimsNothing() {
    QuorumClient sleeper = new QuorumClient(sleeper(), rig.cluster, LogConfig.defaults());
    recoverOn(copyDisks());
    finish();
    rig.world.await(sleeper.log().trim(20).exceptionally(_ -> Unit.UNIT));

    assertNewTransactionsStay();
  }

  @Test
  void aTrimOfWhatIsLostDoesNotTakeWhatGetsItsNumbers() {
    rig.settle();
    rig.world.await(rig.quorum.log().trim(20));
    recoverOn(copyDisks());
    finish();

    assertNewTransactionsStay();
  }

  private void assertNewTransactionsStay() {
    rig.start(Role.TRANSACTOR);
    connect().transact(Rig.note(100));
    rig.settle();
    assertThat(rig.world.await(rig.quorum.log().read(11, 1 << 20)).frames()).hasSize(1);
  }

  @Test
  void anIndexerThatSleptThroughARecoveryDeletesNothing() {
    SegmentStore sleeper = new SegmentClient(sleeper(), rig.cluster, rig.quorum.refs());
    recoverOn(copyDisks());
    finish();
    rig.world.await(sleeper.delete(stretches()).exceptionally(_ -> Unit.UNIT));

    assertThat(rig.frames()).hasSize(11);
  }

  @Test
  void aKeeperThatMissedARecoveryKeepsItsCopyOfTheLog() {
    SegmentStore sleeper = new SegmentClient(sleeper(), rig.cluster, rig.quorum.refs());
    recoverOn(copyDisks());
    finish();
    rig.world
        .network()
        .partition(List.of("storage-1", "sleeper"), List.of("storage-2", "storage-3"));
    rig.start(node -> node.name().equals("storage-1"));

    rig.world.await(sleeper.delete(stretches()).exceptionally(_ -> Unit.UNIT));
    rig.world.runFor(Duration.ofMinutes(1));
    assertThat(rig.world.await(sleeper.jobs())).containsAll(stretches());
  }

  @Test
  void aDeletionThatOnlyTheLostHistoryMadeDoesNotSpread() {
    Map<String, SimDisk.Image> old = copyDisks();
    rig.stop(Role.INDEXER);
    rig.world.await(
        new SegmentClient(sleeper(), rig.cluster, rig.quorum.refs()).delete(stretches()));
    rig.settle();
    rig.stop(Role.TRANSACTOR);
    rig.host("storage-1").pause();
    old.keySet().forEach(name -> rig.host(name).powerLoss());
    old.forEach((name, image) -> rig.world.disk(name).restore(image));
    rig.start(node -> old.containsKey(node.name()));
    rig.world.runFor(Duration.ofSeconds(3));
    rig.world.await(rig.quorum.recoverWithout("storage-1"));
    finish();
    rig.world
        .network()
        .drop(call -> call.from().equals("storage-1") && call.rpc().startsWith("ref."));
    rig.host("storage-1").resume();
    rig.world.runFor(Duration.ofMinutes(1));
    rig.host("storage-1").kill();

    assertThat(rig.frames()).hasSize(11);
  }

  @Test
  void keepersDeleteThoughNoLogMemberVotes() {
    rig.settle();
    List<SegmentId.Job> runs = rig.catalog().root().runs().stream().map(RunRef::job).toList();
    rig.stop(Role.STORAGE, Role.TRANSACTOR, Role.INDEXER);
    rig.start(Role.STORAGE);
    rig.host("storage-1").kill();
    rig.world.runFor(Duration.ofSeconds(1));
    SegmentStore store = new SegmentClient(sleeper(), rig.cluster, rig.quorum.refs());
    rig.world.await(store.delete(runs));

    assertThat(rig.world.await(store.jobs())).isNotEmpty().doesNotContainAnyElementsOf(runs);
  }

  @Test
  void aCatalogWhoseJobsWereCollectedIsMadeWholeAgain() {
    Map<String, SimDisk.Image> old = copyDisks();
    Set<SegmentId.Job> listed = DatabaseSource.jobs(rig.catalog());
    List<Frame> log = rig.frames();
    rig.write(150);
    rig.settle();
    SegmentStore store = new SegmentClient(rig.admin, rig.cluster, rig.quorum.refs());
    assertThat(rig.world.await(store.jobs())).doesNotContainAnyElementsOf(listed);
    keepSegments(old);
    recoverOn(old);
    rig.start(Role.INDEXER);
    finish();
    Connection peer = restart();

    assertThat(peer.transact(Rig.note(1000)).t()).isEqualTo(12);
    rig.settle();
    assertThat(rig.frames()).hasSize(12).startsWith(log.toArray(Frame[]::new));
  }

  /** Leaves only the log of each disk old. */
  private void keepSegments(Map<String, SimDisk.Image> old) {
    old.forEach((name, image) -> {
      image.files().keySet().removeIf(path -> !path.startsWith("log/"));
      rig.world
          .disk(name)
          .copy()
          .files()
          .forEach((path, bytes) -> {
            if (!path.startsWith("log/")) {
              image.files().put(path, bytes);
            }
          });
    });
  }

  private Host sleeper() {
    return rig.world.host(new Network.Caller("sleeper", Role.INDEXER, 0), null);
  }

  private List<SegmentId.Job> stretches() {
    return rig.catalog().log().stretches().stream().map(Stretch::job).toList();
  }

  private Map<String, SimDisk.Image> copyDisks() {
    return copyDisks(rig);
  }

  private static Map<String, SimDisk.Image> copyDisks(Rig rig) {
    rig.settle();
    Map<String, SimDisk.Image> disks = new TreeMap<>();
    rig.cluster.nodes(Role.STORAGE).stream()
        .skip(1)
        .forEach(node -> disks.put(node.name(), rig.world.disk(node.name()).copy()));
    return disks;
  }

  private void recoverOn(Map<String, SimDisk.Image> disks) {
    recoverOn(rig, disks);
  }

  private static void recoverOn(Rig rig, Map<String, SimDisk.Image> disks) {
    rig.peer().close();
    rig.stop(Role.STORAGE, Role.TRANSACTOR, Role.INDEXER);
    disks.forEach((name, image) -> rig.world.disk(name).restore(image));
    rig.start(Role.STORAGE);
    String first = rig.cluster.nodes(Role.STORAGE).getFirst().name();
    rig.host(first).kill();
    rig.world.runFor(Duration.ofSeconds(3));
    assertThat(rig.world.await(rig.quorum.recoverWithout(first))).isTrue();
    rig.world.runFor(Duration.ofSeconds(1));
  }

  private DatabaseInfo finish() {
    Recovery recovery = new Recovery(rig.admin, rig.cluster);
    assertThat(recovery.isUnfinished()).isTrue();
    DatabaseInfo child = recovery.finish();
    assertThat(recovery.isUnfinished()).isFalse();
    return child;
  }

  private Connection restart() {
    rig.start(Role.TRANSACTOR, Role.INDEXER);
    return connect();
  }

  private Connection connect() {
    return connect(rig);
  }

  private static Connection connect(Rig rig) {
    PeerConfig named = PeerConfig.defaults().withDatabase(rig.catalog().root().database().id());
    return Peer.start(rig.world.host("new peer", Role.ADMIN), rig.cluster, named);
  }

  private static void assertLost(ThrowingCallable read) {
    assertThatThrownBy(read)
        .isInstanceOfSatisfying(
            VarveException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.LOST_HISTORY));
  }
}

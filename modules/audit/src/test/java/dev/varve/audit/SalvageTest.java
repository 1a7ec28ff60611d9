package dev.varve.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.audit.backup.Backup;
import dev.varve.audit.backup.BackupTest;
import dev.varve.audit.restore.RestorePoint;
import dev.varve.audit.source.BackedUpAccess;
import dev.varve.audit.source.BackupSource;
import dev.varve.audit.source.DatabaseSource;
import dev.varve.audit.source.LogChain;
import dev.varve.audit.source.NodeMemo;
import dev.varve.audit.source.StoppedSource;
import dev.varve.audit.store.MemoryStore;
import dev.varve.index.log.LogBlock;
import dev.varve.index.log.SealedLog;
import dev.varve.index.root.Catalog;
import dev.varve.index.run.RunRef;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.Position;
import dev.varve.runtime.Disk;
import dev.varve.runtime.Host;
import dev.varve.runtime.Revocations;
import dev.varve.runtime.Role;
import dev.varve.segments.SegmentFolder;
import dev.varve.simhost.SimDisk;
import dev.varve.simhost.SimWorld;
import dev.varve.storage.Block;
import dev.varve.storage.SegmentId;
import dev.varve.storage.access.AccessList;
import dev.varve.storage.access.AccessWatch;
import dev.varve.storage.tail.Group;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A salvage saves whatever some surviving folder still has. */
public class SalvageTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void copiesOfASegmentThatAreDamagedInDifferentBlocksMakeOneLog(boolean unreadable)
      throws IOException {
    Rig rig = Rig.withClaims(3, 60);
    rig.settle();
    SealedLog log = rig.catalog().log();
    SegmentId first = log.stretches().getFirst().segments().getFirst();
    List<Block> blocks = rig.running().readAll(first);
    assertThat(blocks).hasSizeGreaterThan(2);
    rig.stop(Role.STORAGE, Role.TRANSACTOR, Role.INDEXER);
    String path = SegmentFolder.OF_NODE + "/" + SegmentFolder.fileName(first);
    SimDisk third = rig.world.disk("storage-3");
    int size = Objects.requireNonNull(third.files().get(path));
    loseJournal(rig, "storage-2");
    loseJournal(rig, "storage-3");
    rig.world.disk("storage-2").flipByte(path, size / 4);
    if (unreadable) {
      third.setReadable(path, size - 1, false);
    } else {
      third.flipByte(path, size - 10);
      assertThat(salvage(rig, "storage-3").lastT())
          .isEqualTo(LogBlock.decode(blocks.getLast()).before().size());
    }
    assertThat(salvage(rig, "storage-2", "storage-3").lastT()).isEqualTo(log.lastT());
  }

  @Test
  void aFolderFromBeforeAChangeOfMembersDoesNotStopIt() throws IOException {
    Rig rig = Rig.withClaims(3, 5);
    SimDisk.Image before = rig.world.disk("storage-2").copy();
    rig.world.await(rig.quorum.changeGroup(Group.founding(rig.cluster).members().subList(0, 2)));
    long t = rig.write(3).t();
    rig.settle();
    rig.stop(Role.STORAGE, Role.TRANSACTOR, Role.INDEXER);
    rig.world.disk("storage-2").restore(before);
    assertThat(salvage(rig, "storage-1", "storage-2").lastT()).isEqualTo(t);
  }

  @Test
  void noUnreadableSectorOfAJournalCostsWhatAnotherFolderHas() throws IOException {
    Rig rig = Rig.withClaims(3, 5);
    rig.stop(Role.INDEXER);
    long t = rig.write(40).t();
    rig.world.runFor(Duration.ofSeconds(2));
    rig.stop(Role.STORAGE, Role.TRANSACTOR);
    spoil(
        rig,
        "storage-2",
        "note " + (t - 38),
        (disk, path, at) -> disk.setReadable(path, at, false));
    spoil(
        rig, "storage-3", "note " + (t - 2), (disk, path, at) -> disk.setReadable(path, at, false));
    assertThat(salvage(rig, "storage-3").lastT()).isBetween(t - 37, t - 3);
    assertThat(salvage(rig, "storage-2", "storage-3").lastT()).isEqualTo(t);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void salvagesThatKeepDifferentRunsMayGoToOnePlace(boolean fewestFirst) throws IOException {
    Rig rig = Rig.withClaims(3, 20);
    while (runsThatBeginWithinAStretch(rig.catalog()).size() < 2) {
      assertThat(rig.write(3).t()).isLessThan(500);
      rig.settle();
    }
    long t = rig.peer().db().t();
    List<SegmentId> losses =
        runsThatBeginWithinAStretch(rig.catalog()).stream()
            .map(run -> rig.running().segmentsOf(run).getFirst())
            .toList();
    rig.stop(Role.STORAGE, Role.TRANSACTOR, Role.INDEXER);
    SimDisk disk = rig.world.disk("storage-1");
    MemoryStore store = new MemoryStore(rig.admin, new TreeMap<>());
    for (SegmentId lost : fewestFirst ? losses : losses.reversed()) {
      SimDisk.Image sound = disk.copy();
      disk.flipByte(SegmentFolder.OF_NODE + "/" + SegmentFolder.fileName(lost), 10);
      assertThat(salvage(rig, store, "storage-1").lastT()).isEqualTo(t);
      assertThat(DatabaseSource.jobs(BackupSource.of(rig.admin, store).catalog()))
          .doesNotContain(lost.job());
      disk.restore(sound);
    }
  }

  private static List<RunRef> runsThatBeginWithinAStretch(Catalog catalog) {
    return catalog.root().runs().stream()
        .filter(
            run -> catalog.log().stretches().stream().noneMatch(s -> s.afterT() == run.afterT()))
        .toList();
  }

  @Test
  void tablesOfRefusedKeysOutlastTheirList() throws IOException {
    Rig rig = Rig.withClaims(3, 5);
    BackupTest.sendEach(rig, 1, 0);
    MemoryStore store = new MemoryStore(rig.admin, new TreeMap<>());
    Backup.run(rig.running(), store, _ -> {});
    // A restore puts every refused key into a table.
    Rig child =
        Rig.restored(rig.world, RestorePoint.latest(BackupSource.of(rig.admin, store)), "child-");
    child.settle();
    child.stop(Role.STORAGE, Role.TRANSACTOR, Role.INDEXER);
    loseJournal(child, "child-storage-1");
    Rig last =
        Rig.restored(rig.world, RestorePoint.latest(salvage(child, "child-storage-1")), "last-");
    last.peer().transact("[{:db/ident :made/later}]");
    assertThat(BackupTest.sendEach(last, 1, 0)).allMatch(told -> told.contains("refused before"));
  }

  @Test
  void aRestoredClusterThatLacksASegmentKeepsTheLogBeforeIt() throws IOException {
    Rig rig = Rig.withClaims(3, 60);
    rig.settle();
    MemoryStore store = new MemoryStore(rig.admin, new TreeMap<>());
    Backup.run(rig.running(), store, _ -> {});
    Rig child =
        Rig.restored(rig.world, RestorePoint.latest(BackupSource.of(rig.admin, store)), "child-");
    child.stop(Role.INDEXER);
    child.write(2);
    SegmentId lost = child.catalog().log().stretches().getLast().segments().getFirst();
    long beforeT = LogChain.Part.of(lost, child.running().readAll(lost)).afterT();
    child.settle();
    child.stop(Role.STORAGE, Role.TRANSACTOR);
    SimDisk disk = rig.world.disk("child-storage-1");
    SimDisk.Image image = disk.copy();
    image.files().remove(SegmentFolder.OF_NODE + "/" + SegmentFolder.fileName(lost));
    disk.restore(image);

    assertThat(salvage(child, "child-storage-1").lastT()).isEqualTo(beforeT).isPositive();
  }

  @Test
  void theEndOfAnImportIsFoundBeyondDamage() throws IOException {
    Rig rig = Rig.created(4, true);
    rig.stop(Role.INDEXER);
    rig.peer().transact("[{:db/doc \"first\"}]");
    rig.peer().transact("[{:db/doc \"second\"}]");
    BackupTest.goLive(rig);
    long t = rig.peer().transact("[]").t();
    rig.world.runFor(Duration.ofSeconds(2));
    rig.stop(Role.STORAGE, Role.TRANSACTOR);
    spoil(rig, "storage-2", "first", SimDisk::flipByte);
    spoil(rig, "storage-3", "second", SimDisk::flipByte);
    Position end = salvage(rig, "storage-2", "storage-3").acknowledged();
    assertThat(end.t()).isEqualTo(t);
    assertThat(end.live()).isTrue();
  }

  @Test
  void aDamagedAccessListGivesWayToTheNewestThatIsSound() throws IOException {
    Rig rig = Rig.withClaims(3, 5);
    List<String> lines = List.of("first read 1", "second read 2", "third read 3");
    for (int version = 0; version < lines.size(); version++) {
      AccessList list = new AccessList(List.of(), lines.subList(0, version + 1), List.of());
      rig.world.await(rig.quorum.refs().compareAndSet(AccessList.REF, version, list.encode()));
      rig.world.runFor(Duration.ofSeconds(1));
      if (version == 0) {
        rig.host("storage-2").powerLoss();
      }
    }
    rig.stop(Role.STORAGE, Role.TRANSACTOR, Role.INDEXER);
    spoil(rig, "storage-3", "third", SimDisk::flipByte);
    assertThat(salvage(rig, "storage-2", "storage-3").access().list().revokedTokens())
        .isEqualTo(lines.subList(0, 2));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void withNoJournalItKeepsTheIdentityTheRevocationsAndAnyImport(boolean live) throws IOException {
    Rig rig = new Rig(new SimWorld(3), "");
    rig.world.runFor(Duration.ofMillis(20));
    rig.world.await(rig.quorum.found());
    rig.world.runFor(Duration.ofSeconds(2));
    keepMemo(rig, "storage-1");
    DatabaseInfo drawn = new DatabaseInfo(rig.cluster.database()).drawn(rig.world.random());
    rig.world.await(Catalog.create(rig.quorum.refs(), drawn, true));
    rig.start(Role.TRANSACTOR, Role.INDEXER);
    rig.world.runFor(Duration.ofSeconds(3));
    AccessList revoked = new AccessList(List.of(), List.of("leaked read 1"), List.of());
    rig.world.await(rig.quorum.refs().compareAndSet(AccessList.REF, 0, revoked.encode()));
    if (live) {
      BackupTest.goLive(rig);
    }
    rig.world.runFor(Duration.ofSeconds(3));
    rig.stop(Role.STORAGE, Role.TRANSACTOR, Role.INDEXER);
    loseJournal(rig, "storage-1");

    BackupSource backup = salvage(rig, "storage-1");
    assertThat(backup.catalog().root().database()).isEqualTo(drawn);
    assertThat(backup.acknowledged().live()).isEqualTo(live);
    assertThat(backup.access().list()).isEqualTo(revoked);
  }

  @Test
  void withNoJournalItKeepsProvidersNamesAndReplacedCertificates() throws IOException {
    assertThat(salvagedNames(false)).containsExactly("staff", "1f");
  }

  @Test
  void withAJournalItKeepsThem() throws IOException {
    assertThat(salvagedNames(true)).containsExactly("staff", "1f");
  }

  private static List<String> salvagedNames(boolean hasJournal) throws IOException {
    Rig rig = Rig.withClaims(3, 5);
    keepMemo(rig, "storage-1");
    AccessList list = new AccessList(List.of("staff read?issuer=x 1"), List.of(), List.of());
    byte[] replaced = "1f peer-1".getBytes(StandardCharsets.UTF_8);
    rig.world.await(rig.quorum.refs().compareAndSet(AccessList.REF, 0, list.encode()));
    rig.world.await(rig.quorum.refs().compareAndSet(AccessList.REPLACEMENTS_REF, 0, replaced));
    rig.world.runFor(Duration.ofSeconds(5));
    rig.stop(Role.STORAGE, Role.TRANSACTOR, Role.INDEXER);
    if (!hasJournal) {
      loseJournal(rig, "storage-1");
    }
    BackedUpAccess kept = salvage(rig, "storage-1").access();
    return Stream.concat(kept.list().revokedTokens().stream(), kept.replacements().stream())
        .map(line -> line.substring(0, line.indexOf(' ')))
        .toList();
  }

  @Test
  void aMemoOfTheFirstFormatIsRead() throws IOException {
    Disk disk = new SimWorld(3).host("storage-1", Role.ADMIN).disk();
    disk.replace(
        NodeMemo.PATH,
        Base64.getDecoder()
            .decode(
                "Vk1FTQHQZZ897WWBPQAAAAAAAAAAAAENbGVha2VkIHJlYWQgMQEGMWYgYXBwAdBlnz3tZYE9AAAAAAAAAAAAAQXwmmfolgyCFuphf0wm5HK6tcs2Y1tJ61Ul2EGPCbYa"));
    UUID id = UUID.fromString("d0659f3d-ed65-813d-0000-000000000000");
    AccessList revoked = new AccessList(List.of(), List.of("leaked read 1"), List.of("1f app"));
    assertThat(NodeMemo.read(disk, id))
        .isEqualTo(
            new NodeMemo.Content(id, revoked, new DatabaseInfo(id), true, BackedUpAccess.NONE));
  }

  @Test
  void aDamagedMemoIsReportedAndMended() throws IOException {
    Rig rig = Rig.withClaims(3, 5);
    keepMemo(rig, "storage-1");
    rig.settle();
    rig.world.disk("storage-1").flipByte(NodeMemo.PATH, 10);
    assertThat(Rig.problems(rig.stopped(_ -> {})))
        .singleElement()
        .asString()
        .contains("memo is damaged");
    assertThat(Rig.problems(rig.running())).singleElement().asString().contains("memo is damaged");
    assertThat(Rig.problems(rig.running())).isEmpty();
  }

  public static void keepMemo(Rig rig, String name) {
    Host node = rig.host(name);
    NodeMemo.keep(node, rig.cluster, AccessWatch.start(node, rig.cluster, Revocations.NONE));
  }

  public interface Fault {
    void strike(SimDisk disk, String path, int position);
  }

  /** Strikes the last place where a text is, in each file of a journal. */
  public static void spoil(Rig rig, String node, String text, Fault fault) {
    SimDisk disk = rig.world.disk(node);
    disk.copy()
        .files()
        .forEach((path, bytes) -> {
          int at = new String(bytes, StandardCharsets.ISO_8859_1).lastIndexOf(text);
          if (path.startsWith("log/") && at >= 0) {
            fault.strike(disk, path, at);
          }
        });
  }

  public static void loseJournal(Rig rig, String node) {
    SimDisk.Image image = rig.world.disk(node).copy();
    image.files().keySet().removeIf(name -> name.startsWith("log/"));
    rig.world.disk(node).restore(image);
  }

  public static BackupSource salvage(Rig rig, String... survivors) throws IOException {
    return salvage(rig, new MemoryStore(rig.admin, new TreeMap<>()), survivors);
  }

  private static BackupSource salvage(Rig rig, MemoryStore store, String... survivors)
      throws IOException {
    Map<String, Disk> disks = new TreeMap<>();
    for (String name : survivors) {
      disks.put(name, rig.world.host(name, Role.ADMIN).disk());
    }
    Backup.run(StoppedSource.ofSurvivors(rig.admin, rig.cluster, disks).salvage(), store, _ -> {});
    BackupSource backup = BackupSource.of(rig.admin, store);
    assertThat(Rig.problems(backup)).isEmpty();
    return backup;
  }
}

package dev.varve.audit.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.api.Sender;
import dev.varve.api.Transaction;
import dev.varve.audit.Rig;
import dev.varve.audit.restore.Restore;
import dev.varve.audit.restore.RestorePoint;
import dev.varve.audit.source.BackupManifest;
import dev.varve.audit.source.BackupPieces;
import dev.varve.audit.source.BackupSource;
import dev.varve.audit.source.DatabaseSource;
import dev.varve.audit.source.RunningSource;
import dev.varve.audit.source.SalvagedSource;
import dev.varve.audit.store.FolderStore;
import dev.varve.audit.store.ObjectStore;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.ErrorCode;
import dev.varve.model.Frame;
import dev.varve.model.IdRanges;
import dev.varve.model.Instants;
import dev.varve.model.TxRequest;
import dev.varve.model.TxResult;
import dev.varve.model.VarveException;
import dev.varve.model.merkle.Checkpoint;
import dev.varve.peer.Peer;
import dev.varve.peer.PeerConfig;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Disk;
import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import dev.varve.segments.SegmentFolder;
import dev.varve.simhost.SimDisk;
import dev.varve.simhost.SimHost;
import dev.varve.simhost.SimWorld;
import dev.varve.storage.SegmentId;
import dev.varve.storage.access.AccessList;
import dev.varve.storage.segment.SegmentClient;
import dev.varve.storage.tail.TailClient;
import dev.varve.tx.protocol.TxProtocol;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

public class BackupTest {
  private final Rig rig = Rig.withClaims(3, 40);
  private final SimWorld world = rig.world;

  @Test
  void aRestoreGivesTheSamePastAnswersAndCarriesOn() throws IOException {
    rig.settle();
    rig.stop(Role.INDEXER);
    TxResult last = rig.write(5);
    assertThat(backUp(rig, "b").end().t())
        .isEqualTo(last.t())
        .isGreaterThan(rig.catalog().log().lastT());
    TxResult lost = rig.write(1);

    Rig child = restore("b", "child-");
    Connection peer = child.peer();
    assertSamePast(rig, child, last.t());
    assertThat(peer.db(Basis.NEWEST.asOf(last.instant())).t()).isEqualTo(last.t());
    assertThat(peer.transact(Rig.note(last.t()))).isEqualTo(last);
    assertThat(peer.transact(Rig.note(5)).t()).isEqualTo(5);

    UUID parent = rig.cluster.database();
    DatabaseInfo.Fork fork = Objects.requireNonNull(peer.info().forkFrom(parent));
    TxResult again = peer.transact(Rig.note(lost.t()));
    assertThat(again.t()).isEqualTo(lost.t());
    assertThat(again.instant()).isAfter(Instants.ofMicros(fork.restoredMicros()));
    assertThat(peer.db(Basis.NEWEST.of(parent).asOf(last.t())).t()).isEqualTo(last.t());
    assertLost(
        peer,
        Basis.NEWEST.of(parent).asOf(lost.t()),
        Basis.NEWEST.of(parent).atLeast(lost.t()),
        Basis.NEWEST.of(parent),
        Basis.NEWEST.asOf(lost.instant()));
    assertThatThrownBy(() -> peer.db().asOf(lost.instant())).hasMessageContaining("is lost");

    child.write(30);
    child.stop(Role.STORAGE, Role.TRANSACTOR, Role.INDEXER);
    child.start(Role.STORAGE, Role.TRANSACTOR, Role.INDEXER);
    child.settle();
    assertThat(child.write(1).t()).isEqualTo(lost.t() + 31);
    rig.start(Role.INDEXER);
    assertThat(Rig.problems(child.running(), rig.peer().checkpoint(Basis.NEWEST.asOf(last.t()))))
        .isEmpty();
    assertThat(Rig.problems(child.running(), rig.peer().checkpoint(Basis.NEWEST)))
        .singleElement()
        .asString()
        .endsWith(
            "a restore or a recovery has lost that database's transactions after " + last.t());
  }

  /** With many, the first are in tables and the last only in refs. */
  @ParameterizedTest
  @ValueSource(ints = {1, 12_000})
  void aRestoreKeepsEveryRefusalAndNoneOfItsValues(int refusals) throws IOException {
    assertThat(sendEach(rig, refusals, 0)).allMatch(told -> told.contains("made/later"));
    rig.peer().transact("[{:db/ident :made/later}]");
    backUp(rig, "b");
    backUp(rig, "b");
    Rig child = restore("b", "child-");
    assertThat(sendEach(child, refusals, 0)).allMatch(told -> told.contains("refused before"));
    assertThat(sendEach(child, 1, 1)).containsExactly("saved");
    world.runFor(Duration.ofMinutes(1));
    assertThat(Rig.problems(child.running())).isEmpty();

    SegmentId.Job table = child.running().refusalTables().getFirst().job();
    TailClient refs = new TailClient(child.admin, child.cluster);
    world.await(new SegmentClient(child.admin, child.cluster, refs).delete(List.of(table)));
    assertThat(Rig.problems(child.running())).singleElement().asString().endsWith("is missing");
  }

  /** The first try made the catalog, and was killed before it could say so. */
  @Test
  void aRestoreThatIsRunAgainLeavesOutNoRefusal() throws IOException {
    sendEach(rig, 1, 0);
    backUp(rig, "b");
    Rig child = new Rig(world, "child-");
    Function<RestorePoint, UUID> restore =
        point -> Restore.checked(point, _ -> {}).into(child.admin, child.cluster, _ -> {}).id();
    UUID first = restore.apply(RestorePoint.latest(open("b")));
    backUp(rig, "b");
    assertThat(restore.apply(RestorePoint.latest(open("b")))).isEqualTo(first);

    sendEach(rig, 2, 0);
    backUp(rig, "b");
    BackupSource later = open("b");
    assertThatThrownBy(() -> restore.apply(RestorePoint.latest(later)))
        .hasMessageContainingAll("refused keys", "--as-of " + later.lastT());
    assertThat(restore.apply(RestorePoint.asOf(later, later.lastT()))).isEqualTo(first);
  }

  public static List<String> sendEach(Rig to, int keys, long attempt) {
    Sender sender = new Sender(null, null, to.peer().info().id(), Duration.ZERO, attempt);
    TxRequest request = TxRequest.of(List.of(List.of("db/add", ":made/later", "db/doc", "a")));
    List<CompletableFuture<String>> calls =
        IntStream.range(0, keys)
            .mapToObj(
                i -> to.peer().transactFor(sender, request.withKey("r" + i), Duration.ofMinutes(1)))
            .map(call -> call.handle((_, e) -> e == null ? "saved" : e.getMessage()))
            .toList();
    return calls.stream().map(to.world::await).toList();
  }

  @Test
  void aRestoreEndsAtAnyTransactionAndCarriesOn() throws IOException {
    rig.write(150);
    rig.settle();
    rig.stop(Role.INDEXER);
    long lastT = rig.write(4).t();
    backUp(rig, "b");
    Set<Long> points = new TreeSet<>(List.of(lastT - 1, lastT));
    rig.catalog()
        .root()
        .runs()
        .forEach(run -> points.addAll(List.of(run.lastT() - 1, run.lastT())));
    assertThat(points).hasSizeGreaterThan(5);
    for (long t : points) {
      Rig child = restore(RestorePoint.asOf(open("b"), t), "at" + t + "-");
      assertSamePast(rig, child, t);
      assertThat(child.write(30).t()).isEqualTo(t + 30);
      child.settle();
      assertThat(Rig.problems(child.running())).as("as of %d", t).isEmpty();
      child.stop(Role.STORAGE, Role.TRANSACTOR, Role.INDEXER);
    }
    assertThat(restore(RestorePoint.asOf(open("b"), 0), "none-").peer().transact("[]").t()).isOne();
    assertThatThrownBy(() -> RestorePoint.asOf(open("b"), lastT + 1))
        .hasMessageContaining("ends at t = " + lastT);
  }

  @Test
  void aRestoreAsOfADateBeforeAnEarlierForkLosesAllThatCameAfter() throws IOException {
    TxResult kept = rig.write(1);
    TxResult dropped = rig.write(1);
    backUp(rig, "b");
    Rig child = restore("b", "child-");
    Instant later = child.write(3).instant();
    backUp(child, "b2");
    assertThat(RestorePoint.asOf(open("b2"), kept.instant()).end.t()).isEqualTo(kept.t());
    assertThatThrownBy(() -> RestorePoint.asOf(open("b2"), later.plusSeconds(3600)))
        .hasMessageContaining("the backup ends at");

    Instant between = dropped.instant().minusNanos(1000);
    Connection peer = restore(RestorePoint.asOf(open("b2"), between), "grandchild-").peer();
    assertThat(peer.transact("[]").t()).isEqualTo(dropped.t());
    assertThat(peer.db(Basis.NEWEST.asOf(between)).t()).isEqualTo(kept.t());
    assertLost(
        peer,
        Basis.NEWEST.of(rig.cluster.database()).asOf(dropped.t()),
        Basis.NEWEST.of(child.cluster.database()).asOf(dropped.t()),
        Basis.NEWEST.asOf(dropped.instant()),
        Basis.NEWEST.asOf(later));
  }

  @Test
  void aRestoreOfARestoreRemembersBothForks() throws IOException {
    long firstT = backUp(rig, "b").end().t();
    Instant lostFirst = rig.write(1).instant();
    Rig child = restore("b", "child-");
    child.write(3);
    assertThatThrownBy(() -> backUp(child, "b"))
        .hasMessageContaining("holds a backup of database " + rig.cluster.database());
    backUp(child, "b2");
    Instant lostSecond = child.write(1).instant();
    Rig grandchild = restore("b2", "grandchild-");
    grandchild.write(3);

    assertSamePast(child, grandchild, firstT + 3);
    Basis first = Basis.NEWEST.of(rig.cluster.database());
    Basis second = Basis.NEWEST.of(child.cluster.database());
    Connection peer = grandchild.peer();
    assertThat(peer.db(first.asOf(firstT)).t()).isEqualTo(firstT);
    assertThat(peer.db(second.asOf(firstT + 3)).t()).isEqualTo(firstT + 3);
    assertLost(
        peer,
        first.asOf(firstT + 1),
        second.asOf(firstT + 4),
        Basis.NEWEST.asOf(lostFirst),
        Basis.NEWEST.asOf(lostSecond));
  }

  @Test
  void anEmptyOrImportingDatabaseComesBackAsItWas() throws IOException {
    Rig empty = Rig.created(4, true);
    ObjectStore disk = new FolderStore(empty.admin.disk());
    assertThat(Backup.run(empty.running(), disk, _ -> {}).end().t()).isZero();
    Rig child = new Rig(empty.world, "child-");
    checked(BackupSource.of(empty.admin, disk)).into(child.admin, child.cluster, true, _ -> {});
    child.start(Role.TRANSACTOR, Role.INDEXER);
    assertThat(
            child
                .peer()
                .transact("[[:db/add \"db/tx\" :db/txInstant #inst \"2001-01-01T00:00:00Z\"]]")
                .instant())
        .isEqualTo("2001-01-01T00:00:00Z");
  }

  @Test
  void aRestoredImportLosesTheDatesThatItDoesNotReach() throws IOException {
    String dated = "[[:db/add \"db/tx\" :db/txInstant #inst \"%s-01-01T00:00:00Z\"]]";
    Rig parent = Rig.created(4, true);
    parent.peer().transact(dated.formatted(2001));
    ObjectStore disk = new FolderStore(parent.admin.disk());
    Backup.run(parent.running(), disk, _ -> {});
    goLive(parent);
    Instant answered = parent.peer().transact("[]").instant();
    Rig child = new Rig(parent.world, "child-");
    parent.world.runFor(Duration.ofSeconds(5));
    checked(BackupSource.of(parent.admin, disk)).into(child.admin, child.cluster, true, _ -> {});
    child.start(Role.TRANSACTOR, Role.INDEXER);
    assertThatThrownBy(() -> child.peer().transact("[{:db/doc \"undated\"}]"))
        .hasMessageContaining("needs a date");
    Instant last = child.peer().transact(dated.formatted(2003)).instant();
    goLive(child);
    Instant live = child.peer().transact("[]").instant();

    assertThat(child.peer().db(Basis.NEWEST.asOf(last.minusSeconds(1))).t()).isOne();
    assertThat(child.peer().db(Basis.NEWEST.asOf(last)).t()).isEqualTo(2);
    assertLost(child.peer(), Basis.NEWEST.asOf(last.plusSeconds(1)), Basis.NEWEST.asOf(answered));
    assertThat(child.peer().db(Basis.NEWEST.asOf(live)).t()).isEqualTo(3);
  }

  @Test
  void aRestoredImportGoesLiveAfterTheDatesThatItLost() throws IOException {
    Rig parent = Rig.created(4, true);
    parent.peer().transact("[]");
    ObjectStore disk = new FolderStore(parent.admin.disk());
    Backup.run(parent.running(), disk, _ -> {});
    goLive(parent);
    Instant answered = parent.peer().transact("[]").instant();
    Rig child = new Rig(parent.world, "child-");
    Restore restore = checked(BackupSource.of(parent.admin, disk));
    child.admin.jumpClock(Duration.ofMinutes(10));
    assertThatThrownBy(() -> restore.into(child.admin, child.cluster, true, _ -> {}))
        .hasMessageContainingAll("ahead of storage's", "varve accept-clock");
    child.admin.jumpClock(Duration.ofMinutes(-10).plusMillis(1900));
    restore.into(child.admin, child.cluster, true, _ -> {});
    child.start(Role.TRANSACTOR, Role.INDEXER);
    child.peer().transact("[]");
    goLive(child);
    TxResult live = child.peer().transact("[]");

    assertLost(child.peer(), Basis.NEWEST.asOf(answered));
    assertThat(child.peer().db(Basis.NEWEST.asOf(live.instant())).t()).isEqualTo(live.t());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void anImportThatIsRestoredToBeforeAWrongDateTakesTheRightOne(int kept) throws IOException {
    String dated = "[[:db/add \"db/tx\" :db/txInstant #inst \"%s-01-01T00:00:00Z\"]]";
    Rig parent = Rig.created(4, true);
    List.of(2001, 2020, 2021)
        .subList(1 - kept, 3)
        .forEach(year -> parent.peer().transact(dated.formatted(year)));
    parent.settle();
    ObjectStore disk = new FolderStore(parent.admin.disk());
    Backup.run(parent.running(), disk, _ -> {});
    RestorePoint point = RestorePoint.asOf(BackupSource.of(parent.admin, disk), kept);
    Rig child = Rig.restored(parent.world, point, "child-");
    Instant right = child.peer().transact(dated.formatted(2002)).instant();
    goLive(child);
    child.peer().transact("[]");

    assertThat(child.peer().db(Basis.NEWEST.asOf(right.minusSeconds(1))).t()).isEqualTo(kept);
    assertThat(child.peer().db(Basis.NEWEST.asOf(right)).t()).isEqualTo(kept + 1);
    assertLost(
        child.peer(),
        Basis.NEWEST.of(parent.cluster.database()).asOf(right),
        Basis.NEWEST.asOf(right.plusSeconds(1)));
  }

  public static void goLive(Rig rig) {
    Address writer = rig.cluster.nodes(Role.TRANSACTOR).getFirst().address();
    rig.world.await(
        rig.admin.network().call(writer, TxProtocol.GO_LIVE, Unit.UNIT, Duration.ofMinutes(1)));
  }

  @Test
  void clocksThatAreBehindTheBackupsEndAreBelievedOnlyIfTheOperatorSaysSo() throws IOException {
    long t = rig.write(1).t();
    rig.write(1);
    world.runFor(Duration.ofSeconds(60));
    rig.write(1);
    backUp(rig, "b");
    Rig child = new Rig(world, "child-");
    child.jumpClocks(Duration.ofSeconds(-40));
    Restore restore = Restore.checked(RestorePoint.asOf(open("b"), t), _ -> {});
    assertThatThrownBy(() -> restore.into(child.admin, child.cluster, true, _ -> {}))
        .hasMessageContaining("--accept-clock");
    restore.acceptClock();
    assertThat(restore.into(child.admin, child.cluster, true, _ -> {}).forks().getLast().t())
        .isEqualTo(t);
  }

  @Test
  void datesThatAResumedImportPassedOutlastARestoreToOneOfThem() throws IOException {
    String dated = "[[:db/add \"db/tx\" :db/txInstant #inst \"%s-01-01T00:00:00Z\"]]";
    Rig first = Rig.created(4, true);
    first.peer().transact(dated.formatted(2001));
    ObjectStore disk = new FolderStore(first.admin.disk());
    Backup.run(first.running(), disk, _ -> {});
    Rig second =
        Rig.restored(
            first.world, RestorePoint.latest(BackupSource.of(first.admin, disk)), "second-");
    Instant dropped = second.peer().transact(dated.formatted(2003)).instant();
    goLive(second);
    ObjectStore later = new FolderStore(second.admin.disk());
    Backup.run(second.running(), later, _ -> {});
    Instant date = dropped.minusSeconds(1);
    Rig third =
        Rig.restored(
            first.world, RestorePoint.asOf(BackupSource.of(second.admin, later), date), "third-");

    assertThat(third.peer().db(Basis.NEWEST.asOf(date)).t()).isOne();
    assertLost(
        third.peer(),
        Basis.NEWEST.asOf(dropped),
        Basis.NEWEST.of(first.cluster.database()).asOf(date));
  }

  @Test
  void theLostDatesEndByTheClustersClock() throws IOException {
    backUp(rig, "b");
    Instant lost = rig.write(1).instant();
    Rig child = new Rig(world, "child-");
    child.admin.jumpClock(Duration.ofMinutes(-10));
    checked(open("b")).into(child.admin, child.cluster, true, _ -> {});
    child.start(Role.TRANSACTOR, Role.INDEXER);
    assertLost(child.peer(), Basis.NEWEST.asOf(lost));
  }

  @Test
  void aLaterBackupCopiesOnlyWhatIsNewOrDamagedAndDropsWhatWasMerged() throws IOException {
    rig.settle();
    Backup.Result first = backUp(rig, "b");
    assertThat(first.copied()).isEqualTo(first.segments());
    assertThat(backUp(rig, "b").copied()).isZero();
    String path = List.copyOf(world.disk("b").files().keySet()).getLast();
    world.disk("b").flipByte(path, 70);
    Backup.Result mended = backUp(rig, "b");
    assertThat(mended.copied()).isOne();
    assertThat(mended.replaced()).singleElement().asString().startsWith(path);
    rig.write(60);
    rig.settle();
    backUp(rig, "b");
    rig.outlastGrace();
    Backup.Result later = backUp(rig, "b");
    assertThat(folder("b").list(BackupPieces.FOLDER)).hasSize(later.segments());
    // Besides, the newest manifest, its copy, and the one that it has only just replaced.
    assertThat(world.disk("b").files()).hasSize(later.segments() + 3);
    assertThat(Rig.problems(open("b"))).isEmpty();
  }

  @Test
  void aBackupOutlastsCollection() throws IOException {
    CompletableFuture<?> writing = world.spawn(() -> rig.write(400));
    world.disk("b").slow(3000);
    long collectedBefore = rig.catalog().root().version();
    Set<SegmentId.Job> atStart = DatabaseSource.jobs(rig.catalog());
    long acknowledged = rig.peer().db().t();
    assertThat(backUp(rig, "b").end().t()).isGreaterThanOrEqualTo(acknowledged);
    world.await(writing);
    world.disk("b").slow(1);
    assertThat(open("b").catalog().root().version())
        .as("it had to start again")
        .isGreaterThan(collectedBefore + 10);
    assertThat(DatabaseSource.jobs(open("b").catalog())).doesNotContainAnyElementsOf(atStart);
    assertThat(Rig.problems(open("b"))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPowerLossAtAnyMomentLeavesTheOldBackupOrTheNew(boolean refusesAndRevokes)
      throws IOException {
    long oldT = backUp(rig, "b").end().t();
    SimDisk.Image old = world.disk("b").copy();
    AccessList revoked = new AccessList(List.of(), List.of("leaked read 1"), List.of());
    if (refusesAndRevokes) {
      assertThat(sendEach(rig, 1, 0)).allMatch(told -> told.contains("made/later"));
      assertThat(world.await(rig.quorum.refs().compareAndSet(AccessList.REF, 0, revoked.encode())))
          .isTrue();
      rig.peer().transact("[{:db/ident :made/later}]");
    }
    rig.write(25);
    rig.settle();
    rig.stop(Role.INDEXER);
    long newT = rig.write(2).t();
    Set<Long> outcomes = new TreeSet<>();
    Map<List<Object>, SimDisk.Image> distinct = new LinkedHashMap<>();
    for (long micros = 0; !outcomes.contains(newT); micros += 1500) {
      SimHost host = world.host("b", Role.ADMIN);
      world.disk("b").restore(old);
      host.spawn(() ->
          Backup.run(
              RunningSource.of(host, rig.cluster, Long.MAX_VALUE),
              new FolderStore(host.disk()),
              _ -> {}));
      world.runFor(Duration.ofNanos(micros * 1000));
      host.powerLoss();
      assertThat(Rig.problems(open("b"))).as("after %d us", micros).isEmpty();
      long listedT = open("b").contents.end().t();
      outcomes.add(listedT);
      BackupSource left = open("b");
      long endT = RestorePoint.latest(left).end.t();
      assertThat(endT).isBetween(listedT, newT);
      distinct.putIfAbsent(
          List.of(listedT, endT, left.refusalTables(), left.access()), world.disk("b").copy());
      assertThat(backUp(rig, "b").end().t()).isEqualTo(newT);
    }
    assertThat(outcomes).containsExactly(oldT, newT);

    for (SimDisk.Image image : distinct.values()) {
      world.disk("b").restore(image);
      BackupSource left = open("b");
      RestorePoint point = RestorePoint.latest(left);
      Rig child = restore(point, world.elapsed() + "-");
      assertThat(child.peer().db().t()).isEqualTo(point.end.t());
      assertSamePast(rig, child, point.end.t());
      if (refusesAndRevokes && point.end.t() > oldT) {
        assertThat(left.access().list()).isEqualTo(revoked);
        assertThat(sendEach(child, 1, 0)).allMatch(told -> told.contains("refused before"));
      }
      child.stop(Role.STORAGE, Role.TRANSACTOR, Role.INDEXER);
    }
  }

  @Test
  void anInterruptedRestoreShowsNothingAndCanBeRunAgain() throws IOException {
    rig.settle();
    rig.stop(Role.INDEXER);
    long t = rig.write(3).t();
    backUp(rig, "b");
    Rig child = new Rig(world, "child-");
    child.start(Role.TRANSACTOR, Role.INDEXER);
    world.runFor(Duration.ofSeconds(2));
    int attempts = 0;
    for (boolean done = false; !done; attempts++) {
      SimHost host = world.host("b", Role.ADMIN);
      Restore attempt = checked(BackupSource.of(host, new FolderStore(host.disk())));
      CompletableFuture<?> running =
          host.spawn(() -> attempt.into(host, child.cluster, true, _ -> {}));
      world.runFor(Duration.ofMillis(3L * attempts));
      done = running.state() == Future.State.SUCCESS;
    }
    assertThat(attempts).isGreaterThan(5);
    assertSamePast(rig, child, t);
    assertThat(child.write(1).t()).isEqualTo(t + 1);
    assertThat(Rig.problems(child.running())).isEmpty();
  }

  /** The command was cut short after its last write to storage. */
  @Test
  void aRestoreThatIsRunAgainGivesTheSameIdentity() throws IOException {
    backUp(rig, "b");
    Rig child = new Rig(world, "child-");
    Restore restore = checked(open("b"));
    DatabaseInfo first = restore.into(child.admin, child.cluster, true, _ -> {});
    assertThat(restore.into(child.admin, child.cluster, true, _ -> {})).isEqualTo(first);
  }

  /**
   * Two restores are given the same draw. Chance does that, and a parent gets to the same ids by
   * making 67 to 151 million families.
   */
  @Test
  void anIdThatAnotherHistoryGaveFarBeyondTheBackupIsRefused() throws IOException {
    backUp(rig, "b");
    Rig child = restore("b", "child-");
    Rig other = new Rig(world, "other-");
    checked(open("b")).into(other.admin, other.cluster, true, _ -> {});
    byte[] ranges = world.await(child.quorum.refs().read(IdRanges.REF)).bytes();
    long version = world.await(other.quorum.refs().read(IdRanges.REF)).version();
    world.await(other.quorum.refs().compareAndSet(IdRanges.REF, version, ranges));
    other.start(Role.TRANSACTOR);
    String claim = "[{:db/id \"c\" :claim/number \"%s\"}]";
    long foreign =
        Objects.requireNonNull(other.peer().transact(claim.formatted("other")).tempids().get("c"));
    assertThat(child.peer().transact(claim.formatted("own")).tempids()).containsValue(foreign);

    Connection unnamed =
        Peer.start(world.host("unnamed", Role.ADMIN), child.cluster, PeerConfig.defaults());
    assertThatThrownBy(() -> unnamed.db().pull("[*]", foreign))
        .hasMessageContaining("must name it");
    assertThatThrownBy(() -> unnamed.db(Basis.NEWEST.of(other.cluster.database())))
        .hasMessageContaining("is for database " + other.cluster.database());
    assertThat(unnamed.db().asOf(unnamed.info().forks().getFirst().t()).pull("[*]", foreign))
        .isNull();
  }

  @Test
  void everyDamagedOrMissingFileIsNamed() throws IOException {
    rig.settle();
    rig.stop(Role.INDEXER);
    rig.write(2);
    backUp(rig, "b");
    SimDisk.Image sound = world.disk("b").copy();
    for (Map.Entry<String, byte[]> file : sound.files().entrySet()) {
      String name = file.getKey().replaceFirst("pieces/|/\\d+$", "");
      world.disk("b").restore(sound);
      world.disk("b").flipByte(file.getKey(), world.random().nextInt(file.getValue().length));
      assertNamed(name, !name.endsWith(BackupManifest.FOLDER));
      world.host("b", Role.ADMIN).disk().delete(file.getKey());
      if (name.equals(BackupManifest.COPIES)) {
        // A backup that was killed just before its last put looks the same.
        assertThat(BackupSource.missingCopy(folder("b"))).get().asString().contains(name);
        assertRestoresAll();
      } else {
        assertNamed(name, !name.equals(BackupManifest.FOLDER));
      }
    }
  }

  private void assertNamed(String file, boolean stopsRestore) throws IOException {
    if (stopsRestore) {
      assertThatThrownBy(() -> checked(open("b"))).hasMessageContaining(file);
    } else {
      assertThat(Rig.problems(open("b"))).singleElement().asString().contains(file);
      assertThat(open("b").lastT()).isEqualTo(rig.running().lastT());
      assertRestoresAll();
    }
  }

  private void assertRestoresAll() throws IOException {
    Rig child = restore("b", world.elapsed() + "-");
    assertSamePast(rig, child, rig.running().lastT());
    child.stop(Role.STORAGE, Role.TRANSACTOR, Role.INDEXER);
  }

  @Test
  void aRewrittenHistoryDoesNotReplaceTheBackup() throws IOException {
    rig.settle();
    rig.stop(Role.INDEXER);
    Checkpoint real = rig.key.sign(41, rig.catalog().log().tree().root());
    backUp(rig, "b");
    List<Frame> forged = Rig.withAnotherReserve(rig.frames(), 40);
    rig.forge(forged, forged, forged);
    assertThatThrownBy(() -> backUp(rig, "b")).hasMessageContaining("history has been rewritten");
    assertThat(Rig.problems(open("b"), real)).isEmpty();
  }

  /** A cluster that is rolled back with its disks gives its new jobs the names of the lost ones. */
  @Test
  void anotherHistoryUnderTheSameJobNamesDoesNotReplaceTheBackup() throws IOException {
    Rig twin = Rig.withClaims(3, 40);
    for (Rig each : List.of(rig, twin)) {
      each.settle();
      each.stop(Role.INDEXER);
    }
    List<Frame> real = rig.frames();
    rig.forge(real, real, real);
    backUp(rig, "b");
    List<Frame> other = Rig.withAnotherReserve(real, 40);
    twin.forge(other, other, other);
    assertThat(DatabaseSource.jobs(twin.catalog())).isEqualTo(DatabaseSource.jobs(rig.catalog()));

    SimHost host = twin.world.host("b", Role.ADMIN);
    twin.world.disk("b").restore(world.disk("b").copy());
    assertThatThrownBy(() -> Backup.run(twin.running(), new FolderStore(host.disk()), _ -> {}))
        .hasMessageContaining("contradicts the earlier backup");
    assertThat(Rig.problems(BackupSource.of(host, new FolderStore(host.disk())))).isEmpty();
  }

  @Test
  void aStoppedClusterIsBackedUpFromItsFolders() throws IOException {
    long t = rig.write(1).t();
    rig.stop(Role.STORAGE, Role.TRANSACTOR, Role.INDEXER);
    assertThat(Backup.run(rig.stopped(_ -> {}), folder("b"), _ -> {}).end().t()).isEqualTo(t);
    rig.start(Role.STORAGE, Role.TRANSACTOR);
    assertSamePast(rig, restore("b", "child-"), t);
  }

  @Test
  void foldersThatMayLackAnAcknowledgedTransactionAreNotBackedUp() throws IOException {
    long t = rig.write(3).t();
    world.runFor(Duration.ofSeconds(2)); // Every member records that it is committed.
    rig.stop(Role.STORAGE, Role.TRANSACTOR, Role.INDEXER);
    List<String> names = rig.cluster.nodes(Role.STORAGE).stream().map(Cluster.Node::name).toList();
    Disk empty = world.host("empty", Role.ADMIN).disk();
    ObjectStore target = folder("b");

    DatabaseSource one =
        rig.stopped(disks -> names.subList(0, 2).forEach(name -> disks.put(name, empty)));
    assertThatThrownBy(() -> Backup.run(one, target, _ -> {}))
        .hasMessageContainingAll("more may have been acknowledged", names.get(0), names.get(1));
    DatabaseSource two = rig.stopped(disks -> disks.put(names.getFirst(), empty));
    assertThat(Backup.run(two, target, _ -> {}).end().t()).isEqualTo(t);
  }

  @Test
  void aLoneSurvivorThatWasBehindIsSalvagedAsAFork() throws IOException {
    long t = rig.write(3).t();
    rig.settle();
    world.runFor(Duration.ofSeconds(2));
    rig.stop(Role.STORAGE, Role.TRANSACTOR, Role.INDEXER);
    List<String> names = rig.cluster.nodes(Role.STORAGE).stream().map(Cluster.Node::name).toList();
    SimDisk.Image behind = world.disk(names.getLast()).copy();
    rig.start(Role.STORAGE, Role.TRANSACTOR);
    TxResult lost = rig.write(1);
    rig.stop(Role.STORAGE, Role.TRANSACTOR);
    world.disk(names.getLast()).restore(behind);
    Disk empty = world.host("empty", Role.ADMIN).disk();
    SalvagedSource survivor =
        rig.stopped(disks -> names.subList(0, 2).forEach(name -> disks.put(name, empty))).salvage();

    assertThat(survivor.risks()).anyMatch(risk -> risk.contains("after t = " + t + " "));
    assertThat(Backup.run(survivor, folder("b"), _ -> {}).end().t()).isEqualTo(t);
    Rig child = restore("b", "child-");
    rig.start(Role.STORAGE, Role.TRANSACTOR);
    assertSamePast(rig, child, t);
    assertLost(child.peer(), Basis.NEWEST.asOf(lost.instant()));
  }

  @Test
  void aBackupWhoseManifestIsDamagedGoesOnAsTheMessageSays() throws IOException {
    rig.settle();
    rig.stop(Role.INDEXER);
    rig.write(2);
    backUp(rig, "b");
    long t = rig.write(3).t();
    List<String> both =
        List.of(BackupManifest.name(1), BackupManifest.name(BackupManifest.COPIES, 1));
    both.forEach(file -> world.disk("b").flipByte(file, 9));

    for (String file : both) {
      assertThatThrownBy(() -> backUp(rig, "b")).hasMessageContainingAll(file, "delete that file");
      world.host("b", Role.ADMIN).disk().delete(file);
    }

    assertThat(backUp(rig, "b").end().t()).isEqualTo(t);
    assertThat(Rig.problems(open("b"))).isEmpty();
  }

  @Test
  void piecesThatFailedBackupsLeftMakeRoomForTheNext() throws IOException {
    rig.settle();
    backUp(rig, "b");
    Disk disk = world.host("b", Role.ADMIN).disk();
    SegmentId merged = new SegmentId(new SegmentId.Job(1, 1_000_000), 0, 0);
    disk.replace(BackupPieces.FOLDER + "/" + SegmentFolder.fileName(merged), new byte[4 << 20]);
    long t = rig.write(10).t();
    rig.settle();
    world.disk("b").capacity(world.disk("b").usedBytes());
    assertThat(backUp(rig, "b").end().t()).isEqualTo(t);
  }

  private Backup.Result backUp(Rig from, String disk) throws IOException {
    return Backup.run(from.running(), folder(disk), _ -> {});
  }

  private ObjectStore folder(String disk) {
    return new FolderStore(world.host(disk, Role.ADMIN).disk());
  }

  private static Restore checked(BackupSource backup) {
    return Restore.checked(RestorePoint.latest(backup), _ -> {});
  }

  private Rig restore(RestorePoint point, String name) {
    return Rig.restored(world, point, name);
  }

  private BackupSource open(String disk) throws IOException {
    SimHost host = world.host(disk, Role.ADMIN);
    return BackupSource.of(host, new FolderStore(host.disk()));
  }

  private Rig restore(String disk, String name) throws IOException {
    return restore(RestorePoint.latest(open(disk)), name);
  }

  private static void assertSamePast(Rig parent, Rig child, long lastT) {
    for (long t = 1; t <= lastT; t++) {
      Basis basis = Basis.NEWEST.asOf(parent.peer().bookmark(t));
      List<Object> claim = Rig.claim((int) t % Rig.CLAIMS);
      assertThat(child.peer().db(basis).pull("[*]", claim))
          .isEqualTo(parent.peer().db(basis).pull("[*]", claim));
    }
    UUID numbersFrom = parent.cluster.database();
    assertThat(child.peer().log(numbersFrom, 1, lastT))
        .hasSize((int) lastT)
        .map(one -> new Transaction(one.t(), one.provenance(), one.facts(), numbersFrom))
        .containsExactlyElementsOf(parent.peer().log(numbersFrom, 1, lastT));
  }

  private static void assertLost(Connection peer, Basis... bases) {
    for (Basis basis : bases) {
      assertThatThrownBy(() -> peer.db(basis))
          .as("%s", basis)
          .isInstanceOfSatisfying(
              VarveException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.LOST_HISTORY));
    }
  }
}

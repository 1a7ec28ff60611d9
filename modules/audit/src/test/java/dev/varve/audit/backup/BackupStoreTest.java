package dev.varve.audit.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.audit.Rig;
import dev.varve.audit.restore.Restore;
import dev.varve.audit.restore.RestorePoint;
import dev.varve.audit.source.BackupManifest;
import dev.varve.audit.source.BackupPieces;
import dev.varve.audit.source.BackupSource;
import dev.varve.audit.store.EncryptedStore;
import dev.varve.audit.store.MemoryStore;
import dev.varve.audit.store.ObjectStore;
import dev.varve.index.refusal.KeyTable;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import dev.varve.simhost.SimWorld;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Backups to a store that has no lock: rivals, following, faults and encryption. */
class BackupStoreTest {
  private final Rig rig = Rig.withClaims(3, 40);
  private final SimWorld world = rig.world;
  private final NavigableMap<String, byte[]> files = new TreeMap<>();
  private final MemoryStore store = new MemoryStore(rig.admin, files);

  @Test
  void aWriterThatStallsAtAnyCallAndIsReplacedHarmsNothing() {
    backUp(store);
    NavigableMap<String, byte[]> start = new TreeMap<>(files);
    int fenced = 0;
    for (int calls = 0; ; calls += 3) {
      files.clear();
      files.putAll(start);
      CompletableFuture<Unit> stalled = new CompletableFuture<>();
      CompletableFuture<Unit> woken = new CompletableFuture<>();
      AtomicInteger left = new AtomicInteger(calls);
      MemoryStore slow = new MemoryStore(rig.admin, files);
      slow.trouble =
          what -> {
            if (!what.matches("(get|put) pieces.*") && left.getAndDecrement() == 0) {
              stalled.complete(Unit.UNIT);
              rig.admin.await(woken);
            }
          };
      CompletableFuture<String> old =
          rig.admin.spawn(() -> backUp(slow)).handle((_, e) -> String.valueOf(e));
      world.await(CompletableFuture.anyOf(stalled, old));
      if (old.isDone()) {
        break;
      }
      long t = rig.write(4).t();
      backUp(store);
      backUp(store);
      backUp(store);
      woken.complete(Unit.UNIT);
      fenced += world.await(old).contains("another backup has begun") ? 1 : 0;
      assertThat(Rig.problems(open())).as("stalled after %d", calls).isEmpty();
      assertThat(open().lastT()).isEqualTo(t);
    }
    assertThat(fenced).isGreaterThan(4);
  }

  @Test
  void whatARestoreHasOpenedStaysForHoursAndThenGoes() {
    backUp(store);
    BackupSource opened = open();
    rig.write(80);
    rig.settle();
    for (int i = 0; i < 4; i++) {
      backUp(store);
    }
    assertThat(open().contents.jobs().containsAll(opened.contents.jobs())).isFalse();
    assertThat(Rig.problems(opened)).isEmpty();

    rig.outlastGrace();
    int segments = backUp(store).segments();
    assertThat(store.list(BackupPieces.FOLDER)).hasSize(segments);
    assertThat(Rig.problems(open())).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"0, 7", "-7, 7", "700, -700"})
  void theBackupsOwnClockNeitherShortensNorLengthensThatTime(int firstHours, int thenHours) {
    backUp(store);
    BackupSource opened = open();
    rig.write(80);
    rig.settle();
    rig.admin.jumpClock(Duration.ofHours(firstHours));
    backUp(store);
    rig.admin.jumpClock(Duration.ofHours(thenHours));
    backUp(store);
    assertThat(Rig.problems(opened)).isEmpty();

    rig.outlastGrace();
    int segments = backUp(store).segments();
    assertThat(store.list(BackupPieces.FOLDER)).hasSize(segments);
  }

  @Test
  void aLostNewestManifestIsReportedAndLosesNothing() {
    backUp(store);
    long t = rig.write(5).t();
    backUp(store);
    String newest = BackupManifest.name(BackupManifest.generations(store).getLast());
    files.remove(newest);
    assertThat(Rig.problems(open())).singleElement().asString().contains(newest + " is missing");

    Rig child = new Rig(world, "child-");
    Restore restore = Restore.checked(RestorePoint.latest(open()), _ -> {});
    assertThat(restore.into(child.admin, child.cluster, true, _ -> {}).forks().getLast().t())
        .isEqualTo(t);

    backUp(store);
    assertThat(Rig.problems(open())).isEmpty();
  }

  @Test
  void aLostCopyOfTheManifestIsPointedOutUntilTheNextBackup() {
    rig.write(5);
    backUp(store);
    assertThat(BackupSource.missingCopy(store)).isEmpty();
    files.keySet().removeIf(name -> name.startsWith(BackupManifest.COPIES));
    assertThat(BackupSource.missingCopy(store)).get().asString().contains("latest-manifest");
    backUp(store);
    assertThat(BackupSource.missingCopy(store)).isEmpty();
  }

  @Test
  void logThatNoManifestListsIsPointedOut() {
    rig.stop(Role.INDEXER);
    rig.write(5);
    backUp(store);
    NavigableMap<String, byte[]> earlier = new TreeMap<>(files);
    long t = rig.write(5).t();
    backUp(store);
    assertThat(open().unlistedLog()).isEmpty();

    files.keySet().removeIf(name -> !name.startsWith(BackupPieces.FOLDER));
    files.putAll(earlier);
    assertThat(open().unlistedLog()).get().asString().contains("has log up to t = " + t);
  }

  @Test
  void aCheckFetchesNoFileForItsOwnSakeThatItHasRead() {
    rig.write(600);
    rig.settle();
    int segments = backUp(store).segments();
    store.piecesRead = 0;
    BackupSource backup = BackupSource.of(rig.admin, store);
    assertThat(Rig.problems(backup)).isEmpty();
    assertThat(store.piecesRead).isEqualTo(segments);
  }

  @Test
  void withNothingNewItRereadsOnlyASample() {
    rig.write(600);
    rig.settle();
    assertThat(backUp(store).segments()).isGreaterThan(90);
    store.piecesRead = 0;
    backUp(store);
    assertThat(store.piecesRead).isBetween(32, 45);
  }

  @Test
  void successiveBackupsRereadEveryPieceInTurn() {
    rig.write(600);
    rig.settle();
    int segments = backUp(store).segments();
    Set<String> unread = new HashSet<>(store.list(BackupPieces.FOLDER));
    store.trouble = what -> unread.remove(what.replace("get pieces/", ""));
    for (int i = 0; i < Math.ceilDiv(segments, 32); i++) {
      backUp(store);
    }
    assertThat(unread).isEmpty();
  }

  @Test
  void followingStaysWithinSecondsWhileAnUpdateIsStuck() {
    follow(store);
    world.runFor(Duration.ofSeconds(5));
    rig.write(40);
    CompletableFuture<Unit> stuck = new CompletableFuture<>();
    CompletableFuture<Unit> freed = new CompletableFuture<>();
    store.trouble =
        what -> {
          if (what.startsWith("put pieces/") && !what.matches("put pieces/0+-.*")) {
            stuck.complete(Unit.UNIT);
            rig.admin.await(freed);
          }
        };
    world.runFor(ContinuousBackup.UPDATE_EVERY);
    assertThat(stuck).isDone();
    long indexedT = rig.catalog().log().lastT();
    for (int i = 0; i < 5; i++) {
      long t = rig.write(7).t();
      world.runFor(Duration.ofSeconds(3));
      assertThat(open().lastT()).isEqualTo(t);
      assertThat(lagSeconds()).isLessThan(3);
    }
    assertThat(Rig.problems(open())).isEmpty();

    freed.complete(Unit.UNIT);
    long t = rig.write(7).t();
    world.runFor(Duration.ofSeconds(10));
    assertThat(open().catalog().log().lastT()).isGreaterThanOrEqualTo(indexedT);
    assertThat(open().lastT()).isEqualTo(t);
    assertThat(Rig.problems(open())).isEmpty();
    assertThat(store.list(BackupManifest.FOLDER)).hasSizeLessThan(7);
  }

  @Test
  void aStoreIsWaitedForOnceItHasAnswered() {
    backUp(store);
    long t = open().lastT();
    // Each call has a step before its answer and one after.
    int[] steps = {0};
    store.trouble =
        _ -> {
          if (++steps[0] % 3 == 0) {
            throw new VarveException(ErrorCode.UNAVAILABLE, "slow down");
          }
        };
    assertThat(BackupSource.of(rig.admin, store).lastT()).isEqualTo(t);
    steps[0] = 2;
    assertThatThrownBy(() -> BackupSource.of(rig.admin, store)).hasMessage("slow down");
  }

  @Test
  void shippingWaitsNeitherForOldManifestsToBeReadNorForThemToBeDeleted() {
    for (int i = 0; i < 12; i++) {
      rig.write(40);
      backUp(store);
    }
    List<String> old = store.list(BackupManifest.FOLDER).subList(0, 6);
    Set<String> slowed = new HashSet<>();
    store.trouble =
        what -> {
          if (old.stream().anyMatch(what::endsWith) && slowed.add(what)) {
            rig.admin.await(rig.admin.delay(Duration.ofSeconds(2)));
          }
        };
    rig.outlastGrace();
    follow(store);
    for (int i = 0; i < 20; i++) {
      long t = rig.write(3).t();
      world.runFor(Duration.ofSeconds(3));
      assertThat(open().lastT()).isEqualTo(t);
    }
    assertThat(slowed).hasSize(2 * old.size());
    assertThat(Rig.problems(open())).isEmpty();
  }

  @Test
  void followingOutlastsRefusalsLostRepliesAndRestartsOfTheCluster() {
    CompletableFuture<VarveException> ended = follow(store);
    world.runFor(Duration.ofSeconds(5));
    fail(1);
    world.runFor(Duration.ofSeconds(40));
    assertThat(lagSeconds()).isGreaterThan(39);
    assertThat(rig.admin.metrics().troubles()).singleElement().asString().contains("not within");
    long t = 0;
    for (int round = 0; round < 15; round++) {
      fail(0.03);
      t = rig.write(10).t();
      if (round % 5 == 0) {
        rig.stop(Role.STORAGE, Role.TRANSACTOR);
        rig.start(Role.STORAGE, Role.TRANSACTOR);
      }
      world.runFor(Duration.ofSeconds(10));
      assertThat(Rig.problems(open())).isEmpty();
    }
    fail(0);
    world.runFor(Duration.ofSeconds(5));
    assertThat(open().lastT()).isEqualTo(t);
    assertThat(rig.admin.metrics().troubles()).isEmpty();
    assertThat(ended).isNotDone();

    backUp(new MemoryStore(rig.admin, files));
    assertThat(world.await(ended).code()).isEqualTo(ErrorCode.FENCED);
  }

  @Test
  void anotherDatabaseOfTheSameClusterFileTakesNothingOver() {
    backUp(store);
    Set<String> before = Set.copyOf(files.keySet());
    DatabaseInfo twin = new DatabaseInfo(rig.cluster.database()).drawn(world.random());
    assertThatThrownBy(() -> new ManifestWriter(rig.running(), store, twin))
        .hasMessageContaining("use another");
    assertThat(files).containsOnlyKeys(before);
  }

  @Test
  void aManifestFromTheFutureHoldsUpNoOthers() throws IOException {
    backUp(store);
    rig.write(80);
    rig.settle();
    rig.admin.jumpClock(Duration.ofDays(365));
    Backup.run(rig.stopped(_ -> {}), store, _ -> {});
    rig.admin.jumpClock(Duration.ofDays(-365));
    backUp(store);
    rig.outlastGrace();
    int segments = backUp(store).segments();
    assertThat(store.list(BackupPieces.FOLDER)).hasSize(segments);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSlowClockHidesNoLag(boolean everywhere) {
    if (everywhere) {
      rig.jumpClocks(Duration.ofHours(-1));
    } else {
      rig.admin.jumpClock(Duration.ofHours(-1));
    }
    follow(store);
    world.runFor(Duration.ofSeconds(5));
    // While the log's dates stand still, it can overstate the lag by ten seconds.
    assertThat(lagSeconds()).isLessThan(everywhere ? 13 : 3);
    fail(1);
    world.runFor(Duration.ofSeconds(40));
    assertThat(lagSeconds()).isBetween(39.0, 43.0);
    assertThat(rig.admin.metrics().troubles()).singleElement().asString().contains("not within");
  }

  @Test
  void followingBeginsOnceTheClusterAndTheStoreAreBack() {
    rig.stop(Role.STORAGE);
    fail(1);
    CompletableFuture<VarveException> ended = follow(store);
    world.runFor(Duration.ofSeconds(30));
    rig.start(Role.STORAGE);
    world.runFor(Duration.ofSeconds(10));
    fail(0);
    world.runFor(Duration.ofSeconds(10));
    assertThat(open().lastT()).isEqualTo(41);

    backUp(new MemoryStore(rig.admin, files));
    assertThat(Backup.wasTakenOver(world.await(ended))).isTrue();
  }

  @Test
  void aKeyThatWasRefusedSecondsAgoStaysRefusedAfterARestore() {
    follow(store);
    world.runFor(Duration.ofSeconds(5));
    assertThat(BackupTest.sendEach(rig, 3, 0)).allMatch(told -> told.contains("made/later"));
    rig.peer().transact("[{:db/ident :made/later}]");
    world.runFor(Duration.ofSeconds(10));
    assertThat(open().refusalTables().stream().mapToLong(KeyTable::keys).sum()).isEqualTo(3);

    Rig child = new Rig(world, "child-");
    Restore.checked(RestorePoint.latest(open()), _ -> {})
        .into(child.admin, child.cluster, true, _ -> {});
    child.start(Role.TRANSACTOR, Role.INDEXER);
    assertThat(BackupTest.sendEach(child, 3, 0)).allMatch(told -> told.contains("refused before"));
  }

  @Test
  void anEncryptedBackupOpensOnlyWithItsKeyAndShowsEveryChange() {
    byte[] key = new byte[EncryptedStore.KEY_BYTES];
    ObjectStore wrong = new EncryptedStore(store, key.clone(), world.random());
    world.random().nextBytes(key);
    ObjectStore right = new EncryptedStore(store, key, world.random());
    backUp(right);
    assertThat(files.values()).allMatch(EncryptedStore::isEncrypted);
    assertThatThrownBy(() -> backUp(store)).hasMessageContaining("give its --encryption-key");
    assertThatThrownBy(() -> backUp(wrong)).hasMessageContaining("another key");
    assertThat(Rig.problems(BackupSource.of(rig.admin, right))).isEmpty();

    String name = files.lastKey();
    byte[] file = files.lastEntry().getValue();
    assertThat(new String(file, StandardCharsets.ISO_8859_1)).doesNotContain("VSEG");
    for (int at = 0; at < 60; at++) {
      file[at] ^= 1;
      assertThatThrownBy(() -> right.get(name)).hasMessageStartingWith(name + " is damaged");
      file[at] ^= 1;
    }
    files.put(name, files.firstEntry().getValue());
    assertThatThrownBy(() -> right.get(name)).hasMessageStartingWith(name + " is damaged");

    files.clear();
    backUp(store);
    assertThatThrownBy(() -> backUp(right)).hasMessageContaining("is not encrypted");
  }

  private void fail(double chance) {
    store.trouble =
        _ -> {
          if (world.random().nextDouble() < chance) {
            throw new VarveException(ErrorCode.UNAVAILABLE, "slow down");
          }
        };
  }

  private double lagSeconds() {
    return rig.admin.metrics().values().getOrDefault("backup_lag_seconds", Double.NaN);
  }

  private CompletableFuture<VarveException> follow(ObjectStore target) {
    return rig.admin.spawn(() -> new ContinuousBackup(rig.running(), _ -> {}).follow(target));
  }

  private Backup.Result backUp(ObjectStore target) {
    return Backup.run(rig.running(), target, _ -> {});
  }

  private BackupSource open() {
    return BackupSource.of(rig.admin, new MemoryStore(rig.admin, files));
  }
}

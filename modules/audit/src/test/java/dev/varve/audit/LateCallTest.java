package dev.varve.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.audit.backup.Backup;
import dev.varve.audit.restore.RestorePoint;
import dev.varve.audit.source.AccessCopies;
import dev.varve.audit.source.BackedUpAccess;
import dev.varve.audit.source.BackupPieces;
import dev.varve.audit.source.BackupSource;
import dev.varve.audit.store.MemoryStore;
import dev.varve.audit.store.ObjectStore;
import dev.varve.index.log.StretchWriter;
import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import dev.varve.storage.access.AccessList;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each call that a backup makes to its store is held up, while another backup takes over. */
class LateCallTest {
  /** So small that a few transactions make a stretch of several parts. */
  private static final StretchWriter.Sizes TINY = new StretchWriter.Sizes(100, 300);

  private final NavigableMap<String, byte[]> files = new TreeMap<>();
  private int fenced;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noFileChangesAndAllThatWasShippedCanBeRestored(boolean sealsAndRevokes) {
    int calls = 0;
    while (stallsAfter(calls, sealsAndRevokes)) {
      calls++;
    }
    assertThat(fenced).isGreaterThan(20);
  }

  /** Returns false if a backup makes fewer calls. */
  private boolean stallsAfter(int calls, boolean sealsAndRevokes) {
    Rig rig = Rig.withClaims(3, 4);
    rig.stop(Role.INDEXER);
    files.clear();
    MemoryStore store = new MemoryStore(rig.admin, files);
    List<String> revoked = new ArrayList<>();
    Runnable revocation = sealsAndRevokes ? () -> revokeOneMore(rig, revoked) : () -> {};
    revocation.run();
    Backup.run(rig.running(), store, _ -> {});
    rig.write(4);
    revocation.run();
    if (sealsAndRevokes) {
      rig.start(Role.INDEXER);
      rig.settle();
      rig.stop(Role.INDEXER);
      assertThat(rig.catalog().log().lastT()).isEqualTo(9);
    }
    CompletableFuture<String> stalled = new CompletableFuture<>();
    CompletableFuture<Unit> woken = new CompletableFuture<>();
    AtomicInteger left = new AtomicInteger(calls);
    MemoryStore slow = new MemoryStore(rig.admin, files);
    slow.trouble =
        what -> {
          if (left.getAndDecrement() == 0) {
            stalled.complete(what);
            rig.admin.await(woken);
          }
        };
    CompletableFuture<String> old =
        rig.admin.spawn(() -> shipAndUpdate(rig, slow)).handle((_, e) -> String.valueOf(e));
    rig.world.await(CompletableFuture.anyOf(stalled, old));
    if (old.isDone()) {
      return false;
    }
    Backup successor = new Backup(rig.running(), store, TINY, null);
    long t = 0;
    for (int transactions : List.of(3, 1, 1, 1)) {
      t = rig.write(transactions).t();
      revocation.run();
      successor.shipLog();
    }
    woken.complete(Unit.UNIT);
    String outcome = rig.world.await(old);
    String when = "stalled at " + stalled.resultNow();
    assertThat(outcome).as(when).matches("null|.*another backup has begun.*");
    fenced += outcome.equals("null") ? 0 : 1;
    assertThat(slow.changed).as(when).isEmpty();
    assertThat(store.changed).as(when).isEmpty();
    assertThat(BackupSource.of(rig.admin, store).contents.log().stretches())
        .anyMatch(stretch -> stretch.parts() > 1);
    assertThat(Rig.problems(BackupSource.of(rig.admin, store))).as(when).isEmpty();
    assertThat(BackupSource.of(rig.admin, store).contents.end().t()).as(when).isEqualTo(t);

    files.remove(Objects.requireNonNull(files.lowerKey(BackupPieces.FOLDER)));
    assertThat(BackupSource.of(rig.admin, store).contents.end().t())
        .as("%s, and a manifest is lost", when)
        .isEqualTo(t);
    RestorePoint point = RestorePoint.latest(BackupSource.of(rig.admin, store));
    assertThat(Rig.restored(rig.world, point, "child-").peer().db().t()).as(when).isEqualTo(t);
    assertThat(
            AccessCopies.in(store, rig.cluster.database(), null)
                .with(BackedUpAccess.NONE)
                .list()
                .revokedTokens())
        .as(when)
        .containsExactlyInAnyOrderElementsOf(revoked);
    return true;
  }

  private static void revokeOneMore(Rig rig, List<String> revoked) {
    revoked.add("leaked read " + revoked.size());
    byte[] list = new AccessList(List.of(), revoked, List.of()).encode();
    assertThat(
            rig.world.await(
                rig.quorum.refs().compareAndSet(AccessList.REF, revoked.size() - 1, list)))
        .isTrue();
  }

  private static Backup.Result shipAndUpdate(Rig rig, ObjectStore target) {
    Backup backup = new Backup(rig.running(), target, TINY, null);
    backup.shipLog();
    return backup.update(_ -> {});
  }
}

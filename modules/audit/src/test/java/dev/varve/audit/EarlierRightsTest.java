package dev.varve.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Connection;
import dev.varve.audit.backup.Backup;
import dev.varve.audit.restore.Restore;
import dev.varve.audit.restore.RestorePoint;
import dev.varve.audit.source.BackupPieces;
import dev.varve.audit.source.BackupSource;
import dev.varve.audit.store.FolderStore;
import dev.varve.audit.store.MemoryStore;
import dev.varve.audit.store.ObjectStore;
import dev.varve.index.log.Stretch;
import dev.varve.model.Viewer;
import dev.varve.model.text.Edn;
import dev.varve.runtime.Role;
import dev.varve.segments.SegmentFolder;
import dev.varve.storage.access.AccessList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A restore to an earlier moment knows which changes of rights it undoes. */
class EarlierRightsTest {
  private static final String POLICY = "[[:db/setPolicy [{:group \"auditors\" :read [\"%s\"]}]]]";
  private static final String MARK = "[[:db/%s [:claim/number \"C-%2$d\"] :claim/reserve %2$d]]";

  private final Rig rig = Rig.withClaims(3, 5);

  @Test
  void itGivesTheOperationsThatHideTheSameAgain() {
    Connection peer = rig.peer();
    peer.transact("[[:db/enableRights]]");
    long open = peer.transact(POLICY.formatted("*")).t();
    peer.transact(MARK.formatted("withhold", 2));
    long hidden = peer.transact(POLICY.formatted("claim/*")).t();
    peer.transact(MARK.formatted("withhold", 3));
    peer.transact(MARK.formatted("release", 3));
    ObjectStore store = new FolderStore(rig.admin.disk());
    Backup.run(rig.running(), store, _ -> {});
    BackupSource backup = BackupSource.of(rig.admin, store);

    assertThat(undone(RestorePoint.latest(backup))).isEmpty();
    assertThat(undone(RestorePoint.asOf(backup, hidden))).isEmpty();
    assertThat(undone(RestorePoint.asOf(backup, hidden - 1))).hasSize(1);
    assertThat(undone(RestorePoint.asOf(backup, 3))).hasSize(2);

    RestorePoint point = RestorePoint.asOf(backup, open);
    Connection child = Rig.restored(rig.world, point, "child-").peer();
    assertThat(seenByAuditors(child)).isNotEqualTo(seenByAuditors(peer));
    child.transact("[" + String.join(" ", undone(point)) + "]");
    assertThat(seenByAuditors(child)).isEqualTo(seenByAuditors(peer));
  }

  @Test
  void itNamesAWithheldValueThatIsOneOfSeveral() {
    Connection peer = rig.peer();
    peer.transact("[[:db/enableRights]]");
    peer.transact(POLICY.formatted("*"));
    Map<String, String> values =
        new TreeMap<>(
            Map.of(
                "string", "\"b\\\"\" \"a\" \"c\"",
                "bigdec", "2.50M 1M 3M",
                "bytes", "\"Ag==\" \"AQ==\"",
                "uri", "\"urn:b\" \"urn:a\"",
                "date", "\"2002-01-01\" \"2001-01-01\"",
                "instant", "\"2002-01-01T00:00:00.000001Z\" \"2001-01-01T00:00:00Z\""));
    List<String> marks = new ArrayList<>();
    values.forEach((type, all) -> {
      peer.transact(
          "[{:db/ident :claim/%1$s :db/valueType \"%1$s\" :db/cardinality :db.cardinality/many}]"
              .formatted(type));
      long t = peer.transact("[{:claim/number \"C-2\" :claim/%s [%s]}]".formatted(type, all)).t();
      marks.add(
          "[:db/withhold [:claim/number \"C-2\"] :claim/%s %d %s]"
              .formatted(type, t, all.substring(0, all.indexOf(' '))));
    });
    long t = peer.transact("[" + String.join(" ", marks) + "]").t();
    RestorePoint point = RestorePoint.asOf(backUp(new TreeMap<>()), t - 1);

    Connection child = Rig.restored(rig.world, point, "child-").peer();
    child.transact("[" + String.join(" ", undone(point)) + "]");
    assertThat(Edn.print(seenByAuditors(child))).isEqualTo(Edn.print(seenByAuditors(peer)));
  }

  @Test
  void itSaysWhatTheOperationsNeedThatCameLater() {
    long t = rig.peer().transact("[[:db/enableRights]]").t();
    rig.peer()
        .transact(
            "[{:db/ident :claim/late :db/valueType \"long\" :db/cardinality \"one\"} {:db/ident :claim/la}]");
    rig.peer().transact(POLICY.formatted("claim/late"));
    BackupSource backup = backUp(new TreeMap<>());

    assertThat(Restore.checked(RestorePoint.asOf(backup, t - 1), _ -> {}).stepsBeforeRights())
        .containsExactly("run \"varve rights enable\"", "define :claim/late");
    assertThat(Restore.checked(RestorePoint.asOf(backup, t + 1), _ -> {}).stepsBeforeRights())
        .isEmpty();
  }

  @Test
  void anAttributeThatWasRenamedLaterIsRenamedAgainAndNotDefined() {
    Connection peer = rig.peer();
    peer.transact("[[:db/enableRights]]");
    long t = peer.transact(POLICY.formatted("*")).t();
    peer.transact("[[:db/add :claim/reserve :db/ident :secret/reserve]]");
    peer.transact("[[:db/add :secret/reserve :db/ident :claim/held]]");
    peer.transact(
        "[[:db/setPolicy [{:group \"auditors\" :read [\"*\"] :except [\"claim/held\"]}]]]");
    RestorePoint point = RestorePoint.asOf(backUp(new TreeMap<>()), t);
    Restore restore = Restore.checked(point, _ -> {});
    assertThat(restore.stepsBeforeRights()).isEmpty();
    assertThat(restore.undoneRenames()).hasSize(2);

    Connection child = Rig.restored(rig.world, point, "child-").peer();
    restore.undoneRenames().forEach(child::transact);
    child.transact("[" + String.join(" ", restore.undoneRights()) + "]");
    assertThat(seenByAuditors(child)).isEqualTo(seenByAuditors(peer));
  }

  @Test
  void aRenameCountsOnlyUnderAPolicy() {
    long t = rig.peer().transact("[[:db/enableRights]]").t();
    rig.peer().transact("[[:db/add :claim/reserve :db/ident :secret/reserve]]");
    RestorePoint point = RestorePoint.asOf(backUp(new TreeMap<>()), t);
    assertThat(Restore.checked(point, _ -> {}).undoneRenames()).isEmpty();
  }

  /** A cluster's access list shows whether it has rights. An embedded database has no list. */
  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true"})
  void logThatCannotBeReadMayHaveEnabledRights(boolean hasList, boolean enabled) {
    rig.stop(Role.INDEXER);
    NavigableMap<String, byte[]> files = new TreeMap<>();
    long t = backUp(files).lastT();
    List<String> lines = enabled ? List.of(AccessList.RIGHTS_REQUIRED) : List.of();
    if (hasList) {
      byte[] list = new AccessList(lines, List.of(), List.of()).encode();
      rig.world.await(rig.quorum.refs().compareAndSet(AccessList.REF, 0, list));
    }
    rig.peer().transact(enabled ? "[[:db/enableRights]]" : "[]");
    ObjectStore store = new MemoryStore(rig.admin, files);
    new Backup(rig.running(), store).shipLog();
    Stretch last = BackupSource.of(rig.admin, store).contents.log().stretches().getLast();
    store.delete(BackupPieces.FOLDER + "/" + SegmentFolder.fileName(last.segments().getFirst()));

    BackupSource part = BackupSource.of(rig.admin, store).soundPart();
    assertThat(Restore.checked(RestorePoint.asOf(part, t), _ -> {}).mayUndoMoreRights())
        .isEqualTo(enabled);
  }

  private BackupSource backUp(NavigableMap<String, byte[]> files) {
    ObjectStore store = new MemoryStore(rig.admin, files);
    Backup.run(rig.running(), store, _ -> {});
    return BackupSource.of(rig.admin, store);
  }

  private static List<String> undone(RestorePoint point) {
    return Restore.checked(point, _ -> {}).undoneRights();
  }

  private static @Nullable Object seenByAuditors(Connection peer) {
    return peer.as(Viewer.of("abe", "auditors")).db().pull("[*]", Rig.claim(2));
  }
}

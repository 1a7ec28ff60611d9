package dev.varve.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Connection;
import dev.varve.model.Viewer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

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

  private static List<String> undone(RestorePoint point) {
    return Restore.checked(point, _ -> {}).undoneRights();
  }

  private static @Nullable Object seenByAuditors(Connection peer) {
    return peer.as(Viewer.of("abe", "auditors")).db().pull("[*]", Rig.claim(2));
  }
}

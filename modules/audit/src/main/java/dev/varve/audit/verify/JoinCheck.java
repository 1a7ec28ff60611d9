package dev.varve.audit.verify;

import dev.varve.audit.source.BackupSource;
import dev.varve.audit.source.StoredSnapshot;
import dev.varve.db.Db;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.IdRanges;
import dev.varve.model.Ids;
import dev.varve.model.Position;
import dev.varve.model.Scan;
import dev.varve.model.Values;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Looks for signs that a backup's newest transactions are of another history than its indexes.
 * Release 0.7.0 and earlier could put a recovered log after one that the recovery gave up. The
 * backup's tree was made from both, so only their facts can show it.
 */
public final class JoinCheck {
  /** The histories differ most just after they meet, and each of these costs a read. */
  private static final int MOST_FIELDS = 10_000;

  private record Field(long e, int a) {}

  private final Db indexed;
  private final List<DatabaseInfo.Fork> forks;
  private final Set<Field> changed = new HashSet<>();
  private long lastFamily;

  /** The transaction that began that family, or 0 if the indexes have it. */
  private long begunT;

  private @Nullable String sign;

  private JoinCheck(StoredSnapshot indexed) {
    this.indexed = indexed.db();
    this.forks = indexed.info().forks();
    this.lastFamily = this.indexed.nextFamily() - 1;
  }

  /** Describes the first sign in a backup that is otherwise sound. Blocks. */
  public static Optional<String> find(BackupSource backup) {
    JoinCheck check = new JoinCheck(StoredSnapshot.upTo(backup, Position.start(false)));
    long indexedT = check.indexed.t();
    backup.stored.replay(indexedT, backup.lastT(), check::see);
    return Optional.ofNullable(check.sign)
        .map(sign ->
            ("the backup seems to join two histories, and may lack acknowledged transactions: %s."
                    + " Back the cluster up to a new place. Failing that, a restore with --as-of %d takes only what is indexed. --as-of %d takes all, which is right if this is a salvage that only forgot a recovery")
                .formatted(sign, indexedT, backup.lastT()));
  }

  private void see(Frame frame) {
    Set<Field> own = new HashSet<>();
    for (Frame.Cursor at = frame.cursor(); sign == null && at.next(); ) {
      long family = Ids.isOrdinary(at.e()) ? Ids.family(at.e()) : 0;
      if (family > lastFamily) {
        if (IdRanges.isSkip(lastFamily, family) && !hasForkedSinceLastFamily(frame.t())) {
          sign =
              "transaction %d has ids that follow a recovery, and none is recorded before it"
                  .formatted(frame.t());
        }
        lastFamily = family;
        begunT = frame.t();
      }
      Field field = new Field(at.e(), at.a());
      if (changed.size() + own.size() < MOST_FIELDS && !changed.contains(field)) {
        own.add(field);
        if (!at.added() && !wasIndexed(at.datom())) {
          sign =
              "transaction %d retracts a fact that entity %d did not have"
                  .formatted(frame.t(), at.e());
        }
      }
    }
    changed.addAll(own);
  }

  private boolean wasIndexed(Datom datom) {
    return indexed.facts(datom.e(), datom.a()).stream()
        .anyMatch(held -> Values.compare(held.v(), datom.v()) == 0);
  }

  private boolean hasForkedSinceLastFamily(long beforeT) {
    return forks.stream()
        .mapToLong(DatabaseInfo.Fork::t)
        .filter(forkT -> forkT < beforeT)
        .anyMatch(forkT -> begunT > 0 ? forkT >= begunT : hadLastFamily(forkT));
  }

  private boolean hadLastFamily(long t) {
    if (lastFamily == 0 || t >= indexed.t()) {
      return true;
    }
    return indexed.asOf(t).history(Scan.family(lastFamily), 0).hasNext();
  }
}

package dev.varve.audit.restore;

import dev.varve.audit.source.BackupSource;
import dev.varve.audit.source.CatalogPrefix;
import dev.varve.index.log.Stretch;
import dev.varve.index.log.StretchWriter;
import dev.varve.index.root.Catalog;
import dev.varve.index.run.RunRef;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.Instants;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
import java.time.Instant;
import java.util.List;

/** A backup, and the moment of its history at which a restore ends. Its methods block. */
public final class RestorePoint {
  final BackupSource backup;
  public final Position end;

  /** Whether an operator chose this end, and so has accepted what the backup lacks. */
  final boolean isNamed;

  private RestorePoint(BackupSource backup, Position end, boolean isNamed) {
    this.backup = backup;
    this.end = end;
    this.isNamed = isNamed;
  }

  /**
   * Ends where the backup does, and fails if that is known to be too early or to lack something.
   */
  public static RestorePoint latest(BackupSource backup) {
    List<String> losses = backup.losses();
    if (!losses.isEmpty()) {
      throw VarveException.corrupt(
          "%s. Nothing was restored. Get the lost files back, or accept that end with --as-of %d"
              .formatted(String.join(". Also, ", losses), backup.lastT()));
    }
    return new RestorePoint(backup, backup.acknowledged(), false);
  }

  /** Ends with a transaction. */
  public static RestorePoint asOf(BackupSource backup, long t) {
    if (t > backup.lastT()) {
      throw VarveException.invalid("the backup ends at t = " + backup.lastT() + ", before " + t);
    }
    Position last = backup.acknowledged();
    if (t == last.t()) {
      return new RestorePoint(backup, last, true);
    }
    // Every date before the next transaction keeps its answer, unless an import may go on in them.
    return new RestorePoint(
        backup,
        last.live()
            ? new Position(t, instantOf(backup, t + 1) - 1, true)
            : CatalogPrefix.positionAt(t, backup),
        true);
  }

  /** Ends with the last transaction at or before a date. */
  public static RestorePoint asOf(BackupSource backup, Instant date) {
    long micros = Instants.toMicros(date);
    long settledMicros = backup.acknowledged().settledMicros();
    if (micros > settledMicros) {
      throw VarveException.invalid(
          backup.lastT() == 0
              ? "the backup has no transactions"
              : "the backup ends at %s, before %s"
                  .formatted(
                      Instants.format(Instants.ofMicros(settledMicros)), Instants.format(date)));
    }
    long t = 0;
    for (long high = backup.lastT(); t < high; ) {
      long middle = (t + high + 1) >>> 1;
      if (instantOf(backup, middle) <= micros) {
        t = middle;
      } else {
        high = middle - 1;
      }
    }
    return asOf(backup, t);
  }

  private static long instantOf(BackupSource backup, long t) {
    return backup.host.await(backup.stored.log(t - 1, 1)).frames().getFirst().instantMicros();
  }

  /** Returns text that tells this from any other that an interrupted restore could go on with. */
  public String fingerprint() {
    return backup.fingerprint() + (end.t() >= backup.contents.end().t() ? "" : "-" + end.t());
  }

  /**
   * Returns the backup's identity, for a log that ends here. A transaction among the dates that an
   * earlier fork lost shows that an import went on past them. If that is cut off, the fork must
   * lose none itself: the new one loses all from there on.
   */
  DatabaseInfo parent() {
    DatabaseInfo cut = backup.catalog().root().database().upTo(end);
    long nextMicros = end.t() < backup.lastT() ? instantOf(backup, end.t() + 1) : Long.MAX_VALUE;
    return new DatabaseInfo(
        cut.id(),
        cut.lineage().stream()
            .map(fork ->
                nextMicros > fork.restoredMicros()
                    ? fork
                    : new DatabaseInfo.Fork(
                        fork.parent(), fork.t(), fork.settledMicros(), fork.settledMicros()))
            .toList());
  }

  /** Returns the runs that end in time. The new cluster indexes the rest again. */
  List<RunRef> runs() {
    return backup.catalog().root().runs().stream().filter(run -> run.lastT() <= end.t()).toList();
  }

  /** Returns the stretches that end within those runs. */
  List<Stretch> stretches() {
    long indexedT = indexedT();
    return backup.catalog().log().stretches().stream().filter(s -> s.lastT() <= indexedT).toList();
  }

  private long indexedT() {
    List<RunRef> runs = runs();
    return runs.isEmpty() ? 0 : runs.getLast().lastT();
  }

  /** Returns a catalog of those runs and stretches, and hands over any segments that it makes. */
  Catalog catalog(StretchWriter.Output output) {
    return CatalogPrefix.upTo(indexedT(), backup.catalog(), backup, output);
  }
}

package dev.varve.audit;

import dev.varve.index.log.SealedLog;
import dev.varve.index.log.SealedReader;
import dev.varve.index.log.Stretch;
import dev.varve.index.log.StretchWriter;
import dev.varve.index.root.Catalog;
import dev.varve.index.root.Root;
import dev.varve.index.run.RunRef;
import dev.varve.index.run.write.RunWriter;
import dev.varve.model.Instants;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
import dev.varve.model.merkle.Frontier;
import dev.varve.storage.SegmentId;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** A backup, and the moment of its history at which a restore ends. Its methods block. */
public final class RestorePoint {
  final BackupSource backup;
  final Position end;

  private RestorePoint(BackupSource backup, Position end) {
    this.backup = backup;
    this.end = end;
  }

  /** Ends where the backup does. */
  public static RestorePoint latest(BackupSource backup) {
    return new RestorePoint(backup, backup.acknowledged());
  }

  /** Ends with a transaction. */
  public static RestorePoint asOf(BackupSource backup, long t) {
    if (t > backup.lastT()) {
      throw VarveException.invalid("the backup ends at t = " + backup.lastT() + ", before " + t);
    }
    // Every date before the next transaction keeps its answer.
    return t == backup.lastT() ? latest(backup) : at(backup, t, instantOf(backup, t + 1) - 1);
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

  private static RestorePoint at(BackupSource backup, long t, long settledMicros) {
    return new RestorePoint(backup, new Position(t, settledMicros, backup.acknowledged().live()));
  }

  private static long instantOf(BackupSource backup, long t) {
    return backup.host.await(backup.stored.log(t - 1, 1)).frames().getFirst().instantMicros();
  }

  /** Returns text that tells this from any other that an interrupted restore could go on with. */
  public String fingerprint() {
    return backup.fingerprint() + (end.t() == backup.lastT() ? "" : "-" + end.t());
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

  /**
   * Returns a catalog of those runs and stretches. If the runs end within a stretch, it writes the
   * first part of that one anew.
   */
  Catalog catalog(StretchWriter.Output output) {
    Catalog whole = backup.catalog();
    long indexedT = indexedT();
    if (indexedT == whole.log().lastT()) {
      return whole;
    }
    // No job of the backup has this epoch, and the new cluster's indexers begin above it.
    Catalog.Lease lease = whole.takenBy(whole.lease().holder(), 0).lease();
    List<Stretch> stretches = new ArrayList<>(stretches());
    Stretch split = whole.log().stretches().get(stretches.size());
    Frontier tree = new SealedReader(backup.host, backup.segments).treeBefore(split);
    if (split.afterT() < indexedT) {
      StretchWriter out =
          new StretchWriter(
              backup.host,
              output,
              StretchWriter.Sizes.defaults(),
              RunWriter.Throttle.NONE,
              new SegmentId.Job(lease.epoch(), 1),
              tree);
      backup.stored.replay(split.afterT(), indexedT, out::add);
      stretches.add(out.finish());
      tree = out.tree();
    }
    boolean live = indexedT >= whole.liveT();
    Position indexed =
        indexedT == 0
            ? Position.start(live)
            : new Position(indexedT, instantOf(backup, indexedT), live);
    return new Catalog(
        new Root(whole.root().database(), whole.root().version(), indexed, runs()),
        new SealedLog(stretches, tree),
        live ? whole.liveT() : Long.MAX_VALUE,
        lease,
        whole.tombstones());
  }
}

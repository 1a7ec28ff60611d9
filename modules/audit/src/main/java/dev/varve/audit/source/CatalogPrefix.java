package dev.varve.audit.source;

import dev.varve.index.log.LogBlock;
import dev.varve.index.log.SealedLog;
import dev.varve.index.log.SealedReader;
import dev.varve.index.log.Stretch;
import dev.varve.index.log.StretchWriter;
import dev.varve.index.root.Catalog;
import dev.varve.index.root.Root;
import dev.varve.index.run.RunRef;
import dev.varve.index.run.write.RunWriter;
import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.Position;
import dev.varve.model.merkle.Hash;
import dev.varve.storage.SegmentId;
import java.util.List;
import java.util.stream.Stream;

/** Cuts a catalog back to its first runs. Its methods block. */
public final class CatalogPrefix {
  private CatalogPrefix() {}

  /**
   * Returns a catalog of the runs up to one that ends at {@code indexedT}. If that is within a
   * stretch, it writes the first part of that one anew.
   */
  public static Catalog upTo(
      long indexedT, Catalog whole, DatabaseSource source, StretchWriter.Output output) {
    if (indexedT == whole.log().lastT()) {
      return whole;
    }
    // No job of the source has this epoch, and the new cluster's indexers begin above it.
    Catalog.Lease lease = whole.takenBy(whole.lease().holder(), 0).lease();
    SealedLog log = stretchesUpTo(indexedT, whole.log(), source);
    if (log.lastT() < indexedT) {
      StretchWriter out =
          new StretchWriter(
              source.host,
              output,
              StretchWriter.Sizes.defaults(),
              RunWriter.Throttle.NONE,
              new SegmentId.Job(lease.epoch(), jobNumber(log.lastT(), indexedT)),
              log.tree());
      source.stored.replay(log.lastT(), indexedT, out::add);
      log =
          new SealedLog(
              Stream.concat(log.stretches().stream(), Stream.of(out.finish())).toList(),
              out.tree());
    }
    boolean live = indexedT >= whole.liveT();
    Position indexed = Position.start(live).max(positionAt(indexedT, source));
    List<RunRef> runs =
        whole.root().runs().stream().filter(run -> run.lastT() <= indexedT).toList();
    return new Catalog(
        new Root(whole.root().database(), whole.root().version(), indexed, runs),
        log,
        live ? whole.liveT() : Long.MAX_VALUE,
        lease,
        whole.tombstones());
  }

  /**
   * Names a stretch by its transactions, since its store may have another cut, or the jobs of a
   * later indexer. The number is odd, as a stretch's must be, and beyond those of any indexer.
   */
  private static long jobNumber(long afterT, long lastT) {
    Hash range = Hash.of(new ByteWriter().writeLong(afterT).writeLong(lastT).toArray());
    return (new ByteReader(range.bytes()).readLong() >>> 3) | (1L << 61) | 1;
  }

  /** Returns the stretches that end at or before t, and reads no others. */
  static SealedLog stretchesUpTo(long t, SealedLog whole, DatabaseSource source) {
    List<Stretch> stretches = whole.stretches().stream().filter(s -> s.lastT() <= t).toList();
    if (stretches.isEmpty()) {
      return SealedLog.EMPTY;
    }
    if (stretches.size() == whole.stretches().size()) {
      return whole;
    }
    LogBlock last =
        new SealedReader(source.host, source.segments)
            .blockHolding(whole, stretches.getLast().lastT());
    return new SealedLog(stretches, last.before().plus(last.frames()));
  }

  /** Returns what a transaction alone shows of its position. */
  public static Position positionAt(long t, DatabaseSource source) {
    return t == 0
        ? Position.start(false)
        : LogChain.after(source.host.await(source.stored.log(t - 1, 1)).frames().getFirst());
  }
}

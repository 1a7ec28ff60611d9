package dev.varve.index.run.cache;

import dev.varve.index.run.RunRef;
import dev.varve.storage.SegmentId;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** The place of one segment in a {@link SegmentCache}, whether or not it has been copied. */
final class CachedSegment {
  /**
   * The segments of all runs that lie on the same keepers. A claim is in several of them, and its
   * round trip is saved only if all are here, so they are copied and dropped together.
   */
  static final class Shard {
    /** The reads since {@link #demand} was last brought up to date. */
    final DoubleAdder reads = new DoubleAdder();

    /** The same reads, counted whole however many shards each of them needed. */
    final LongAdder visits = new LongAdder();

    // For the copier's thread.
    final List<CachedSegment> segments = new ArrayList<>(1);
    double demand;
    double recentVisits;
    double worth;
  }

  final RunRef run;
  final SegmentId id;
  final Shard shard;
  volatile @Nullable SegmentCopy copy;

  /** A copy that a reader could not use, for the copier to drop. */
  volatile @Nullable SegmentCopy damaged;

  // For the copier's thread.
  /** A guess, until it has been copied. */
  long bytes;

  long notBeforeNs;

  CachedSegment(RunRef run, SegmentId id, Shard shard, long nowNs) {
    this.run = run;
    this.id = id;
    this.shard = shard;
    this.notBeforeNs = nowNs;
  }

  /** Returns the copy, unless there is none or it is damaged. */
  @Nullable SegmentCopy usable() {
    SegmentCopy held = copy;
    return held == null || held.equals(damaged) ? null : held;
  }

  String path() {
    return SegmentCopy.path(run, id);
  }
}

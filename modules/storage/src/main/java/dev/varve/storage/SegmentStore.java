package dev.varve.storage;

import dev.varve.runtime.Unit;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Segments, as the indexer uses them. It cannot check epochs, so names are never reused. */
public interface SegmentStore extends SegmentReader {
  /**
   * Stores a segment of a few MB on all its nodes. Completes once two have synced it, or the only
   * one. If there are zones, "two" means in two zones, here and below. Repair makes up the rest.
   * Storing the same blocks again is harmless. Fails with {@code UNAVAILABLE} if too few nodes take
   * it, and may fail with {@code GONE} if its job has been deleted.
   *
   * @param blocks in key order, numbered from 0
   */
  CompletableFuture<Unit> put(SegmentId id, List<Block> blocks);

  /**
   * Tells whether each of these segments has all its synced copies: three, or one on every node if
   * there are fewer. Another node may stand in for one that is down. While a whole zone is down,
   * two copies will do.
   */
  CompletableFuture<Boolean> fullyCopied(List<SegmentId> ids);

  /** Asks stand-ins to fetch these segments now, in place of the nodes that are down. */
  default void standInFor(List<SegmentId> ids) {}

  /**
   * Tells whether segments have two copies each, and must do with those: a keeper is down, and
   * another has used over half of its disk.
   */
  default CompletableFuture<Boolean> mustDoWithTwoCopies(List<SegmentId> ids) {
    return CompletableFuture.completedFuture(false);
  }

  /**
   * Has keepers read their copies of these segments, and tells whether two of each were sound, or
   * the only keeper's. The other calls count a copy as sound until something has met its damage.
   */
  default CompletableFuture<Boolean> checkCopies(List<SegmentId> ids) {
    return unseen(ids).thenApply(List::isEmpty);
  }

  /** Returns those of these segments of which no node that answers reports a sound copy. */
  CompletableFuture<List<SegmentId>> unseen(List<SegmentId> ids);

  /** Returns the jobs that have a segment on any node that answers. */
  CompletableFuture<List<SegmentId.Job>> jobs();

  /** As {@link #jobs}, but fails unless every node answers. */
  default CompletableFuture<List<SegmentId.Job>> everyJob() {
    return jobs();
  }

  /**
   * Deletes these jobs' segments from every node that answers. They must have been tombstoned. If
   * none answers this is {@code UNAVAILABLE}, though some may have deleted. Repeating is harmless.
   */
  CompletableFuture<Unit> delete(List<SegmentId.Job> jobs);
}

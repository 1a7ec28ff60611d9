package dev.varve.audit.source;

import dev.varve.index.log.LogBlock;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.DatabaseInfo.Fork;
import dev.varve.storage.Block;
import dev.varve.storage.SegmentId;
import dev.varve.storage.tail.Group;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * How much of the log that was written in each era of a cluster is a database's own. A recovery
 * gives up the transactions after its fork, and uses their numbers again.
 */
final class Descent {
  private record Step(long era, Fork fork) {}

  /** The recoveries in this cluster, oldest first. */
  private final List<Step> recoveries = new ArrayList<>();

  /** The latest era of any cluster that it was restored from. Jobs' epochs carry on from those. */
  private final long inheritedEra;

  /** A restore during a recovery inherits the epochs of an era that no lineage shows. */
  private final boolean isRestored;

  Descent(DatabaseInfo database) {
    DatabaseInfo at = database;
    for (; at.era() > 0; at = parentOf(at)) {
      recoveries.addFirst(new Step(at.era(), at.lineage().getLast()));
    }
    isRestored = !at.forks().isEmpty();
    long inherited = 0;
    for (; !at.lineage().isEmpty(); at = parentOf(at)) {
      inherited = Math.max(inherited, at.era());
    }
    inheritedEra = inherited;
  }

  private static DatabaseInfo parentOf(DatabaseInfo database) {
    List<Fork> lineage = database.lineage();
    return new DatabaseInfo(lineage.getLast().parent(), lineage.subList(0, lineage.size() - 1));
  }

  /** Returns where the database left the history of an earlier era. */
  Optional<Fork> forkAfter(long era) {
    return recoveries.stream().filter(step -> step.era > era).findFirst().map(Step::fork);
  }

  /** Returns the era in which a job ran, or 0 if its epoch does not show that. */
  long eraOf(SegmentId.Job job) {
    long era = latestEraOf(job);
    return era > inheritedEra ? era : 0;
  }

  /** Returns the latest era in which a job may have run. */
  static long latestEraOf(SegmentId.Job job) {
    return Group.eraAfter(job.epoch() / SegmentId.Job.EPOCHS_PER_RECOVERY);
  }

  /**
   * Returns the t after which a segment's log may have been given up. In a restored cluster a job
   * may not show its era, and only a date after those that a recovery lost shows that a transaction
   * came after that.
   */
  long sharedT(SegmentId.Job job, List<Block> blocks) {
    long latest = latestEraOf(job);
    return recoveries.stream()
        .filter(step -> step.era > latest || (isRestored && mayBeLost(blocks, step.fork)))
        .mapToLong(step -> step.fork.t())
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private static boolean mayBeLost(List<Block> blocks, Fork fork) {
    return blocks.stream()
        .filter(block -> LogChain.lastT(block) > fork.t() && !LogBlock.isDirectoryEntry(block))
        .limit(1)
        .flatMap(block -> LogBlock.decode(block).frames().stream())
        .anyMatch(frame -> frame.t() > fork.t() && frame.instantMicros() <= fork.restoredMicros());
  }
}

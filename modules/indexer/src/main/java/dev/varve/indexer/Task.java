package dev.varve.indexer;

import dev.varve.index.log.SealedLog;
import dev.varve.index.log.Stretch;
import dev.varve.index.run.RunRef;
import dev.varve.model.merkle.Frontier;
import dev.varve.storage.SegmentId;
import java.util.List;

/**
 * Work that any indexer can do. It writes segments under jobs that the active indexer has named,
 * and only that one publishes them.
 */
sealed interface Task {
  /** Names the task too. */
  SegmentId.Job job();

  /**
   * Indexes and seals the transactions between two trees.
   *
   * @param indexed runs whose schema those transactions leave as it is
   */
  record Flush(
      SegmentId.Job job,
      SegmentId.Job logJob,
      Frontier before,
      Frontier after,
      List<RunRef> indexed)
      implements Task {}

  /** Merges some of the runs of a root. */
  record MergeRuns(SegmentId.Job job, List<RunRef> neighbours, List<RunRef> indexed)
      implements Task {}

  record MergeStretches(SegmentId.Job job, List<Stretch> neighbours, SealedLog log)
      implements Task {}

  /** What a task wrote and checked. Both lists are empty while it is under way. */
  record Made(List<RunRef> runs, List<Stretch> stretches) {
    static final Made NOT_YET = new Made(List.of(), List.of());
  }
}

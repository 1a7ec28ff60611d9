package dev.varve.index.root;

import dev.varve.storage.SegmentId;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The jobs that may never be published: all those before one, except a few that were still running.
 * It stays small however many jobs have died, and never forgets one, so segments that a forgotten
 * indexer stores years late are collected too.
 */
public record Tombstones(SegmentId.Job before, List<SegmentId.Job> except) {
  static final Tombstones NONE = new Tombstones(new SegmentId.Job(0, 0), List.of());

  /** Orders jobs as they began. */
  public static final Comparator<SegmentId.Job> AGE =
      Comparator.comparingLong(SegmentId.Job::epoch).thenComparingLong(SegmentId.Job::number);

  boolean cover(SegmentId.Job job) {
    return AGE.compare(job, before) < 0 && !except.contains(job);
  }

  /** Returns tombstones that cover whatever these or the others do. */
  Tombstones plus(Tombstones others) {
    return new Tombstones(
        Collections.max(List.of(before, others.before), AGE),
        Stream.concat(except.stream(), others.except.stream())
            .distinct()
            .filter(job -> !cover(job) && !others.cover(job))
            .toList());
  }
}

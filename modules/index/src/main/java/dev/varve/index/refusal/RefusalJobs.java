package dev.varve.index.refusal;

import dev.varve.storage.SegmentId;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Names the segments of refusals. A job's number is random but for its last byte, which is twice
 * the base-2 logarithm of a {@link KeyTable}'s parts, or 254 for words of refusals that 0.6.0
 * stored. So a table can be read even if the list that had it is lost.
 */
public final class RefusalJobs {

  private RefusalJobs() {}

  public static boolean isKeyTable(SegmentId.Job job) {
    return job.holdsRefusals() && !job.holdsReplies();
  }

  public static SegmentId segment(SegmentId.Job job, int part) {
    return new SegmentId(job, part, (job.number() >>> 8) + part);
  }

  public static List<SegmentId> segments(SegmentId.Job job, int parts) {
    return IntStream.range(0, parts).mapToObj(part -> segment(job, part)).toList();
  }

  static SegmentId.Job draw(RandomGenerator random, int tag) {
    return new SegmentId.Job(SegmentId.Job.REFUSALS, ((random.nextLong() >>> 9) << 8) + 2L * tag);
  }

  static int tag(SegmentId.Job job) {
    return (int) (job.number() & 0xFF) / 2;
  }
}

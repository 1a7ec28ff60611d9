package dev.varve.index.log;

import dev.varve.storage.SegmentId;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The sealed transactions with t in ({@code afterT}, {@code lastT}].
 *
 * <p>Its blocks fill parts 0 to {@code parts - 1} of its job. If there are several, one more part
 * is their directory: its block i has the first and last keys of part i, and no other content.
 *
 * @param frameBytes the size of its frames before compression
 */
public record Stretch(SegmentId.Job job, long afterT, long lastT, long frameBytes, int parts) {
  /** Returns all its segments, the directory included. */
  public List<SegmentId> segments() {
    return IntStream.range(0, parts == 1 ? 1 : parts + 1).mapToObj(i -> part(job, i)).toList();
  }

  SegmentId directory() {
    return part(job, parts);
  }

  static SegmentId part(SegmentId.Job job, int part) {
    long shard = ((job.epoch() << 48) ^ (job.number() << 16) ^ part) * 0x9E3779B97F4A7C15L;
    return new SegmentId(job, part, shard >>> 1);
  }
}

package dev.varve.index.run.format;

import dev.varve.storage.SegmentId;

/**
 * An entry of a run's directory: consecutive blocks of one section in one segment. A large segment
 * is one extent. Its blocks tile its keys: each one's first key is that of its first row, and its
 * last key is the next one's first.
 */
public record Extent(
    int part, long shard, int firstBlock, int blocks, byte[] firstKey, byte[] lastKey, long rows) {
  public SegmentId segment(SegmentId.Job job) {
    return new SegmentId(job, part, shard);
  }

  public int lastBlock() {
    return firstBlock + blocks - 1;
  }

  public int section() {
    return firstKey[0];
  }
}

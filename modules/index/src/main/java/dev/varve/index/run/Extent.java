package dev.varve.index.run;

import dev.varve.storage.SegmentId;

/**
 * An entry of a run's directory: consecutive blocks of one section in one segment. A large segment
 * is one extent. Its blocks tile its keys: each one's first key is that of its first row, and its
 * last key is the next one's first.
 */
record Extent(
    int part, long shard, int firstBlock, int blocks, byte[] firstKey, byte[] lastKey, long rows) {
  SegmentId segment(SegmentId.Job job) {
    return new SegmentId(job, part, shard);
  }

  int lastBlock() {
    return firstBlock + blocks - 1;
  }

  int section() {
    return firstKey[0];
  }
}

package dev.varve.storage;

import java.util.List;

/**
 * Asks for the blocks of a segment that overlap a range of keys, both ends included.
 *
 * @param firstBlock blocks before this one are passed over, so that a long read can go on
 * @param maxBytes a soft limit on the reply: one block is returned whatever its size
 */
public record BlockRequest(
    SegmentId segment, byte[] fromKey, byte[] toKey, int firstBlock, int maxBytes) {
  /**
   * The blocks found, in order.
   *
   * @param more whether the limit left some out
   */
  public record Reply(List<Block> blocks, boolean more) {}
}

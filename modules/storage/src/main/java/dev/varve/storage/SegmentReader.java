package dev.varve.storage;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Reads segments, from whichever good copy answers first. Thread-safe. */
public interface SegmentReader {
  /** Long scans yield to short reads. */
  enum Priority {
    SHORT,
    SCAN
  }

  /**
   * Reads blocks, with one message to each node involved.
   *
   * @return a reply for each request, in order. Fails with {@code GONE} if a segment's job was
   *     deleted or no node at all has it, {@code CORRUPT} if every copy is damaged, and {@code
   *     UNAVAILABLE} if no copy could be reached for some seconds. Fails with {@code OVERLOADED} if
   *     too much is waiting already. A missing block is never an empty reply
   */
  CompletableFuture<List<BlockRequest.Reply>> read(List<BlockRequest> requests, Priority priority);

  /** Decides what to keep of the reply to a batch's request. Must not block. */
  interface ReplyFilter {
    BlockRequest.Reply keep(int request, BlockRequest.Reply reply);
  }

  /** Filters each reply as it lands, so that the batch need not hold them all. */
  default CompletableFuture<List<BlockRequest.Reply>> read(
      List<BlockRequest> requests, Priority priority, ReplyFilter filter) {
    return read(requests, priority)
        .thenApply(all ->
            IntStream.range(0, all.size()).mapToObj(i -> filter.keep(i, all.get(i))).toList());
  }
}

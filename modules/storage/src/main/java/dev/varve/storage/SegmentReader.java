package dev.varve.storage;

import java.util.List;
import java.util.concurrent.CompletableFuture;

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
}

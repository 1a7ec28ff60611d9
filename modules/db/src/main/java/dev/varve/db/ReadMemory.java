package dev.varve.db;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Metrics;
import java.util.concurrent.atomic.LongAdder;

/**
 * The heap that one database's reads in progress share, by estimate. Thread-safe.
 *
 * <p>A large read may grow only while all the others together hold little. So among several that do
 * not fit, the largest finishes and the rest are refused, however often they are sent again. A
 * little more is kept for middling reads and for small ones, which larger ones cannot crowd out.
 */
public final class ReadMemory {
  static final long SMALL_READ_BYTES = 1 << 20;

  final LongAdder shortReads = new LongAdder();

  /** Uses memory that no read in progress needs. */
  final ReadAhead readAhead;

  private final long readBytes;
  private final LongAdder refusals;
  private long takenBytes;

  public ReadMemory(long readBytes, Metrics metrics) {
    this.readBytes = readBytes;
    readAhead = new ReadAhead(readBytes / 4);
    refusals = metrics.counter("db_refused_reads", "Reads refused because others held the memory");
    metrics.gauge("db_read_bytes", "Heap held by reads in progress", () -> (double) takenBytes());
  }

  /** Raises a read's share. A read that is refused loses what it held, at once. */
  synchronized void grow(long heldBytes, long wantedBytes) {
    long othersBytes = takenBytes - heldBytes;
    takenBytes = othersBytes;
    if (wantedBytes > readBytes) {
      throw new VarveException(
          ErrorCode.TOO_LARGE,
          "this read needs over "
              + (readBytes >> 20)
              + " MiB of memory: ask for less, or in pages");
    }
    boolean fits =
        wantedBytes <= SMALL_READ_BYTES
            ? othersBytes + wantedBytes <= readBytes + readBytes / 3
            : othersBytes <= readBytes / 4
                || (wantedBytes <= readBytes / 10
                    && othersBytes + wantedBytes <= readBytes + readBytes / 6);
    if (!fits) {
      refusals.increment();
      throw new VarveException(
          ErrorCode.OVERLOADED,
          "other large reads hold "
              + (othersBytes >> 20)
              + " MiB of this peer's memory: try again");
    }
    takenBytes += wantedBytes;
    readAhead.shrinkTo(readBytes + readBytes / 3 - takenBytes);
  }

  synchronized void release(long heldBytes) {
    takenBytes -= heldBytes;
  }

  private synchronized long takenBytes() {
    return takenBytes;
  }
}

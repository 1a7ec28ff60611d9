package dev.varve.db.memory;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.HeapBudget;
import dev.varve.runtime.Host;
import dev.varve.runtime.Metrics;
import dev.varve.runtime.WeightedSemaphore;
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

  private static final String HELD = "reads";
  private static final String UNSENT = "unsent replies";

  final LongAdder shortReads = new LongAdder();

  /** Uses memory that no read in progress needs. */
  final ReadAhead readAhead;

  /** Has a limit of its own, as large as one read's. */
  final HeldHistories histories;

  public final WeightedSemaphore decoding = new WeightedSemaphore(2);
  public final WeightedSemaphore largeSteps = new WeightedSemaphore(2);

  private final long readBytes;
  private final LongAdder refusals;
  private final HeapBudget.Account heap;
  private long takenBytes;
  private long unsentBytes;

  public ReadMemory(long readBytes, Host host) {
    Metrics metrics = host.metrics();
    this.heap = host.heap();
    this.readBytes = readBytes;
    readAhead = new ReadAhead(readBytes / 4);
    histories = new HeldHistories(readBytes, heap);
    refusals = metrics.counter("db_refused_reads", "Reads refused because others held the memory");
    metrics.gauge(
        "db_read_bytes",
        "Heap held by reads in progress",
        () -> (double) (ownBytes() + histories.bytes()));
  }

  /** Opens a hold for a backend's own use, which must close it. */
  public Hold hold() {
    return new Hold(this, null);
  }

  /**
   * Raises a read's share. A read that is refused loses what it held, at once.
   *
   * @param besideBytes what the same read holds in another share
   */
  synchronized void grow(long heldBytes, long wantedBytes, long besideBytes) {
    long othersBytes = takenBytes - heldBytes - besideBytes;
    long allBytes = takenBytes - heldBytes + wantedBytes;
    if (wantedBytes > readBytes) {
      release(heldBytes);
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
      throw refuse(
          heldBytes,
          "other large reads hold " + (othersBytes >> 20) + " MiB of this peer's memory");
    }
    if (wantedBytes <= SMALL_READ_BYTES) {
      heap.hold(HELD, allBytes);
    } else if (!heap.tryHold(HELD, allBytes)) {
      throw refuse(
          heldBytes,
          "unindexed facts and other calls leave too little of this process's heap for this read");
    }
    takenBytes = allBytes;
    readAhead.shrinkTo(readBytes + readBytes / 3 - takenBytes);
  }

  synchronized void release(long heldBytes) {
    takenBytes -= heldBytes;
    heap.hold(HELD, takenBytes);
  }

  /** Unsent replies have a limit of their own, as large as one read's. One alone always fits it. */
  synchronized void addUnsent(long bytes) {
    if ((unsentBytes > 0 && unsentBytes + bytes > readBytes)
        || !heap.tryHold(UNSENT, unsentBytes + bytes)) {
      throw refusal("this peer has no room for another large reply");
    }
    unsentBytes += bytes;
  }

  synchronized void removeUnsent(long bytes) {
    unsentBytes -= bytes;
    heap.hold(UNSENT, unsentBytes);
  }

  private VarveException refuse(long heldBytes, String cause) {
    release(heldBytes);
    return refusal(cause);
  }

  VarveException refusal(String cause) {
    refusals.increment();
    return new VarveException(ErrorCode.OVERLOADED, cause + ": try again");
  }

  private synchronized long ownBytes() {
    return takenBytes + unsentBytes;
  }
}

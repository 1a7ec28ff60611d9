package dev.varve.db;

import dev.varve.db.changes.ReadAhead;
import dev.varve.db.novelty.Views;
import dev.varve.model.Datom;
import dev.varve.runtime.Hurry;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One read's share of the heap that all reads of a database draw on. For one thread. */
public final class Allowance implements AutoCloseable {
  /** A read may run this far ahead of its share, so that an ordinary one takes no lock. */
  private static final long STEP_BYTES = 64 << 10;

  private final ReadMemory memory;
  private final @Nullable Allowance whole;
  private long usedBytes;
  private long heldBytes;
  private boolean isLong;
  private @Nullable LongConsumer watcher;

  Allowance(ReadMemory memory) {
    this(memory, null);
  }

  private Allowance(ReadMemory memory, @Nullable Allowance whole) {
    this.memory = memory;
    this.whole = whole;
  }

  /**
   * Opens a share for what the read holds for a moment. It does not count towards the read's limit,
   * and what the read holds does not crowd it out.
   */
  public Allowance part() {
    Allowance part = new Allowance(memory, this);
    part.markLong();
    part.watch(_ -> take(0));
    return part;
  }

  /**
   * Counts heap that the read keeps until it ends, or gives it back as a negative number.
   *
   * @throws dev.varve.model.VarveException too large, if the read alone needs too much; overloaded,
   *     if others hold what it needs. The read must then end
   */
  public void take(long bytes) {
    if (watcher != null) {
      watcher.accept(bytes);
    }
    usedBytes += bytes;
    if (usedBytes > heldBytes + STEP_BYTES) {
      if (usedBytes > ReadMemory.SMALL_READ_BYTES) {
        Hurry.beforeSlowWork();
      }
      long before = heldBytes;
      heldBytes = 0;
      memory.grow(before, usedBytes, whole == null ? 0 : whole.heldBytes);
      heldBytes = usedBytes;
    }
  }

  /**
   * Tells a watcher of everything that is taken, and of 0 for each datom that a pinned value
   * streams. It may throw to end the read.
   */
  public void watch(LongConsumer newWatcher) {
    watcher = newWatcher;
  }

  /** Counts the reads that have ended, except those that called {@link #markLong}. */
  public long shortReads() {
    return memory.shortReads.sum();
  }

  public void markLong() {
    isLong = true;
  }

  public ReadAhead readAhead() {
    return memory.readAhead;
  }

  /** Counts a datom, with its value and its place in a list. */
  public void take(Datom datom) {
    take(Views.heapBytesOf(datom));
  }

  @Override
  public void close() {
    if (!isLong) {
      memory.shortReads.increment();
    }
    if (heldBytes > 0) {
      memory.release(heldBytes);
      heldBytes = 0;
    }
  }
}

package dev.varve.db.memory;

import dev.varve.db.history.HeapSize;
import dev.varve.model.Datom;
import dev.varve.runtime.NonBlockingAttempt;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One read's share of the heap that all reads of a database draw on. For one thread. */
public final class Allowance implements AutoCloseable {
  /** A read may run this far ahead of its share, so that an ordinary one takes no lock. */
  private static final long STEP_BYTES = 64 << 10;

  /** See {@link #scope}. */
  public interface Scope extends AutoCloseable {
    @Override
    void close();
  }

  private final ReadMemory memory;
  private final @Nullable Allowance whole;
  private final List<Hold> holds = new CopyOnWriteArrayList<>();
  private volatile @Nullable Hold ofScans;
  private long usedBytes;
  private long heldBytes;
  private boolean isLong;
  private @Nullable LongConsumer watcher;

  public Allowance(ReadMemory memory) {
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
    part.watch(unused -> take(0));
    return part;
  }

  /** Opens a count of fetched histories, which ends with this or with the innermost scope. */
  public Hold hold() {
    Hold hold = new Hold(memory, this);
    holds.add(hold);
    return hold;
  }

  /** Returns what counts the buffers of the read's largest scan, since none is ever closed. */
  public Hold ofScans() {
    Hold hold = Objects.requireNonNullElseGet(ofScans, () -> new Hold(memory, this));
    ofScans = hold;
    return hold;
  }

  long bytesBeside(Hold own) {
    Hold scans = ofScans;
    long bytes = scans == null || scans.equals(own) ? 0 : scans.bytes();
    for (Hold hold : holds) {
      bytes += hold.equals(own) ? 0 : hold.bytes();
    }
    return bytes;
  }

  /**
   * Starts a stretch of the read, at whose end it drops the values that it has pinned meanwhile.
   */
  public Scope scope() {
    int before = holds.size();
    return () -> keepHolds(before);
  }

  private void keepHolds(int count) {
    while (holds.size() > count) {
      holds.removeLast().close();
    }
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
        NonBlockingAttempt.beforeSlowWork();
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
    take(HeapSize.ofDatom(datom));
  }

  /**
   * Counts a reply in place of what the read has fetched. It takes no room from other reads, since
   * its client decides how long it lasts. It outlasts this, until the result is run.
   *
   * @throws dev.varve.model.VarveException overloaded, if other replies hold the room
   */
  public Runnable keepUntilSent(long bytes) {
    keepHolds(0);
    memory.addUnsent(bytes);
    AtomicLong kept = new AtomicLong(bytes);
    return () -> memory.removeUnsent(kept.getAndSet(0));
  }

  @Override
  public void close() {
    keepHolds(0);
    Hold scans = ofScans;
    if (scans != null) {
      scans.close();
    }
    if (!isLong) {
      memory.shortReads.increment();
    }
    if (heldBytes > 0) {
      memory.release(heldBytes);
      heldBytes = 0;
    }
  }
}

package dev.varve.db.memory;

import dev.varve.db.history.History;
import dev.varve.db.history.Layer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Counts what a read has fetched, for as long as it keeps that. Thread-safe, since a fetch may land
 * after its read has ended.
 *
 * <p>A history grows with facts after the read's basis, so this never calls a read too large. What
 * was fetched ahead may have half the room, and is otherwise left to the cache. What a read cannot
 * go on without may have all of it, and more while the other reads hold little.
 */
public final class Hold implements AutoCloseable {
  /** A history of this size is worth a lock. Smaller ones are counted this much at a time. */
  public static final int LARGE_BYTES = 64 << 10;

  private final ReadMemory memory;
  private final HeldHistories all;
  private final @Nullable Allowance read;
  private final List<Layer> layers = new ArrayList<>();
  private long otherBytes;
  private long uncountedBytes;
  private volatile long countedBytes;
  private boolean closed;

  public Hold(ReadMemory memory, @Nullable Allowance read) {
    this.memory = memory;
    this.all = memory.histories;
    this.read = read;
  }

  /** Adds a history that was fetched ahead, or returns false if there is no room to keep it. */
  public synchronized boolean offer(History history) {
    return history.heapBytes() < LARGE_BYTES
        ? add(history.heapBytes(), all.limitBytes / 2)
        : add(history.layers(), 0, all.limitBytes / 2);
  }

  /**
   * Holds a history that is being read, in place of all else.
   *
   * @throws dev.varve.model.VarveException overloaded, if other reads hold the room
   */
  public synchronized void need(History history) {
    if (history.heapBytes() < LARGE_BYTES) {
      clear();
      return;
    }
    // The old is given back last, so a read that has room keeps it.
    List<Layer> oldLayers = List.copyOf(layers);
    long oldOtherBytes = otherBytes;
    long oldBytes = countedBytes;
    long mostBytes = mostForNeeds(history.heapBytes() - oldBytes);
    forget();
    boolean added =
        add(history.layers(), 0, Math.min(mostBytes, Long.MAX_VALUE - oldBytes) + oldBytes);
    if (oldBytes > 0) {
      all.remove(oldLayers, oldOtherBytes);
    }
    if (!added && !closed) {
      throw refusal();
    }
  }

  /** Adds values that were fetched without their histories. Fails as {@link #need(History)}. */
  public synchronized void need(long valueBytes) {
    if (valueBytes >= LARGE_BYTES && !add(valueBytes, mostForNeeds(valueBytes)) && !closed) {
      throw refusal();
    }
  }

  /**
   * Adds facts that are kept and then encoded. The same may be read many times, so it counts no
   * more than leaves the same read's scans nearly alone. Fails as {@link #need(History)}.
   */
  public synchronized void keep(long bytes) {
    long more = Math.min(2 * bytes, all.limitBytes / 4 - countedBytes - uncountedBytes);
    if (more > 0 && !add(more, mostForNeeds(more)) && !closed) {
      throw refusal();
    }
  }

  /** Holds so many bytes of buffers at least. Fails as {@link #need(History)}. */
  public synchronized void growTo(long bytes) {
    need(bytes - countedBytes);
  }

  public long bytes() {
    return countedBytes;
  }

  public synchronized boolean isClosed() {
    return closed;
  }

  public synchronized void clear() {
    if (countedBytes > 0) {
      all.remove(layers, otherBytes);
    }
    forget();
  }

  private void forget() {
    layers.clear();
    otherBytes = 0;
    uncountedBytes = 0;
    countedBytes = 0;
  }

  @Override
  public synchronized void close() {
    closed = true;
    clear();
  }

  private long mostForNeeds(long moreBytes) {
    long ownBytes = countedBytes + (read == null ? 0 : read.bytesBeside(this));
    return all.bytes() - ownBytes <= all.limitBytes / 4
        ? Long.MAX_VALUE
        : isSmallWith(moreBytes) ? all.mostForSmall() : all.limitBytes;
  }

  private RuntimeException refusal() {
    return memory.refusal(
        "other reads leave too little of this peer's memory for the large values that this one fetches");
  }

  private boolean add(long bytes, long mostBytes) {
    if (uncountedBytes + bytes < LARGE_BYTES) {
      uncountedBytes += bytes;
      return true;
    }
    boolean added = add(List.of(), uncountedBytes + bytes, mostBytes);
    uncountedBytes = added ? 0 : uncountedBytes;
    return added;
  }

  private boolean add(List<Layer> more, long moreBytes, long mostBytes) {
    if (closed || !all.tryAdd(more, moreBytes, mostBytes)) {
      return false;
    }
    layers.addAll(more);
    otherBytes += moreBytes;
    long bytes = countedBytes + moreBytes;
    for (Layer layer : more) {
      bytes += layer.heapBytes();
    }
    countedBytes = bytes;
    if (!isSmallWith(0)) {
      all.noteLarge();
    }
    return true;
  }

  private boolean isSmallWith(long moreBytes) {
    return countedBytes + moreBytes <= ReadMemory.SMALL_READ_BYTES;
  }
}

package dev.varve.relay.store;

import dev.varve.linux.HugePages;
import dev.varve.model.ByteWriter;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Memory outside the heap, in pages of one size. It is taken from the system as it is needed, and
 * given back once this object is unreachable. One thread at a time allocates, writes and frees, and
 * any may copy.
 *
 * <p>Pages are handed out as <em>runs</em>: an array with the first page and the length of each
 * stretch of consecutive ones.
 */
public final class Pages {
  public static final int PAGE_BYTES = 128;

  /** Up to one page in so many is left free, so that families need not be split. */
  private static final int MOST_WASTE = 32;

  /** A run that stays is over so many times as long as all that follows it. */
  private static final int RUN_GROWTH = 2;

  private static final Cleaner CLEANER = Cleaner.create();

  private final MemorySegment memory;
  private final int capacity;
  private FreePages free = new FreePages();

  public Pages(long maxBytes) {
    capacity = Math.clamp(maxBytes / PAGE_BYTES, 0, Integer.MAX_VALUE);
    MemorySegment mapped = HugePages.map(Math.max(1, (long) capacity * PAGE_BYTES));
    memory = mapped;
    CLEANER.register(this, () -> HugePages.free(mapped));
    free.add(0, capacity);
  }

  static int needed(int bytes) {
    return Math.ceilDiv(bytes, PAGE_BYTES);
  }

  /** Returns the runs of those pages that have a place from {@code from} to before {@code to}. */
  static int[] slice(int[] runs, int from, int to) {
    int[] sliced = new int[runs.length];
    int size = 0;
    for (int i = 0, place = 0; i < runs.length; place += runs[i + 1], i += 2) {
      int first = Math.max(from, place);
      int end = Math.min(to, place + runs[i + 1]);
      if (first < end) {
        sliced[size++] = runs[i] + first - place;
        sliced[size++] = end - first;
      }
    }
    return Arrays.copyOf(sliced, size);
  }

  /**
   * Returns how many of the first pages of some runs should stay where they are, when so many are
   * written after them. Short runs move along, so that there are never many.
   */
  static int staying(int[] runs, int first, int written) {
    int[] before = slice(runs, 0, first);
    int moved = 0;
    for (int i = before.length - 1; i > 0 && before[i] <= RUN_GROWTH * (written + moved); i -= 2) {
      moved += before[i];
    }
    return first - moved;
  }

  static int[] join(int[] runs, int[] more) {
    int[] joined = Arrays.copyOf(runs, runs.length + more.length);
    System.arraycopy(more, 0, joined, runs.length, more.length);
    return joined;
  }

  int capacity() {
    return capacity;
  }

  int available() {
    return free.size();
  }

  /**
   * Returns the runs of so many pages, or null if others should be freed first.
   *
   * @param maySplit whether several runs will do, once freeing more would waste too much
   */
  int @Nullable [] allocate(int count, boolean maySplit) {
    return free.hasRun(count) || (maySplit && free.size() >= count + capacity / MOST_WASTE)
        ? free.take(count)
        : null;
  }

  void free(int[] runs) {
    for (int i = 0; i < runs.length; i += 2) {
      free.add(runs[i], runs[i] + runs[i + 1]);
    }
  }

  void freeAll() {
    free = new FreePages();
    free.add(0, capacity);
  }

  /** Fills some runs with the first bytes of an array. */
  void write(int[] runs, byte[] bytes, int length) {
    transfer(runs, 0, bytes, 0, length, true);
  }

  /** Copies a range of the bytes that some runs hold. They may be changing meanwhile. */
  byte[] copy(int[] runs, int start, int length) {
    byte[] bytes = new byte[length];
    transfer(runs, start, bytes, 0, length, false);
    return bytes;
  }

  /** As {@link #copy}, to the end of a writer. */
  void copyTo(ByteWriter out, int[] runs, int start, int length) {
    out.extend(length);
    transfer(runs, start, out.buffer(), out.size() - length, length, false);
  }

  private void transfer(
      int[] runs, int start, byte[] bytes, int offset, int length, boolean writes) {
    long skipped = start;
    try {
      for (int i = 0, done = 0; done < length; i += 2) {
        long at = (long) runs[i] * PAGE_BYTES + skipped;
        long end = ((long) runs[i] + runs[i + 1]) * PAGE_BYTES;
        skipped = Math.max(0, at - end);
        int part = Math.clamp(end - at, 0, length - done);
        if (part > 0 && writes) {
          MemorySegment.copy(bytes, offset + done, memory, ValueLayout.JAVA_BYTE, at, part);
        } else if (part > 0) {
          MemorySegment.copy(memory, ValueLayout.JAVA_BYTE, at, bytes, offset + done, part);
        }
        done += part;
      }
    } finally {
      // The cleaner must not free the memory meanwhile.
      Reference.reachabilityFence(this);
    }
  }
}

package dev.varve.relay;

import dev.varve.feed.CacheFile;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.ref.Cleaner;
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
final class Pages {
  static final int PAGE_BYTES = CacheFile.PAGE_BYTES;

  /** Small, since the thread that follows the feed waits while a new slab is cleared. */
  private static final int SLAB_BYTES = 1 << 20;

  private static final int SLAB_PAGES = SLAB_BYTES / PAGE_BYTES;

  /** Up to one page in so many is left free, so that families need not be split. */
  private static final int MOST_WASTE = 32;

  /** A run that stays is over so many times as long as all that follows it. */
  private static final int RUN_GROWTH = 2;

  /**
   * An automatic arena would count against the limit on direct buffers, which is the heap's size.
   */
  private static final Cleaner CLEANER = Cleaner.create();

  private final Arena arena = Arena.ofShared();
  private final @Nullable MemorySegment[] slabs;
  private final @Nullable SharedCache file;
  private int capacity;
  private FreePages free = new FreePages();
  private int backed;

  /** Takes its pages from a file if there is one, or else from private memory. */
  Pages(long maxBytes, @Nullable SharedCache file) {
    this.file = file;
    CLEANER.register(this, arena::close);
    capacity =
        Math.clamp(
            (maxBytes - (file == null ? 0 : file.layout.pages())) / PAGE_BYTES,
            0,
            Integer.MAX_VALUE);
    slabs = new MemorySegment[Math.ceilDiv(capacity, SLAB_PAGES)];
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
    return capacity - backed + free.size();
  }

  /**
   * Returns the runs of so many pages, or null if others should be freed first.
   *
   * @param maySplit whether several runs will do, once freeing more would waste too much
   */
  int @Nullable [] allocate(int count, boolean maySplit) {
    while (!free.hasRun(count)) {
      if (backed == capacity) {
        return maySplit && free.size() >= count + capacity / MOST_WASTE ? free.take(count) : null;
      }
      grow();
    }
    return free.take(count);
  }

  /**
   * Takes memory until so many bytes are free, or there is no more.
   *
   * @return a task for any thread, which spares the writer the page faults of that memory
   */
  Runnable reserve(long bytes) {
    int first = Math.ceilDiv(backed, SLAB_PAGES);
    while (backed < capacity && free.size() < bytes / PAGE_BYTES) {
      grow();
    }
    int end = Math.ceilDiv(backed, SLAB_PAGES);
    return () -> {
      for (int i = first; i < end; i++) {
        MemorySegment slab = slabs[i];
        if (slab != null && slab.isMapped()) {
          slab.load();
        }
      }
    };
  }

  void free(int[] runs) {
    for (int i = 0; i < runs.length; i += 2) {
      free.add(runs[i], runs[i] + runs[i + 1]);
    }
  }

  void freeAll() {
    free = new FreePages();
    free.add(0, backed);
  }

  /** Fills some runs with the first bytes of an array. */
  void write(int[] runs, byte[] bytes, int length) {
    transfer(runs, 0, bytes, length, true);
  }

  /**
   * Copies a range of the bytes that some runs hold. They may be changing meanwhile.
   *
   * @return null if there are no such pages, or their file has been closed
   */
  byte @Nullable [] copy(int[] runs, int start, int length) {
    byte[] bytes = new byte[length];
    try {
      return transfer(runs, start, bytes, length, false) ? bytes : null;
    } catch (IllegalStateException | IndexOutOfBoundsException _) {
      return null;
    }
  }

  /** Takes note that a page which nobody was writing is not as it was written. */
  void markDamaged() {
    if (file != null) {
      file.markDamaged();
    }
  }

  private boolean transfer(int[] runs, int start, byte[] bytes, int length, boolean writes) {
    long skipped = start;
    for (int i = 0, done = 0; done < length; i += 2) {
      long at = (long) runs[i] * PAGE_BYTES + skipped;
      long end = ((long) runs[i] + runs[i + 1]) * PAGE_BYTES;
      skipped = Math.max(0, at - end);
      while (at < end && done < length) {
        MemorySegment slab = slabs[(int) (at / SLAB_BYTES)];
        long within = at % SLAB_BYTES;
        int part = (int) Math.min(Math.min(length - done, end - at), SLAB_BYTES - within);
        if (slab == null) {
          return false;
        } else if (writes) {
          MemorySegment.copy(bytes, done, slab, ValueLayout.JAVA_BYTE, within, part);
        } else {
          MemorySegment.copy(slab, ValueLayout.JAVA_BYTE, within, bytes, done, part);
        }
        at += part;
        done += part;
      }
    }
    return true;
  }

  /** Takes one more slab. If the system has none, the capacity stays where it has got to. */
  private void grow() {
    int pages = Math.min(SLAB_PAGES, capacity - backed);
    long bytes = (long) pages * PAGE_BYTES;
    MemorySegment slab =
        file == null
            ? arena.allocate(bytes)
            : file.reserve(file.layout.pages() + (long) backed * PAGE_BYTES, bytes);
    if (slab == null) {
      capacity = backed;
    } else {
      slabs[backed / SLAB_PAGES] = slab;
      free.add(backed, backed + pages);
      backed += pages;
    }
  }
}

package dev.varve.relay;

import dev.varve.feed.CacheFile;
import dev.varve.feed.Cell;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.ref.Cleaner;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Memory outside the heap, in pages of one size, so that it never fragments. It is taken from the
 * system as it is needed, and given back once this object is unreachable. One thread at a time
 * allocates, writes and frees, and any may copy.
 */
final class Pages {
  static final int PAGE_BYTES = CacheFile.PAGE_BYTES;

  /** Small, since the thread that follows the feed waits while a new slab is cleared. */
  private static final int SLAB_PAGES = 2048;

  /** Up to one page in so many is left free, so that families need not be split. */
  private static final int MOST_WASTE = 32;

  /**
   * An automatic arena would count against the limit on direct buffers, which is the heap's size.
   */
  private static final Cleaner CLEANER = Cleaner.create();

  private final Arena arena = Arena.ofShared();
  private final MemorySegment[] slabs;

  /** For each slab, those of its pages. They are private, since others can change a file. */
  private final MemorySegment[] checksums;

  private final @Nullable SharedCache file;
  private int capacity;
  private final FreePages free = new FreePages();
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
    checksums = new MemorySegment[slabs.length];
  }

  static int needed(int bytes) {
    return Math.ceilDiv(bytes, PAGE_BYTES);
  }

  int capacity() {
    return capacity;
  }

  int available() {
    return capacity - backed + free.size();
  }

  /**
   * Tells whether so many pages should be allocated now, or others be freed first. That is so if
   * they can lie in one run, or if so many are free that freeing more would waste too much.
   */
  boolean hasRoomFor(int count) {
    while (!free.hasRun(count) && backed < capacity) {
      grow();
    }
    return free.hasRun(count) || free.size() >= count + capacity / MOST_WASTE;
  }

  /**
   * Fills an array from a place on with pages, for which there must be {@link #hasRoomFor room}.
   */
  void allocate(int[] pages, int from) {
    free.take(pages, from);
  }

  /** Gives back the pages from a place on. */
  void free(int[] pages, int from) {
    for (int first = from, end; first < pages.length; first = end) {
      end = endOfRun(pages, first);
      free.add(pages[first], pages[end - 1] + 1);
    }
  }

  /** Returns the first later place whose page does not follow the one before it. */
  static int endOfRun(int[] pages, int first) {
    int end = first + 1;
    while (end < pages.length && pages[end] == pages[end - 1] + 1) {
      end++;
    }
    return end;
  }

  /** Fills some pages, from a place on, with the first bytes of an array. */
  void write(int[] pages, int from, byte[] bytes, int length) {
    for (int i = from, done = 0; done < length; i++, done += PAGE_BYTES) {
      byte[] page = Arrays.copyOfRange(bytes, done, done + PAGE_BYTES);
      int slab = pages[i] / SLAB_PAGES;
      checksums[slab].setAtIndex(
          ValueLayout.JAVA_INT, pages[i] % SLAB_PAGES, Cell.checksum(page, 0, PAGE_BYTES));
      MemorySegment.copy(
          page, 0, slabs[slab], ValueLayout.JAVA_BYTE, offsetOf(pages[i]), PAGE_BYTES);
    }
  }

  /**
   * Copies a range of the bytes that some pages hold one after another.
   *
   * @return null if one of them is being written, or has been damaged, or its file has been closed
   */
  byte @Nullable [] copy(int[] pages, int start, int length) {
    byte[] bytes = new byte[length];
    byte[] whole = new byte[PAGE_BYTES];
    for (int done = 0; done < length; ) {
      int page = pages[(start + done) / PAGE_BYTES];
      int slab = page / SLAB_PAGES;
      try {
        MemorySegment.copy(
            slabs[slab], ValueLayout.JAVA_BYTE, offsetOf(page), whole, 0, PAGE_BYTES);
      } catch (IllegalStateException _) {
        return null;
      }
      if (Cell.checksum(whole, 0, PAGE_BYTES)
          != checksums[slab].getAtIndex(ValueLayout.JAVA_INT, page % SLAB_PAGES)) {
        return null;
      }
      int within = (start + done) % PAGE_BYTES;
      int part = Math.min(length - done, PAGE_BYTES - within);
      System.arraycopy(whole, within, bytes, done, part);
      done += part;
    }
    return bytes;
  }

  /** Takes note that a page which nobody was writing could not be copied. */
  void markDamaged() {
    if (file != null) {
      file.markDamaged();
    }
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
      checksums[backed / SLAB_PAGES] = arena.allocate(ValueLayout.JAVA_INT, pages);
      free.add(backed, backed + pages);
      backed += pages;
    }
  }

  private static long offsetOf(int page) {
    return (long) (page % SLAB_PAGES) * PAGE_BYTES;
  }
}

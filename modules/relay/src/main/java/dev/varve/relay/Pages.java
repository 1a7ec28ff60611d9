package dev.varve.relay;

import dev.varve.feed.CacheFile;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.ref.Cleaner;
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
      MemorySegment.copy(
          bytes,
          done,
          slabs[pages[i] / SLAB_PAGES],
          ValueLayout.JAVA_BYTE,
          offsetOf(pages[i]),
          Math.min(PAGE_BYTES, length - done));
    }
  }

  /** Copies a range of the bytes that some pages hold one after another. */
  byte[] copy(int[] pages, int start, int length) {
    byte[] bytes = new byte[length];
    for (int done = 0; done < length; ) {
      int page = pages[(start + done) / PAGE_BYTES];
      int within = (start + done) % PAGE_BYTES;
      int part = Math.min(length - done, PAGE_BYTES - within);
      MemorySegment.copy(
          slabs[page / SLAB_PAGES],
          ValueLayout.JAVA_BYTE,
          offsetOf(page) + within,
          bytes,
          done,
          part);
      done += part;
    }
    return bytes;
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

  private static long offsetOf(int page) {
    return (long) (page % SLAB_PAGES) * PAGE_BYTES;
  }
}

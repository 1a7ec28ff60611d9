package dev.varve.relay;

import com.carrotsearch.hppc.IntArrayList;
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

  /**
   * An automatic arena would count against the limit on direct buffers, which is the heap's size.
   */
  private static final Cleaner CLEANER = Cleaner.create();

  private final Arena arena = Arena.ofShared();
  private final MemorySegment[] slabs;
  private final @Nullable SharedCache file;
  private int capacity;
  private final IntArrayList freed = new IntArrayList();
  private int backed;
  private int neverUsed;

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
    return capacity - neverUsed + freed.size();
  }

  /** Tells whether so many pages can be allocated now. If the system has no more, it shrinks. */
  boolean hasRoomFor(int count) {
    while (backed - neverUsed + freed.size() < count && backed < capacity) {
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
        backed += pages;
      }
    }
    return available() >= count;
  }

  /** Takes a page, for which there must be {@link #hasRoomFor room}. */
  int allocate() {
    return freed.isEmpty() ? neverUsed++ : freed.removeLast();
  }

  /** Gives back the pages from a place on, so that they are next allocated in the same order. */
  void free(int[] pages, int from) {
    for (int i = pages.length - 1; i >= from; i--) {
      freed.add(pages[i]);
    }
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

  private static long offsetOf(int page) {
    return (long) (page % SLAB_PAGES) * PAGE_BYTES;
  }
}

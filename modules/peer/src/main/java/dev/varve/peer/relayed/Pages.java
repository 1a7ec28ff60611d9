package dev.varve.peer.relayed;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Keeps records in chains of small pages, which lie in a few long-lived arrays, the slabs. So the
 * collector has nothing to copy or to free as records come and go.
 *
 * <p>One thread at a time may change it. Any may {@link #read} meanwhile, and must then make sure
 * that the record was not freed or moved before the read ended.
 */
final class Pages {
  private static final int PAGE_BYTES = 256;
  private static final int END = -1;

  /** G1 cuts a heap into about so many regions, of a power of two from 1 MiB up. */
  private static final int REGIONS = 2048;

  private static final int LEAST_REGION_BYTES = 1 << 20;
  private static final int LEAST_SLAB_BITS = 2;
  private static final int MOST_SLAB_BITS = 17;
  private static final int LEAST_SLABS = 12;

  /** The link of a page is the next of its record, or the next free one. */
  private record Slab(byte[] bytes, int[] links) {}

  private final int slabBits;
  private final int pagesInSlab;
  private volatile Slab[] slabs = new Slab[0];
  private int firstFree = END;
  private int used;

  /**
   * Takes the most that they are ever likely to hold. A slab is a page short of a power of two, to
   * leave room for its array's header. If it can, it fills a region, where G1 never copies it.
   * Otherwise it is copied until it is old.
   */
  Pages(long mostBytes) {
    long regionBytes =
        Math.max(LEAST_REGION_BYTES, 2 * (Runtime.getRuntime().maxMemory() / REGIONS) - 1);
    long pages = Math.min(regionBytes, mostBytes / LEAST_SLABS) / PAGE_BYTES;
    slabBits =
        Math.clamp(
            Long.SIZE - 1 - Long.numberOfLeadingZeros(pages), LEAST_SLAB_BITS, MOST_SLAB_BITS);
    pagesInSlab = (1 << slabBits) - 1;
  }

  /** Returns the bytes of the pages that a record takes. */
  static int sizeOf(int length) {
    return Math.ceilDiv(length, PAGE_BYTES) * PAGE_BYTES;
  }

  /** Returns the heap that one slab takes. */
  long slabBytes() {
    return (long) (PAGE_BYTES + Integer.BYTES) << slabBits;
  }

  long heapBytes() {
    return slabs.length * slabBytes();
  }

  long usedBytes() {
    return (long) used * PAGE_BYTES;
  }

  /** Returns the bytes of the pages that so much heap has room for. */
  long capacityOf(long heapBytes) {
    return (long) slabsIn(heapBytes) * pagesInSlab * PAGE_BYTES;
  }

  /** Tells whether so much heap has slabs for the records, and for one more of some length. */
  boolean fitIn(long heapBytes, int length) {
    return heapBytes >= 0 && usedBytes() + sizeOf(length) <= capacityOf(heapBytes);
  }

  /** Stores the first bytes of an array, at least one, and returns their first page. */
  int write(byte[] from, int length) {
    int first = take();
    for (int page = first, at = 0; page != END; at += PAGE_BYTES) {
      System.arraycopy(
          from, at, slabOf(page).bytes, offsetOf(page), Math.min(PAGE_BYTES, length - at));
      int next = length - at > PAGE_BYTES ? take() : END;
      link(page, next);
      page = next;
    }
    return first;
  }

  /** Copies a record out. If it has been freed or moved, the result is null or any bytes. */
  byte @Nullable [] read(int first, int length) {
    Slab[] all = slabs;
    byte[] into = new byte[length];
    for (int page = first, at = 0; at < length; at += PAGE_BYTES) {
      if (page >>> slabBits >= all.length) {
        return null;
      }
      Slab slab = all[page >>> slabBits];
      System.arraycopy(slab.bytes, offsetOf(page), into, at, Math.min(PAGE_BYTES, length - at));
      page = slab.links[page & pagesInSlab];
    }
    return into;
  }

  void free(int first) {
    int last = first;
    for (used--; next(last) != END; used--) {
      last = next(last);
    }
    link(last, firstFree);
    firstFree = first;
  }

  /**
   * Gives up the slabs that so much heap has no room for. The records must {@link #fitIn} it.
   *
   * @param moveAll is to call {@link #move} for each record that {@link #reaches} those slabs
   */
  void shrinkTo(long heapBytes, Mover moveAll) {
    int count = slabsIn(heapBytes);
    if (count >= slabs.length) {
      return;
    }
    int limit = count << slabBits;
    int page = firstFree;
    firstFree = END;
    while (page != END) {
      int next = next(page);
      if (page < limit) {
        link(page, firstFree);
        firstFree = page;
      }
      page = next;
    }
    moveAll.moveBelow(limit);
    slabs = Arrays.copyOf(slabs, count);
  }

  /** Whoever knows where the records start. */
  interface Mover {
    void moveBelow(int limit);
  }

  /** Tells whether a record has a page at or above a limit. */
  boolean reaches(int first, int limit) {
    int page = first;
    while (page != END && page < limit) {
      page = next(page);
    }
    return page != END;
  }

  /** Moves a record's pages below a limit, and returns the first. */
  int move(int first, int limit) {
    int moved = below(first, limit);
    for (int page = moved; next(page) != END; page = next(page)) {
      link(page, below(next(page), limit));
    }
    return moved;
  }

  private int below(int page, int limit) {
    if (page < limit) {
      return page;
    }
    int lower = take();
    used--;
    System.arraycopy(
        slabOf(page).bytes, offsetOf(page), slabOf(lower).bytes, offsetOf(lower), PAGE_BYTES);
    link(lower, next(page));
    return lower;
  }

  private int take() {
    if (firstFree == END) {
      addSlab();
    }
    int page = firstFree;
    firstFree = next(page);
    used++;
    return page;
  }

  private void addSlab() {
    int first = slabs.length << slabBits;
    int[] links = new int[pagesInSlab];
    Arrays.setAll(links, i -> i + 1 < pagesInSlab ? first + i + 1 : END);
    Slab[] more = Arrays.copyOf(slabs, slabs.length + 1);
    more[slabs.length] = new Slab(new byte[pagesInSlab * PAGE_BYTES], links);
    slabs = more;
    firstFree = first;
  }

  private int slabsIn(long heapBytes) {
    return (int) Math.min(heapBytes / slabBytes(), Integer.MAX_VALUE >> slabBits);
  }

  private Slab slabOf(int page) {
    return slabs[page >>> slabBits];
  }

  private int offsetOf(int page) {
    return (page & pagesInSlab) * PAGE_BYTES;
  }

  private int next(int page) {
    return slabOf(page).links[page & pagesInSlab];
  }

  private void link(int page, int next) {
    slabOf(page).links[page & pagesInSlab] = next;
  }
}

package dev.varve.query;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Holds the tuples of one {@link Part} as sorted, packed runs. When they outgrow its memory, it
 * keeps the first of them and ends the part there.
 */
final class Shelf {
  private final Part part;
  private final Comparator<@Nullable Object[]> order;
  private final long wanted;
  private final Budget budget;
  private final List<Packed> runs = new ArrayList<>();
  private int width;
  private long bytes;

  /** The last tuple of the part, once some have been dropped. */
  private @Nullable Object @Nullable [] ceiling;

  Shelf(Part part, Comparator<@Nullable Object[]> order, long wanted, Budget budget) {
    this.part = part;
    this.order = order;
    this.wanted = wanted;
    this.budget = budget;
  }

  /** Returns how much heap tuples may take as objects before they are put here. */
  long looseBytes() {
    return part.maxBytes() / 4;
  }

  boolean admits(@Nullable Object[] tuple) {
    return (ceiling == null || order.compare(tuple, ceiling) <= 0)
        && (part.after() == null || order.compare(tuple, part.after()) > 0);
  }

  /** Tells whether tuples were left for a later part. */
  boolean isPartial() {
    return ceiling != null;
  }

  void put(List<@Nullable Object[]> sorted) {
    width = sorted.getFirst().length;
    keep(new Packed(width, sorted.iterator(), wanted, Long.MAX_VALUE));
    if (bytes > part.maxBytes() - looseBytes()) {
      keep(merge(part.maxBytes() / 8 * 5));
    }
  }

  /** Returns the part's distinct tuples in order, given those that were never put here. */
  List<@Nullable Object[]> finish(List<@Nullable Object[]> sorted) {
    if (runs.isEmpty()) {
      return sorted;
    }
    if (!sorted.isEmpty()) {
      put(sorted);
    }
    return merge(Long.MAX_VALUE);
  }

  private void keep(Packed run) {
    runs.add(run);
    bytes += run.bytes();
    budget.hold(run.bytes());
  }

  /** Empties the shelf. Its runs give up their bytes as the new one grows. */
  private Packed merge(long maxBytes) {
    Merge tuples = new Merge();
    Packed merged = new Packed(width, tuples, wanted, maxBytes);
    if (tuples.hasNext()) {
      ceiling = merged.getLast();
    }
    runs.clear();
    budget.hold(-bytes);
    bytes = 0;
    return merged;
  }

  private record Head(@Nullable Object[] tuple, Packed run, int index) {}

  private final class Merge implements Iterator<@Nullable Object[]> {
    private final PriorityQueue<Head> heads =
        new PriorityQueue<>((a, b) -> order.compare(a.tuple(), b.tuple()));

    Merge() {
      runs.forEach(run -> enter(run, 0));
    }

    @Override
    public boolean hasNext() {
      return !heads.isEmpty();
    }

    @Override
    public @Nullable Object[] next() {
      @Nullable Object[] tuple = advance();
      while (hasNext() && order.compare(heads.element().tuple(), tuple) == 0) {
        Results.keepFinest(tuple, advance());
      }
      return tuple;
    }

    private @Nullable Object[] advance() {
      Head head = heads.remove();
      enter(head.run(), head.index() + 1);
      return head.tuple();
    }

    private void enter(Packed run, int index) {
      if (index < run.size()) {
        heads.add(new Head(run.take(index), run, index));
      }
    }
  }
}

package dev.varve.db.scan;

import dev.varve.db.history.Datoms;
import dev.varve.db.history.HeapSize;
import dev.varve.db.memory.Hold;
import dev.varve.model.Datom;
import dev.varve.model.Values;
import java.util.Iterator;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The datoms that hold for one entity's attribute, by value, in bounded memory. It goes over their
 * history again for each part of the order.
 */
final class LongList extends Datoms.Source {
  private static final long PART_BYTES = 16 << 20;
  private static final int ENTRY_BYTES = 40;

  private final Supplier<Iterator<Datom>> history;
  private final Runnable walked;
  private final Hold room;
  private TreeMap<Object, Datom> part = new TreeMap<>(Values::compare);

  /** The lowest value that no pass has kept, or null before the first pass and after the last. */
  private @Nullable Object next;

  private boolean more = true;

  /**
   * @param history opens the history, from its beginning and in order of time
   * @param walked hears of every datom, since there may be many between two that hold
   * @param room counts a part while it is being found
   */
  LongList(Supplier<Iterator<Datom>> history, Runnable walked, Hold room) {
    this.walked = walked;
    this.room = room;
    this.history = history;
  }

  @Override
  public @Nullable Datom advance() {
    while (part.isEmpty() && more) {
      try {
        pass();
      } finally {
        room.clear();
      }
    }
    return part.isEmpty() ? null : part.pollFirstEntry().getValue();
  }

  /** Changes nothing if it fails. */
  private void pass() {
    TreeMap<Object, Datom> lowest = new TreeMap<>(Values::compare);
    Object firstLeftOut = null;
    long bytes = 0;
    for (Iterator<Datom> all = history.get(); all.hasNext(); ) {
      Datom datom = all.next();
      walked.run();
      if ((next != null && Values.compare(datom.v(), next) < 0)
          || (firstLeftOut != null && Values.compare(datom.v(), firstLeftOut) >= 0)) {
        continue;
      }
      bytes -= size(lowest.remove(datom.v()));
      if (datom.added()) {
        lowest.put(datom.v(), datom);
        bytes += size(datom);
      }
      while (bytes > PART_BYTES && lowest.size() > 1) {
        Datom highest = Objects.requireNonNull(lowest.pollLastEntry()).getValue();
        firstLeftOut = highest.v();
        bytes -= size(highest);
      }
      room.growTo(bytes);
    }
    part = lowest;
    next = firstLeftOut;
    more = firstLeftOut != null;
  }

  private static long size(@Nullable Datom datom) {
    return datom == null ? 0 : ENTRY_BYTES + HeapSize.ofDatom(datom);
  }
}

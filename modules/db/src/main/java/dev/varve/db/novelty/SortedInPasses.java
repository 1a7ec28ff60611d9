package dev.varve.db.novelty;

import dev.varve.db.history.Datoms;
import dev.varve.db.history.HeapSize;
import dev.varve.model.Datom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sorts distinct datoms in bounded memory, by going over them again for each part of the order. */
final class SortedInPasses extends Datoms.Source {
  private final Consumer<Consumer<Datom>> all;
  private final Comparator<Datom> order;
  private final long partBytes;
  private Iterator<Datom> part = Collections.emptyIterator();
  private @Nullable Datom last;
  private boolean more = true;

  /** The lowest datoms after {@link #last} that one pass has met. */
  private final class Lowest implements Consumer<Datom> {
    final List<Datom> datoms = new ArrayList<>();
    @Nullable Datom firstLeftOut;
    long bytes;

    @Override
    public void accept(Datom datom) {
      if ((last != null && order.compare(datom, last) <= 0)
          || (firstLeftOut != null && order.compare(datom, firstLeftOut) >= 0)) {
        return;
      }
      datoms.add(datom);
      bytes += HeapSize.ofDatom(datom);
      if (bytes > partBytes) {
        datoms.sort(order);
        while (bytes > partBytes / 2 && datoms.size() > 1) {
          firstLeftOut = datoms.removeLast();
          bytes -= HeapSize.ofDatom(firstLeftOut);
        }
      }
    }
  }

  /** Takes what shows every datom to a visitor, in any order, each time that it is called. */
  SortedInPasses(Consumer<Consumer<Datom>> all, Comparator<Datom> order, long partBytes) {
    this.all = all;
    this.order = order;
    this.partBytes = partBytes;
  }

  @Override
  public @Nullable Datom advance() {
    if (!part.hasNext() && more) {
      Lowest lowest = new Lowest();
      all.accept(lowest);
      lowest.datoms.sort(order);
      part = lowest.datoms.iterator();
      more = lowest.firstLeftOut != null;
    }
    last = Datoms.poll(part);
    return last;
  }
}

package dev.varve.db;

import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Search;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.roaringbitmap.PeekableIntIterator;
import org.roaringbitmap.RoaringBitmap;

/**
 * The families in which an attribute has had one value, as a bitmap for each of a few dozen eras.
 * Immutable.
 *
 * <p>An era's bitmap has every family that held the value at any moment of it. So it serves as a
 * {@link Sieve} for any date, in a few bits for each holder however long the history is.
 *
 * @param holding the families that hold the value at {@code coversT}, and all of {@code shared}
 * @param shared the families in which a component has held it, which one retraction cannot rule out
 */
record Holders(long coversT, List<Era> eras, RoaringBitmap holding, RoaringBitmap shared) {
  private static final int FIRST_ERAS = 64;
  private static final int MOST_ERAS = 2 * FIRST_ERAS;
  private static final int DATOMS_PER_WEIGHING = 1 << 16;

  /** Lasts until the next begins. */
  record Era(long firstT, RoaringBitmap families) {}

  /** Goes forward through a bitmap, and starts again when it is asked about a lower entity. */
  private static final class Cursor implements Sieve {
    private final RoaringBitmap families;
    private PeekableIntIterator ahead;
    private long lastFamily;

    Cursor(RoaringBitmap families) {
      this.families = families;
      ahead = families.getIntIterator();
    }

    @Override
    public long skipFrom(long e) {
      long family = Ids.family(e);
      if (family == Ids.SCHEMA_FAMILY || Ids.isTransaction(e)) {
        return e;
      }
      if (family < lastFamily) {
        ahead = families.getIntIterator();
      }
      lastFamily = family;
      ahead.advanceIfNeeded((int) family);
      return ahead.hasNext()
          ? Math.max(e, Ids.of(Integer.toUnsignedLong(ahead.peekNext()), 0))
          : Ids.FIRST_TRANSACTION;
    }
  }

  static Holders none() {
    return new Holders(0, List.of(), new RoaringBitmap(), new RoaringBitmap());
  }

  /** Takes a t up to {@link #coversT}. The schema's family and the transactions always pass. */
  Sieve at(long t) {
    return new Cursor(t == coversT ? holding : eras.get(eraOf(eras, t)).families());
  }

  long heapBytes() {
    return heapBytes(eras) + holding.getLongSizeInBytes() + shared.getLongSizeInBytes();
  }

  /**
   * Goes on to a later t, joining eras to keep them within a size.
   *
   * @param changes the value's history after {@link #coversT}, by entity and then by time
   */
  Holders plus(Iterator<Datom> changes, long t, long maxBytes) {
    if (!changes.hasNext() && !eras.isEmpty()) {
      return new Holders(t, eras, holding, shared);
    }
    List<Era> next = erasUpTo(t);
    RoaringBitmap nowHolding = holding.clone();
    RoaringBitmap nowShared = shared.clone();
    Datom change = Datoms.poll(changes);
    for (long seen = 1; change != null && !Ids.isTransaction(change.e()); seen++) {
      Datom following = Datoms.poll(changes);
      long untilT = following != null && following.e() == change.e() ? following.t() : t + 1;
      int family = (int) Ids.family(change.e());
      if (change.added()) {
        for (int era = eraOf(next, change.t());
            era < next.size() && next.get(era).firstT() <= untilT;
            era++) {
          next.get(era).families().add(family);
        }
        if (Ids.member(change.e()) != 0) {
          nowShared.add(family);
        }
      }
      if (untilT > t && (change.added() || nowShared.contains(family))) {
        nowHolding.add(family);
      } else if (untilT > t) {
        nowHolding.remove(family);
      }
      if (seen % DATOMS_PER_WEIGHING == 0) {
        shrink(next, t, maxBytes);
      }
      change = following;
    }
    shrink(next, t, maxBytes);
    return new Holders(t, next, nowHolding, nowShared);
  }

  /**
   * Returns the eras, of which those that reach past {@link #coversT} are new and may be changed.
   */
  private List<Era> erasUpTo(long t) {
    List<Era> next = new ArrayList<>(eras);
    if (eras.isEmpty()) {
      for (long firstT = 0; firstT <= t; firstT += t / FIRST_ERAS + 1) {
        next.add(new Era(firstT, new RoaringBitmap()));
      }
    } else if (eras.getLast().families().getLongCardinality()
        > holding.getLongCardinality() * 9 / 8) {
      next.add(new Era(coversT + 1, holding.clone()));
    } else {
      Era last = next.removeLast();
      next.add(new Era(last.firstT(), last.families().clone()));
    }
    return next;
  }

  /** Joins the two neighbours that are shortest together, for as long as there is too much. */
  private static void shrink(List<Era> eras, long t, long maxBytes) {
    while (eras.size() > MOST_ERAS || (eras.size() > 1 && heapBytes(eras) > maxBytes)) {
      int first = 0;
      long shortest = Long.MAX_VALUE;
      for (int i = 0; i + 1 < eras.size(); i++) {
        long length =
            (i + 2 < eras.size() ? eras.get(i + 2).firstT() : t + 1) - eras.get(i).firstT();
        if (length < shortest) {
          shortest = length;
          first = i;
        }
      }
      Era later = eras.remove(first + 1);
      Era earlier = eras.get(first);
      eras.set(
          first, new Era(earlier.firstT(), RoaringBitmap.or(earlier.families(), later.families())));
    }
  }

  private static int eraOf(List<Era> eras, long t) {
    return Search.first(eras.size(), place -> eras.get(place).firstT() > t) - 1;
  }

  private static long heapBytes(List<Era> eras) {
    long bytes = 0;
    for (Era era : eras) {
      bytes += 128 + era.families().getLongSizeInBytes();
    }
    return bytes;
  }
}

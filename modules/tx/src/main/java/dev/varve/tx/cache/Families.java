package dev.varve.tx.cache;

import com.carrotsearch.hppc.LongArrayList;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The families that are kept, within a size. Any thread reads, and one at a time writes. */
final class Families implements Iterable<Family> {
  private static final int SAMPLED = 12;

  /** Fetching a family costs a round trip besides its bytes, which is worth about so many. */
  private static final int FETCH_BYTES = 2048;

  private static final int BYTES_PER_CHAIN = 1024;

  private final long limitBytes;

  /** Ids are dense, so their low bits spread them evenly. */
  private final AtomicReferenceArray<@Nullable Family> chains;

  private final List<Family> all = new ArrayList<>();
  private final Family.Editor editor = new Family.Editor();
  private int hand;
  private volatile long bytes;

  /** The chunks that the index on this transactor's disk lists for these families. */
  volatile List<Chunk> chunks = List.of();

  Families(long limitBytes) {
    this.limitBytes = limitBytes;
    chains =
        new AtomicReferenceArray<>(
            Integer.highestOneBit(Math.clamp(limitBytes / BYTES_PER_CHAIN, 1, 1 << 28)));
  }

  @Nullable Family get(long id) {
    Family family = chains.get(chain(id));
    while (family != null && family.id != id) {
      family = family.next;
    }
    return family;
  }

  /** Reads a little of where some entities probably are, and returns its sum. */
  long touch(LongArrayList entities) {
    @Nullable Family[] found = new Family[entities.size()];
    for (int i = 0; i < found.length; i++) {
      found[i] = chains.get(chain(Ids.family(entities.get(i))));
    }
    for (int i = 0; i < found.length; i++) {
      Family first = found[i];
      found[i] = first == null || first.id == Ids.family(entities.get(i)) ? first : first.next;
    }
    long sum = 0;
    for (int i = 0; i < found.length; i++) {
      Family family = found[i];
      sum += family == null ? 0 : family.touch(Ids.member(entities.get(i)));
    }
    return sum;
  }

  private int chain(long id) {
    return (int) id & (chains.length() - 1);
  }

  long bytes() {
    return bytes;
  }

  /** Tells whether more can be kept on a guess, and still leave room for those in use. */
  boolean hasRoom() {
    return bytes < limitBytes - limitBytes / 8;
  }

  int size() {
    return all.size();
  }

  /** Returns the families, for the thread that writes. */
  List<Family> list() {
    return Collections.unmodifiableList(all);
  }

  /** Takes no lock. It gives every family that stays meanwhile, and may give those that do not. */
  @Override
  public Iterator<Family> iterator() {
    return IntStream.range(0, chains.length())
        .mapToObj(chains::get)
        .<Family>mapMulti((first, each) -> {
          for (Family family = first; family != null; family = family.next) {
            each.accept(family);
          }
        })
        .iterator();
  }

  /**
   * Changes the families that lack a transaction, and makes those that it starts.
   *
   * @param nextFamily no family from here on has had a fact
   * @return the same, after it
   */
  long apply(Frame frame, long nextFamily, BitSet wanted) {
    long next = nextFamily;
    Frame.Cursor at = frame.cursor();
    for (boolean more = at.next(); more; ) {
      long id = Ids.family(at.e());
      Family family = CurrentValueCache.isKeepable(at.e()) ? get(id) : null;
      if (CurrentValueCache.isKeepable(at.e()) && id >= nextFamily) {
        next = id + 1;
        family = new Family(id, wanted);
        put(family);
      }
      if (family == null || family.knownT >= frame.t()) {
        more = at.next();
        continue;
      }
      synchronized (family) {
        family.change();
        do {

          editor.change(
              family, at.e(), at.a(), at.added(), frame.bytes(), at.valueStart(), at.valueEnd());
          more = at.next();
        } while (more && Ids.family(at.e()) == id);
        editor.finish(family);
        family.knownT = frame.t();
      }
      used(family, frame.t());
    }
    return next;
  }

  /** Adds a family, in the place of any with its id. It is then to be {@link #used}. */
  void put(Family family) {
    Family replaced = get(family.id);
    if (replaced != null) {
      remove(replaced);
    }
    family.place = all.size();
    all.add(family);
    family.next = chains.get(chain(family.id));
    chains.set(chain(family.id), family);
  }

  /** Weighs a family again, and makes room for it. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // One thread writes.
  void used(Family family, long t) {
    family.usedT = t;
    int weight = family.heapBytes();
    if (weight != family.countedBytes) {
      bytes += weight - family.countedBytes;
      family.countedBytes = weight;
      while (bytes > limitBytes) {
        remove(victim(t));
      }
    }
  }

  /** Picks, of a few, the one that has been idle the longest for what it would cost to fetch. */
  private Family victim(long t) {
    Family victim = all.getFirst();
    double worst = -1;
    for (int i = 0; i < SAMPLED; i++) {
      hand += 0x9E3779B9;
      Family family = all.get((int) ((Integer.toUnsignedLong(hand) * all.size()) >>> Integer.SIZE));
      double waste =
          (t - family.usedT) * (double) family.countedBytes / (family.countedBytes + FETCH_BYTES);
      if (waste > worst) {
        worst = waste;
        victim = family;
      }
    }
    return victim;
  }

  @SuppressWarnings("NonAtomicVolatileUpdate")
  private void remove(Family family) {
    Family before = null;
    for (Family at = chains.get(chain(family.id)); at != null && at.id != family.id; at = at.next) {
      before = at;
    }
    if (before == null) {
      chains.set(chain(family.id), family.next);
    } else {
      before.next = family.next;
    }
    bytes -= family.countedBytes;
    Family last = all.removeLast();
    if (family.place < all.size()) {
      last.place = family.place;
      all.set(last.place, last);
    }
  }
}

package dev.varve.db;

import com.carrotsearch.hppc.BitMixer;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.runtime.FifoCache;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * When each family's first member last gained a value and lost it, in one word a family. So a sieve
 * for any date is exact, except before the last time that an entity got the value back.
 * Thread-safe, and reading takes no lock.
 *
 * <p>The table grows in place. A word that changes after a reader's t still gives that reader a
 * right verdict, or none.
 *
 * <p>The words of a long list lie far apart, and most are of entities that lost the value long ago.
 * So a list that is asked about often keeps a {@link Roster} of its spans, and only the words of
 * those near the date are looked up.
 */
final class Spans implements Tenures {
  private static final VarHandle WORDS = MethodHandles.arrayElementVarHandle(long[].class);
  private static final int PAGE_BITS = 12;
  private static final int PAGE_WORDS = 1 << PAGE_BITS;
  private static final long[] BLANK = new long[PAGE_WORDS];

  // A word is these two flags, the tick of the gain, and the tick of the loss.
  private static final long HELD_BY_PART = 1L << 63;
  private static final long HELD_EARLIER = 1L << 62;
  private static final int TICK_BITS = 31;
  private static final long NEVER = (1L << TICK_BITS) - 1;

  private static final int LONG_LIST = 256;

  /** Each layer of a history is four times the next, so none has more long ones. */
  private static final int MOST_LAYERS = 16;

  /** About what indexing a list costs, in passes over it. */
  static final int PASSES_BEFORE_INDEX = 4;

  /**
   * A list's spans as they were at some t. They rule out all that the table would, until a later
   * change to a word that was not blank lets more through. At first it only counts passes.
   */
  static final class Roster {
    private final Object table;
    private final long[] entities;
    private final long coversT;

    /** The ticks in which each may hold the value. */
    private final @Nullable Intervals ticks;

    /** A race may lose a count, which does no harm. */
    private int passes;

    private Roster(Object table, long[] entities, long coversT, @Nullable Intervals ticks) {
      this.table = table;
      this.entities = entities;
      this.coversT = coversT;
      this.ticks = ticks;
    }

    int heapBytes() {
      return 160 + Long.BYTES * entities.length + (ticks == null ? 0 : ticks.heapBytes());
    }
  }

  /** Tells this table's rosters from others', without holding on to it. */
  private final Object identity = new Object();

  private final FifoCache<Long, Roster> rosters;

  /** A tick is one transaction, or in a very long log two to this power. */
  private final int shift;

  private volatile long[][] pages = {};
  private volatile long heapBytes;
  private volatile long coversT;
  private volatile long lastRegainT;

  /** Starts empty, with ticks that reach to twice some t at least. */
  Spans(long t, FifoCache<Long, Roster> rosters) {
    this.rosters = rosters;
    shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(t) + 2 - TICK_BITS);
  }

  static long heapBytesFor(long lastFamily) {
    return (lastFamily + PAGE_WORDS) * Long.BYTES;
  }

  @Override
  public long heapBytes() {
    return heapBytes;
  }

  @Override
  public long coversT() {
    return coversT;
  }

  boolean canReach(long t) {
    return tick(t + 1) < NEVER;
  }

  /**
   * Fills a new table, before anyone else has it.
   *
   * @param history the value's datoms up to t, with each entity's in order of time
   */
  void fill(Iterator<Datom> history, long t) {
    long afterT = coversT;
    history.forEachRemaining(datom -> {
      if (datom.t() > afterT && !Ids.isTransaction(datom.e())) {
        see(datom);
      }
    });
    coversT = Math.max(afterT, t);
  }

  /** As {@link #fill}, for datoms in memory that start no later than {@link #coversT}. */
  synchronized void extend(Iterable<Datom> later, long t) {
    fill(later.iterator(), t);
  }

  /** Takes a t up to {@link #coversT}. */
  Sieve at(long t) {
    return new Cut(t);
  }

  /** Ticks start at 1, so that no word that has been written is blank. */
  private long tick(long t) {
    return (t >> shift) + 1;
  }

  private void see(Datom datom) {
    int family = (int) Ids.family(datom.e());
    long[] page = pageToWrite(family >>> PAGE_BITS);
    int place = family & (PAGE_WORDS - 1);
    long word = page[place];
    long tick = tick(datom.t());
    if (word != 0 && datom.added() && datom.t() > lastRegainT) {
      lastRegainT = datom.t();
    }
    if (Ids.member(datom.e()) != 0) {
      word |= HELD_BY_PART;
    } else if (datom.added()) {
      long earlier = (word & ~HELD_BY_PART) == 0 ? 0 : HELD_EARLIER;
      word = (word & HELD_BY_PART) | earlier | (tick << TICK_BITS) | NEVER;
    } else {
      word = (word & ~NEVER) | tick;
    }
    WORDS.setOpaque(page, place, word);
  }

  @SuppressWarnings({"ReferenceEquality", "NonAtomicVolatileUpdate"}) // There is one writer.
  private long[] pageToWrite(int number) {
    long[][] all = pages;
    if (number >= all.length || all[number] == BLANK) {
      long[][] more = Arrays.copyOf(all, Math.max(all.length, number + 1));
      Arrays.fill(more, all.length, more.length, BLANK);
      more[number] = new long[PAGE_WORDS];
      heapBytes += (long) PAGE_WORDS * Long.BYTES + 4L * (more.length - all.length);
      pages = more;
    }
    return pages[number];
  }

  private static long gain(long word) {
    return (word >>> TICK_BITS) & NEVER;
  }

  private static int firstTick(long e, long word) {
    return (word & (HELD_BY_PART | HELD_EARLIER)) != 0 || Sieve.alwaysPasses(e)
        ? 0
        : (int) gain(word);
  }

  private static int lastTick(long e, long word) {
    return (int) (word < 0 || Sieve.alwaysPasses(e) ? NEVER : word & NEVER);
  }

  /** The places of a list that a sieve lets through. */
  private static final class Admitted {
    private final long[] entities;
    private final int[] places;
    private final int count;
    private int at;

    Admitted(long[] entities, int[] places, int count) {
      this.entities = entities;
      this.places = places;
      this.count = count;
    }

    /** Is fastest for places that rise. */
    int ceiling(int from) {
      if (at > 0 && places[at - 1] >= from) {
        at = 0;
      }
      while (at < count && places[at] < from) {
        at++;
      }
      return at < count ? places[at] : entities.length;
    }
  }

  private final class Cut implements Sieve {
    // In this order, so that the pages hold all that is covered.
    private final long seenT = coversT;
    private final long[][] seen = pages;
    private final long t;

    /** The ticks below this one are wholly up to t. */
    private final int begun;

    /** The ticks above this one are wholly after t. */
    private final int last;

    /** The last few long lists that were sieved, such as the layers of one history. */
    private final @Nullable Admitted[] lists = new Admitted[MOST_LAYERS];

    private int sieved;

    Cut(long t) {
      this.t = t;
      begun = (int) tick(t + 1);
      last = (int) tick(t);
    }

    @Override
    public boolean admits(long e) {
      long word = word(e);
      return ((last - firstTick(e, word)) | (lastTick(e, word) - begun)) >= 0;
    }

    @Override
    public boolean vouchesFor(long e) {
      long word = word(e);
      return Ids.member(e) == 0 && gain(word) < begun && (word & NEVER) > last;
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public int leap(long[] entities, int from) {
      if (entities.length < LONG_LIST) {
        return Sieve.super.leap(entities, from);
      }
      for (Admitted known : lists) {
        if (known != null && known.entities == entities) {
          return known.ceiling(from);
        }
      }
      Admitted admitted = admitted(entities);
      lists[sieved++ & (MOST_LAYERS - 1)] = admitted;
      return admitted.ceiling(from);
    }

    /**
     * Looks up all candidates in one loop, so that their misses in the processor's cache overlap.
     */
    private Admitted admitted(long[] entities) {
      Intervals ticks = ticksOf(entities);
      int[] near = ticks == null ? null : ticks.near(last);
      int[] places = new int[near == null ? entities.length : near.length];
      int count = 0;
      for (int i = 0; i < places.length; i++) {
        int place = near == null ? i : near[i];
        places[count] = place;
        count += admits(entities[place]) ? 1 : 0;
      }
      return new Admitted(entities, places, count);
    }

    @SuppressWarnings("ReferenceEquality")
    private @Nullable Intervals ticksOf(long[] entities) {
      long name =
          BitMixer.mix64(entities[0] * 31 + entities[entities.length - 1]) + entities.length;
      Roster known = rosters.get(name);
      Intervals ticks = null;
      if (known != null
          && known.table == identity
          && known.entities == entities
          && Math.min(t, lastRegainT) <= known.coversT) {
        if (known.ticks != null || ++known.passes < PASSES_BEFORE_INDEX) {
          return known.ticks;
        }
        ticks = index(entities);
      }
      rosters.merge(name, new Roster(identity, entities, seenT, ticks), (_, newer) -> newer);
      return ticks;
    }

    private Intervals index(long[] entities) {
      int[] firsts = new int[entities.length];
      int[] lasts = new int[entities.length];
      for (int place = 0; place < entities.length; place++) {
        long e = entities[place];
        long word = word(e);
        firsts[place] = firstTick(e, word);
        lasts[place] = word == 0 ? Intervals.ENDLESS : lastTick(e, word);
      }
      return new Intervals(firsts, lasts);
    }

    /** A transaction's is blank, since it lies beyond every family. */
    private long word(long e) {
      long family = Ids.family(e);
      long number = family >>> PAGE_BITS;
      return number < seen.length
          ? (long) WORDS.getOpaque(seen[(int) number], (int) family & (PAGE_WORDS - 1))
          : 0;
    }
  }
}

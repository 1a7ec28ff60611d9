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
 * So a list keeps a {@link Roster} of them side by side, and only those that pass are looked up.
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

  /**
   * A list's words as they were at some t. They rule out as the table does, until a later change to
   * a word that was not blank lets more through.
   */
  static final class Roster {
    private final Object table;
    private final long[] entities;
    private final long coversT;

    /** The first and last tick in which each may hold the value. */
    private final int[] ticks;

    private Roster(Object table, long[] entities, long coversT) {
      this.table = table;
      this.entities = entities;
      this.coversT = coversT;
      this.ticks = new int[2 * entities.length];
    }

    int heapBytes() {
      return 160 + 2 * Long.BYTES * entities.length;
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

  private final class Cut implements Sieve {
    // In this order, so that the pages hold all that is covered.
    private final long seenT = coversT;
    private final long[][] seen = pages;
    private final long t;

    /** The ticks below this one are wholly up to t. */
    private final int begun;

    /** The ticks above this one are wholly after t. */
    private final int last;

    private @Nullable Roster roster;

    Cut(long t) {
      this.t = t;
      begun = (int) tick(t + 1);
      last = (int) tick(t);
    }

    @Override
    public boolean admits(long e) {
      long word = word(e);
      return firstTick(e, word) <= last && lastTick(e, word) >= begun;
    }

    @Override
    public boolean vouchesFor(long e) {
      long word = word(e);
      return Ids.member(e) == 0 && gain(word) < begun && (word & NEVER) > last;
    }

    @Override
    public int leap(long[] entities, int from) {
      if (entities.length < LONG_LIST) {
        return Sieve.super.leap(entities, from);
      }
      int[] ticks = rosterOf(entities).ticks;
      for (int place = from; place < entities.length; place++) {
        if (((last - ticks[2 * place]) | (ticks[2 * place + 1] - begun)) >= 0
            && admits(entities[place])) {
          return place;
        }
      }
      return entities.length;
    }

    @SuppressWarnings("ReferenceEquality")
    private Roster rosterOf(long[] entities) {
      Roster known = roster;
      if (known != null && known.entities == entities) {
        return known;
      }
      long name =
          BitMixer.mix64(entities[0] * 31 + entities[entities.length - 1]) + entities.length;
      known = rosters.get(name);
      if (known == null
          || known.table != identity
          || known.entities != entities
          || Math.min(t, lastRegainT) > known.coversT) {
        known = newRoster(entities);
        rosters.merge(name, known, (_, newer) -> newer);
      }
      roster = known;
      return known;
    }

    private Roster newRoster(long[] entities) {
      Roster made = new Roster(identity, entities, seenT);
      for (int place = 0; place < entities.length; place++) {
        long e = entities[place];
        long word = word(e);
        made.ticks[2 * place] = firstTick(e, word);
        made.ticks[2 * place + 1] = word == 0 ? (int) NEVER : lastTick(e, word);
      }
      return made;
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

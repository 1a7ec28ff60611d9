package dev.varve.db.lists;

import com.carrotsearch.hppc.LongArrayList;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.varve.db.history.Sieve;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Search;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.Iterator;

/**
 * When each family's first member last gained a value and lost it, in one word a family. So a sieve
 * for any date is exact, except before the last time that an entity got the value back.
 * Thread-safe, and reading takes no lock.
 *
 * <p>The table grows in place. A word that changes after a reader's t still gives that reader a
 * right verdict, or none.
 *
 * <p>The words of a list's members lie all over the table, and each costs a miss of the processor's
 * caches. So a long list gets a {@link Roster}, and only those that pass it are looked up.
 */
public final class Spans implements Tenures {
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
  private static final int ROUGH_BITS = 16;
  private static final int ROUGH_NEVER = (1 << ROUGH_BITS) - 1;

  /**
   * For each member of a list, the first and last rough ticks between which it may hold the value.
   * A span only shrinks as time goes on, except for those in {@link #widened}.
   */
  private final class Roster {
    final int roughShift = Math.max(0, bitsOf(tick(coversT)) + 1 - ROUGH_BITS);
    final int[] spans;

    /** How many of the widenings it shows. */
    volatile long heard = widenings;

    Roster(long[] list) {
      long newest = newestFamily;
      long[][] seen = pages;
      spans = new int[list.length];
      for (int i = 0; i < list.length; i++) {
        long e = list[i];
        long word = word(seen, e);
        spans[i] =
            Ids.family(e) > newest
                ? ROUGH_NEVER
                : rough(firstTick(e, word)) << ROUGH_BITS | rough(lastTick(e, word));
      }
    }

    int rough(int tick) {
      return Math.min(tick >>> roughShift, ROUGH_NEVER);
    }
  }

  /** By the identity of their lists, with which they go. */
  private final Cache<long[], Roster> rosters;

  /** A ring of the last families that got the value back, or first got it after a later one. */
  private final int[] widened = new int[1024];

  private volatile long widenings;

  /** The highest family that has a word. */
  private volatile long newestFamily;

  /** A tick is one transaction, or in a very long log two to this power. */
  private final int shift;

  private volatile long[][] pages = {};
  private volatile long heapBytes;
  private volatile long coversT;

  /** Starts empty, with ticks that reach to twice some t at least. */
  public Spans(long t, long rosterBytes) {
    shift = Math.max(0, bitsOf(t) + 2 - TICK_BITS);
    rosters =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .weakKeys()
            .maximumWeight(rosterBytes)
            .<long[], Roster>weigher((list, unused) -> Integer.BYTES * list.length)
            .build();
  }

  private static int bitsOf(long number) {
    return Long.SIZE - Long.numberOfLeadingZeros(number);
  }

  public static long heapBytesFor(long families) {
    return (families + PAGE_WORDS) * Long.BYTES;
  }

  @Override
  public long heapBytes() {
    return heapBytes;
  }

  @Override
  public long coversT() {
    return coversT;
  }

  public boolean canReach(long t) {
    return tick(t + 1) < NEVER;
  }

  /**
   * Fills a new table, before anyone else has it.
   *
   * @param history the value's datoms up to t, with each entity's in order of time
   */
  public void fill(Iterator<Datom> history, long t) {
    long afterT = coversT;
    history.forEachRemaining(datom -> {
      if (datom.t() > afterT && !Ids.isTransaction(datom.e())) {
        see(datom);
      }
    });
    coversT = Math.max(afterT, t);
  }

  /** As {@link #fill}, for datoms in memory that start no later than {@link #coversT}. */
  public synchronized void extend(Iterable<Datom> later, long t) {
    fill(later.iterator(), t);
  }

  /** Takes a t up to {@link #coversT}. */
  public Sieve at(long t) {
    return new Cut(t);
  }

  /** Ticks start at 1, so that no word that has been written is blank. */
  private long tick(long t) {
    return (t >> shift) + 1;
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // There is one writer.
  private void see(Datom datom) {
    int family = (int) Ids.family(datom.e());
    long[] page = pageToWrite(family >>> PAGE_BITS);
    int place = family & (PAGE_WORDS - 1);
    long old = page[place];
    long word = old;
    long tick = tick(datom.t());
    if (Ids.member(datom.e()) != 0) {
      word |= HELD_BY_PART;
    } else if (datom.added()) {
      long earlier = (word & ~HELD_BY_PART) == 0 ? 0 : HELD_EARLIER;
      word = (word & HELD_BY_PART) | earlier | (tick << TICK_BITS) | NEVER;
    } else {
      word = (word & ~NEVER) | tick;
    }
    WORDS.setOpaque(page, place, word);
    if (family > newestFamily) {
      newestFamily = family;
    } else if (datom.added() && word != old) {
      widened[(int) (widenings % widened.length)] = family;
      widenings++;
    }
  }

  private Roster rosterOf(long[] list) {
    Roster roster = rosters.getIfPresent(list);
    if (roster == null || (roster.heard != widenings && !caughtUp(roster, list))) {
      roster = new Roster(list);
      rosters.put(list, roster);
    }
    return roster;
  }

  /** Has a roster pass those that have widened since, unless it is better made anew. */
  private synchronized boolean caughtUp(Roster roster, long[] list) {
    if (widenings - roster.heard > Math.min(widened.length, list.length / 4)) {
      return false;
    }
    for (long next = roster.heard; next < widenings; next++) {
      int family = widened[(int) (next % widened.length)];
      int place = Search.first(list.length, i -> Ids.family(list[i]) >= family);
      while (place < list.length && Ids.family(list[place]) == family) {
        roster.spans[place++] = ROUGH_NEVER;
      }
    }
    roster.heard = widenings;
    return true;
  }

  /** A transaction's is blank, since it lies beyond every family. */
  private static long word(long[][] pages, long e) {
    long family = Ids.family(e);
    long number = family >>> PAGE_BITS;
    return number < pages.length
        ? (long) WORDS.getOpaque(pages[(int) number], (int) family & (PAGE_WORDS - 1))
        : 0;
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
    private final long[][] seen = pages;

    /** The ticks below this one are wholly up to t. */
    private final int begun;

    /** The ticks above this one are wholly after t. */
    private final int last;

    Cut(long t) {
      begun = (int) tick(t + 1);
      last = (int) tick(t);
    }

    @Override
    public boolean admits(long e) {
      long word = word(seen, e);
      return ((last - firstTick(e, word)) | (lastTick(e, word) - begun)) >= 0;
    }

    @Override
    public boolean vouchesFor(long e) {
      long word = word(seen, e);
      return Ids.member(e) == 0 && gain(word) < begun && (word & NEVER) > last;
    }

    @Override
    public long[] shortlist(long[] list) {
      if (list.length < LONG_LIST) {
        return list;
      }
      Roster roster = rosterOf(list);
      int from = roster.rough(begun);
      int to = roster.rough(last);
      LongArrayList passed = new LongArrayList(LONG_LIST);
      for (int i = 0; i < list.length; i++) {
        int span = roster.spans[i];
        if (((to - (span >>> ROUGH_BITS)) | ((span & ROUGH_NEVER) - from)) >= 0) {
          passed.add(list[i]);
        }
      }
      return passed.toArray();
    }
  }
}

package dev.varve.index.run;

import dev.varve.model.Datom;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Open runs that tile (0, {@link #indexedT}], read as one. Immutable and thread-safe.
 *
 * <p>Each read names the stretch of time that it wants, ({@code afterT}, {@code upToT}], touches
 * only the runs that overlap it, and returns only datoms inside it, in {@link
 * dev.varve.model.Index#historyOrder history order}. A read fails with {@code GONE} if one of the
 * runs has been collected: make it again on a newer root.
 */
public interface Runs {
  /** Nothing is added to a batch of short reads that has reached this size. */
  int BATCH_BYTES = 8 << 20;

  long indexedT();

  /** Returns the schema as of {@link #indexedT}. */
  Schema schema();

  /** Returns the highest family that has a datom, or 0. */
  long lastFamily();

  /** Tells, from memory, whether a family may have datoms in the runs that overlap this stretch. */
  boolean mayHoldFamily(long family, long afterT, long upToT);

  /** Returns, from memory, the families that may have datoms after t. */
  default RoaringBitmap familiesAfter(long t) {
    return RoaringBitmap.bitmapOfRange(0, lastFamily() + 1);
  }

  /** As {@link #familiesAfter}, without those of a run that began before t. */
  default RoaringBitmap familiesSurelyAfter(long t) {
    return new RoaringBitmap();
  }

  /** As {@link #mayHoldFamily}, for an attribute's value, by the filters that are loaded. */
  boolean mayHoldValue(int a, Object value, long afterT, long upToT);

  /** Tells whether some run has an attribute in no order by value, so that a look-up scans it. */
  default boolean lacksIndex(int a) {
    return false;
  }

  /**
   * Tells, from memory, how far back from {@code upToT} a read of an entity's attribute can go and
   * meet at most so many runs that may hold its datoms.
   *
   * @return the t after which that stretch starts, which is 0 if there are no more such runs
   */
  long reachBack(long e, int a, long upToT, int runs);

  /** Tells, from memory, whether an entity's attribute may have datoms in this stretch. */
  default boolean mayHoldField(long e, int a, long afterT, long upToT) {
    return reachBack(e, a, upToT, 0) > afterT;
  }

  /**
   * Fetches how the holders of one value changed, for each run of a read of that value. Common
   * values are stored so, and others are scanned.
   *
   * @param byEra whether to cut up a run in which many holders came and went
   */
  CompletableFuture<List<Holding>> holdings(Read read, boolean byEra);

  /** Estimates, from memory, what {@link #holdings} costs, in datoms scanned. */
  long holdingsCost(Read read);

  /**
   * Fetches several short scans together, in one round trip once the filters are loaded: families,
   * transactions' entities, unique values, the refs to an entity.
   *
   * @param maxDatoms a scan that holds more than this is given up, and reported as incomplete. So
   *     is one whose values pass 4 MiB, and 32 bytes for each of these
   * @return results for the first of the reads, in order. It stops once they take {@link
   *     #BATCH_BYTES} or their blocks are likely to, and never before the first. Ask again for the
   *     rest
   */
  CompletableFuture<List<Fetched>> fetch(List<Read> reads, int maxDatoms);

  /** Gives a taker those of some families that have datoms up to t, in order. Blocks. */
  void families(RoaringBitmap families, long upToT, int maxDatoms, FamilyTaker taker);

  /**
   * Streams a scan of any length, reading ahead. The iterator blocks. An AVET scan works on any
   * attribute, though slowly in runs that were written before it was indexed.
   */
  Iterator<Datom> scan(Read read);

  /**
   * As {@link #scan(Read)}.
   *
   * @param room is told what the scan will hold before it fetches or sorts much, and may throw
   */
  default Iterator<Datom> scan(Read read, LongConsumer room) {
    return scan(read);
  }

  /**
   * Fetches the last datom of an entity's attribute up to t, as a list of one or none, with one
   * seek a run however many revisions there were.
   */
  CompletableFuture<List<Datom>> last(long e, int a, long upToT);

  /**
   * Fetches the last datom up to t of each of many entities' attributes, reading few runs.
   *
   * @return the datoms in the order of the seeks, without those that found none. It fails as too
   *     large once they pass {@link #BATCH_BYTES}
   */
  CompletableFuture<List<Datom>> latest(List<Seek> seeks, long upToT);

  /**
   * Returns the assertion that holds at t for a single-valued attribute of a first member, or null
   * if memory does not show one. It comes to show those that {@link #latest} is often asked for.
   */
  default @Nullable Datom peekValue(long e, int a, long upToT) {
    return null;
  }

  /** Fetches the last indexed transaction at or before an instant, or 0 if there is none. */
  CompletableFuture<Long> tAt(long instantMicros);

  /**
   * Searches the full-text indexes of the runs that start before t. Blocks.
   *
   * @return null if a scan of the attribute would serve better
   */
  default TextRead.@Nullable Proposal propose(TextRead read, long upToT) {
    return null;
  }

  /** Estimates, from memory, how many datoms a read returns. */
  long estimate(Read read);

  /**
   * A scan over a stretch of time.
   *
   * @param netOnly whether an assertion and its retraction, both inside the stretch, may be left
   *     out together. That is right for a reader who wants only what holds at {@code upToT} or
   *     later
   */
  record Read(Scan scan, long afterT, long upToT, boolean netOnly) {}

  /** Takes whole families. */
  interface FamilyTaker {
    /** Takes datoms that last only until it returns, or null if {@link #fetch} would give up. */
    void take(long family, @Nullable List<Datom> datoms);
  }

  /** Asks for an entity's last datom of an attribute, if that came after some t. */
  record Seek(long e, int a, long afterT) {}

  /** The datoms of one read. If it is not complete, there are none. */
  record Fetched(List<Datom> datoms, boolean complete) {}
}

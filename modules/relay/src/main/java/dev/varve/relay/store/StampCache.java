package dev.varve.relay.store;

import dev.varve.db.Db;
import dev.varve.db.changes.Changes;
import dev.varve.index.run.format.PackedDatoms;
import dev.varve.model.BuiltIns;
import dev.varve.model.ByteWriter;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Instants;
import dev.varve.model.Scan;
import dev.varve.model.Search;
import dev.varve.model.ValueCodec;
import java.time.Instant;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;

/**
 * The {@link Changes#stamps stamps} of the latest transactions, with none left out, so that neither
 * a date nor a history has to decode a block of the runs. It grows forwards with the feed, and
 * backwards from the runs, as far as its memory goes. Thread-safe, and reading takes no lock.
 *
 * <pre>
 * stamp = instant:signed length:varint (a:varint value)*
 * </pre>
 */
public final class StampCache {
  static final int PAGE = 4096;

  /** Each takes about a microsecond to load. */
  private static final int MOST_PAGES = 4096;

  /** A longer stamp is left to the runs, and only its instant is kept. */
  private static final int MOST_FACT_BYTES = 1 << 10;

  /** Consecutive transactions. A place is written before {@link #size} covers it, and only once. */
  private static final class Page {
    final long[] micros = new long[PAGE];
    final int[] ends = new int[PAGE + 1];
    volatile byte[] facts = new byte[0];
    volatile int size;

    @SuppressWarnings("NonAtomicVolatileUpdate") // One thread at a time adds.
    void add(long instantMicros, ByteWriter more) {
      int start = ends[size];
      int end = start + (more.size() <= MOST_FACT_BYTES ? more.size() : 0);
      if (end > facts.length || size == PAGE - 1) {
        facts = Arrays.copyOf(facts, size == PAGE - 1 ? end : 2 * end);
      }
      System.arraycopy(more.buffer(), 0, facts, start, end - start);
      micros[size] = instantMicros;
      ends[size + 1] = end;
      size++;
    }

    long heapBytes() {
      return (long) PAGE * (Long.BYTES + Integer.BYTES) + facts.length;
    }
  }

  /** Only the last page is not full. The first may begin before there were any transactions. */
  private record Pages(long firstT, Page[] all) {
    long endT() {
      return firstT + (all.length - 1L) * PAGE + all[all.length - 1].size;
    }

    long microsAt(int place) {
      return all[place / PAGE].micros[place % PAGE];
    }

    long heapBytes() {
      return Arrays.stream(all).mapToLong(Page::heapBytes).sum();
    }
  }

  private final long heapBytes;
  private final ByteWriter facts = new ByteWriter();
  private volatile Pages pages;

  /** Starts with none, after transaction t. */
  StampCache(long heapBytes, long t) {
    this.heapBytes = heapBytes;
    pages = new Pages(t + 1, new Page[] {new Page()});
  }

  /** Writes a stamp from its datoms. */
  public static void write(List<Datom> stamp, ByteWriter out) {
    ByteWriter facts = new ByteWriter();
    long micros = 0;
    for (Datom datom : stamp) {
      micros = take(datom, micros, facts);
    }
    out.writeSigned(micros).writeBytes(facts.toArray());
  }

  /** Writes a transaction's stamp if it has that, and tells whether it has. */
  public boolean write(long t, ByteWriter out) {
    Pages now = pages;
    if (t < now.firstT || t >= now.endT()) {
      return false;
    }
    Page page = now.all[(int) ((t - now.firstT) / PAGE)];
    int place = (int) ((t - now.firstT) % PAGE);
    int length = page.ends[place + 1] - page.ends[place];
    if (length > 0) {
      out.writeSigned(page.micros[place]).writeVarLong(length);
      out.writeRaw(page.facts, page.ends[place], length);
    }
    return length > 0;
  }

  /** Finds the last transaction up to t that is at or before an instant, or 0. Else returns -1. */
  public long tAt(long instantMicros, long t) {
    Pages now = pages;
    if (t < now.firstT || t >= now.endT()) {
      return -1;
    }
    int count = (int) (t - now.firstT + 1);
    int earlier = Search.first(count, place -> now.microsAt(place) > instantMicros);
    return earlier == 0 ? -1 : Math.max(0, now.firstT + earlier - 1);
  }

  /** Takes a committed transaction. It forgets what it had unless this is the next, or a repeat. */
  synchronized void add(long t, long instantMicros, PackedDatoms datoms) {
    Pages now = pages;
    if (t < now.endT()) {
      return;
    } else if (t > now.endT()) {
      now = new Pages(t, new Page[] {new Page()});
    } else if (now.all[now.all.length - 1].size == PAGE) {
      Page[] more = Arrays.copyOf(now.all, now.all.length + 1);
      more[now.all.length] = new Page();
      now = new Pages(now.firstT, more);
      while (now.all.length > 2 && !fits(now)) {
        now = new Pages(now.firstT + PAGE, Arrays.copyOfRange(now.all, 1, now.all.length));
      }
    }
    facts.truncate(0);
    // A transaction's own datoms come last.
    for (int i = datoms.size() - 1; i >= 0 && datoms.e(i) >= Ids.transaction(t); i--) {
      if (isFact(datoms.a(i)) && datoms.e(i) == Ids.transaction(t)) {
        datoms.writeValue(i, facts.writeVarLong(datoms.a(i)));
      }
    }
    now.all[now.all.length - 1].add(instantMicros, facts);
    pages = now;
  }

  /** Adds some transactions before those that it has, and tells whether there may be more. Blocks. */
  public boolean loadEarlier(Db db) {
    Pages before = pages;
    long endT = before.firstT;
    if (endT <= 1 || endT - 1 > db.t() || !fits(before)) {
      return false;
    }
    long firstT = Math.max(1, endT - PAGE);
    Page page = new Page();
    ByteWriter own = new ByteWriter();
    while (endT - PAGE + page.size < firstT) {
      page.add(Long.MIN_VALUE, own);
    }
    Scan scan = Scan.all(Index.EAVT).entities(Ids.transaction(firstT), Ids.transaction(endT - 1));
    long micros = 0;
    long t = firstT;
    for (Iterator<Datom> all = db.asOf(endT - 1).history(scan, firstT - 1); all.hasNext(); ) {
      Datom datom = all.next();
      if (datom.t() == Ids.t(datom.e())) {
        if (datom.t() > t) {
          page.add(micros, own);
          own.truncate(0);
          t = datom.t();
        }
        micros = take(datom, micros, own);
      }
    }
    page.add(micros, own);
    return page.size == PAGE && prepend(page, endT);
  }

  private synchronized boolean prepend(Page page, long endT) {
    Pages now = pages;
    if (now.firstT == endT) {
      Page[] more = new Page[now.all.length + 1];
      more[0] = page;
      System.arraycopy(now.all, 0, more, 1, now.all.length);
      pages = new Pages(endT - PAGE, more);
    }
    return now.firstT == endT;
  }

  private boolean fits(Pages some) {
    return some.all.length <= MOST_PAGES && some.heapBytes() <= heapBytes;
  }

  /** Adds one of a transaction's own datoms to its facts, or else returns the instant that it is. */
  private static long take(Datom datom, long micros, ByteWriter facts) {
    if (isFact(datom.a())) {
      ValueCodec.write(facts.writeVarLong(datom.a()), datom.v());
    }
    return datom.a() == BuiltIns.TX_INSTANT ? Instants.toMicros((Instant) datom.v()) : micros;
  }

  private static boolean isFact(int a) {
    return a != BuiltIns.TX_INSTANT && Changes.isOfStamp(a);
  }
}

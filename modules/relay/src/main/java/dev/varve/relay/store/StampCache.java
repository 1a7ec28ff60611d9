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
 * backwards from the runs, as far as its memory goes. A stamp is written as {@link
 * dev.varve.feed.QueryProtocol.HistoryRows} has it. Thread-safe, and reading takes no lock.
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

  /** The stamps at one moment. Only the last page is not full. */
  public static final class Pages {
    /** The first page may begin before there were any transactions. */
    private final long firstT;

    private final Page[] all;

    private Pages(long firstT, Page... all) {
      this.firstT = firstT;
      this.all = all;
    }

    public boolean has(long t) {
      if (t < firstT || t >= endT()) {
        return false;
      }
      int[] ends = pageOf(t).ends;
      return ends[placeOf(t) + 1] > ends[placeOf(t)];
    }

    /** Writes a stamp that it {@link #has}. */
    public void write(long t, ByteWriter out) {
      Page page = pageOf(t);
      int place = placeOf(t);
      int length = page.ends[place + 1] - page.ends[place];
      out.writeSigned(page.micros[place]).writeVarLong(length);
      out.writeRaw(page.facts, page.ends[place], length);
    }

    /** Finds the last transaction up to t that is at or before an instant, or 0. Else gives -1. */
    public long tAt(long instantMicros, long t) {
      if (t < firstT || t >= endT()) {
        return -1;
      }
      int earlier =
          Search.first((int) (t - firstT + 1), i -> all[i / PAGE].micros[i % PAGE] > instantMicros);
      return earlier == 0 ? -1 : Math.max(0, firstT + earlier - 1);
    }

    private Page pageOf(long t) {
      return all[(int) ((t - firstT) / PAGE)];
    }

    private int placeOf(long t) {
      return (int) ((t - firstT) % PAGE);
    }

    private long endT() {
      return firstT + (all.length - 1L) * PAGE + all[all.length - 1].size;
    }

    private long heapBytes() {
      return Arrays.stream(all).mapToLong(Page::heapBytes).sum();
    }
  }

  private final long heapBytes;
  private final ByteWriter facts = new ByteWriter();
  private volatile Pages pages;

  /** Whether it has dropped a page, which is then not worth loading again. */
  private volatile boolean hasFilled;

  /** Starts with none, after transaction t. */
  StampCache(long heapBytes, long t) {
    this.heapBytes = heapBytes;
    pages = new Pages(t + 1, new Page());
  }

  /** Forgets what it had. */
  synchronized void startAfter(long t) {
    hasFilled = false;
    pages = new Pages(t + 1, new Page());
  }

  /** Writes a stamp from its datoms. */
  public static ByteWriter write(List<Datom> stamp) {
    ByteWriter facts = new ByteWriter();
    long micros = 0;
    for (Datom datom : stamp) {
      micros = take(datom, micros, facts);
    }
    return new ByteWriter().writeSigned(micros).writeBytes(facts.toArray());
  }

  public Pages now() {
    return pages;
  }

  /**
   * Takes a committed transaction, if it is the next. One that failed to be applied comes again.
   */
  synchronized void add(long t, long instantMicros, PackedDatoms datoms) {
    Pages now = pages;
    if (t != now.endT()) {
      return;
    } else if (now.all[now.all.length - 1].size == PAGE) {
      Page[] more = Arrays.copyOf(now.all, now.all.length + 1);
      more[now.all.length] = new Page();
      now = new Pages(now.firstT, more);
      while (now.all.length > 2 && !fits(now)) {
        hasFilled = true;
        now = new Pages(now.firstT + PAGE, Arrays.copyOfRange(now.all, 1, now.all.length));
      }
    }
    facts.truncate(0);
    for (int i = 0; i < datoms.size(); i++) {
      if (isFact(datoms.a(i)) && datoms.e(i) == Ids.transaction(t)) {
        datoms.writeValue(i, facts.writeVarLong(datoms.a(i)));
      }
    }
    now.all[now.all.length - 1].add(instantMicros, facts);
    pages = now;
  }

  /**
   * Adds some transactions before those that it has, and tells whether there may be more. Blocks.
   */
  public boolean loadEarlier(Db db) {
    Pages before = pages;
    long endT = before.firstT;
    if (endT <= 1 || endT - 1 > db.t() || hasFilled || !fits(before)) {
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

  /**
   * Adds one of a transaction's own datoms to its facts, or else returns the instant that it is.
   */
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

package dev.varve.relay.store;

import static dev.varve.relay.store.StampPage.STRIDE;

import dev.varve.db.Db;
import dev.varve.db.changes.Changes;
import dev.varve.index.run.ParallelTasks;
import dev.varve.index.run.format.PackedDatoms;
import dev.varve.model.BuiltIns;
import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Instants;
import dev.varve.model.Scan;
import dev.varve.model.Search;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Changes#stamps stamps} of the latest transactions, with none left out, so that neither
 * a date nor a history has to fetch and decode a block of the runs. It grows forwards with the
 * feed, and backwards from the runs, as far as its memory goes. A stamp is written as {@link
 * dev.varve.feed.QueryProtocol.HistoryRows} has it. Thread-safe, and reading takes no lock.
 */
public final class StampCache {
  static final int PAGE = StampPage.SIZE;

  /** A longer stamp is left to the runs, and only its instant is kept. */
  private static final int MOST_FACT_BYTES = 1 << 10;

  /** A scan of fewer would mostly wait for storage. */
  private static final int PAGES_PER_SCAN = 32;

  /** The stamps at one moment. Only the last page is not full. */
  public final class Pages {
    /** The first page may begin before there were any transactions. */
    private final long firstT;

    private final StampPage[] all;

    private Pages(long firstT, StampPage... all) {
      this.firstT = firstT;
      this.all = all;
    }

    /** Returns a transaction's stamp, or null if it is not kept. */
    public @Nullable ByteWriter get(long t) {
      if (t < firstT || t >= endT()) {
        return null;
      }
      StampPage.Reader entry = reader(t - firstT);
      for (long left = (t - firstT) % STRIDE; left >= 0; left--) {
        entry.next();
      }
      ByteReader coded = entry.facts();
      return coded.remaining() == 0 ? null : stamp(entry.micros, facts.decode(coded));
    }

    /** Finds the last transaction up to t that is at or before an instant, or 0. Else gives -1. */
    public long tAt(long instantMicros, long t) {
      if (t < firstT || t >= endT()) {
        return -1;
      }
      int marks = PAGE / STRIDE;
      int begun =
          Search.first(
              (int) ((t - firstT) / STRIDE) + 1,
              i -> all[i / marks].markedMicros(i % marks * STRIDE) > instantMicros);
      if (begun == 0) {
        return -1;
      }
      long place = (begun - 1L) * STRIDE;
      long last = Math.min(t - firstT, place + STRIDE - 1);
      StampPage.Reader entry = reader(place).next();
      while (place < last && entry.next().micros <= instantMicros) {
        place++;
      }
      return Math.max(0, firstT + place);
    }

    private StampPage.Reader reader(long place) {
      return all[(int) (place / PAGE)].new Reader((int) (place % PAGE));
    }

    private long endT() {
      return firstT + (all.length - 1L) * PAGE + all[all.length - 1].size();
    }
  }

  private final long mostBytes;
  private final StampFacts facts = new StampFacts();
  private volatile Pages pages;

  /** Of the full pages. */
  private long bytes;

  /** Whether it has had no room, after which nothing earlier is worth loading. */
  private volatile boolean hasFilled;

  /** Starts with none, after transaction t. */
  StampCache(long mostBytes, long t) {
    this.mostBytes = mostBytes;
    pages = new Pages(t + 1, new StampPage());
  }

  /** Forgets what it had. */
  synchronized void startAfter(long t) {
    hasFilled = false;
    bytes = 0;
    pages = new Pages(t + 1, new StampPage());
  }

  /** Writes a stamp from its datoms. */
  public static ByteWriter write(List<Datom> stamp) {
    ByteWriter facts = new ByteWriter();
    long micros = 0;
    for (Datom datom : stamp) {
      if (isFact(datom.a())) {
        StampFacts.write(datom.a(), datom.v(), facts);
      }
      micros = instantOr(micros, datom);
    }
    return stamp(micros, facts.toArray());
  }

  private static ByteWriter stamp(long micros, byte[] facts) {
    return new ByteWriter(facts.length + 16).writeSigned(micros).writeBytes(facts);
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
    } else if (now.all[now.all.length - 1].size() == PAGE) {
      bytes += now.all[now.all.length - 1].bytes();
      int dropped = 0;
      while (dropped < now.all.length - 1 && bytes > mostBytes) {
        hasFilled = true;
        bytes -= now.all[dropped++].bytes();
      }
      StampPage[] more = Arrays.copyOfRange(now.all, dropped, now.all.length + 1);
      more[more.length - 1] = new StampPage();
      now = new Pages(now.firstT + (long) dropped * PAGE, more);
    }
    ByteWriter coded = new ByteWriter(16);
    for (int i = 0; i < datoms.size(); i++) {
      if (isFact(datoms.a(i)) && datoms.e(i) == Ids.transaction(t)) {
        facts.code(datoms.a(i), datoms.get(i).v(), coded);
      }
    }
    put(instantMicros, coded, now.all[now.all.length - 1]);
    pages = now;
  }

  /**
   * Adds some transactions before those that it has, and tells whether there may be more. Blocks.
   */
  public boolean loadEarlier(Host host, Db db, int threads) {
    long endT = firstT();
    if (endT <= 1 || endT - 1 > db.t() || hasFilled) {
      return false;
    }
    long surelyFit = (mostBytes - bytes()) / (PAGE * MOST_FACT_BYTES);
    long each = PAGE * (long) Math.clamp(surelyFit / threads, 1, PAGES_PER_SCAN);
    List<Supplier<List<StampPage>>> scans =
        LongStream.iterate(endT, end -> end > 1, end -> end - each)
            .limit(Math.clamp(surelyFit, 1, threads))
            .<Supplier<List<StampPage>>>mapToObj(end -> () -> read(db, end - each, end).reversed())
            .toList();
    return prepend(
        ParallelTasks.run(host, threads, scans).stream().flatMap(List::stream).toList(), endT);
  }

  /** Returns the full pages from one t to before another, but for those with no transaction. */
  private List<StampPage> read(Db db, long startT, long endT) {
    long firstT = Math.max(1, startT);
    Scan scan = Scan.all(Index.EAVT).entities(Ids.transaction(firstT), Ids.transaction(endT - 1));
    List<StampPage> read = new ArrayList<>(List.of(new StampPage()));
    ByteWriter coded = new ByteWriter();
    for (long unused = Math.floorMod(firstT - endT, PAGE); unused > 0; unused--) {
      read.getLast().add(Long.MIN_VALUE, coded);
    }
    long micros = 0;
    long t = firstT;
    long count = 1;
    for (Iterator<Datom> all = db.asOf(endT - 1).history(scan, firstT - 1); all.hasNext(); ) {
      Datom datom = all.next();
      if (datom.t() == Ids.t(datom.e())) {
        if (datom.t() > t) {
          put(micros, coded, read.getLast());
          if (read.getLast().size() == PAGE) {
            read.add(new StampPage());
          }
          t = datom.t();
          count++;
        }
        if (isFact(datom.a())) {
          facts.code(datom.a(), datom.v(), coded);
        }
        micros = instantOr(micros, datom);
      }
    }
    put(micros, coded, read.getLast());
    if (count != endT - firstT) {
      throw VarveException.corrupt("a transaction before " + endT + " has no stamp");
    }
    return read;
  }

  /** Empties the writer. */
  private static void put(long micros, ByteWriter coded, StampPage page) {
    coded.truncate(coded.size() <= MOST_FACT_BYTES ? coded.size() : 0);
    page.add(micros, coded);
    coded.truncate(0);
  }

  /** Takes the pages that end before some t, the latest first. */
  private synchronized boolean prepend(List<StampPage> earlier, long endT) {
    if (firstT() != endT) {
      return false;
    }
    List<StampPage> more = new ArrayList<>();
    for (StampPage page : earlier) {
      hasFilled |= bytes + page.bytes() > mostBytes;
      if (!hasFilled) {
        bytes += page.bytes();
        more.addFirst(page);
      }
    }
    long firstT = endT - (long) more.size() * PAGE;
    Collections.addAll(more, pages.all);
    pages = new Pages(firstT, more.toArray(StampPage[]::new));
    return !hasFilled;
  }

  private synchronized long bytes() {
    return bytes;
  }

  /** Returns where its stamps begin, which is 1 or less once it has them all. */
  long firstT() {
    return pages.firstT;
  }

  private static long instantOr(long micros, Datom datom) {
    return datom.a() == BuiltIns.TX_INSTANT ? Instants.toMicros((Instant) datom.v()) : micros;
  }

  private static boolean isFact(int a) {
    return a != BuiltIns.TX_INSTANT && Changes.isOfStamp(a);
  }
}

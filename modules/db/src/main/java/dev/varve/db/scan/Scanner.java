package dev.varve.db.scan;

import dev.varve.db.history.Datoms;
import dev.varve.db.history.HeapSize;
import dev.varve.db.history.Key;
import dev.varve.db.memory.Allowance;
import dev.varve.db.memory.Hold;
import dev.varve.db.memory.ReadMemory;
import dev.varve.db.novelty.Tiers;
import dev.varve.db.novelty.Views;
import dev.varve.index.run.Runs;
import dev.varve.model.Attribute;
import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** Reads what the cache does not hold, by streaming the runs and novelty. Thread-safe. */
public final class Scanner {
  /** Wildcard reads of a giant entity fetch this much of each attribute in their first round. */
  private static final int SHORT_ATTRIBUTE_DATOMS = 256;

  /** What a scan of all entities takes for each unindexed transaction. */
  private static final long FRAME_CURSOR_BYTES = 256;

  private interface Opener {
    Iterator<Datom> open(Scan rest, Runs from, LongConsumer room);
  }

  private final Host host;
  private final Supplier<Tiers> tiers;
  private final NewestRuns runs;
  private final Views views;
  private final ReadMemory memory;

  public Scanner(
      Host host, Supplier<Tiers> tiers, NewestRuns runs, Views views, ReadMemory memory) {
    this.host = host;
    this.tiers = tiers;
    this.runs = runs;
    this.views = views;
    this.memory = memory;
  }

  /**
   * Streams the datoms that hold, in bounded memory.
   *
   * @param speculative datoms of transactions after t that are to count too, in history order
   * @param read counts the scan's buffers and steps. Without it, buffers count only during a step
   */
  public Iterator<Datom> facts(
      Scan scan, long t, List<Datom> speculative, @Nullable Allowance read) {
    return facts(
        scan,
        t,
        speculative,
        read,
        unused -> {},
        first -> {
          Iterator<Datom> all = longList(Scan.entity(first.e(), first.a()), t, speculative, read);
          return StreamSupport.stream(
                  Spliterators.spliteratorUnknownSize(all, Spliterator.ORDERED), false)
              .filter(scan::contains)
              .iterator();
        });
  }

  /** As {@link #facts(Scan, long, List, Allowance)}, for one entity's attribute. */
  public Iterator<Datom> longList(
      Scan field, long t, List<Datom> speculative, @Nullable Allowance read) {
    return new LongList(
        () -> history(field, -1, t, speculative, read), steps(read), new Hold(memory, read));
  }

  /** Takes {@code buffered} and {@code longList} as {@link Datoms#holding} does. */
  private Iterator<Datom> facts(
      Scan scan,
      long t,
      List<Datom> speculative,
      @Nullable Allowance read,
      Consumer<Datom> buffered,
      @Nullable Function<Datom, Iterator<Datom>> longList) {
    return resuming(
        scan,
        Datoms.factOrder(scan.index()),
        read,
        (rest, from, room) ->
            Datoms.holding(
                open(new Runs.Read(rest, -1, t, true), from, speculative, room),
                scan.index(),
                buffered,
                steps(read),
                longList));
  }

  private static Runnable steps(@Nullable Allowance read) {
    return read == null ? () -> {} : () -> read.take(0);
  }

  /** Takes the last two arguments as {@link #facts(Scan, long, List, Allowance)} does. */
  public Iterator<Datom> history(
      Scan scan, long afterT, long t, List<Datom> speculative, @Nullable Allowance read) {
    return resuming(
        scan,
        scan.index().historyOrder(),
        read,
        (rest, from, room) -> open(new Runs.Read(rest, afterT, t, false), from, speculative, room));
  }

  /**
   * Reads an entity with too long a history to cache, with one seek for a single value. Those are
   * made together, and counted as they land.
   *
   * @param single hears of each such value in turn
   */
  public List<Datom> giantEntity(
      long e,
      List<Attribute> attributes,
      long t,
      List<Datom> speculative,
      Allowance allowance,
      Consumer<Datom> single) {
    Tiers now = tiers.get();
    Hold landed = allowance.hold();
    List<Supplier<Iterator<Datom>>> parts = new ArrayList<>();
    for (Attribute attribute : maybeUsed(e, attributes, t, speculative)) {
      Scan scan = Scan.entity(e, attribute.id());
      List<Datom> own = Datoms.select(speculative, scan, now.schema());
      if (attribute.everMany() || !own.isEmpty() || e < Ids.FIRST_USER_MEMBER) {
        parts.add(() -> facts(scan, t, own, null, allowance::take, null));
      } else {
        CompletableFuture<List<Datom>> last =
            last(scan, t, now).thenApply(found -> holding(found, landed));
        parts.add(() -> {
          List<Datom> held = host.await(last);
          held.forEach(single);
          return held.iterator();
        });
      }
    }
    List<Datom> facts = new ArrayList<>();
    parts.forEach(part -> part.get().forEachRemaining(facts::add));
    return facts;
  }

  private static List<Datom> holding(List<Datom> last, Hold room) {
    List<Datom> held = last.stream().filter(Datom::added).toList();
    room.need(HeapSize.ofDatoms(held));
    return held;
  }

  /** Rules out, in one round trip, the attributes that an entity has never had. */
  public List<Attribute> maybeUsed(
      long e, List<Attribute> attributes, long t, List<Datom> speculative) {
    Tiers now = tiers.get();
    long indexedT = Math.min(t, now.indexedT());
    if (attributes.size() <= 1
        || !speculative.isEmpty()
        || indexedT == 0
        || e < Ids.FIRST_USER_MEMBER) {
      return attributes;
    }
    List<Runs.Read> reads =
        attributes.stream()
            .map(attribute -> new Runs.Read(Scan.entity(e, attribute.id()), 0, indexedT, false))
            .toList();
    Iterator<Runs.Fetched> results =
        host.await(runs.read(newest -> newest.fetch(reads, SHORT_ATTRIBUTE_DATOMS))).iterator();
    Set<Integer> recent = new HashSet<>();
    Key key = Key.entity(e);
    now.novelty()
        .visit(
            key.link(),
            key::scan,
            indexedT,
            t,
            datom -> {
              recent.add(datom.a());
              return true;
            });
    List<Attribute> used = new ArrayList<>();
    for (Attribute attribute : attributes) {
      Runs.Fetched result = results.hasNext() ? results.next() : null;
      if (result == null
          || !result.complete()
          || !result.datoms().isEmpty()
          || recent.contains(attribute.id())) {
        used.add(attribute);
      }
    }
    return used;
  }

  private CompletableFuture<List<Datom>> last(Scan scan, long t, Tiers now) {
    long sweptT = Math.min(t, now.sweptT());
    Datom recent = lastInNovelty(scan, t, now);
    if (recent != null) {
      return CompletableFuture.completedFuture(List.of(recent));
    }
    return sweptT == 0
        ? CompletableFuture.completedFuture(List.of())
        : runs.read(newest -> newest.last(scan.firstE(), scan.a(), sweptT));
  }

  /** Returns the last datom up to t of one entity's single-valued attribute, if novelty has one. */
  public static @Nullable Datom lastInNovelty(Scan scan, long t, Tiers now) {
    if (t <= now.sweptT()) {
      return null;
    }
    List<Datom> recent = new ArrayList<>(0);
    now.novelty()
        .visit(
            Key.entity(scan.firstE()).link(),
            () -> scan,
            now.sweptT(),
            t,
            datom -> (recent.isEmpty() || datom.t() == recent.getFirst().t()) && recent.add(datom));
    return recent.isEmpty() ? null : recent.getLast();
  }

  private Iterator<Datom> open(
      Runs.Read read, Runs from, List<Datom> speculative, LongConsumer room) {
    Tiers now = tiers.get();
    Scan scan = read.scan();
    long afterT = Math.max(0, read.afterT());
    long boundary = Math.min(read.upToT(), now.sweptT());
    List<Iterator<Datom>> streams = new ArrayList<>();
    if (afterT < boundary) {
      Runs reaching = from.indexedT() >= boundary ? from : runs.get();
      streams.add(reaching.scan(new Runs.Read(scan, afterT, boundary, read.netOnly()), room));
    }
    if (read.afterT() < 0) {
      streams.add(Datoms.select(BuiltIns.DATOMS, scan, Schema.BUILT_IN).iterator());
    }
    if (scan.index() == Index.EAVT
        && scan.firstE() != scan.lastE()
        && !Views.isWithinFamily(scan)) {
      room.accept(FRAME_CURSOR_BYTES * (read.upToT() - Math.max(afterT, boundary)));
    }
    long[] bufferedBytes = {0};
    Consumer<Datom> buffered = datom -> room.accept(bufferedBytes[0] += HeapSize.ofDatom(datom));
    views.open(now, scan, Math.max(afterT, boundary), read.upToT(), buffered, streams);
    streams.add(speculative.stream().filter(scan::contains).iterator());
    return Datoms.merge(streams, scan.index().historyOrder());
  }

  /**
   * Opens a stream again, after the last datom that it gave, when its runs are collected. This
   * wraps the finished stream, not that of the runs: other runs may leave out other assertions
   * together with their retractions, so a stream of net history cannot be spliced.
   */
  private Iterator<Datom> resuming(
      Scan scan, Comparator<Datom> order, @Nullable Allowance read, Opener opener) {
    return new Datoms.Source() {
      private Runs from = runs.get();
      private @Nullable Iterator<Datom> stream;
      private @Nullable Datom last;
      private @Nullable Hold buffers;

      @Override
      public @Nullable Datom advance() {
        try {
          return step();
        } finally {
          if (buffers != null && (read == null || last == null)) {
            buffers.clear();
            buffers = null;
          }
        }
      }

      private void makeRoom(long bytes) {
        if (bytes >= Hold.LARGE_BYTES) {
          buffers = buffers != null ? buffers : read != null ? read.ofScans() : memory.hold();
          buffers.growTo(bytes);
        }
      }

      private @Nullable Datom step() {
        for (int attempt = 0; ; attempt++) {
          try {
            last = stream == null ? reopen() : Datoms.poll(stream);
            return last;
          } catch (VarveException failure) {
            stream = null;
            host.await(runs.recover(from, failure, attempt));
          }
        }
      }

      private @Nullable Datom reopen() {
        from = runs.get();
        stream = opener.open(last == null ? scan : startingAt(last, scan), from, this::makeRoom);
        Datom next = Datoms.poll(stream);
        while (next != null && last != null && order.compare(next, last) <= 0) {
          next = Datoms.poll(stream);
        }
        return next;
      }
    };
  }

  /** Narrows a scan as far as it can be without losing a datom or anything after it. */
  public static Scan startingAt(Datom datom, Scan scan) {
    return isByEntity(scan) ? scan.entities(datom.e(), scan.lastE()) : fromValue(datom.v(), scan);
  }

  /** Tells whether the entities of a scan's datoms only rise. */
  public static boolean isByEntity(Scan scan) {
    return scan.index() == Index.EAVT
        || scan.index() == Index.AEVT
        || (scan.a() != Scan.ANY && scan.soleValue() != null);
  }

  public static Scan fromValue(Object v, Scan scan) {
    return new Scan(
        scan.index(), scan.a(), scan.firstE(), scan.lastE(), new Scan.Bound(v, true), scan.to());
  }
}

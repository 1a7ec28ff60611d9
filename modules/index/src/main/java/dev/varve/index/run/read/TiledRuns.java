package dev.varve.index.run.read;

import dev.varve.index.run.Holding;
import dev.varve.index.run.RunConfig;
import dev.varve.index.run.Runs;
import dev.varve.index.run.TextRead;
import dev.varve.index.run.cache.FilterCache;
import dev.varve.index.run.cache.FilterSlot;
import dev.varve.index.run.format.BlockDecoder;
import dev.varve.index.run.format.CommonValue;
import dev.varve.index.run.format.DatomRows;
import dev.varve.index.run.format.Key;
import dev.varve.index.run.format.PackedDatoms;
import dev.varve.model.Attribute;
import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Instants;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import dev.varve.model.Search;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import dev.varve.runtime.Workroom;
import dev.varve.storage.Block;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Reads open runs as one. A fetch that memory can answer is complete when it returns. Any other
 * sends its requests at once. Short replies are decoded on the thread that receives them, and the
 * rest in a task of their own.
 */
final class TiledRuns implements Runs {
  /** More than a datom takes in EAVT on average, so that a short scan needs one request. */
  private static final long REQUEST_BYTES_PER_DATOM = 32;

  /**
   * The caller caches what it fetches, so the blocks of a family this large are not kept as well.
   * That leaves the block cache to look-ups and small entities, where one block serves many reads.
   */
  private static final int LARGE_FAMILY_DATOMS = 16;

  /** So many bytes of bitmaps cost about as much to fetch as one datom to scan. */
  private static final int BITMAP_BYTES_PER_DATOM = 16;

  private static final long HEAVY_SCAN_DATOMS = 1 << 17;
  private static final long ALWAYS_FETCHED_BYTES = 4 << 20;

  /** Decoding this much holds up a network thread for well under a millisecond. */
  private static final int QUICK_BYTES = 32 << 10;

  private static final Scan DATES =
      new Scan(Index.AVET, BuiltIns.TX_INSTANT, 0, Long.MAX_VALUE, null, null);

  /** The room for a fetch that has shown itself to be large. */
  private static final long LARGE_FETCH_BYTES = LargeBlocks.COPIES * LargeBlocks.shown().bytes();

  /** Unwinds a fetch that needs more room than it has. */
  private static final class Uncounted extends RuntimeException {
    private static final long serialVersionUID = 1;

    final long wantedBytes;

    Uncounted(long wantedBytes) {
      super(null, null, false, false);
      this.wantedBytes = Math.max(wantedBytes, LARGE_FETCH_BYTES);
    }
  }

  /** Counts the rows of one fetch, which takes room as they grow. */
  private static final class Drained {
    private final Workroom.Place place;
    private long bytes;

    Drained(Workroom.Place place) {
      this.place = place;
    }

    void add(int valueBytes) {
      bytes += valueBytes + REQUEST_BYTES_PER_DATOM;
      if (bytes >= Workroom.LARGE_BYTES
          && LargeBlocks.COPIES * bytes > place.bytes()
          && !place.tryGrowTo(2 * LargeBlocks.COPIES * bytes)) {
        throw new Uncounted(2 * LargeBlocks.COPIES * bytes);
      }
    }
  }

  private final Host host;
  private final List<OpenRun> runs;
  private final Schema schema;
  private final FilterCache filters;
  private final RunConfig config;

  TiledRuns(Host host, List<OpenRun> runs, Schema schema, FilterCache filters, RunConfig config) {
    this.host = host;
    this.runs = runs;
    this.schema = schema;
    this.filters = filters;
    this.config = config;
  }

  @Override
  public long indexedT() {
    return runs.isEmpty() ? 0 : runs.getLast().ref.lastT();
  }

  @Override
  public Schema schema() {
    return schema;
  }

  @Override
  public long lastFamily() {
    return runs.stream()
        .filter(run -> !run.families.isEmpty())
        .mapToLong(run -> Integer.toUnsignedLong(run.families.last()))
        .max()
        .orElse(0);
  }

  @Override
  public boolean mayHoldFamily(long family, long afterT, long upToT) {
    long e = Ids.of(family, 0);
    for (OpenRun run : runs) {
      if (run.overlaps(afterT, upToT) && run.mayHoldEntities(e, e)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public RoaringBitmap familiesAfter(long t) {
    return RoaringBitmap.or(
        runs.stream().filter(run -> run.ref.lastT() > t).map(run -> run.families).iterator());
  }

  @Override
  public RoaringBitmap familiesSurelyAfter(long t) {
    return RoaringBitmap.or(
        runs.stream().filter(run -> run.ref.afterT() >= t).map(run -> run.families).iterator());
  }

  @Override
  public void families(RoaringBitmap families, long upToT, int maxDatoms, FamilyTaker taker) {
    new FamilyScan(runs, upToT, maxDatoms, mostValueBytes(maxDatoms), taker).read(families);
  }

  private static long mostValueBytes(int maxDatoms) {
    return Math.max(ALWAYS_FETCHED_BYTES, maxDatoms * REQUEST_BYTES_PER_DATOM);
  }

  @Override
  public boolean mayHoldValue(int a, Object value, long afterT, long upToT) {
    long hash = Key.hash(value);
    long nowNs = filters.nowNs();
    for (OpenRun run : runs) {
      if (run.overlaps(afterT, upToT) && run.stats(a) != null) {
        FilterSlot filter = run.filter(a);
        if (filter == null || !filter.rulesOut(hash, nowNs)) {
          return true;
        }
      }
    }
    return false;
  }

  @Override
  public boolean lacksIndex(int a) {
    return runs.stream().anyMatch(run -> run.lacksInAvet(a));
  }

  @Override
  public long reachBack(long e, int a, long upToT, int count) {
    int met = 0;
    for (int i = runs.size() - 1; i >= 0; i--) {
      OpenRun run = runs.get(i);
      if (run.overlaps(0, upToT) && run.mayHold(e, e, a) && met++ == count) {
        return Math.min(upToT, run.ref.lastT());
      }
    }
    return 0;
  }

  @Override
  public boolean mayHoldField(long e, int a, long afterT, long upToT) {
    for (int i = runs.size() - 1; i >= 0 && runs.get(i).ref.lastT() > afterT; i--) {
      if (runs.get(i).overlaps(afterT, upToT) && runs.get(i).mayHold(e, e, a)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public CompletableFuture<List<Holding>> holdings(Read read, boolean byEra) {
    ReadPlan plan = plan();
    List<Supplier<List<Holding>>> parts = new ArrayList<>();
    for (OpenRun run : runs) {
      CommonValue stored = stored(run, read);
      if (stored != null) {
        parts.add(stored.read(run, byEra));
      } else if (run.overlaps(read.afterT(), read.upToT())) {
        long afterT = Math.max(read.afterT(), run.ref.afterT());
        long lastT = Math.min(read.upToT(), run.ref.lastT());
        Cursor rows = plan.add(new Read(read.scan(), afterT, lastT, false));
        parts.add(() ->
            byEra
                ? HoldingBuilder.eras(afterT, lastT, rows)
                : HoldingBuilder.equalEras(afterT, lastT, 1, rows));
      }
    }
    plan.start(BlockStream.FIRST_READ_BYTES);
    Callable<List<Holding>> all =
        () -> parts.stream().flatMap(part -> part.get().stream()).toList();
    return holdingsCost(read) > HEAVY_SCAN_DATOMS
        ? host.spawnHeavy("run-holdings", all)
        : host.spawn(all);
  }

  @Override
  public long holdingsCost(Read read) {
    double datoms = 0;
    for (OpenRun run : runs) {
      CommonValue stored = stored(run, read);
      if (stored != null) {
        datoms += stored.wholeBytes() / (double) BITMAP_BYTES_PER_DATOM;
      } else if (run.overlaps(read.afterT(), read.upToT())) {
        datoms += Estimates.of(run, new Read(read.scan(), 0, Long.MAX_VALUE, false));
      }
    }
    return (long) datoms;
  }

  private static @Nullable CommonValue stored(OpenRun run, Read read) {
    return run.within(read.afterT(), read.upToT())
        ? run.common(read.scan().a(), Objects.requireNonNull(read.scan().soleValue()))
        : null;
  }

  @Override
  public CompletableFuture<List<Fetched>> fetch(List<Read> reads, int maxDatoms) {
    return fetch(reads, maxDatoms, 0);
  }

  /** Takes the room that an earlier try found it to need, or 0. */
  private CompletableFuture<List<Fetched>> fetch(List<Read> reads, int maxDatoms, long roomBytes) {
    Workroom.Place place = host.heap().workroom().place();
    return fetchIn(place, reads, maxDatoms, roomBytes)
        .whenComplete((unused, unused2) -> place.close())
        .exceptionallyCompose(failure ->
            failure.getCause() instanceof Uncounted uncounted
                ? fetch(reads, maxDatoms, uncounted.wantedBytes)
                : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<List<Fetched>> fetchIn(
      Workroom.Place place, List<Read> reads, int maxDatoms, long roomBytes) {
    Drained drained = new Drained(place);
    ReadPlan plan = plan();
    LargeBlocks.Tally tally = new LargeBlocks.Tally();
    Deque<Supplier<Fetched>> drains = new ArrayDeque<>();
    for (Iterator<Read> left = reads.iterator(); left.hasNext() && !tally.isFull(); ) {
      Read read = left.next();
      int first = plan.streams().size();
      Cursor cursor = plan.add(read);
      int end = plan.streams().size();
      plan.streams().subList(first, end).forEach(tally::add);
      drains.add(() -> {
        Fetched fetched = drain(cursor, maxDatoms, drained);
        if (read.scan().index() == Index.EAVT
            && read.scan().firstE() != read.scan().lastE()
            && fetched.datoms().size() >= LARGE_FAMILY_DATOMS) {
          plan.streams().subList(first, end).forEach(BlockStream::uncache);
        }
        plan.streams().subList(first, end).forEach(BlockStream::drop);
        return fetched;
      });
    }
    int firstReadBytes =
        tally.share(
            Math.clamp(
                maxDatoms * REQUEST_BYTES_PER_DATOM,
                BlockStream.FIRST_READ_BYTES,
                BlockStream.LARGEST_READ_BYTES));
    Supplier<List<Fetched>> work =
        () -> {
          try {
            return drainSome(drains, drained);
          } finally {
            drains.clear();
            plan.streams().forEach(BlockStream::drop);
          }
        };
    long wantedBytes = Math.max(roomBytes, LargeBlocks.COPIES * tally.largeBytes());
    if (wantedBytes > 0) {
      return inTurn(place, wantedBytes, () -> plan.start(firstReadBytes), work);
    }
    for (BlockStream stream : plan.streams()) {
      stream.room =
          unused -> {
            throw new Uncounted(0);
          };
    }
    CompletableFuture<?> answered = plan.start(firstReadBytes);
    return plan.fetchesLater()
        ? host.spawn(work::get)
        : finish(
            answered, plan.streams(), work, () -> CompletableFuture.failedFuture(new Uncounted(0)));
  }

  /** Sends the first requests and does the work, once there is so much room. */
  private <T> CompletableFuture<T> inTurn(
      Workroom.Place place, long bytes, Runnable start, Supplier<T> work) {
    return place
        .enter(bytes)
        .thenCompose(unused ->
            host.spawn(() -> {
              start.run();
              return work.get();
            }));
  }

  /** Lets go of each cursor once it has been read, since it holds a decoded block. */
  private static List<Fetched> drainSome(Deque<Supplier<Fetched>> drains, Drained drained) {
    List<Fetched> results = new ArrayList<>(drains.size());
    while (drained.bytes < BATCH_BYTES && !drains.isEmpty()) {
      results.add(drains.remove().get());
    }
    return results;
  }

  private static Fetched drain(Cursor cursor, int maxDatoms, Drained drained) {
    long bytesBefore = drained.bytes;
    DatomRows rows = new DatomRows(8, 128);
    long bytesLeft = mostValueBytes(maxDatoms);
    while (cursor.next()) {
      bytesLeft -= cursor.rows.length[cursor.at];
      if (rows.size >= maxDatoms || bytesLeft < 0) {
        drained.bytes = bytesBefore;
        return new Fetched(List.of(), false);
      }
      drained.add(cursor.rows.length[cursor.at]);
      rows.add(cursor.rows, cursor.at);
    }
    return new Fetched(new PackedDatoms(rows), true);
  }

  @Override
  public Iterator<Datom> scan(Read read) {
    return scan(read, unused -> {});
  }

  @Override
  public Iterator<Datom> scan(Read read, LongConsumer room) {
    Cursor cursor = plan().within(room).cursor(read);
    return new Iterator<>() {
      private boolean moved;
      private boolean found;
      private @Nullable RuntimeException failure;

      @Override
      public boolean hasNext() {
        if (failure != null) {
          throw failure;
        }
        if (!moved) {
          try {
            found = cursor.next();
          } catch (RuntimeException e) {
            // The cursors have lost their places, so going on could pass over datoms.
            failure = e;
            throw e;
          }
          moved = true;
        }
        return found;
      }

      @Override
      public Datom next() {
        if (!hasNext()) {
          throw new NoSuchElementException();
        }
        moved = false;
        return cursor.rows.datom(cursor.at);
      }
    };
  }

  @Override
  public CompletableFuture<List<Datom>> last(long e, int a, long upToT) {
    Key key = new Key().number(e).number(a);
    byte[] from = key.start();
    byte[] to = key.number(upToT).end();
    Scan scan = new Scan(Index.EAVT, a, e, e, null, null);
    List<BlockStream> seeks = new ArrayList<>();
    for (OpenRun run : runs.reversed()) {
      if (run.overlaps(0, upToT) && run.mayHold(e, e, a)) {
        seeks.add(run.lastBlock(scan, from, to));
      }
    }
    return lastOf(seeks, (rows, i) -> rows.e[i] == e && rows.a[i] == a && rows.t(i) <= upToT);
  }

  @Override
  public CompletableFuture<Long> tAt(long instantMicros) {
    int begun = Search.first(runs.size(), i -> runs.get(i).firstInstantMicros > instantMicros);
    if (begun == 0) {
      return CompletableFuture.completedFuture(0L);
    }
    OpenRun run = runs.get(begun - 1);
    if (run.lastInstantMicros <= instantMicros) {
      return CompletableFuture.completedFuture(run.ref.lastT());
    }
    Key key = new Key().number(BuiltIns.TX_INSTANT);
    BlockStream seek =
        run.lastBlock(DATES, key.start(), key.value(Instants.ofMicros(instantMicros)).end());
    return lastOf(
            List.of(seek),
            (rows, i) ->
                rows.a[i] == BuiltIns.TX_INSTANT && rows.body(i).readSigned() <= instantMicros)
        .thenApply(found -> {
          if (found.isEmpty()) {
            throw VarveException.corrupt(run + " lacks the instant of its first transaction");
          }
          return found.getFirst().t();
        });
  }

  /** Returns the last row that passes a test, in the first stream that has one. */
  private CompletableFuture<List<Datom>> lastOf(List<BlockStream> seeks, Cursor.Test test) {
    Supplier<List<Datom>> work =
        () -> {
          List<Datom> last = List.of();
          for (Iterator<BlockStream> left = seeks.iterator(); left.hasNext() && last.isEmpty(); ) {
            BlockStream seek = left.next();
            for (Block block = seek.next(); block != null; block = seek.next()) {
              DatomRows rows = BlockDecoder.decode(block.payload());
              int i = rows.size - 1;
              while (i >= 0 && !test.passes(rows, i)) {
                i--;
              }
              last = i < 0 ? last : List.of(rows.datom(i));
            }
          }
          return last;
        };
    LargeBlocks.Tally tally = new LargeBlocks.Tally();
    seeks.forEach(tally::add);
    if (tally.largeBytes() > 0) {
      Workroom.Place place = host.heap().workroom().place();
      Runnable start = () -> BlockStream.start(seeks, BlockStream.FIRST_READ_BYTES);
      return inTurn(place, LargeBlocks.COPIES * tally.largeBytes(), start, work)
          .whenComplete((unused, unused2) -> place.close());
    }
    return finish(
        BlockStream.start(seeks, BlockStream.FIRST_READ_BYTES),
        seeks,
        work,
        () -> lastOf(seeks, test));
  }

  @Override
  public TextRead.@Nullable Proposal propose(TextRead read, long upToT) {
    return new TextLookup(read).propose(runs, upToT);
  }

  @Override
  public long estimate(Read read) {
    double datoms = runs.stream().mapToDouble(run -> Estimates.of(run, read)).sum();
    Attribute attribute = schema.attribute(read.scan().a());
    boolean one = attribute != null && attribute.isUnique() && read.scan().soleValue() != null;
    return (long) Math.ceil(one ? Math.min(datoms, 1) : datoms);
  }

  private ReadPlan plan() {
    return new ReadPlan(runs, schema, filters, config.sortBytes());
  }

  /**
   * Does work that reads some streams, once their first requests have been answered. If those show
   * large blocks, it starts again, to count them.
   */
  private <T> CompletableFuture<T> finish(
      CompletableFuture<?> answered,
      List<BlockStream> streams,
      Supplier<T> work,
      Supplier<CompletableFuture<T>> again) {
    boolean inMemory = answered.isDone();
    return answered.thenCompose(unused -> {
      if (streams.stream().anyMatch(BlockStream::isPutOff)) {
        return again.get();
      }
      return isQuick(streams, inMemory)
          ? Unit.done().thenApply(unused2 -> work.get())
          : host.spawn(work::get);
    });
  }

  /** A caller that memory has answered does its own decoding, however much that is. */
  private static boolean isQuick(List<BlockStream> streams, boolean inMemory) {
    long bytes = 0;
    for (BlockStream stream : streams) {
      bytes += stream.readyBytes();
      if (!stream.isFetched()) {
        return false;
      }
    }
    return inMemory || bytes <= QUICK_BYTES;
  }

  @Override
  public CompletableFuture<List<Datom>> latest(List<Seek> seeks, long upToT) {
    return LatestSearch.of(this, seeks, upToT)
        .thenApply(found -> {
          found.forEach(last -> noteSearch(last, upToT));
          return found;
        });
  }

  @Override
  public @Nullable Datom peekValue(long e, int a, long upToT) {
    if (hasColumns(e, a)) {
      for (int i = runs.size() - 1; i >= 0; i--) {
        OpenRun run = runs.get(i);
        Datom last = run.overlaps(0, upToT) && run.mayHold(e, e, a) ? run.columns.last(e, a) : null;
        if (last != null) {
          return last.added() && last.t() <= upToT ? last : null;
        }
      }
    }
    return null;
  }

  /** Counts a search towards the columns that would surely have spared it. */
  private void noteSearch(Datom found, long upToT) {
    long e = found.e();
    int a = found.a();
    if (!found.added() || !hasColumns(e, a)) {
      return;
    }
    for (OpenRun run : runs.reversed()) {
      if (run.overlaps(found.t() - 1, upToT) && run.mayHold(e, e, a)) {
        if (run.ref.lastT() > upToT) {
          return;
        }
        run.columns.searched(e, a);
      }
    }
  }

  private boolean hasColumns(long e, int a) {
    Attribute attribute = config.columnBytes() > 0 ? schema.attribute(a) : null;
    return attribute != null && !attribute.everMany() && Ids.isOrdinary(e) && Ids.member(e) == 0;
  }
}

package dev.varve.index.run.read;

import dev.varve.index.run.Runs;
import dev.varve.index.run.cache.FilterCache;
import dev.varve.index.run.cache.FilterSlot;
import dev.varve.index.run.format.AttributeStats;
import dev.varve.index.run.format.BlockDecoder;
import dev.varve.index.run.format.Key;
import dev.varve.index.run.format.KeyRange;
import dev.varve.index.run.format.Order;
import dev.varve.model.Attribute;
import dev.varve.model.Index;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns reads into cursors over some runs, leaving out every run and section that memory can rule
 * out. The reads of one plan share their first round trip. For one thread at a time.
 */
public final class ReadPlan {
  private final List<OpenRun> runs;
  private final Schema schema;
  private final @Nullable FilterCache filters;
  private final int sortBytes;
  private LongConsumer room = unused -> {};
  private final List<BlockStream> streams = new ArrayList<>();
  private boolean fetchesLater;

  public ReadPlan(List<OpenRun> runs, Schema schema, @Nullable FilterCache filters, int sortBytes) {
    this.runs = runs;
    this.schema = schema;
    this.filters = filters;
    this.sortBytes = sortBytes;
  }

  /** Plans one read and starts it. */
  public Cursor cursor(Runs.Read read) {
    Cursor cursor = add(read);
    LargeBlocks.Tally tally = new LargeBlocks.Tally();
    streams.forEach(tally::add);
    tally.report(room);
    for (BlockStream stream : streams) {
      stream.room = room;
      stream.isScanned = true;
    }
    start(BlockStream.FIRST_READ_BYTES);
    return cursor;
  }

  /** Sends the first requests. The future is done once they have been answered, or have failed. */
  CompletableFuture<?> start(int firstReadBytes) {
    return BlockStream.start(streams, firstReadBytes);
  }

  /** Tells whether the cursors may fetch more than the planned streams. */
  boolean fetchesLater() {
    return fetchesLater;
  }

  /** Returns the streams that have been planned, in order. */
  List<BlockStream> streams() {
    return streams;
  }

  /** Returns exactly the rows of a read, in history order. */
  Cursor add(Runs.Read read) {
    Scan scan = read.scan();
    List<OpenRun> wanted = new ArrayList<>();
    for (OpenRun run : runs) {
      if (run.overlaps(read.afterT(), read.upToT())
          && run.mayHold(scan.firstE(), scan.lastE(), scan.a())) {
        wanted.add(run);
      }
    }
    Cursor cursor =
        switch (scan.index()) {
          case EAVT, VAET -> stored(read, wanted);
          case AEVT -> byAttribute(read, wanted);
          case AVET -> scan.a() == Scan.ANY ? everyIndexed(read) : byValue(read, wanted);
        };
    return withinBounds(cursor, scan);
  }

  private Cursor stored(Runs.Read read, List<OpenRun> wanted) {
    Scan scan = read.scan();
    Order order = Order.of(scan.index());
    List<Cursor> cursors = new ArrayList<>();
    KeyRange keys = null;
    for (OpenRun run : wanted) {
      keys = keys != null ? keys : KeyRange.of(read);
      AttributeStats stats = run.stats(scan.a());
      long retired = stats == null ? 0 : stats.retired()[order.code];
      if (stats == null || (stats.isIn(order) && retired < stats.datoms())) {
        cursors.add(open(run.lookUp(scan, order.live(), keys), order, read));
      }
      if ((stats == null ? order != Order.EAVT : retired > 0)
          && !(read.netOnly() && run.within(read.afterT(), read.upToT()))) {
        cursors.add(open(run.lookUp(scan, order.retired(), keys), order, read));
      }
    }
    return Cursor.merge(order, cursors);
  }

  private Cursor open(BlockStream blocks, Order order, Runs.Read read) {
    Scan scan = read.scan();
    streams.add(blocks);
    Cursor all =
        order == Order.EAVT
            ? blocks.rowsUpTo(0, scan.lastE(), BlockDecoder::new)
            : order == Order.AEVT && scan.a() != Scan.ANY
                ? blocks.rowsUpTo(scan.a(), scan.lastE(), BlockDecoder::new)
                : blocks.rows(order);
    return all.where((rows, i) ->
        (scan.a() == Scan.ANY || rows.a[i] == scan.a())
            && rows.e[i] >= scan.firstE()
            && rows.e[i] <= scan.lastE()
            && rows.t(i) > read.afterT()
            && rows.t(i) <= read.upToT());
  }

  /** Keys may be cut short, and say nothing of an excluded bound, so the values decide. */
  private static Cursor withinBounds(Cursor cursor, Scan scan) {
    return scan.from() == null && scan.to() == null
        ? cursor
        : cursor.where((rows, i) -> scan.contains(rows.datom(i)));
  }

  private Cursor byAttribute(Runs.Read read, List<OpenRun> wanted) {
    List<OpenRun> pointing = new ArrayList<>();
    for (OpenRun run : wanted) {
      AttributeStats stats = run.stats(read.scan().a());
      if (stats == null || stats.pointers() > 0) {
        pointing.add(run);
      }
    }
    fetchesLater |= !pointing.isEmpty();
    Cursor stored = stored(read, wanted);
    return pointing.isEmpty() ? stored : LongValueCursors.resolved(stored, pointing, room);
  }

  /** The schema, not the runs, says what AVET holds, so that merges change no answer. */
  private Cursor everyIndexed(Runs.Read read) {
    fetchesLater = true;
    return Cursor.chain(
        schema.attributes().stream()
            .filter(Attribute::indexed)
            .map(attribute -> over(runs).cursor(as(read, Index.AVET, attribute.id())))
            .iterator());
  }

  private Cursor byValue(Runs.Read read, List<OpenRun> wanted) {
    int a = read.scan().a();
    Object sole = read.scan().soleValue();
    long hash = sole == null ? 0 : Key.hash(sole);
    long nowNs = filters == null ? 0 : filters.nowNs();
    List<OpenRun> indexed = new ArrayList<>();
    List<OpenRun> lacking = new ArrayList<>();
    for (OpenRun run : wanted) {
      FilterSlot filter = run.filter(a);
      if (run.lacksInAvet(a)) {
        lacking.add(run);
      } else if (sole == null
          || filters == null
          || filter == null
          || filters.mayHold(filter, hash, nowNs)) {
        indexed.add(run);
      }
    }
    Cursor found = stored(read, indexed);
    if (lacking.isEmpty()) {
      return found;
    }
    Cursor rest;
    if (sole != null && schema.attributeOf(a).isRef()) {
      rest = stored(as(read, Index.VAET, a), lacking);
    } else {
      fetchesLater = true;
      Runs.Read unsorted = as(read, Index.AEVT, a);
      rest = new SortingCursor(() -> over(lacking).cursor(unsorted), sortBytes, room);
    }
    return Cursor.merge(Order.AVET, List.of(found, rest));
  }

  private ReadPlan over(List<OpenRun> some) {
    return new ReadPlan(some, schema, filters, sortBytes).within(room);
  }

  /** Takes what {@link Runs#scan(Runs.Read, LongConsumer)} does. */
  ReadPlan within(LongConsumer newRoom) {
    room = newRoom;
    return this;
  }

  private static Runs.Read as(Runs.Read read, Index index, int a) {
    Scan scan = read.scan();
    Scan other = new Scan(index, a, scan.firstE(), scan.lastE(), scan.from(), scan.to());
    return new Runs.Read(other, read.afterT(), read.upToT(), read.netOnly());
  }
}

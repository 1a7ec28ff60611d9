package dev.varve.index.run.read;

import dev.varve.index.run.Runs;
import dev.varve.index.run.format.BlockDecoder;
import dev.varve.index.run.format.DatomRows;
import dev.varve.index.run.format.KeyRange;
import dev.varve.index.run.format.Order;
import dev.varve.index.run.format.PackedDatoms;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Scan;
import dev.varve.runtime.Host;
import dev.varve.runtime.Workroom;
import dev.varve.storage.SegmentReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Reads many whole families in one pass. Each run is cut into ranges by its own density, so a block
 * is fetched and decoded about once however many of the families lie in it. For one thread.
 */
final class FamilyScan {
  private final List<OpenRun> runs;
  private final long upToT;
  private final int maxDatoms;
  private final long maxValueBytes;
  private final Runs.FamilyTaker taker;
  private final DatomRows rows = new DatomRows();

  FamilyScan(
      List<OpenRun> runs, long upToT, int maxDatoms, long maxValueBytes, Runs.FamilyTaker taker) {
    this.runs = runs.stream().filter(run -> run.overlaps(0, upToT)).toList();
    this.upToT = upToT;
    this.maxDatoms = maxDatoms;
    this.maxValueBytes = maxValueBytes;
    this.taker = taker;
  }

  void read(RoaringBitmap families) {
    RoaringBitmap left = families.clone();
    int most = left.getCardinality();
    while (!left.isEmpty() && !runs.isEmpty()) {
      RoaringBitmap some = left.limit(most);
      List<BlockStream> streams = new ArrayList<>();
      List<Cursor> cursors = runs.stream().map(run -> plan(run, some, streams)).toList();
      LargeBlocks.Tally tally = new LargeBlocks.Tally();
      streams.forEach(tally::add);
      if (tally.isFull() && most > 1) {
        most /= 2;
        continue;
      }
      Host host = runs.getFirst().fetcher.host;
      try (Workroom.Place place = host.heap().workroom().place()) {
        if (tally.largeBytes() > 0) {
          host.await(place.enter(LargeBlocks.COPIES * tally.largeBytes()));
        }
        BlockStream.start(
            streams, tally.share(BlockStream.LARGEST_READ_BYTES), SegmentReader.Priority.SCAN);
        left.remove(0L, drain(Cursor.merge(Order.EAVT, cursors), some) + 1);
      }
    }
  }

  /** Returns a run's rows of some families, and perhaps of others between them. */
  private Cursor plan(OpenRun run, RoaringBitmap families, List<BlockStream> streams) {
    long[] held =
        RoaringBitmap.and(families, run.families).stream()
            .mapToLong(Integer::toUnsignedLong)
            .toArray();
    BlockDecoder decoder = new BlockDecoder();
    List<Cursor> ranges = new ArrayList<>();
    for (int first = 0, end; first < held.length; first = end) {
      end = first + 1;
      while (end < held.length && areClose(run, held[end - 1], held[end])) {
        end++;
      }
      long firstE = Ids.of(held[first], 0);
      long lastE = Ids.of(held[end - 1] + 1, 0) - 1;
      KeyRange keys =
          KeyRange.of(new Runs.Read(Scan.all(Index.EAVT).entities(firstE, lastE), 0, upToT, false));
      BlockStream blocks = run.blocks(Order.EAVT.live(), keys.from(), keys.to());
      streams.add(blocks);
      ranges.add(
          blocks
              .rowsUpTo(0, lastE, () -> decoder)
              .where((at, i) -> at.e[i] >= firstE && at.e[i] <= lastE && at.t(i) <= upToT));
    }
    // A cursor holds a decoded block, so each is let go of once it has been read.
    Deque<Cursor> unread = new ArrayDeque<>(ranges);
    return Cursor.chain(Stream.generate(unread::remove).limit(unread.size()).iterator());
  }

  private static boolean areClose(OpenRun run, long family, long later) {
    return later == family + 1
        || !run.families.intersects(family + 1, later)
        || run.near(Ids.of(family + 1, 0), Ids.of(later, 0));
  }

  /** Returns the last family that it has dealt with. It stops at a giant, rather than read it. */
  private long drain(Cursor cursor, RoaringBitmap families) {
    for (boolean more = cursor.next(); more; ) {
      long family = Ids.family(cursor.rows.e[cursor.at]);
      boolean wanted = families.contains((int) family);
      rows.clear();
      for (; more && Ids.family(cursor.rows.e[cursor.at]) == family; more = cursor.next()) {
        rows.add(cursor.rows, cursor.at);
        if (rows.size > maxDatoms || rows.values.size() > maxValueBytes) {
          if (wanted) {
            taker.take(family, null);
          }
          return family;
        }
      }
      if (wanted) {
        taker.take(family, new PackedDatoms(rows));
      }
    }
    return Integer.toUnsignedLong(families.last());
  }
}

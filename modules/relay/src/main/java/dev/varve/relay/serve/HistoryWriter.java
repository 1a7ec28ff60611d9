package dev.varve.relay.serve;

import com.carrotsearch.hppc.LongArrayList;
import dev.varve.db.Backend;
import dev.varve.db.Db;
import dev.varve.db.PastHolders;
import dev.varve.db.changes.Changes;
import dev.varve.db.changes.HistoryQuery;
import dev.varve.db.history.History;
import dev.varve.db.history.Key;
import dev.varve.db.history.Timeline;
import dev.varve.feed.QueryProtocol.HistoryRows;
import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import dev.varve.model.ValueCodec;
import dev.varve.relay.store.StampCache;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Writes one page of a history as {@link HistoryRows}, or refuses it as too large. */
final class HistoryWriter {
  private static final int MOST_ROWS = 1 << 14;
  private static final int MOST_BYTES = 2 << 20;
  private static final int USUAL_ROW_BYTES = 20;

  private final ByteWriter rows;
  private final LongArrayList transactions = new LongArrayList(32);
  private final int count;
  private final Changes.@Nullable Start next;
  private long lastT = -1;
  private long lastE;

  private HistoryWriter(int count, Changes.@Nullable Start next) {
    if (count > MOST_ROWS) {
      throw QueryBackend.tooLarge();
    }
    this.count = count;
    this.next = next;
    rows = new ByteWriter(count * USUAL_ROW_BYTES);
  }

  /** Takes a value of the backend. */
  static HistoryRows write(HistoryQuery query, Db value, Backend backend, StampCache.Pages cached) {
    Timeline grown = ifOnlyGrown(query, value, backend);
    HistoryWriter page =
        grown != null ? of(grown, query) : of(query.upTo(MOST_ROWS + 1).page(value));
    return new HistoryRows(
        value.t(),
        page.count,
        written(page.rows),
        written(page.stamps(value, cached)),
        page.next,
        PastHolders.others(value, query.entity()));
  }

  private static ByteReader written(ByteWriter out) {
    return new ByteReader(out.buffer(), 0, out.size());
  }

  private static @Nullable Timeline ifOnlyGrown(HistoryQuery query, Db value, Backend backend) {
    Scan of = query.components() && query.isValid() ? query.scan(value) : null;
    if (of == null || !Ids.isOrdinary(of.firstE())) {
      return null;
    }
    Key key = Key.holding(of.firstE());
    History family = backend.await(backend.load(List.of(key), value.t())).get(key);
    return Timeline.of(
        Objects.requireNonNull(family),
        of.firstE(),
        of.a(),
        query.start().t(),
        value.t(),
        value.schema());
  }

  private static HistoryWriter of(Timeline all, HistoryQuery query) {
    int first = Math.min(all.size(), query.start().skipped());
    int end = first + Math.min(all.size() - first, query.limit());
    int before = 0;
    while (end < all.size() && before < end && all.t(end - before - 1) == all.t(end)) {
      before++;
    }
    HistoryWriter page =
        new HistoryWriter(
            end - first, end < all.size() ? new Changes.Start(all.t(end), before) : null);
    for (int i = first; i < end; i++) {
      all.writeValue(i, page.row(all.t(i), all.e(i), all.a(i), all.added(i)));
    }
    return page;
  }

  private static HistoryWriter of(Changes.Page found) {
    HistoryWriter page = new HistoryWriter(found.datoms().size(), found.next());
    for (Datom row : found.datoms()) {
      ValueCodec.write(page.row(row.t(), row.e(), row.a(), row.added()), row.v());
    }
    return page;
  }

  /** Starts a row, and returns where to write its value. */
  private ByteWriter row(long t, long e, int a, boolean added) {
    requireRoom(0);
    if (t != lastT) {
      transactions.add(t);
    }
    rows.writeVarLong(t - lastT).writeSigned(e - lastE).writeVarLong(2L * a + (added ? 1 : 0));
    lastT = t;
    lastE = e;
    return rows;
  }

  private ByteWriter stamps(Db value, StampCache.Pages cached) {
    @Nullable ByteWriter[] kept = new ByteWriter[transactions.size()];
    LongArrayList lacking = new LongArrayList(0);
    long[] bytes = {0};
    for (int i = 0; i < kept.length; i++) {
      ByteWriter stamp = cached.get(transactions.get(i));
      kept[i] = stamp;
      if (stamp == null) {
        lacking.add(transactions.get(i));
      } else {
        requireRoom(bytes[0] += stamp.size());
      }
    }
    Map<Long, ByteWriter> fetched =
        lacking.isEmpty()
            ? Map.of()
            : Changes.stamps(
                value,
                lacking,
                rows.size(),
                (_, datoms) -> {
                  ByteWriter stamp = StampCache.write(datoms);
                  requireRoom(bytes[0] += stamp.size());
                  return stamp;
                });
    ByteWriter out = new ByteWriter((int) bytes[0]);
    for (int i = 0; i < kept.length; i++) {
      ByteWriter stamp = kept[i];
      stamp = stamp != null ? stamp : Objects.requireNonNull(fetched.get(transactions.get(i)));
      out.writeRaw(stamp.buffer(), 0, stamp.size());
    }
    return out;
  }

  private void requireRoom(long stampBytes) {
    if (rows.size() + stampBytes > MOST_BYTES) {
      throw QueryBackend.tooLarge();
    }
  }
}

package dev.varve.index.run.read;

import dev.varve.index.run.Holding;
import dev.varve.index.run.Runs;
import dev.varve.index.run.format.KeyRange;
import dev.varve.index.run.format.Order;
import java.util.ArrayList;
import java.util.List;

/** Builds the {@link Holding}s of one value from its datoms. */
public final class HoldingBuilder {
  private static final int MOST_ERAS = 64;

  private HoldingBuilder() {}

  /** Builds a value's eras from the datoms in some sources. Blocks. */
  public static List<Holding> gather(
      Runs.Read history, List<? extends RunInput> sources, long afterT, long lastT) {
    Order order = Order.of(history.scan().index());
    KeyRange keys = KeyRange.of(history);
    List<Cursor> cursors = new ArrayList<>();
    sources.forEach(source -> cursors.addAll(source.cursors(order, keys.from(), keys.to())));
    return eras(afterT, lastT, Cursor.merge(order, cursors));
  }

  /** Cuts a value's history into eras that each gain about half as many holders as there are. */
  public static List<Holding> eras(long afterT, long lastT, Cursor rows) {
    List<Holding> shortest = equalEras(afterT, lastT, MOST_ERAS, rows);
    Holding whole = Holding.joined(shortest);
    long holders =
        Math.max(whole.held().getLongCardinality(), whole.released().getLongCardinality());
    long gained = whole.asserted().getLongCardinality();
    long count = gained < 2 * holders ? 1 : Math.clamp(2 * gained / (holders + 1), 1, MOST_ERAS);
    int together = (int) Math.ceilDiv(shortest.size(), count);
    List<Holding> eras = new ArrayList<>();
    for (int i = 0; i < shortest.size(); i += together) {
      eras.add(Holding.joined(shortest.subList(i, Math.min(shortest.size(), i + together))));
    }
    return eras;
  }

  /**
   * Cuts a stretch into at most so many of equal length, and fills them from the rows of one value
   * of one attribute, by entity and time.
   */
  public static List<Holding> equalEras(long afterT, long lastT, int count, Cursor rows) {
    long length = Math.ceilDiv(lastT - afterT, count);
    List<Holding> holdings = new ArrayList<>();
    for (long t = afterT; t < lastT; t += length) {
      holdings.add(Holding.empty(t, Math.min(lastT, t + length)));
    }
    while (rows.next()) {
      holdings
          .get((int) ((rows.rows.t(rows.at) - afterT - 1) / length))
          .see(rows.rows.e[rows.at], rows.rows.added(rows.at));
    }
    return holdings;
  }
}

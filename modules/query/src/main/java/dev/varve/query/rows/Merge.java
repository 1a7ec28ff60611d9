package dev.varve.query.rows;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Reads sorted runs as one, through a tree of losers, which compares once a level for a row. */
final class Merge extends Rows.Reader {
  private final Comparator<@Nullable Object[]> order;
  private final @Nullable BiConsumer<@Nullable Object[], @Nullable Object[]> absorb;
  private final List<Iterator<@Nullable Object[]>> runs = new ArrayList<>();

  /** The next row of each run, or null after its last. */
  private final @Nullable Object[] @Nullable [] heads;

  /** Node i has the children 2i and 2i + 1, and the runs follow the nodes. */
  private final int[] losers;

  private int winner;

  /** Takes a way to fold a row into an equal one, or null to keep both. */
  Merge(
      List<SpilledRun> spilled,
      Comparator<@Nullable Object[]> order,
      @Nullable BiConsumer<@Nullable Object[], @Nullable Object[]> absorb) {
    this.order = order;
    this.absorb = absorb;
    spilled.forEach(run -> runs.add(run.iterator()));
    heads = new Object[runs.size()][];
    losers = new int[runs.size()];
    winner = play(1);
  }

  @Override
  @Nullable Object @Nullable [] advance() {
    @Nullable Object[] row = take();
    while (absorb != null && row != null && heads[winner] != null) {
      if (order.compare(row, heads[winner]) != 0) {
        break;
      }
      absorb.accept(row, Objects.requireNonNull(take()));
    }
    return row;
  }

  private @Nullable Object @Nullable [] take() {
    @Nullable Object[] row = heads[winner];
    int best = winner;
    heads[best] = Rows.poll(runs.get(best));
    for (int node = (heads.length + best) / 2; node > 0; node /= 2) {
      int rival = losers[node];
      if (beats(rival, best)) {
        losers[node] = best;
        best = rival;
      }
    }
    winner = best;
    return row;
  }

  private int play(int node) {
    if (node >= heads.length) {
      heads[node - heads.length] = Rows.poll(runs.get(node - heads.length));
      return node - heads.length;
    }
    int left = play(2 * node);
    int right = play(2 * node + 1);
    boolean rightWins = beats(right, left);
    losers[node] = rightWins ? left : right;
    return rightWins ? right : left;
  }

  private boolean beats(int run, int other) {
    @Nullable Object[] a = heads[run];
    @Nullable Object[] b = heads[other];
    return a != null && (b == null || order.compare(a, b) < 0);
  }
}

package dev.varve.index.run.read;

import dev.varve.index.run.format.Order;
import java.util.List;

/**
 * Merges cursors through a tree of losers. Each cursor's place in the order is kept as two numbers,
 * so most matches are decided without touching a row.
 */
final class Tournament extends Cursor {
  private final Order order;
  private final Cursor[] cursors;
  private final long[] majors;
  private final long[] minors;
  private final boolean[] ended;

  /** Node i has the children 2i and 2i + 1, and the cursors follow the nodes. */
  private final int[] losers;

  private int winner = -1;

  Tournament(Order order, List<Cursor> cursors) {
    this.order = order;
    this.cursors = cursors.toArray(Cursor[]::new);
    majors = new long[cursors.size()];
    minors = new long[cursors.size()];
    ended = new boolean[cursors.size()];
    losers = new int[cursors.size()];
  }

  @Override
  public boolean next() {
    if (winner < 0) {
      if (cursors.length == 0) {
        return false;
      }
      winner = play(1);
    } else if (!ended[winner]) {
      int best = winner;
      advance(best);
      for (int node = (cursors.length + best) / 2; node > 0; node /= 2) {
        int rival = losers[node];
        if (beats(rival, best)) {
          losers[node] = best;
          best = rival;
        }
      }
      winner = best;
    }
    return !ended[winner] && follow(cursors[winner]);
  }

  private int play(int node) {
    if (node >= cursors.length) {
      advance(node - cursors.length);
      return node - cursors.length;
    }
    int left = play(2 * node);
    int right = play(2 * node + 1);
    boolean rightWins = beats(right, left);
    losers[node] = rightWins ? left : right;
    return rightWins ? right : left;
  }

  private void advance(int i) {
    Cursor cursor = cursors[i];
    ended[i] = !cursor.next();
    majors[i] = ended[i] ? Long.MAX_VALUE : order.major(cursor.rows, cursor.at);
    minors[i] = ended[i] ? Long.MAX_VALUE : order.minor(cursor.rows, cursor.at);
  }

  private boolean beats(int i, int j) {
    if (majors[i] != majors[j]) {
      return majors[i] < majors[j];
    }
    if (minors[i] != minors[j]) {
      return minors[i] < minors[j];
    }
    if (ended[i] || ended[j]) {
      return !ended[i];
    }
    return order.compare(cursors[i].rows, cursors[i].at, cursors[j].rows, cursors[j].at) < 0;
  }
}

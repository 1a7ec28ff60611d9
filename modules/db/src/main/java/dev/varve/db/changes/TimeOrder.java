package dev.varve.db.changes;

import com.carrotsearch.hppc.LongIntHashMap;
import dev.varve.model.Datom;
import java.util.Arrays;
import java.util.List;

/**
 * Sorts the rows of a history. They come by entity, and many share a transaction, so counting them
 * into their transactions leaves few to be compared.
 */
final class TimeOrder {
  private TimeOrder() {}

  /** Puts rows in {@link Changes#ORDER}. */
  static void sort(List<Datom> rows) {
    Datom[] given = rows.toArray(new Datom[0]);
    LongIntHashMap places = new LongIntHashMap(64);
    for (int start = 0, end; start < given.length; start = end) {
      end = endOfTransaction(given, start);
      places.addTo(given[start].t(), end - start);
    }
    long[] transactions = places.keys().toArray();
    Arrays.sort(transactions);
    int place = 0;
    for (long t : transactions) {
      place += places.put(t, place);
    }
    Datom[] sorted = new Datom[given.length];
    for (int start = 0, end; start < given.length; start = end) {
      end = endOfTransaction(given, start);
      int count = end - start;
      System.arraycopy(given, start, sorted, places.addTo(given[start].t(), count) - count, count);
    }
    for (int start = 0, end; start < sorted.length; start = end) {
      end = endOfTransaction(sorted, start);
      if (!isInOrder(sorted, start, end)) {
        Arrays.sort(sorted, start, end, Changes.ORDER);
      }
    }
    for (int i = 0; i < sorted.length; i++) {
      rows.set(i, sorted[i]);
    }
  }

  private static int endOfTransaction(Datom[] rows, int start) {
    int end = start + 1;
    while (end < rows.length && rows[end].t() == rows[start].t()) {
      end++;
    }
    return end;
  }

  private static boolean isInOrder(Datom[] rows, int start, int end) {
    for (int i = start + 1; i < end; i++) {
      Datom before = rows[i - 1];
      boolean rises = before.e() == rows[i].e() && before.a() < rows[i].a();
      if (!rises && Changes.ORDER.compare(before, rows[i]) > 0) {
        return false;
      }
    }
    return true;
  }
}

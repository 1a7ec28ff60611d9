package dev.varve.index.run;

import com.carrotsearch.hppc.sorting.IndirectSort;
import dev.varve.model.Frame;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Rows in memory, as a source.
 *
 * @param orders for each order that it serves, the numbers of the rows in that order
 */
record SortedRows(Rows rows, Map<Order, int[]> orders) implements Source {
  private static final int SAMPLES = 256;
  private static final int[] NONE = {};

  static SortedRows of(List<Frame> frames, Layout layout) {
    Rows rows =
        new Rows(
            frames.stream().mapToInt(Frame::datomCount).sum(),
            frames.stream().mapToInt(frame -> frame.bytes().length).sum());
    for (Frame frame : frames) {
      for (Frame.Cursor at = frame.cursor(); at.next(); ) {
        long time = Rows.time(frame.t(), at.added());
        int length = at.valueEnd() - at.valueStart();
        rows.add(at.e(), at.a(), time, frame.bytes(), at.valueStart(), length);
      }
    }
    int[] eavt = sort(Order.EAVT, rows);
    int[] aevt = byAttribute(rows, eavt);
    Map<Order, int[]> orders = new EnumMap<>(Map.of(Order.EAVT, eavt, Order.AEVT, aevt));
    for (Order order : List.of(Order.AVET, Order.VAET)) {
      int[] held = IntStream.of(aevt).filter(i -> layout.holds(order, rows.a[i])).toArray();
      orders.put(order, IndirectSort.mergesort(held, (i, j) -> order.compare(rows, i, rows, j)));
    }
    return new SortedRows(rows, orders);
  }

  static int[] sort(Order order, Rows rows) {
    return IndirectSort.mergesort(0, rows.size, (i, j) -> order.compare(rows, i, rows, j));
  }

  /** A stable counting sort, which turns EAVT into AEVT. */
  private static int[] byAttribute(Rows rows, int[] eavt) {
    int[] next = new int[Arrays.stream(rows.a, 0, rows.size).max().orElse(0) + 2];
    for (int i = 0; i < rows.size; i++) {
      next[rows.a[i] + 1]++;
    }
    for (int a = 1; a < next.length; a++) {
      next[a] += next[a - 1];
    }
    int[] sorted = new int[eavt.length];
    for (int i : eavt) {
      sorted[next[rows.a[i]]++] = i;
    }
    return sorted;
  }

  /** Adds up how many rows each attribute has. */
  void countInto(Map<Integer, Long> counts) {
    int[] aevt = orders.getOrDefault(Order.AEVT, NONE);
    for (int from = 0, to; from < aevt.length; from = to) {
      int a = rows.a[aevt[from]];
      to = Order.AEVT.countBelow(new Key().number(a).end(), rows, aevt.length, i -> aevt[i]);
      counts.merge(a, (long) to - from, Long::sum);
    }
  }

  @Override
  public List<Sample> samples(Order order) {
    int[] sorted = orders.getOrDefault(order, NONE);
    int step = sorted.length / SAMPLES + 1;
    List<Sample> samples = new ArrayList<>();
    for (int i = 0; i < sorted.length; i += step) {
      samples.add(new Sample(order.key(rows, sorted[i]), step));
    }
    return samples;
  }

  @Override
  public List<Cursor> cursors(Order order, byte[] from, byte[] to) {
    int[] sorted = orders.getOrDefault(order, NONE);
    int first = order.countBelow(from, rows, sorted.length, i -> sorted[i]);
    int end = order.countBelow(to, rows, sorted.length, i -> sorted[i]);
    return List.of(Cursor.over(rows, sorted, first, end));
  }
}

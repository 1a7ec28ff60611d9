package dev.varve.index.run.write;

import com.carrotsearch.hppc.sorting.IndirectSort;
import dev.varve.index.run.format.DatomRows;
import dev.varve.index.run.format.Key;
import dev.varve.index.run.format.Layout;
import dev.varve.index.run.format.Order;
import dev.varve.index.run.read.Cursor;
import dev.varve.index.run.read.RunInput;
import dev.varve.model.Frame;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Rows in memory, as a source.
 *
 * @param orders for each order, the numbers of the rows in that order
 */
record SortedRows(DatomRows rows, Map<Order, int[]> orders) implements RunInput {
  private static final int SAMPLES = 256;

  /**
   * Sorts frames. They are in order of time already, so stable sorts by attribute and entity do the
   * rest. The rows are then laid out in AEVT order, which keeps every order's walk within the
   * processor's caches: EAVT takes from each attribute in turn, and AVET stays within one.
   */
  static SortedRows of(List<Frame> frames, Layout layout) {
    DatomRows logged = rowsOf(frames);
    int[] all = IntStream.range(0, logged.size).toArray();
    int[] eavt = RadixSort.by(RadixSort.by(all, i -> logged.a[i]), i -> logged.e[i]);
    DatomRows rows = new DatomRows(logged.size, logged.values.size());
    int[] movedTo = new int[logged.size];
    for (int i : RadixSort.by(eavt, i -> logged.a[i])) {
      movedTo[i] = rows.size;
      rows.add(logged, i);
    }
    Arrays.setAll(eavt, i -> movedTo[eavt[i]]);
    int[] indexed = IntStream.of(all).filter(i -> layout.holds(Order.AVET, rows.a[i])).toArray();
    int[] refs = IntStream.of(all).filter(i -> layout.holds(Order.VAET, rows.a[i])).toArray();
    return new SortedRows(
        rows,
        Map.of(
            Order.EAVT,
            eavt,
            Order.AEVT,
            all,
            Order.AVET,
            byValue(rows, indexed),
            Order.VAET,
            RadixSort.by(refs, i -> rows.body(i).readSigned())));
  }

  /** Takes rows in AEVT order. Only those whose values begin alike have to be compared. */
  private static int[] byValue(DatomRows rows, int[] indexed) {
    long[] prefixes = new long[rows.size];
    for (int i : indexed) {
      prefixes[i] = Order.prefix(rows, i);
    }
    int[] sorted = RadixSort.by(RadixSort.by(indexed, i -> prefixes[i]), i -> rows.a[i]);
    for (int from = 0, to = 0; from < sorted.length; from = to) {
      int first = sorted[from];
      while (to < sorted.length
          && prefixes[sorted[to]] == prefixes[first]
          && rows.a[sorted[to]] == rows.a[first]) {
        to++;
      }
      if (to - from > 1) {
        int[] alike =
            IndirectSort.mergesort(
                Arrays.copyOfRange(sorted, from, to),
                (i, j) -> Order.AVET.compare(rows, i, rows, j));
        System.arraycopy(alike, 0, sorted, from, alike.length);
      }
    }
    return sorted;
  }

  private static DatomRows rowsOf(List<Frame> frames) {
    DatomRows rows =
        new DatomRows(
            frames.stream().mapToInt(Frame::datomCount).sum(),
            frames.stream().mapToInt(frame -> frame.bytes().length).sum());
    for (Frame frame : frames) {
      for (Frame.Cursor at = frame.cursor(); at.next(); ) {
        long time = DatomRows.time(frame.t(), at.added());
        int length = at.valueEnd() - at.valueStart();
        rows.add(at.e(), at.a(), time, frame.bytes(), at.valueStart(), length);
      }
    }
    return rows;
  }

  private int[] numbers(Order order) {
    return Objects.requireNonNull(orders.get(order));
  }

  /** Adds up how many rows each attribute has. */
  void countInto(Map<Integer, Long> counts) {
    int[] aevt = numbers(Order.AEVT);
    for (int from = 0, to; from < aevt.length; from = to) {
      int a = rows.a[aevt[from]];
      to = Order.AEVT.countBelow(new Key().number(a).end(), rows, aevt.length, i -> aevt[i]);
      counts.merge(a, (long) to - from, Long::sum);
    }
  }

  @Override
  public List<Sample> samples(Order order) {
    int[] sorted = numbers(order);
    int step = sorted.length / SAMPLES + 1;
    List<Sample> samples = new ArrayList<>();
    for (int i = 0; i < sorted.length; i += step) {
      samples.add(new Sample(order.key(rows, sorted[i]), step));
    }
    return samples;
  }

  @Override
  public List<Cursor> cursors(Order order, byte[] from, byte[] to) {
    return cursors(order, from, to, () -> {});
  }

  @Override
  public List<Cursor> cursors(Order order, byte[] from, byte[] to, Runnable beforeLarge) {
    int[] sorted = numbers(order);
    int first = order.countBelow(from, rows, sorted.length, i -> sorted[i]);
    int end = order.countBelow(to, rows, sorted.length, i -> sorted[i]);
    if (Arrays.stream(sorted, first, end)
        .anyMatch(i -> rows.length[i] >= SectionWriter.LARGE_BLOCK_BYTES)) {
      beforeLarge.run();
    }
    return List.of(Cursor.over(rows, sorted, first, end));
  }
}

package dev.varve.sql.engine;

import dev.varve.sql.engine.Syntax.Order;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.h2.result.ResultTarget;
import org.h2.value.Value;

/** Keeps the first rows of an order. H2 would keep them all, and sort them afterwards. */
final class FirstRows implements ResultTarget {
  /** A key to sort by, and where a row has it. */
  record Key(int column, Order order) {}

  private final Run run;
  private final long count;
  private final Comparator<Value[]> order;
  private final PriorityQueue<Value[]> lastFirst;

  FirstRows(Run run, List<Key> keys, long count) {
    this.run = run;
    this.count = count;
    order = (x, y) -> compare(keys, x, y);
    lastFirst = new PriorityQueue<>(order.reversed());
  }

  @Override
  public void addRow(Value... row) {
    run.memory.add(Memory.bytes(row));
    lastFirst.add(row);
    if (lastFirst.size() > count) {
      run.memory.add(-Memory.bytes(lastFirst.remove()));
    }
  }

  @Override
  public long getRowCount() {
    return lastFirst.size();
  }

  @Override
  public void limitsWereApplied() {}

  List<Value[]> after(long offset, int width) {
    return lastFirst.stream()
        .sorted(order)
        .skip(offset)
        .map(row -> Arrays.copyOf(row, width))
        .toList();
  }

  private int compare(List<Key> keys, Value[] x, Value[] y) {
    for (Key key : keys) {
      Value a = x[key.column];
      Value b = y[key.column];
      if (Run.isNull(a) != Run.isNull(b)) {
        return Run.isNull(a) == key.order.hasNullsFirst() ? -1 : 1;
      }
      int sign = Run.isNull(a) ? 0 : run.h2.compare(a, b);
      if (sign != 0) {
        return key.order.isDescending() ? -sign : sign;
      }
    }
    return 0;
  }
}

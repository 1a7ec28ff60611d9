package dev.varve.sql.engine;

import dev.varve.sql.engine.Syntax.Order;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.h2.value.Value;

/** An order of rows. */
final class Sorting implements Comparator<Value[]> {
  /** A key to sort by, and where a row has it. */
  record Key(int column, Order order) {}

  final List<Key> keys = new ArrayList<>();
  private final Run run;

  Sorting(Run run) {
    this.run = run;
  }

  @Override
  public int compare(Value[] x, Value[] y) {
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

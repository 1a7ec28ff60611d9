package dev.varve.model.text;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.RandomAccess;

/**
 * A list that was written in parentheses, such as a call in a query. It equals any other list with
 * the same items.
 */
public final class EdnList extends AbstractList<Object> implements RandomAccess {
  private final List<Object> items;

  /** Copies the items, which may include nulls. */
  public EdnList(Collection<?> items) {
    this.items = new ArrayList<>(items);
  }

  @Override
  public Object get(int index) {
    return items.get(index);
  }

  @Override
  public int size() {
    return items.size();
  }
}

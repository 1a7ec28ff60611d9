package dev.varve.api;

import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;

/** The net changes in an entity and its components, as a list that cannot be changed. */
public final class Diff extends AbstractList<Change> implements RandomAccess {
  private final List<Change> changes;
  private final List<Long> otherHolders;

  public Diff(List<Change> changes, List<Long> otherHolders) {
    this.changes = changes;
    this.otherHolders = otherHolders;
  }

  /** As {@link HistoryRequest.Page#otherHolders}, up to the later value. */
  public List<Long> otherHolders() {
    return otherHolders;
  }

  @Override
  public Change get(int index) {
    return changes.get(index);
  }

  @Override
  public int size() {
    return changes.size();
  }
}

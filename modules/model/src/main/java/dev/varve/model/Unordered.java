package dev.varve.model;

import java.util.AbstractList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The members of a set in a transaction. Their order is the same in every sending, but its caller
 * did not choose it, so they are no tuple, lookup ref or operation.
 */
public final class Unordered extends AbstractList<@Nullable Object> {
  private final List<?> members;

  public Unordered(List<?> members) {
    this.members = members;
  }

  @Override
  public @Nullable Object get(int index) {
    return members.get(index);
  }

  @Override
  public int size() {
    return members.size();
  }
}

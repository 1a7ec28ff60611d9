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

  /** Refuses a value or an entity's name that is a set, or has one in it. */
  public static void requireNoneIn(@Nullable Object value) {
    if (value instanceof Unordered set) {
      throw set.refusal();
    }
    if (value instanceof List<?> parts) {
      parts.forEach(Unordered::requireNoneIn);
    }
  }

  /** Returns the error of a read that was given this in the place of a list. */
  public VarveException refusal() {
    return VarveException.invalid(
        Coercion.describe(this)
            + " is no tuple or lookup ref, since a set has no order: give a list");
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

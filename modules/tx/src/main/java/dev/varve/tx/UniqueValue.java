package dev.varve.tx;

import dev.varve.model.Values;
import org.jspecify.annotations.Nullable;

/**
 * An attribute and a value as a hash key, with decimals compared by value. It is comparable so that
 * values whose hashes collide cannot make a hash table slow.
 */
public record UniqueValue(int a, Object v) implements Comparable<UniqueValue> {
  public UniqueValue {
    v = v instanceof String ? v : Values.key(v);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof UniqueValue that && a == that.a && v.equals(that.v);
  }

  /** Most are strings, which so get a direct call. */
  @Override
  public int hashCode() {
    return 31 * a + (v instanceof String text ? text.hashCode() : v.hashCode());
  }

  @Override
  public int compareTo(UniqueValue other) {
    return a != other.a ? Integer.compare(a, other.a) : Values.compare(v, other.v);
  }
}

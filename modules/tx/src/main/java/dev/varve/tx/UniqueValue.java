package dev.varve.tx;

import dev.varve.model.Values;

/**
 * An attribute and a value as a hash key, with decimals compared by value. It is comparable so that
 * values whose hashes collide cannot make a hash table slow.
 */
record UniqueValue(int a, Object v) implements Comparable<UniqueValue> {
  UniqueValue {
    v = v instanceof String ? v : Values.key(v);
  }

  @Override
  public int compareTo(UniqueValue other) {
    return a != other.a ? Integer.compare(a, other.a) : Values.compare(v, other.v);
  }
}

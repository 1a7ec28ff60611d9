package dev.varve.db;

import com.carrotsearch.hppc.LongHashSet;
import dev.varve.model.Datom;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A list at one t, and what was learned of its members on the way.
 *
 * @param members less those that certainly fail a test
 * @param sure those that pass every test
 * @param fields the datom that holds, or none
 */
record Listed(
    List<Datom> members, List<Key> tests, LongHashSet sure, Map<Fields.Field, List<Datom>> fields) {
  static final Listed NOTHING = new Listed(List.of(), List.of(), new LongHashSet(), Map.of());

  /** Returns a sieve for a test of entities that may all be members, or else null. */
  @Nullable Sieve sieve(Key test, int candidates) {
    if (candidates == 0 || candidates > members.size() || !tests.contains(test)) {
      return null;
    }
    return new Sieve() {
      @Override
      public boolean admits(long e) {
        return true;
      }

      @Override
      public boolean vouchesFor(long e) {
        return sure.contains(e);
      }
    };
  }
}

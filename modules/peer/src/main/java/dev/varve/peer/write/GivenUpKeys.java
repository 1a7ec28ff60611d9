package dev.varve.peer.write;

import dev.varve.tx.protocol.KeyGraph;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The keys whose last call through this peer ended with no verdict, so that their callers may yet
 * send them again. No time makes it forget one. Past its room it errs towards having a key.
 */
final class GivenUpKeys {
  static final int MOST_EXACT = 1 << 14;
  private static final int OLDER_BITS = 1 << 23;

  /** Has false only for a key that {@link #older} seems to have. */
  private final LinkedHashMap<Long, Boolean> recent = new LinkedHashMap<>();

  private final BitSet older = new BitSet();

  boolean contains(String key) {
    long hash = KeyGraph.hash(key);
    return recent.getOrDefault(hash, older.get(bit(hash)));
  }

  void note(String key, boolean isGivenUp) {
    if (!isGivenUp && recent.isEmpty() && older.isEmpty()) {
      return;
    }
    long hash = KeyGraph.hash(key);
    if (isGivenUp || older.get(bit(hash))) {
      recent.putLast(hash, isGivenUp);
    } else {
      recent.remove(hash);
    }
    if (recent.size() > MOST_EXACT) {
      Map.Entry<Long, Boolean> oldest = recent.pollFirstEntry();
      if (oldest.getValue()) {
        older.set(bit(oldest.getKey()));
      }
    }
  }

  private static int bit(long hash) {
    return Math.floorMod(hash, OLDER_BITS);
  }
}

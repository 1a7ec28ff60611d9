package dev.varve.peer.write;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The keys whose last call through this peer ended with no verdict, so that their callers may yet
 * send them again. No time makes it forget one. Past its room it errs towards having a key.
 */
final class GivenUpKeys {
  static final int MOST_EXACT = 1 << 14;
  private static final int OLDER_BITS = 1 << 23;
  private static final int MOST_NAMED = 8;
  private static final int MOST_STEPS = 64;

  /** Has false only for a key that {@link #older} seems to have. */
  private final LinkedHashMap<Long, Boolean> recent = new LinkedHashMap<>();

  /** The first keys that each of the recent ones named. */
  private final Map<Long, long[]> named = new HashMap<>();

  private final BitSet older = new BitSet();

  boolean contains(String key) {
    long hash = hash(key);
    return recent.getOrDefault(hash, older.get(bit(hash)));
  }

  /** Tells whether a key is known to follow the asker, which then must not wait for it. */
  boolean waitsFor(String key, String asker) {
    long sought = hash(asker);
    List<Long> reached = new ArrayList<>(List.of(hash(key)));
    for (int i = 0; i < reached.size() && i < MOST_STEPS; i++) {
      for (long earlier : named.getOrDefault(reached.get(i), new long[0])) {
        if (earlier == sought) {
          return true;
        }
        reached.add(earlier);
      }
    }
    return false;
  }

  void note(String key, boolean isGivenUp, List<String> namedKeys) {
    if (!isGivenUp && recent.isEmpty() && older.isEmpty()) {
      return;
    }
    long hash = hash(key);
    if (isGivenUp && !namedKeys.isEmpty()) {
      named.put(
          hash,
          namedKeys.stream().distinct().limit(MOST_NAMED).mapToLong(GivenUpKeys::hash).toArray());
    } else {
      named.remove(hash);
    }
    if (isGivenUp || older.get(bit(hash))) {
      recent.putLast(hash, isGivenUp);
    } else {
      recent.remove(hash);
    }
    if (recent.size() > MOST_EXACT) {
      Map.Entry<Long, Boolean> oldest = recent.pollFirstEntry();
      named.remove(oldest.getKey());
      if (oldest.getValue()) {
        older.set(bit(oldest.getKey()));
      }
    }
  }

  private static long hash(String key) {
    return Hashing.komihash5_0().hashCharsToLong(key);
  }

  private static int bit(long hash) {
    return Math.floorMod(hash, OLDER_BITS);
  }
}

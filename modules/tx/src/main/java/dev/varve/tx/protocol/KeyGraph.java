package dev.varve.tx.protocol;

import com.carrotsearch.hppc.LongIntHashMap;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Which keys the requests with no verdict have named. Requests that name each other in a ring can
 * never be saved, so they must not wait for each other. Not thread-safe.
 */
public final class KeyGraph {
  /** Enough for a chain of 100,000. Past it the oldest request is dropped until it comes again. */
  private static final long MOST_BYTES = 16 << 20;

  private static final int BYTES_PER_KEY = 112;
  private static final int BYTES_PER_NAME = 40;
  private static final long[] NONE = {};

  private final LinkedHashMap<Long, long[]> names = new LinkedHashMap<>();
  private final LongIntHashMap timesNamed = new LongIntHashMap();
  private long bytes;

  public static long hash(String key) {
    return Hashing.komihash5_0().hashCharsToLong(key);
  }

  /** Replaces what a key names. A key that has its verdict names none. */
  public void put(String key, List<String> named) {
    if (named.isEmpty() && names.isEmpty()) {
      return;
    }
    long hash = hash(key);
    remove(hash);
    long[] hashes = named.stream().mapToLong(KeyGraph::hash).distinct().toArray();
    if (hashes.length > 0 && bytes(hashes) <= MOST_BYTES) {
      names.put(hash, hashes);
      count(hashes, 1);
    }
    while (bytes > MOST_BYTES) {
      remove(names.firstEntry().getKey());
    }
  }

  /** Returns the keys that a request names, without those that follow its own key in turn. */
  public List<String> outsideRings(String key, List<String> named) {
    if (named.isEmpty() || !timesNamed.containsKey(hash(key))) {
      return named;
    }
    Map<Long, List<Long>> followers = followersOfAllBefore(named);
    Set<Long> behind = new HashSet<>();
    Deque<Long> due = new ArrayDeque<>(List.of(hash(key)));
    while (!due.isEmpty()) {
      for (Long follower : followers.getOrDefault(due.remove(), List.of())) {
        if (behind.add(follower)) {
          due.add(follower);
        }
      }
    }
    return named.stream().filter(one -> !behind.contains(hash(one))).toList();
  }

  private Map<Long, List<Long>> followersOfAllBefore(List<String> keys) {
    Map<Long, List<Long>> followers = new HashMap<>();
    keys.forEach(key -> followers.put(hash(key), new ArrayList<>(1)));
    Deque<Long> due = new ArrayDeque<>(followers.keySet());
    while (!due.isEmpty()) {
      Long follower = due.remove();
      for (long earlier : names.getOrDefault(follower, NONE)) {
        if (!followers.containsKey(earlier)) {
          due.add(earlier);
        }
        followers.computeIfAbsent(earlier, unused -> new ArrayList<>(1)).add(follower);
      }
    }
    return followers;
  }

  private void remove(long key) {
    long[] named = names.remove(key);
    if (named != null) {
      count(named, -1);
    }
  }

  private static long bytes(long[] named) {
    return BYTES_PER_KEY + (long) BYTES_PER_NAME * named.length;
  }

  private void count(long[] named, int sign) {
    bytes += sign * bytes(named);
    for (long name : named) {
      if (timesNamed.addTo(name, sign) == 0) {
        timesNamed.remove(name);
      }
    }
  }
}

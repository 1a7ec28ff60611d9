package dev.varve.tx.cache;

import com.carrotsearch.hppc.LongLongHashMap;
import dev.varve.db.history.ValueHash;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.runtime.Unit;
import dev.varve.tx.UniqueValue;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Who may hold each value of one attribute, while the runs have no index of it. It lists, by {@link
 * ValueHash}, those who held a value when it was begun and all who were given one since. Its user
 * checks their facts. Thread-safe.
 */
public final class InterimIndex {
  /** So many values fit however small the heap. */
  public static final int ALWAYS_ALLOWED = 100_000;

  /** The most that a value takes, which is just after the table has grown. */
  static final int BYTES_PER_VALUE = 44;

  private static final int MOST_RIVALS = 1 << 16;

  /** Completes once it has the values from before it was begun. */
  final CompletableFuture<Unit> filled = new CompletableFuture<>();

  volatile long usedNs;

  private final long mostValues;
  private final AtomicLong freeValues;
  private final LongLongHashMap firsts = new LongLongHashMap();

  /** The hashes that several entities have had, with all of those. */
  private final Map<Long, Set<Long>> contested = new LinkedHashMap<>();

  private int rivals;
  private boolean abandoned;

  /** Takes the room that it shares with the others. */
  InterimIndex(long mostValues, AtomicLong freeValues) {
    this.freeValues = freeValues;
    this.mostValues = mostValues;
  }

  /** Returns false once it has outgrown its memory. */
  synchronized boolean add(Datom fact) {
    if (abandoned) {
      return false;
    }
    long hash = hash(new UniqueValue(fact.a(), fact.v()));
    long e = fact.e();
    boolean hasRoom = true;
    long first = firsts.getOrDefault(hash, Ids.NONE);
    if (first == Ids.NONE) {
      firsts.put(hash, e);
      hasRoom = freeValues.decrementAndGet() >= 0;
    } else if (first != e
        && contested.computeIfAbsent(hash, unused -> new LinkedHashSet<>(List.of(first))).add(e)) {
      rivals++;
    }
    if (!hasRoom || firsts.size() > mostValues || rivals > Math.min(MOST_RIVALS, mostValues / 8)) {
      abandon();
    }
    return !abandoned;
  }

  /** Makes it know nothing from now on. */
  synchronized void abandon() {
    freeValues.addAndGet(abandoned ? 0 : firsts.size());
    abandoned = true;
    firsts.release();
    contested.clear();
  }

  synchronized boolean isAbandoned() {
    return abandoned;
  }

  /** Returns all who may hold a value, or null if that is not known. */
  public synchronized @Nullable List<Long> candidates(UniqueValue value) {
    if (abandoned) {
      return null;
    }
    long hash = hash(value);
    long first = firsts.getOrDefault(hash, Ids.NONE);
    return first == Ids.NONE ? List.of() : List.copyOf(contested.getOrDefault(hash, Set.of(first)));
  }

  /** Returns all who may share a value with another, or null if that is not known. */
  public synchronized @Nullable List<Long> contenders() {
    return abandoned ? null : contested.values().stream().flatMap(Set::stream).toList();
  }

  synchronized long bytes() {
    return (long) BYTES_PER_VALUE * firsts.size();
  }

  private static long hash(UniqueValue value) {
    return ValueHash.of(value.a(), value.v());
  }
}

package dev.varve.db;

import dev.varve.db.history.Field;
import dev.varve.db.history.History;
import dev.varve.db.history.Key;
import dev.varve.db.history.Sieve;
import dev.varve.db.memory.ReadMemory;
import dev.varve.index.run.Runs;
import dev.varve.model.Datom;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import dev.varve.runtime.Unit;
import dev.varve.runtime.WeightedSemaphore;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Where a database value gets its datoms: from runs and novelty in this process ({@link TieredDb}),
 * or from a relay. Thread-safe.
 *
 * <p>Every t that is passed in has been committed. A backend either returns a future at once, or
 * blocks the calling thread and returns one that is complete.
 */
public interface Backend {
  /** Returns the newest schema that this process knows. */
  Schema schema();

  /** Tells whether the holders of an attribute's values can be loaded by {@link Key#value}. */
  boolean hasValueKeys(int a);

  /** Returns a key's history up to t at least, or null if that takes a fetch. Does not block. */
  @Nullable History peek(Key key, long t);

  /**
   * Returns a history with all of one entity's attribute, or of {@link Scan#ANY}, if that is
   * quicker than its key's. Does not block.
   */
  default @Nullable History peekEntity(long e, int a) {
    return null;
  }

  /**
   * Gives a taker the histories of distinct keys up to t at least, one at a time and on any thread,
   * until it returns false. What is missing is fetched together, and nothing else keeps it
   * meanwhile.
   */
  CompletableFuture<Unit> load(Collection<Key> keys, long t, BiPredicate<Key, History> taker);

  /**
   * Returns the histories of distinct keys up to t at least. If they are large it may leave some
   * out, but never all. The caller asks for each of those when it needs it.
   */
  default CompletableFuture<Map<Key, History>> load(Collection<Key> keys, long t) {
    Map<Key, History> found = new HashMap<>();
    long[] bytes = {0};
    return load(
            keys,
            t,
            (key, history) -> {
              found.put(key, history);
              bytes[0] += history.heapBytes();
              return bytes[0] < Runs.BATCH_BYTES;
            })
        .thenApply(unused -> found);
  }

  /**
   * Finds the last transaction up to t that is at or before an instant, or 0.
   *
   * @param alongside keys that the caller will read next, to be fetched in the same round trip
   */
  CompletableFuture<Long> tAt(long instantMicros, long t, Collection<Key> alongside);

  /**
   * Returns a datom by which some entity holds a value at t, if that is known without the value's
   * history, and otherwise null. Does not block.
   *
   * @param schema the schema as of t
   */
  default @Nullable Datom knownHolding(Key value, long t, Schema schema) {
    return null;
  }

  /** As {@link #knownHolding}, but may block to fetch the family that is likely to hold it. */
  default @Nullable Datom fetchHolding(Key value, long t, Schema schema) {
    return knownHolding(value, t, schema);
  }

  /** Tells whether a family is listed so often that it is better loaded than read by value. */
  boolean prefersWhole(long family);

  /**
   * Fetches what holds at t for single-valued fields, without loading their families. It throws, or
   * its future fails, as too large if together they are. The caller then reads their histories.
   */
  CompletableFuture<Map<Field, List<Datom>>> values(List<Field> fields, long t);

  /** As {@link Db#sieve}, for the holders of a value at t. */
  Sieve sieve(Key value, long t, int candidates);

  /**
   * Estimates how many datoms a scan walks through at t.
   *
   * @param key the key that holds the scan, if there is one
   */
  long estimate(Scan scan, @Nullable Key key, long t);

  /** Returns runs and novelty that reach t, for reads that no key holds. May block. */
  TieredDb tiered(long t);

  /** Waits for a future that this backend returned. */
  <T> T await(CompletableFuture<T> future);

  /**
   * Does work once there is room for it, for which it waits no longer than its caller's deadline.
   */
  default <T extends @Nullable Object> T inTurn(WeightedSemaphore room, Supplier<T> work) {
    CompletableFuture<Unit> turn = room.enter(1);
    try {
      await(turn);
      return work.get();
    } finally {
      if (!turn.cancel(false)) {
        room.leave(1);
      }
    }
  }

  /** Returns the heap that all reads of this backend's values share. */
  ReadMemory readMemory();

  /** Returns the database as of t, which has this schema and no family above {@code lastFamily}. */
  default Db value(long t, Schema schema, long lastFamily) {
    return new Snapshot(this, t, schema, lastFamily);
  }
}

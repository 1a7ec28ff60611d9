package dev.varve.relay.serve;

import com.carrotsearch.hppc.LongObjectHashMap;
import dev.varve.db.Backend;
import dev.varve.db.TieredDb;
import dev.varve.db.history.Field;
import dev.varve.db.history.History;
import dev.varve.db.history.Key;
import dev.varve.db.history.Sieve;
import dev.varve.db.memory.ReadMemory;
import dev.varve.model.Datom;
import dev.varve.model.ErrorCode;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import dev.varve.model.VarveException;
import dev.varve.relay.store.RelayDb;
import dev.varve.runtime.NonBlockingAttempt;
import dev.varve.runtime.Unit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What one query or history reads in a relay: the held families first, each copied once, and then
 * the runs. For one thread.
 */
final class QueryBackend implements Backend {
  static final int QUICK_BYTES = 1 << 20;
  private static final int MOST_BYTES = 4 << 20;

  private final RelayDb db;
  private final TieredDb tiered;
  private final boolean countsSteps;
  private final LongObjectHashMap<History> families = new LongObjectHashMap<>();

  /** By twice the entity plus the attribute, which is less than a family's size. */
  private final LongObjectHashMap<History> firstMembers = new LongObjectHashMap<>();

  private long copiedBytes;

  /** Takes whether the reader bounds its own work. If not, it is refused all that is giant. */
  QueryBackend(RelayDb db, boolean countsSteps) {
    this.db = db;
    this.tiered = db.tiered;
    this.countsSteps = countsSteps;
  }

  @Override
  public @Nullable History peekEntity(long e, int a) {
    if (Ids.member(e) != 0 || !Ids.isOrdinary(e)) {
      return null;
    }
    long key = 2 * e + a;
    History copy = firstMembers.get(key);
    return copy != null ? copy : keep(firstMembers, key, db.families.firstMember(Ids.family(e), a));
  }

  @Override
  public @Nullable History peek(Key key, long t) {
    History held = held(key);
    History history = held != null ? held : tiered.peek(key, t);
    if (history != null && history.isGiant()) {
      beforeGiant();
    } else if (history != null && history.heapBytes() > QUICK_BYTES) {
      NonBlockingAttempt.beforeSlowWork();
    }
    return history;
  }

  @Override
  public @Nullable Datom knownHolding(Key value, long t, Schema schema) {
    long e = Ids.of(db.families.likelyHolder(value), 0);
    History first = peekEntity(e, (int) value.id());
    return first == null ? null : first.holding(e, value, t, schema);
  }

  private @Nullable History held(Key key) {
    if (key.kind() != Key.Kind.FAMILY) {
      return null;
    }
    History copy = families.get(key.id());
    return copy != null ? copy : keep(families, key.id(), db.families.read(key.id()));
  }

  private @Nullable History keep(
      LongObjectHashMap<History> copies, long key, @Nullable History copy) {
    if (copy != null) {
      copies.put(key, copy);
      copiedBytes += copy.heapBytes();
      if (copiedBytes > MOST_BYTES) {
        throw tooLarge();
      } else if (copiedBytes > QUICK_BYTES) {
        NonBlockingAttempt.beforeSlowWork();
      }
    }
    return copy;
  }

  private void beforeGiant() {
    if (!countsSteps) {
      throw tooLarge();
    }
    NonBlockingAttempt.beforeSlowWork();
  }

  static VarveException tooLarge() {
    return new VarveException(ErrorCode.TOO_LARGE, "this is too much for a relay to read");
  }

  @Override
  public CompletableFuture<Unit> load(
      Collection<Key> keys, long t, BiPredicate<Key, History> taker) {
    List<Key> absent = new ArrayList<>();
    for (Key key : keys) {
      History held = held(key);
      if (held == null) {
        absent.add(key);
      } else if (!taker.test(key, held)) {
        return Unit.done();
      }
    }
    return tiered.load(absent, t, taker);
  }

  @Override
  public CompletableFuture<Map<Field, List<Datom>>> values(List<Field> fields, long t) {
    return tiered.values(fields, t);
  }

  @Override
  public TieredDb tiered(long t) {
    beforeGiant();
    return tiered;
  }

  @Override
  public Schema schema() {
    return tiered.schema();
  }

  @Override
  public boolean hasValueKeys(int a) {
    return tiered.hasValueKeys(a);
  }

  @Override
  public CompletableFuture<Long> tAt(long instantMicros, long t, Collection<Key> alongside) {
    return tiered.tAt(instantMicros, t, alongside);
  }

  @Override
  public boolean prefersWhole(long family) {
    return tiered.prefersWhole(family);
  }

  @Override
  public Sieve sieve(Key value, long t, int candidates) {
    return tiered.sieve(value, t, candidates);
  }

  @Override
  public long estimate(Scan scan, @Nullable Key key, long t) {
    History held = key == null || scan.soleValue() == null ? null : tiered.peek(key, t);
    return held != null && !held.isGiant() ? held.datoms() : tiered.estimate(scan, key, t);
  }

  @Override
  public <T> T await(CompletableFuture<T> future) {
    return tiered.await(future);
  }

  @Override
  public ReadMemory readMemory() {
    return tiered.readMemory();
  }
}

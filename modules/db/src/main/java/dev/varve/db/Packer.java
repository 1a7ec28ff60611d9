package dev.varve.db;

import dev.varve.model.Attribute;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.runtime.Unit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Fills one {@link Parcel} from a cache.
 *
 * <p>An order for one key also gets what will most likely be asked for next: the family that holds
 * a unique value, and the small families that a family refers to. A cold claim then costs one
 * message, not three. These are ordinary histories, so a wrong guess costs only time.
 */
final class Packer {
  /** An order of up to so many keys is quick enough to start on a network thread. */
  private static final int FEW_KEYS = 8;

  private static final int MOST_FAMILY_DATOMS = 1 << 15;
  private static final int MOST_SHARED_FAMILIES = 16;
  private static final int MOST_SHARED_DATOMS = 64;
  private static final long MOST_BYTES_PER_DATOM = 256;

  private final HistoryCache cache;
  private final Tiers now;
  private final Map<Key, History> packed = new LinkedHashMap<>();

  private Packer(HistoryCache cache, Tiers now) {
    this.cache = cache;
    this.now = now;
  }

  static CompletableFuture<Parcel> pack(TieredDb db, Parcel.Order order) {
    Tiers now = db.tiers();
    if (now.t() < order.t) {
      return CompletableFuture.completedFuture(Parcel.EMPTY);
    }
    Packer packer = new Packer(db.cache, now);
    return order.keys.size() <= FEW_KEYS
        ? packer.pack(order.keys)
        : db.host.spawn(() -> packer.pack(order.keys)).thenCompose(parcel -> parcel);
  }

  private CompletableFuture<Parcel> pack(List<Key> ordered) {
    // Novelty cannot be searched for a value without links, and the asker's may have more.
    List<Key> keys =
        ordered.stream()
            .filter(
                key -> key.kind() != Key.Kind.VALUE || now.novelty().linked().get((int) key.id()))
            .distinct()
            .toList();
    return cache
        .load(keys, now.t())
        .thenCompose(found -> {
          keys.forEach(key -> add(key, found.get(key), Integer.MAX_VALUE));
          return keys.size() == 1 ? addSequels(keys.getFirst()) : Unit.done();
        })
        .thenApply(_ -> new Parcel(now.t(), packed));
  }

  private CompletableFuture<Unit> addSequels(Key key) {
    History history = packed.getOrDefault(key, History.EMPTY);
    if (key.kind() == Key.Kind.FAMILY) {
      addShared(key, history);
    }
    Attribute attribute = key.kind() == Key.Kind.VALUE ? now.schema().attribute(key.id()) : null;
    long e = attribute != null && attribute.isUnique() ? history.lastEntity(now.t()) : Ids.NONE;
    if (e == Ids.NONE || Ids.isTransaction(e)) {
      return Unit.done();
    }
    Key holder = Key.holding(e);
    return cache
        .load(List.of(holder), now.t())
        .handle((found, failure) -> {
          if (failure == null && add(holder, found.get(holder), MOST_FAMILY_DATOMS)) {
            addShared(holder, packed.getOrDefault(holder, History.EMPTY));
          }
          return Unit.UNIT;
        });
  }

  /**
   * The asker may have these already, so they are not waited for. One that is not in memory is on
   * its way by the time that it is ordered.
   */
  private void addShared(Key family, History history) {
    if (history.datoms() > MOST_FAMILY_DATOMS) {
      return;
    }
    Set<Key> shared = new LinkedHashSet<>();
    for (Datom ref : history.outwardRefs(now.schema())) {
      long e = (Long) ref.v();
      if (!Ids.isTransaction(e)
          && Ids.family(e) != family.id()
          && Ids.family(e) != Ids.SCHEMA_FAMILY
          && shared.size() < MOST_SHARED_FAMILIES) {
        shared.add(Key.holding(e));
      }
    }
    List<Key> missing = new ArrayList<>();
    for (Key key : shared) {
      History held = cache.peek(key, now.t());
      if (held == null) {
        missing.add(key);
      } else {
        add(key, held, MOST_SHARED_DATOMS);
      }
    }
    if (!missing.isEmpty()) {
      CompletableFuture<Map<Key, History>> loading = cache.load(missing, now.t());
      if (loading.state() == Future.State.SUCCESS) {
        missing.forEach(key -> add(key, loading.resultNow().get(key), MOST_SHARED_DATOMS));
      }
    }
  }

  /** A cached history may have grown past the parcel's t, and the asker would add that again. */
  private boolean add(Key key, @Nullable History history, int mostDatoms) {
    if (history == null
        || history.datoms() > mostDatoms
        || history.heapBytes() > mostDatoms * MOST_BYTES_PER_DATOM) {
      return false;
    }
    packed.put(key, history.upTo(now.t()));
    return true;
  }
}

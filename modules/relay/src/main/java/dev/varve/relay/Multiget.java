package dev.varve.relay;

import dev.varve.db.Db;
import dev.varve.db.history.History;
import dev.varve.db.history.Key;
import dev.varve.feed.RelayProtocol.Found;
import dev.varve.feed.RelayProtocol.Want;
import dev.varve.feed.Timed;
import dev.varve.model.Attribute;
import dev.varve.model.Ids;
import dev.varve.model.Schema;
import dev.varve.runtime.Unit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Gathers the histories for one reply, as of the relay's t or later.
 *
 * <p>A lone key also brings what will most likely be read next: the family that holds a unique
 * value, and the small families that a family refers to. A claim then costs its peer one call, not
 * three. These are ordinary histories, so a wrong guess costs only time.
 */
final class Multiget {
  /** No history is added to a reply that has reached this size. */
  private static final int REPLY_BYTES = 2 << 20;

  private static final int MOST_GUESSED_BYTES = 1 << 20;
  private static final int MOST_SHARED_FAMILIES = 16;
  private static final int MOST_SHARED_BYTES = 4 << 10;

  private final RelayDb db;
  private final long t;
  private final Schema schema;
  private final Gate gate;
  private final Admission room;
  private final Timed<?> call;
  private final List<Found> found = new ArrayList<>();
  private long bytes;
  private int rounds;
  private boolean readsFamily;

  /** Takes the room in which it fetches what was asked for. */
  Multiget(RelayDb db, Db newest, Gate gate, Admission room, Timed<?> call) {
    this.db = db;
    this.t = newest.t();
    this.schema = newest.schema();
    this.gate = gate;
    this.room = room;
    this.call = call;
  }

  /** Returns how often it has waited for storage, one wait after another. */
  int rounds() {
    return rounds;
  }

  /** Tells whether a family was asked for, by its id or by a unique value. */
  boolean readsFamily() {
    return readsFamily;
  }

  /** Does not block. The future is already complete if memory had everything. */
  CompletableFuture<List<Found>> gather(List<Want> wants) {
    Map<Key, Want> missing = new LinkedHashMap<>();
    for (int i = 0; i < wants.size() && bytes < REPLY_BYTES; i++) {
      Want want = wants.get(i);
      readsFamily |= want.key().kind() == Key.Kind.FAMILY;
      History held = db.peek(want.key(), t);
      if (held == null) {
        missing.put(want.key(), want);
      } else {
        add(want, held);
      }
    }
    CompletableFuture<?> asked =
        missing.isEmpty() || bytes >= REPLY_BYTES
            ? Unit.done()
            : fetch(missing.keySet())
                .thenAccept(loaded -> missing.forEach((key, want) -> add(want, loaded.get(key))));
    return (wants.size() == 1 ? asked.thenCompose(_ -> addSequels(found.getFirst())) : asked)
        .thenApply(_ -> found);
  }

  private CompletableFuture<Map<Key, History>> fetch(Collection<Key> keys) {
    CompletableFuture<Map<Key, History>> loading = gate.load(room, call, keys, t);
    rounds += loading.isDone() ? 0 : 1;
    return loading;
  }

  private CompletableFuture<Unit> addSequels(Found first) {
    Key key = first.key();
    if (key.kind() == Key.Kind.FAMILY) {
      addShared(first);
    }
    Attribute attribute = key.kind() == Key.Kind.VALUE ? schema.attribute(key.id()) : null;
    long e = attribute != null && attribute.isUnique() ? first.history().lastEntity(t) : Ids.NONE;
    if (!Ids.isOrdinary(e)) {
      return Unit.done();
    }
    readsFamily = true;
    Key holder = Key.holding(e);
    History held = db.peek(holder, t);
    return (held != null
            ? CompletableFuture.completedFuture(Map.of(holder, held))
            : fetch(List.of(holder)))
        .thenApply(loaded -> {
          History family = Objects.requireNonNull(loaded.get(holder));
          if (family.heapBytes() <= MOST_GUESSED_BYTES) {
            add(new Want(holder, -1), family);
            addShared(found.getLast());
          }
          return Unit.UNIT;
        });
  }

  /**
   * The peer may have these already, so storage is not waited for. One that is not in memory is on
   * its way by the time that it is asked for.
   */
  private void addShared(Found family) {
    if (family.history().heapBytes() > MOST_GUESSED_BYTES) {
      return;
    }
    for (Key key : referredBy(family.key().id(), family.history(), schema)) {
      History held = db.peek(key, t);
      if (held == null) {
        CompletableFuture<Map<Key, History>> loading =
            gate.load(gate.guesses, call, List.of(key), t);
        held = loading.state() == Future.State.SUCCESS ? loading.resultNow().get(key) : null;
      }
      if (held != null && held.heapBytes() <= MOST_SHARED_BYTES) {
        add(new Want(key, -1), held);
      }
    }
  }

  /** Returns the first few other families that a family refers to. */
  static Set<Key> referredBy(long family, History history, Schema schema) {
    Set<Key> referred = new LinkedHashSet<>();
    history.visitOutwardRefs(
        schema,
        e -> {
          if (Ids.isOrdinary(e) && Ids.family(e) != family) {
            referred.add(Key.holding(e));
          }
          return referred.size() < MOST_SHARED_FAMILIES;
        });
    return referred;
  }

  /** Leaves out the layers that the peer holds. A history may have grown past t, and says so. */
  private void add(Want want, @Nullable History history) {
    if (history != null && bytes < REPLY_BYTES) {
      History later = history.layersAfter(want.heldT());
      long afterT = history.layersUpTo(want.heldT()).lastT();
      found.add(new Found(want.key(), afterT, Math.max(t, history.lastT()), later));
      bytes += later.heapBytes();
    }
  }
}

package dev.varve.relay;

import dev.varve.db.Db;
import dev.varve.db.history.History;
import dev.varve.db.history.Key;
import dev.varve.feed.RelayProtocol.Found;
import dev.varve.feed.RelayProtocol.Want;
import dev.varve.feed.Timed;
import dev.varve.model.Frame;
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

  private static final int MOST_WRITTEN_DATOMS = 1024;
  private static final int MOST_WRITTEN_FAMILIES = 8;
  private static final int MOST_WRITTEN_BYTES = 256 << 10;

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

  /** What was last added from outside the store. */
  private History unpacked = History.EMPTY;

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

  /**
   * Does not block. The future is already complete if memory had everything.
   *
   * @param dateT the transaction of the request's date, or -1 if that is not known
   */
  CompletableFuture<List<Found>> gather(List<Want> wants, long dateT) {
    return wants.size() == 1 && addFromStore(wants.getFirst(), dateT)
        ? CompletableFuture.completedFuture(found)
        : gather(wants);
  }

  /** Returns the held families that a recent, small transaction wrote, and those that they name. */
  List<Found> writtenBy(long writerT) {
    Frame frame = db.tiered.tiers().novelty().frame(writerT);
    if (frame == null || frame.datomCount() > MOST_WRITTEN_DATOMS) {
      return found;
    }
    Set<Long> written = new LinkedHashSet<>();
    for (Frame.Cursor at = frame.cursor(); at.next(); ) {
      if (Ids.isOrdinary(at.e())) {
        written.add(Ids.family(at.e()));
      }
    }
    if (written.size() <= MOST_WRITTEN_FAMILIES) {
      written.forEach(family -> addWithNamed(family, -1, Want.ALL, MOST_WRITTEN_BYTES - bytes));
    }
    return found;
  }

  /** Answers a lone want with a held family and those that it names, and tells whether it could. */
  private boolean addFromStore(Want want, long dateT) {
    long upToT = want.upToT() == Want.DATE ? dateT : want.upToT();
    if (want.holderWillDo()) {
      return addWithNamed(db.families.likelyHolder(want.key()), -1, upToT, MOST_GUESSED_BYTES);
    }
    return want.key().kind() == Key.Kind.FAMILY
        && addWithNamed(want.key().id(), want.heldT(), upToT, Long.MAX_VALUE);
  }

  /** A peer that holds part of a family was sent what that part names. */
  private boolean addWithNamed(long family, long heldT, long upToT, long mostBytes) {
    FamilyHeader header = addHeld(family, heldT, upToT, mostBytes);
    if (header == null) {
      return false;
    }
    readsFamily = true;
    for (FamilyHeader.Name name : header.names()) {
      if (name.t() <= heldT || name.t() > header.coverage(upToT, t)) {
        continue;
      }
      if (db.families.touch(name.family(), t)) {
        addHeld(name.family(), -1, Want.ALL, NamedFamilies.MOST_BYTES);
      } else {
        db.named.add(name.family());
        addIfAtHand(Key.family(name.family()));
      }
    }
    return true;
  }

  /** Copies a family's layers as they are. Returns null if it is not held, or is larger. */
  private @Nullable FamilyHeader addHeld(long family, long heldT, long upToT, long mostBytes) {
    return db.families.read(
        family,
        held -> {
          FamilyHeader header = held.header;
          if (header.unpackedBytes() > mostBytes) {
            return null;
          }
          int first = header.partsEndedBy(heldT);
          int end = Math.max(first, header.partsBegunBy(upToT));
          long afterT = first == 0 ? -1 : header.parts().get(first - 1).lastT();
          long coversT = Math.max(afterT, header.coverage(upToT, t));
          found.add(new Found(Key.family(family), afterT, coversT, held.layers(first, end)));
          bytes += header.unpackedBytes(end) - header.unpackedBytes(first);
          return header;
        });
  }

  private CompletableFuture<List<Found>> gather(List<Want> wants) {
    Map<Key, Want> missing = new LinkedHashMap<>();
    for (int i = 0; i < wants.size() && bytes < REPLY_BYTES; i++) {
      Want want = wants.get(i);
      if (want.key().kind() == Key.Kind.FAMILY) {
        readsFamily = true;
        if (addHeld(want.key().id(), want.heldT(), want.upToT(), Long.MAX_VALUE) != null) {
          continue;
        }
      }
      History held = db.tiered.peek(want.key(), t);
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
    return (wants.size() == 1 ? asked.thenCompose(_ -> addSequels(wants.getFirst().key())) : asked)
        .thenApply(_ -> found);
  }

  private CompletableFuture<Map<Key, History>> fetch(Collection<Key> keys) {
    CompletableFuture<Map<Key, History>> loading = gate.load(room, call, keys, t);
    rounds += loading.isDone() ? 0 : 1;
    return loading;
  }

  private CompletableFuture<Unit> addSequels(Key key) {
    if (key.kind() == Key.Kind.FAMILY) {
      addNamed(key.id(), unpacked);
    }
    long e = key.isUniqueValue(schema) ? unpacked.lastEntity(t) : Ids.NONE;
    if (!Ids.isOrdinary(e)) {
      return Unit.done();
    }
    readsFamily = true;
    Key holder = Key.holding(e);
    if (db.families.mayHold(holder.id())) {
      addWithNamed(holder.id(), -1, Want.ALL, MOST_GUESSED_BYTES);
      return Unit.done();
    }
    History held = db.tiered.peek(holder, t);
    return (held != null
            ? CompletableFuture.completedFuture(Map.of(holder, held))
            : fetch(List.of(holder)))
        .thenApply(loaded -> {
          History family = Objects.requireNonNull(loaded.get(holder));
          if (family.heapBytes() <= MOST_GUESSED_BYTES) {
            add(new Want(holder, -1), family);
            addNamed(holder.id(), family);
          }
          return Unit.UNIT;
        });
  }

  /** Adds the first few small families that one from outside the store refers to. */
  private void addNamed(long family, History history) {
    if (history.heapBytes() > MOST_GUESSED_BYTES) {
      return;
    }
    Set<Long> named = new LinkedHashSet<>();
    history.visitOutwardRefs(
        schema,
        e -> {
          if (Ids.isOrdinary(e) && Ids.family(e) != family) {
            named.add(Ids.family(e));
          }
          return named.size() < FamilyHeader.MOST_NAMES;
        });
    for (long other : named) {
      if (db.families.mayHold(other)) {
        addHeld(other, -1, Want.ALL, NamedFamilies.MOST_BYTES);
      } else {
        addIfAtHand(Key.family(other));
      }
    }
  }

  /**
   * The peer may have it already, so storage is not waited for. One that is not in memory is on its
   * way by the time that it is asked for.
   */
  private void addIfAtHand(Key key) {
    History held = db.tiered.peek(key, t);
    if (held == null) {
      CompletableFuture<Map<Key, History>> loading = gate.load(gate.guesses, call, List.of(key), t);
      held = loading.state() == Future.State.SUCCESS ? loading.resultNow().get(key) : null;
    }
    if (held != null && held.heapBytes() <= NamedFamilies.MOST_BYTES) {
      add(new Want(key, -1), held);
    }
  }

  /** Leaves out the layers that the peer holds. A history may have grown past t, and says so. */
  private void add(Want want, @Nullable History history) {
    if (history != null && bytes < REPLY_BYTES) {
      History later = history.layersAfter(want.heldT());
      long afterT = history.layersUpTo(want.heldT()).lastT();
      found.add(new Found(want.key(), afterT, Math.max(t, history.lastT()), later.pack()));
      unpacked = later;
      bytes += later.heapBytes();
    }
  }
}

package dev.varve.relay.serve;

import dev.varve.db.Db;
import dev.varve.db.history.History;
import dev.varve.db.history.Key;
import dev.varve.feed.RelayProtocol.Found;
import dev.varve.feed.RelayProtocol.Hint;
import dev.varve.feed.RelayProtocol.Want;
import dev.varve.feed.Timed;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Schema;
import dev.varve.relay.store.FamilyHeader;
import dev.varve.relay.store.FamilyStore;
import dev.varve.relay.store.NamedFamilies;
import dev.varve.relay.store.RelayDb;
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
 * value, and the families that a family refers to. A claim then costs its peer one call, not three.
 * These are ordinary histories, so a wrong guess costs only time.
 */
final class Multiget {
  /** No history is added to a reply that has reached this size. */
  private static final int REPLY_BYTES = 2 << 20;

  private static final int MOST_GUESSED_BYTES = 1 << 20;

  /** In place of a t up to which layers are needed. */
  static final long ALL = -1;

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

  /** All of a lone want's history, if it came from outside the store. */
  private History wanted = History.EMPTY;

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
   * @param firstT how far a history that the peer holds nothing of is needed, or {@link #ALL}. One
   *     that is wanted again is likely to be wanted once more, so all the rest of it is sent
   */
  CompletableFuture<List<Found>> gather(List<Want> wants, long firstT) {
    return wants.size() == 1 && addFromStore(wants.getFirst(), firstT)
        ? CompletableFuture.completedFuture(found)
        : gatherEach(wants, firstT);
  }

  /** Adds the {@link Key#owners} of each family so far, as {@link #addNamed} does a family. */
  void addOwners() {
    List<Key> unknown = new ArrayList<>(0);
    for (Found family : List.copyOf(found)) {
      if (family.key().kind() == Key.Kind.FAMILY) {
        Key owners = Key.owners(family.key().id());
        History known = db.tiered.peek(owners, t);
        add(owners, -1, known);
        if (known == null) {
          unknown.add(owners);
        }
      }
    }
    if (!unknown.isEmpty()) {
      var _ = gate.load(gate.guesses, call, unknown, t);
    }
  }

  /**
   * Returns the held families that a recent, small transaction wrote, and those that they name.
   * Adds the unique values by which the former are found to some hints.
   */
  List<Found> writtenBy(long writerT, List<Hint> hints) {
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
    for (long family : written.size() <= MOST_WRITTEN_FAMILIES ? written : List.<Long>of()) {
      FamilyHeader header = addWithNamed(family, -1, ALL, MOST_WRITTEN_BYTES - bytes);
      if (header != null) {
        header.values().forEach(value -> hints.add(new Hint(value, family)));
      }
    }
    return found;
  }

  /** Answers a lone want with a held family and those that it names, and tells whether it could. */
  private boolean addFromStore(Want want, long firstT) {
    if (want.holderWillDo()) {
      long holder = db.families.likelyHolder(want.key());
      return addWithNamed(holder, -1, firstT, MOST_GUESSED_BYTES) != null;
    }
    return want.key().kind() == Key.Kind.FAMILY
        && addWithNamed(want.key().id(), want.heldT(), upTo(want, firstT), Long.MAX_VALUE) != null;
  }

  private static long upTo(Want want, long firstT) {
    return want.heldT() < 0 ? firstT : ALL;
  }

  /** Returns the family's header, or null if it was not added. */
  private @Nullable FamilyHeader addWithNamed(long family, long heldT, long upToT, long mostBytes) {
    FamilyHeader header = addHeld(family, heldT, upToT, mostBytes);
    if (header == null) {
      return null;
    }
    readsFamily = true;
    long coversT = found.getLast().coversT();
    for (FamilyHeader.Name name : header.names()) {
      if (name.t() <= coversT) {
        addNamed(name.family());
      }
    }
    return header;
  }

  /**
   * Adds a small family whole. Of a larger one it says only since when it has not changed, which is
   * enough for a peer that has it. Storage is not waited for: a family that is not in memory is on
   * its way by the time that it is asked for, and the store gets it for the next time.
   */
  private void addNamed(long family) {
    db.families.touch(family, t);
    Found stored =
        db.families.read(
            family,
            held ->
                held.header.unpackedBytes() <= NamedFamilies.MOST_BYTES
                    ? layersOf(held, -1, ALL)
                    : layersOf(held, Long.MAX_VALUE, ALL));
    if (stored != null) {
      found.add(stored);
      return;
    }
    db.named.add(family);
    Key key = Key.family(family);
    History held = db.tiered.peek(key, t);
    if (held == null) {
      CompletableFuture<Map<Key, History>> loading = gate.load(gate.guesses, call, List.of(key), t);
      held = loading.state() == Future.State.SUCCESS ? loading.resultNow().get(key) : null;
    }
    if (held != null) {
      add(key, held.heapBytes() <= NamedFamilies.MOST_BYTES ? -1 : held.lastT(), held);
    }
  }

  /** Adds a family from the store. Returns null if it is not held, or is larger. */
  private @Nullable FamilyHeader addHeld(long family, long heldT, long upToT, long mostBytes) {
    return db.families.read(
        family,
        held -> {
          FamilyHeader header = held.header;
          if (header.unpackedBytes() > mostBytes) {
            return null;
          }
          found.add(layersOf(held, heldT, upToT));
          bytes += header.unpackedBytes() - header.unpackedBytes(header.partsEndedBy(heldT));
          return header;
        });
  }

  /** Copies, as they are, the layers that end after one t and begin by another. */
  private Found layersOf(FamilyStore.Held held, long heldT, long upToT) {
    FamilyHeader header = held.header;
    int first = header.partsEndedBy(heldT);
    int end = Math.max(first, header.partsBegunBy(upToT));
    long afterT = first == 0 ? -1 : header.parts().get(first - 1).lastT();
    long coversT = Math.max(afterT, header.coverage(upToT, t));
    return new Found(Key.family(header.family()), afterT, coversT, held.layers(first, end));
  }

  private CompletableFuture<List<Found>> gatherEach(List<Want> wants, long firstT) {
    Map<Key, Want> missing = new LinkedHashMap<>();
    for (int i = 0; i < wants.size() && bytes < REPLY_BYTES; i++) {
      Want want = wants.get(i);
      if (want.key().kind() == Key.Kind.FAMILY) {
        readsFamily = true;
        if (addHeld(want.key().id(), want.heldT(), upTo(want, firstT), Long.MAX_VALUE) != null) {
          continue;
        }
      }
      History held = db.tiered.peek(want.key(), t);
      if (held == null) {
        missing.put(want.key(), want);
      } else {
        add(want.key(), want.heldT(), held);
        wanted = held;
      }
    }
    CompletableFuture<?> asked =
        missing.isEmpty() || bytes >= REPLY_BYTES
            ? Unit.done()
            : fetch(missing.keySet())
                .thenAccept(loaded ->
                    missing.forEach((key, want) -> {
                      wanted = loaded.getOrDefault(key, History.EMPTY);
                      add(key, want.heldT(), loaded.get(key));
                    }));
    return (wants.size() == 1 ? asked.thenCompose(_ -> addSequels(wants.getFirst())) : asked)
        .thenApply(_ -> found);
  }

  private CompletableFuture<Map<Key, History>> fetch(Collection<Key> keys) {
    CompletableFuture<Map<Key, History>> loading = gate.load(room, call, keys, t);
    rounds += loading.isDone() ? 0 : 1;
    return loading;
  }

  private CompletableFuture<Unit> addSequels(Want want) {
    Key key = want.key();
    if (key.kind() == Key.Kind.FAMILY) {
      addNamedBy(key.id(), wanted);
    }
    long e =
        want.holderWillDo() || (want.heldT() < 0 && key.isUniqueValue(schema))
            ? wanted.lastEntity(t)
            : Ids.NONE;
    if (!Ids.isOrdinary(e)) {
      return Unit.done();
    }
    readsFamily = true;
    Key holder = Key.holding(e);
    if (db.families.mayHold(holder.id())) {
      addWithNamed(holder.id(), -1, ALL, MOST_GUESSED_BYTES);
      return Unit.done();
    }
    History held = db.tiered.peek(holder, t);
    return (held != null
            ? CompletableFuture.completedFuture(Map.of(holder, held))
            : fetch(List.of(holder)))
        .thenApply(loaded -> {
          History family = Objects.requireNonNull(loaded.get(holder));
          if (family.heapBytes() <= MOST_GUESSED_BYTES) {
            add(holder, -1, family);
            addNamedBy(holder.id(), family);
          }
          return Unit.UNIT;
        });
  }

  /** Adds the first few families that one from outside the store refers to. */
  private void addNamedBy(long family, History history) {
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
    named.forEach(this::addNamed);
  }

  /** Leaves out the layers that the peer holds. A history may have grown past t, and says so. */
  private void add(Key key, long heldT, @Nullable History history) {
    if (history != null && bytes < REPLY_BYTES) {
      History later = history.layersAfter(heldT);
      long afterT = history.layersUpTo(heldT).lastT();
      found.add(new Found(key, afterT, Math.max(t, history.lastT()), later.pack()));
      bytes += later.heapBytes();
    }
  }
}

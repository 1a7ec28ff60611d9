package dev.varve.transactor;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.model.codec.Codec;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import dev.varve.storage.Refs;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * When the rules last refused each of the keys that they have refused lately. Thread-safe.
 *
 * <p>A refusal is stored before anyone hears of it, so every later writer knows of it. One ref has
 * the newest few, and a second takes them over in bulk. A writer begins by putting its epoch in the
 * first, after which its predecessor can store nothing more there.
 *
 * <p>This list is short, and a call that is older than it fails safe. {@link Verdicts} has what
 * must be kept for calls that cannot be dated.
 *
 * <p>A writer's moments go on from the last one stored. The time between two writers is thus lost,
 * which makes a refusal seem more recent than it was, and never older.
 */
final class Refusals {
  /**
   * The last refusal of a key, or of one request under a key.
   *
   * @param key the hash of that
   * @param digest for a key, that of the refused request or {@link #SEVERAL}. For a request, the
   *     highest attempt that was refused
   */
  record Entry(long key, long digest, long moment) {
    boolean covers(long request) {
      return digest == request || digest == SEVERAL;
    }
  }

  private record Unconfirmed(Entry entry, boolean lasting) {}

  private record Stored(int format, long epoch, long moment, long forgotten, List<Entry> entries) {}

  private static final String NEWEST = Refs.WRITERS + "refusals";
  private static final String OLDER = Refs.WRITERS + "older-refusals";
  private static final Codec<Stored> CODEC = Codec.of(Stored.class);
  static final long SEVERAL = 0;
  private static final long NEVER = Long.MIN_VALUE;

  /** A refusal takes two entries at most. */
  private static final int MOST = 2 << 13;

  private static final int MOST_NEWEST = 2 * 128;

  private static final long KEEP_TIME_NS = 2_000_000_000;

  final Verdicts verdicts;
  private final Host host;

  /** Only one write is under way at a time, and it owns these. */
  private final WritersRefs refs;

  // Guarded by this.
  private final LinkedHashMap<Long, Entry> entries = new LinkedHashMap<>();
  private final List<Entry> newest = new ArrayList<>();
  private final Deque<Unconfirmed> unconfirmed = new ArrayDeque<>();
  private final Map<Long, Entry> lastUnconfirmed = new HashMap<>();
  private long lastMoment;
  private boolean changed;
  private CompletableFuture<Unit> writing = Unit.done();
  private @Nullable CompletableFuture<Unit> next;

  private volatile long forgotten = NEVER;

  private Refusals(Host host, WritersRefs refs, Verdicts verdicts) {
    this.host = host;
    this.refs = refs;
    this.verdicts = verdicts;
  }

  /** Shuts earlier writers out, and reads what they refused. Blocks. */
  static Refusals inherit(Host host, Refs storage, long epoch, Verdicts.Shelf shelf) {
    WritersRefs refs = new WritersRefs(host, storage, epoch);
    Stored first;
    do {
      first = read(refs, NEWEST);
    } while (!refs.swap(
        NEWEST,
        CODEC.encode(new Stored(WritersRefs.FORMAT, epoch, first.moment, NEVER, first.entries))));
    Refusals refusals = new Refusals(host, refs, Verdicts.inherit(refs, shelf));
    refusals.start(first, read(refs, OLDER));
    return refusals;
  }

  private synchronized void start(Stored first, Stored older) {
    lastMoment = first.moment;
    // The second ref may be ahead, by refusals that nobody has heard of.
    forgotten = Math.min(older.forgotten, lastMoment);
    for (Entry entry : older.entries) {
      keep(new Entry(entry.key, entry.digest, Math.min(entry.moment, lastMoment)));
    }
    first.entries.forEach(this::keep);
    newest.addAll(first.entries);
    lastMoment = Math.max(lastMoment, verdicts.lastMoment());
  }

  synchronized long lastMoment() {
    return lastMoment;
  }

  /** Returns the moment up to which any key may have been refused. */
  long forgotten() {
    return forgotten;
  }

  synchronized @Nullable Entry of(long key) {
    return lastUnconfirmed.getOrDefault(key, entries.get(key));
  }

  /** Takes whether the refusal must outlast this writer. Moments rise. */
  synchronized void add(Entry entry, boolean lasting) {
    unconfirmed.add(new Unconfirmed(entry, lasting));
    lastUnconfirmed.put(entry.key, entry);
    lastMoment = Math.max(lastMoment, entry.moment);
  }

  /** Stores the moment now and then while verdicts age, or a successor would count it all again. */
  synchronized void keepTime(long moment) {
    if (moment - lastMoment >= KEEP_TIME_NS && verdicts.holdsRoomAt(lastMoment)) {
      lastMoment = moment;
      changed = true;
      stored();
    }
  }

  /**
   * Lets the refusals up to a moment be stored, since the log has the state that they rest on. A
   * later one may rest on transactions that never commit, and must not bind a successor.
   */
  synchronized void confirm(long moment) {
    verdicts.confirm(moment);
    while (!unconfirmed.isEmpty() && unconfirmed.getFirst().entry.moment <= moment) {
      Unconfirmed next = unconfirmed.removeFirst();
      lastUnconfirmed.remove(next.entry.key, next.entry);
      Entry kept = keep(next.entry);
      if (next.lasting) {
        // Past their bound they are all written from the entries.
        if (newest.size() <= MOST_NEWEST) {
          newest.add(kept);
        }
        changed = true;
      }
    }
  }

  private Entry keep(Entry entry) {
    Entry before = entries.get(entry.key);
    Entry kept = before == null || entry.moment > before.moment ? entry : before;
    entries.putLast(kept.key, kept);
    if (entries.size() > MOST) {
      forgotten = Math.max(forgotten, entries.pollFirstEntry().getValue().moment);
    }
    return kept;
  }

  /**
   * Completes once every lasting refusal that is confirmed is stored. Those who wait share a write.
   */
  synchronized CompletableFuture<Unit> stored() {
    if (next != null) {
      return next;
    }
    if (!changed) {
      return writing;
    }
    CompletableFuture<Unit> done = new CompletableFuture<>();
    next = done;
    writing
        .exceptionally(_ -> Unit.UNIT)
        .thenCompose(_ -> host.spawn(() -> write(done)))
        .whenComplete((_, failure) -> {
          if (failure == null) {
            done.complete(Unit.UNIT);
          } else {
            failed(done, VarveException.from(failure));
          }
        });
    return done;
  }

  private void failed(CompletableFuture<Unit> done, VarveException cause) {
    synchronized (this) {
      changed = true;
    }
    done.completeExceptionally(
        new VarveException(
            ErrorCode.UNAVAILABLE, "a refusal could not be stored: " + cause.getMessage(), cause));
  }

  private Unit write(CompletableFuture<Unit> done) {
    refs.rest();
    List<Entry> few;
    List<Entry> all;
    long moment;
    long horizon;
    synchronized (this) {
      writing = done;
      next = null;
      changed = false;
      moment = lastMoment;
      horizon = forgotten;
      few = List.copyOf(newest);
      all = few.size() > MOST_NEWEST ? List.copyOf(entries.values()) : List.of();
      if (!all.isEmpty()) {
        newest.clear();
      }
    }
    if (all.isEmpty()) {
      verdicts.store();
    } else {
      fold(few, all, moment, horizon);
    }
    replace(NEWEST, moment, NEVER, all.isEmpty() ? few : List.of());
    return Unit.UNIT;
  }

  /** After a failure the list of the newest is too long again, so the next write starts over. */
  private void fold(List<Entry> few, List<Entry> all, long moment, long horizon) {
    try {
      verdicts.store();
      replace(OLDER, moment, horizon, all);
    } catch (VarveException e) {
      synchronized (this) {
        newest.addAll(0, few);
      }
      throw e;
    }
  }

  private void replace(String name, long moment, long horizon, List<Entry> list) {
    refs.replace(name, CODEC, new Stored(WritersRefs.FORMAT, refs.epoch, moment, horizon, list));
  }

  private static Stored read(WritersRefs refs, String name) {
    return Objects.requireNonNullElse(
        refs.read(name, CODEC), new Stored(WritersRefs.FORMAT, 0, 0, NEVER, List.of()));
  }
}

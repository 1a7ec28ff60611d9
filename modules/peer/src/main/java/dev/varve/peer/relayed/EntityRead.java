package dev.varve.peer.relayed;

import dev.varve.db.Db;
import dev.varve.db.history.History;
import dev.varve.db.history.Key;
import dev.varve.db.memory.Hold;
import dev.varve.db.pull.Pull;
import dev.varve.db.pull.PullPattern;
import dev.varve.db.pull.Source;
import dev.varve.db.rights.Rights;
import dev.varve.model.Attribute;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import dev.varve.peer.relayed.Fetcher.Fetched;
import dev.varve.peer.relayed.PeerCache.Held;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A read that starts at one entity, with the histories that its one call brought. It holds them,
 * since the cache may not. For one thread.
 */
public final class EntityRead implements Source {
  final Fetched fetched;

  private final RelayedDb backend;
  private final long likelyHolder;
  private @Nullable Db db;
  private @Nullable Hold room;
  private @Nullable History counted;
  private long t;

  EntityRead(RelayedDb backend, long likelyHolder, Fetched fetched) {
    this.backend = backend;
    this.likelyHolder = likelyHolder;
    this.fetched = fetched;
  }

  /** Returns the transaction of the read's date, or else the t that it was started with. */
  public long t() {
    return fetched.t();
  }

  /**
   * Returns the entity that holds at t the unique value with which the read was started. If it is
   * {@link Ids#NONE}, the value's own history decides, and has been fetched.
   */
  public long holder(Key value, long atT, Schema schema) {
    History family = likelyHolder == Ids.NONE ? null : held(likelyHolder, atT);
    Attribute attribute = schema.attributeOf((int) value.id());
    if (family != null
        && family.holds(likelyHolder, attribute, Objects.requireNonNull(value.value()), atT)) {
      return likelyHolder;
    }
    if (fetched.first().key().kind() != Key.Kind.VALUE) {
      try (Hold meanwhile = backend.readMemory().hold()) {
        meanwhile.need(fetched.first().history());
        backend.findHolder(value, atT);
      }
    }
    return Ids.NONE;
  }

  /** Pulls from a saved value, which is filtered by the rights if there are any. */
  public @Nullable Map<Keyword, Object> pull(
      Db visible, @Nullable Rights rights, PullPattern pattern, long e) {
    db = visible;
    t = visible.t();
    try {
      return Pull.pull(this, visible.schema(), t, rights, backend.readMemory(), pattern, e);
    } finally {
      if (room != null) {
        room.close();
      }
    }
  }

  /** It counts the first large history, and leaves any other to the engine, which counts those. */
  @Override
  @SuppressWarnings("ReferenceEquality")
  public @Nullable History peek(long e) {
    History history = held(e, t);
    if (history == null || history == counted || history.heapBytes() < Hold.LARGE_BYTES) {
      return history;
    } else if (room != null) {
      return null;
    }
    room = backend.readMemory().hold();
    room.need(history);
    counted = history;
    return history;
  }

  @Override
  public void fetch(long[] entities) {
    var unused =
        db().prefetch(LongStream.of(entities).mapToObj(e -> Scan.entity(e, Scan.ANY)).toList());
  }

  @Override
  public Db db() {
    return Objects.requireNonNull(db);
  }

  @Nullable History held(long e, long atT) {
    Key key = Key.holding(e);
    List<Held> brought = fetched.histories();
    for (int i = 0; i < brought.size(); i++) {
      Held held = brought.get(i);
      if (held.key().equals(key) && held.coversT() >= atT) {
        return held.history();
      }
    }
    return backend.peek(key, atT);
  }
}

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
import dev.varve.model.Position;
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
  private final RelayedDb backend;
  private final long likelyHolder;
  private final Fetched fetched;
  private @Nullable Db db;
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
      backend.learnHolder(value, backend.one(value, false, atT, Position.NEVER, false));
    }
    return Ids.NONE;
  }

  /** Pulls from a saved value, which is filtered by the rights if there are any. */
  public @Nullable Map<Keyword, Object> pull(
      Db visible, @Nullable Rights rights, PullPattern pattern, long e) {
    db = visible;
    t = visible.t();
    History first = e == Ids.NONE ? null : held(e, t);
    try (Hold room = first == null || isSmall(first) ? null : backend.readMemory().hold()) {
      if (first != null && room != null) {
        room.need(first);
        counted = first;
      }
      return Pull.pull(this, visible.schema(), t, rights, backend.readMemory(), pattern, e);
    }
  }

  /** Any other large history than the first is left to the engine, which counts it. */
  @Override
  @SuppressWarnings("ReferenceEquality")
  public @Nullable History peek(long e) {
    History history = held(e, t);
    return history != null && (history == counted || isSmall(history)) ? history : null;
  }

  private static boolean isSmall(History history) {
    return history.heapBytes() < Hold.LARGE_BYTES;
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

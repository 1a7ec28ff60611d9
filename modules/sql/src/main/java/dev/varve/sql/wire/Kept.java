package dev.varve.sql.wire;

import dev.varve.model.Coercion;
import dev.varve.runtime.HeapPool;
import dev.varve.sql.engine.SqlException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** A connection's prepared statements, or its portals, by name and within limits. */
final class Kept<T> {
  private static final int MAX_BYTES = 4 << 20;

  /** The SQLSTATEs are for a name that is taken, and one that is not. */
  record Kind(String noun, int most, String duplicate, String unknown) {}

  private record Entry<T>(T item, int bytes) {}

  private final Kind kind;
  private final Share share;
  private final Consumer<T> closer;
  private final Map<String, Entry<T>> entries = new HashMap<>();

  Kept(Kind kind, HeapPool shared, Consumer<T> closer) {
    this.kind = kind;
    this.share = new Share(shared, SqlServer.OWN_KEPT_BYTES);
    this.closer = closer;
  }

  void add(String name, T item, int weight) {
    if (entries.containsKey(name)) {
      throw refusal(kind.duplicate(), name, "already exists");
    }
    int more = weight + 2 * name.length();
    if (entries.size() >= kind.most() || share.bytes() + more > MAX_BYTES) {
      throw new SqlException(
          "54000",
          "a connection may keep %d %ss, of %d MiB in all"
              .formatted(kind.most(), kind.noun(), MAX_BYTES >> 20));
    }
    share.add(more);
    entries.put(name, new Entry<>(item, more));
  }

  T get(String name) {
    Entry<T> entry = entries.get(name);
    if (entry == null) {
      throw refusal(kind.unknown(), name, "does not exist");
    }
    return entry.item();
  }

  Optional<T> find(String name) {
    return Optional.ofNullable(entries.get(name)).map(Entry::item);
  }

  List<T> all() {
    return entries.values().stream().map(Entry::item).toList();
  }

  void remove(String name) {
    Entry<T> entry = entries.remove(name);
    if (entry != null) {
      share.add(-entry.bytes());
      closer.accept(entry.item());
    }
  }

  void clear() {
    List.copyOf(entries.keySet()).forEach(this::remove);
  }

  private SqlException refusal(String state, String name, String problem) {
    return new SqlException(state, kind.noun() + " " + Coercion.describe(name) + " " + problem);
  }
}

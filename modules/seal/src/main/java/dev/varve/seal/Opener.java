package dev.varve.seal;

import dev.varve.api.Database;
import dev.varve.model.Bytes;
import dev.varve.model.VarveException;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Opens the sealed values of one result, on one thread. The first key that is not cached makes it
 * fetch all that the result needs, in one round trip. If that fails, it does not ask again.
 */
public final class Opener {
  private final Seal seal;
  private final Database db;
  private final @Nullable Object result;
  private final Map<UUID, Opened> failed = new HashMap<>();

  /** The result's keys, once any was fetched. The process's cache may have no room for them. */
  private Map<UUID, KeyCache.Held> kept = Map.of();

  Opener(Seal seal, Database db, @Nullable Object result) {
    this.seal = seal;
    this.db = db;
    this.result = result;
  }

  /**
   * Opens a value. One that was sealed for another subject or attribute is unavailable.
   *
   * @param value the {@link Bytes} that were read, or null if there were none
   * @return null only for null
   */
  public @Nullable Opened open(UUID subject, String attribute, @Nullable Object value) {
    int id = seal.idOf(db, attribute);
    if (value == null) {
      return null;
    }
    if (!(value instanceof Bytes sealed)) {
      throw VarveException.invalid("a sealed value is of the class Bytes");
    }
    KeyCache.Held key = held(Seal.required(subject, "subject"));
    if (key == null && !failed.containsKey(subject)) {
      key = fetchAllWith(subject);
    }
    return key == null ? failed.get(subject) : key.open(id, sealed);
  }

  private KeyCache.@Nullable Held held(UUID subject) {
    KeyCache.Held key = seal.keys.get(subject);
    return key != null ? key : seal.keys.unlessOld(kept.get(subject));
  }

  private KeyCache.@Nullable Held fetchAllWith(UUID subject) {
    Set<UUID> wanted = new HashSet<>(Set.of(subject));
    gather(result, wanted);
    wanted.removeAll(failed.keySet());
    Map<UUID, KeyCache.Held> keys = new HashMap<>();
    for (UUID one : wanted) {
      keys.compute(one, (unused, none) -> held(one));
    }
    wanted.removeAll(keys.keySet());
    Opened failure = new Opened.Unavailable("the key store lacks the subject's key");
    try {
      keys.putAll(seal.keys.fetch(wanted));
    } catch (VarveException e) {
      failure = new Opened.Unavailable(e.getMessage());
    }
    wanted.removeAll(keys.keySet());
    for (UUID missing : wanted) {
      failed.put(missing, failure);
    }
    kept = keys;
    return keys.get(subject);
  }

  private static void gather(@Nullable Object data, Set<UUID> subjects) {
    switch (data) {
      case Bytes bytes -> Optional.ofNullable(Key.subjectOf(bytes)).ifPresent(subjects::add);
      case Map<?, ?> map -> gather(map.values(), subjects);
      case Collection<?> many -> many.forEach(one -> gather(one, subjects));
      case Optional<?> maybe -> gather(maybe.orElse(null), subjects);
      case Record record -> {
        for (RecordComponent component : record.getClass().getRecordComponents()) {
          Method accessor = component.getAccessor();
          accessor.setAccessible(true);
          try {
            gather(accessor.invoke(record), subjects);
          } catch (ReflectiveOperationException e) {
            throw VarveException.from(e);
          }
        }
      }
      case null, default -> {}
    }
  }
}

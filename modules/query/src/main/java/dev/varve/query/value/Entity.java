package dev.varve.query.value;

import dev.varve.model.Attribute;
import dev.varve.model.Ids;
import dev.varve.model.ValueSet;
import dev.varve.model.ValueType;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * An entity in a row. It equals only itself, and never its id or its ident.
 *
 * @param id negative for a name that finds nothing, each of which has an id of its own
 */
public record Entity(long id) {
  /** Takes a transaction's number or its id. One below 0 is before every transaction. */
  public static Entity transaction(long t) {
    return new Entity(
        Ids.isPossible(t) ? Ids.transaction(Math.max(t, -Ids.FIRST_TRANSACTION / 2)) : t);
  }

  public boolean exists() {
    return id >= 0;
  }

  @Override
  public String toString() {
    return exists() ? "the entity " + id : "a name that finds nothing";
  }

  /** Returns the id of something in a row, or {@link Ids#NONE} if no datom can have it. */
  public static long idOf(@Nullable Object held) {
    return held instanceof Entity entity && entity.id >= 0 && entity.id < Ids.LIMIT
        ? entity.id
        : Ids.NONE;
  }

  /** Returns a datom's value as a row holds it. */
  public static Object held(Attribute attribute, Object stored) {
    if (attribute.isRef()) {
      return new Entity((Long) stored);
    }
    if (attribute.type() != ValueType.TUPLE || !attribute.tupleTypes().contains(ValueType.REF)) {
      return stored;
    }
    @Nullable Object[] slots = ((List<?>) stored).toArray();
    for (int i = 0; i < slots.length; i++) {
      if (slots[i] instanceof Long id && isRef(attribute, i)) {
        slots[i] = new Entity(id);
      }
    }
    return Collections.<@Nullable Object>unmodifiableList(Arrays.asList(slots));
  }

  /** Undoes {@link #held}, or returns null if the value is not of the attribute's type. */
  public static @Nullable Object stored(Attribute attribute, Object held) {
    if (Inputs.typeOf(held) != attribute.type()) {
      return null;
    }
    if (!(held instanceof List<?> tuple)) {
      return held instanceof Entity entity ? idOrNull(entity) : held;
    }
    @Nullable Object[] slots = tuple.toArray();
    for (int i = 0; i < slots.length; i++) {
      if (slots[i] != null) {
        boolean fits = isRef(attribute, i) ? idOf(slots[i]) != Ids.NONE : !isIn(slots[i]);
        if (!fits) {
          return null;
        }
        slots[i] = shown(slots[i]);
      }
    }
    return Collections.<@Nullable Object>unmodifiableList(Arrays.asList(slots));
  }

  /** Tells whether a value is an entity or has one inside. */
  public static boolean isIn(@Nullable Object held) {
    return held instanceof Entity
        || (held instanceof Collection<?> items && items.stream().anyMatch(Entity::isIn))
        || (held instanceof Map<?, ?> map && (isIn(map.keySet()) || isIn(map.values())));
  }

  /** Returns a value as an answer shows it: each entity is its id, or nil if there is none. */
  public static @Nullable Object shown(@Nullable Object held) {
    if (held instanceof Entity entity) {
      return entity.exists() ? entity.id : null;
    }
    if (!isIn(held)) {
      return held;
    }
    if (held instanceof Map<?, ?> map) {
      Map<@Nullable Object, @Nullable Object> ids = new TreeMap<>(Ordering::compare);
      map.forEach((key, value) -> ids.put(shown(key), shown(value)));
      return Collections.<@Nullable Object, @Nullable Object>unmodifiableMap(ids);
    }
    List<@Nullable Object> ids =
        Ordering.items(held).stream().<@Nullable Object>map(Entity::shown).toList();
    return held instanceof Set ? new ValueSet(ids) : ids;
  }

  private static @Nullable Long idOrNull(Entity entity) {
    return idOf(entity) == Ids.NONE ? null : entity.id;
  }

  private static boolean isRef(Attribute tuple, int slot) {
    List<ValueType> types = tuple.tupleTypes();
    return types.get(Math.min(slot, types.size() - 1)) == ValueType.REF;
  }
}

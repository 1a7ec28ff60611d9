package dev.varve.query.budget;

import java.util.AbstractList;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A collection that many rows share, and whose memory is counted once, with the arguments. */
public interface Counted {
  static Object of(Object value) {
    return switch (value) {
      case List<?> items -> new OfList(items);
      case Set<?> items -> new OfSet(items);
      case Map<?, ?> map -> new OfMap(map);
      default -> value;
    };
  }

  final class OfList extends AbstractList<@Nullable Object> implements Counted {
    private final List<?> items;

    OfList(List<?> items) {
      this.items = items;
    }

    @Override
    public @Nullable Object get(int i) {
      return items.get(i);
    }

    @Override
    public int size() {
      return items.size();
    }
  }

  final class OfSet extends AbstractSet<@Nullable Object> implements Counted {
    private final Set<@Nullable Object> items;

    OfSet(Set<?> items) {
      this.items = Collections.<@Nullable Object>unmodifiableSet(items);
    }

    @Override
    public Iterator<@Nullable Object> iterator() {
      return items.iterator();
    }

    @Override
    public int size() {
      return items.size();
    }
  }

  final class OfMap extends AbstractMap<@Nullable Object, @Nullable Object> implements Counted {
    private final Map<@Nullable Object, @Nullable Object> map;

    OfMap(Map<?, ?> map) {
      this.map = Collections.<@Nullable Object, @Nullable Object>unmodifiableMap(map);
    }

    @Override
    public @Nullable Object get(@Nullable Object key) {
      return map.get(key);
    }

    @Override
    public Set<Entry<@Nullable Object, @Nullable Object>> entrySet() {
      return map.entrySet();
    }
  }
}

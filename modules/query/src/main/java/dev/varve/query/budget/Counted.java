package dev.varve.query.budget;

import dev.varve.query.value.Nil;
import dev.varve.query.value.Ordering;
import java.util.AbstractList;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Arrays;
import java.util.Collection;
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

  Index index();

  /** Finds a member, or a map's key, by value. It is built when first asked, by any thread. */
  final class Index {
    private final Collection<?> members;
    private volatile @Nullable Object @Nullable [] sorted;

    Index(Collection<?> members) {
      this.members = members;
    }

    /** Returns the equal member as a row would hold it, or null. */
    public @Nullable Object find(@Nullable Object sought) {
      @Nullable Object[] all = sorted;
      if (all == null) {
        all = members.toArray();
        Arrays.sort(all, Ordering::byValue);
        sorted = all;
      }
      int place = Arrays.binarySearch(all, sought, Ordering::byValue);
      return place < 0 ? null : Nil.wrap(all[place]);
    }
  }

  final class OfList extends AbstractList<@Nullable Object> implements Counted {
    private final List<?> items;
    private final Index index;

    OfList(List<?> items) {
      this.items = items;
      this.index = new Index(items);
    }

    @Override
    public Index index() {
      return index;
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
    private final Index index;

    OfSet(Set<?> items) {
      this.items = Collections.<@Nullable Object>unmodifiableSet(items);
      this.index = new Index(items);
    }

    @Override
    public Index index() {
      return index;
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
    private final Index index;

    OfMap(Map<?, ?> map) {
      this.map = Collections.<@Nullable Object, @Nullable Object>unmodifiableMap(map);
      this.index = new Index(map.keySet());
    }

    @Override
    public Index index() {
      return index;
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

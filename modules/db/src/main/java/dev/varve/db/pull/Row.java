package dev.varve.db.pull;

import dev.varve.model.Keyword;
import dev.varve.model.PulledEntity;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One pulled entity: an immutable map that keeps its order, in a single array. A key may also be
 * given as a string, with or without its colon.
 */
public final class Row extends AbstractMap<Keyword, Object> implements PulledEntity {
  /** Each key, followed by its value. */
  final Object[] pairs;

  /** What selected its values, or null if it is only an id. */
  private final @Nullable RowShape shape;

  /** Keeps the array. */
  public Row(@Nullable RowShape shape, Object... pairs) {
    this.shape = shape;
    this.pairs = pairs;
  }

  public @Nullable RowShape shape() {
    return shape;
  }

  public List<Object> pairs() {
    return Collections.unmodifiableList(Arrays.asList(pairs));
  }

  @Override
  public Keyword nameOf(Keyword key) {
    int place = shape == null ? -1 : shape.keys().indexOf(key);
    return shape == null || place < 0 ? key : shape.names().get(place);
  }

  @Override
  public boolean selects(Keyword key) {
    return shape != null && shape.keys().contains(key);
  }

  @Override
  public boolean selectsAll() {
    return shape != null && shape.wildcard();
  }

  @Override
  public boolean isUnread() {
    return shape == null;
  }

  @Override
  public int size() {
    return pairs.length / 2;
  }

  @Override
  public @Nullable Object get(@Nullable Object name) {
    Object key =
        name instanceof String text
            ? new Keyword(text.startsWith(":") ? text.substring(1) : text)
            : name;
    for (int i = 0; i < pairs.length; i += 2) {
      if (pairs[i].equals(key)) {
        return pairs[i + 1];
      }
    }
    return null;
  }

  @Override
  public boolean containsKey(@Nullable Object key) {
    return get(key) != null;
  }

  @Override
  public void forEach(BiConsumer<? super Keyword, ? super Object> action) {
    for (int i = 0; i < pairs.length; i += 2) {
      action.accept((Keyword) pairs[i], pairs[i + 1]);
    }
  }

  @Override
  public Set<Map.Entry<Keyword, Object>> entrySet() {
    return new AbstractSet<>() {
      @Override
      public int size() {
        return Row.this.size();
      }

      @Override
      public Iterator<Map.Entry<Keyword, Object>> iterator() {
        return new Iterator<>() {
          private int next;

          @Override
          public boolean hasNext() {
            return next < pairs.length;
          }

          @Override
          public Map.Entry<Keyword, Object> next() {
            if (!hasNext()) {
              throw new NoSuchElementException();
            }
            next += 2;
            return Map.entry((Keyword) pairs[next - 2], pairs[next - 1]);
          }
        };
      }
    };
  }
}

package dev.varve.model;

import java.util.AbstractMap;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A row of a query that names its columns. As in a pulled entity, a keyword or a symbol may also be
 * given as a string.
 */
public final class KeyedRow extends AbstractMap<Object, @Nullable Object> {
  private final Map<Object, @Nullable Object> columns = new LinkedHashMap<>();
  private final Object firstKey;

  public KeyedRow(List<Object> keys, @Nullable Object[] values) {
    firstKey = keys.getFirst();
    for (int i = 0; i < values.length; i++) {
      columns.put(keys.get(i), values[i]);
    }
  }

  @Override
  public @Nullable Object get(@Nullable Object name) {
    return columns.get(key(name));
  }

  @Override
  public boolean containsKey(@Nullable Object name) {
    return columns.containsKey(key(name));
  }

  @Override
  public Set<Map.Entry<Object, @Nullable Object>> entrySet() {
    return Collections.<Object, @Nullable Object>unmodifiableMap(columns).entrySet();
  }

  private @Nullable Object key(@Nullable Object name) {
    if (!(name instanceof String text) || columns.containsKey(text)) {
      return name;
    }
    return firstKey instanceof Symbol
        ? new Symbol(text)
        : new Keyword(text.startsWith(":") ? text.substring(1) : text);
  }
}

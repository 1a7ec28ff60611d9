package dev.varve.model;

import java.util.AbstractSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An immutable set that keeps its order, and tells its members apart by {@link Values#spelling}.
 * The JDK's sets would merge two URIs that differ in case.
 */
public final class ValueSet extends AbstractSet<@Nullable Object> {
  private final Map<@Nullable Object, @Nullable Object> bySpelling = new LinkedHashMap<>();

  public ValueSet(Collection<?> members) {
    members.forEach(member -> bySpelling.putIfAbsent(Values.spelling(member), member));
  }

  @Override
  public boolean contains(@Nullable Object value) {
    return bySpelling.containsKey(Values.spelling(value));
  }

  @Override
  public Iterator<@Nullable Object> iterator() {
    return Collections.<@Nullable Object>unmodifiableCollection(bySpelling.values()).iterator();
  }

  @Override
  public int size() {
    return bySpelling.size();
  }
}

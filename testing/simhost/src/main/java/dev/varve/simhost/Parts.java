package dev.varve.simhost;

import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;

/** Reads and replaces the components of records by name, including records that are not public. */
public final class Parts {
  private Parts() {}

  /** Returns the component at a path such as {@code beat.claim}. */
  public static <T> T get(Object record, String path, Class<T> type) {
    Object part = record;
    for (String name : path.split("\\.", -1)) {
      try {
        Field field = part.getClass().getDeclaredField(name);
        field.setAccessible(true);
        part = field.get(part);
      } catch (ReflectiveOperationException e) {
        throw new IllegalArgumentException(record.getClass() + " has no " + path, e);
      }
    }
    return type.cast(part);
  }

  /** Returns a copy with another value at a path. */
  @SuppressWarnings("unchecked") // The constructor is that of the record's own class.
  public static <R> R with(R record, String path, Object value) {
    String[] names = path.split("\\.", 2);
    Object old = get(record, names[0], Object.class);
    RecordComponent[] components = record.getClass().getRecordComponents();
    Object[] values = new Object[components.length];
    Class<?>[] types = new Class<?>[components.length];
    for (int i = 0; i < values.length; i++) {
      String name = components[i].getName();
      types[i] = components[i].getType();
      values[i] =
          !name.equals(names[0])
              ? get(record, name, Object.class)
              : names.length == 1 ? value : with(old, names[1], value);
    }
    try {
      Constructor<?> canonical = record.getClass().getDeclaredConstructor(types);
      canonical.setAccessible(true);
      return (R) canonical.newInstance(values);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("cannot set " + path + " to " + value, e);
    }
  }
}

package dev.varve.db;

import dev.varve.db.history.Key;
import dev.varve.model.Attribute;
import dev.varve.model.Scan;
import dev.varve.model.Unordered;
import dev.varve.model.ValueType;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Finds what resolving several entities will read, so that it can be fetched together. */
public final class Lookups {
  private Lookups() {}

  /**
   * Returns the scans behind the plain lookup refs among some entities. It passes over an attribute
   * that this value lacks, since the one that resolves them may have it.
   */
  public static List<Scan> scans(Db db, List<?> entities) {
    List<Scan> scans = new ArrayList<>();
    for (Object entity : entities) {
      Key value = value(db, entity);
      if (value != null) {
        scans.add(value.scan());
      }
    }
    return scans;
  }

  /** Returns the key of the unique value in a plain lookup ref, or null for anything else. */
  public static @Nullable Key value(Db db, @Nullable Object entity) {
    if (!(entity instanceof List<?> ref)
        || entity instanceof Unordered
        || ref.size() != 2
        || ref.get(0) == null
        || ref.get(1) == null) {
      return null;
    }
    Attribute attribute = Names.attribute(db.schema(), ref.get(0));
    return attribute != null
            && attribute.isUnique()
            && !attribute.isRef()
            && attribute.type() != ValueType.TUPLE
        ? Key.value(attribute.id(), Objects.requireNonNull(Names.coerce(db, attribute, ref.get(1))))
        : null;
  }
}

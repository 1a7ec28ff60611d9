package dev.varve.db;

import dev.varve.model.Attribute;
import dev.varve.model.Scan;
import dev.varve.model.ValueType;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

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
      if (entity instanceof List<?> ref && ref.size() == 2 && ref.getFirst() != null) {
        Attribute attribute = Names.attribute(db.schema(), ref.getFirst());
        if (attribute != null
            && attribute.isUnique()
            && !attribute.isRef()
            && attribute.type() != ValueType.TUPLE) {
          scans.add(
              Scan.value(
                  attribute.id(),
                  Objects.requireNonNull(
                      Names.coerce(
                          db, attribute, Objects.requireNonNullElse(ref.getLast(), List.of())))));
        }
      }
    }
    return scans;
  }
}

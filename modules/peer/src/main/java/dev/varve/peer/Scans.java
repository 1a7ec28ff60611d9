package dev.varve.peer;

import dev.varve.db.Db;
import dev.varve.db.Names;
import dev.varve.model.Attribute;
import dev.varve.model.Coercion;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Scan;
import dev.varve.model.ValueType;
import dev.varve.model.Values;
import dev.varve.model.VarveException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Turns the leading components of an index into a scan, and a filter for what a scan cannot say.
 */
final class Scans {
  /** The datoms of a scan that have some value, if one is given, and some t, if one is given. */
  record Narrowed(Scan scan, @Nullable Object v, @Nullable Long t) {
    boolean admits(Datom datom) {
      return (v == null || Values.compare(v, datom.v()) == 0) && (t == null || t == datom.t());
    }
  }

  private Scans() {}

  /** Returns null if a component names something that does not exist, so that nothing can match. */
  static @Nullable Narrowed of(Db db, Index index, Object... components) {
    if (components.length > 4) {
      throw VarveException.invalid(index + " has 4 components, not " + components.length);
    }
    Map<Character, Object> given = new HashMap<>();
    for (int i = 0; i < components.length; i++) {
      if (components[i] == null) {
        throw VarveException.invalid("component " + (i + 1) + " of " + index + " is null");
      }
      given.put(index.name().charAt(i), components[i]);
    }
    Long t = given.containsKey('T') ? t(given.get('T')) : null;
    Names names = Names.known(db);
    Object name = given.get('A');
    Attribute attribute = name == null ? null : db.attribute(name);
    Object entity = given.get('E');
    long e = entity == null ? 0 : names.resolve(entity);
    if ((name != null && attribute == null) || e == Ids.NONE) {
      return null;
    }
    Object value = given.get('V');
    Object v = null;
    if (value != null) {
      v =
          index == Index.VAET
              ? Long.valueOf(names.resolve(value))
              : names.coerce(Objects.requireNonNull(attribute), value);
      if (v == null
          || (index == Index.VAET
              && (v.equals(Ids.NONE) || (attribute != null && !attribute.isRef())))) {
        return null;
      }
    }
    boolean byValue = index == Index.AVET || index == Index.VAET;
    Scan.Bound bound = byValue && v != null ? new Scan.Bound(v, true) : null;
    Scan scan =
        new Scan(
            index,
            attribute == null ? Scan.ANY : attribute.id(),
            e,
            entity == null ? Ids.LIMIT : e,
            bound,
            bound);
    return new Narrowed(scan, v, t);
  }

  /** Returns null if the attribute was created later. */
  static @Nullable Narrowed range(
      Db db, Object name, @Nullable Object start, @Nullable Object end) {
    Attribute attribute = db.attribute(name);
    return attribute == null
        ? null
        : new Narrowed(
            Scan.range(
                attribute.id(),
                bound(db, attribute, start, true),
                bound(db, attribute, end, false)),
            null,
            null);
  }

  private static Scan.@Nullable Bound bound(
      Db db, Attribute attribute, @Nullable Object given, boolean included) {
    if (given == null) {
      return null;
    }
    Object value = Names.known(db).coerce(attribute, given);
    if (value == null) {
      throw VarveException.invalid(
          Coercion.describe(given) + " names no entity, so it cannot bound a range");
    }
    return new Scan.Bound(value, included);
  }

  /** Takes a transaction's number or its entity. */
  private static long t(@Nullable Object given) {
    long t = Ids.number((Long) Coercion.to(ValueType.LONG, given));
    if (t < 0 || !Ids.isPossible(t)) {
      throw VarveException.invalid("no transaction can have the number " + t);
    }
    return t;
  }
}

package dev.varve.tx.functions;

import dev.varve.db.Db;
import dev.varve.model.Attribute;
import dev.varve.model.Coercion;
import dev.varve.model.Scan;
import dev.varve.model.Unordered;
import dev.varve.model.ValueType;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Gives the values that a function searches for the type of their attribute, or refuses them. An
 * index would quietly match no value of another type.
 *
 * @param watched the same database, where resolving a ref counts as a read
 */
record SoughtValues(Db db, Db watched) {
  /** Replaces those among the arguments of a method of {@link Db}. */
  void type(String method, @Nullable Object @Nullable [] arguments) {
    if (arguments == null) {
      return;
    }
    if (arguments[0] instanceof Scan scan && (scan.from() != null || scan.to() != null)) {
      int a = scan.a();
      arguments[0] =
          new Scan(
              scan.index(),
              a,
              scan.firstE(),
              scan.lastE(),
              bound(a, scan.from()),
              bound(a, scan.to()));
    } else if (method.equals("lookup")
        && arguments[0] instanceof Integer a
        && arguments[1] != null) {
      arguments[1] = value(a, Objects.requireNonNull(arguments[1]));
    }
  }

  private Scan.@Nullable Bound bound(int a, Scan.@Nullable Bound given) {
    return given == null ? null : new Scan.Bound(value(a, given.value()), given.included());
  }

  /** Unlike a value to store, a tuple may have fewer or more slots, to bound a range. */
  private Object value(int a, Object given) {
    Unordered.requireNoneIn(given);
    Attribute attribute = db.schema().attribute(a);
    if (attribute == null) {
      return given;
    }
    if (attribute.type() != ValueType.TUPLE || !(given instanceof List<?> tuple)) {
      return scalar(attribute.type(), given);
    }
    List<ValueType> types = attribute.tupleTypes();
    List<@Nullable Object> slots = new ArrayList<>();
    for (Object slot : tuple) {
      int at = types.size() == 1 ? 0 : slots.size();
      slots.add(slot == null || at >= types.size() ? slot : scalar(types.get(at), slot));
    }
    return slots;
  }

  /** A bound such as {@link Instant#MAX} has the type, though it could not be stored. */
  private Object scalar(ValueType type, Object given) {
    boolean isTyped =
        switch (type) {
          case REF -> given instanceof Long;
          case INSTANT -> given instanceof Instant;
          case DATE -> given instanceof LocalDate;
          case DOUBLE -> given instanceof Double number && number.isInfinite();
          case FLOAT -> given instanceof Float number && number.isInfinite();
          default -> false;
        };
    if (isTyped) {
      return given;
    }
    return type == ValueType.REF ? (Object) watched.resolve(given) : Coercion.to(type, given);
  }
}

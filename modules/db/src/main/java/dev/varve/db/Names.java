package dev.varve.db;

import dev.varve.model.Attribute;
import dev.varve.model.Coercion;
import dev.varve.model.ErrorCode;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.Schema;
import dev.varve.model.Unordered;
import dev.varve.model.ValueType;
import dev.varve.model.VarveException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Reads the entities and values that a caller wrote, against one database value. */
public final class Names {
  private final Db db;
  private final ToLongFunction<Keyword> idents;
  private final boolean laterAttributes;
  private final boolean lastHolders;

  private Names(Db db, ToLongFunction<Keyword> idents, boolean laterAttributes) {
    this(db, idents, laterAttributes, false);
  }

  private Names(
      Db db, ToLongFunction<Keyword> idents, boolean laterAttributes, boolean lastHolders) {
    this.lastHolders = lastHolders;
    this.db = db;
    this.idents = idents;
    this.laterAttributes = laterAttributes;
  }

  /** Finds an attribute in a schema by name or id, or returns null. */
  public static @Nullable Attribute attribute(Schema schema, Object name) {
    // Every look-up comes here, and these tests are less code than a switch of types.
    if (name instanceof Keyword keyword) {
      return schema.attribute(keyword);
    } else if (name instanceof String text) {
      return schema.attribute(new Keyword(text.startsWith(":") ? text.substring(1) : text));
    } else if (name instanceof Number id) {
      return schema.attribute((Long) Coercion.to(ValueType.REF, id));
    }
    throw VarveException.invalid(
        Coercion.describe(name) + " is not an attribute: give its name or id");
  }

  /** Does {@link Db#resolve} by way of the value's own {@link Db#lookup}. */
  public static long resolve(Db db, Object entity) {
    return asOfBasis(db).resolve(entity);
  }

  /** Does {@link Db#coerce} by way of the value's own {@link Db#lookup}. */
  public static @Nullable Object coerce(Db db, Attribute attribute, Object given) {
    return asOfBasis(db).coerce(attribute, given);
  }

  /**
   * Reads each ident as {@link Db#entity} does, for a caller to whom an unknown one is a mistake.
   */
  public static Names known(Db db) {
    return new Names(db, db::entity, true);
  }

  /** As {@link #known}, but a unique value that nobody holds stands for its last holder. */
  public static Names ofHistory(Db db) {
    return new Names(db, db::entity, true, true);
  }

  /**
   * Refuses every name that the basis lacks, even one that has been given since. It is for a caller
   * that goes on after a refusal, whose answer must not change when the name is given.
   */
  public static Names knownThen(Db db) {
    return new Names(
        db,
        ident -> {
          long e = db.schema().entity(ident);
          if (e == Ids.NONE) {
            throw VarveException.invalid("unknown ident " + ident);
          }
          return e;
        },
        false);
  }

  private static Names asOfBasis(Db db) {
    return new Names(db, ident -> db.schema().entity(ident), true);
  }

  /** As {@link Db#attribute}. */
  public @Nullable Attribute attribute(Object name) {
    if (!laterAttributes && attribute(db.schema(), name) == null) {
      throw VarveException.invalid("unknown attribute " + Coercion.describe(name));
    }
    return db.attribute(name);
  }

  /** As {@link Db#resolve}. */
  public long resolve(Object entity) {
    if (entity instanceof Unordered set) {
      throw set.refusal();
    }
    if (entity instanceof List<?> ref
        && ref.size() == 2
        && ref.get(0) != null
        && ref.get(1) != null) {
      return lookup(ref.get(0), ref.get(1));
    }
    return switch (entity) {
      case Number number -> id(number);
      case Keyword ident -> idents.applyAsLong(ident);
      case String text when text.startsWith(":") -> idents.applyAsLong(Keyword.of(text));
      default ->
          throw VarveException.invalid(
              Coercion.describe(entity)
                  + " is not an entity: give an id, an ident with its colon, or a lookup ref of a unique attribute and a value");
    };
  }

  /** As {@link Db#coerce}. */
  public @Nullable Object coerce(Attribute attribute, Object given) {
    try {
      return attribute.type() == ValueType.TUPLE
          ? tuple(attribute, given)
          : scalar(attribute.type(), given);
    } catch (VarveException e) {
      throw e.code() == ErrorCode.INVALID
          ? new VarveException(ErrorCode.INVALID, attribute.ident() + ": " + e.getMessage(), e)
          : e;
    }
  }

  private static long id(Number number) {
    long id = (Long) Coercion.to(ValueType.REF, number);
    if (id < 0 || id >= Ids.LIMIT) {
      throw VarveException.invalid(id + " is not an entity id, which is from 0 and below 2^53");
    }
    return id;
  }

  private long lookup(Object name, Object given) {
    Attribute attribute = attribute(name);
    if (attribute == null) {
      return Ids.NONE;
    }
    if (!attribute.isUnique()) {
      throw VarveException.invalid(
          "a lookup ref needs a unique attribute, and "
              + attribute.ident()
              + " is not unique at t = "
              + db.t());
    }
    Object value = coerce(attribute, given);
    if (value == null) {
      return Ids.NONE;
    }
    return lastHolders
        ? PastHolders.last(db, attribute.id(), value)
        : db.lookup(attribute.id(), value);
  }

  private @Nullable Object scalar(ValueType type, Object given) {
    if (type != ValueType.REF) {
      return Coercion.to(type, given);
    }
    long e = resolve(given);
    return e == Ids.NONE ? null : e;
  }

  private @Nullable Object tuple(Attribute attribute, Object given) {
    if (given instanceof Unordered set) {
      throw set.refusal();
    }
    List<?> slots = (List<?>) Coercion.to(ValueType.TUPLE, given);
    List<ValueType> types = attribute.tupleTypes();
    if (types.size() != 1 && types.size() != slots.size()) {
      throw VarveException.invalid(
          Coercion.describe(given) + " is not a tuple of " + types.size() + " values");
    }
    List<@Nullable Object> values = new ArrayList<>(slots.size());
    boolean found = true;
    for (Object slot : slots) {
      Object value =
          slot == null ? null : scalar(types.get(types.size() == 1 ? 0 : values.size()), slot);
      found &= slot == null || value != null;
      values.add(value);
    }
    return found ? Collections.<@Nullable Object>unmodifiableList(values) : null;
  }
}

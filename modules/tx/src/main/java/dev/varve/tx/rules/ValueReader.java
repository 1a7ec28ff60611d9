package dev.varve.tx.rules;

import dev.varve.db.Db;
import dev.varve.model.Attribute;
import dev.varve.model.BuiltIns;
import dev.varve.model.Bytes;
import dev.varve.model.Coercion;
import dev.varve.model.ConstraintKind;
import dev.varve.model.ErrorCode;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.Schema;
import dev.varve.model.Symbol;
import dev.varve.model.TempId;
import dev.varve.model.Unordered;
import dev.varve.model.ValueType;
import dev.varve.model.VarveException;
import dev.varve.model.text.Edn;
import dev.varve.tx.GivenName;
import dev.varve.tx.Limits;
import dev.varve.tx.Place;
import dev.varve.tx.UniqueValue;
import java.net.URI;
import java.time.temporal.Temporal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Reads the attributes, entities and values of a request, as the schema says they are typed. */
final class ValueReader {
  private final Db db;
  private final Schema schema;
  private final Plan plan;

  /** Refs by id, and by the attribute and value of a lookup ref. */
  private final Map<Object, Ref> known = new HashMap<>();

  private final BiFunction<Map<?, ?>, Place, Ref> entityMaker;

  /** The entity of {@code :db.type/date}, if this transaction is the first to use that type. */
  private @Nullable Ref dateType;

  /** Whether it reads what a function returned after a read had given it {@link Ids#NONE}. */
  boolean mayMeanNothing;

  /** Whether it reads what a function returned after {@link Db#coerce} had given it null. */
  boolean nullMayBeUnfound;

  /** Takes what adds a map's entity to the plan. */
  ValueReader(Db db, Plan plan, BiFunction<Map<?, ?>, Place, Ref> entityMaker) {
    this.entityMaker = entityMaker;
    this.db = db;
    this.schema = db.schema();
    this.plan = plan;
  }

  @Nullable Attribute findAttribute(@Nullable Object given) {
    if (given instanceof Long id) {
      return schema.attribute(id);
    }
    Keyword name = new Keyword(GivenName.of(given));
    Attribute attribute = schema.attribute(name);
    return attribute != null ? attribute : renamedLater(name);
  }

  /** A speculation on a past value takes today's names, as a query of it does. */
  private @Nullable Attribute renamedLater(Keyword name) {
    String text = name.text();
    if (!text.contains("/")
        || text.startsWith("db/")
        || text.contains("/_")
        || schema.entity(name) != Ids.NONE) {
      return null;
    }
    try {
      return db.attribute(name);
    } catch (VarveException e) {
      if (e.code() == ErrorCode.INVALID) {
        return null;
      }
      throw e;
    }
  }

  Attribute attribute(@Nullable Object given, Place place) {
    Attribute attribute = findAttribute(given);
    if (attribute == null && ConstraintKind.named(new Keyword(GivenName.of(given))) != null) {
      throw place.invalid(
          "constraints are not enabled: have an admin send [[\"db/enableConstraints\"]] first");
    }
    if (attribute == null) {
      throw place.invalid(
          "unknown attribute "
              + Coercion.describe(given)
              + ". An attribute can be used from the transaction after the one that defines it");
    }
    return attribute;
  }

  /**
   * Tells a lookup ref from a list of two entities. An attribute beside a number is meant as one
   * even if it is not unique, and is refused as one.
   */
  boolean isLookupRef(List<?> list) {
    Attribute attribute = leadingAttribute(list);
    return attribute != null && (attribute.isUnique() || list.get(1) instanceof Long);
  }

  /** Returns the attribute that the first of two items names. */
  @Nullable Attribute leadingAttribute(List<?> list) {
    return list.size() != 2 || list instanceof Unordered || list.getFirst() instanceof Long
        ? null
        : findAttribute(list.getFirst());
  }

  /** Reads an entity that has to exist, or to be given a fact. */
  Ref entity(@Nullable Object given, Place place) {
    Ref entity = subject(given, place);
    plan.needed.set(entity.slot());
    return entity;
  }

  /** Reads the id of a map, which may turn out to assert nothing. */
  Ref subject(@Nullable Object given, Place place) {
    return switch (given) {
      case String text when !text.startsWith(":") -> tempid(text, place);
      case String unused -> ident(GivenName.of(given), place);
      case Keyword unused -> ident(GivenName.of(given), place);
      case Long number when number == Ids.NONE && mayMeanNothing ->
          throw place.invalid(
              "a look-up by this function found nothing, so -1 is no entity here. For a new one, use another tempid");
      case Long number -> number < 0 ? tempid(number.toString(), place) : id(number, place);
      case TempId id when id.partition().endsWith("db.part/tx") -> add(new Ref.Tx(nextSlot()));
      case TempId id when id.number() == 0 -> anonymous(place);
      case TempId id ->
          tempid(
              (id.partition().endsWith("db.part/user") ? "" : id.partition()) + id.number(), place);
      case Unordered set -> throw noOrder(set, "a lookup ref", place);
      case List<?> list when list.size() == 2 -> lookup(list.get(0), list.get(1), place);
      case null, default ->
          throw place.invalid(
              Coercion.describe(given)
                  + " is not an entity: give an id, a lookup ref, an ident or a tempid");
    };
  }

  static VarveException noOrder(Unordered set, String wanted, Place place) {
    return place.invalid(
        "a set has no order, so it cannot be %s: give a list. Its members are %s"
            .formatted(wanted, Coercion.describe(set)));
  }

  Ref anonymous(Place place) {
    return add(new Ref.Temp(nextSlot(), null, place));
  }

  /** Returns a value, in which entities stand as {@link Ref}s. */
  Object value(Attribute attribute, @Nullable Object given, Place place) {
    if (given == null) {
      throw place.invalid(
          attribute.ident() + " cannot be null: leave it out, or use db/retract to remove it");
    }
    if (given instanceof Unordered set && attribute.type() == ValueType.TUPLE) {
      throw noOrder(set, "a tuple of " + attribute.ident(), place);
    }
    Object spelled =
        attribute.id() <= BuiltIns.TUPLE_TYPES
            ? longName(attribute, given)
            : asText(attribute, given);
    if (needsDateType(attribute, spelled)) {
      if (dateType == null) {
        dateType = entityMaker.apply(Map.of("db/ident", ValueType.DATE.ident()), place);
      }
      if (attribute.isRef()) {
        return dateType;
      }
    }
    return attribute.type() == ValueType.TUPLE
        ? tuple(attribute, spelled, place)
        : scalar(attribute, attribute.type(), spelled, place);
  }

  /** Reads a null where that stands for no value. */
  @Nullable Object absent(Place place) {
    if (nullMayBeUnfound) {
      throw place.invalid(
          "this function's coerce of a ref found nothing, so null cannot stand for no value here. To test for an entity, use resolve");
    }
    return null;
  }

  private boolean needsDateType(Attribute attribute, Object spelled) {
    int a = attribute.id();
    if (a != BuiltIns.VALUE_TYPE && a != BuiltIns.TUPLE_TYPE && a != BuiltIns.TUPLE_TYPES) {
      return false;
    }
    Keyword date = ValueType.DATE.ident();
    return (spelled instanceof List<?> slots ? slots.contains(date) : spelled.equals(date))
        && schema.entity(date) == Ids.NONE;
  }

  private Object scalar(Attribute attribute, ValueType type, Object given, Place place) {
    if (type == ValueType.REF) {
      return entity(given, place);
    }
    try {
      Object value = Coercion.to(type, given);
      switch (value) {
        case String text -> checkLength(text.length(), Limits.VALUE_LENGTH);
        case Bytes bytes -> checkLength(bytes.length(), Limits.VALUE_LENGTH);
        case URI uri -> checkLength(uri.toString().length(), Limits.VALUE_LENGTH);
        case Keyword keyword -> checkLength(keyword.text().length(), Limits.NAME_LENGTH);
        case Symbol symbol -> checkLength(symbol.text().length(), Limits.NAME_LENGTH);
        default -> {}
      }
      return value;
    } catch (VarveException e) {
      throw new VarveException(
          e.code(), place + ": bad value for " + attribute.ident() + ": " + e.getMessage(), e);
    }
  }

  private static void checkLength(int length, int limit) {
    Limits.check("its length", length, limit);
  }

  private Object tuple(Attribute attribute, Object given, Place place) {
    List<ValueType> types = attribute.tupleTypes();
    boolean uniform = types.size() == 1;
    if (!(given instanceof List<?> items)
        || items.size() < (uniform ? 2 : types.size())
        || items.size() > (uniform ? Limits.TUPLE_SLOTS : types.size())) {
      throw place.invalid(
          "%s takes a tuple of %s values, not %s"
              .formatted(
                  attribute.ident(),
                  uniform ? "2 to " + Limits.TUPLE_SLOTS : String.valueOf(types.size()),
                  Coercion.describe(given)));
    }
    List<@Nullable Object> slots = new ArrayList<>(items.size());
    for (Object item : items) {
      int slot = slots.size();
      ValueType type = types.get(uniform ? 0 : slot);
      slots.add(
          item == null ? absent(place.at(slot)) : scalar(attribute, type, item, place.at(slot)));
    }
    return slots;
  }

  /** A bound or a list of allowed values is of any type, so it is kept as text. */
  private static Object asText(Attribute attribute, Object given) {
    ConstraintKind kind = ConstraintKind.named(attribute.ident());
    if (kind == null || kind.namesAttributes()) {
      return given;
    }
    if (kind == ConstraintKind.ONE_OF) {
      return given instanceof List<?> values ? Edn.print(new ArrayList<>(values)) : given;
    }
    return given instanceof Number || given instanceof Temporal ? given.toString() : given;
  }

  /** Spells out the names that a schema may shorten, such as "string", "one" and "identity". */
  private static Object longName(Attribute attribute, Object given) {
    return switch (attribute.id()) {
      case BuiltIns.VALUE_TYPE, BuiltIns.TUPLE_TYPE, BuiltIns.TUPLE_TYPES ->
          longName("db.type/", given);
      case BuiltIns.CARDINALITY -> longName("db.cardinality/", given);
      case BuiltIns.UNIQUE -> longName("db.unique/", given);
      default -> given;
    };
  }

  private static Object longName(String namespace, Object given) {
    if (given instanceof List<?> names) {
      return names.stream().map(one -> one == null ? "" : longName(namespace, one)).toList();
    }
    String name = GivenName.of(given);
    return name.isEmpty() ? given : new Keyword(name.contains("/") ? name : namespace + name);
  }

  private Ref tempid(String name, Place place) {
    Ref ref = plan.tempids.get(name);
    if (ref == null) {
      if (name.length() > Limits.NAME_LENGTH) {
        throw place.invalid("a tempid is longer than " + Limits.NAME_LENGTH + " characters");
      }
      boolean own = name.equals("db/tx") || name.equals("datomic.tx");
      ref = add(own ? new Ref.Tx(nextSlot()) : new Ref.Temp(nextSlot(), name, place));
      plan.tempids.put(name, ref);
    }
    return ref;
  }

  private Ref ident(String name, Place place) {
    long e = schema.entity(new Keyword(name));
    if (e == Ids.NONE) {
      throw place.invalid("no entity has the ident " + Coercion.describe(new Keyword(name)));
    }
    return id(e, place);
  }

  private Ref id(Long e, Place place) {
    return known.computeIfAbsent(e, unused -> add(new Ref.Id(nextSlot(), e, place)));
  }

  private Ref lookup(@Nullable Object name, @Nullable Object given, Place place) {
    Attribute attribute = attribute(name, place);
    if (!attribute.isUnique()) {
      throw place.invalid(attribute.ident() + " is not unique, so a lookup ref cannot use it");
    }
    Object value = value(attribute, given, place);
    if (Ref.within(value).stream().anyMatch(r -> r instanceof Ref.Temp || r instanceof Ref.Tx)) {
      throw place.invalid("a lookup ref cannot hold a tempid");
    }
    return known.computeIfAbsent(
        new UniqueValue(attribute.id(), Ref.replace(value, ref -> (long) ref.slot())),
        unused -> add(new Ref.Lookup(nextSlot(), attribute, value, place)));
  }

  private int nextSlot() {
    return plan.refs.size();
  }

  private Ref add(Ref ref) {
    plan.refs.add(ref);
    return ref;
  }
}

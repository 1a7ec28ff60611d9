package dev.varve.tx.rules;

import dev.varve.db.Db;
import dev.varve.model.Attribute;
import dev.varve.model.BuiltIns;
import dev.varve.model.ConflictException;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.Schema;
import dev.varve.model.Symbol;
import dev.varve.model.TimeZoneVersions;
import dev.varve.model.ValueType;
import dev.varve.model.VarveException;
import dev.varve.tx.Limits;
import dev.varve.tx.Place;
import dev.varve.tx.functions.Extensions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Refuses every change that would make a schema illegal. {@link Schema} trusts what passes here, on
 * every node and for good.
 */
final class SchemaRules {
  /** An entity's single-valued built-in facts after the transaction. */
  private record Definition(long e, Map<Integer, Object> facts, Place place) {
    boolean is(int a, Object v) {
      return Objects.equals(facts.get(a), v);
    }

    VarveException invalid(String cause) {
      return place.invalid(facts.getOrDefault(BuiltIns.IDENT, "entity " + e) + " " + cause);
    }
  }

  private static final List<Integer> TUPLE_FORMS =
      List.of(BuiltIns.TUPLE_ATTRS, BuiltIns.TUPLE_TYPE, BuiltIns.TUPLE_TYPES);

  private final Db db;
  private final Schema schema;
  private final Extensions extensions;
  private final boolean definesBuiltIns;
  private final Map<Long, Definition> definitions = new LinkedHashMap<>();
  private final Map<Keyword, Long> newIdents = new HashMap<>();
  private final Map<Long, Place> madeUnique = new LinkedHashMap<>();

  SchemaRules(Db db, Extensions extensions, boolean definesBuiltIns) {
    this.definesBuiltIns = definesBuiltIns;
    this.db = db;
    this.schema = db.schema();
    this.extensions = extensions;
  }

  /** Tells whether a change must pass these rules, and may alter what a request means. */
  static boolean covers(Change change) {
    return change.e() < Ids.FIRST_USER_MEMBER
        || (change.a() <= BuiltIns.ATTR_PREDS && change.a() != BuiltIns.DOC)
        || change.constraintKind() != null;
  }

  /** Checks the definitions by themselves. */
  void check(List<Change> changes) {
    for (Change change : changes) {
      Keyword ident = schema.ident(change.e());
      if (change.e() < Ids.FIRST_USER_MEMBER || (ident != null && ident.isReserved())) {
        throw change.place().invalid(schema.ident(change.e()) + " is built in, and cannot change");
      }
      Definition definition = definitions.computeIfAbsent(change.e(), unused -> before(change));
      if (change.added()) {
        definition.facts().put(change.a(), change.v());
        checkValue(change);
        if (change.a() == BuiltIns.UNIQUE) {
          madeUnique.put(change.e(), definition.place());
        }
      } else {
        definition.facts().remove(change.a(), change.v());
      }
      boolean fixed = change.a() == BuiltIns.VALUE_TYPE || TUPLE_FORMS.contains(change.a());
      if (fixed && schema.attribute(change.e()) != null) {
        throw change
            .place()
            .invalid(
                "%s cannot be retracted or change its %s, which is fixed once it is saved. Rename it, and define a new attribute"
                    .formatted(schema.ident(change.e()), change.attribute().ident()));
      }
    }
    long attributes = schema.attributes().size();
    for (Definition definition : definitions.values()) {
      boolean existed = schema.attribute(definition.e()) != null;
      if (existed || definition.facts().keySet().stream().anyMatch(SchemaRules::marksAttribute)) {
        checkAttribute(definition);
        attributes += existed ? 0 : 1;
      }
    }
    Limits.check("the number of attributes", attributes, Limits.ATTRIBUTES);
  }

  /** Returns the constraints that the checked changes put on attributes which may have data. */
  List<Constraint> newConstraints() {
    List<Constraint> constraints = new ArrayList<>();
    for (Definition definition : definitions.values()) {
      Attribute old = schema.attribute(definition.e());
      if (old == null) {
        continue;
      }
      if (old.many() && definition.is(BuiltIns.CARDINALITY, BuiltIns.CARDINALITY_ONE)) {
        constraints.add(new Constraint(old, Constraint.Kind.SINGLE, definition.place()));
      }
      if (!old.isUnique() && definition.facts().containsKey(BuiltIns.UNIQUE)) {
        constraints.add(new Constraint(old, Constraint.Kind.UNIQUE, definition.place()));
      }
    }
    return constraints;
  }

  /** Returns the entities that the checked changes give db/unique, with where they do. */
  Map<Long, Place> madeUnique() {
    return madeUnique;
  }

  private long entity(Keyword ident) {
    return newIdents.getOrDefault(ident, schema.entity(ident));
  }

  private static boolean marksAttribute(int a) {
    return a != BuiltIns.IDENT
        && (BuiltIns.shapesSchema(a) || a == BuiltIns.FULLTEXT || a == BuiltIns.ATTR_PREDS);
  }

  private Definition before(Change change) {
    Map<Integer, Object> facts = new HashMap<>();
    if (!change.newEntity()) {
      db.facts(change.e()).forEach(fact -> facts.put(fact.a(), fact.v()));
    }
    return new Definition(change.e(), facts, change.place());
  }

  private void checkValue(Change change) {
    switch (change.a()) {
      case BuiltIns.IDENT -> checkIdent((Keyword) change.v(), change);
      case BuiltIns.ATTR_PREDS ->
          extensions.attributePredicate((Symbol) change.v(), change.place());
      case BuiltIns.ENTITY_PREDS -> extensions.entityPredicate((Symbol) change.v(), change.place());
      default -> {}
    }
  }

  private void checkIdent(Keyword ident, Change change) {
    try {
      if (!Keyword.of(ident.text()).equals(ident)) {
        throw VarveException.invalid(ident + " starts with two colons");
      }
    } catch (VarveException e) {
      throw change.place().locate(e);
    }
    boolean madeOnFirstUse =
        ident.equals(ValueType.DATE.ident()) || TimeZoneVersions.records(ident) || definesBuiltIns;
    if (ident.isReserved() && !(madeOnFirstUse && change.newEntity())) {
      throw change.place().invalid(ident + " is in a namespace that is kept for built-in names");
    }
    long owner = schema.entity(ident);
    if (owner != Ids.NONE && owner != change.e()) {
      throw change
          .place()
          .conflict(
              ConflictException.Reason.UNIQUE,
              "%s has named entity %s, and an ident is never given to another entity"
                  .formatted(ident, owner),
              ident,
              owner);
    }
    newIdents.put(ident, change.e());
  }

  private void checkAttribute(Definition attribute) {
    if (!(attribute.facts().get(BuiltIns.IDENT) instanceof Keyword ident)) {
      throw attribute.invalid("is an attribute, so it needs db/ident");
    }
    if (ident.isReserved() && !definesBuiltIns) {
      throw attribute.invalid("is a built-in name, so it cannot be an attribute's");
    }
    ValueType type = typeOf(attribute);
    if (type == null) {
      throw attribute.invalid("needs a db/valueType, such as string, long or ref");
    }
    boolean many = attribute.is(BuiltIns.CARDINALITY, BuiltIns.CARDINALITY_MANY);
    if (!many && !attribute.is(BuiltIns.CARDINALITY, BuiltIns.CARDINALITY_ONE)) {
      throw attribute.invalid("needs a db/cardinality of one or many");
    }
    if (attribute.facts().containsKey(BuiltIns.UNIQUE)
        && !attribute.is(BuiltIns.UNIQUE, BuiltIns.UNIQUE_VALUE)
        && !attribute.is(BuiltIns.UNIQUE, BuiltIns.UNIQUE_IDENTITY)) {
      throw attribute.invalid("needs a db/unique of value or identity");
    }
    if (Ids.family(attribute.e()) != Ids.SCHEMA_FAMILY) {
      throw attribute.invalid("was created without an ident, so it cannot become an attribute");
    }
    if (ident.name().startsWith("_")) {
      throw attribute.invalid("starts with an underscore, which marks the reverse of a ref");
    }
    if (attribute.is(BuiltIns.IS_COMPONENT, true) && type != ValueType.REF) {
      throw attribute.invalid("is not a ref, so it cannot be a component");
    }
    long forms = TUPLE_FORMS.stream().filter(attribute.facts()::containsKey).count();
    if (forms != (type == ValueType.TUPLE ? 1 : 0)) {
      throw attribute.invalid(
          "must be a tuple with one of db/tupleAttrs, db/tupleType and db/tupleTypes, or have none");
    }
    checkTuple(attribute, many);
    Attribute old = schema.attribute(attribute.e());
    if (many && old != null && !old.many()) {
      for (Attribute composite : schema.attributes()) {
        if (composite.tupleAttributes().contains(old.id())) {
          throw attribute.invalid("cannot become many-valued: it is part of " + composite.ident());
        }
      }
    }
  }

  private void checkTuple(Definition tuple, boolean many) {
    for (int form : List.of(BuiltIns.TUPLE_TYPE, BuiltIns.TUPLE_TYPES)) {
      for (Object name : listed(tuple.facts().get(form))) {
        ValueType type = ValueType.named(name);
        if (type == null || type == ValueType.TUPLE) {
          throw tuple.invalid("has a slot of type " + name + ", which a tuple cannot hold");
        }
      }
    }
    for (Object name : listed(tuple.facts().get(BuiltIns.TUPLE_ATTRS))) {
      if (many) {
        throw tuple.invalid("is a composite, so it must be single-valued");
      }
      if (!(name instanceof Keyword ident) || !canBeSource(ident)) {
        throw tuple.invalid(
            "is made of "
                + name
                + ", which must be a single-valued attribute of yours, not a tuple");
      }
    }
  }

  private @Nullable ValueType typeOf(Definition attribute) {
    if (!(attribute.facts().get(BuiltIns.VALUE_TYPE) instanceof Long e)) {
      return null;
    }
    Definition made = definitions.get(e);
    return ValueType.named(made != null ? made.facts().get(BuiltIns.IDENT) : schema.ident(e));
  }

  private boolean canBeSource(Keyword ident) {
    long e = entity(ident);
    Definition changed = definitions.get(e);
    if (changed != null) {
      return typeOf(changed) != null
          && typeOf(changed) != ValueType.TUPLE
          && changed.is(BuiltIns.CARDINALITY, BuiltIns.CARDINALITY_ONE);
    }
    Attribute source = schema.attribute(e);
    return e >= Ids.FIRST_USER_MEMBER
        && source != null
        && source.type() != ValueType.TUPLE
        && !source.many();
  }

  private static List<?> listed(@Nullable Object value) {
    return value == null ? List.of() : value instanceof List<?> list ? list : List.of(value);
  }
}

package dev.varve.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;
import org.pcollections.PVector;
import org.pcollections.TreePVector;

/**
 * The attributes and idents as of some t, with every earlier version. Immutable.
 *
 * <p>A schema is a fold over the datoms that {@link BuiltIns#shapesSchema shape it}. It trusts
 * them: the transaction rules have refused whatever would be illegal. A name, once given, resolves
 * to its entity for good, so renaming leaves the old name as an alias.
 */
public final class Schema {
  /** The schema at t = 0. */
  public static final Schema BUILT_IN =
      new Schema(
              -1,
              TreePVector.empty(),
              HashTreePMap.empty(),
              HashTreePMap.empty(),
              new Attribute[0],
              Map.of())
          .next(0, BuiltIns.DATOMS);

  private final long t;
  private final PVector<Schema> earlier;
  private final PMap<Keyword, Long> entities;

  /** The current schema-shaping values, by entity and then by attribute. */
  private final PMap<Long, PMap<Integer, Object>> facts;

  private final @Nullable Attribute[] attributes;
  private final Map<String, Attribute> attributesByName;

  private Schema(
      long t,
      PVector<Schema> earlier,
      PMap<Keyword, Long> entities,
      PMap<Long, PMap<Integer, Object>> facts,
      @Nullable Attribute[] attributes,
      Map<String, Attribute> attributesByName) {
    this.t = t;
    this.earlier = earlier;
    this.entities = entities;
    this.facts = facts;
    this.attributes = attributes;
    this.attributesByName = attributesByName;
  }

  /** Returns the last transaction that changed this schema. */
  public long t() {
    return t;
  }

  /** Returns the schema as it stood after a transaction. */
  public Schema asOf(long basis) {
    if (basis >= t) {
      return this;
    }
    int low = 0;
    int high = earlier.size() - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (earlier.get(middle).t <= basis) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return earlier.get(low);
  }

  /**
   * Returns the schema after more transactions. The datoms may be in any order. Those that do not
   * shape the schema, and those up to {@link #t}, are passed over.
   */
  public Schema with(List<Datom> datoms) {
    Map<Long, List<Datom>> byT = new TreeMap<>();
    for (Datom datom : datoms) {
      if (datom.t() > t && BuiltIns.shapesSchema(datom.a())) {
        byT.computeIfAbsent(datom.t(), _ -> new ArrayList<>()).add(datom);
      }
    }
    Schema schema = this;
    for (Map.Entry<Long, List<Datom>> transaction : byT.entrySet()) {
      schema = schema.next(transaction.getKey(), transaction.getValue());
    }
    return schema;
  }

  /** Returns the attribute with this entity id, or null. */
  public @Nullable Attribute attribute(long id) {
    return id >= 0 && id < attributes.length ? attributes[(int) id] : null;
  }

  /** Returns the attribute with this name or alias, or null. */
  public @Nullable Attribute attribute(Keyword name) {
    return attributesByName.get(name.text());
  }

  /** Returns the attribute of a stored datom, which must exist. */
  public Attribute attributeOf(int id) {
    Attribute attribute = attribute(id);
    if (attribute == null) {
      throw VarveException.corrupt(
          "a fact uses attribute " + id + ", which does not exist at t = " + t);
    }
    return attribute;
  }

  /** Returns every attribute, by id. */
  public List<Attribute> attributes() {
    List<Attribute> all = new ArrayList<>();
    for (Attribute attribute : attributes) {
      if (attribute != null) {
        all.add(attribute);
      }
    }
    return all;
  }

  /** Returns the entity that has or once had this ident, or {@link Ids#NONE}. */
  public long entity(Keyword ident) {
    return entities.getOrDefault(ident, Ids.NONE);
  }

  /** Returns an entity's current ident, or null. */
  public @Nullable Keyword ident(long e) {
    PMap<Integer, Object> values = facts.get(e);
    return values == null ? null : (Keyword) values.get(BuiltIns.IDENT);
  }

  private Schema next(long nextT, List<Datom> datoms) {
    PMap<Keyword, Long> nextEntities = entities;
    PMap<Long, PMap<Integer, Object>> nextFacts = facts;
    Set<Long> changed = new TreeSet<>();
    for (Datom datom : datoms.stream().sorted(Index.EAVT.historyOrder()).toList()) {
      PMap<Integer, Object> values = nextFacts.getOrDefault(datom.e(), HashTreePMap.empty());
      values = datom.added() ? values.plus(datom.a(), datom.v()) : values.minus(datom.a());
      nextFacts = nextFacts.plus(datom.e(), values);
      if (datom.added() && datom.a() == BuiltIns.IDENT) {
        nextEntities = nextEntities.plus((Keyword) datom.v(), datom.e());
      }
      if (values.containsKey(BuiltIns.VALUE_TYPE)) {
        changed.add(datom.e());
      }
    }
    PVector<Schema> versions = t < 0 ? earlier : earlier.plus(this);
    if (changed.isEmpty()) {
      return new Schema(nextT, versions, nextEntities, nextFacts, attributes, attributesByName);
    }
    int length = Math.max(attributes.length, Math.toIntExact(Collections.max(changed) + 1));
    Schema next =
        new Schema(
            nextT,
            versions,
            nextEntities,
            nextFacts,
            Arrays.copyOf(attributes, length),
            new HashMap<>(attributesByName));
    for (long id : changed) {
      Attribute attribute = next.define((int) id);
      next.attributes[(int) id] = attribute;
      next.attributesByName.put(attribute.ident().text(), attribute);
    }
    next.attributesByName.replaceAll((_, named) -> next.attributeOf(named.id()));
    return next;
  }

  private Attribute define(int id) {
    Object unique = fact(id, BuiltIns.UNIQUE);
    Attribute.Uniqueness uniqueness =
        unique == null
            ? Attribute.Uniqueness.NONE
            : unique.equals(BuiltIns.UNIQUE_IDENTITY)
                ? Attribute.Uniqueness.IDENTITY
                : Attribute.Uniqueness.VALUE;
    boolean many = Objects.equals(fact(id, BuiltIns.CARDINALITY), BuiltIns.CARDINALITY_MANY);
    Attribute before = attribute(id);
    List<Integer> sources =
        named(fact(id, BuiltIns.TUPLE_ATTRS)).stream().map(Long::intValue).toList();
    List<ValueType> slots = new ArrayList<>();
    sources.forEach(source -> slots.add(typeOf(source)));
    for (int slotTypes : new int[] {BuiltIns.TUPLE_TYPE, BuiltIns.TUPLE_TYPES}) {
      named(fact(id, slotTypes))
          .forEach(type -> slots.add(Objects.requireNonNull(BuiltIns.type(type))));
    }
    boolean component = Objects.equals(fact(id, BuiltIns.IS_COMPONENT), true);
    List<Long> flips = new ArrayList<>(before == null ? List.of() : before.componentFlips());
    if (component != (before != null && before.component())) {
      flips.add(t);
    }
    return new Attribute(
        id,
        Objects.requireNonNull(ident(id)),
        typeOf(id),
        many,
        many || (before != null && before.everMany()),
        uniqueness,
        component,
        List.copyOf(flips),
        unique != null || Objects.equals(fact(id, BuiltIns.INDEX), true),
        sources,
        List.copyOf(slots));
  }

  private ValueType typeOf(int attribute) {
    return Objects.requireNonNull(
        BuiltIns.type((Long) Objects.requireNonNull(fact(attribute, BuiltIns.VALUE_TYPE))));
  }

  /** Resolves an ident, a tuple of idents or nothing. */
  private List<Long> named(@Nullable Object idents) {
    return switch (idents) {
      case null -> List.of();
      case List<?> several ->
          several.stream().map(ident -> entity((Keyword) Objects.requireNonNull(ident))).toList();
      default -> List.of(entity((Keyword) idents));
    };
  }

  private @Nullable Object fact(long e, int a) {
    return facts.getOrDefault(e, HashTreePMap.empty()).get(a);
  }
}

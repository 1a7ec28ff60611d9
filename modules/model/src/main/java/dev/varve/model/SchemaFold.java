package dev.varve.model;

import dev.varve.model.Definitions.Definition;
import dev.varve.model.IdentPage.Naming;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.pcollections.PVector;
import org.pcollections.TreePVector;

/**
 * Makes the next {@link Schema} from datoms. It packs idents as they come, so a million of them are
 * never objects at once.
 */
final class SchemaFold {
  private final long afterT;
  private final boolean abridged;
  private final List<Naming> unpacked = new ArrayList<>();
  private Idents idents;
  private Definitions definitions;
  private long identFacts;
  private long definitionCount;
  private long nameBytes;

  /** The changes to attributes, by transaction and then by attribute. */
  private final Map<Long, Map<Long, List<Datom>>> changes = new TreeMap<>();

  SchemaFold(
      long afterT, Idents idents, Definitions definitions, Schema.Size size, boolean abridged) {
    this.abridged = abridged;
    this.afterT = afterT;
    this.idents = idents;
    this.definitions = definitions;
    this.identFacts = size.identFacts();
    this.definitionCount = size.definitions();
    this.nameBytes = size.nameBytes();
  }

  /** Tells whether a datom is one that a schema of that t has yet to take. */
  static boolean takes(Datom datom, long afterT) {
    return datom.t() > afterT && BuiltIns.shapesSchema(datom.a());
  }

  Schema fold(Iterable<Datom> datoms) {
    for (Datom datom : datoms) {
      if (takes(datom, afterT)) {
        take(datom);
      }
    }
    pack();
    // Only now is it known which of the named entities are attributes.
    Map<Long, Long> firstDefined = new HashMap<>();
    changes.forEach((t, changed) -> changed.keySet().forEach(e -> firstDefined.putIfAbsent(e, t)));
    for (Datom datom : datoms) {
      if (datom.a() == BuiltIns.IDENT
          && datom.t() > afterT
          && (firstDefined.getOrDefault(datom.e(), Long.MAX_VALUE) <= datom.t()
              || definitions.get(datom.e(), afterT) != null)) {
        changesOf(datom);
      }
    }
    changes.forEach(this::define);
    return new Schema(
        idents, definitions, new Schema.Size(identFacts, definitionCount, nameBytes), abridged);
  }

  private void take(Datom datom) {
    nameBytes += nameBytes(datom.v());
    if (datom.a() != BuiltIns.IDENT) {
      changesOf(datom).add(datom);
      return;
    }
    identFacts++;
    unpacked.add(new Naming(datom.e(), datom.t(), datom.added() ? (Keyword) datom.v() : null));
    if (unpacked.size() == IdentPage.CAPACITY) {
      pack();
    }
  }

  private void pack() {
    idents = idents.plus(unpacked);
    unpacked.clear();
  }

  private List<Datom> changesOf(Datom datom) {
    return changes
        .computeIfAbsent(datom.t(), unused -> new TreeMap<>())
        .computeIfAbsent(datom.e(), unused -> new ArrayList<>());
  }

  private void define(long t, Map<Long, List<Datom>> changed) {
    Map<Long, Map<Integer, Object>> facts = new TreeMap<>();
    changed.forEach((e, datoms) -> {
      Definition before = definitions.get(e, t);
      Map<Integer, Object> values = new HashMap<>(before == null ? Map.of() : before.facts);
      datoms.stream().filter(datom -> !datom.added()).forEach(datom -> values.remove(datom.a()));
      datoms.stream().filter(Datom::added).forEach(datom -> values.put(datom.a(), datom.v()));
      if (values.containsKey(BuiltIns.VALUE_TYPE)) {
        facts.put(e, Map.copyOf(values));
      }
    });
    List<Definition> made = new ArrayList<>();
    facts.forEach((e, values) ->
        made.add(new Definition(t, attribute(e, t, facts), values, definitions.get(e, t))));
    definitions = definitions.plus(t, made);
    definitionCount += made.size();
  }

  /** Reads one of the attributes that a transaction changed, given the facts of them all. */
  private Attribute attribute(long e, long t, Map<Long, Map<Integer, Object>> changed) {
    Map<Integer, Object> facts = Objects.requireNonNull(changed.get(e));
    Object unique = facts.get(BuiltIns.UNIQUE);
    Attribute.Uniqueness uniqueness =
        unique == null
            ? Attribute.Uniqueness.NONE
            : unique.equals(BuiltIns.UNIQUE_IDENTITY)
                ? Attribute.Uniqueness.IDENTITY
                : Attribute.Uniqueness.VALUE;
    boolean many = Objects.equals(facts.get(BuiltIns.CARDINALITY), BuiltIns.CARDINALITY_MANY);
    Definition before = definitions.get(e, t);
    List<Long> sources = abridged ? List.of() : named(facts.get(BuiltIns.TUPLE_ATTRS), t);
    List<ValueType> slots = new ArrayList<>();
    for (long source : sources) {
      Definition known = definitions.get(source, t);
      slots.add(
          typeOf(known != null ? known.facts : Objects.requireNonNull(changed.get(source)), t));
    }
    for (int slotTypes : new int[] {BuiltIns.TUPLE_TYPE, BuiltIns.TUPLE_TYPES}) {
      named(facts.get(slotTypes), t).forEach(type -> slots.add(type(type, t)));
    }
    boolean component = Objects.equals(facts.get(BuiltIns.IS_COMPONENT), true);
    PVector<Long> flips =
        before == null ? TreePVector.empty() : TreePVector.from(before.attribute.componentFlips());
    Keyword given = idents.ident(e, t);
    Keyword ident =
        given == null && abridged ? new Keyword("attribute/id" + e) : Objects.requireNonNull(given);
    return new Attribute(
        Math.toIntExact(e),
        before != null && before.attribute.ident().equals(ident) ? before.attribute.ident() : ident,
        typeOf(facts, t),
        many,
        many || (before != null && before.attribute.everMany()),
        uniqueness,
        component,
        component == (before != null && before.attribute.component()) ? flips : flips.plus(t),
        unique != null || Objects.equals(facts.get(BuiltIns.INDEX), true),
        List.copyOf(sources.stream().map(Long::intValue).toList()),
        List.copyOf(slots));
  }

  private ValueType typeOf(Map<Integer, Object> facts, long t) {
    return type((Long) Objects.requireNonNull(facts.get(BuiltIns.VALUE_TYPE)), t);
  }

  private ValueType type(long e, long t) {
    Keyword ident = idents.ident(e, t);
    return Objects.requireNonNull(
        ValueType.named(ident), () -> ident + " is a type of a later release: upgrade this node");
  }

  /** Resolves an ident, a tuple of idents or nothing. */
  private List<Long> named(@Nullable Object names, long t) {
    List<?> all = names == null ? List.of() : names instanceof List<?> list ? list : List.of(names);
    return all.stream()
        .map(name -> idents.entity((Keyword) Objects.requireNonNull(name), t))
        .toList();
  }

  private static long nameBytes(@Nullable Object value) {
    return switch (value) {
      case Keyword name -> name.text().getBytes(StandardCharsets.UTF_8).length;
      case List<?> names -> names.stream().mapToLong(SchemaFold::nameBytes).sum();
      case null, default -> 0;
    };
  }
}

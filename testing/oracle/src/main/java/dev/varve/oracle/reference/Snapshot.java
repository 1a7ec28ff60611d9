package dev.varve.oracle.reference;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The reference database as of one transaction. */
public final class Snapshot {
  static final String IDENT = "db/ident";

  /** Their values are kept as they were written. */
  private static final List<Definition> BUILT_IN =
      List.of(
          builtIn(IDENT, "keyword", "identity"),
          builtIn("db/valueType", "keyword", ""),
          builtIn("db/cardinality", "keyword", ""),
          builtIn("db/unique", "keyword", ""),
          builtIn("db/isComponent", "boolean", ""),
          builtIn("db/index", "boolean", ""));

  private final long t;
  private final List<Datom> history;
  private final List<Datom> facts;
  private final Map<String, Definition> attributes = new TreeMap<>();
  private final Map<String, Long> idents = new TreeMap<>();

  Snapshot(long t, List<Datom> history) {
    this.t = t;
    this.history = history;
    Map<List<Object>, Datom> holding = new LinkedHashMap<>();
    for (Datom datom : history) {
      holding.compute(
          List.of(datom.e(), datom.a(), datom.v()), (_, _) -> datom.added() ? datom : null);
    }
    facts = List.copyOf(holding.values());
    BUILT_IN.forEach(attribute -> attributes.put(attribute.name(), attribute));
    Map<Long, String> firstNames = new HashMap<>();
    for (Datom datom : history) {
      if (datom.a().equals(IDENT)) {
        String name = (String) datom.v();
        idents.put(name, datom.e());
        String first = firstNames.computeIfAbsent(datom.e(), _ -> name);
        if (!values(datom.e(), "db/valueType").isEmpty()) {
          attributes.put(name, define(datom.e(), first));
        }
      }
    }
  }

  public long t() {
    return t;
  }

  /** Returns the facts that hold, oldest first. */
  public List<Datom> facts() {
    return facts;
  }

  /** Returns every assertion and retraction, oldest first. */
  public List<Datom> history() {
    return history;
  }

  /** Finds an attribute by any name that it has had. */
  public @Nullable Definition attribute(String name) {
    return attributes.get(name);
  }

  /** Lists the attributes that are not built in. */
  public List<Definition> attributes() {
    return attributes.values().stream()
        .filter(attribute -> !BUILT_IN.contains(attribute))
        .distinct()
        .toList();
  }

  /** Lists every entity that has been mentioned, other than attributes. */
  public List<Long> entities() {
    return history.stream()
        .map(Datom::e)
        .distinct()
        .filter(e -> values(e, "db/valueType").isEmpty())
        .toList();
  }

  /** Resolves an id, an ident with its colon, or a lookup ref. */
  public @Nullable Long resolve(Object entity) {
    return switch (entity) {
      case String ident -> idents.get(ident.substring(1));
      case List<?> lookup -> {
        Definition attribute = attribute((String) lookup.get(0));
        yield attribute == null ? null : holders(attribute, lookup.get(1)).findFirst().orElse(null);
      }
      default -> (Long) entity;
    };
  }

  /** Returns an entity and its components at any depth. */
  public Set<Long> tree(long e) {
    return reach(e, facts, datom -> definition(datom).component());
  }

  /** As {@link #tree}, through every attribute that has been a component's at or after some t. */
  Set<Long> treeSince(long e, long t) {
    Set<String> ceased = new LinkedHashSet<>();
    for (Datom flag : history) {
      if (flag.t() > t && flag.a().equals("db/isComponent") && flag.v().equals(true)) {
        ceased.add(
            Objects.requireNonNull(attribute((String) values(flag.e(), IDENT).getFirst())).first());
      }
    }
    return reach(e, facts, datom -> definition(datom).component() || ceased.contains(datom.a()));
  }

  List<Datom> about(long e) {
    return facts.stream().filter(fact -> fact.e() == e).toList();
  }

  List<Object> values(long e, String firstName) {
    return facts.stream()
        .filter(fact -> fact.e() == e && fact.a().equals(firstName))
        .map(Datom::v)
        .toList();
  }

  Stream<Long> holders(Definition attribute, Object v) {
    return facts.stream()
        .filter(fact -> fact.a().equals(attribute.first()) && attribute.same(fact.v(), v))
        .map(Datom::e);
  }

  Definition definition(Datom datom) {
    return Objects.requireNonNull(attribute(datom.a()));
  }

  /** Follows some of a list's refs from an entity, as far as they go. */
  static Set<Long> reach(long e, List<Datom> datoms, Predicate<Datom> followed) {
    Set<Long> reached = new LinkedHashSet<>(List.of(e));
    for (boolean grew = true; grew; ) {
      grew = false;
      for (Datom datom : datoms) {
        grew |=
            reached.contains(datom.e()) && followed.test(datom) && reached.add((Long) datom.v());
      }
    }
    return reached;
  }

  private Definition define(long e, String first) {
    return new Definition(
        first,
        (String) values(e, IDENT).getFirst(),
        (String) values(e, "db/valueType").getFirst(),
        values(e, "db/cardinality").contains("many"),
        (String) values(e, "db/unique").stream().findFirst().orElse(""),
        values(e, "db/isComponent").contains(true));
  }

  private static Definition builtIn(String name, String type, String unique) {
    return new Definition(name, name, type, false, unique, false);
  }
}

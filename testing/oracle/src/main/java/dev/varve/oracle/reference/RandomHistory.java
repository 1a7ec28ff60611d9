package dev.varve.oracle.reference;

import dev.varve.oracle.Dice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Makes a random schema, and then transactions that suit the state of a database: most of them
 * legal, some in conflict, a few malformed. Every new entity has a named tempid.
 */
public final class RandomHistory {
  private final Dice dice;
  private int names;
  private Snapshot db = new ReferenceDb().now();
  private List<Long> entities = List.of();
  private final List<String> tempids = new ArrayList<>();

  public RandomHistory(long seed) {
    dice = new Dice(seed);
  }

  /** Returns a transaction to try on a database. */
  public List<Object> next(Snapshot now) {
    db = now;
    entities = now.entities();
    tempids.clear();
    List<Object> data = new ArrayList<>();
    if (now.t() == 0) {
      data.add(attribute("string", false, "identity", false));
      data.add(attribute("ref", true, "", true));
      data.add(attribute("ref", false, "", true));
      data.add(attribute("ref", true, "", false));
      RandomValues.TYPES.stream()
          .filter(_ -> dice.percent(60))
          .forEach(type -> data.add(attribute(type)));
    } else if (dice.percent(8)) {
      data.add(schemaChange());
    } else {
      for (int i = dice.between(0, 4); i > 0; i--) {
        operation(data);
      }
    }
    return data;
  }

  /** Returns a pattern over some attributes, which need not exist yet where it is used. */
  public List<Object> pattern(List<Definition> attributes, int depth) {
    List<Object> pattern = new ArrayList<>();
    boolean wildcard = dice.percent(40);
    pattern.add(wildcard ? "*" : "db/id");
    Set<Definition> chosen = new HashSet<>();
    for (int i = 0; i < 4; i++) {
      Definition a = dice.pick(attributes);
      boolean reverse = a.isRef() && dice.percent(40);
      // Under a wildcard, a name that has been replaced would select one attribute twice.
      if (chosen.add(a) && (reverse || !wildcard || a.name().equals(a.first()))) {
        String name = reverse ? name(a).replace("/", "/_") : name(a);
        pattern.add(
            a.isRef() && depth > 0 && dice.percent(60)
                ? Map.of(name, pattern(attributes, depth - 1))
                : name);
      }
    }
    return pattern.size() > 1 && !wildcard && dice.percent(50)
        ? pattern.subList(1, pattern.size())
        : pattern;
  }

  private void operation(List<Object> data) {
    List<Datom> facts = db.facts().stream().filter(fact -> !fact.a().startsWith("db/")).toList();
    int kind = facts.isEmpty() ? 0 : dice.index(100);
    if (kind < 40) {
      data.add(map(kind < 28 ? null : entity(), 2));
      return;
    }
    Datom fact = dice.pick(facts);
    Definition held = db.definition(fact);
    Definition any = dice.pick(db.attributes());
    if (kind < 52) {
      data.add(List.of("db/add", entity(), name(any), value(any)));
    } else if (kind < 64) {
      data.add(List.of("db/add", fact.e(), name(held), value(held)));
    } else if (kind < 72) {
      data.add(
          List.of(
              "db/retract",
              fact.e(),
              name(held),
              dice.percent(80) || held.isRef() ? fact.v() : value(held)));
    } else if (kind < 74) {
      data.add(List.of("db/retract", fact.e(), name(held)));
    } else if (kind < 81) {
      // Moves a value to another entity: a component to a new parent, or a unique value.
      data.add(List.of("db/retract", fact.e(), name(held), fact.v()));
      data.add(List.of("db/add", entity(), name(held), fact.v()));
    } else if (kind < 90 && (!held.many() || kind == 81)) {
      Object old =
          dice.percent(80) ? fact.v() : dice.percent(50) || held.isRef() ? null : value(held);
      data.add(
          Arrays.<@Nullable Object>asList(
              "db/cas", dice.percent(85) ? fact.e() : entity(), name(held), old, value(held)));
    } else if (kind < 95) {
      data.add(List.of("db/retractEntity", entity()));
    } else if (kind < 98) {
      data.add(List.of("db/unchangedSince", entity(), db.t() - dice.below(Math.min(db.t(), 12))));
    } else {
      data.add(malformed());
    }
  }

  private Object malformed() {
    Definition a = dice.pick(db.attributes());
    if (a.isRef()) {
      return List.of("db/add", entity(), name(a), "a tempid that is only a value");
    }
    return dice.percent(50)
        ? List.of("db/add", entity(), "no/such", 1L)
        : List.of("db/add", entity(), name(a), a.type().equals("boolean") ? "yes" : true);
  }

  /** Makes a map about an entity, or about a tempid that may turn out to be an old one. */
  private Map<String, Object> map(@Nullable Object entity, int depth) {
    Map<String, Object> map = new LinkedHashMap<>();
    if (entity == null) {
      tempids.add("e" + names++);
    }
    map.put("db/id", entity == null ? tempids.getLast() : entity);
    Set<Definition> chosen = new HashSet<>();
    for (int i = dice.between(1, 4); i > 0; i--) {
      Definition a = dice.pick(db.attributes());
      if (!chosen.add(a)) {
        continue;
      }
      if (a.isRef() && map.size() > 1 && !entities.isEmpty() && dice.percent(15)) {
        map.put(name(a).replace("/", "/_"), dice.pick(entities));
        continue;
      }
      List<Object> values = new ArrayList<>();
      for (int count = a.many() ? dice.between(1, 3) : 1; count > 0; count--) {
        values.add(
            a.component() && depth > 0 && dice.percent(85) ? map(null, depth - 1) : value(a));
      }
      map.put(name(a), a.many() ? values : values.getFirst());
    }
    if (entity == null && dice.percent(3)) {
      map.put(Snapshot.IDENT, "enum/v" + dice.index(1000) + "-" + names++);
    }
    return map;
  }

  private Object value(Definition a) {
    if (!a.isRef()) {
      return RandomValues.of(a.type(), dice);
    }
    return !tempids.isEmpty() && (entities.isEmpty() || dice.percent(25))
        ? dice.pick(tempids)
        : entity();
  }

  /** Names an old entity by id, lookup ref or ident. Some lookup refs find nothing. */
  private Object entity() {
    List<Datom> unique =
        db.history().stream()
            .filter(datom -> db.definition(datom).isUnique() && entities.contains(datom.e()))
            .toList();
    if (unique.isEmpty() || dice.percent(70)) {
      return dice.pick(entities);
    }
    Datom datom = dice.pick(unique);
    return datom.a().equals(Snapshot.IDENT)
        ? ":" + datom.v()
        : List.of(name(db.definition(datom)), datom.v());
  }

  private Object schemaChange() {
    Definition a = dice.pick(db.attributes());
    String e = ":" + name(a);
    int kind = dice.index(8);
    if (kind == 0) {
      return List.of("db/add", e, Snapshot.IDENT, "renamed/a" + names++);
    } else if (kind <= 2 && !a.isUnique()) {
      return List.of("db/add", e, "db/cardinality", a.many() ? "one" : "many");
    } else if (kind <= 4 && a.isRef()) {
      return List.of("db/add", e, "db/isComponent", !a.component());
    } else if (kind <= 4 && a.isUnique()) {
      return List.of("db/retract", e, "db/unique", a.unique());
    } else if (kind <= 4 && canBeUnique(a.type(), a.many())) {
      return List.of("db/add", e, "db/unique", dice.percent(50) ? "identity" : "value");
    } else if (kind == 5) {
      return List.of("db/add", e, "db/index", true);
    }
    return dice.percent(20)
        ? attribute("ref", dice.percent(50), "", dice.percent(50))
        : attribute(dice.pick(RandomValues.TYPES));
  }

  private Object attribute(String type) {
    boolean many = dice.percent(30);
    boolean unique = canBeUnique(type, many) && dice.percent(35);
    return attribute(type, many, !unique ? "" : dice.percent(60) ? "identity" : "value", false);
  }

  private Object attribute(String type, boolean many, String unique, boolean component) {
    Map<String, Object> map = new LinkedHashMap<>();
    String name = type + "/a" + names++;
    map.put("db/id", name);
    map.put(Snapshot.IDENT, name);
    map.put("db/valueType", type);
    map.put("db/cardinality", many ? "many" : "one");
    if (!unique.isEmpty()) {
      map.put("db/unique", unique);
    }
    if (component) {
      map.put("db/isComponent", true);
    }
    if (dice.percent(30)) {
      map.put("db/index", true);
    }
    return map;
  }

  private static boolean canBeUnique(String type, boolean many) {
    return !many
        && List.of("string", "long", "bigdec", "uuid", "keyword", "instant", "date").contains(type);
  }

  private String name(Definition a) {
    return dice.percent(50) ? a.first() : a.name();
  }
}

package dev.varve.db.rights;

import dev.varve.db.Db;
import dev.varve.model.Attribute;
import dev.varve.model.Coercion;
import dev.varve.model.Datom;
import dev.varve.model.Keyword;
import dev.varve.model.Schema;
import dev.varve.model.Symbol;
import dev.varve.model.ValueType;
import dev.varve.model.Values;
import dev.varve.model.VarveException;
import dev.varve.model.Viewer;
import dev.varve.model.text.Edn;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one group may read and write.
 *
 * @param condition which records it covers, or null for all
 * @param withheld whether it shows withheld facts too
 */
public record Rule(
    String group,
    List<String> read,
    List<String> write,
    List<String> except,
    @Nullable Condition condition,
    boolean withheld) {
  static final String ALL = "*";
  private static final String WHERE = "where";
  private static final String WHERE_GROUP = "whereGroup";
  private static final String WHERE_CALLER = "whereCaller";
  private static final List<String> CONDITIONS = List.of(WHERE, WHERE_GROUP, WHERE_CALLER);
  private static final List<String> FIELDS =
      List.of("group", "read", "write", "except", WHERE, WHERE_GROUP, WHERE_CALLER, "withheld");

  /** What an admin has, and what everybody has while there are no rules. */
  static final Rule EVERYTHING = new Rule(ALL, List.of(), List.of(ALL), List.of(), null, false);

  /**
   * Holds of an entity from which a path of attributes leads to some value.
   *
   * @param value null if the value is the viewer's name, or one of their groups
   * @param group the rule's own, which all to whom it applies are in, and so singles out nobody
   */
  record Condition(String kind, List<Attribute> path, @Nullable Object value, String group) {
    boolean accepts(Object found, Viewer viewer) {
      return switch (kind) {
        case WHERE_GROUP -> !group.equals(found) && viewer.groups().contains(found);
        case WHERE_CALLER -> !viewer.name().isEmpty() && viewer.name().equals(found);
        default -> Values.compare(value, found) == 0;
      };
    }
  }

  /** Tells whether it covers only some entities. */
  boolean isNarrow(Schema schema) {
    return condition != null || !exceptedComponents(schema).isEmpty();
  }

  List<Attribute> exceptedComponents(Schema schema) {
    return Grants.componentsOf(schema).stream()
        .filter(attribute -> excepts(attribute, schema))
        .toList();
  }

  /** Returns the rules of a database with rights enabled, or null if none have been set. */
  static @Nullable List<Rule> stored(Db db) {
    List<Datom> text = RightsSchema.rulesOf(db);
    return text.isEmpty() ? null : parseAll(db, Edn.parse((String) text.getFirst().v()));
  }

  static List<Rule> parseAll(Db db, @Nullable Object given) {
    return parseAll(db, given, unused -> {});
  }

  static List<Rule> parseAll(Db db, @Nullable Object given, Consumer<Rule> check) {
    if (!(given instanceof List<?> rules)) {
      throw VarveException.invalid("a policy is a list of rules, not " + Coercion.describe(given));
    }
    List<Rule> parsed = new ArrayList<>();
    for (Object rule : rules) {
      try {
        Rule next = parse(db, rule);
        check.accept(next);
        parsed.add(next);
      } catch (VarveException e) {
        throw new VarveException(
            e.code(), "rule " + (parsed.size() + 1) + ": " + e.getMessage(), e);
      }
    }
    return parsed;
  }

  boolean appliesTo(Viewer viewer) {
    return group.equals(ALL) || viewer.groups().contains(group);
  }

  boolean reads(Attribute attribute, Schema schema) {
    return (matches(read, attribute.ident()) || matches(write, attribute.ident()))
        && !excepts(attribute, schema)
        && attribute.tupleAttributes().stream()
            .allMatch(source -> reads(schema.attributeOf(source), schema));
  }

  boolean writesAll() {
    return write.contains(ALL) && except.isEmpty() && condition == null;
  }

  boolean writes(Attribute attribute, Schema schema) {
    return matches(write, attribute.ident()) && reads(attribute, schema);
  }

  /** Every name that it has had counts, so that renaming an attribute does not reveal it. */
  boolean excepts(Attribute attribute, Schema schema) {
    return !except.isEmpty()
        && schema.names(attribute.id()).stream().anyMatch(name -> matches(except, name));
  }

  private static boolean matches(List<String> patterns, Keyword name) {
    return patterns.contains(ALL)
        || patterns.contains(name.text())
        || patterns.contains(name.namespace() + "/*");
  }

  private static Rule parse(Db db, @Nullable Object given) {
    if (!(given instanceof Map<?, ?> map)) {
      throw VarveException.invalid("a rule is a map, not " + Coercion.describe(given));
    }
    Map<String, Object> fields = new HashMap<>();
    map.forEach((key, value) -> {
      if (!FIELDS.contains(name(key))) {
        throw VarveException.invalid("unknown field " + name(key) + ": a rule takes " + FIELDS);
      }
      if (value == null || fields.put(name(key), value) != null) {
        throw VarveException.invalid(name(key) + " is null, or is given twice");
      }
    });
    if (!(fields.get("group") instanceof String group) || group.isEmpty()) {
      throw VarveException.invalid("it needs a group: one name as text, or * for everybody");
    }
    if (!fields.containsKey("read") && !fields.containsKey("write")) {
      throw VarveException.invalid("it needs attributes to read or to write");
    }
    List<String> kinds = CONDITIONS.stream().filter(fields::containsKey).toList();
    if (kinds.size() > 1) {
      throw VarveException.invalid("it can have only one of " + kinds);
    }
    return new Rule(
        group,
        patterns(db, fields, "read"),
        patterns(db, fields, "write"),
        patterns(db, fields, "except"),
        kinds.isEmpty()
            ? null
            : condition(db, group, kinds.getFirst(), fields.get(kinds.getFirst())),
        (Boolean) Coercion.to(ValueType.BOOLEAN, fields.getOrDefault("withheld", false)));
  }

  /** Spells each attribute by its newest name. */
  private static List<String> patterns(Db db, Map<String, Object> fields, String field) {
    if (!(fields.getOrDefault(field, List.of()) instanceof List<?> given)) {
      throw VarveException.invalid(field + " must be a list of attributes, such as [\"claim/*\"]");
    }
    List<String> patterns = new ArrayList<>();
    for (Object item : given) {
      String pattern = name(item);
      if (pattern.endsWith("/*")) {
        requireNamespace(db.schema(), pattern);
      } else if (!pattern.equals(ALL)) {
        pattern = attribute(db, item).ident().text();
      }
      patterns.add(pattern);
    }
    return patterns;
  }

  /** A misspelled exception would hide nothing. */
  private static void requireNamespace(Schema schema, String pattern) {
    if (schema.attributes().stream()
        .flatMap(attribute -> schema.names(attribute.id()).stream())
        .noneMatch(name -> matches(List.of(pattern), name))) {
      throw VarveException.invalid("no attribute matches " + pattern);
    }
  }

  private static Condition condition(Db db, String group, String kind, @Nullable Object given) {
    int values = kind.equals(WHERE) ? 1 : 0;
    if (!(given instanceof List<?> items) || items.size() <= values) {
      throw VarveException.invalid(
          kind + " must be a list of attributes" + (values == 1 ? ", and then a value" : ""));
    }
    List<Attribute> path = new ArrayList<>();
    for (Object step : items.subList(0, items.size() - values)) {
      if (!path.isEmpty() && !path.getLast().isRef()) {
        throw VarveException.invalid(path.getLast().ident() + " is not a ref, so it ends a path");
      }
      path.add(attribute(db, step));
    }
    if (values == 0) {
      if (path.getLast().type() != ValueType.STRING) {
        throw VarveException.invalid(kind + " must end with an attribute of type string");
      }
      return new Condition(kind, path, null, group);
    }
    Object last = items.getLast();
    Object value = last == null ? null : db.coerce(path.getLast(), last);
    if (value == null) {
      throw VarveException.invalid(Coercion.describe(last) + " is no value, or names no entity");
    }
    return new Condition(kind, path, value, group);
  }

  static Attribute attribute(Db db, @Nullable Object given) {
    Attribute attribute = db.schema().attribute(new Keyword(name(given)));
    if (attribute == null) {
      throw VarveException.invalid("unknown attribute " + Coercion.describe(given));
    }
    return attribute;
  }

  private static String name(@Nullable Object given) {
    return switch (given) {
      case String text -> text.startsWith(":") ? text.substring(1) : text;
      case Keyword keyword -> keyword.text();
      case Symbol symbol -> symbol.text();
      case null, default ->
          throw VarveException.invalid(Coercion.describe(given) + " is not a name");
    };
  }

  Map<Keyword, Object> toData() {
    Map<Keyword, Object> data = new LinkedHashMap<>();
    data.put(new Keyword("group"), group);
    data.put(new Keyword("read"), read);
    data.put(new Keyword("write"), write);
    data.put(new Keyword("except"), except);
    data.put(new Keyword("withheld"), withheld);
    if (condition != null) {
      Stream<Object> path = condition.path().stream().map(step -> step.ident().text());
      data.put(
          new Keyword(condition.kind()),
          Stream.concat(path, Stream.ofNullable(condition.value())).toList());
    }
    return data;
  }
}

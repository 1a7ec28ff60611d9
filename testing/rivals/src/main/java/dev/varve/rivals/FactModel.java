package dev.varve.rivals;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * The workload as attributes and facts, which Varve and Datomic take in the same shape.
 *
 * @param <K> the store's type of keyword
 */
final class FactModel<K> {
  static final String WORKLIST =
      """
      [:find ?n ?r :in $ ?a
       :where [?c :claim/adjuster ?a] [?c :claim/status "open"] [?c :claim/number ?n] [?c :claim/reserve ?r]]\
      """;

  /** The attributes of each kind of row, by field. */
  final List<List<K>> attributes = new ArrayList<>();

  /** The attribute that links a claim to each kind of row. */
  final List<K> links = new ArrayList<>();

  private final K add;

  FactModel(Function<String, K> keyword) {
    add = keyword.apply("db/add");
    for (String kind : Workload.KINDS) {
      attributes.add(
          Workload.fields(attributes.size()).stream()
              .map(field -> keyword.apply(kind + "/" + field))
              .toList());
      links.add(keyword.apply("claim/" + kind));
    }
  }

  String schema() {
    String template =
        "{:db/ident %s :db/valueType :db.type/%s :db/cardinality :db.cardinality/%s %s}";
    StringBuilder edn = new StringBuilder("[");
    for (int kind = 0; kind < attributes.size(); kind++) {
      if (kind > 0) {
        edn.append(template.formatted(links.get(kind), "ref", "many", ":db/isComponent true"));
      }
      for (int field = 0; field < attributes.get(kind).size(); field++) {
        boolean indexed = Workload.fields(kind).get(field).equals("adjuster");
        edn.append(
            template.formatted(
                attributes.get(kind).get(field),
                Workload.isLong(kind, field) ? "long" : "string",
                "one",
                field == 0 ? ":db/unique :db.unique/identity" : indexed ? ":db/index true" : ""));
      }
    }
    return edn + "]";
  }

  /** Each string is a copy, so that a store in memory cannot share the workload's. */
  List<Object> operations(Workload.Tx tx) {
    List<Object> operations = new ArrayList<>();
    Object claim = "";
    for (Workload.Row row : tx.rows()) {
      List<K> names = attributes.get(row.kind());
      Object e = row.isNew() ? "n" + operations.size() : List.of(names.getFirst(), row.values()[0]);
      if (row.isClaim()) {
        claim = e;
      } else if (row.isNew()) {
        operations.add(List.of(add, claim, links.get(row.kind()), e));
      }
      for (int field = 0; field < names.size(); field++) {
        if (row.asserts(field)) {
          Object value = row.values()[field];
          Object copy = value instanceof String text ? String.valueOf(text.toCharArray()) : value;
          operations.add(List.of(add, e, names.get(field), copy));
        }
      }
    }
    return operations;
  }

  /** Flattens a pulled tree into the values of each entity, without ids. */
  static List<List<?>> entities(Object tree) {
    List<List<?>> entities = new ArrayList<>();
    List<Object> own = new ArrayList<>();
    entities.add(own);
    ((Map<?, ?>) tree)
        .forEach((key, value) -> {
          if (value instanceof Collection<?> children) {
            children.forEach(child -> entities.addAll(entities(child)));
          } else if (!key.toString().endsWith("db/id")) {
            own.add(value);
          }
        });
    return entities;
  }
}

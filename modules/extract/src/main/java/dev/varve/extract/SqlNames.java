package dev.varve.extract;

import dev.varve.model.Attribute;
import dev.varve.model.Keyword;
import dev.varve.model.Schema;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Names tables and columns so that SQL, which ignores case, and file systems can tell them apart.
 * The older attribute keeps a contested name, so a new one never moves a column.
 */
final class SqlNames {
  private static final int MAX_LENGTH = 60;

  record Place(String table, String column) {}

  private final Set<String> taken = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);

  private SqlNames(String... reserved) {
    taken.addAll(List.of(reserved));
  }

  /** Returns the place of each attribute, by its id. */
  static NavigableMap<Integer, Place> of(Schema schema) {
    NavigableMap<Integer, Place> places = new TreeMap<>();
    SqlNames tables = new SqlNames();
    Map<String, String> tableOf = new HashMap<>();
    Map<String, SqlNames> columnsOf = new HashMap<>();
    for (Attribute attribute :
        schema.attributes().stream().sorted(Comparator.comparingInt(Attribute::id)).toList()) {
      int id = attribute.id();
      if (attribute.many()) {
        places.put(id, new Place(tables.take(attribute.ident().text(), id), "value"));
      } else {
        String table = tableOf.computeIfAbsent(group(attribute), name -> tables.take(name, id));
        SqlNames columns =
            columnsOf.computeIfAbsent(table, _ -> new SqlNames(Table.ID, Table.T, Table.DELETED));
        places.put(id, new Place(table, columns.take(attribute.ident().name(), id)));
      }
    }
    return places;
  }

  /** Transactions are kept apart from idents, which are few and often joined. */
  private static String group(Attribute attribute) {
    Keyword ident = attribute.ident();
    if (ident.text().startsWith("db/tx")) {
      return "db/tx";
    }
    return ident.namespace().isEmpty() ? "no namespace" : ident.namespace();
  }

  private String take(String wanted, int attributeId) {
    String name =
        wanted
            .substring(0, Math.min(wanted.length(), MAX_LENGTH))
            .replaceAll("[^\\p{L}\\p{Nd}]", "_");
    while (!taken.add(name)) {
      name += "_" + attributeId;
    }
    return name;
  }
}

package dev.varve.db.tables;

import dev.varve.model.Attribute;
import dev.varve.model.BuiltIns;
import dev.varve.model.Keyword;
import dev.varve.model.Schema;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Names tables and columns so that SQL, which ignores case, and file systems can tell them apart.
 * Whatever first took a name keeps it for good, even after it is renamed, because a warehouse would
 * convert the values of a second attribute to the type of the first.
 */
public final class SqlNames {
  public static final String ID = "_id";
  public static final String T = "_t";
  public static final String DELETED = "_deleted";
  public static final String FROM_T = "_from_t";
  public static final String TO_T = "_to_t";

  /** The column that has a transaction's number, beside attributes whose names all start "tx". */
  public static final String NUMBER = "t";

  private static final int MAX_LENGTH = 60;

  /** Where an attribute's values are. */
  public record Place(String table, String column) {}

  private record Taken(String name, Object owner) {}

  private final Map<String, Taken> taken = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  private SqlNames(String... reserved) {
    for (String name : reserved) {
      taken.put(name, new Taken(name, name));
    }
  }

  /** Returns the place of each attribute, by its id. */
  public static NavigableMap<Integer, Place> of(Schema schema) {
    return placesOf(schema, attribute -> true);
  }

  /** Returns the last table of its own of each attribute that has ever had many values. */
  public static NavigableMap<Integer, Place> listsOf(Schema schema) {
    return placesOf(schema, Attribute::many);
  }

  private static NavigableMap<Integer, Place> placesOf(Schema schema, Predicate<Attribute> counts) {
    NavigableMap<Integer, Place> places = new TreeMap<>();
    SqlNames tables = new SqlNames();
    Map<String, String> tableOf = new HashMap<>();
    Map<String, SqlNames> columnsOf = new HashMap<>();
    for (Attribute attribute : schema.attributeHistory()) {
      int id = attribute.id();
      Place place;
      if (attribute.many()) {
        place = new Place(tables.take(attribute.ident().text(), id, id), "value");
      } else {
        String table =
            tableOf.computeIfAbsent(group(attribute), name -> tables.take(name, name, id));
        SqlNames columns = columnsOf.computeIfAbsent(table, name -> new SqlNames(ID, T, DELETED));
        place = new Place(table, columns.take(attribute.ident().name(), id, id));
      }
      if (counts.test(attribute)) {
        places.put(id, place);
      }
    }
    return places;
  }

  /** Tells whether a table that has this attribute first is that of the transactions. */
  public static boolean startsTransactions(Attribute first) {
    return first.id() == BuiltIns.TX_INSTANT;
  }

  /** Transactions are kept apart from idents, which are few and often joined. */
  private static String group(Attribute attribute) {
    Keyword ident = attribute.ident();
    if (ident.text().startsWith("db/tx")) {
      return "db/tx";
    }
    return ident.namespace().isEmpty() ? "no namespace" : ident.namespace();
  }

  /** The owner is an attribute's id or, for a table that attributes share, their group. */
  private String take(String wanted, Object owner, int attributeId) {
    String name =
        wanted
            .substring(0, Math.min(wanted.length(), MAX_LENGTH))
            .replaceAll("[^\\p{L}\\p{Nd}]", "_");
    while (true) {
      Taken first = taken.computeIfAbsent(name, free -> new Taken(free, owner));
      if (first.owner().equals(owner)) {
        return first.name();
      }
      name += "_" + attributeId;
    }
  }
}

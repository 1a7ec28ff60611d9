package dev.varve.db.rights;

import dev.varve.db.Db;
import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.Schema;
import dev.varve.model.ValueType;
import java.util.List;
import java.util.Map;

/**
 * The attributes that hold a policy. The facts at t = 0 never change, so these are made when rights
 * are enabled. All their facts are about the entity of {@link #RULES} itself.
 */
public final class RightsSchema {
  /** The rules, as EDN. */
  public static final Keyword RULES = new Keyword("db.rights/rules");

  /** The entity, attribute and t of an assertion, and its place among those of that t. */
  public static final Keyword WITHHELD = new Keyword("db.rights/withheld");

  /** The transaction that enables rights. */
  public static final List<Map<String, Object>> DEFINITIONS =
      List.of(
          Map.of(
              "db/ident",
              RULES,
              "db/valueType",
              Map.of("db/ident", ValueType.POLICY),
              "db/cardinality",
              "one"),
          Map.of(
              "db/ident", WITHHELD,
              "db/valueType", "tuple",
              "db/tupleType", "long",
              "db/cardinality", "many"));

  private RightsSchema() {}

  public static boolean isEnabled(Schema schema) {
    return schema.entity(RULES) != Ids.NONE;
  }

  /** Returns the one fact that holds a database's rules, or none. */
  public static List<Datom> rulesOf(Db db) {
    long holder = db.schema().entity(RULES);
    return holder == Ids.NONE ? List.of() : db.facts(holder, (int) holder);
  }

  public static boolean isEnabledBy(Frame frame) {
    for (Frame.Cursor at = frame.cursor(); at.next(); ) {
      if (at.a() == BuiltIns.IDENT && RULES.equals(at.value())) {
        return true;
      }
    }
    return false;
  }

  /** Tells whether an ident is one of those that {@link #DEFINITIONS} gives. */
  public static boolean defines(Keyword ident) {
    return ident.text().startsWith("db")
        && (ident.equals(RULES) || ident.equals(WITHHELD) || ident.equals(ValueType.POLICY));
  }
}

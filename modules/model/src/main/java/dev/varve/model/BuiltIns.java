package dev.varve.model;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * The entities that every database has at t = 0. They are part of the stored format: changing or
 * adding one would change past answers.
 */
public final class BuiltIns {
  public static final int IDENT = 1;
  public static final int VALUE_TYPE = 2;
  public static final int CARDINALITY = 3;
  public static final int UNIQUE = 4;
  public static final int IS_COMPONENT = 5;
  public static final int INDEX = 6;
  public static final int TUPLE_ATTRS = 7;
  public static final int TUPLE_TYPE = 8;
  public static final int TUPLE_TYPES = 9;
  public static final int DOC = 10;
  public static final int FULLTEXT = 11;
  public static final int ENTITY_ATTRS = 12;
  public static final int ENTITY_PREDS = 13;
  public static final int ATTR_PREDS = 14;
  public static final int TX_INSTANT = 20;
  public static final int TX_AUTHOR = 21;
  public static final int TX_KEY = 22;
  public static final int TX_USER = 23;
  public static final int TX_REASON = 24;

  public static final long CARDINALITY_ONE = 64;
  public static final long CARDINALITY_MANY = 65;
  public static final long UNIQUE_VALUE = 66;
  public static final long UNIQUE_IDENTITY = 67;
  private static final long FIRST_TYPE = 80;
  private static final Set<ValueType> TYPES = EnumSet.range(ValueType.REF, ValueType.TUPLE);

  /** The facts of t = 0, in EAVT order. No run or frame holds them. */
  public static final List<Datom> DATOMS = datoms();

  private BuiltIns() {}

  /** Tells whether datoms of this attribute shape the {@link Schema}. */
  public static boolean shapesSchema(int a) {
    return a <= TUPLE_TYPES;
  }

  /** Returns the entity that stands for a type that exists at t = 0. */
  @SuppressWarnings("EnumOrdinal") // ValueType promises its order.
  public static long typeId(ValueType type) {
    if (!TYPES.contains(type)) {
      throw new IllegalArgumentException(type.ident() + " has no fixed entity");
    }
    return FIRST_TYPE + type.ordinal();
  }

  private static List<Datom> datoms() {
    List<Datom> out = new ArrayList<>();
    attribute(out, IDENT, "db/ident", ValueType.KEYWORD, CARDINALITY_ONE);
    attribute(out, VALUE_TYPE, "db/valueType", ValueType.REF, CARDINALITY_ONE);
    attribute(out, CARDINALITY, "db/cardinality", ValueType.REF, CARDINALITY_ONE);
    attribute(out, UNIQUE, "db/unique", ValueType.REF, CARDINALITY_ONE);
    attribute(out, IS_COMPONENT, "db/isComponent", ValueType.BOOLEAN, CARDINALITY_ONE);
    attribute(out, INDEX, "db/index", ValueType.BOOLEAN, CARDINALITY_ONE);
    attribute(out, TUPLE_ATTRS, "db/tupleAttrs", ValueType.TUPLE, CARDINALITY_ONE);
    attribute(out, TUPLE_TYPE, "db/tupleType", ValueType.KEYWORD, CARDINALITY_ONE);
    attribute(out, TUPLE_TYPES, "db/tupleTypes", ValueType.TUPLE, CARDINALITY_ONE);
    attribute(out, DOC, "db/doc", ValueType.STRING, CARDINALITY_ONE);
    attribute(out, FULLTEXT, "db/fulltext", ValueType.BOOLEAN, CARDINALITY_ONE);
    attribute(out, ENTITY_ATTRS, "db.entity/attrs", ValueType.KEYWORD, CARDINALITY_MANY);
    attribute(out, ENTITY_PREDS, "db.entity/preds", ValueType.SYMBOL, CARDINALITY_MANY);
    attribute(out, ATTR_PREDS, "db.attr/preds", ValueType.SYMBOL, CARDINALITY_MANY);
    attribute(out, TX_INSTANT, "db/txInstant", ValueType.INSTANT, CARDINALITY_ONE);
    attribute(out, TX_AUTHOR, "db/txAuthor", ValueType.STRING, CARDINALITY_ONE);
    attribute(out, TX_KEY, "db/txKey", ValueType.STRING, CARDINALITY_ONE);
    attribute(out, TX_USER, "db/txUser", ValueType.STRING, CARDINALITY_ONE);
    attribute(out, TX_REASON, "db/txReason", ValueType.STRING, CARDINALITY_ONE);
    fact(out, IDENT, UNIQUE, UNIQUE_IDENTITY);
    fact(out, TX_KEY, UNIQUE, UNIQUE_VALUE);
    fact(out, TX_INSTANT, INDEX, true);
    fact(out, TUPLE_ATTRS, TUPLE_TYPE, ValueType.KEYWORD.ident());
    fact(out, TUPLE_TYPES, TUPLE_TYPE, ValueType.KEYWORD.ident());
    fact(out, CARDINALITY_ONE, IDENT, new Keyword("db.cardinality/one"));
    fact(out, CARDINALITY_MANY, IDENT, new Keyword("db.cardinality/many"));
    fact(out, UNIQUE_VALUE, IDENT, new Keyword("db.unique/value"));
    fact(out, UNIQUE_IDENTITY, IDENT, new Keyword("db.unique/identity"));
    for (ValueType type : TYPES) {
      fact(out, typeId(type), IDENT, type.ident());
    }
    out.sort(Index.EAVT.historyOrder());
    return List.copyOf(out);
  }

  private static void attribute(
      List<Datom> out, int id, String ident, ValueType type, long cardinality) {
    fact(out, id, IDENT, new Keyword(ident));
    fact(out, id, VALUE_TYPE, typeId(type));
    fact(out, id, CARDINALITY, cardinality);
  }

  private static void fact(List<Datom> out, long e, int a, Object v) {
    out.add(new Datom(e, a, v, 0, true));
  }
}

package dev.varve.model;

import java.util.Comparator;

/**
 * The four orders of datoms.
 *
 * <p>History is kept with time before value inside an entity's attribute, and a transaction's
 * retractions before its assertions. So the value of a single-valued attribute as of t is its last
 * datom up to t, found in one seek however many revisions there were.
 */
public enum Index {
  /** Every datom, by entity. */
  EAVT,
  /** Every datom, by attribute. */
  AEVT,
  /** The datoms of unique and indexed attributes, by value. */
  AVET,
  /** The datoms of ref attributes, by the entity referred to. */
  VAET;

  /** Returns the order in which this index keeps history. */
  public Comparator<Datom> historyOrder() {
    return switch (this) {
      case EAVT -> Index::compareEavt;
      case AEVT -> Index::compareAevt;
      case AVET -> Index::compareAvet;
      case VAET -> Index::compareVaet;
    };
  }

  private static int compareEavt(Datom x, Datom y) {
    if (x.e() != y.e()) {
      return Long.compare(x.e(), y.e());
    }
    if (x.a() != y.a()) {
      return Integer.compare(x.a(), y.a());
    }
    int order = compareTime(x, y);
    return order != 0 ? order : Values.compare(x.v(), y.v());
  }

  private static int compareAevt(Datom x, Datom y) {
    return x.a() != y.a() ? Integer.compare(x.a(), y.a()) : compareEavt(x, y);
  }

  private static int compareAvet(Datom x, Datom y) {
    return x.a() != y.a() ? Integer.compare(x.a(), y.a()) : compareVaet(x, y);
  }

  private static int compareVaet(Datom x, Datom y) {
    int order = Values.compare(x.v(), y.v());
    if (order != 0) {
      return order;
    }
    if (x.a() != y.a()) {
      return Integer.compare(x.a(), y.a());
    }
    return x.e() != y.e() ? Long.compare(x.e(), y.e()) : compareTime(x, y);
  }

  private static int compareTime(Datom x, Datom y) {
    return x.t() != y.t() ? Long.compare(x.t(), y.t()) : Boolean.compare(x.added(), y.added());
  }
}

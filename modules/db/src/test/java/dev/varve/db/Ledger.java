package dev.varve.db;

import dev.varve.model.Attribute;
import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Instants;
import dev.varve.model.Keyword;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import dev.varve.model.ValueType;
import dev.varve.model.Values;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;

/** A log that tests write by hand or at random, and the naive answers about it. */
public final class Ledger {
  public static final int NUMBER = 128;
  public static final int STATUS = 129;
  public static final int AMOUNT = 130;
  public static final int NOTES = 131;
  public static final int BODY = 132;
  public static final int PARTY = 133;
  public static final int NAME = 134;
  public static final int TAGS = 135;
  public static final int FRIENDS = 136;
  static final int COVER = 137;

  public final List<Frame> frames = new CopyOnWriteArrayList<>();
  private final List<Datom> datoms = new CopyOnWriteArrayList<>(BuiltIns.DATOMS);
  private final List<Datom> pending = new ArrayList<>();
  private final Map<List<Object>, Datom> current = new LinkedHashMap<>();
  private volatile Schema schema = Schema.BUILT_IN;

  /** Starts with the schema, at t = 1. */
  public Ledger() {
    define(NUMBER, "claim/number", ValueType.STRING, false)
        .set(NUMBER, BuiltIns.UNIQUE, BuiltIns.UNIQUE_IDENTITY);
    define(STATUS, "claim/status", ValueType.KEYWORD, false).set(STATUS, BuiltIns.INDEX, true);
    define(AMOUNT, "claim/amount", ValueType.BIGDEC, false);
    define(NOTES, "claim/notes", ValueType.REF, true).set(NOTES, BuiltIns.IS_COMPONENT, true);
    define(BODY, "note/body", ValueType.STRING, false);
    define(PARTY, "claim/party", ValueType.REF, false);
    define(NAME, "party/name", ValueType.STRING, false);
    define(TAGS, "claim/tags", ValueType.LONG, true);
    define(FRIENDS, "party/friends", ValueType.REF, true);
    define(COVER, "claim/cover", ValueType.TUPLE, false)
        .set(COVER, BuiltIns.TUPLE_TYPES, List.of(ValueType.BIGDEC.ident(), ValueType.REF.ident()))
        .set(COVER, BuiltIns.INDEX, true);
    commit();
  }

  public Ledger define(int a, String name, ValueType type, boolean many) {
    return set(a, BuiltIns.IDENT, new Keyword(name))
        .set(a, BuiltIns.VALUE_TYPE, BuiltIns.typeId(type))
        .set(a, BuiltIns.CARDINALITY, many ? BuiltIns.CARDINALITY_MANY : BuiltIns.CARDINALITY_ONE);
  }

  /** Asserts a fact, retracting the old value of a single-valued attribute. */
  public Ledger set(long e, int a, Object v) {
    Attribute attribute = schema.attribute(a);
    List<Object> slot =
        attribute != null && attribute.many() ? List.of(e, a, Values.key(v)) : List.of(e, a);
    Datom old = current.get(slot);
    if (old == null || Values.compare(old.v(), v) != 0) {
      if (old != null) {
        pending.add(new Datom(e, a, old.v(), t() + 1, false));
      }
      pending.add(new Datom(e, a, v, t() + 1, true));
      current.put(slot, pending.getLast());
    }
    return this;
  }

  /** Retracts a value of a many-valued attribute, or whatever a single-valued one has. */
  public Ledger retract(long e, int a, Object v) {
    Datom old =
        current.remove(schema.attributeOf(a).many() ? List.of(e, a, Values.key(v)) : List.of(e, a));
    if (old != null) {
      pending.add(new Datom(e, a, old.v(), t() + 1, false));
    }
    return this;
  }

  /** Makes an attribute many-valued from the next transaction on. */
  Frame widen(int a) {
    set(a, BuiltIns.CARDINALITY, BuiltIns.CARDINALITY_MANY);
    for (Datom datom : List.copyOf(current.values())) {
      if (datom.a() == a && current.remove(List.of(datom.e(), a)) != null) {
        current.put(List.of(datom.e(), a, Values.key(datom.v())), datom);
      }
    }
    return commit();
  }

  /** Ends a transaction, whose instant is 10 µs times its t. */
  public Frame commit() {
    long t = t() + 1;
    set(Ids.transaction(t), BuiltIns.TX_INSTANT, Instants.ofMicros(10 * t));
    set(Ids.transaction(t), BuiltIns.TX_AUTHOR, "app-" + t % 3);
    Frame frame = Frame.of(t, 10 * t, pending, Map.of(), 0);
    datoms.addAll(pending);
    schema = schema.with(pending);
    pending.clear();
    frames.add(frame);
    return frame;
  }

  public long t() {
    return frames.size();
  }

  public Schema schema(long t) {
    return schema.asOf(t);
  }

  /** Appends what a database lacks, and returns its newest value. */
  public Db feed(LiveDb db) {
    frames.stream().skip(db.latest().t()).forEach(db::append);
    return db.latest();
  }

  public List<Datom> history(Scan scan, long afterT, long t) {
    Schema then = schema(t);
    return datoms.stream()
        .filter(datom -> datom.t() > afterT && datom.t() <= t && scan.contains(datom))
        .filter(datom -> scan.index() != Index.VAET || then.attributeOf(datom.a()).isRef())
        .filter(datom ->
            scan.index() != Index.AVET
                || scan.a() != Scan.ANY
                || then.attributeOf(datom.a()).indexed())
        .sorted(scan.index().historyOrder())
        .toList();
  }

  public List<Datom> facts(Scan scan, long t) {
    Map<List<Object>, Datom> last = new HashMap<>();
    history(scan, -1, t).forEach(datom -> last.put(fact(datom), datom));
    Comparator<Datom> order = (_, _) -> 0;
    for (char part : scan.index().name().toCharArray()) {
      order =
          order.thenComparing(
              datom ->
                  part == 'E' ? datom.e() : part == 'A' ? (Object) (long) datom.a() : datom.v(),
              Values::compare);
    }
    return last.values().stream().filter(Datom::added).sorted(order).toList();
  }

  static List<Object> fact(Datom datom) {
    return List.of(datom.e(), datom.a(), Values.key(datom.v()));
  }

  public static List<Datom> list(Iterator<Datom> datoms) {
    List<Datom> all = new ArrayList<>();
    datoms.forEachRemaining(all::add);
    return all;
  }
}

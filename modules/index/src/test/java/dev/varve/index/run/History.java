package dev.varve.index.run;

import dev.varve.model.Attribute;
import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Instants;
import dev.varve.model.Keyword;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import dev.varve.model.ValueType;
import dev.varve.model.Values;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.random.RandomGenerator;

/** A log under construction, and the naive answers that runs of it must give. */
public final class History {
  final List<Frame> frames = new ArrayList<>();
  final List<Datom> datoms = new ArrayList<>();
  public Schema schema = Schema.BUILT_IN;
  private final List<Datom> pending = new ArrayList<>();
  private final Map<List<Long>, NavigableMap<Object, Object>> held = new HashMap<>();
  private int nextAttribute = Ids.FIRST_USER_MEMBER;
  private long dateType = Ids.NONE;

  /** Draws transactions over attributes of every type, whose index and cardinality change. */
  public static History random(RandomGenerator random, int transactions) {
    History history = new History();
    List<Integer> attributes = new ArrayList<>();
    for (int t = 0; t < transactions; t++) {
      List<Integer> usable = List.copyOf(attributes);
      if (t == 0 || random.nextInt(transactions) < 6) {
        for (int i = t == 0 ? 5 : 1; i > 0; i--) {
          ValueType[] types = ValueType.values();
          ValueType type = types[random.nextInt(random.nextInt(3) == 0 ? 2 : types.length)];
          attributes.add(history.define(type, random.nextInt(3) == 0));
          history.alter(attributes.getLast(), random);
        }
      } else if (random.nextInt(transactions) < 8) {
        history.alter(usable.get(random.nextInt(usable.size())), random);
      } else {
        for (int i = random.nextInt(8); i > 0; i--) {
          history.change(
              history.schema.attributeOf(usable.get(random.nextInt(usable.size()))), random);
        }
      }
      history.commit();
    }
    return history;
  }

  private void alter(int a, RandomGenerator random) {
    switch (random.nextInt(5)) {
      case 0 -> set(a, BuiltIns.UNIQUE, BuiltIns.UNIQUE_VALUE);
      case 1, 2 -> set(a, BuiltIns.INDEX, true);
      case 3 -> set(a, BuiltIns.INDEX, false);
      default -> {
        if (schema.attribute(a) != null) {
          set(a, BuiltIns.CARDINALITY, BuiltIns.CARDINALITY_MANY);
        }
      }
    }
  }

  private void change(Attribute attribute, RandomGenerator random) {
    long e = entity(random);
    int a = attribute.id();
    if (pending.stream().anyMatch(datom -> datom.e() == e && datom.a() == a)) {
      return;
    }
    Set<Object> values = new TreeSet<>(Values::compare);
    for (int i = attribute.many() ? random.nextInt(1, 6) : 1; i > 0; i--) {
      values.add(RandomValues.of(attribute.type(), random));
    }
    if (random.nextInt(4) == 0) {
      List.copyOf(values(e, a).values()).forEach(v -> retract(e, a, v));
    } else if (attribute.many()) {
      values.stream().filter(v -> !values(e, a).containsKey(v)).forEach(v -> add(e, a, v));
    } else {
      set(e, a, values.iterator().next());
    }
  }

  /** Mostly a few busy entities, but also transactions and the last family. */
  long entity(RandomGenerator random) {
    return switch (random.nextInt(12)) {
      case 0 -> Ids.transaction(random.nextLong(1, t() + 2));
      case 1 -> Ids.FIRST_TRANSACTION - 1 - random.nextInt(2);
      case 2, 3 -> Ids.of(random.nextInt(1, 300), random.nextInt(300));
      case 4, 5, 6 -> Ids.of(1, 0);
      default -> (Long) RandomValues.of(ValueType.REF, random);
    };
  }

  public long t() {
    return frames.size();
  }

  public static long instantMicros(long t) {
    return 1_700_000_000_000_000L + t * 1000;
  }

  public int define(ValueType type, boolean many) {
    int a = nextAttribute++;
    add(a, BuiltIns.IDENT, new Keyword("test/a" + a));
    add(a, BuiltIns.VALUE_TYPE, typeId(type));
    add(a, BuiltIns.CARDINALITY, many ? BuiltIns.CARDINALITY_MANY : BuiltIns.CARDINALITY_ONE);
    return a;
  }

  private long typeId(ValueType type) {
    if (type != ValueType.DATE) {
      return BuiltIns.typeId(type);
    }
    if (dateType == Ids.NONE) {
      dateType = nextAttribute++;
      add(dateType, BuiltIns.IDENT, type.ident());
    }
    return dateType;
  }

  public void set(long e, int a, Object v) {
    if (!values(e, a).containsValue(v)) {
      List.copyOf(values(e, a).values()).forEach(old -> retract(e, a, old));
      add(e, a, v);
    }
  }

  public void add(long e, int a, Object v) {
    values(e, a).put(v, v);
    pending.add(new Datom(e, a, v, t() + 1, true));
  }

  void retract(long e, int a, Object v) {
    values(e, a).remove(v);
    pending.add(new Datom(e, a, v, t() + 1, false));
  }

  public void commit() {
    long t = t() + 1;
    add(Ids.transaction(t), BuiltIns.TX_INSTANT, Instants.ofMicros(instantMicros(t)));
    add(Ids.transaction(t), BuiltIns.TX_KEY, new UUID(t * 0x9E3779B97F4A7C15L, t).toString());
    frames.add(Frame.of(t, instantMicros(t), pending, Map.of(), 0));
    schema = schema.with(pending);
    datoms.addAll(pending);
    pending.clear();
  }

  private NavigableMap<Object, Object> values(long e, int a) {
    return held.computeIfAbsent(List.of(e, (long) a), _ -> new TreeMap<>(Values::compare));
  }

  /** Returns every datom of a read, whether or not it is net. */
  public List<Datom> answer(Runs.Read read, Schema asIndexed) {
    Scan scan = read.scan();
    return datoms.stream()
        .filter(datom -> datom.t() > read.afterT() && datom.t() <= read.upToT())
        .filter(scan::contains)
        .filter(datom ->
            switch (scan.index()) {
              case EAVT, AEVT -> true;
              case AVET -> scan.a() != Scan.ANY || asIndexed.attributeOf(datom.a()).indexed();
              case VAET -> asIndexed.attributeOf(datom.a()).isRef();
            })
        .sorted(scan.index().historyOrder())
        .toList();
  }
}

package dev.varve.datomic;

import dev.varve.api.Fact;
import dev.varve.model.Attribute;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.Schema;
import dev.varve.model.ValueType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;

/** Makes one transaction for the data as it stands. Many are meant to be refused. */
final class TxGenerator {
  private static final Keyword ID = Keyword.of("db/id");
  private static final Keyword ADD = Keyword.of("db/add");
  private static final Keyword RETRACT = Keyword.of("db/retract");

  private final Dice dice;
  private final View view;
  private final AtomicLong serials;
  private final List<Attribute> attributes;
  private final List<String> tempids = new ArrayList<>();
  private final List<Object> data = new ArrayList<>();
  private final Set<String> features = new TreeSet<>();

  /** Takes a counter of serials, which go down so that none is taken for an id. */
  TxGenerator(Dice dice, View view, AtomicLong serials) {
    this.dice = dice;
    this.view = view;
    this.serials = serials;
    attributes = view.attributes();
    for (int i = dice.below(4); i >= 0; i--) {
      operation();
    }
  }

  /** Returns the attributes that generated data may set freely. */
  static List<Attribute> ordinary(Schema schema) {
    return schema.attributes().stream()
        .filter(one -> one.ident().namespace().equals("item") && !one.ident().equals(Twins.SERIAL))
        .toList();
  }

  static boolean isPart(Attribute attribute) {
    return attribute.ident().name().startsWith(SchemaGenerator.PART);
  }

  List<Object> data() {
    return dice.shuffled(data);
  }

  Set<String> features() {
    return features;
  }

  private void operation() {
    Fact fact =
        dice.pick(
            view.facts(),
            one ->
                !one.a().equals(Twins.SERIAL) && view.attribute(one).tupleAttributes().isEmpty());
    Attribute attribute = settable();
    int roll = fact == null ? 0 : dice.below(100);
    if (roll < 30) {
      add("map", map(dice.percent(70) ? tempid() : null, true, 0));
    } else if (roll < 40) {
      add("map on an entity", map(view.name(fact.e(), dice), false, 0));
    } else if (roll < 45) {
      Fact key =
          dice.pick(
              view.facts(),
              one ->
                  view.attribute(one).uniqueness() == Attribute.Uniqueness.IDENTITY
                      && !View.holdsRefs(view.attribute(one)));
      Map<Object, Object> map = map(tempid(), false, 1);
      if (key != null) {
        map.put(key.a(), key.v());
      }
      add("upsert", map);
    } else if (roll < 63) {
      add(
          "add",
          List.of(
              ADD,
              dice.percent(90) ? view.name(fact.e(), dice) : tempid(),
              attribute.ident(),
              value(attribute)));
    } else if (roll < 66) {
      add("add what holds", List.of(ADD, view.name(fact.e(), dice), fact.a(), held(fact)));
    } else if (roll < 74) {
      add("retract", List.of(RETRACT, view.name(fact.e(), dice), fact.a(), held(fact)));
    } else if (roll < 76) {
      add(
          "retract any value",
          List.of(RETRACT, view.name(fact.e(), dice), attribute.ident(), value(attribute)));
    } else if (roll < 79) {
      add("retract attribute", List.of(RETRACT, view.name(fact.e(), dice), fact.a()));
    } else if (roll < 83 && fact.e() >= Ids.MEMBERS_PER_FAMILY) {
      add("retractEntity", List.of(Keyword.of("db/retractEntity"), view.name(fact.e(), dice)));
    } else if (roll < 90) {
      Attribute swapped = isPart(view.attribute(fact)) ? attribute : view.attribute(fact);
      Object old =
          swapped.ident().equals(fact.a()) && dice.percent(75)
              ? held(fact)
              : dice.percent(60) ? null : value(swapped);
      add(
          "cas",
          Arrays.asList(
              Keyword.of("db/cas"),
              view.name(fact.e(), dice),
              swapped.ident(),
              old,
              value(swapped)));
    } else if (roll < 94) {
      add(
          "fact about the transaction",
          List.of(ADD, "datomic.tx", Keyword.of("audit/note"), dice.value(ValueType.STRING)));
    } else if (roll < 96) {
      movePart();
    } else {
      add("malformed", malformed(view.name(fact.e(), dice), attribute));
    }
  }

  private void movePart() {
    Fact link = dice.pick(view.facts(), one -> isPart(view.attribute(one)));
    if (link != null && !features.contains("move a component")) {
      Keyword ident = view.varve().schema().ident(link.e());
      Object parent = ident == null ? (Object) link.e() : ident;
      add("move a component", List.of(RETRACT, parent, link.a(), link.v()));
      data.add(Map.of(link.a(), link.v(), Twins.SERIAL, serials.decrementAndGet()));
    }
  }

  private Object malformed(Object entity, Attribute attribute) {
    Attribute link = dice.pick(attributes, one -> one.isRef() && !isPart(one));
    return switch (dice.below(8)) {
      case 0 -> List.of(ADD, entity, Keyword.of("item/unknown"), 1L);
      case 1 ->
          List.of(
              ADD, entity, attribute.ident(), attribute.type() == ValueType.BOOLEAN ? 1L : true);
      case 2 -> Arrays.asList(ADD, entity, attribute.ident(), null);
      case 3 -> List.of(ADD, entity, link.ident(), "only a value");
      case 4 -> List.of(ADD, entity, link.ident(), Keyword.of("kind/unknown"));
      case 5 ->
          List.of(
              ADD, List.of(Keyword.of("item/key0"), "nobody"), attribute.ident(), value(attribute));
      case 6 -> List.of(ADD, List.of(Twins.SERIAL, -101L), attribute.ident(), value(attribute));
      default -> List.of(Keyword.of("db/unknown"), entity);
    };
  }

  private Map<Object, Object> map(Object id, boolean keyed, int depth) {
    Map<Object, Object> map = new LinkedHashMap<>();
    map.put(id == null ? Twins.SERIAL : ID, id == null ? serials.decrementAndGet() : id);
    for (int i = (keyed ? 4 : 1) + dice.below(5); i > 0; i--) {
      Attribute attribute = settable();
      if (keyed || !attribute.isUnique()) {
        map.put(
            attribute.ident(),
            attribute.many() ? dice.several(4, () -> value(attribute)) : value(attribute));
      }
    }
    if (keyed && dice.percent(60)) {
      map.put(Keyword.of("item/key0"), "k" + dice.below(150));
    }
    Attribute part = dice.pick(attributes, Attribute::component);
    if (part != null && depth < 2 && dice.percent(25)) {
      features.add("nested component");
      map.put(part.ident(), part.many() ? dice.several(2, () -> part(depth)) : part(depth));
    }
    Attribute link = dice.pick(attributes, one -> one.isRef() && !isPart(one));
    if (keyed && depth == 0 && dice.percent(10)) {
      features.add("nested entity");
      Object nested = map(dice.percent(60) ? tempid() : null, true, 2);
      map.put(link.ident(), link.many() ? List.of(nested) : nested);
    } else if (keyed && dice.percent(12)) {
      features.add("reverse key");
      map.put(PullGenerator.reverse(link), entity());
    }
    return map;
  }

  /**
   * Has no unique value, so it cannot turn out to be an old entity and give that a second parent.
   */
  private Object part(int depth) {
    return map(null, false, depth + 1);
  }

  private Attribute settable() {
    return dice.pick(attributes, one -> one.tupleAttributes().isEmpty() && !isPart(one));
  }

  private Object value(Attribute attribute) {
    if (attribute.type() != ValueType.TUPLE) {
      return attribute.isRef()
          ? entity()
          : attribute.isUnique() && attribute.type() == ValueType.LONG
              ? (Object) (long) dice.below(100)
              : dice.value(attribute.type());
    }
    List<ValueType> types =
        attribute.tupleTypes().size() > 1
            ? attribute.tupleTypes()
            : Collections.nCopies(2 + dice.below(2), attribute.tupleTypes().getFirst());
    features.add("tuple");
    return types.stream()
        .map(type -> dice.percent(10) ? null : type == ValueType.REF ? entity() : dice.value(type))
        .toList();
  }

  private Object held(Fact fact) {
    if (!View.holdsRefs(view.attribute(fact))) {
      return fact.v();
    }
    return fact.v() instanceof Long e
        ? view.name(e, dice)
        : Translator.each(
            (List<?>) fact.v(),
            slot ->
                slot instanceof Long e && e >= Ids.FIRST_USER_MEMBER ? view.name(e, dice) : slot);
  }

  private Object entity() {
    if (!tempids.isEmpty() && dice.percent(20)) {
      features.add("tempid as a value");
      return dice.pick(tempids);
    }
    return view.facts().isEmpty() || dice.percent(12)
        ? dice.pick(SchemaGenerator.KINDS)
        : view.name(dice.pick(view.facts()).e(), dice);
  }

  private String tempid() {
    tempids.add(!tempids.isEmpty() && dice.percent(5) ? dice.pick(tempids) : "t" + tempids.size());
    return tempids.getLast();
  }

  private void add(String feature, Object operation) {
    features.add(feature);
    data.add(operation);
  }
}

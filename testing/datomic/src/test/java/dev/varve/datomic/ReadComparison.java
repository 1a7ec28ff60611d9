package dev.varve.datomic;

import dev.varve.api.Entity;
import dev.varve.api.Fact;
import dev.varve.model.Attribute;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Keyword;
import dev.varve.model.text.Edn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.StreamSupport;

/** Compares the reads that are not queries: pull, entity, datoms and index ranges. */
record ReadComparison(Dice dice, Twins twins, View view, Report report, String origin) {
  void run() {
    datoms();
    range();
    if (!view.isHistory()) {
      pull();
      entity();
    }
  }

  private void pull() {
    long e = anyEntity();
    Set<String> features = new TreeSet<>();
    String pattern = new PullGenerator(dice, view, features).pattern();
    // Datomic knows that a recursion has come back to its start only if that was given as an id.
    Object name =
        features.stream().anyMatch(one -> one.endsWith("recursion")) && e >= Ids.MEMBERS_PER_FAMILY
            ? (Object) e
            : view.name(e, dice);
    Translator translator = twins.translator();
    Outcome datomic =
        Outcome.ofDatomic(() ->
            translator.toVarve(
                view.datomic()
                    .pull(
                        translator.read(pattern),
                        name instanceof Keyword
                            ? view.datomic().entid(translator.toDatomic(name))
                            : translator.toDatomic(name))));
    Outcome varve = Outcome.ofVarve(() -> view.varve().pull(pattern, name));
    if (!view.hasFacts(e) && datomic.answer() != null) {
      report.difference(Difference.NO_FACTS);
      datomic = new Outcome(null, null);
    }
    judge(
        "pull",
        pattern + " " + Edn.print(name),
        datomic.map(Answers::unordered),
        varve.map(Answers::unordered));
  }

  private void entity() {
    Object name = view.name(dice.pick(view.facts()).e(), dice);
    List<Keyword> keys = new ArrayList<>();
    for (Attribute attribute : view.attributes()) {
      keys.add(attribute.ident());
      if (attribute.isRef()) {
        keys.add(PullGenerator.reverse(attribute));
      }
    }
    Translator translator = twins.translator();
    Outcome datomic =
        Outcome.ofDatomic(() -> {
          datomic.Entity entity = view.datomic().entity(translator.toDatomic(name));
          Map<Object, Object> read =
              new HashMap<>(
                  Map.of(
                      "keys", new Answers.Bag(entity.keySet().stream().map(Keyword::of).toList())));
          keys.forEach(key -> read.put(key, shallow(entity.get(translator.toDatomic(key)), key)));
          return read;
        });
    Outcome varve =
        Outcome.ofVarve(() -> {
          Entity entity = view.varve().entity(name);
          Map<Object, Object> read =
              new HashMap<>(Map.of("keys", new Answers.Bag(entity.attributes())));
          keys.forEach(key -> read.put(key, shallow(entity.get(key), key)));
          return read;
        });
    judge("entity", Edn.print(name), datomic, varve);
  }

  /** Gives a neighbour as its id, and many values in no order. */
  private Object shallow(Object value, Keyword key) {
    Attribute attribute = view.varve().schema().attribute(key);
    if (value instanceof Collection<?> items && (attribute == null || attribute.many())) {
      return new Answers.Bag(Translator.each(items, this::shallow));
    }
    return shallow(value);
  }

  private Object shallow(Object value) {
    return value instanceof Entity ours
        ? (Object) ours.id()
        : twins
            .translator()
            .toVarve(value instanceof datomic.Entity theirs ? theirs.get(":db/id") : value);
  }

  private void datoms() {
    Fact fact = dice.pick(view.facts());
    Attribute attribute = view.attribute(fact);
    Object e = view.name(fact.e(), dice);
    Object v = attribute.isRef() ? view.name((Long) fact.v(), dice) : fact.v();
    Index index =
        dice.pick(
            List.of(
                Index.EAVT,
                Index.AEVT,
                attribute.indexed() ? Index.AVET : Index.EAVT,
                attribute.isRef() ? Index.VAET : Index.AEVT));
    List<Object> all =
        switch (index) {
          case EAVT -> List.of(e, fact.a(), v);
          case AEVT -> List.of(fact.a(), e, v);
          case AVET -> List.of(fact.a(), v, e);
          case VAET -> List.of(v, fact.a(), e);
        };
    List<Object> components =
        all.subList(
            0,
            !attribute.isRef() && View.holdsRefs(attribute)
                ? 1
                : dice.percent(3) && index != Index.AVET ? 0 : 1 + dice.below(3));
    Translator translator = twins.translator();
    Object order = translator.toDatomic(Keyword.of(index.name().toLowerCase(Locale.ROOT)));
    judge(
        "datoms",
        index + " " + Edn.print(components),
        Outcome.ofDatomic(() ->
            new Answers.Bag(
                twins.facts(
                    view.datomic(),
                    view.datomic()
                        .datoms(
                            order, Translator.each(components, translator::toDatomic).toArray())))),
        Outcome.ofVarve(
            () -> new Answers.Bag(compared(view.varve().datoms(index, components.toArray())))));
  }

  /** Compares the order of the values too. */
  private void range() {
    Attribute attribute =
        dice.pick(
            view.attributes(),
            one -> one.indexed() && SchemaGenerator.SCALARS.contains(one.type()));
    if (attribute == null) {
      return;
    }
    Object start = dice.percent(25) ? null : dice.value(attribute.type());
    Object end = dice.percent(50) ? null : dice.value(attribute.type());
    Translator translator = twins.translator();
    Function<List<Fact>, Object> shape =
        facts ->
            facts.isEmpty()
                ? null
                : List.of(facts.stream().map(Fact::v).toList(), new Answers.Bag(facts));
    judge(
        "index range",
        Answers.text(Arrays.asList(attribute.ident(), start, end)),
        Outcome.ofDatomic(() ->
            shape.apply(
                twins.facts(
                    view.datomic(),
                    view.datomic()
                        .indexRange(
                            translator.toDatomic(attribute.ident()),
                            translator.toDatomic(start),
                            translator.toDatomic(end))))),
        Outcome.ofVarve(
            () -> shape.apply(compared(view.varve().indexRange(attribute.ident(), start, end)))));
  }

  private long anyEntity() {
    Fact fact = dice.pick(view.holding());
    return view.attribute(fact).isRef() && dice.percent(50) ? (Long) fact.v() : fact.e();
  }

  private static List<Fact> compared(Iterable<Fact> facts) {
    return StreamSupport.stream(facts.spliterator(), false).filter(Twins::isCompared).toList();
  }

  private void judge(String kind, String request, Outcome datomic, Outcome varve) {
    report.count(kind, datomic.answer() != null && !datomic.toString().equals("[]"));
    report.judge(origin + " " + kind + " " + request + " " + view, datomic, varve);
  }
}

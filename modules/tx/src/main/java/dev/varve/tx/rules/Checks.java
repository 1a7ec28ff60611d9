package dev.varve.tx.rules;

import dev.varve.db.Db;
import dev.varve.model.Attribute;
import dev.varve.model.BuiltIns;
import dev.varve.model.ConflictException;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.Symbol;
import dev.varve.runtime.Unit;
import dev.varve.tx.AttributePredicate;
import dev.varve.tx.EntityPredicate;
import dev.varve.tx.Place;
import dev.varve.tx.functions.Calls;
import dev.varve.tx.functions.FunctionRunner;
import dev.varve.tx.functions.Isolation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Attribute predicates and entity specs. */
final class Checks {
  private Checks() {}

  /** Returns the predicates of each attribute that has any, and that some changes assert. */
  static Map<Integer, List<Symbol>> predicates(Reads reads, List<Change> changes) {
    Map<Integer, List<Symbol>> predicates = new HashMap<>();
    BitSet seen = new BitSet();
    for (Change change : changes) {
      if (change.added() && !seen.get(change.a())) {
        seen.set(change.a());
        for (Datom named : reads.predicates(change.a())) {
          predicates
              .computeIfAbsent(change.a(), unused -> new ArrayList<>())
              .add((Symbol) named.v());
        }
      }
    }
    return predicates;
  }

  /** Checks each newly asserted value, derived or not, against its attribute's predicates. */
  static void values(
      FunctionRunner minder,
      Reads reads,
      List<Change> changes,
      Map<Integer, List<Symbol>> predicates) {
    if (!predicates.isEmpty()) {
      minder.run(
          reads.reading,
          calls -> {
            Map<Symbol, Integer> passed = new HashMap<>();
            for (Change change : changes) {
              for (Symbol name : of(predicates, change)) {
                passed.computeIfAbsent(
                    name, unused -> passing(calls, name, change, predicates, changes));
                if (passed.merge(name, -1, Integer::sum) < 0) {
                  value(calls, name, change);
                }
              }
            }
            return Unit.UNIT;
          });
    }
  }

  private static List<Symbol> of(Map<Integer, List<Symbol>> predicates, Change change) {
    return change.added() ? predicates.getOrDefault(change.a(), List.of()) : List.of();
  }

  /** Counts a predicate's first values that are known to pass. The next is tested by itself. */
  private static int passing(
      Calls calls,
      Symbol name,
      Change first,
      Map<Integer, List<Symbol>> predicates,
      List<Change> changes) {
    if (!(calls.extensions().attributePredicate(name, first.place())
        instanceof Isolation.Batched batched)) {
      return 0;
    }
    List<Object> values =
        changes.stream()
            .filter(change -> of(predicates, change).contains(name))
            .map(Change::v)
            .toList();
    return calls.guarded(name.text(), first.place(), () -> batched.passing(values));
  }

  private static void value(Calls calls, Symbol name, Change change) {
    AttributePredicate predicate = calls.extensions().attributePredicate(name, change.place());
    if (!calls.guarded(name.text(), change.place(), () -> predicate.test(change.v()))) {
      throw change
          .place()
          .conflict(
              ConflictException.Reason.CHECK,
              change.describe() + " fails " + name,
              name,
              change.v());
    }
  }

  /** Goes a family at a time, since each has to be joined with the transaction to be read. */
  static void entities(Calls calls, Db after, List<Plan.Ensure> ensures, Resolver resolver) {
    Map<Long, List<Datom>> specs = new HashMap<>(Map.of(Ids.NONE, List.of()));
    for (Plan.Ensure ensure :
        ensures.stream()
            .sorted(Comparator.comparingLong(one -> Ids.family(resolver.id(one.entity()))))
            .toList()) {
      long spec = resolver.id(ensure.spec());
      List<Datom> rules = specs.computeIfAbsent(spec, id -> rulesOf(after, id));
      entity(calls, after, resolver.id(ensure.entity()), spec, rules, ensure.place());
    }
  }

  /** A spec's other facts may be hidden from the sender. */
  private static List<Datom> rulesOf(Db db, long spec) {
    List<Datom> rules = new ArrayList<>(db.facts(spec, BuiltIns.ENTITY_ATTRS));
    rules.addAll(db.facts(spec, BuiltIns.ENTITY_PREDS));
    return rules;
  }

  /** Checks an entity against a spec. Either may be {@link Ids#NONE}: a tempid with no facts. */
  private static void entity(
      Calls calls, Db after, long e, long spec, List<Datom> rules, Place place) {
    if (rules.stream()
        .noneMatch(
            rule -> rule.a() == BuiltIns.ENTITY_ATTRS || rule.a() == BuiltIns.ENTITY_PREDS)) {
      throw place.invalid("db/ensure needs an entity with db.entity/attrs or db.entity/preds");
    }
    if (e == Ids.NONE) {
      throw place.invalid("db/ensure is asked of a new entity that has no facts");
    }
    Object specName = Objects.requireNonNullElse(after.schema().ident(spec), "spec " + spec);
    for (Datom rule : rules) {
      if (rule.a() == BuiltIns.ENTITY_ATTRS) {
        Attribute required = after.schema().attribute((Keyword) rule.v());
        if (required == null || after.facts(e, required.id()).isEmpty()) {
          throw failed(place, "lacks", rule.v(), specName);
        }
      } else if (rule.a() == BuiltIns.ENTITY_PREDS) {
        EntityPredicate predicate = calls.extensions().entityPredicate((Symbol) rule.v(), place);
        if (!calls.guarded(
            predicate.name(), place, () -> predicate.test(calls.watched(after), e))) {
          throw failed(place, "fails", rule.v(), specName);
        }
      }
    }
  }

  private static ConflictException failed(Place place, String how, Object rule, Object spec) {
    return place.conflict(
        ConflictException.Reason.CHECK,
        "the entity " + how + " " + rule + ", which " + spec + " requires",
        rule,
        null);
  }
}

package dev.varve.tx.rules;

import dev.varve.db.Db;
import dev.varve.model.Attribute;
import dev.varve.model.BuiltIns;
import dev.varve.model.ConflictException;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.Symbol;
import dev.varve.model.VarveException;
import dev.varve.runtime.Unit;
import dev.varve.tx.AttributePredicate;
import dev.varve.tx.EntityPredicate;
import dev.varve.tx.Place;
import dev.varve.tx.Verdicts;
import dev.varve.tx.functions.Calls;
import dev.varve.tx.functions.FunctionRunner;
import dev.varve.tx.functions.Isolation;
import dev.varve.tx.reads.Reading;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Attribute predicates and entity specs. */
final class Checks {
  private record Test(Symbol predicate, Change change) {}

  private Checks() {}

  /** Returns the predicates of each attribute that has any, and that some changes assert. */
  private static Map<Integer, List<Symbol>> predicates(Reads reads, List<Change> changes) {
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
  static void values(FunctionRunner minder, Reads reads, Plan plan, List<Change> changes) {
    Map<Integer, List<Symbol>> predicates = predicates(reads, changes);
    if (predicates.isEmpty()) {
      return;
    }
    Checked checked = plan.checked();
    List<Test> tests = new ArrayList<>();
    VarveException known = null;
    try {
      for (Change change : changes) {
        for (Symbol name : of(predicates, change)) {
          if (!checked.hasPassed(name, change)) {
            tests.add(new Test(name, change));
          }
        }
      }
    } catch (VarveException e) {
      known = e;
    }
    if (!tests.isEmpty()) {
      giveUpIfHurried(reads, checked.valuesAreSlow);
      long startNs = minder.nowNs();
      try {
        minder.run(reads.reading, calls -> test(calls, tests, checked));
      } finally {
        checked.valuesAreSlow = plan.wasSlow(minder.nowNs() - startNs);
      }
    }
    if (known != null) {
      throw known;
    }
  }

  private static void giveUpIfHurried(Reads reads, boolean isSlow) {
    if (isSlow && reads.reading != null && reads.reading.isHurried()) {
      throw reads.reading.giveUp();
    }
  }

  private static List<Symbol> of(Map<Integer, List<Symbol>> predicates, Change change) {
    return change.added() ? predicates.getOrDefault(change.a(), List.of()) : List.of();
  }

  private static Unit test(Calls calls, List<Test> tests, Checked checked) {
    Map<Symbol, Integer> passed = new HashMap<>();
    for (Test test : tests) {
      passed.computeIfAbsent(test.predicate, unused -> passing(calls, test, tests));
      try {
        if (passed.merge(test.predicate, -1, Integer::sum) < 0) {
          value(calls, test.predicate, test.change);
        }
      } catch (VarveException e) {
        checked.fail(test.predicate, test.change, e);
        throw e;
      }
      checked.pass(test.predicate, test.change);
    }
    return Unit.UNIT;
  }

  /** Counts a predicate's first values that are known to pass. The next is tested by itself. */
  private static int passing(Calls calls, Test first, List<Test> tests) {
    Place place = first.change.place();
    List<Object> values =
        tests.stream()
            .filter(test -> test.predicate.equals(first.predicate))
            .map(test -> test.change.v())
            .toList();
    return values.size() > 1
            && calls.extensions().attributePredicate(first.predicate, place)
                instanceof Isolation.Batched batched
        ? calls.guarded(first.predicate.text(), place, () -> batched.passing(values))
        : 0;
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

  /**
   * Checks a plan's entities against their specs. These see the transaction's new numbers, so only
   * a slow run's verdict is used again.
   */
  static void specs(
      FunctionRunner minder,
      Reads reads,
      Plan plan,
      Resolver resolver,
      List<Change> changes,
      Frame frame) {
    Checked checked = plan.checked();
    Checked.Specs known = checked.slowSpecs;
    Reading reading = reads.reading;
    if (known != null
        && reading != null
        && known.shown().equals(Checked.shown(reads, plan, resolver, changes))
        && reading.includes(known.read())) {
      if (known.refusal() != null) {
        throw known.refusal();
      }
      return;
    }
    giveUpIfHurried(reads, known != null);
    Db after = reads.guard.seenAfter(frame);
    long startNs = minder.nowNs();
    VarveException refusal = null;
    boolean hasVerdict = false;
    try {
      minder.run(
          reading,
          calls -> {
            try {
              entities(calls, after, plan.ensures, resolver);
            } finally {
              if (reading != null && !calls.isRepeatable()) {
                reading.markUnrepeatable();
              }
            }
            return Unit.UNIT;
          });
      hasVerdict = true;
    } catch (VarveException e) {
      refusal = e;
      hasVerdict = Verdicts.isVerdict(e);
      throw e;
    } finally {
      boolean isSlow = plan.wasSlow(minder.nowNs() - startNs);
      checked.slowSpecs =
          !isSlow || reading == null
              ? null
              : new Checked.Specs(
                  hasVerdict && !reading.hasGivenUp()
                      ? Checked.shown(reads, plan, resolver, changes)
                      : List.of(),
                  reading,
                  refusal);
    }
  }

  /** Goes a family at a time, since each has to be joined with the transaction to be read. */
  private static void entities(
      Calls calls, Db after, List<Plan.Ensure> ensures, Resolver resolver) {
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

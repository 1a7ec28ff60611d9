package dev.varve.tx.rules;

import dev.varve.db.Db;
import dev.varve.model.Attribute;
import dev.varve.model.ConflictException;
import dev.varve.model.ConstraintKind;
import dev.varve.model.Keyword;
import dev.varve.model.Schema;
import dev.varve.model.VarveException;
import dev.varve.tx.Declared;
import dev.varve.tx.Declared.Rule;
import dev.varve.tx.Place;
import dev.varve.tx.Verdicts;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The rules that a change of the schema leaves in force, and those that it brings, which older
 * facts must keep too.
 *
 * <p>A composite that becomes unique brings some for that moment: each source requires it.
 * Uniqueness is checked among the composite's own facts, and would pass over any other entity.
 */
final class Declarations {
  private final Reads reads;
  private final Plan plan;
  private final Schema schema;
  private final List<Change> changes;
  private final List<Rule> inForce;
  private final Map<Rule, Place> declared = new LinkedHashMap<>();
  private final Map<Rule, Place> ofComposites = new LinkedHashMap<>();

  /** Takes the schema after some changes, which have passed its rules. */
  Declarations(Reads reads, Plan plan, Schema schema, SchemaRules passed, List<Change> changes) {
    this.reads = reads;
    this.plan = plan;
    this.schema = schema;
    this.changes = changes;
    this.inForce = new ArrayList<>(reads.declared().rules);
    for (Change change : changes) {
      ConstraintKind kind = change.constraintKind();
      if (kind != null && change.added()) {
        declared.put(rule(change, kind), change.place());
      } else if (kind != null) {
        inForce.remove(rule(change, kind));
      }
    }
    inForce.addAll(declared.keySet());
    for (Map.Entry<Long, Place> unique : passed.madeUnique().entrySet()) {
      int a = unique.getKey().intValue();
      for (int source : schema.attributeOf(a).tupleAttributes()) {
        ofComposites.put(new Rule(ConstraintKind.REQUIRES, source, a), unique.getValue());
      }
    }
    // An attribute that is only now defined has no facts.
    for (Map<Rule, Place> rules : List.of(declared, ofComposites)) {
      rules.keySet().removeIf(rule -> reads.db.schema().attribute(rule.a()) == null);
    }
  }

  private Rule rule(Change change, ConstraintKind kind) {
    return rule(schema, change.e(), kind, change.v(), change.place());
  }

  /** Reads a declaration, or throws the invalid error that says where and why it cannot be. */
  static Rule rule(Schema schema, long e, ConstraintKind kind, Object v, Place place) {
    try {
      return Rule.of(schema, e, kind, v);
    } catch (VarveException unfit) {
      throw place.locate(unfit);
    }
  }

  /** Reads the new rules' attributes whole, ahead of the serial stage. */
  void survey(Db db) {
    for (Map<Rule, Place> rules : List.of(declared, ofComposites)) {
      rules.keySet().forEach(rule -> Breaches.survey(db, rule, changes, plan.surveys));
    }
  }

  /** Returns false, with no verdict, if it lacks a survey that must be ahead. */
  boolean check(Resolver resolver) {
    for (Rule rule : declared.keySet()) {
      for (int a : List.of(rule.a(), rule.needed())) {
        Attribute tested = reads.db.schema().attribute(a);
        if (tested != null) {
          reads.guard.checkConstraint(tested);
        }
      }
    }
    return check(inForce, declared, resolver);
  }

  private boolean check(List<Rule> rules, Map<Rule, Place> fresh, Resolver resolver) {
    DeclaredChecks checks = new DeclaredChecks(reads, plan, schema, new Declared(rules), changes);
    checks.check(resolver);
    return fresh.entrySet().stream()
        .allMatch(one -> checks.checkOlder(one.getKey(), one.getValue()));
  }

  /** As {@link #check(Resolver)}. Its refusal quotes no fact, so that any admin may hear it. */
  boolean checkComposites(Resolver resolver) {
    for (Map.Entry<Rule, Place> one : ofComposites.entrySet()) {
      try {
        if (!check(List.of(one.getKey()), Map.ofEntries(one), resolver)) {
          return false;
        }
      } catch (VarveException e) {
        throw Verdicts.isVerdict(e) ? unfilled(one.getKey().needed(), one.getValue()) : e;
      }
    }
    return true;
  }

  private ConflictException unfilled(int composite, Place place) {
    Keyword ident = schema.attributeOf(composite).ident();
    boolean isNew = reads.db.schema().attribute(composite) == null;
    return place.conflict(
        ConflictException.Reason.UNIQUE,
        "%s cannot be unique while older entities lack it: %srun \"varve fill %s\", and then add db/unique"
            .formatted(ident, isNew ? "define it without db/unique, " : "", ident.text()),
        null,
        null);
  }
}

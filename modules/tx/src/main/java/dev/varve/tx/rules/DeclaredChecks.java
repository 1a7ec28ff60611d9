package dev.varve.tx.rules;

import dev.varve.db.Db;
import dev.varve.model.Attribute;
import dev.varve.model.Coercion;
import dev.varve.model.ConflictException;
import dev.varve.model.ConstraintKind;
import dev.varve.model.Datom;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import dev.varve.model.Values;
import dev.varve.tx.Declared;
import dev.varve.tx.Declared.Rule;
import dev.varve.tx.Place;
import dev.varve.tx.rules.Reads.Field;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Holds one transaction to declared constraints.
 *
 * <p>A rule is kept or broken entity by entity. That is the entity with the value, or for {@code
 * targetHas} the one that is referred to. A rule that held before can be broken only at the few
 * entities that {@link #suspects} finds in the changes. A new rule can also be broken where a
 * {@link Breaches survey} found it so, and at the suspects of each transaction since.
 */
final class DeclaredChecks {
  /** An entity at which a change may break a rule. */
  private record Suspect(Rule rule, long e, Change cause) {}

  /** What a transaction does to one attribute of one entity. */
  private static final class Edit {
    @Nullable Change addition;
    final Set<Object> retracted = new TreeSet<>(Values::compare);
  }

  private static final Edit NO_EDIT = new Edit();

  private final Reads reads;
  private final Plan plan;
  private final Schema schema;
  private final Declared declared;
  private final List<Change> changes;
  private final Map<Field, Edit> edits;

  /** The fields that are known to keep a value which the sender sees. */
  private final Set<Field> filled = new HashSet<>();

  /** Takes the schema and the constraints after some changes. */
  DeclaredChecks(Reads reads, Plan plan, Schema schema, Declared declared, List<Change> changes) {
    this.reads = reads;
    this.plan = plan;
    this.schema = schema;
    this.declared = declared;
    this.changes = changes;
    this.edits = edits(declared::relates, changes);
  }

  /** Checks the changes themselves. */
  void check(Resolver resolver) {
    for (Ref ref : plan.refs) {
      // Most targets are named by the very attribute that they need, and so are not read.
      if (ref instanceof Ref.Lookup lookup) {
        Field field = new Field(resolver.id(ref), lookup.attribute().id());
        if (declared.relates(field.a()) && !edits.containsKey(field)) {
          filled.add(field);
        }
      }
    }
    for (Suspect suspect : suspects(declared, changes, edits)) {
      Rule rule = suspect.rule();
      Change cause = suspect.cause();
      boolean isNew = cause.added() && (isOfTarget(rule) ? cause.newValue() : cause.newEntity());
      if (isNew || !rule.kind().namesAttributes()) {
        throw conflict(rule, cause.e(), cause.v(), cause.place());
      }
      check(rule, suspect.e(), cause.added() ? cause : null, cause.place());
    }
  }

  /**
   * Checks the older facts against a rule that the transaction declares.
   *
   * @return false, with no verdict, if {@link Surveys#mustBeAhead} and no survey serves
   */
  boolean checkOlder(Rule rule, Place place) {
    edits.putAll(edits(a -> a == rule.a(), changes));
    Breaches found = plan.surveys.breaches.get(rule);
    if (found != null && found.t() <= reads.db.t()) {
      found.entities().forEach(e -> check(rule, e, null, place));
      if (found.isWhole()) {
        checkSince(rule, found.t(), place);
        return true;
      }
    }
    if (plan.surveys.mustBeAhead) {
      return false;
    }
    Breaches.survey(reads.unnoted(), rule, changes, plan.surveys);
    return checkOlder(rule, place);
  }

  private void checkSince(Rule rule, long t, Place place) {
    Db db = reads.db;
    Map<Long, List<Change>> byT = new TreeMap<>();
    for (int a : List.of(rule.a(), rule.needed())) {
      Attribute attribute = db.schema().attribute(a);
      if (attribute != null) {
        for (Iterator<Datom> since = db.history(Scan.attribute(a), t); since.hasNext(); ) {
          Datom fact = since.next();
          byT.computeIfAbsent(fact.t(), unused -> new ArrayList<>())
              .add(
                  new Change(
                      fact.e(), attribute, fact.v(), fact.added(), false, false, false, place));
        }
      }
    }
    Declared alone = new Declared(List.of(rule));
    for (List<Change> earlier : byT.values()) {
      for (Suspect suspect : suspects(alone, earlier, edits(alone::relates, earlier))) {
        check(rule, suspect.e(), null, place);
      }
    }
  }

  private static Map<Field, Edit> edits(IntPredicate attributes, List<Change> changes) {
    Map<Field, Edit> edits = new HashMap<>();
    for (Change change : changes) {
      if (attributes.test(change.a())) {
        Edit edit = edits.computeIfAbsent(new Field(change.e(), change.a()), unused -> new Edit());
        if (change.added()) {
          edit.addition = change;
        } else {
          edit.retracted.add(change.v());
        }
      }
    }
    return edits;
  }

  /** Returns where one transaction may break rules that held before it. It reads nothing. */
  private static List<Suspect> suspects(
      Declared declared, List<Change> changes, Map<Field, Edit> edits) {
    List<Suspect> suspects = new ArrayList<>(0);
    Set<Field> losing = new HashSet<>();
    for (Change change : changes) {
      boolean isFirstLoss =
          !change.added()
              && declared.relates(change.a())
              && losing.add(new Field(change.e(), change.a()));
      for (Rule rule : declared.concerning(change.a())) {
        boolean brings = change.added() && change.a() == rule.a() && !rule.allows(change.v());
        if (brings && rule.kind() == ConstraintKind.REQUIRES) {
          // An entity that had the attribute had what that requires.
          brings = edit(edits, change.e(), rule.a()).retracted.isEmpty();
        }
        if (brings || (isFirstLoss && change.a() == rule.needed())) {
          long e = brings && isOfTarget(rule) ? (Long) change.v() : change.e();
          if (edit(edits, e, rule.needed()).addition == null) {
            suspects.add(new Suspect(rule, e, change));
          }
        }
      }
    }
    return suspects;
  }

  private static Edit edit(Map<Field, Edit> edits, long e, int a) {
    return edits.getOrDefault(new Field(e, a), NO_EDIT);
  }

  static boolean isOfTarget(Rule rule) {
    return rule.kind() == ConstraintKind.TARGET_HAS;
  }

  /**
   * Checks a rule at an entity that exists, in the state after the transaction.
   *
   * @param brought a fact that the transaction adds, and that needs something of the entity
   */
  private void check(Rule rule, long e, @Nullable Change brought, Place place) {
    boolean isHidden = false;
    if (rule.kind().namesAttributes()) {
      Field needed = new Field(e, rule.needed());
      if (filled.contains(needed) || edit(edits, e, rule.needed()).addition != null) {
        return;
      }
      for (Datom fact : facts(e, rule.needed())) {
        if (stays(fact) && reads.guard.shows(fact)) {
          filled.add(needed);
          return;
        }
        isHidden |= stays(fact);
      }
      isHidden |= !reads.guard.reads(e, rule.needed());
    }
    Change added =
        rule.kind() == ConstraintKind.REQUIRES ? edit(edits, e, rule.a()).addition : brought;
    if (added != null) {
      throw isHidden ? hidden(rule, place) : conflict(rule, added.e(), added.v(), place);
    }
    boolean isBroken = false;
    plan.readsRefs |= isOfTarget(rule);
    Iterator<Datom> older =
        isOfTarget(rule) && reads.db.schema().attribute(rule.a()) != null
            ? reads.db.scan(Scan.refsTo(e, rule.a()))
            : facts(e, rule.a()).iterator();
    while (older.hasNext()) {
      Datom fact = older.next();
      if (stays(fact) && !rule.allows(fact.v())) {
        if (!isHidden && reads.guard.shows(fact)) {
          throw conflict(rule, fact.e(), fact.v(), place);
        }
        isBroken = true;
      }
    }
    if (isBroken) {
      throw hidden(rule, place);
    }
  }

  private List<Datom> facts(long e, int a) {
    if (reads.db.schema().attribute(a) == null) {
      return List.of();
    }
    List<Datom> noted = reads.facts(e, a);
    // Those may lack the t by which a withheld value is told.
    return reads.guard.mayWithhold(e) ? reads.db.facts(e, a) : noted;
  }

  private boolean stays(Datom fact) {
    return !edit(edits, fact.e(), fact.a()).retracted.contains(fact.v());
  }

  private RuntimeException hidden(Rule rule, Place place) {
    return WriteGuard.forbidden(
        place,
        "see whether this keeps the %s of %s".formatted(rule.kind().ident, schema.ident(rule.a())));
  }

  private ConflictException conflict(Rule rule, long e, Object v, Place place) {
    String how =
        switch (rule.kind()) {
          case MIN -> "it is below " + rule.operand();
          case MAX -> "it is above " + rule.operand();
          case ONE_OF -> "it is not in the list";
          case REQUIRES -> "the entity would lack " + schema.ident(rule.needed());
          case TARGET_HAS -> "its target would lack " + schema.ident(rule.needed());
        };
    return place.conflict(
        ConflictException.Reason.CHECK,
        "%s %s of entity %s breaks %s: %s"
            .formatted(schema.ident(rule.a()), Coercion.describe(v), e, rule.kind().ident, how),
        rule.kind().ident,
        v);
  }
}

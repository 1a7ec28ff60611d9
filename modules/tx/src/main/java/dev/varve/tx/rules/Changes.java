package dev.varve.tx.rules;

import dev.varve.db.Db;
import dev.varve.model.Attribute;
import dev.varve.model.BuiltIns;
import dev.varve.model.Coercion;
import dev.varve.model.ConflictException;
import dev.varve.model.ConstraintKind;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.Values;
import dev.varve.tx.Declared.Rule;
import dev.varve.tx.Limits;
import dev.varve.tx.Place;
import dev.varve.tx.UniqueValue;
import dev.varve.tx.functions.FunctionRunner;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Works out the net facts of a plan: it checks swaps, expands retractions, refuses contradictions,
 * drops what is redundant, retracts replaced values, derives composites and checks uniqueness.
 */
final class Changes {
  private static final Comparator<Change> VALUE_ORDER = (x, y) -> Values.compare(x.v(), y.v());

  private final Db db;
  private final Reads reads;
  private final Plan plan;
  private final Resolver resolver;
  private final Allocator allocator;
  private final List<Change> asked;
  private final List<Change> net;
  private final Retractions retractions;
  private final Limits.Tally tally = new Limits.Tally();
  private int counted;

  private Changes(Reads reads, Plan plan, Resolver resolver) {
    this.db = reads.db;
    this.reads = reads;
    this.plan = plan;
    this.resolver = resolver;
    this.allocator = new Allocator(reads, plan, resolver);
    this.asked = new ArrayList<>(plan.size());
    this.net = new ArrayList<>(plan.size() + 8);
    this.retractions = new Retractions(reads, asked);
  }

  /** Allocates the new entities, and returns the changes by entity. */
  static List<Change> of(
      Reads reads, Plan plan, Resolver resolver, Composites composites, FunctionRunner minder) {
    Changes changes = new Changes(reads, plan, resolver);
    reads.guard.checkFields(
        plan, entity -> changes.existed(entity) ? resolver.id(entity) : Ids.NONE);
    plan.expects.forEach(changes::compare);
    UnchangedChecks.check(reads, plan, resolver, changes::existed);
    changes.expand(minder);
    changes.reduce(composites);
    changes.retractions.checkNothingIsLeft(changes.net);
    changes.checkUniqueness();
    if (plan.rows != null) {
      plan.rows.checkEmptied(plan, resolver);
      plan.rows.checkParents(reads, plan, resolver, changes.net, changes::existed);
    }
    if (plan.viewer == null || plan.viewer.admin()) {
      PolicyOperations.check(reads, plan, changes.net);
    }
    return changes.net;
  }

  private boolean existed(Ref entity) {
    return resolver.id(entity) != Ids.NONE
        && !(entity instanceof Ref.Tx)
        && !allocator.isNew(entity);
  }

  private List<Datom> held(Ref entity, Attribute attribute) {
    return existed(entity) ? reads.facts(resolver.id(entity), attribute.id()) : List.of();
  }

  /**
   * Returns the values that a retraction or a swap means. A constraint or a spec is stored in the
   * words of whoever declared it, and with the names of that time, so it is found by what it asks
   * for.
   */
  private List<Object> meant(Ref entity, Attribute attribute, Object given, Place place) {
    ConstraintKind kind = ConstraintKind.named(attribute.ident());
    Predicate<Object> isMeant;
    if (kind != null) {
      Function<Object, Rule> rule =
          v -> Declarations.rule(db.schema(), resolver.id(entity), kind, v, place);
      isMeant = v -> rule.apply(v).asksAs(rule.apply(given));
    } else if (attribute.id() == BuiltIns.ENTITY_ATTRS) {
      Attribute required = db.schema().attribute((Keyword) given);
      if (required == null || isFormerNameHeld(entity, attribute, required, given)) {
        return List.of(given);
      }
      isMeant =
          v ->
              required.equals(db.schema().attribute((Keyword) v))
                  && (v.equals(given) || !isAsserted(entity, attribute, v));
    } else {
      return List.of(given);
    }
    List<Object> alike = held(entity, attribute).stream().map(Datom::v).filter(isMeant).toList();
    return alike.isEmpty() ? List.of(given) : alike;
  }

  /** Retracting such a name only tidies a spec that also lists the attribute by another. */
  private boolean isFormerNameHeld(Ref spec, Attribute list, Attribute required, Object name) {
    return !required.ident().equals(name)
        && held(spec, list).stream().anyMatch(fact -> fact.v().equals(name));
  }

  private boolean isAsserted(Ref entity, Attribute attribute, Object v) {
    long e = resolver.id(entity);
    return asked.stream()
        .anyMatch(
            one -> one.added() && one.e() == e && one.a() == attribute.id() && one.v().equals(v));
  }

  private void compare(Plan.Expect swap) {
    List<Datom> held = held(swap.entity(), swap.attribute());
    Object actual = held.isEmpty() ? null : held.getFirst().v();
    Object expected = swap.value() == null ? null : resolver.value(swap.value());
    if (expected != null) {
      expected = meant(swap.entity(), swap.attribute(), expected, swap.place()).getFirst();
    }
    if (Values.compare(expected, actual) != 0) {
      throw swap.place()
          .conflict(
              ConflictException.Reason.CAS,
              "%s of entity %s is %s, not %s"
                  .formatted(
                      swap.attribute().ident(),
                      resolver.id(swap.entity()),
                      actual == null ? "absent" : Coercion.describe(actual),
                      expected == null ? "absent" : Coercion.describe(expected)),
              expected,
              actual);
    }
  }

  private void expand(FunctionRunner minder) {
    long own = Ids.transaction(db.t() + 1);
    for (Plan.Assert add : plan.asserts) {
      int root = resolver.root(add.slot());
      long e = resolver.idOfRoot(root);
      Object v = add.plain() ? add.value() : resolver.value(add.value());
      boolean isNew = allocator.isNewRoot(root) || e == own;
      boolean newValue = add.value() instanceof Ref.Temp temp && allocator.isNew(temp);
      asked.add(
          new Change(e, add.attribute(), v, true, isNew, newValue, add.upserts(), add.place()));
    }
    for (Plan.Retract retract : plan.retracts) {
      long e = resolver.id(retract.entity());
      Attribute attribute = retract.attribute();
      if (!attribute.tupleAttributes().isEmpty()) {
        throw retract.place().invalid(attribute.ident() + " is derived: retract its sources");
      } else if (retract.value() == null) {
        if (existed(retract.entity())) {
          retractions.field(e, attribute, retract.place());
        }
      } else if (e != Ids.NONE) {
        boolean isNew = !existed(retract.entity());
        Object given = resolver.value(retract.value());
        for (Object v : meant(retract.entity(), attribute, given, retract.place())) {
          asked.add(new Change(e, attribute, v, false, isNew, false, false, retract.place()));
        }
      }
    }
    for (Plan.RetractEntity retract : plan.retractEntities) {
      if (!existed(retract.entity())) {
        throw retract
            .place()
            .invalid(
                retract.entity() instanceof Ref.Tx
                    ? "a transaction cannot be retracted"
                    : "db/retractEntity is asked of an entity that this transaction creates. An id is written as a number");
      }
    }
    if (!plan.retractEntities.isEmpty()) {
      retractions.entities(plan, resolver, minder);
    }
  }

  private void reduce(Composites composites) {
    asked.sort(Change.FIELD_ORDER);
    for (int start = 0, end = 0; start < asked.size(); start = end) {
      int netStart = net.size();
      long e = asked.get(start).e();
      while (end < asked.size() && asked.get(end).e() == e) {
        Change first = asked.get(end);
        int from = end++;
        while (end < asked.size() && Change.FIELD_ORDER.compare(first, asked.get(end)) == 0) {
          end++;
        }
        if (!first.attribute().tupleAttributes().isEmpty()) {
          continue;
        }
        if (end - from == 1 && first.newEntity() && first.added()) {
          net.add(first);
        } else {
          reduceField(asked.subList(from, end));
          count();
        }
      }
      if (!composites.isEmpty()) {
        List<Change> derived =
            composites.derive(reads, asked.subList(start, end), net.subList(netStart, net.size()));
        reads.guard.derived(derived);
        net.addAll(derived);
      }
      count();
    }
  }

  /** Counts the net changes that are new since the last call. */
  private void count() {
    while (counted < net.size()) {
      Change change = net.get(counted++);
      tally.add(change.v());
      if (!change.added()) {
        reads.retracting(change.v());
      }
    }
  }

  /** Reduces what is asked of one attribute of one entity. */
  private void reduceField(List<Change> field) {
    field.sort(VALUE_ORDER);
    Change first = field.getFirst();
    boolean single = !first.attribute().many();
    boolean onlyAddsNew = !single;
    for (Change change : field) {
      onlyAddsNew &= change.newValue();
    }
    List<Datom> held = first.newEntity() || onlyAddsNew ? List.of() : held(field);
    Change previous = null;
    Change asserted = null;
    boolean retracted = false;
    for (Change change : field) {
      if (previous != null && VALUE_ORDER.compare(previous, change) == 0) {
        if (previous.added() != change.added()) {
          throw previous.contradiction(change, " is both asserted and retracted");
        }
        continue;
      }
      previous = change;
      Datom probe = new Datom(change.e(), change.a(), change.v(), 0, true);
      int found = Collections.binarySearch(held, probe, (x, y) -> Values.compare(x.v(), y.v()));
      if (change.added()) {
        if (single && asserted != null) {
          throw asserted.contradiction(change, " is a second value for a single-valued attribute");
        }
        asserted = change;
        if (found < 0) {
          net.add(change);
        }
      } else if (found >= 0) {
        retracted = true;
        net.add(
            Change.retraction(change.e(), change.attribute(), held.get(found).v(), change.place()));
      }
    }
    if (single) {
      checkOneReader(field);
    }
    if (single && asserted != null && !retracted && !held.isEmpty()) {
      Object old = held.getFirst().v();
      if (Values.compare(old, asserted.v()) != 0) {
        net.add(Change.retraction(first.e(), first.attribute(), old, asserted.place()));
      }
    }
  }

  /** Returns, by value, what a field holds. Of a list, that may be only the values asked about. */
  private List<Datom> held(List<Change> field) {
    Change first = field.getFirst();
    boolean allReached = true;
    for (Change change : field) {
      allReached &= change.cause() != Change.Cause.NAMED;
    }
    if (allReached) {
      // The retraction of an entity has just read them.
      return field.stream().map(one -> new Datom(one.e(), one.a(), one.v(), 0, true)).toList();
    }
    List<Datom> whole = retractions.ofField(first.e(), first.a());
    if (whole != null) {
      return whole;
    }
    return first.attribute().many()
        ? reads.among(first.e(), first.a(), field)
        : reads.facts(first.e(), first.a());
  }

  /** An upsert's identity only names its entity. */
  private static void checkOneReader(List<Change> field) {
    List<Change> firstOfCauses = new ArrayList<>(0);
    for (Change change : field) {
      if (change.place().isRead() && !change.unheld()) {
        boolean isFirst = true;
        for (Change first : firstOfCauses) {
          first.checkSameReader(change);
          isFirst &= first.cause() != change.cause();
        }
        if (isFirst) {
          firstOfCauses.add(change);
        }
      }
    }
  }

  /** Judges the state after, so a value may move from one entity to another. */
  private void checkUniqueness() {
    List<Change> taken = new ArrayList<>();
    Set<UniqueValue> released = new HashSet<>();
    boolean allUnheld = true;
    for (Change change : net) {
      if (change.attribute().isUnique()) {
        if (change.added()) {
          taken.add(change);
          allUnheld &= change.unheld();
        } else {
          released.add(new UniqueValue(change.a(), change.v()));
        }
      }
    }
    if (allUnheld) {
      return; // Upsert has merged the tempids that share a value, and looked each value up.
    }
    taken.stream()
        .filter(change -> !change.unheld())
        .forEach(change -> reads.expect(change.a(), change.v()));
    reads.sweep();
    Map<UniqueValue, Long> takers = HashMap.newHashMap(taken.size());
    for (Change change : taken) {
      UniqueValue value = new UniqueValue(change.a(), change.v());
      Long rival = takers.put(value, change.e());
      long holder =
          rival != null
              ? rival
              : change.unheld() || released.contains(value)
                  ? Ids.NONE
                  : reads.holder(value, change.v());
      if (rival == null) {
        reads.guard.requireVisibleHolder(change.attribute(), change.v(), holder, change.place());
      }
      if (holder != Ids.NONE) {
        throw change
            .place()
            .conflict(
                ConflictException.Reason.UNIQUE,
                change.describe()
                    + " is unique, and "
                    + (rival == null
                        ? "entity " + holder + " has it"
                        : "this transaction gives it to two entities"),
                change.v(),
                holder);
      }
    }
  }
}

package dev.varve.tx.rules;

import dev.varve.db.Db;
import dev.varve.db.changes.HistoryQuery;
import dev.varve.db.rights.RightsSchema;
import dev.varve.db.rights.RuleChecks;
import dev.varve.db.rights.Withheld;
import dev.varve.model.Attribute;
import dev.varve.model.BuiltIns;
import dev.varve.model.Coercion;
import dev.varve.model.Datom;
import dev.varve.model.ErrorCode;
import dev.varve.model.Ids;
import dev.varve.model.Values;
import dev.varve.model.VarveException;
import dev.varve.tx.Limits;
import dev.varve.tx.Place;
import dev.varve.tx.protocol.EncodedRequest;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Expands the operations that change a policy into facts, which data cannot spell out itself. */
final class PolicyOperations {
  static final String ENABLE = "db/enableRights";
  static final String SET = "db/setPolicy";
  static final String WITHHOLD = "db/withhold";
  static final String RELEASE = "db/release";

  private final Db db;
  private final Plan plan;
  private final ValueReader reader;
  private final Place place;

  PolicyOperations(Db db, Plan plan, ValueReader reader, Place place) {
    this.db = db;
    this.plan = plan;
    this.reader = reader;
    this.place = place;
    plan.changesPolicy = true;
    // Their errors tell of facts that may be hidden, so this comes first.
    if (plan.viewer != null && !plan.viewer.admin()) {
      throw place.locate(needsAdmin());
    }
  }

  static VarveException needsAdmin() {
    return new VarveException(
        ErrorCode.FORBIDDEN,
        "changing the policy, or what is withheld, needs the admin role, which this caller does not have");
  }

  /** Refuses an admin's net changes if they would undo what the policy says, or overfill it. */
  static void check(Reads reads, Plan plan, List<Change> changes) {
    Db db = reads.db;
    if (plan.changesPolicy) {
      long withheld = db.schema().entity(RightsSchema.WITHHELD);
      int more =
          changes.stream()
              .filter(mark -> mark.a() == withheld)
              .mapToInt(mark -> mark.added() ? 1 : -1)
              .sum();
      if (more > 0) {
        Limits.check(
            "the number of withheld facts", reads.guard.withheld().size() + more, Withheld.MOST);
      }
    }
    for (Change change : changes) {
      if (change.a() == BuiltIns.IS_COMPONENT && !change.added() && change.v().equals(true)) {
        try {
          rulesAfter(db, changes)
              .ifPresent(text ->
                  RuleChecks.checkEndOfComponents(
                      db, text, db.schema().attributeOf((int) change.e())));
        } catch (VarveException e) {
          throw change.place().locate(e);
        }
      }
    }
  }

  private static Optional<String> rulesAfter(Db db, List<Change> changes) {
    long holder = db.schema().entity(RightsSchema.RULES);
    return Stream.concat(
            changes.stream().filter(set -> set.a() == holder && set.added()).map(Change::v),
            RightsSchema.rulesOf(db).stream().map(Datom::v))
        .map(String.class::cast)
        .findFirst();
  }

  /** Returns the definitions that are still to be made. */
  List<?> enable() {
    plan.definesBuiltIns = !RightsSchema.isEnabled(db.schema());
    return plan.definesBuiltIns
        ? (List<?>) EncodedRequest.canonical(RightsSchema.DEFINITIONS)
        : List.of();
  }

  void set(@Nullable Object rules) {
    Ref holder = holder();
    Attribute attribute = reader.attribute(RightsSchema.RULES, place);
    String text = located(() -> RuleChecks.toText(plan.guard(db).filtered, rules));
    assertion(holder, attribute, reader.value(attribute, text, place));
  }

  /** Takes {@code [db/withhold e a t]}, with the value after it if t asserted several. */
  void withhold(List<?> op) {
    Ref holder = holder();
    Withheld withheld = plan.guard(db).withheld();
    // A guess at a value that is withheld already must not be confirmed.
    List<List<Long>> found =
        located(() -> assertions(op, tuple -> op.size() == 4 || !withheld.contains(tuple)));
    if (found.isEmpty()) {
      throw place.invalid("that transaction asserted no such value, or it is withheld already");
    }
    if (found.size() > 1) {
      throw place.invalid(
          "that transaction asserted "
              + found.size()
              + " values: give the one to withhold after t");
    }
    if (!withheld.contains(found.getFirst())) {
      assertion(holder, reader.attribute(RightsSchema.WITHHELD, place), found.getFirst());
    }
  }

  /**
   * Takes {@code [db/release e a t]}, with the value after it if several are withheld. As with a
   * retraction, one that is not withheld changes nothing, so that only a commit confirms a guess.
   */
  void release(List<?> op) {
    Ref holder = holder();
    WriteGuard guard = plan.guard(db);
    if (op.size() == 5) {
      guard.checkGuess(place);
    }
    List<List<Long>> found = located(() -> assertions(op, guard.withheld()::contains));
    if (found.size() > 1) {
      throw place.invalid(
          found.size()
              + " values of that transaction are withheld: give the one to release after t");
    }
    Attribute withheld = reader.attribute(RightsSchema.WITHHELD, place);
    found.forEach(tuple -> plan.retracts.add(new Plan.Retract(holder, withheld, tuple, place)));
  }

  /** Returns the tuples of the assertions that an operation names, among those that pass a test. */
  private List<List<Long>> assertions(List<?> op, Predicate<List<Long>> among) {
    if (op.stream().anyMatch(Objects::isNull) || !(op.get(3) instanceof Long t) || t < 1) {
      throw VarveException.invalid(
          "give an entity, an attribute and the number of the transaction that asserted the fact");
    }
    Db seen = plan.guard(db).filtered;
    long e = HistoryQuery.subject(seen, op.get(1));
    Attribute attribute = db.attribute(op.get(2));
    if (attribute == null || !Withheld.isPossible(attribute)) {
      throw VarveException.invalid(Coercion.describe(op.get(2)) + " cannot be withheld");
    }
    Map<List<Long>, Object> found = Withheld.assertions(db, e, attribute.id(), Ids.number(t));
    if (found.isEmpty()) {
      throw VarveException.invalid(
          "transaction %d asserted no such %s of %s"
              .formatted(Ids.number(t), attribute.ident(), Coercion.describe(op.get(1))));
    }
    if (op.size() == 5) {
      Object value = seen.coerce(attribute, op.get(4));
      found.values().removeIf(v -> Values.compare(v, value) != 0);
    }
    return found.keySet().stream().filter(among).toList();
  }

  private Ref holder() {
    if (!RightsSchema.isEnabled(db.schema())) {
      throw place.invalid("rights are not enabled: run \"varve rights enable\" first");
    }
    plan.usesRights = true;
    return reader.entity(RightsSchema.RULES, place);
  }

  private void assertion(Ref holder, Attribute attribute, Object value) {
    plan.asserts.add(new Plan.Assert(holder, attribute, value, false, place));
    plan.subjects.set(holder.slot());
  }

  private <T> T located(Supplier<T> work) {
    try {
      return work.get();
    } catch (VarveException e) {
      throw place.locate(e);
    }
  }
}

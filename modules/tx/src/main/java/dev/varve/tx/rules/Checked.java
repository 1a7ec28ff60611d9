package dev.varve.tx.rules;

import dev.varve.model.Ids;
import dev.varve.model.Symbol;
import dev.varve.model.ValueType;
import dev.varve.model.Values;
import dev.varve.model.VarveException;
import dev.varve.tx.Verdicts;
import dev.varve.tx.reads.Reading;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What a request's predicates have said. They are pure, so its rules can run again without them. It
 * passes from plan to plan while the schema and the policy stay.
 */
final class Checked {
  private record Test(Symbol predicate, @Nullable Object spelling) {
    Test(Symbol predicate, Change change) {
      this(predicate, Values.spelling(change.v()));
    }
  }

  /**
   * A slow run of a request's specs.
   *
   * @param shown the transaction, and which entities were held to which specs
   * @param read what they were told of the database before it, and more
   */
  record Specs(List<Object> shown, Reading read, @Nullable VarveException refusal) {}

  // Predicates that have been left behind may still add to these two.
  private final Set<Test> passed = ConcurrentHashMap.newKeySet();
  private final Map<List<Object>, VarveException> failed = new ConcurrentHashMap<>();

  /** Whether its attribute predicates were slow when any last ran. */
  boolean valuesAreSlow;

  /** Is set if its specs were slow when they last ran. */
  @Nullable Specs slowSpecs;

  boolean isSlow() {
    return valuesAreSlow || slowSpecs != null;
  }

  /** Tells whether a value is known to pass a predicate, and throws if it is known to fail. */
  boolean hasPassed(Symbol predicate, Change change) {
    VarveException refusal = failed.isEmpty() ? null : failed.get(placed(predicate, change));
    if (refusal != null) {
      throw refusal;
    }
    return passed.contains(new Test(predicate, change));
  }

  void pass(Symbol predicate, Change change) {
    passed.add(new Test(predicate, change));
  }

  void fail(Symbol predicate, Change change, VarveException why) {
    if (Verdicts.isVerdict(why)) {
      failed.put(placed(predicate, change), why);
    }
  }

  /** A refusal names the operation too. */
  private static List<Object> placed(Symbol predicate, Change change) {
    return List.of(new Test(predicate, change), change.a(), change.place().toString());
  }

  /** Describes what specs are shown, apart from the numbers that a transaction gets in its turn. */
  static List<Object> shown(Reads reads, Plan plan, Resolver resolver, List<Change> changes) {
    List<Object> shown = new ArrayList<>();
    for (Plan.Ensure ensure : plan.ensures) {
      shown.add(
          List.of(
              relative(reads, resolver.id(ensure.entity())),
              relative(reads, resolver.id(ensure.spec())),
              ensure.place().toString()));
    }
    for (Change change : changes) {
      Object v = Objects.requireNonNull(Values.spelling(relativeValue(reads, change)));
      shown.add(List.of(relative(reads, change.e()), change.a(), v, change.added()));
    }
    return shown;
  }

  private static Object relativeValue(Reads reads, Change change) {
    if (!(change.v() instanceof List<?> slots)) {
      return change.attribute().isRef() ? relative(reads, (Long) change.v()) : change.v();
    }
    List<ValueType> types = change.attribute().tupleTypes();
    List<@Nullable Object> tuple = new ArrayList<>(slots);
    for (int slot = 0; slot < tuple.size(); slot++) {
      if (types.get(types.size() == 1 ? 0 : slot) == ValueType.REF
          && tuple.get(slot) instanceof Long e) {
        tuple.set(slot, relative(reads, e));
      }
    }
    return tuple;
  }

  /** Gives the transaction and the entities of its new families negative numbers. */
  private static long relative(Reads reads, long e) {
    if (Ids.isTransaction(e)) {
      return Ids.t(e) > reads.db.t() ? Long.MIN_VALUE : e;
    }
    long firstNew = Ids.of(reads.db.nextFamily(), 0);
    return e >= firstNew ? Long.MIN_VALUE + 1 + (e - firstNew) : e;
  }
}

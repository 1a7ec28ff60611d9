package dev.varve.db.pull;

import dev.varve.db.Db;
import dev.varve.model.Attribute;
import dev.varve.model.Keyword;
import dev.varve.model.Schema;
import dev.varve.model.VarveException;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A pull pattern whose names have been resolved against one database value. */
final class PullPlan {
  /** What a component gets when the pattern says nothing about it. */
  static final PullPlan EVERYTHING = new PullPlan(true, new Step[0]);

  final boolean wildcard;
  final Step[] steps;

  /** The attributes that steps read forwards, in rising order. */
  final int[] selected;

  /** Whether a step's key can already be in the row, and must then replace that value. */
  final boolean keysMayRepeat;

  final boolean readsFacts;
  final boolean readsRefs;
  final boolean recurses;

  /** Whether components are read. */
  final boolean descends;

  /** Whether {@code db/id} is selected, which is all that is left where a recursion ends. */
  final boolean selectsId;

  /**
   * One selection.
   *
   * @param attribute null for {@code db/id}, and for an attribute created after the basis
   */
  record Step(
      PullPattern.Selection selection,
      @Nullable Attribute attribute,
      boolean reverse,
      @Nullable PullPlan nested) {}

  record Resolved(Schema schema, PullPlan plan) {}

  private PullPlan(boolean wildcard, Step[] steps) {
    this.wildcard = wildcard;
    this.steps = steps;
    selected =
        Arrays.stream(steps)
            .filter(step -> step.attribute() != null && !step.reverse())
            .mapToInt(step -> Objects.requireNonNull(step.attribute()).id())
            .sorted()
            .distinct()
            .toArray();
    keysMayRepeat =
        wildcard
            || Arrays.stream(steps).map(step -> step.selection().options().key()).distinct().count()
                < steps.length;
    boolean backward = false;
    boolean id = wildcard;
    boolean components = wildcard;
    boolean recursion = false;
    for (Step step : steps) {
      recursion |= step.selection().recursion() > 0;
      id |= step.selection().name().equals(PullPattern.ID);
      components |= step.attribute() != null && step.attribute().component() && !step.reverse();
      backward |= step.attribute() != null && step.reverse();
    }
    readsFacts = wildcard || selected.length > 0;
    readsRefs = backward;
    selectsId = id;
    descends = components;
    recurses = recursion;
  }

  /** Resolves every name, so that an unknown one is an error whatever the data. */
  @SuppressWarnings("ReferenceEquality")
  static PullPlan of(Db db, PullPattern pattern) {
    Resolved known = pattern.resolved;
    // Every database shares its first schema, and each has names of its own after that.
    if (known == null || known.schema() != db.schema() || known.schema() == Schema.BUILT_IN) {
      known = new Resolved(db.schema(), resolve(db, pattern));
      pattern.resolved = known;
    }
    return known.plan();
  }

  private static PullPlan resolve(Db db, PullPattern pattern) {
    Step[] steps = new Step[pattern.selections.size()];
    for (int i = 0; i < steps.length; i++) {
      steps[i] = step(db, pattern.selections.get(i));
    }
    return new PullPlan(pattern.wildcard, steps);
  }

  /** Tells whether a step takes an attribute away from the wildcard. */
  boolean selects(int a) {
    for (int id : selected) {
      if (id == a) {
        return true;
      }
    }
    return false;
  }

  private static Step step(Db db, PullPattern.Selection selection) {
    Keyword name = selection.name();
    if (name.equals(PullPattern.ID)) {
      return new Step(selection, null, false, null);
    }
    String text = name.text();
    int local = text.indexOf('/') + 1;
    boolean reverse = text.startsWith("_", local) && db.schema().attribute(name) == null;
    Attribute attribute;
    try {
      attribute =
          db.attribute(
              reverse ? new Keyword(text.substring(0, local) + text.substring(local + 1)) : name);
    } catch (VarveException e) {
      throw new VarveException(e.code(), selection.place() + ": " + e.getMessage(), e);
    }
    PullPattern nested = selection.pattern();
    if (attribute != null
        && !attribute.isRef()
        && (reverse || nested != null || selection.recursion() > 0)) {
      throw VarveException.invalid(
          selection.place()
              + ": "
              + attribute.ident()
              + " is of type "
              + attribute.type().label()
              + ", and only a ref can be followed");
    }
    return new Step(selection, attribute, reverse, nested == null ? null : resolve(db, nested));
  }
}

package dev.varve.db.pull;

import dev.varve.db.Db;
import dev.varve.model.Attribute;
import dev.varve.model.Keyword;
import dev.varve.model.Schema;
import dev.varve.model.VarveException;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A pull pattern whose names have been resolved against one database value. */
final class PullPlan {
  /** What a component gets when the pattern says nothing about it. */
  static final PullPlan EVERYTHING = new PullPlan(true, new Step[0], Schema.BUILT_IN);

  /** How many plans a pattern keeps, since reads of the past meet earlier schemas. */
  static final int KEPT = 8;

  final boolean wildcard;
  final Step[] steps;
  final RowShape shape;

  /** The attributes that steps read forwards, in rising order. */
  final int[] selected;

  /** For each of those, how many of its first values the steps' offsets and limits reach. */
  final int[] mostRead;

  /** Whether a step's key can already be in the row, and must then replace that value. */
  final boolean keysMayRepeat;

  /** Whether several steps read one attribute forwards. */
  final boolean repeatsAttributes;

  /** Whether it reads only single values that are not refs, so that a row is the same anywhere. */
  final boolean isFlat;

  /** A number that tends to differ between the plans of one pattern. */
  final int mark;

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
   * @param place where the attribute is among those selected, if it is read forwards
   */
  record Step(
      PullPattern.Selection selection,
      @Nullable Attribute attribute,
      boolean reverse,
      @Nullable PullPlan nested,
      int place) {
    Step among(int[] selected) {
      return attribute == null
          ? this
          : new Step(
              selection, attribute, reverse, nested, Arrays.binarySearch(selected, attribute.id()));
    }
  }

  /**
   * A plan, and the names in it that were given after its schema. Not every reader may use those.
   */
  record Resolved(WeakReference<Schema> schema, PullPlan plan, List<Keyword> laterNames) {}

  private PullPlan(boolean wildcard, Step[] steps, Schema schema) {
    this.wildcard = wildcard;
    selected =
        Arrays.stream(steps)
            .filter(step -> step.attribute() != null && !step.reverse())
            .mapToInt(step -> Objects.requireNonNull(step.attribute()).id())
            .sorted()
            .distinct()
            .toArray();
    this.steps = Arrays.stream(steps).map(step -> step.among(selected)).toArray(Step[]::new);
    repeatsAttributes =
        Arrays.stream(steps).filter(step -> step.attribute() != null && !step.reverse()).count()
            > selected.length;
    mostRead = new int[selected.length];
    for (Step step : this.steps) {
      if (step.attribute != null && !step.reverse) {
        PullPattern.Options options = step.selection.options();
        mostRead[step.place] =
            Math.clamp(
                (long) options.offset() + options.limit(), mostRead[step.place], Integer.MAX_VALUE);
      }
    }
    List<Keyword> keys = Arrays.stream(steps).map(step -> step.selection.options().key()).toList();
    shape =
        new RowShape(
            keys,
            Arrays.stream(steps)
                .map(
                    step -> step.attribute == null ? step.selection.name() : step.attribute.ident())
                .toList(),
            wildcard);
    keysMayRepeat =
        Set.copyOf(keys).size() < keys.size()
            || (wildcard && keys.stream().anyMatch(key -> isWildcardKey(key, schema)));
    mark = steps.length == 0 ? 0 : steps[0].selection.place().hashCode();
    boolean flat = !wildcard;
    boolean backward = false;
    boolean id = wildcard;
    boolean components = wildcard;
    boolean recursion = false;
    for (Step step : steps) {
      flat &= step.attribute() == null || !(step.attribute().isRef() || step.attribute().many());
      recursion |= step.selection().recursion() > 0;
      id |= step.selection().name().equals(PullPattern.ID);
      components |= step.attribute() != null && step.attribute().component() && !step.reverse();
      backward |= step.attribute() != null && step.reverse();
    }
    readsFacts = wildcard || selected.length > 0;
    isFlat = flat;
    readsRefs = backward;
    selectsId = id;
    descends = components;
    recurses = recursion;
  }

  /** Resolves every name, so that an unknown one is an error whatever the data. */
  @SuppressWarnings("ReferenceEquality")
  static PullPlan of(Db db, PullPattern pattern) {
    Schema schema = db.schema();
    int slot = (int) schema.t() & (KEPT - 1);
    Resolved known = pattern.resolved[slot];
    // Every database shares its first schema, and each has names of its own after that.
    if (known == null || known.schema().get() != schema || schema == Schema.BUILT_IN) {
      List<Keyword> laterNames = new ArrayList<>(0);
      known =
          new Resolved(new WeakReference<>(schema), resolve(db, pattern, laterNames), laterNames);
      pattern.resolved[slot] = known;
    } else if (!known.laterNames().isEmpty()) {
      known.laterNames().forEach(db::attribute);
    }
    return known.plan();
  }

  private static PullPlan resolve(Db db, PullPattern pattern, List<Keyword> laterNames) {
    Step[] steps = new Step[pattern.selections.size()];
    for (int i = 0; i < steps.length; i++) {
      steps[i] = step(db, pattern.selections.get(i), laterNames);
    }
    return new PullPlan(pattern.wildcard, steps, db.schema());
  }

  /** Tells whether a wildcard may give a key. It leaves the selected attributes to their steps. */
  private boolean isWildcardKey(Keyword key, Schema schema) {
    Attribute named = schema.attribute(key);
    return key.equals(PullPattern.ID)
        || (named != null && Arrays.binarySearch(selected, named.id()) < 0);
  }

  private static Step step(Db db, PullPattern.Selection selection, List<Keyword> laterNames) {
    Keyword name = selection.name();
    if (name.equals(PullPattern.ID)) {
      return new Step(selection, null, false, null, -1);
    }
    String text = name.text();
    int local = text.indexOf('/') + 1;
    boolean reverse = text.startsWith("_", local) && db.schema().attribute(name) == null;
    Keyword forwards =
        reverse ? new Keyword(text.substring(0, local) + text.substring(local + 1)) : name;
    if (db.schema().attribute(forwards) == null) {
      laterNames.add(forwards);
    }
    Attribute attribute;
    try {
      attribute = db.attribute(forwards);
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
    return new Step(
        attribute == null ? selection : selection.forValuesOf(attribute.type()),
        attribute,
        reverse,
        nested == null ? null : resolve(db, nested, laterNames),
        -1);
  }
}

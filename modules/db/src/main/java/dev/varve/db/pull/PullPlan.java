package dev.varve.db.pull;

import dev.varve.db.Db;
import dev.varve.db.history.Holdings;
import dev.varve.model.Attribute;
import dev.varve.model.Keyword;
import dev.varve.model.Schema;
import dev.varve.model.ValueType;
import dev.varve.model.VarveException;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A pull pattern whose names have been resolved against one database value. */
final class PullPlan {
  private static final PullPattern.Selection NO_SELECTION =
      new PullPattern.Selection(Place.start(), PullPattern.ID, PullPattern.Options.NONE, null, 0);

  private static final Set<ValueType> NAMES =
      Set.of(ValueType.STRING, ValueType.KEYWORD, ValueType.SYMBOL);

  /** What a component gets when the pattern says nothing about it. */
  static final PullPlan EVERYTHING = new PullPlan(true, new Step[0], Schema.BUILT_IN);

  /** How many plans a pattern keeps, since reads of the past meet earlier schemas. */
  static final int KEPT = 8;

  final boolean wildcard;
  final Step[] steps;
  final RowShape shape;
  final PlainNames plainNames;

  /** Reads no attribute, and leads to this plan. */
  final Step toRoot = new Step(NO_SELECTION, null, false, this, -1);

  /** The steps that read an attribute forwards, by its id, and then one that reads none. */
  final Step[] forward;

  /** The attributes of those, in rising order. */
  final int[] selected;

  /** The highest attribute that is read forwards. */
  final int lastAttribute;

  /** Whether a step's key can already be in the row, and must then replace that value. */
  final boolean keysMayRepeat;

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

  /** One selection. */
  static final class Step {
    final Keyword name;
    final PullPattern.Options options;
    final int recursion;

    /** Null for {@code db/id}, and for an attribute created after the basis. */
    final @Nullable Attribute attribute;

    final boolean reverse;
    final @Nullable PullPlan nested;

    final Keyword key;

    /** Whether it gives just what it reads forwards, with no default, transform or recursion. */
    final boolean isBare;

    /** Where it stands in its plan. */
    final int place;

    /** The attribute that it reads forwards, or {@link Holdings#END}. */
    final int a;

    Step(
        PullPattern.Selection selection,
        @Nullable Attribute attribute,
        boolean reverse,
        @Nullable PullPlan nested,
        int place) {
      this.name = selection.name();
      this.options = selection.options();
      this.recursion = selection.recursion();
      this.attribute = attribute;
      this.reverse = reverse && attribute != null;
      this.nested = nested;
      this.place = place;
      this.a = attribute == null || reverse ? Holdings.END : attribute.id();
      this.key = options.key();
      this.isBare = a != Holdings.END && recursion == 0 && options.keepsValue();
    }
  }

  /**
   * A plan, and the names in it that were given after its schema. Not every reader may use those.
   */
  record Resolved(WeakReference<Schema> schema, PullPlan plan, List<Keyword> laterNames) {}

  private PullPlan(boolean wildcard, Step[] steps, Schema schema) {
    this.wildcard = wildcard;
    this.steps = steps;
    this.plainNames = PlainNames.of(schema);
    List<Keyword> keys = new ArrayList<>();
    List<Keyword> names = new ArrayList<>();
    TreeSet<Integer> read = new TreeSet<>();
    boolean flat = !wildcard;
    boolean backward = false;
    boolean id = wildcard;
    boolean components = wildcard;
    boolean recursion = false;
    for (Step step : steps) {
      keys.add(step.options.key());
      names.add(step.attribute == null ? step.name : step.attribute.ident());
      if (step.attribute != null && !step.reverse) {
        read.add(step.a);
        components |= step.attribute.component();
      }
      flat &= step.attribute == null || !(step.attribute.isRef() || step.attribute.many());
      recursion |= step.recursion > 0;
      id |= step.name.equals(PullPattern.ID);
      backward |= step.reverse;
    }
    selected = read.stream().mapToInt(Integer::intValue).toArray();
    lastAttribute = wildcard ? Holdings.END - 1 : read.isEmpty() ? -1 : read.last();
    forward = Arrays.copyOf(steps, steps.length + 1);
    forward[steps.length] = toRoot;
    Arrays.sort(forward, Comparator.comparingInt(step -> step.a));
    shape = new RowShape(List.copyOf(keys), List.copyOf(names), wildcard);
    keysMayRepeat =
        Set.copyOf(keys).size() < keys.size()
            || (wildcard && keys.stream().anyMatch(key -> isWildcardKey(key, schema)));
    mark = keys.hashCode();
    readsFacts = lastAttribute >= 0;
    isFlat = flat;
    readsRefs = backward;
    selectsId = id;
    descends = components;
    recurses = recursion;
  }

  /** Returns a pattern's plan for a schema, or null if it takes {@link #resolve}. */
  @SuppressWarnings("ReferenceEquality")
  static @Nullable PullPlan kept(PullPattern pattern, Schema schema) {
    Resolved known = pattern.resolved[(int) schema.t() & (KEPT - 1)];
    return known != null && known.schema.get() == schema && known.laterNames.isEmpty()
        ? known.plan
        : null;
  }

  /**
   * Resolves every name, so that an unknown one is an error whatever the data.
   *
   * @param db is asked about the names that the schema lacks
   */
  @SuppressWarnings("ReferenceEquality")
  static PullPlan resolve(PullPattern pattern, Schema schema, Supplier<Db> db) {
    int slot = (int) schema.t() & (KEPT - 1);
    Resolved known = pattern.resolved[slot];
    // Every database shares its first schema, and each has names of its own after that.
    if (known == null || known.schema.get() != schema || schema == Schema.BUILT_IN) {
      List<Keyword> laterNames = new ArrayList<>(0);
      PullPlan plan = new Resolver(schema, db, laterNames).plan(pattern);
      pattern.resolved[slot] = new Resolved(new WeakReference<>(schema), plan, laterNames);
      return plan;
    }
    known.laterNames.forEach(name -> db.get().attribute(name));
    return known.plan;
  }

  /** Tells whether a wildcard may give a key. It leaves the selected attributes to their steps. */
  private boolean isWildcardKey(Keyword key, Schema schema) {
    Attribute named = schema.attribute(key);
    return key.equals(PullPattern.ID)
        || (named != null && Arrays.binarySearch(selected, named.id()) < 0);
  }

  private static void requireNoTransformOfNames(PullPattern.Selection selection, Keyword name) {
    PullPattern.Transform transform = selection.options().transform();
    if (transform != null && transform != PullPattern.Transform.STR) {
      throw VarveException.invalid(
          selection.place()
              + ": only str transforms "
              + name
              + ", which is not one text, keyword or symbol");
    }
  }

  private static final class Resolver {
    private final Schema schema;
    private final Supplier<Db> db;
    private final List<Keyword> laterNames;

    /** Those that only name single values. An entity that two of them reach is then read once. */
    private final Map<RowShape, PullPlan> alike = new HashMap<>();

    Resolver(Schema schema, Supplier<Db> db, List<Keyword> laterNames) {
      this.schema = schema;
      this.db = db;
      this.laterNames = laterNames;
    }

    PullPlan plan(PullPattern pattern) {
      Step[] steps = new Step[pattern.selections.size()];
      boolean isBare = true;
      for (int i = 0; i < steps.length; i++) {
        steps[i] = step(pattern.selections.get(i), i);
        isBare &= steps[i].recursion == 0 && steps[i].options.keepsValue();
      }
      PullPlan plan = new PullPlan(pattern.wildcard, steps, schema);
      return isBare && plan.isFlat ? alike.computeIfAbsent(plan.shape, unused -> plan) : plan;
    }

    private Step step(PullPattern.Selection selection, int place) {
      Keyword name = selection.name();
      if (name.equals(PullPattern.ID)) {
        requireNoTransformOfNames(selection, name);
        return new Step(selection, null, false, null, place);
      }
      String text = name.text();
      int local = text.indexOf('/') + 1;
      boolean reverse = text.startsWith("_", local) && schema.attribute(name) == null;
      Keyword forwards =
          reverse ? new Keyword(text.substring(0, local) + text.substring(local + 1)) : name;
      Attribute attribute = schema.attribute(forwards);
      if (attribute == null) {
        laterNames.add(forwards);
        try {
          attribute = db.get().attribute(forwards);
        } catch (VarveException e) {
          throw new VarveException(e.code(), selection.place() + ": " + e.getMessage(), e);
        }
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
      if (attribute != null && (attribute.many() || !NAMES.contains(attribute.type()))) {
        requireNoTransformOfNames(selection, attribute.ident());
      }
      return new Step(
          attribute == null ? selection : selection.forValuesOf(attribute.type()),
          attribute,
          reverse,
          nested == null ? null : plan(nested),
          place);
    }
  }
}

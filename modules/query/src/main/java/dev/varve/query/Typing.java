package dev.varve.query;

import static dev.varve.query.TypeGraph.isEntity;

import dev.varve.db.Db;
import dev.varve.db.Names;
import dev.varve.model.Attribute;
import dev.varve.model.Coercion;
import dev.varve.model.Ids;
import dev.varve.model.ValueType;
import dev.varve.model.VarveException;
import dev.varve.query.TypeGraph.Met;
import dev.varve.query.TypeGraph.Node;
import dev.varve.query.TypeGraph.Stored;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds what one value that the caller wrote means, before any row is read: its value in the
 * nearest type that it meets and fits. So a name becomes its entity, and the text of a decimal that
 * decimal. One that fits none of the types that it meets is an error.
 */
final class Typing {
  private static final List<List<Integer>> WHOLE = List.of(List.of());
  private static final long PART_BYTES = 40;

  private final TypeGraph graph;
  private final Node node;
  private final Budget budget;

  /** Whether it is from a list of tuples, whose values {@link Checks} does not see. */
  private final boolean isCell;

  private boolean mustFit = true;

  /** Whether it is in a tuple that the query is known to pick. */
  private boolean isPicked;

  private boolean meetsSeveralTypes;

  private Typing(TypeGraph graph, Node node, Budget budget, boolean isCell) {
    this.graph = graph;
    this.node = node;
    this.budget = budget;
    this.isCell = isCell;
  }

  /** Types an argument or a constant. One that varies already is of {@link RuleCopies}. */
  static Given of(TypeGraph graph, Node node, Given given, boolean isConstant, Budget budget) {
    Typing typing = new Typing(graph, node, budget, false);
    typing.mustFit = !given.varies();
    Given typed = typing.meaning(given.raw(), WHOLE);
    Object value = typed.value();
    boolean mayVary = isConstant || value instanceof Collection || value instanceof Map;
    return mayVary && typing.meetsSeveralTypes
        ? new Given(typed.raw(), value, typed.namesNothing(), true, typed.kind(), typed.parts())
        : typed;
  }

  /** Types a value of a source that is a list of tuples. */
  static Given ofCell(
      TypeGraph graph, Node node, @Nullable Object raw, boolean isPicked, Budget budget) {
    Typing typing = new Typing(graph, node, budget, true);
    typing.isPicked = isPicked;
    return typing.meaning(raw, WHOLE);
  }

  /** Tells whether no one type serves a value in all that it meets. */
  private static boolean isOpen(Object raw, List<Met> met) {
    ValueType sole = null;
    boolean several = false;
    boolean own = true;
    boolean matched = false;
    for (Met one : met) {
      if (one.type() instanceof TypeGraph.AnyFact || one.type() instanceof TypeGraph.Computed) {
        return true;
      }
      if (!TypeGraph.isWritten(one.type())) {
        ValueType type = one.type() instanceof Stored stored ? stored.type() : ValueType.REF;
        several |= sole != null && sole != type;
        sole = type;
        own &= isOfType(raw, one.type());
        matched |= !one.compared();
      }
    }
    return !own && (several || (raw instanceof Number && !matched));
  }

  private static boolean isOfType(Object value, TypeGraph.Type type) {
    return isEntity(type)
        ? value instanceof Long
        : type instanceof Stored stored && stored.type() == Given.typeOf(value);
  }

  private static List<Met> matched(List<Met> met) {
    return met.stream().filter(one -> !one.compared()).toList();
  }

  /** Takes the paths that lead to the value. The first on which it meets a type decides. */
  private Given meaning(@Nullable Object raw, List<List<Integer>> paths) {
    budget.tick();
    if (raw == null || raw instanceof Given.Nil) {
      return new Given(Given.Nil.NIL);
    }
    List<Integer> nearest = null;
    List<Met> all = List.of();
    for (List<Integer> path : paths) {
      List<Met> met = graph.met(node, path, budget);
      if (met.stream().anyMatch(one -> !TypeGraph.isWritten(one.type()))) {
        all = nearest == null ? met : Stream.concat(all.stream(), met.stream()).toList();
        nearest = nearest == null ? path : nearest;
      }
    }
    Object value = nearest == null ? null : typed(raw, nearest);
    Given given =
        value == null
            ? parts(raw, paths)
            : new Given(
                raw,
                value instanceof Nothing ? raw : value,
                value instanceof Nothing,
                false,
                Given.Kind.CLOSED,
                null);
    if (!isOpen(raw, all)) {
      return given;
    }
    paths.forEach(path -> graph.passOn(node, path, Given.typeOf(given.value()), budget));
    return given.as(Given.Kind.OPEN);
  }

  /** Returns null if all of the value takes no type, though its parts may. */
  private @Nullable Object typed(Object raw, List<Integer> path) {
    List<Met> met = graph.met(node, path, budget);
    if (!isCell && met.stream().allMatch(Typing::onlySelectsAttribute)) {
      return null;
    }
    // Numbers are compared by value, so one that is only compared keeps its type.
    List<Met> taken = raw instanceof Number && path.isEmpty() ? matched(met) : met;
    meetsSeveralTypes |= areOfSeveralTypes(taken);
    Fit fit = fit(raw, taken, false);
    if (fit.value() == null && fit.misfit() != null && isMistake(raw, path, met)) {
      // A name that was given after the basis counts only here, where it was an error till then.
      fit = fit(raw, taken, true);
      if (fit.value() == null && fit.misfit() != null) {
        throw fit.misfit();
      }
    }
    return fit.value();
  }

  private boolean isMistake(Object raw, List<Integer> path, List<Met> met) {
    return mustFit
        && (!(raw instanceof Number) || (isCell && path.isEmpty()))
        && !mayMeetItsLike(raw, met)
        && !graph.isNamedKey(raw, path);
  }

  /** A value in the nearest type that it fits, and why it did not fit one that it has to. */
  private record Fit(@Nullable Object value, @Nullable VarveException misfit) {}

  private Fit fit(Object raw, List<Met> met, boolean laterNames) {
    Met nearest = null;
    Object best = null;
    VarveException misfit = null;
    for (Met one : met) {
      budget.tick();
      if (nearest != null && one.distance() > nearest.distance()) {
        break;
      }
      try {
        Object value = as(one.type(), raw, laterNames || wasChecked(one));
        if (value != null && (best == null || suits(value, raw) > suits(best, raw))) {
          nearest = one;
          best = value;
        }
      } catch (VarveException e) {
        if (!Probe.isMisfit(
            e, one.type() instanceof Stored stored ? stored.type() : ValueType.REF)) {
          throw e;
        }
        boolean counts = one.direct() && !(raw instanceof Number && one.compared());
        misfit = misfit == null && counts ? e : misfit;
      }
    }
    return new Fit(best, misfit);
  }

  /** What a data pattern gets as it was written has been checked against today's names. */
  private boolean wasChecked(Met met) {
    return !isCell
        && met.distance() == 0
        && !(met.type() instanceof Stored stored && stored.pulled());
  }

  /** What a name means that has no entity at the basis. */
  private enum Nothing {
    NOTHING
  }

  /** Among equally near types, the one that a value already has wins, and any beats nothing. */
  private static int suits(Object value, Object raw) {
    return value instanceof Nothing ? 0 : Given.typeOf(value) == Given.typeOf(raw) ? 2 : 1;
  }

  private static boolean areOfSeveralTypes(List<Met> met) {
    ValueType first = null;
    for (Met one : met) {
      if (one.type() instanceof Stored stored) {
        if (first != null && first != stored.type()) {
          return true;
        }
        first = stored.type();
      }
    }
    return false;
  }

  private static boolean onlySelectsAttribute(Met met) {
    return met.type() instanceof TypeGraph.AttributeName && met.distance() == 0;
  }

  private boolean mayMeetItsLike(Object raw, List<Met> met) {
    return met.stream()
        .anyMatch(one ->
            one.type() instanceof TypeGraph.AnyFact
                || one.type() instanceof TypeGraph.Computed
                || (one.type() instanceof TypeGraph.Picked && !isPicked)
                || (one.type() instanceof TypeGraph.Other other
                    && (other.constant() == null
                        || Ordering.same(new Given(raw), other.constant(), null))));
  }

  /** Returns null if the type says nothing of the value, and throws if the value does not fit. */
  private static @Nullable Object as(TypeGraph.Type type, Object raw, boolean laterNames) {
    if (type instanceof TypeGraph.AttributeName(Db db)) {
      Attribute attribute = raw instanceof Long ? null : names(db, laterNames).attribute(raw);
      return raw instanceof Long
          ? raw
          : attribute == null ? Nothing.NOTHING : (Object) (long) attribute.id();
    }
    if (!(type instanceof Stored stored)) {
      return null;
    }
    if (stored.type() != ValueType.REF || stored.db() == null) {
      return Coercion.to(stored.type(), raw);
    }
    long e = names(stored.db(), laterNames).resolve(raw);
    return e == Ids.NONE ? Nothing.NOTHING : e;
  }

  private static Names names(Db db, boolean later) {
    return later ? Names.known(db) : Names.knownThen(db);
  }

  private Given parts(Object raw, List<List<Integer>> paths) {
    if (raw instanceof Map<?, ?> map) {
      return entries(map, paths);
    }
    if (!(raw instanceof Collection<?> items)) {
      return new Given(raw);
    }
    List<Given> typed = new ArrayList<>(items.size());
    for (Object item : items) {
      List<List<Integer>> places = into(paths, raw instanceof Set ? TypeGraph.ITEM : typed.size());
      if (!(raw instanceof Set) && typed.size() == items.size() - 1) {
        places.addAll(into(paths, TypeGraph.LAST));
      }
      typed.add(meaning(item, places));
    }
    if (!(raw instanceof Set)) {
      return whole(
          raw,
          typed.stream().<@Nullable Object>map(Given::plain).toList(),
          typed,
          () -> passedOn(typed));
    }
    typed.sort((a, b) -> Ordering.compare(Given.plain(a), Given.plain(b)));
    Set<@Nullable Object> set = new TreeSet<>(Ordering::compare);
    typed.forEach(item -> set.add(Given.plain(item)));
    return whole(
        raw, Collections.<@Nullable Object>unmodifiableSet(set), typed, () -> passedOn(typed));
  }

  /** A map is also a collection of its keys, and binds as one of pairs. */
  private Given entries(Map<?, ?> map, List<List<Integer>> paths) {
    List<List<Integer>> items = into(paths, TypeGraph.ITEM);
    List<List<Integer>> keys = into(paths, TypeGraph.KEY);
    keys.addAll(into(items, 0));
    keys.addAll(items);
    List<Given> typed = new ArrayList<>();
    Map<@Nullable Object, @Nullable Object> values = new TreeMap<>(Ordering::compare);
    map.forEach((key, value) -> {
      List<List<Integer>> places = into(paths, graph.placeUnder(key));
      places.addAll(into(items, 1));
      Given typedKey = meaning(key, keys);
      Given typedValue = meaning(value, places);
      Collections.addAll(typed, typedKey, typedValue);
      values.put(Given.plain(typedKey), Given.plain(typedValue));
    });
    return whole(
        map,
        Collections.<@Nullable Object, @Nullable Object>unmodifiableMap(values),
        typed,
        () -> {
          Map<@Nullable Object, Object> pairs = new TreeMap<>(Ordering::compare);
          for (int i = 0; i < typed.size(); i += 2) {
            pairs.put(Given.plain(typed.get(i)), passedOn(typed.subList(i, i + 2)));
          }
          return pairs;
        });
  }

  private Given whole(Object raw, Object value, List<Given> typed, Supplier<Object> parts) {
    boolean namesNothing = typed.stream().anyMatch(Given::namesNothing);
    if (typed.stream().allMatch(part -> part.kind() == Given.Kind.CLOSED)) {
      return new Given(raw, value, namesNothing, false, Given.Kind.CLOSED, null);
    }
    budget.hold(PART_BYTES * typed.size());
    return new Given(raw, value, namesNothing, false, Given.Kind.OPEN, parts.get());
  }

  private static List<@Nullable Object> passedOn(List<Given> typed) {
    return typed.stream().<@Nullable Object>map(Given::passedOn).toList();
  }

  private List<List<Integer>> into(List<List<Integer>> paths, int place) {
    List<List<Integer>> longer = new ArrayList<>(paths.size() + 1);
    for (List<Integer> path : paths) {
      if (path.size() < TypeGraph.DEEPEST_PATH) {
        longer.add(graph.into(path, place));
      }
    }
    return longer;
  }
}

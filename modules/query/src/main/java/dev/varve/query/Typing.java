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
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds what one value that the caller wrote means, before any row is read: its value in the
 * nearest type that it meets and fits. So a name becomes its entity, and the text of a decimal that
 * decimal. One that fits none of the types that it meets is an error.
 */
final class Typing {
  private final TypeGraph graph;
  private final Node node;
  private final Budget budget;

  /** Whether the value stays given in rows, so that a data pattern still reads what was written. */
  private final boolean staysGiven;

  /** Whether it is from a list of tuples, whose values {@link Checks} does not see. */
  private final boolean isCell;

  private boolean mustFit = true;

  /** Whether it is in a tuple that the query is known to pick. */
  private boolean isPicked;

  private boolean namesNothing;
  private boolean meetsSeveralTypes;

  private Typing(TypeGraph graph, Node node, Budget budget, boolean staysGiven, boolean isCell) {
    this.graph = graph;
    this.node = node;
    this.budget = budget;
    this.staysGiven = staysGiven;
    this.isCell = isCell;
  }

  /** Types an argument or a constant. One that varies already is of {@link RuleCopies}. */
  static Given of(TypeGraph graph, Node node, Given given, boolean isConstant, Budget budget) {
    Typing typing = new Typing(graph, node, budget, true, false);
    typing.mustFit = !given.varies();
    Object value = Objects.requireNonNull(typing.meaning(given.raw(), List.of()));
    boolean mayVary = isConstant || value instanceof Collection || value instanceof Map;
    return new Given(
        given.raw(), value, typing.namesNothing, mayVary && typing.meetsSeveralTypes, false);
  }

  /** Types a value of a source that is a list of tuples. */
  static @Nullable Object ofCell(
      TypeGraph graph,
      Node node,
      @Nullable Object raw,
      boolean staysGiven,
      boolean isPicked,
      Budget budget) {
    Typing typing = new Typing(graph, node, budget, staysGiven, true);
    typing.isPicked = isPicked;
    Object written = Objects.requireNonNullElse(raw, Given.Nil.NIL);
    Object value = typing.meaning(written, List.of());
    return staysGiven
        ? new Given(written, Objects.requireNonNull(value), typing.namesNothing, false, true)
        : Given.plain(value);
  }

  /**
   * Tells whether no one type serves the values of a column in a list of tuples: they are matched
   * with attributes of several types, or are numbers that are joined with a function's result or
   * only compared with other kinds.
   */
  static boolean hasNoOneType(TypeGraph graph, Node column, Stream<?> cells, Budget budget) {
    if (column.ownTypes().stream().anyMatch(type -> type instanceof Stored || isEntity(type))) {
      return false;
    }
    List<Met> met =
        graph.met(column, List.of(), budget).stream()
            .filter(one -> !TypeGraph.isWritten(one.type()))
            .toList();
    List<Met> matched = matched(met);
    return hasNoOneType(met)
        || cells.anyMatch(cell ->
            cell instanceof Number
                && (matched.isEmpty()
                    ? !met.stream().allMatch(one -> isOfType(cell, one.type()))
                    : matched.stream().anyMatch(one -> one.type() instanceof TypeGraph.Computed)));
  }

  static boolean hasNoOneType(List<Met> met) {
    List<Met> matched = matched(met);
    return areOfSeveralTypes(matched)
        || matched.stream().anyMatch(one -> one.type() instanceof TypeGraph.AnyFact);
  }

  private static boolean isOfType(Object value, TypeGraph.Type type) {
    return isEntity(type)
        ? value instanceof Long
        : type instanceof Stored stored && stored.type() == Given.typeOf(value);
  }

  private static List<Met> matched(List<Met> met) {
    return met.stream().filter(one -> !one.compared()).toList();
  }

  private @Nullable Object meaning(@Nullable Object raw, List<Integer> path) {
    budget.tick();
    if (raw == null || raw instanceof Given.Nil) {
      return raw;
    }
    List<Met> met = graph.met(node, path, budget);
    if (staysGiven && met.stream().allMatch(Typing::onlySelectsAttribute)) {
      return parts(raw, path);
    }
    // Numbers are compared by value, so one that is only compared keeps its type.
    List<Met> taken = raw instanceof Number && path.isEmpty() ? matched(met) : met;
    meetsSeveralTypes |= staysGiven && areOfSeveralTypes(taken);
    Fit fit = fit(raw, taken, false);
    if (fit.value() == null && fit.misfit() != null && isMistake(raw, path, met)) {
      // A name that was given after the basis counts only here, where it was an error till then.
      fit = fit(raw, taken, true);
      if (fit.value() == null && fit.misfit() != null) {
        throw fit.misfit();
      }
    }
    if (fit.value() != null && !(fit.value() instanceof Nothing) && !raw.equals(fit.value())) {
      checkNothingIsLost(raw, fit.value(), met);
    }
    namesNothing |= fit.value() instanceof Nothing;
    return fit.value() == null
        ? parts(raw, path)
        : fit.value() instanceof Nothing ? raw : fit.value();
  }

  /** What is passed on is the typed value, so that has to match whatever the written one does. */
  private void checkNothingIsLost(Object raw, Object typed, List<Met> met) {
    for (Met one : met) {
      Object meant = one.givenAgain() && !one.compared() ? meaningIn(one, raw) : null;
      if (meant != null && Ordering.compare(meant, meaningIn(one, typed)) != 0) {
        throw VarveException.invalid(
            Coercion.describe(raw)
                + " is passed on by a function or a rule to attributes that read it differently: bind it in :in, or give each attribute a value of its own");
      }
    }
  }

  private @Nullable Object meaningIn(Met met, Object value) {
    Object meant = fit(value, List.of(met), false).value();
    return meant instanceof Nothing ? null : meant;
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

  private Object parts(Object raw, List<Integer> path) {
    if (raw instanceof Map<?, ?> map) {
      List<Integer> keys = graph.into(path, TypeGraph.KEY);

      Map<@Nullable Object, @Nullable Object> typed = new TreeMap<>(Ordering::compare);
      map.forEach((key, value) ->
          typed.put(meaning(key, keys), meaning(value, graph.into(path, graph.placeUnder(key)))));
      return Collections.<@Nullable Object, @Nullable Object>unmodifiableMap(typed);
    }
    if (raw instanceof Set<?> items) {
      List<Integer> each = graph.into(path, TypeGraph.ITEM);
      Set<@Nullable Object> typed = new TreeSet<>(Ordering::compare);
      items.forEach(item -> typed.add(meaning(item, each)));
      return Collections.<@Nullable Object>unmodifiableSet(typed);
    }
    if (raw instanceof Collection<?> items) {
      List<@Nullable Object> typed = new ArrayList<>(items.size());
      for (Object item : items) {
        List<Integer> place = graph.into(path, typed.size());
        boolean asLast =
            typed.size() == items.size() - 1 && graph.met(node, place, budget).isEmpty();
        typed.add(meaning(item, asLast ? graph.into(path, TypeGraph.LAST) : place));
      }
      return Collections.<@Nullable Object>unmodifiableList(typed);
    }
    return raw;
  }
}

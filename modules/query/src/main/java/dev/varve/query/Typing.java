package dev.varve.query;

import dev.varve.db.Db;
import dev.varve.model.Attribute;
import dev.varve.model.Coercion;
import dev.varve.model.ErrorCode;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.ValueType;
import dev.varve.model.VarveException;
import dev.varve.query.TypeGraph.Met;
import dev.varve.query.TypeGraph.Node;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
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

  private boolean mustFit = true;
  private boolean namesNothing;
  private boolean meetsSeveralTypes;

  private Typing(TypeGraph graph, Node node, Budget budget, boolean staysGiven) {
    this.graph = graph;
    this.node = node;
    this.budget = budget;
    this.staysGiven = staysGiven;
  }

  /** Types an argument or a constant. One that varies already is of {@link RuleCopies}. */
  static Given of(TypeGraph graph, Node node, Given given, boolean isConstant, Budget budget) {
    Typing typing = new Typing(graph, node, budget, true);
    typing.mustFit = !given.varies();
    Object value = Objects.requireNonNull(typing.meaning(given.raw(), List.of()));
    boolean mayVary = isConstant || value instanceof Collection || value instanceof Map;
    return new Given(given.raw(), value, typing.namesNothing, mayVary && typing.meetsSeveralTypes);
  }

  /** Types a value of a source that is a list of tuples. */
  static @Nullable Object ofCell(TypeGraph graph, Node node, @Nullable Object raw, Budget budget) {
    return new Typing(graph, node, budget, false).meaning(raw, List.of());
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
    meetsSeveralTypes |= staysGiven && areOfSeveralTypes(met, raw);
    Met nearest = null;
    Object best = null;
    VarveException misfit = null;
    for (Met one : met) {
      budget.tick();
      if (nearest != null && one.distance() > nearest.distance()) {
        break;
      }
      // Numbers are compared by value, so one that is only compared keeps its type.
      if (raw instanceof Number && one.compared() && path.isEmpty()) {
        continue;
      }
      try {
        Object value = isMarker(one, raw, met) ? null : as(one.type(), raw);
        if (value != null && (best == null || suits(value, raw) > suits(best, raw))) {
          nearest = one;
          best = value;
        }
      } catch (VarveException e) {
        if (e.code() != ErrorCode.INVALID) {
          throw e;
        }
        misfit = misfit == null && one.direct() ? e : misfit;
      }
    }
    if (best != null) {
      namesNothing |= best instanceof Nothing;
      return best instanceof Nothing ? raw : best;
    }
    if (misfit != null
        && mustFit
        && !(raw instanceof Number)
        && !mayMeetItsLike(raw, met)
        && !graph.isNamedKey(raw, path)) {
      throw misfit;
    }
    return parts(raw, path);
  }

  /** What a name means that has no entity at the basis. */
  private enum Nothing {
    NOTHING
  }

  /** Among equally near types, the one that a value already has wins, and any beats nothing. */
  private static int suits(Object value, Object raw) {
    return value instanceof Nothing ? 0 : Given.typeOf(value) == Given.typeOf(raw) ? 2 : 1;
  }

  private static boolean areOfSeveralTypes(List<Met> met, Object raw) {
    ValueType first = null;
    for (Met one : met) {
      if (one.type() instanceof TypeGraph.Stored stored
          && !(raw instanceof Number && one.compared())) {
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

  /**
   * A default such as {@code :none} is a mere keyword if it is no ident at the basis. It must stay
   * one when some entity is later given that name.
   */
  private static boolean isMarker(Met one, Object raw, List<Met> met) {
    return raw instanceof Keyword ident
        && one.type() instanceof TypeGraph.Stored(ValueType type, Db db)
        && type == ValueType.REF
        && db != null
        && db.resolve(ident) == Ids.NONE
        && met.stream().anyMatch(other -> other.type().equals(new TypeGraph.Other(ident)));
  }

  private static boolean mayMeetItsLike(Object raw, List<Met> met) {
    return met.stream()
        .anyMatch(one ->
            one.type() instanceof TypeGraph.AnyFact
                || (one.type() instanceof TypeGraph.Other other
                    && (other.constant() == null || raw.equals(other.constant()))));
  }

  /** Returns null if the type says nothing of the value, and throws if the value does not fit. */
  private static @Nullable Object as(TypeGraph.Type type, Object raw) {
    if (type instanceof TypeGraph.AttributeName(Db db)) {
      Attribute attribute = raw instanceof Long ? null : db.attribute(raw);
      return raw instanceof Long
          ? raw
          : attribute == null ? Nothing.NOTHING : (Object) (long) attribute.id();
    }
    if (!(type instanceof TypeGraph.Stored stored)) {
      return null;
    }
    if (stored.type() != ValueType.REF || stored.db() == null) {
      return Coercion.to(stored.type(), raw);
    }
    long e = Probe.entity(stored.db(), new Given(raw));
    return e == Ids.NONE ? Nothing.NOTHING : e;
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

package dev.varve.query.typing;

import dev.varve.model.Coercion;
import dev.varve.model.Symbol;
import dev.varve.model.ValueType;
import dev.varve.model.VarveException;
import dev.varve.query.ast.Context;
import dev.varve.query.builtin.Conversion;
import dev.varve.query.typing.TypeGraph.Met;
import dev.varve.query.typing.TypeGraph.Node;
import dev.varve.query.value.Inputs;
import dev.varve.query.value.Nil;
import dev.varve.query.value.Numbers;
import dev.varve.query.value.Operand;
import dev.varve.query.value.Ordering;
import dev.varve.query.value.Type;
import dev.varve.query.value.Type.AnyFact;
import dev.varve.query.value.Type.AttributeName;
import dev.varve.query.value.Type.Computed;
import dev.varve.query.value.Type.Other;
import dev.varve.query.value.Type.Picked;
import dev.varve.query.value.Type.Stored;
import java.math.BigDecimal;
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
 * Finds what an input means: its value in the nearest type that it meets and fits. So a name
 * becomes its entity, and the text of a decimal that decimal. One that fits none of its types is an
 * error.
 */
record Typing(TypeGraph graph, Node node, Origin origin, Mode mode) implements Conversion {
  private static final List<List<Integer>> WHOLE = List.of(List.of());

  enum Origin {
    /** An argument or a constant, which {@code Checks} has held against today's names. */
    DIRECT,
    /** From a list of tuples, a call or a rule. */
    PASSED,
    /** A rule's constant, which takes the type of each use before any of another's. */
    ANSWERED,
    /** A number that a function has made. */
    COMPUTED,
    /** From a tuple that the query is known to pick from its list. */
    PICKED
  }

  enum Mode {
    STRICT,
    /** An input that fits nothing stays as it is. */
    LENIENT,
    /** It has to fit, but stays as it was written, with any later name as the basis has it. */
    CHECKING
  }

  /** What a name means that has no entity at the basis. */
  private enum Nothing {
    NOTHING
  }

  /** A value in the nearest type that it fits, and why it did not fit one that it has to. */
  private record Fit(@Nullable Object value, @Nullable VarveException misfit) {}

  Typing(TypeGraph graph, Node node, Origin origin) {
    this(graph, node, origin, Mode.STRICT);
  }

  Typing lenient() {
    return new Typing(graph, node, origin, Mode.LENIENT);
  }

  Typing checking() {
    return new Typing(graph, node, origin, Mode.CHECKING);
  }

  @Override
  public Object apply(Context context, Object value) {
    return Nil.wrap(meaning(context, Nil.unwrap(value), WHOLE));
  }

  boolean namesNothing(Context context, @Nullable Object raw) {
    return raw != null
        && Inputs.isName(raw)
        && lenient().typed(context, raw, List.of()) instanceof Nothing;
  }

  /** Returns what an input means, unless a clause after some node would read it otherwise. */
  Object unambiguous(Context context, Object raw, Object meant, Node from, List<Integer> path) {
    for (Met met : graph.reached(from, path, context.budget())) {
      Type type = met.type();
      if (type.isInput()
          || (origin == Origin.COMPUTED && type instanceof Computed)
          || (met.distance() == 0 && !from.isVariable)
          || ((raw instanceof Number || (meant instanceof Number && type.readsText()))
              && met.compared()
              && !type.isTransaction())) {
        continue;
      }
      Object other =
          type instanceof AnyFact
              ? null
              : Inputs.ifItFits(ValueType.STRING, () -> reading(context, type, raw, false));
      boolean differs =
          type instanceof AnyFact
              ? raw instanceof String || raw instanceof Number || Inputs.isName(raw)
              : other != null && !(other instanceof Nothing) && !Ordering.same(other, meant);
      if (differs) {
        throw SharedVariable.refusal(
            Coercion.describe(raw)
                + " shares a variable with stored or computed values, and is then read in several"
                + " types: use a variable for each type, or call keyword, bigdec, entid or t->tx");
      }
    }
    if (path.size() < TypeGraph.DEEPEST_PATH
        && raw instanceof List<?> items
        && meant instanceof List<?> typed) {
      for (int i = 0; i < items.size(); i++) {
        unambiguous(
            context, Nil.wrap(items.get(i)), Nil.wrap(typed.get(i)), from, graph.into(path, i));
      }
    } else if (path.size() < TypeGraph.DEEPEST_PATH && raw instanceof Map<?, ?> map) {
      map.forEach((key, item) -> {
        int place = graph.placeUnder(key);
        Object value = Nil.wrap(lenient().meaning(context, item, into(WHOLE, place)));
        unambiguous(context, Nil.wrap(item), value, from, graph.into(path, place));
      });
    }
    return meant;
  }

  /** Takes the paths that lead to the value. The first on which it meets a type decides. */
  private @Nullable Object meaning(
      Context context, @Nullable Object raw, List<List<Integer>> paths) {
    context.budget().tick();
    if (raw == null) {
      return null;
    }
    if (mode != Mode.LENIENT) {
      // A plan may drop every row before the clause that would refuse this input.
      for (List<Integer> path : paths) {
        graph.refusing(node, path, context.budget()).forEach(later -> later.apply(context, raw));
      }
    }
    for (List<Integer> path : paths) {
      for (Met met : graph.met(node, path, context.budget())) {
        if (!met.type().isInput()) {
          Object value = typed(context, raw, path);
          return value == null
              ? parts(context, raw, paths)
              : value instanceof Nothing
                  ? raw
                  : mode == Mode.CHECKING ? asOfBasis(context, raw, value, path) : value;
        }
      }
    }
    return parts(context, raw, paths);
  }

  /** Returns null if all of the value takes no type, though its parts may. */
  private @Nullable Object typed(Context context, Object raw, List<Integer> path) {
    List<Met> met = graph.met(node, path, context.budget());
    if (origin == Origin.DIRECT && onlySelectsAttribute(met)) {
      return null;
    }
    // Numbers are compared by value, so one that is only compared keeps its type.
    boolean onlyMatched = raw instanceof Number && path.isEmpty();
    Fit fit = fit(context, raw, met, onlyMatched, false);
    if (fit.value() == null && fit.misfit() != null && isMistake(context, raw, path, met)) {
      // A name that was given after the basis counts only here, where it was an error till then.
      fit = fit(context, raw, met, onlyMatched, true);
      if (mode != Mode.LENIENT && fit.value() == null && fit.misfit() != null) {
        throw fit.misfit();
      }
    }
    return fit.value() == null && raw instanceof String text
        ? besideComputed(text, met)
        : fit.value();
  }

  /** Reads a text as the nearest computed value that it can be, or returns null if it stays one. */
  private static @Nullable Object besideComputed(String text, List<Met> met) {
    for (Met one : met) {
      if (one.type() instanceof Computed made && spelled(made, text) != null) {
        return made.readsText() ? spelled(made, text) : null;
      }
    }
    return null;
  }

  /** A long is no choice for a text with a point, since division would drop its fraction. */
  private static @Nullable Object spelled(Computed made, Object raw) {
    ValueType type = made.isNumber() ? ValueType.BIGDEC : Objects.requireNonNull(made.type());
    Object value =
        raw instanceof Number && made.isNumber()
            ? raw
            : Inputs.ifItFits(type, () -> Coercion.to(type, raw));
    return made.isWhole() && value instanceof BigDecimal number && number.scale() == 0
        ? Numbers.exactly(ValueType.LONG, number)
        : value;
  }

  /**
   * Returns an input as it was written, unless it is a name that was given after the basis. The
   * clauses that it is passed on to may go on after a name that they do not know, and so take only
   * those of the basis.
   */
  private Object asOfBasis(Context context, Object raw, Object meant, List<Integer> path) {
    if (raw instanceof Number || !(meant instanceof Long e)) {
      return raw;
    }
    List<Type> types =
        graph.met(node, path, context.budget()).stream()
            .map(Met::type)
            .filter(type -> !type.isInput())
            .toList();
    Symbol source = types.getFirst().source();
    if (source == null
        || !types.stream()
            .allMatch(type -> raw instanceof List ? source.equals(type.source()) : type.isEntity())
        || types.stream()
            .allMatch(type ->
                Inputs.ifItFits(ValueType.REF, () -> reading(context, type, raw, false)) != null)) {
      return raw;
    }
    return Objects.requireNonNullElse(context.facts(source).schema().ident(e), meant);
  }

  private static boolean onlySelectsAttribute(List<Met> met) {
    for (Met one : met) {
      if (!(one.type() instanceof AttributeName) || one.distance() > 0) {
        return false;
      }
    }
    return true;
  }

  /** A number that the caller wrote may meet other numbers and have no equal among them. */
  private boolean isMistake(Context context, Object raw, List<Integer> path, List<Met> met) {
    boolean isAmongNumbers =
        raw instanceof Number
            && met.stream()
                .anyMatch(one ->
                    holdsNumbers(one.type())
                        && (one.compared() || origin == Origin.DIRECT || !path.isEmpty()));
    return !isAmongNumbers
        && met.stream().noneMatch(one -> mayEqual(raw, one.type()))
        && !graph.isNamedKey(raw, path)
        // The last pass refuses a map of which no key fits.
        && !(path.contains(TypeGraph.KEY)
            && !(raw instanceof Number)
            && met.stream().anyMatch(one -> one.type() instanceof Computed))
        && !graph.isTestedFor(node, path, raw, context.budget());
  }

  private static boolean holdsNumbers(Type type) {
    return type.isNumber() || type.isEntity();
  }

  private boolean mayEqual(Object raw, Type type) {
    return switch (type) {
      case AnyFact unused -> true;
      case Computed made ->
          made.role() != Type.Role.OPERAND
              && (spelled(made, raw) != null
                  || (made.listed() && raw instanceof Collection)
                  || made.mayBeTransaction()
                  || made.mayBeEntity());
      case Picked unused -> origin != Origin.PICKED;
      case Other(Object constant, Type.Misfit allowed) ->
          (allowed == Type.Misfit.ANY
                  || (allowed == Type.Misfit.ALL_BUT_NAMES && !Inputs.isName(raw)))
              && (constant == null || Operand.same(new Operand(raw, raw, false), constant, null));
      case Stored unused -> false;
      case AttributeName unused -> false;
    };
  }

  private Fit fit(
      Context context, Object raw, List<Met> met, boolean onlyMatched, boolean laterNames) {
    Met nearest = null;
    Object best = null;
    VarveException misfit = null;
    for (Met one : met) {
      context.budget().tick();
      if (nearest != null
          && (one.distance() > nearest.distance()
              || (origin == Origin.ANSWERED
                  && node.types.contains(nearest.type())
                  && !node.types.contains(one.type())))) {
        break;
      }
      Type type = one.type();
      if (type instanceof Computed made
          && made.role() != Type.Role.OPERAND
          && one.direct()
          && misfit == null
          && !mayEqual(raw, made)) {
        misfit =
            VarveException.invalid(
                Coercion.describe(raw)
                    + " is not of type "
                    + Objects.requireNonNullElse(made.type(), ValueType.BIGDEC).label());
      }
      if ((onlyMatched && one.compared() && holdsNumbers(type))
          || !(type instanceof Stored || type.isEntity())) {
        continue;
      }
      try {
        // A transaction's number stays one, but where it is compared with a transaction.
        Object value =
            type.isTransaction() && raw instanceof Long
                ? raw
                : reading(context, type, raw, laterNames || wasChecked(one));
        if (best == null || suits(value, raw) > suits(best, raw)) {
          nearest = one;
          best = value;
        }
      } catch (VarveException e) {
        if (!Inputs.isMisfit(e, type.valueType())) {
          throw e;
        }
        misfit = misfit == null && one.direct() ? e : misfit;
      }
    }
    return new Fit(best, misfit);
  }

  private boolean wasChecked(Met met) {
    return origin == Origin.DIRECT
        && met.distance() == 0
        && !(met.type() instanceof Stored stored && stored.role() == Type.Role.PULLED);
  }

  /** Among equally near types, the one that a value already has wins, and any beats nothing. */
  private static int suits(Object value, Object raw) {
    return value instanceof Nothing ? 0 : Inputs.typeOf(value) == Inputs.typeOf(raw) ? 2 : 1;
  }

  private static Object reading(Context context, Type type, Object raw, boolean laterNames) {
    Object value = Conversion.read(context, type, raw, laterNames);
    return type.isEntity() && !(value instanceof Long) ? Nothing.NOTHING : value;
  }

  private Object parts(Context context, Object raw, List<List<Integer>> paths) {
    if (raw instanceof Map<?, ?> map) {
      return entries(context, map, paths);
    }
    if (raw instanceof Set<?> items) {
      Set<@Nullable Object> set = new TreeSet<>(Ordering::compare);
      items.forEach(item -> set.add(meaning(context, item, into(paths, TypeGraph.ITEM))));
      return Collections.<@Nullable Object>unmodifiableSet(set);
    }
    if (!(raw instanceof Collection<?> items)) {
      return raw;
    }
    List<@Nullable Object> typed = new ArrayList<>(items.size());
    for (Object item : items) {
      List<List<Integer>> places = into(paths, typed.size());
      if (typed.size() == items.size() - 1) {
        places.addAll(into(paths, TypeGraph.LAST));
      }
      typed.add(meaning(context, item, places));
    }
    return Collections.<@Nullable Object>unmodifiableList(typed);
  }

  /** A map is also a collection of its keys, and binds as one of pairs. */
  private Object entries(Context context, Map<?, ?> map, List<List<Integer>> paths) {
    List<List<Integer>> items = into(paths, TypeGraph.ITEM);
    List<List<Integer>> keys = into(paths, TypeGraph.KEY);
    keys.addAll(into(items, 0));
    keys.addAll(items);
    Map<@Nullable Object, @Nullable Object> values = new TreeMap<>(Ordering::compare);
    map.forEach((key, value) -> {
      List<List<Integer>> places = into(paths, graph.placeUnder(key));
      places.addAll(into(items, 1));
      Object typedKey = meaning(context, key, keys);
      Object typedValue = meaning(context, value, places);
      if (values.containsKey(typedKey) && !Ordering.same(values.get(typedKey), typedValue)) {
        throw VarveException.invalid(
            "a map has two values for the key %s, which it spells in two ways"
                .formatted(Coercion.describe(key)));
      }
      values.put(typedKey, typedValue);
    });
    return Collections.<@Nullable Object, @Nullable Object>unmodifiableMap(values);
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

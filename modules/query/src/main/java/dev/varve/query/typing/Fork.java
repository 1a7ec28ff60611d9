package dev.varve.query.typing;

import dev.varve.model.Attribute;
import dev.varve.model.Symbol;
import dev.varve.model.ValueType;
import dev.varve.query.ast.Binding;
import dev.varve.query.ast.Body;
import dev.varve.query.ast.Clause;
import dev.varve.query.ast.Context;
import dev.varve.query.budget.Budget;
import dev.varve.query.builtin.Builtins;
import dev.varve.query.value.Inputs;
import dev.varve.query.value.Nil;
import dev.varve.query.value.Term;
import dev.varve.query.value.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A clause at which a query can be divided into cases: an {@code or}, a use of a rule, or a {@code
 * get-else}. A call that takes a built tuple apart counts as one with a single branch.
 *
 * @param args what the clause has for the head of each branch
 * @param inputs the variables that it may give an input, with the types that this meets there
 */
public record Fork(
    Clause clause, List<Term> args, List<Body> branches, Map<Term, Set<Type>> inputs) {
  /** Returns one that gives an input, or else one that the other clauses need, or else any. */
  public static @Nullable Fork of(Context context, Program query, Map<Term, List<Object>> given) {
    TypeGraphBuilder schema = new TypeGraphBuilder(context, query, given);
    Fork other = null;
    for (Clause clause : query.flat().clauses()) {
      Map<Term, Set<Type>> inputs = new HashMap<>();
      Fork fork =
          switch (clause) {
            case Clause.Use use when canDivide(use) ->
                new Fork(use, use.args(), use.rule().bodies, inputs);
            case Clause.Call call when keepsItsDefault(context, schema, query, given, call) ->
                ofDefault(call, inputs);
            case Clause.Call call -> ofSlots(query.flat(), call, inputs);
            default -> null;
          };
      if (fork == null) {
        continue;
      }
      fork.noteInputs(schema.graph, query.flat(), context.budget());
      if (fork.givesInput()) {
        if (!fork.hasTuples()) {
          return fork;
        }
      } else if (other == null || isNeededFirst(query, clause)) {
        other = fork;
      }
    }
    return other;
  }

  /** If not, it only reads a value, which has to suit just one of its branches. */
  public boolean givesInput() {
    return !inputs.isEmpty();
  }

  /** Returns the query with this body, in which one branch has replaced the clause. */
  public Program oneCase(Program query, Body flat) {
    Map<Term, Set<Type>> elsewhere = new HashMap<>();
    for (Map<Term, Set<Type>> some : List.of(inputs, query.elsewhere())) {
      some.forEach((term, types) ->
          elsewhere.computeIfAbsent(term, unused -> new LinkedHashSet<>()).addAll(types));
    }
    return query.with(flat, elsewhere);
  }

  /**
   * Tells whether all cases agree on the type of each input whose type shows in the answer. If not,
   * two of them could give one row in two forms.
   */
  public boolean readsInputsAlike(
      Context context, Program query, List<Program> cases, Map<Term, List<Object>> given) {
    Budget budget = context.budget();
    TypeGraph whole = new TypeGraphBuilder(context, query, given).graph;
    Body flat = query.flat();
    List<TypeGraph> graphs =
        cases.stream().map(one -> new TypeGraphBuilder(context, one, given).graph).toList();
    for (int slot = 0; slot < flat.variables().size(); slot++) {
      Term term = new Term.Variable(flat.variables().get(slot), slot);
      if (inputs.containsKey(term)
          || whole.sources(whole.node(flat, term), null, budget).stream().noneMatch(Type::isInput)
          || !whole.showsItsType(flat, term, budget)) {
        continue;
      }
      Set<TypeGraph.Reading> readings = new HashSet<>();
      for (int i = 0; i < cases.size(); i++) {
        TypeGraph graph = graphs.get(i);
        Body body = cases.get(i).flat();
        TypeGraph.Reading reading = graph.reading(graph.node(body, term), budget);
        // A case that has no use for the input has no say.
        if (!reading.met().isEmpty() || graph.showsItsType(body, term, budget)) {
          readings.add(reading);
        }
      }
      if (readings.size() > 1) {
        return false;
      }
    }
    return true;
  }

  private void noteInputs(TypeGraph graph, Body body, Budget budget) {
    for (int i = 0; i < clause.matched().size(); i++) {
      Term term = clause.matched().get(i);
      if (term instanceof Term.Variable
          && (!(clause instanceof Clause.Use use) || new TypeGraph.Caller(null, use).canBind(i))) {
        Set<Type> types =
            new LinkedHashSet<>(graph.sources(graph.node(body, term), clause, budget));
        if (types.removeIf(Type::isInput)
            || graph.givesInput(graph.node(body, term), clause, budget)) {
          types.removeIf(type -> !(type instanceof Type.Stored));
          // These say whether it is a default, which need not fit.
          graph.met(graph.node(body, term), List.of(), budget).stream()
              .map(TypeGraph.Met::type)
              .filter(Type::isInput)
              .forEach(types::add);
          inputs.put(term, types);
        }
      }
    }
  }

  /** The slots of a given tuple would not take their types from another case. */
  private boolean hasTuples() {
    return inputs.values().stream()
        .flatMap(Set::stream)
        .anyMatch(type -> type.valueType() == ValueType.TUPLE);
  }

  private static boolean canDivide(Clause.Use use) {
    return !use.negated()
        && !use.rule().isRecursive()
        && use.rule().bodies.stream()
            .allMatch(body -> Set.copyOf(body.head()).size() == body.head().size());
  }

  /** A default that fits its attribute takes that type, and is an input no longer. */
  private static boolean keepsItsDefault(
      Context context,
      TypeGraphBuilder schema,
      Program query,
      Map<Term, List<Object>> given,
      Clause.Call call) {
    if (!call.function().name().equals("get-else") || !(call.binding() instanceof Binding.Scalar)) {
      return false;
    }
    Attribute attribute = schema.attribute(query.flat(), call.read(), call.args().get(2));
    Term fallback = call.args().getLast();
    List<Object> values =
        fallback instanceof Term.Constant(Object value) ? List.of(value) : given.get(fallback);
    return attribute != null
        && !attribute.many()
        && values != null
        && values.stream()
            .allMatch(value ->
                !(value instanceof Nil)
                    && Inputs.valueIfItFits(context.facts(call.read()), attribute, value) == null);
  }

  private static Fork ofDefault(Clause.Call call, Map<Term, Set<Type>> inputs) {
    List<Symbol> names = Stream.of("?e", "?a", "?default", "?v").map(Symbol::new).toList();
    List<Term.Variable> head =
        names.stream().map(name -> new Term.Variable(name, names.indexOf(name))).toList();
    Term e = head.get(0);
    Term a = head.get(1);
    Term v = head.get(3);
    Clause found = new Clause.Pattern(call.text(), call.read(), List.of(e, a, v));
    List<Clause> missing =
        List.of(
            like(call, "missing?", List.of(call.args().getFirst(), e, a), null),
            like(call, "ground", List.of(head.get(2)), new Binding.Scalar(v)));
    return new Fork(
        call,
        Stream.concat(call.args().stream().skip(1), call.matched().stream()).toList(),
        List.of(new Body(head, List.of(found), names), new Body(head, missing, names)),
        inputs);
  }

  /** Returns one branch that takes slots straight from where a tuple was built, or else null. */
  private static @Nullable Fork ofSlots(Body flat, Clause.Call call, Map<Term, Set<Type>> inputs) {
    List<Term> slots =
        flat.clauses().stream()
            .filter(one ->
                one instanceof Clause.Call built
                    && built.function().name().equals("tuple")
                    && built.binding() instanceof Binding.Scalar(Term tuple)
                    && call.args().indexOf(tuple) == 0)
            .findFirst()
            .map(built -> ((Clause.Call) built).args())
            .orElse(List.of());
    Map<Integer, Binding> taken = slotsTaken(call, slots.size());
    if (taken.isEmpty() || taken.keySet().stream().anyMatch(i -> i < 0 || i >= slots.size())) {
      return null;
    }
    List<Clause> copies = new ArrayList<>();
    taken.forEach((i, binding) -> copies.add(like(call, "ground", List.of(slots.get(i)), binding)));
    List<Term.Variable> head =
        Stream.concat(slots.stream(), call.matched().stream())
            .filter(Term.Variable.class::isInstance)
            .map(Term.Variable.class::cast)
            .distinct()
            .toList();
    return new Fork(
        call, List.copyOf(head), List.of(new Body(head, copies, flat.variables())), inputs);
  }

  private static Map<Integer, Binding> slotsTaken(Clause.Call call, int slots) {
    Map<Integer, Binding> taken = new TreeMap<>();
    Binding binding = call.binding();
    if (binding != null) {
      switch (call.function().name()) {
        case "first" -> taken.put(0, binding);
        case "second" -> taken.put(1, binding);
        case "last" -> taken.put(slots - 1, binding);
        case "nth", "get" -> {
          if (call.args().get(1) instanceof Term.Constant(Long index)) {
            taken.put(Math.clamp(index, -1, slots), binding);
          }
        }
        case "ground" -> {
          if (binding instanceof Binding.Tuple(List<Binding> parts)) {
            parts.forEach(part -> taken.put(taken.size(), part));
          }
        }
        default -> {}
      }
    }
    return taken;
  }

  private static Clause like(
      Clause.Call call, String function, List<Term> args, @Nullable Binding binding) {
    return new Clause.Call(
        call.text(),
        call.source(),
        Builtins.find(new Symbol(function), args.size()),
        args,
        binding);
  }

  /** Such a clause may have to read an input that a later one gives. */
  @SuppressWarnings("ReferenceEquality")
  private static boolean isNeededFirst(Program query, Clause clause) {
    Body flat = query.flat();
    List<Clause> others = flat.clauses().stream().filter(other -> other != clause).toList();
    return new Body(List.of(), others, flat.variables()).obstacle(query.bound()) != null;
  }
}

package dev.varve.query.typing;

import dev.varve.model.Attribute;
import dev.varve.model.Symbol;
import dev.varve.model.ValueType;
import dev.varve.query.ast.Binding;
import dev.varve.query.ast.Body;
import dev.varve.query.ast.Clause;
import dev.varve.query.ast.Context;
import dev.varve.query.ast.Probe;
import dev.varve.query.ast.Rule;
import dev.varve.query.value.Term;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the {@link NameFlow} of each variable of a typed query. A conversion ends a flow, so a name
 * that the checker has already looked up leaves nothing mixed. For one thread.
 */
final class NameFlows {
  /**
   * What a clause reads, as it was written.
   *
   * @param attribute null if only the row tells
   * @param variable as in a {@link NameFlow.Place}
   */
  record Read(@Nullable Attribute attribute, TypeGraph.@Nullable Node variable) {}

  final IdentityHashMap<Clause, List<Read>> reads = new IdentityHashMap<>();
  final IdentityHashMap<Clause, NameFlow> results = new IdentityHashMap<>();

  /** The comparisons of a variable attribute's value with an input that may be a name. */
  final Set<Clause> comparingNames = Collections.newSetFromMap(new IdentityHashMap<>());

  final IdentityHashMap<Clause, GivenNames> givenNames = new IdentityHashMap<>();

  private final IdentityHashMap<Body, List<NameFlow>> flows = new IdentityHashMap<>();
  private final Context context;

  NameFlows(Context context) {
    this.context = context;
  }

  /** Returns the flows of each body's variables, or nothing if none is mixed. */
  Map<Body, List<NameFlow>> ifMixed(Body query) {
    add(query, false);
    for (Rule rule : Rule.reachableFrom(query.clauses())) {
      Body first = rule.bodies.getFirst();
      for (Body body : rule.bodies) {
        add(body, true);
        pass(body, body.head(), first);
      }
    }
    Set<NameFlow> settled = new HashSet<>();
    flows.values().forEach(all -> all.forEach(flow -> flow.settle(settled)));
    return settled.stream().anyMatch(NameFlow::isMixed) ? flows : Map.of();
  }

  /** Tells whether a call holds one of its arguments against another, for equality. */
  static boolean equates(Clause.Call call, int place) {
    return Switches.EQUALITIES.contains(call.function().name())
        && place < call.function().maxArgs();
  }

  private void add(Body body, boolean inRule) {
    BitSet seen = new BitSet();
    for (Clause clause : body.clauses()) {
      context.budget().tick();
      meet(body, clause.matched(), seen);
      switch (clause) {
        case Clause.Pattern pattern -> addPattern(body, pattern, inRule);
        case Clause.Call call -> addCall(body, call, inRule);
        case Clause.Use use -> pass(body, use.args(), use.rule().bodies.getFirst());
      }
    }
    meet(body, inRule ? body.head() : List.of(), new BitSet());
  }

  private void meet(Body body, List<? extends Term> terms, BitSet seen) {
    for (Term term : terms) {
      if (term instanceof Term.Variable variable) {
        if (seen.get(variable.slot())) {
          of(body, term).meet();
        }
        seen.set(variable.slot());
      }
    }
  }

  private void pass(Body body, List<? extends Term> terms, Body to) {
    for (int i = 0; i < terms.size(); i++) {
      of(body, terms.get(i)).merge(of(to, to.head().get(i)));
    }
  }

  private void addPattern(Body body, Clause.Pattern pattern, boolean inRule) {
    if (reads.containsKey(pattern)) {
      for (int place : new int[] {Probe.E, Probe.A, Probe.TX}) {
        of(body, pattern.at(place)).addEntities(place(null, inRule), pattern.source());
      }
      // Otherwise each attribute reads an input in its own type.
      if (pattern.reading() == Clause.Reading.TYPED || pattern.reading() == Clause.Reading.NAMING) {
        addValues(of(body, pattern.at(Probe.V)), pattern, pattern.source(), inRule);
      }
    }
  }

  private void addCall(Body body, Clause.Call call, boolean inRule) {
    List<NameFlow> args = call.args().stream().map(term -> of(body, term)).toList();
    NameFlow result = new NameFlow();
    results.put(call, result);
    for (int i = 1; i < args.size() && equates(call, i); i++) {
      boolean isMember = call.function().name().equals("contains?");
      args.get(i).merge(isMember ? args.getFirst().slot(TypeGraph.ITEM) : args.getFirst());
      args.get(i).meet();
      if (comparingNames.contains(call)) {
        args.get(i).addKeywords(place(null, inRule));
      }
    }
    GivenNames names = givenNames.get(call);
    if (names != null) {
      names.flows(args.get(names.call().key())).forEach(NameFlow::meetNames);
    }
    switch (call.function().name()) {
      case "ground" -> result.merge(args.getFirst());
      case "tuple" ->
          IntStream.range(0, args.size()).forEach(i -> result.slot(i).merge(args.get(i)));
      case "first" -> result.merge(args.getFirst().slot(0));
      case "second" -> result.merge(args.getFirst().slot(1));
      case "last", "nth", "get" -> {
        result.merge(args.getFirst().slot(TypeGraph.ITEM));
        args.stream().skip(2).forEach(result::merge);
      }
      case "get-else" -> {
        result.merge(args.getLast());
        addValues(result, call, call.read(), inRule);
      }
      case "get-some" -> {
        result.slot(0).addEntities(place(null, inRule), call.read());
        addValues(result.slot(1), call, call.read(), inRule);
      }
      case "entid" -> result.addEntities(place(null, inRule), call.read());
      case "ident", "keyword" -> result.addKeywords(place(null, inRule));
      default -> {}
    }
    if (call.binding() != null) {
      bind(body, result, call.binding());
    }
  }

  private void bind(Body body, NameFlow value, Binding binding) {
    switch (binding) {
      case Binding.Scalar(Term term) -> value.merge(of(body, term));
      case Binding.Each(Binding each) -> bind(body, value.slot(TypeGraph.ITEM), each);
      case Binding.Tuple(List<Binding> parts) ->
          IntStream.range(0, parts.size()).forEach(i -> bind(body, value.slot(i), parts.get(i)));
    }
  }

  private void addValues(NameFlow flow, Clause clause, Symbol source, boolean inRule) {
    for (Read read : reads.getOrDefault(clause, List.of())) {
      Attribute attribute = read.attribute();
      add(
          flow,
          attribute == null ? null : attribute.type(),
          place(read.variable(), inRule),
          source);
      List<ValueType> slots = attribute == null ? List.of() : attribute.tupleTypes();
      for (int i = 0; i < slots.size(); i++) {
        NameFlow slot = flow.slot(slots.size() == 1 ? TypeGraph.ITEM : i);
        add(slot, slots.get(i), place(null, inRule), source);
      }
    }
  }

  /** Takes null for any type. */
  private static void add(
      NameFlow flow, @Nullable ValueType type, NameFlow.Place place, Symbol source) {
    if (type == null || type == ValueType.REF) {
      flow.addEntities(place, source);
    }
    if (type == null || type == ValueType.KEYWORD) {
      flow.addKeywords(place);
    }
  }

  private static NameFlow.Place place(TypeGraph.@Nullable Node attribute, boolean inRule) {
    return new NameFlow.Place(attribute, new Object(), inRule);
  }

  private NameFlow of(Body body, Term term) {
    List<NameFlow> all =
        flows.computeIfAbsent(
            body, unused -> Stream.generate(NameFlow::new).limit(body.variables().size()).toList());
    return term instanceof Term.Variable variable ? all.get(variable.slot()) : new NameFlow();
  }
}

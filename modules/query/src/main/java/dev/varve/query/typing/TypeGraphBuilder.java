package dev.varve.query.typing;

import static dev.varve.query.typing.TypeGraph.ITEM;
import static dev.varve.query.typing.TypeGraph.KEY;
import static dev.varve.query.typing.TypeGraph.LAST;
import static dev.varve.query.typing.TypeGraph.STEP_BYTES;
import static dev.varve.query.typing.TypeGraph.VALUE;

import dev.varve.model.Attribute;
import dev.varve.model.BuiltIns;
import dev.varve.model.Symbol;
import dev.varve.model.ValueType;
import dev.varve.query.ast.Binding;
import dev.varve.query.ast.Body;
import dev.varve.query.ast.Clause;
import dev.varve.query.ast.Context;
import dev.varve.query.ast.Find;
import dev.varve.query.ast.Probe;
import dev.varve.query.ast.Rule;
import dev.varve.query.ast.Source;
import dev.varve.query.budget.Budget;
import dev.varve.query.builtin.Builtins;
import dev.varve.query.typing.TypeGraph.Caller;
import dev.varve.query.typing.TypeGraph.Edge;
import dev.varve.query.typing.TypeGraph.Node;
import dev.varve.query.typing.TypeGraph.Way;
import dev.varve.query.value.Inputs;
import dev.varve.query.value.Operand;
import dev.varve.query.value.Term;
import dev.varve.query.value.Type;
import dev.varve.query.value.Type.AnyFact;
import dev.varve.query.value.Type.AttributeName;
import dev.varve.query.value.Type.Computed;
import dev.varve.query.value.Type.Other;
import dev.varve.query.value.Type.Picked;
import dev.varve.query.value.Type.Stored;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Draws a query's {@link TypeGraph} from its clauses and the schema. For one thread. */
final class TypeGraphBuilder {

  final TypeGraph graph = new TypeGraph();
  final Assumptions assumptions;
  private final Context context;
  private final Body top;

  /** The result of each piece of arithmetic, with its operands. */
  private final Map<Node, List<Node>> sums = new LinkedHashMap<>();

  private final Map<Term, List<Object>> arguments;

  /** What can be noted only when the whole graph is there. */
  private final List<Runnable> onceDrawn = new ArrayList<>();

  TypeGraphBuilder(Context context, Program query, Map<Term, List<Object>> arguments) {
    this.context = context;
    this.arguments = arguments;
    this.assumptions = new Assumptions(context);
    this.top = query.flat();
    arguments.keySet().forEach(variable -> graph.node(top, variable).isArgument = true);
    add(null, top);
    for (Rule rule : Rule.reachableFrom(top.clauses())) {
      rule.bodies.forEach(body -> add(rule, body));
    }
    for (Find.Column column : query.find().columns()) {
      graph.columns.add(graph.node(top, column.variable()));
      if (column instanceof Find.Pulled pulled) {
        graph
            .columns
            .getLast()
            .types
            .add(new Stored(ValueType.REF, pulled.source(), Type.Role.PULLED));
      }
    }
    query.elsewhere().forEach((variable, types) -> addBeside(graph.node(top, variable), types));
    followTransactions();
    onceDrawn.forEach(Runnable::run);
    graph.forget();
  }

  /** Has an input meet some types, though no value passes between them. */
  private void addBeside(Node input, Set<Type> types) {
    if (input.isArgument
        || input.isCell
        || graph.sources(input, null, context.budget()).stream().anyMatch(Type::isInput)) {
      Node beside = new Node();
      beside.types.addAll(types);
      input.edges.add(new Edge(Way.SAME, beside, 0, null, false, false));
    }
  }

  private void followTransactions() {
    Budget budget = context.budget();
    follow(
        Type.Role.SHIFTED,
        one ->
            graph.mayBeTransaction(one, budget)
                && EntityKinds.of(one, budget) != TxArithmetic.Kind.UNKNOWN);
    follow(
        Type.Role.OF_ENTITY,
        one ->
            EntityKinds.of(one, budget) == TxArithmetic.Kind.UNKNOWN
                || graph.sources(one, null, budget).stream()
                    .anyMatch(type -> type.mayBeEntity() && !(type instanceof AnyFact)));
  }

  /** Gives a role to the result of all arithmetic on such operands. */
  private void follow(Type.Role role, Predicate<Node> isOperand) {
    while (sums.entrySet()
        .removeIf(
            sum -> sum.getValue().stream().anyMatch(isOperand) && shifts(sum.getKey(), role))) {
      graph.forget();
    }
  }

  private static boolean shifts(Node result, Type.Role role) {
    if (result.types.getFirst() instanceof Computed made && made.isNumber()) {
      result.types.set(0, new Computed(made.type(), made.listed(), role));
      return true;
    }
    return false;
  }

  /**
   * Returns the attribute that a term names in every row, even one that was created after the
   * basis.
   */
  @Nullable Attribute attribute(Body body, Symbol source, Term name) {
    Object sole = soleValue(body, name);
    return sole == null ? null : assumptions.attribute(context, source, sole).attribute();
  }

  /** Tells whether a node is a constant or an argument that has a name at some depth. */
  boolean isGivenNames(Node node, int depth) {
    return node.term instanceof Term.Constant(Object value)
        ? Inputs.hasName(value, depth)
        : node.isArgument && node.term != null && assumptions.hasNames(arguments, node.term, depth);
  }

  /** Returns the query's own variable that a node always stands for, or null. */
  @Nullable Node inQuery(Node node) {
    List<Edge> callers =
        node.edges.stream().filter(edge -> edge.way() == Way.OUT_OF_RULE).limit(2).toList();
    return callers.size() == 1
        ? inQuery(callers.getFirst().to())
        : graph.isVariableOf(top, node) ? node : null;
  }

  /** Returns an attribute's id, or its name if the basis lacks it. That matches nothing. */
  Term idOf(Symbol source, Term.Constant name) {
    return assumptions.attribute(context, source, name.value())
                instanceof Assumptions.Found(Attribute attribute, boolean existsYet)
            && existsYet
        ? new Term.Constant((long) Objects.requireNonNull(attribute).id())
        : name;
  }

  /** Returns the type of one place in a data pattern. */
  Type typeAt(Body body, Clause.Pattern pattern, int place) {
    Symbol source = pattern.source();
    if (context.source(source) instanceof Source.Tuples) {
      return new Other(null);
    }
    Attribute attribute = attribute(body, source, pattern.at(Probe.A));
    Type transaction = new Stored(ValueType.REF, source, Type.Role.TRANSACTION);
    return switch (place) {
      case Probe.E ->
          attribute != null
                  && attribute.id() >= BuiltIns.TX_INSTANT
                  && attribute.id() <= BuiltIns.TX_REASON
              ? transaction
              : new Stored(ValueType.REF, source);
      case Probe.A -> new AttributeName(source);
      case Probe.V -> attribute == null ? new AnyFact() : new Stored(attribute.type(), source);
      case Probe.TX -> transaction;
      default -> new Stored(ValueType.BOOLEAN, source);
    };
  }

  @SuppressWarnings("ReferenceEquality")
  private @Nullable Object soleValue(Body body, Term term) {
    return term instanceof Term.Constant(Object value)
        ? value
        : body == top && arguments.containsKey(term)
            ? assumptions.soleValue(arguments, term)
            : null;
  }

  private void add(@Nullable Rule within, Body body) {

    for (Clause clause : body.clauses()) {
      context.budget().tick();
      switch (clause) {
        case Clause.Pattern pattern -> addPattern(within != null, body, pattern);
        case Clause.Call call -> addCall(within, body, call);
        case Clause.Use use -> addUse(body, new Caller(within, use));
      }
    }
  }

  private void addUse(Body body, Caller caller) {
    for (Body inner : caller.use.rule().bodies) {
      context.budget().hold((long) STEP_BYTES * inner.head().size());
      for (int i = 0; i < inner.head().size(); i++) {
        Node argument = graph.node(body, caller.use.args().get(i));
        Node parameter = graph.node(inner, inner.head().get(i));
        argument.edges.add(new Edge(Way.INTO_RULE, parameter, i, caller, true, true));
        parameter.edges.add(new Edge(Way.OUT_OF_RULE, argument, i, caller, false, true));
      }
    }
  }

  private void addPattern(boolean inRule, Body body, Clause.Pattern pattern) {
    if (context.source(pattern.source()) instanceof Source.Facts) {
      for (int place : new int[] {Probe.E, Probe.A, Probe.TX, Probe.ADDED}) {
        graph.node(body, pattern.at(place)).types.add(typeAt(body, pattern, place));
      }
      Attribute attribute = attribute(body, pattern.source(), pattern.at(Probe.A));
      graph.node(body, pattern.at(Probe.E)).isAttribute |=
          attribute != null
              && (attribute.id() == BuiltIns.VALUE_TYPE || attribute.id() == BuiltIns.CARDINALITY);
      addValue(graph.node(body, pattern.at(Probe.V)), body, pattern.source(), pattern.at(Probe.A));
      return;
    }
    pattern.terms().forEach(term -> graph.node(body, term).isCell = true);
    if (inRule
        || pattern.terms().stream()
            .anyMatch(term -> term instanceof Term.Constant || arguments.containsKey(term))) {
      // The pattern picks some of the tuples, and the others may hold anything.
      pattern
          .terms()
          .forEach(
              term -> graph.node(body, term).types.add(inRule ? new Other(null) : new Picked()));
    }
  }

  private void addValue(Node value, Body body, Symbol db, Term name) {
    Attribute attribute = attribute(body, db, name);
    if (attribute == null) {
      value.types.add(new AnyFact());
      if (name instanceof Term.Variable) {
        onceDrawn.add(() ->
            value.isOfGivenAttribute |=
                graph.sources(graph.node(body, name), null, context.budget()).stream()
                        .anyMatch(Type::isInput)
                    || graph.node(body, name).isCell);
      }
    } else if (attribute.type() != ValueType.TUPLE) {
      value.types.add(new Stored(attribute.type(), db));
    } else {
      value.tuple = new Stored(ValueType.TUPLE, db);
      List<ValueType> slots = attribute.tupleTypes();
      for (int i = 0; i < slots.size(); i++) {
        slot(value, slots.size() == 1 ? ITEM : i).types.add(new Stored(slots.get(i), db));
      }
      slot(value, LAST).types.add(new Stored(slots.getLast(), db));
    }
  }

  private void addCall(@Nullable Rule within, Body body, Clause.Call call) {
    List<Node> args = call.args().stream().map(term -> graph.node(body, term)).toList();
    Node result = graph.result(call);
    if (call.binding() != null) {
      bind(body, call, result, call.binding());
    }
    Symbol db = context.sourceOf(call);
    if (call.function().readsDatabase()) {
      Type.Role role = call.function().name().equals("entid") ? Type.Role.NAMED : Type.Role.VALUE;
      args.get(1).types.add(new Stored(ValueType.REF, db, role));
    } else if (Builtins.calculates(call.function())) {
      sums.put(result, args);
    }
    noteArguments(call, args);
    switch (call.function().name()) {
      case "=", "!=", "==", "<", "<=", ">", ">=", "compare" -> {
        args.stream().skip(1).forEach(other -> compare(args.getFirst(), other));
        result.types.add(Builtins.resultOf(call.function().name()));
      }
      case "min", "max" -> args.forEach(arg -> join(Way.COMPARED, result, arg, true));
      case "contains?" -> {
        compare(part(args.getFirst(), ITEM), args.get(1));
        compare(part(args.getFirst(), KEY), args.get(1));
      }
      case "ground" -> {
        pass(result, args.getFirst());
        if (within != null) {
          addGround(within, body, call);
        }
      }
      case "tuple" -> {
        result.tuple = new Computed(ValueType.TUPLE);
        for (int i = 0; i < args.size(); i++) {
          pass(slot(result, i), args.get(i));
        }
        if (!args.isEmpty()) {
          pass(slot(result, LAST), args.getLast());
        }
      }
      case "first" -> pass(result, part(args.getFirst(), 0));
      case "second" -> pass(result, part(args.getFirst(), 1));
      case "last" -> pass(result, part(args.getFirst(), LAST));
      case "nth", "get" -> {
        Term key = within != null ? call.args().get(1) : asConstant(body, call.args().get(1));
        Object index = key instanceof Term.Constant(Object value) ? value : null;
        if (index == null || index instanceof Long) {
          int place = index instanceof Long at ? Math.clamp(at, 0, Short.MAX_VALUE) : ITEM;
          pass(result, part(args.getFirst(), place));
        }
        pass(result, part(args.getFirst(), valueUnder(key)));
        compare(args.get(1), part(args.getFirst(), KEY));
        if (args.size() == 3) {
          addDefault(body, call);
        }
      }
      case "get-else" -> {
        addValue(result, body, call.read(), call.args().get(2));
        // A constant of the attribute's own type is just one more of its values.
        if (!(call.args().getLast() instanceof Term.Constant(Object value)
            && !(value instanceof Number || Inputs.isName(value))
            && result.types.stream()
                .anyMatch(
                    type -> type instanceof Stored && type.valueType() == Inputs.typeOf(value)))) {
          addDefault(body, call);
        }
      }
      case "get-some" -> {
        slot(result, 0).types.add(new AttributeName(call.read()));
        result.tuple = new Stored(ValueType.TUPLE, db);
        call.args().stream()
            .skip(2)
            .forEach(name -> addValue(slot(result, 1), body, call.read(), name));
      }
      case "entid" -> result.types.add(new Stored(ValueType.REF, db));
      case "t->tx" -> result.types.add(new Stored(ValueType.REF, db, Type.Role.TRANSACTION));
      case "ident", "keyword" -> result.types.add(new Stored(ValueType.KEYWORD, db));
      case "date" -> {
        result.types.add(new Stored(ValueType.DATE, db));
        result.isComputedDay = true;
      }
      default -> result.types.add(Builtins.resultOf(call.function().name()));
    }
  }

  private void noteArguments(Clause.Call call, List<Node> args) {
    String name = call.function().name();
    Predicate<Object> test = Builtins.testsFor(call.function());
    if (test != null) {
      addTest(args.getFirst(), test);
    } else if (name.equals("=") || name.equals("!=") || name.equals("contains?")) {
      for (int i = 0; i < 2; i++) {
        if (call.args().get(i) instanceof Term.Constant(Object value)) {
          noteTest(
              name.equals("contains?") && i == 1 ? part(args.getFirst(), ITEM) : args.get(1 - i),
              name.equals("contains?") && value instanceof Collection<?> all
                  ? all
                  : List.of(value));
        }
      }
    }
    if (CallChecker.takesOperands(call)) {
      args.forEach(arg -> arg.isOperand = true);
    }
    if (name.equals("inst-ms") || (Builtins.isOfDates(call.function()) && args.size() == 2)) {
      Node instant = new Node();
      instant.types.add(new Computed(ValueType.INSTANT, false, Type.Role.OPERAND));
      compare(args.getFirst(), instant);
    }
  }

  /** Notes that a clause compares a value with some constants, if that value is an input. */
  private void noteTest(Node value, Collection<?> constants) {
    Predicate<Object> test =
        input -> constants.stream().anyMatch(one -> Operand.sameInputs(input, one));
    onceDrawn.add(() -> {
      if (graph.isInput(value, List.of(), context.budget())) {
        addTest(value, test);
      }
    });
  }

  private static void addTest(Node value, Predicate<Object> test) {
    value.testedFor = value.testedFor == null ? test : value.testedFor.or(test);
  }

  /**
   * A rule grounds either a default for what its other bodies find, which may be anything, or one
   * of a list of values. A column of a wider table may have several types, so only its names have
   * to fit.
   */
  private void addGround(Rule within, Body body, Clause.Call ground) {
    Node result = graph.result(ground);
    Other value = other(soleValue(body, ground.args().getFirst()));
    result.types.add(value);
    Type.Misfit allowed =
        ground.args().getFirst() instanceof Term.Variable
                || (body.head().size() == 1 && ground.matched().size() == 1)
            ? Type.Misfit.NONE
            : Type.Misfit.ALL_BUT_NAMES;
    for (Term term : ground.matched()) {
      int place = body.head().indexOf(term);
      if (place < 0
          || body.clauses().stream().allMatch(TypeGraphBuilder::isGround)
          || within.bodies.stream().allMatch(each -> grounds(each, each.head().get(place)))) {
        onceDrawn.add(() -> {
          if (graph.hasToFit(graph.node(body, term), context.budget())) {
            result.types.set(0, new Other(value.constant(), allowed));
          }
        });
      }
    }
  }

  private static boolean grounds(Body body, Term term) {
    return body.clauses().stream()
        .anyMatch(clause -> isGround(clause) && clause.matched().contains(term));
  }

  private static boolean isGround(Clause clause) {
    return clause instanceof Clause.Call call && call.function().name().equals("ground");
  }

  /**
   * An argument with one value picks a part just as a constant does, unless some other kind of
   * clause may change what it means.
   */
  private Term asConstant(Body body, Term key) {
    Object sole =
        key instanceof Term.Variable variable
                && body.clauses().stream()
                    .filter(clause -> clause.slots().get(variable.slot()))
                    .allMatch(clause ->
                        clause instanceof Clause.Call call
                            && Set.of("nth", "get").contains(call.function().name()))
            ? soleValue(body, key)
            : null;
    return sole == null ? key : new Term.Constant(sole);
  }

  private void addDefault(Body body, Clause.Call call) {
    Node result = graph.result(call);
    pass(result, graph.node(body, call.args().getLast()));
    result.types.add(other(soleValue(body, call.args().getLast())));
  }

  private void bind(Body body, Clause call, Node value, Binding binding) {
    switch (binding) {
      case Binding.Scalar(Term term) -> {
        value.boundBy = call;
        pass(graph.node(body, term), value);
      }
      case Binding.Each(Binding each) -> bind(body, call, part(value, ITEM), each);
      case Binding.Tuple(List<Binding> parts) -> {
        for (int i = 0; i < parts.size(); i++) {
          bind(body, call, part(value, i), parts.get(i));
        }
      }
    }
  }

  /** Returns a part that is taken from a whole. */
  private Node part(Node whole, int place) {
    return part(whole, place, true);
  }

  /** Returns a part that goes to make a whole. */
  private Node slot(Node whole, int place) {
    return part(whole, place, false);
  }

  private Node part(Node whole, int place, boolean taken) {
    Node part = new Node();
    graph.places = Math.max(graph.places, place + 1);
    whole.edges.add(new Edge(Way.TO_PART, part, place, null, !taken, taken));
    part.edges.add(new Edge(Way.TO_WHOLE, whole, place, null, taken, !taken));
    return part;
  }

  private static void pass(Node to, Node from) {
    join(Way.SAME, to, from, true);
  }

  private static void compare(Node one, Node other) {
    join(Way.COMPARED, one, other, false);
  }

  private static void join(Way way, Node one, Node other, boolean takesOther) {
    one.edges.add(new Edge(way, other, 0, null, takesOther, false));
    other.edges.add(new Edge(way, one, 0, null, false, way == Way.SAME));
  }

  private int valueUnder(Term key) {
    if (!(key instanceof Term.Constant(Object value))) {
      return VALUE;
    }
    graph.namedKeys.putIfAbsent(TypeGraph.textOf(value), VALUE - 2 - graph.namedKeys.size());
    return graph.placeUnder(value);
  }

  private static Other other(@Nullable Object value) {
    return new Other(value instanceof Iterable || value instanceof Map ? null : value);
  }
}

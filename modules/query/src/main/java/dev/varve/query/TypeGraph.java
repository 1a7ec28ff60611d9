package dev.varve.query;

import dev.varve.db.Db;
import dev.varve.model.Attribute;
import dev.varve.model.Keyword;
import dev.varve.model.Symbol;
import dev.varve.model.ValueType;
import dev.varve.model.VarveException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Where the values of one run of a query can go, and which types they meet there. It is drawn from
 * the clauses and the schema alone, so it is the same for every plan.
 *
 * <p>A node is a variable, a constant or a part of one. A path leads into a node's value, as a
 * place in a tuple does. For one thread.
 */
final class TypeGraph {
  /** In a path, besides an index: any item of a collection, its last, and any key of a map. */
  static final int ITEM = -1;

  static final int LAST = -2;
  static final int KEY = -3;

  /** Any value of a map. The places below are those of the values under single keys. */
  private static final int VALUE = -4;

  static final int DEEPEST_PATH = 3;
  private static final int STEP_BYTES = 128;

  /** What the values in some place are. */
  sealed interface Type {}

  /**
   * Values of one type. An entity is a ref, and is named in the database given.
   *
   * @param pulled whether only the answer's pull asks for it, which {@link Checks} does not see
   */
  record Stored(ValueType type, @Nullable Db db, boolean pulled) implements Type {
    Stored(ValueType type, @Nullable Db db) {
      this(type, db, false);
    }
  }

  record AttributeName(Db db) implements Type {}

  /** The values of any attribute, refs too. */
  record AnyFact() implements Type {}

  /** Whatever a function makes, as opposed to what it passes on. */
  record Computed() implements Type {}

  /**
   * Whatever some default, list of tuples or other branch gives: one known constant, or with null
   * anything.
   */
  record Other(@Nullable Object constant) implements Type {}

  /** A column of a list of which the query's constants or arguments pick some tuples. */
  record Picked() implements Type {}

  /**
   * A type that a value meets.
   *
   * @param distance the calls on the way there. Passing a value to a rule does not count
   * @param compared whether one of those calls only compares the value, outside any tuple
   * @param direct false if the value is only compared with an argument that goes on to meet the
   *     type. It then takes the type if it can, but need not
   */
  record Met(Type type, int distance, boolean compared, boolean direct) {}

  static final class Node {
    private final List<Type> types = new ArrayList<>(1);
    private final List<Edge> edges = new ArrayList<>(1);
    private boolean isArgument;
    private boolean isVariable;
    private boolean isConstant;
    private int slot;

    /** The call that binds a variable to this result, or to this part of one. */
    private @Nullable Clause boundBy;

    /** The type in which a {@code get-else} gives any default that fits it. */
    private @Nullable ValueType defaultsTo;

    boolean isArgument() {
      return isArgument;
    }

    /** Tells whether a clause of its own body fixes its type. */
    boolean hasOwnType() {
      return types.stream().anyMatch(type -> type instanceof Stored || isEntity(type));
    }

    List<Type> ownTypes() {
      return types;
    }
  }

  private enum Way {
    SAME,
    COMPARED,
    TO_PART,
    TO_WHOLE,
    INTO_RULE,
    OUT_OF_RULE
  }

  /**
   * One way from a node.
   *
   * @param place in a whole, or among a rule's parameters
   * @param upstream whether the node may get its value from the one that this leads to
   * @param downstream whether the node may pass its value on to that one
   */
  private record Edge(
      Way way, Node to, int place, @Nullable Caller caller, boolean upstream, boolean downstream) {}

  /** One use of a rule, in the body of another or, with null, of the query. */
  private static final class Caller {
    final @Nullable Rule within;
    final Clause.Use use;
    private @Nullable Set<Rule> reached;

    Caller(@Nullable Rule within, Clause.Use use) {
      this.within = within;
      this.use = use;
    }

    boolean canBind(int parameter) {
      BitSet others = new BitSet();
      others.set(0, use.args().size());
      others.clear(parameter);
      return !use.negated() && use.rule().obstacle(others) == null;
    }

    /** Tells whether a value that came in by this use can be returned to another. */
    @SuppressWarnings("ReferenceEquality")
    boolean returnsTo(Caller other) {
      reached = reached == null ? Rule.reachableFrom(List.of(use)) : reached;
      return other == this || reached.contains(other.within);
    }
  }

  /** The caller is the outermost one by which the value has come into a rule. */
  private record Visit(
      Node node, List<Integer> path, boolean compared, boolean direct, @Nullable Caller caller) {
    Visit(Node node, List<Integer> path) {
      this(node, path, false, true, null);
    }
  }

  private record Reached(Visit visit, int distance) {}

  private record Origin(Node node, List<Integer> path) {}

  private record Passing(Origin origin, @Nullable ValueType type) {}

  private record Flow(Visit visit, @Nullable Edge cameBy) {}

  private final Context context;
  private final Map<Term, List<Given>> arguments;
  private final List<Body> bodies = new ArrayList<>();
  private final IdentityHashMap<Body, Map<Term, Node>> variables = new IdentityHashMap<>();

  /** A constant that was passed to an inlined rule is one object in several clauses. */
  private final IdentityHashMap<Given, Node> constants = new IdentityHashMap<>();

  private final Map<Origin, List<Met>> found = new HashMap<>();
  private final Map<String, Integer> namedKeys = new HashMap<>();
  private final Set<Passing> passing = new HashSet<>();
  private final IdentityHashMap<Clause, BitSet> givers = new IdentityHashMap<>();

  /** The result of each call that finds an instant's day. */
  private final IdentityHashMap<Clause, Node> days = new IdentityHashMap<>();

  private int places;

  TypeGraph(Context context, Program query, Map<Term, List<Given>> arguments) {
    this.context = context;
    this.arguments = arguments;
    arguments.keySet().forEach(variable -> node(query.flat(), variable).isArgument = true);
    add(null, query.flat());
    for (Rule rule : Rule.reachableFrom(query.flat().clauses())) {
      rule.bodies.forEach(body -> add(rule, body));
    }
    for (Find.Column column : query.find().columns()) {
      if (column instanceof Find.Pulled pulled
          && context.named().get(pulled.source()) instanceof Source.Facts facts) {
        node(query.flat(), pulled.variable())
            .types
            .add(new Stored(ValueType.REF, facts.db(), true));
      }
    }
    typeDays();
  }

  /** Makes a date of each instant's day that meets one, which others may then meet. */
  private void typeDays() {
    for (boolean changed = true; changed; ) {
      changed = false;
      for (Node day : days.values()) {
        if (!day.hasOwnType() && meets(day, ValueType.DATE)) {
          day.types.set(0, new Stored(ValueType.DATE, null));
          found.clear();
          changed = true;
        }
      }
    }
  }

  /** Tells whether a call finds an instant's day, and has to give it as a date and not as text. */
  boolean givesDate(Clause.Call call) {
    Node day = days.get(call);
    if (day == null || !day.hasOwnType()) {
      return false;
    }
    if (meets(day, ValueType.STRING)) {
      throw VarveException.invalid("this day meets both a date and a text: make its text with str");
    }
    return true;
  }

  private boolean meets(Node node, ValueType type) {
    return met(node, List.of(), context.budget()).stream()
        .anyMatch(met -> met.type() instanceof Stored stored && stored.type() == type);
  }

  /** Returns the bodies that will run: the query's own, and then those of its rules. */
  List<Body> bodies() {
    return bodies;
  }

  Node node(Body body, Term term) {
    Node node =
        switch (term) {
          case Term.Variable _ ->
              variables
                  .computeIfAbsent(body, _ -> new HashMap<>())
                  .computeIfAbsent(term, _ -> new Node());
          case Term.Constant(Given given) -> constants.computeIfAbsent(given, _ -> new Node());
          default -> new Node();
        };
    node.isVariable = term instanceof Term.Variable;
    node.isConstant = term instanceof Term.Constant;
    node.slot = term instanceof Term.Variable variable ? variable.slot() : -1;
    return node;
  }

  /** Returns the values that a variable of the query's own body is given, or null. */
  @Nullable List<Given> argument(Term variable) {
    return arguments.get(variable);
  }

  /** Extends a path. The places that no clause names are all alike. */
  List<Integer> into(List<Integer> path, int place) {
    List<Integer> longer = new ArrayList<>(path);
    longer.add(Math.min(place, places));
    return longer;
  }

  /** Returns the place of a map's value. Those under keys that no clause names are all alike. */
  int placeUnder(@Nullable Object key) {
    return namedKeys.getOrDefault(textOf(key), VALUE - 1);
  }

  /** Tells whether a value is a map's key that some clause asks for by name. */
  boolean isNamedKey(Object value, List<Integer> path) {
    return !path.isEmpty() && path.getLast() == KEY && namedKeys.containsKey(textOf(value));
  }

  /** Returns the types that a node's value, or a part of it, meets. The nearest come first. */
  List<Met> met(Node node, List<Integer> path, Budget budget) {
    return path.size() > DEEPEST_PATH
        ? List.of()
        : found.computeIfAbsent(new Origin(node, path), origin -> search(origin, budget));
  }

  /**
   * Follows an open value through the calls and rules that pass it on, and notes each as a giver.
   *
   * @param type the one that it has where it is not given
   */
  void passOn(Node node, List<Integer> path, @Nullable ValueType type, Budget budget) {
    if (!passing.add(new Passing(new Origin(node, path), type))) {
      return;
    }
    Set<Flow> seen = new HashSet<>();
    Deque<Flow> waiting = new ArrayDeque<>(List.of(new Flow(new Visit(node, path), null)));
    for (Flow flow = waiting.poll(); flow != null; flow = waiting.poll()) {
      Node from = flow.visit().node();
      budget.work(1L + from.edges.size());
      for (Edge edge : from.edges) {
        Node to = edge.to();
        Visit next = passes(edge, flow.cameBy()) ? follow(flow.visit(), edge) : null;
        if (next == null
            || to.isArgument
            || to.isConstant
            || (to.defaultsTo != null && to.defaultsTo == type)) {
          continue;
        }
        Caller caller = edge.way() == Way.OUT_OF_RULE ? edge.caller() : null;
        Clause giver = caller != null ? caller.use : edge.way() == Way.SAME ? from.boundBy : null;
        if (giver != null && to.isVariable) {
          givers.computeIfAbsent(giver, _ -> new BitSet()).set(to.slot);
        }
        Flow onward = new Flow(next, edge.way() == Way.INTO_RULE ? edge : null);
        if (seen.add(onward)) {
          budget.hold(STEP_BYTES);
          waiting.add(onward);
        }
      }
    }
    budget.hold((long) -STEP_BYTES * seen.size());
  }

  /** Returns the variables to which a call or a rule's use may pass an open value on. */
  BitSet gives(Clause clause) {
    return givers.getOrDefault(clause, new BitSet());
  }

  /** A rule does not give what it only tests, nor a value back where it came from. */
  @SuppressWarnings("ReferenceEquality")
  private static boolean passes(Edge edge, @Nullable Edge intoRule) {
    Caller caller = edge.way() == Way.OUT_OF_RULE ? edge.caller() : null;
    return edge.downstream()
        && (caller == null
            || ((intoRule == null
                    || (intoRule.caller() == caller && intoRule.place() != edge.place()))
                && caller.canBind(edge.place())));
  }

  /**
   * Tells whether a value, or a part of it, surely comes from attributes that are not refs or from
   * functions. What it is then compared or joined with does not make it an entity.
   */
  static boolean isPlain(Node node, List<Integer> path, Budget budget) {
    boolean plain = false;
    Set<Visit> seen = new HashSet<>();
    Deque<Visit> waiting = new ArrayDeque<>(List.of(new Visit(node, path)));
    for (Visit visit = waiting.poll(); visit != null; visit = waiting.poll()) {
      Node at = visit.node();
      if (at.isConstant || !seen.add(visit)) {
        continue;
      }
      budget.hold((1L + at.edges.size()) * STEP_BYTES);
      List<Type> types = visit.path().isEmpty() ? at.types : List.of();
      if (types.stream().anyMatch(TypeGraph::isEntity)) {
        return false;
      }
      boolean known =
          at.types.contains(new Computed()) || types.stream().anyMatch(Stored.class::isInstance);
      plain |= known;
      // A variable fits all of its clauses, and a function's result is any one of its sources.
      if (known && at.isVariable) {
        continue;
      }
      List<Edge> sources = at.edges.stream().filter(TypeGraph::givesValue).toList();
      boolean anyFact = at.types.stream().anyMatch(AnyFact.class::isInstance);
      if (sources.isEmpty() && !anyFact) {
        sources = at.edges.stream().filter(edge -> edge.way() == Way.OUT_OF_RULE).toList();
      }
      if ((sources.isEmpty() && !known) || (anyFact && !at.isVariable)) {
        return false;
      }
      for (Edge edge : sources) {
        Visit next = follow(visit, edge);
        if (next != null) {
          waiting.add(next);
        } else if (edge.way() == Way.TO_WHOLE) {
          return false;
        }
      }
    }
    return plain;
  }

  /**
   * Tells whether a value, or a part of it, can only be one that the caller wrote, since nothing
   * that is stored or computed is joined with it or passed to it.
   */
  static boolean isWritten(Node node, List<Integer> path, Budget budget) {
    Set<Visit> seen = new HashSet<>();
    Deque<Visit> waiting = new ArrayDeque<>(List.of(new Visit(node, path)));
    for (Visit visit = waiting.poll(); visit != null; visit = waiting.poll()) {
      if (visit.node().isConstant || visit.node().isArgument || !seen.add(visit)) {
        continue;
      }
      budget.work(1L + visit.node().edges.size());
      for (Type type : visit.node().types) {
        if (appliesAt(type, visit.path()) && !isWritten(type)) {
          return false;
        }
      }
      for (Edge edge : visit.node().edges) {
        Visit next = edge.upstream() || edge.way() == Way.OUT_OF_RULE ? follow(visit, edge) : null;
        if (next != null) {
          waiting.add(next);
        }
      }
    }
    return true;
  }

  static boolean isWritten(Type type) {
    return type instanceof Other || type instanceof Picked;
  }

  /** What may be anything may have any parts. */
  private static boolean appliesAt(Type type, List<Integer> path) {
    return path.isEmpty() || !(type instanceof Stored || type instanceof AttributeName);
  }

  static boolean isEntity(Type type) {
    return type instanceof AttributeName
        || (type instanceof Stored stored && stored.type() == ValueType.REF);
  }

  private static boolean givesValue(Edge edge) {
    return edge.upstream() && (edge.caller() == null || edge.caller().canBind(edge.place()));
  }

  private static List<Met> search(Origin origin, Budget budget) {
    Set<Met> met = new LinkedHashSet<>();
    Set<Visit> seen = new HashSet<>();
    Deque<Reached> waiting = new ArrayDeque<>();
    waiting.add(new Reached(new Visit(origin.node(), origin.path()), 0));
    long heldBytes = 0;
    for (Reached at = waiting.poll(); at != null; at = waiting.poll()) {
      Visit visit = at.visit();
      if (!seen.add(visit)) {
        continue;
      }
      long bytes = (1L + visit.node().edges.size()) * STEP_BYTES;
      budget.hold(bytes);
      heldBytes += bytes;
      for (Type type : visit.node().types) {
        if (appliesAt(type, visit.path())) {
          met.add(new Met(type, at.distance(), visit.compared(), visit.direct()));
        }
      }
      for (Edge edge : visit.node().edges) {
        Visit next = follow(visit, edge);
        if (next != null && edge.caller() != null) {
          waiting.addFirst(new Reached(next, at.distance()));
        } else if (next != null) {
          waiting.addLast(new Reached(next, at.distance() + 1));
        }
      }
    }
    budget.hold((long) met.size() * STEP_BYTES - heldBytes);
    return List.copyOf(met);
  }

  @SuppressWarnings("ReferenceEquality")
  private static @Nullable Visit follow(Visit from, Edge edge) {
    List<Integer> path = from.path();
    Caller caller = from.caller();
    switch (edge.way()) {
      case SAME, COMPARED -> {}
      case TO_PART -> {
        if (path.isEmpty() || !overlap(path.getFirst(), edge.place())) {
          return null;
        }
        path = path.subList(1, path.size());
      }
      case TO_WHOLE -> {
        if (path.size() == DEEPEST_PATH) {
          return null;
        }
        path = new ArrayList<>(path);
        path.addFirst(edge.place());
      }
      case INTO_RULE -> caller = caller == null ? edge.caller() : caller;
      case OUT_OF_RULE -> {
        if (caller != null && edge.caller() != null && !caller.returnsTo(edge.caller())) {
          return null;
        }
        caller = caller == edge.caller() ? null : caller;
      }
    }
    boolean compared = from.compared() || (edge.way() == Way.COMPARED && path.isEmpty());
    boolean direct = from.direct() && !(from.compared() && from.node().isArgument);
    return new Visit(edge.to(), path, compared, direct, caller);
  }

  private static boolean overlap(int place, int other) {
    return place == other
        || ((place == ITEM || other == ITEM) && Math.min(place, other) >= LAST)
        || Math.max(place, other) == VALUE;
  }

  private void add(@Nullable Rule within, Body body) {
    bodies.add(body);
    for (Clause clause : body.clauses()) {
      context.budget().tick();
      switch (clause) {
        case Clause.Pattern pattern -> addPattern(within != null, body, pattern);
        case Clause.Call call -> addCall(within != null, body, call);
        case Clause.Use use -> addUse(body, new Caller(within, use));
      }
    }
  }

  private void addUse(Body body, Caller caller) {
    for (Body inner : caller.use.rule().bodies) {
      context.budget().hold((long) STEP_BYTES * inner.head().size());
      for (int i = 0; i < inner.head().size(); i++) {
        Node argument = node(body, caller.use.args().get(i));
        Node parameter = node(inner, inner.head().get(i));
        argument.edges.add(new Edge(Way.INTO_RULE, parameter, i, caller, true, true));
        parameter.edges.add(new Edge(Way.OUT_OF_RULE, argument, i, caller, false, true));
      }
    }
  }

  private void addPattern(boolean inRule, Body body, Clause.Pattern pattern) {
    if (context.source(pattern.source()) instanceof Source.Facts(Db db, boolean _)) {
      node(body, pattern.at(Probe.E)).types.add(entity(db));
      node(body, pattern.at(Probe.A)).types.add(new AttributeName(db));
      addValue(node(body, pattern.at(Probe.V)), db, pattern.at(Probe.A), inRule);
      node(body, pattern.at(Probe.TX)).types.add(entity(db));
    } else if (inRule
        || pattern.terms().stream()
            .anyMatch(term -> term instanceof Term.Constant || arguments.containsKey(term))) {
      // The pattern picks some of the tuples, and the others may hold anything.
      pattern
          .terms()
          .forEach(term -> node(body, term).types.add(inRule ? new Other(null) : new Picked()));
    }
  }

  private void addValue(Node value, Db db, Term name, boolean inRule) {
    List<Given> names =
        name instanceof Term.Constant(Given given)
            ? List.of(given)
            : inRule ? List.of() : arguments.getOrDefault(name, List.of());
    Attribute attribute = names.size() == 1 ? Probe.attribute(db, names.getFirst()) : null;
    if (attribute == null) {
      value.types.add(names.size() == 1 ? new Other(null) : new AnyFact());
    } else if (attribute.type() != ValueType.TUPLE) {
      value.types.add(new Stored(attribute.type(), db));
    } else {
      List<ValueType> slots = attribute.tupleTypes();
      for (int i = 0; i < slots.size(); i++) {
        slot(value, slots.size() == 1 ? ITEM : i).types.add(new Stored(slots.get(i), db));
      }
      slot(value, LAST).types.add(new Stored(slots.getLast(), db));
    }
  }

  private void addCall(boolean inRule, Body body, Clause.Call call) {
    List<Node> args = call.args().stream().map(term -> node(body, term)).toList();
    Node result = new Node();
    if (call.binding() != null) {
      bind(body, call, result, call.binding());
    }
    Db db = context.database(call);
    if (db != null && call.function().readsDatabase()) {
      args.get(1).types.add(entity(db));
    }
    switch (call.function().name()) {
      case "=", "!=", "==", "<", "<=", ">", ">=", "compare" ->
          args.stream().skip(1).forEach(other -> compare(args.getFirst(), other));
      case "min", "max" -> args.forEach(arg -> join(Way.COMPARED, result, arg, true));
      case "contains?" -> {
        compare(part(args.getFirst(), ITEM), args.get(1));
        compare(part(args.getFirst(), KEY), args.get(1));
      }
      case "ground" -> {
        pass(result, args.getFirst());
        if (inRule) {
          result.types.add(other(call.args().getFirst()));
        }
      }
      case "tuple" -> {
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
        Term key = inRule ? call.args().get(1) : asConstant(body, call.args().get(1));
        Object index = key instanceof Term.Constant(Given given) ? given.raw() : null;
        if (index == null || index instanceof Long) {
          int place = index instanceof Long at ? Math.clamp(at, 0, Short.MAX_VALUE) : ITEM;
          pass(result, part(args.getFirst(), place));
        }
        pass(result, part(args.getFirst(), valueUnder(key)));
        compare(args.get(1), part(args.getFirst(), KEY));
        if (args.size() == 3) {
          addDefault(result, args.getLast(), call.args().getLast(), inRule);
        }
      }
      case "get-else" -> {
        addValue(result, context.database(source(call)), call.args().get(2), inRule);
        if (!result.types.isEmpty() && result.types.getFirst() instanceof Stored stored) {
          result.defaultsTo = stored.type() == ValueType.REF ? ValueType.LONG : stored.type();
        }
        addDefault(result, args.getLast(), call.args().getLast(), inRule);
      }
      case "get-some" -> {
        Db read = context.database(source(call));
        slot(result, 0).types.add(new AttributeName(read));
        call.args().stream().skip(2).forEach(name -> addValue(slot(result, 1), read, name, inRule));
      }
      case "entid", "t->tx" -> result.types.add(new Stored(ValueType.REF, db));
      case "ident", "keyword" -> result.types.add(new Stored(ValueType.KEYWORD, db));
      case "date" -> {
        result.types.add(args.size() == 1 ? new Stored(ValueType.DATE, db) : new Computed());
        if (args.size() == 2) {
          days.put(call, result);
        }
      }
      default -> result.types.add(new Computed());
    }
  }

  /**
   * An argument with one value picks a part just as a constant does, unless some other kind of
   * clause may change what it means.
   */
  private Term asConstant(Body body, Term key) {
    List<Given> values = arguments.getOrDefault(key, List.of());
    return values.size() == 1
            && key instanceof Term.Variable variable
            && body.clauses().stream()
                .filter(clause -> clause.slots().get(variable.slot()))
                .allMatch(clause ->
                    clause instanceof Clause.Call call
                        && Set.of("nth", "get").contains(call.function().name()))
        ? new Term.Constant(values.getFirst())
        : key;
  }

  private void addDefault(Node result, Node fallback, Term term, boolean inRule) {
    pass(result, fallback);
    List<Given> values = inRule ? List.of() : arguments.getOrDefault(term, List.of());
    result.types.add(other(values.size() == 1 ? new Term.Constant(values.getFirst()) : term));
  }

  private void bind(Body body, Clause call, Node value, Binding binding) {
    switch (binding) {
      case Binding.Scalar(Term term) -> {
        value.boundBy = call;
        pass(node(body, term), value);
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
    places = Math.max(places, place + 1);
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
    if (!(key instanceof Term.Constant(Given given))) {
      return VALUE;
    }
    namedKeys.putIfAbsent(textOf(given.raw()), VALUE - 2 - namedKeys.size());
    return placeUnder(given.raw());
  }

  private static String textOf(@Nullable Object key) {
    return key instanceof Keyword(String text) ? text : String.valueOf(key);
  }

  private static Type entity(Db db) {
    return new Stored(ValueType.REF, db);
  }

  private static Type other(Term term) {
    return new Other(
        term instanceof Term.Constant(Given given)
                && !(given.raw() instanceof Iterable || given.raw() instanceof Map)
            ? given.raw()
            : null);
  }

  private static Symbol source(Clause.Call call) {
    return ((Term.SourceName) call.args().getFirst()).name();
  }
}

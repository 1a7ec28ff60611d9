package dev.varve.query.typing;

import dev.varve.model.Keyword;
import dev.varve.model.ValueType;
import dev.varve.query.ast.Body;
import dev.varve.query.ast.Clause;
import dev.varve.query.ast.Rule;
import dev.varve.query.budget.Budget;
import dev.varve.query.builtin.Conversion;
import dev.varve.query.value.Term;
import dev.varve.query.value.Type;
import dev.varve.query.value.Type.AnyFact;
import dev.varve.query.value.Type.AttributeName;
import dev.varve.query.value.Type.Computed;
import dev.varve.query.value.Type.Other;
import dev.varve.query.value.Type.Stored;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where the values of a query can go, and which types they meet there. It is drawn from the clauses
 * and the schema alone, so it is the same for every plan.
 *
 * <p>A node is a variable, a constant or a part of one. A path leads into a node's value, as a
 * place in a tuple does. Once the query is typed, any thread may ask it.
 */
final class TypeGraph {
  /** In a path, besides an index: any item of a collection, its last, and any key of a map. */
  static final int ITEM = -1;

  static final int LAST = -2;
  static final int KEY = -3;

  /** Any value of a map. The places below are those of the values under single keys. */
  static final int VALUE = -4;

  static final int DEEPEST_PATH = 3;
  private static final int MOST_PATHS = 16;

  /** A node with more edges, as where a rule of many bodies is used, is searched only once. */
  private static final int MANY = 64;

  static final int STEP_BYTES = 128;

  /**
   * A type that a value meets.
   *
   * @param distance the calls on the way there. Passing a value to a rule does not count
   * @param compared whether one of those calls only compares the value. {@link #met} does not count
   *     a comparison of a tuple that has it
   * @param direct false if the value is only compared with an argument that goes on to meet the
   *     type. It then takes the type if it can, but need not
   * @param inRule whether the value gets there by being passed to a rule
   */
  record Met(Type type, int distance, boolean compared, boolean direct, boolean inRule) {
    private Met further(int calls) {
      return new Met(type, distance + calls, compared, direct, inRule);
    }

    private Met ofAnyConstant() {
      return type instanceof Other other
          ? new Met(new Other(null, other.allowed()), distance, compared, direct, inRule)
          : this;
    }
  }

  static final class Node {
    final List<Type> types = new ArrayList<>(1);
    final List<Edge> edges = new ArrayList<>(1);
    boolean isArgument;
    boolean isVariable;
    boolean isConstant;

    /** The variable or constant that it stands for, if any. */
    @Nullable Term term;

    /** The call that binds a variable to this result, or to this part of one. */
    @Nullable Clause boundBy;

    /** What it is if it is a tuple, whose types are those of its parts. */
    @Nullable Type tuple;

    /** Whether a pattern finds it by what only attributes have. */
    boolean isAttribute;

    /** Whether a list of tuples binds it. */
    boolean isCell;

    /**
     * Whether a function makes something of its value, and not only compares it or passes it on.
     */
    boolean isOperand;

    /** Whether it is the value of a variable attribute that inputs name. */
    boolean isOfGivenAttribute;

    boolean isComputedDay;

    /** Holds for the inputs that a clause tells apart here, as {@code :all} from any year. */
    @Nullable Predicate<Object> testedFor;

    private @Nullable Boolean isUniform;

    private boolean isNoted() {
      return isOperand || isOfGivenAttribute || isComputedDay || testedFor != null;
    }
  }

  enum Way {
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
  record Edge(
      Way way, Node to, int place, @Nullable Caller caller, boolean upstream, boolean downstream) {}

  /** One use of a rule, in the body of another or, with null, of the query. */
  static final class Caller {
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
  record Visit(
      Node node, List<Integer> path, boolean compared, boolean direct, @Nullable Caller caller) {
    Visit(Node node, List<Integer> path) {
      this(node, path, false, true, null);
    }
  }

  private record Reached(Visit visit, int distance) {}

  private record Origin(Node node, List<Integer> path) {}

  private record Flow(Visit visit, @Nullable Edge cameBy) {}

  private final IdentityHashMap<Body, Map<Term, Node>> variables = new IdentityHashMap<>();

  /** A constant that was passed to an inlined rule is one object in several clauses. */
  private final IdentityHashMap<Term, Node> constants = new IdentityHashMap<>();

  private final IdentityHashMap<Clause, Node> results = new IdentityHashMap<>();
  private final Map<Origin, Found> found = new ConcurrentHashMap<>();
  private final Map<Visit, Found> foundBeyond = new ConcurrentHashMap<>();
  private final Map<Origin, Onward> reached = new ConcurrentHashMap<>();
  private final Map<Node, List<Found>> foundInParts = new HashMap<>();
  final Map<String, Integer> namedKeys = new HashMap<>();

  /** The conversions that may refuse an input once it has come to a node. */
  private final Map<Node, List<Conversion>> refusing = new HashMap<>();

  /** The node of each column of the answer. */
  final List<Node> columns = new ArrayList<>();

  /** One more than the highest index that a clause names. */
  int places;

  /** What a value meets, the places in it that some clause looks into, and its noted nodes. */
  private record Found(List<Met> met, Set<Integer> parts, List<Node> noted) {}

  /**
   * What a value meets where it goes, and the nodes that then hold all of it.
   *
   * @param outer those of them that it reaches without being passed to a rule
   */
  private record Onward(List<Met> met, List<Node> holders, List<Node> outer) {}

  /** Drops what has been found, after a node's type has changed. */
  void forget() {
    found.clear();
    foundBeyond.clear();
    reached.clear();
  }

  boolean isSmall() {
    return found.size() + reached.size()
        <= MOST_PATHS
            * (constants.size()
                + results.size()
                + variables.values().stream().mapToInt(Map::size).sum());
  }

  /**
   * Tells whether all that a node is connected with has at most one type, a stored one, and no
   * parts. No search from it can then find anything, and in a rule of many bodies each would go
   * through them all.
   */
  boolean isUniform(Node node, Budget budget) {
    if (node.isUniform == null) {
      List<Node> all = new ArrayList<>(List.of(node));
      Set<Node> seen = new HashSet<>(all);
      Set<Type> types = new HashSet<>();
      boolean hasParts = false;
      for (int i = 0; i < all.size(); i++) {
        Node at = all.get(i);
        budget.work(1L + at.edges.size());
        types.addAll(at.types);
        hasParts |=
            at.tuple != null || at.edges.stream().anyMatch(edge -> edge.way() == Way.TO_PART);
        at.edges.stream().map(Edge::to).filter(seen::add).forEach(all::add);
      }
      boolean isUniform =
          !hasParts && types.size() <= 1 && types.stream().allMatch(Stored.class::isInstance);
      all.forEach(one -> one.isUniform = isUniform);
    }
    return Objects.requireNonNull(node.isUniform);
  }

  Node result(Clause.Call call) {
    return results.computeIfAbsent(call, unused -> new Node());
  }

  Node node(Body body, Term term) {
    Node node =
        switch (term) {
          case Term.Variable unused ->
              variables
                  .computeIfAbsent(body, unused2 -> new HashMap<>())
                  .computeIfAbsent(term, unused2 -> new Node());
          case Term.Constant unused -> constants.computeIfAbsent(term, unused2 -> new Node());
          default -> new Node();
        };
    node.isVariable = term instanceof Term.Variable;
    node.isConstant = term instanceof Term.Constant;
    node.term = term;

    return node;
  }

  boolean isVariableOf(Body body, Node node) {
    return node.isVariable && variables.getOrDefault(body, Map.of()).containsValue(node);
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
    return path.size() > DEEPEST_PATH ? List.of() : found(node, path, budget).met();
  }

  private Found found(Node node, List<Integer> path, Budget budget) {
    // A search may rest for its budget, so it runs outside the map's lock.
    Origin origin = new Origin(node, path);
    Found known = found.get(origin);
    if (known == null) {
      known = search(new Visit(node, path), true, budget);
      found.put(origin, known);
    }
    return known;
  }

  /** Returns what a value meets, and then what each of its parts does. */
  private List<Found> metByParts(Node node, Budget budget) {
    return foundInParts.computeIfAbsent(
        node,
        unused -> {
          List<Found> all = new ArrayList<>();
          Deque<List<Integer>> paths = new ArrayDeque<>(List.of(List.of()));
          for (List<Integer> path = paths.poll(); path != null; path = paths.poll()) {
            Found here = found(node, path, budget);
            all.add(here);
            for (int place : path.size() < DEEPEST_PATH ? here.parts() : Set.<Integer>of()) {
              paths.add(into(path, place));
            }
          }
          return all;
        });
  }

  /** Tells whether a value, or any part of it, meets such a type. */
  boolean meetsAny(Node node, Predicate<Type> test, Budget budget) {
    return metByParts(node, budget).stream()
        .flatMap(part -> part.met().stream())
        .map(Met::type)
        .anyMatch(test);
  }

  /** What decides the type in which an input is read. */
  record Reading(Set<Type> met, boolean needsCopies) {}

  Reading reading(Node node, Budget budget) {
    Set<Type> types = new HashSet<>();
    metByParts(node, budget).forEach(part -> part.met().forEach(met -> types.add(met.type())));
    types.remove(new Other(null));
    return new Reading(types, needsCopies(node, budget));
  }

  /** Tells whether a value reaches a column, a function, or a comparison with an input. */
  boolean showsItsType(Body query, Term term, Budget budget) {
    List<Node> head = query.head().stream().map(column -> node(query, column)).toList();
    Onward onward = onward(node(query, term), List.of(), budget);
    return onward.holders().stream().anyMatch(one -> one.isOperand || head.contains(one))
        || onward.met().stream().anyMatch(met -> met.compared() && met.type().isInput());
  }

  /** Tells whether a value, or any part of it, is matched with stored values. */
  boolean isMatched(Node node, Budget budget) {
    return metByParts(node, budget).stream()
        .flatMap(part -> part.met().stream())
        .anyMatch(met -> met.type() instanceof Stored && !met.compared());
  }

  /** Tells whether no one conversion of an input serves all the clauses that it reaches. */
  boolean needsCopies(Node node, Budget budget) {
    for (Found part : metByParts(node, budget)) {
      Set<Type> types = new HashSet<>();
      for (Met met : part.met()) {
        Type type = met.type();
        if (type instanceof Computed made && made.role() == Type.Role.OPERAND) {
          continue;
        }
        if (type instanceof Stored stored && !type.isTransaction()) {
          types.add(new Stored(stored.type(), stored.source()));
        } else if (type.valueType() == ValueType.STRING) {
          types.add(new Stored(ValueType.STRING, null));
        } else if (type.isEntity() || !(type.isInput() || met.compared())) {
          return true;
        } else if (!type.isInput()) {
          types.add(type);
        }
      }
      if (types.size() > 1 || isReadApart(part)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Tells whether a function needs an input as it was written, and not in the type that it meets: a
   * whole number's, that of a clause which may not have to hold, or that of a computed value.
   */
  private static boolean isReadApart(Found part) {
    List<Met> stored = part.met().stream().filter(met -> met.type() instanceof Stored).toList();
    return part.noted().stream().anyMatch(node -> node.isOperand)
        && (stored.isEmpty()
            ? part.met().stream().anyMatch(met -> met.type().readsText())
            : stored.stream().anyMatch(met -> met.type().isWhole() && !met.compared())
                || stored.stream().anyMatch(met -> met.type().valueType() == ValueType.DATE)
                || (stored.stream().anyMatch(Met::inRule)
                    && stored.stream()
                        .allMatch(
                            met -> met.type().isNumber() && (met.inRule() || met.compared()))));
  }

  /** Tells whether a number meets attributes only inside rules, and need not match any of them. */
  boolean needNotMatch(Node node, Budget budget) {
    return met(node, List.of(), budget).stream()
            .allMatch(met -> met.inRule() || met.compared() || !(met.type() instanceof Stored))
        && !mustBe(node, null, Stored.class::isInstance, new HashMap<>());
  }

  boolean isTestedFor(Node node, List<Integer> path, Object input, Budget budget) {
    return found(node, path, budget).noted().stream()
        .anyMatch(one -> one.testedFor != null && one.testedFor.test(input));
  }

  boolean meetsGivenAttribute(Node node, Budget budget) {
    return found(node, List.of(), budget).noted().stream().anyMatch(one -> one.isOfGivenAttribute);
  }

  boolean meetsComputedDay(Node node, Budget budget) {
    return found(node, List.of(), budget).noted().stream().anyMatch(one -> one.isComputedDay);
  }

  /** Tells whether some clause takes a part out of a value, into a variable. */
  boolean isTakenOut(Node node, int place, Budget budget) {
    return onward(node, List.of(place), budget).holders().stream().anyMatch(one -> one.isVariable);
  }

  /** Tells whether an input that a rule gives is of no use unless it fits a stored type. */
  boolean hasToFit(Node variable, Budget budget) {
    Onward onward = onward(variable, List.of(), budget);
    Predicate<Type> isMatched =
        type ->
            type instanceof AttributeName
                || (type instanceof Stored stored && stored.role() != Type.Role.PULLED);
    if (onward.outer().stream()
        .anyMatch(one -> one.isVariable && mustBe(one, null, isMatched, new HashMap<>()))) {
      return true;
    }
    return onward.met().stream().anyMatch(met -> isMatched.test(met.type()))
        && onward.met().stream().allMatch(met -> isMatched.test(met.type()) || met.type().isInput())
        && onward.outer().stream().noneMatch(one -> one.isArgument || one.isConstant || one.isCell);
  }

  /** As {@link #sources}, for the members of a collection. */
  Set<Type> members(Node node, Budget budget) {
    return sourcesAt(node, List.of(ITEM), budget);
  }

  /** As {@link #sources}, for a part of a value. */
  static Set<Type> sourcesAt(Node node, List<Integer> path, Budget budget) {
    return sources(List.of(new Visit(node, path)), null, budget);
  }

  boolean mayBeTransaction(Node node, Budget budget) {
    return Stream.concat(node.types.stream(), sources(node, null, budget).stream())
        .anyMatch(Type::mayBeTransaction);
  }

  /** Tells whether a value has to be an entity, and yet need not be a transaction. */
  static boolean isAnyEntity(Node node) {
    return node.types.stream().anyMatch(Type::isAnyEntity)
        && !mustBe(node, null, Type::isTransaction, new HashMap<>());
  }

  /** Tells whether a rule can hold for an argument only if that is an entity. */
  static boolean takesEntity(Clause.Use use, Node argument) {
    return mustBe(argument, use, Type::isAnyEntity, new HashMap<>());
  }

  /** Takes the one use of a rule to ask, or null for all the clauses that have to hold. */
  @SuppressWarnings("ReferenceEquality")
  private static boolean mustBe(
      Node node, Clause.@Nullable Use only, Predicate<Type> test, Map<Node, Boolean> known) {
    // A recursive use adds no way for its rule to hold.
    Boolean must = known.putIfAbsent(node, true);
    if (must != null || (only == null && node.types.stream().anyMatch(test))) {
      return must == null || must;
    }
    Map<Caller, Boolean> inEveryBody = new HashMap<>();
    for (Edge edge : node.edges) {
      Caller caller = edge.way() == Way.INTO_RULE ? edge.caller() : null;
      if (caller != null && (only == null ? !caller.use.negated() : caller.use == only)) {
        inEveryBody.merge(caller, mustBe(edge.to(), null, test, known), Boolean::logicalAnd);
      }
    }
    known.put(node, inEveryBody.containsValue(true));
    return inEveryBody.containsValue(true);
  }

  boolean mayBeDecimal(Node variable, Budget budget) {
    Predicate<Type> allows =
        type -> type.valueType() == null || type.valueType() == ValueType.BIGDEC;
    return variable.types.stream().allMatch(allows)
        && Stream.of(List.<Integer>of(), List.of(ITEM))
            .flatMap(path -> met(variable, path, budget).stream())
            .anyMatch(met -> !met.compared() && allows.test(met.type()));
  }

  /**
   * As {@link #met}, but only for where the value itself goes, and not for what other branches put
   * in its place. The distance is 0 for the node's own types, and otherwise 1.
   */
  List<Met> reached(Node node, List<Integer> path, Budget budget) {
    return onward(node, path, budget).met();
  }

  /** Has a conversion tried, before any row is read, on every input that can come to a node. */
  void refuse(Node node, Conversion conversion) {
    refusing.computeIfAbsent(node, unused -> new ArrayList<>()).add(conversion);
  }

  /** Returns the conversions that may refuse an input, or a part of it, on its way. */
  List<Conversion> refusing(Node node, List<Integer> path, Budget budget) {
    return refusing.isEmpty()
        ? List.of()
        : onward(node, path, budget).holders().stream()
            .flatMap(holder -> refusing.getOrDefault(holder, List.of()).stream())
            .toList();
  }

  private Onward onward(Node node, List<Integer> path, Budget budget) {
    Onward known = reached.get(new Origin(node, path));
    if (known != null) {
      return known;
    }
    Set<Met> met = new LinkedHashSet<>();
    Set<Node> holders = new LinkedHashSet<>();
    Set<Node> outer = new LinkedHashSet<>();
    Set<Flow> seen = new HashSet<>();
    Set<Node> passed = new HashSet<>(Set.of(node));
    Deque<Flow> waiting = new ArrayDeque<>(List.of(new Flow(new Visit(node, path), null)));
    for (Flow flow = waiting.poll(); flow != null; flow = waiting.poll()) {
      Visit visit = flow.visit();
      if (visit.path().isEmpty()) {
        holders.add(visit.node());
        if (visit.caller() == null) {
          outer.add(visit.node());
        }
      }
      budget.work(1L + visit.node().edges.size());
      for (Type type : visit.node().types) {
        if (appliesAt(type, visit.path())) {
          met.add(
              new Met(
                  type,
                  visit.node().equals(node) ? 0 : 1,
                  visit.compared(),
                  true,
                  visit.caller() != null));
        }
      }
      for (Edge edge : visit.node().edges) {
        Visit next = isBackIntoRule(edge, flow) ? null : follow(visit, edge);
        if (next == null) {
          continue;
        }
        if (edge.way() == Way.COMPARED
            || (edge.upstream() && visit.node().isVariable && edge.way() == Way.SAME)) {
          // What it is compared with, or what another call binds the same variable to.
          if (!passed.contains(edge.to())) {
            sources(List.of(next), visit.node(), budget)
                .forEach(type ->
                    met.add(
                        new Met(
                            type,
                            1,
                            next.compared() || edge.way() == Way.COMPARED,
                            true,
                            visit.caller() != null)));
          }
        } else if (passes(edge, flow.cameBy()) || edge.way() == Way.TO_PART) {
          Flow onward = new Flow(next, edge.caller() == null ? null : edge);
          if (seen.add(onward)) {
            passed.add(next.node());
            waiting.add(onward);
          }
        }
      }
    }
    known = new Onward(List.copyOf(met), List.copyOf(holders), List.copyOf(outer));
    reached.put(new Origin(node, path), known);
    return known;
  }

  @SuppressWarnings("ReferenceEquality")
  private static boolean isBackIntoRule(Edge edge, Flow flow) {
    Edge last = flow.cameBy();
    return last != null
        && last.way() == Way.OUT_OF_RULE
        && last.caller() == edge.caller()
        && last.place() == edge.place();
  }

  /**
   * Returns the types that a variable's values may have. An input counts as {@link Other}.
   *
   * @param clause the one call or use of a rule to ask, or null for all that the variable is in
   */
  Set<Type> sources(Node variable, @Nullable Clause clause, Budget budget) {
    return clause == null
        ? sources(List.of(new Visit(variable, List.of())), null, budget)
        : sources(givenBy(variable, clause), variable, budget);
  }

  private static Set<Type> sources(List<Visit> from, @Nullable Node asker, Budget budget) {
    Set<Type> types = new LinkedHashSet<>();
    Set<Visit> seen = new HashSet<>();
    Deque<Visit> waiting = new ArrayDeque<>();
    from.forEach(one -> waiting.add(new Visit(one.node(), one.path(), false, true, one.caller())));
    for (Visit visit = waiting.poll(); visit != null; visit = waiting.poll()) {
      Node at = visit.node();
      if (at.equals(asker) || !seen.add(visit)) {
        continue;
      }
      budget.work(1L + at.edges.size());
      if (at.isConstant || at.isArgument) {
        types.add(new Other(null));
        continue;
      }
      List<Type> own = new ArrayList<>();
      for (Type type : at.types) {
        if (appliesAt(type, visit.path())) {
          // What min or max returns is a computed number.
          own.add(
              visit.compared() && type.isNumber() && !type.mayBeTransaction()
                  ? Computed.NUMBER
                  : type);
        }
      }
      if (at.tuple != null && visit.path().isEmpty()) {
        own.add(at.tuple);
      }
      Predicate<Type> decides =
          type -> !type.isEntity() && (type.isNumber() || type.valueType() != null);
      if (at.isVariable && own.stream().anyMatch(decides)) {
        own.stream().filter(decides).forEach(types::add);
        continue;
      }
      types.addAll(own);
      // A parameter that its rule only tests is whatever the caller has, which an asker is not
      // told.
      if (own.isEmpty()
          && at.edges.stream()
              .noneMatch(
                  edge -> givesValue(edge) || (asker == null && edge.way() == Way.OUT_OF_RULE))) {
        types.add(new Other(null));
      }
      for (Edge edge : at.edges) {
        Visit next = givesValue(edge) || edge.way() == Way.OUT_OF_RULE ? follow(visit, edge) : null;
        if (next != null) {
          waiting.add(next);
        } else if (edge.upstream() && edge.way() == Way.TO_WHOLE) {
          types.add(new AnyFact());
        }
      }
    }
    return types;
  }

  /**
   * Tells whether a clause may give a variable an input. Unlike {@link #sources}, this counts one
   * that has been matched with a stored value on its way.
   */
  boolean givesInput(Node variable, Clause clause, Budget budget) {
    return hasInput(givenBy(variable, clause), variable, budget);
  }

  /** As {@link #givesInput}, for any clause or caller. */
  boolean mayHoldInput(Node node, Budget budget) {
    return hasInput(List.of(new Visit(node, List.of())), null, budget);
  }

  /**
   * Tells whether a value can only be a stored one, which has not passed {@code min} or {@code
   * max}.
   */
  boolean isOnlyStored(Node node, Budget budget) {
    return sources(node, null, budget).stream()
            .allMatch(type -> type instanceof Stored || type instanceof AnyFact)
        && !mayHoldInput(node, budget)
        && !comesFrom(List.of(new Visit(node, List.of())), null, Visit::compared, budget);
  }

  private static boolean hasInput(List<Visit> from, @Nullable Node variable, Budget budget) {
    Predicate<Node> isInput = at -> at.isConstant || at.isArgument || at.isCell;
    return comesFrom(from, variable, visit -> isInput.test(visit.node()), budget);
  }

  /** Tells whether a part of a value may come from a node, at a depth in it, that passes a test. */
  static boolean comesFrom(
      Node node, List<Integer> path, BiPredicate<Node, Integer> test, Budget budget) {
    return comesFrom(
        List.of(new Visit(node, path)),
        null,
        visit -> test.test(visit.node(), visit.path().size()),
        budget);
  }

  private static boolean comesFrom(
      List<Visit> from, @Nullable Node variable, Predicate<Visit> test, Budget budget) {
    Set<Visit> seen = new HashSet<>();
    Deque<Visit> waiting = new ArrayDeque<>(from);
    for (Visit visit = waiting.poll(); visit != null; visit = waiting.poll()) {
      Node at = visit.node();
      if (at.equals(variable) || !seen.add(visit)) {
        continue;
      }
      if (test.test(visit)) {
        return true;
      }
      budget.work(1L + at.edges.size());
      for (Edge edge : at.edges) {
        Visit next = givesValue(edge) || edge.way() == Way.OUT_OF_RULE ? follow(visit, edge) : null;
        if (next != null) {
          waiting.add(next);
        }
      }
    }
    return false;
  }

  @SuppressWarnings("ReferenceEquality")
  private static List<Visit> givenBy(Node variable, Clause clause) {
    Visit start = new Visit(variable, List.of());
    return variable.edges.stream()
        .filter(edge ->
            edge.upstream()
                && clause == (edge.caller() == null ? edge.to().boundBy : edge.caller().use))
        .flatMap(edge -> Stream.ofNullable(follow(start, edge)))
        .toList();
  }

  /** A rule does not give a value back where it came from. */
  @SuppressWarnings("ReferenceEquality")
  private static boolean passes(Edge edge, @Nullable Edge last) {
    Edge intoRule = last != null && last.way() == Way.INTO_RULE ? last : null;
    Caller caller = edge.way() == Way.OUT_OF_RULE ? edge.caller() : null;
    return edge.downstream()
        && (caller == null
            || intoRule == null
            || (intoRule.caller() == caller && intoRule.place() != edge.place()));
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
      if (types.stream().anyMatch(Type::isEntity)) {
        return false;
      }
      boolean known =
          at.types.stream().anyMatch(Computed.class::isInstance)
              || types.stream().anyMatch(Stored.class::isInstance);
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
  boolean isInput(Node node, List<Integer> path, Budget budget) {
    if (node.isVariable && node.edges.isEmpty()) {
      // The checker has made it, for a result.
      return false;
    }
    Set<Visit> seen = new HashSet<>();
    Deque<Visit> waiting = new ArrayDeque<>(List.of(new Visit(node, path)));
    for (Visit visit = waiting.poll(); visit != null; visit = waiting.poll()) {
      if (visit.node().isConstant || visit.node().isArgument || !seen.add(visit)) {
        continue;
      }
      budget.work(1L + visit.node().edges.size());
      for (Type type : visit.node().types) {
        if (appliesAt(type, visit.path()) && !type.isInput()) {
          return false;
        }
      }
      for (Edge edge : visit.node().edges) {
        Visit next = givesValue(edge) || edge.way() == Way.OUT_OF_RULE ? follow(visit, edge) : null;
        if (next != null
            && !(edge.caller() != null && edge.caller().use.rule().guarded == edge.place())) {
          waiting.add(next);
        }
      }
    }
    return true;
  }

  /** What may be anything may have any parts. */
  private static boolean appliesAt(Type type, List<Integer> path) {
    return path.isEmpty()
        || (type instanceof Computed made
            ? made.listed() && path.size() == 1 && path.getFirst() >= LAST
            : !(type instanceof Stored || type instanceof AttributeName));
  }

  private static boolean givesValue(Edge edge) {
    return edge.upstream() && (edge.caller() == null || edge.caller().canBind(edge.place()));
  }

  /** Returns what a value meets once it has left a rule, without what many bodies have alike. */
  private Found beyond(Visit exit, Budget budget) {
    Found known = foundBeyond.get(exit);
    if (known == null) {
      Found all = search(exit, false, budget);
      boolean isTable =
          all.met().stream().filter(met -> met.type() instanceof Other).count() > MANY;
      Set<List<Boolean>> notes = new HashSet<>();
      known =
          new Found(
              all.met().stream()
                  .map(met -> isTable ? met.ofAnyConstant() : met)
                  .distinct()
                  .toList(),
              all.parts(),
              all.noted().stream()
                  .filter(one ->
                      one.testedFor != null
                          || notes.add(
                              List.of(one.isOperand, one.isOfGivenAttribute, one.isComputedDay)))
                  .toList());
      foundBeyond.put(exit, known);
    }
    return known;
  }

  private Found search(Visit start, boolean shares, Budget budget) {
    Set<Integer> parts = new HashSet<>();
    Set<Node> noted = new HashSet<>();
    Set<Met> met = new LinkedHashSet<>();
    Set<Visit> seen = new HashSet<>();
    Deque<Reached> waiting = new ArrayDeque<>();
    waiting.add(new Reached(start, 0));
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
          met.add(
              new Met(
                  type, at.distance(), visit.compared(), visit.direct(), visit.caller() != null));
        }
      }
      if (visit.path().isEmpty() && visit.node().isNoted()) {
        noted.add(visit.node());
      }
      for (Edge edge : visit.node().edges) {
        Visit next = follow(visit, edge);
        if (edge.way() == Way.TO_PART && visit.path().isEmpty()) {
          parts.add(edge.place());
        } else if (next != null
            && shares
            && edge.way() == Way.OUT_OF_RULE
            && visit.caller() == null
            && next.node().edges.size() > MANY) {
          Found beyond = beyond(next, budget);
          budget.work(beyond.met().size() + beyond.noted().size());
          for (Met one : beyond.met()) {
            met.add(one.further(at.distance()));
          }
          parts.addAll(beyond.parts());
          noted.addAll(beyond.noted());
        } else if (next != null && edge.caller() != null) {
          waiting.addFirst(new Reached(next, at.distance()));
        } else if (next != null) {
          waiting.addLast(new Reached(next, at.distance() + 1));
        }
      }
    }
    budget.hold((long) met.size() * STEP_BYTES - heldBytes);
    return new Found(
        met.stream().sorted(Comparator.comparingInt(Met::distance)).toList(),
        Set.copyOf(parts),
        List.copyOf(noted));
  }

  @SuppressWarnings("ReferenceEquality")
  static @Nullable Visit follow(Visit from, Edge edge) {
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

  static String textOf(@Nullable Object key) {
    String text = key instanceof Keyword keyword ? keyword.text() : String.valueOf(key);
    return text.startsWith(":") ? text.substring(1) : text;
  }
}

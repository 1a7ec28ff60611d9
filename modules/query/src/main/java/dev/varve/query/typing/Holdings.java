package dev.varve.query.typing;

import dev.varve.model.ValueType;
import dev.varve.model.VarveException;
import dev.varve.query.ast.Binding;
import dev.varve.query.ast.Body;
import dev.varve.query.ast.Clause;
import dev.varve.query.ast.Source;
import dev.varve.query.budget.Budget;
import dev.varve.query.typing.TypeGraph.Met;
import dev.varve.query.typing.TypeGraph.Node;
import dev.varve.query.value.Term;
import dev.varve.query.value.Type;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds what each variable of one body holds, and which clause gives it that. Refuses a variable
 * whose clauses can never agree.
 */
final class Holdings {
  private final TypeChecker checker;
  private final TypeGraph graph;
  private final Budget budget;
  private final Body body;
  private final Map<Term, Holding> held = new HashMap<>();
  private final Map<Term, Clause> givers = new HashMap<>();

  /** The variables that may hold several names of one entity. */
  final Set<Term> aliased = new HashSet<>();

  /** The parameters in which the caller has an entity. */
  final Map<Term, Type> callersEntities = new HashMap<>();

  /** Data patterns, then calls, then rules: the order in which they are asked to give a value. */
  private final List<Clause> clauses;

  Holdings(TypeChecker checker, Body body) {
    this.checker = checker;
    this.graph = checker.graph;
    this.budget = checker.context.budget();
    this.body = body;
    this.clauses = new ArrayList<>(body.clauses());
    clauses.sort(
        Comparator.comparingInt(
            c -> c instanceof Clause.Pattern ? 0 : c instanceof Clause.Call ? 1 : 2));
  }

  Holding of(Term term) {
    return term instanceof Term.Constant
        ? ofInput(term)
        : held.getOrDefault(term, Holding.Plain.VALUE);
  }

  /** Returns what an argument or a constant is held as. */
  Holding ofInput(Term term) {
    Node node = graph.node(body, term);
    return graph.needsCopies(node, budget) || !graph.isMatched(node, budget)
        ? new Holding.Written(node, true)
        : Holding.Plain.ARGUMENT;
  }

  void put(Term variable, Holding holding) {
    held.putIfAbsent(variable, holding);
  }

  @SuppressWarnings("ReferenceEquality")
  boolean isGivenBy(Clause clause, Term term) {
    return givers.get(term) == clause;
  }

  boolean isRulesConstant(Term term) {
    return givers.get(term) instanceof Clause.Use use
        && written(use.args()).stream().allMatch(i -> isGivenBy(use, use.args().get(i)));
  }

  /** Returns the parameters that hold inputs as they were written, if these do. */
  BitSet passedOn(BitSet written) {
    written.stream()
        .mapToObj(body.head()::get)
        .forEach(one -> put(one, new Holding.Written(graph.node(body, one), false)));
    followInputs();
    return written(body.head());
  }

  void find() {
    followInputs();
    Map<Term, List<Clause>> users = new LinkedHashMap<>();
    for (Clause clause : clauses) {
      for (Term term : new LinkedHashSet<>(clause.matched())) {
        if (term instanceof Term.Variable && !held.containsKey(term)) {
          users.computeIfAbsent(term, unused -> new ArrayList<>()).add(clause);
        }
      }
    }
    users.forEach(this::type);
  }

  /** Tells whether all that a call can return is an input as it was written, or a part of one. */
  boolean passesWritten(Clause.Call call) {
    List<Term> passed = call.passed();
    return !call.function().readsDatabase()
        && passed.stream()
            .allMatch(term -> term instanceof Term.Constant || of(term) instanceof Holding.Written)
        && passed.stream().anyMatch(term -> graph.needsCopies(graph.node(body, term), budget));
  }

  /** Returns the stored types of the numbers that a call's result is matched with. */
  Set<ValueType> numbersMatched(Clause.Call call) {
    Set<ValueType> types = EnumSet.noneOf(ValueType.class);
    for (Type type : matchedWithNumber(call)) {
      if (type.isEntity() || (type instanceof Type.Stored && type.isNumber())) {
        types.add(type.isEntity() ? ValueType.LONG : type.valueType());
      }
    }
    return types;
  }

  private List<Type> matchedWithNumber(Clause.Call call) {
    Node result = graph.result(call);
    return call.picksExtreme()
            || result.types.stream().anyMatch(t -> t instanceof Type.Computed && t.isNumber())
        ? graph
            .reached(
                result,
                call.function().name().equals("range") ? List.of(TypeGraph.ITEM) : List.of(),
                budget)
            .stream()
            .filter(met -> !met.compared() && met.distance() > 0)
            .map(Met::type)
            .toList()
        : List.of();
  }

  /**
   * A computed number is read by each clause, just as an input is, unless a data pattern beside its
   * call leaves it only one type.
   */
  private boolean computesForSeveral(Clause.Call call) {
    int types = numbersMatched(call).size();
    return types > 1
        || (types == 1
            && call.matched().stream()
                .flatMap(term -> graph.node(body, term).types.stream())
                .noneMatch(type -> type.isNumber() || type.isEntity()))
        || (!call.picksExtreme()
            && matchedWithNumber(call).stream()
                .anyMatch(type -> type instanceof Type.AnyFact || (types == 0 && type.isNumber())));
  }

  private void followInputs() {
    for (int before = -1; before != held.size(); ) {
      before = held.size();
      for (Clause clause : clauses) {
        budget.tick();
        // A rule gives only what no list or call can, and is asked about the rest.
        if (!(clause instanceof Clause.Use) || before == held.size()) {
          for (Term term : passedBy(clause)) {
            if (held.get(term) instanceof Holding.Name) {
              throw SharedVariable.refusal(
                  ("%s is an input in %s, and a stored or computed name of an entity elsewhere: use"
                          + " a variable for each type, and compare them after entid or t->tx")
                      .formatted(((Term.Variable) term).name(), clause.text()));
            }
            // A list is converted even for a value that is only tested, and then found by hash.
            boolean free =
                !held.containsKey(term)
                    || (clause instanceof Clause.Pattern && held.get(term) == Holding.Plain.TESTED);
            if (term instanceof Term.Variable && free) {
              held.put(term, new Holding.Written(origin(clause, term), false));
              givers.put(term, clause);
              if (clause instanceof Clause.Call call && !passesWritten(call)) {
                checker.computed.add(graph.node(body, term));
              }
            }
          }
        }
      }
    }
  }

  private Node origin(Clause clause, Term term) {
    return clause instanceof Clause.Call call
            && call.function().name().equals("ground")
            && call.binding() instanceof Binding.Scalar
            && call.args().getFirst() instanceof Term.Variable
            && of(call.args().getFirst()) instanceof Holding.Written same
        ? same.origin()
        : graph.node(body, term);
  }

  private List<Term> passedBy(Clause clause) {
    return switch (clause) {
      case Clause.Pattern pattern ->
          checker.context.source(pattern.source()) instanceof Source.Tuples
              ? pattern.terms().stream()
                  .filter(term -> graph.needsCopies(graph.node(body, term), budget))
                  .toList()
              : List.of();
      case Clause.Call call ->
          passesWritten(call) || computesForSeveral(call)
              ? call.matched().stream().filter(term -> !call.args().contains(term)).toList()
              : List.of();
      case Clause.Use use ->
          use.negated()
              ? List.of()
              : checker.passesOn(use.rule(), written(use.args())).stream()
                  .mapToObj(use.args()::get)
                  .toList();
    };
  }

  private BitSet written(List<? extends Term> terms) {
    BitSet places = new BitSet();
    for (int i = 0; i < terms.size(); i++) {
      places.set(i, of(terms.get(i)) instanceof Holding.Written);
    }
    return places;
  }

  private void type(Term variable, List<Clause> users) {
    Node node = graph.node(body, variable);
    if (graph.isUniform(node, budget)) {
      return;
    }
    Map<Set<Type>, Clause> seen = new LinkedHashMap<>();
    Map<Set<Type>, Clause> giving = new LinkedHashMap<>();
    for (Clause clause : users) {
      for (Set<Type> types : typesIn(clause, variable)) {
        seen.forEach((earlier, other) -> {
          if (!canMeet(earlier, types)) {
            String message =
                "%s is %s in %s, and %s in %s: %s"
                    .formatted(
                        ((Term.Variable) variable).name(),
                        label(earlier),
                        other.text(),
                        label(types),
                        clause.text(),
                        remedy(earlier, types));
            throw graph.givesInput(node, clause, budget) || graph.givesInput(node, other, budget)
                ? SharedVariable.mismatch(message)
                : VarveException.invalid(message);
          }
        });
        seen.putIfAbsent(types, clause);
        if (!(clause instanceof Clause.Use use && use.negated())) {
          giving.putIfAbsent(types, clause);
        }
      }
    }
    List<Type> matched =
        graph.met(node, List.of(), budget).stream()
            .filter(m -> !m.compared())
            .map(Met::type)
            .toList();
    if (matched.stream().anyMatch(Type::isEntity)
        || (matched.contains(new Type.AnyFact()) && graph.meetsGivenAttribute(node, budget))) {
      findName(variable, giving, matched);
    }
    if (!held.containsKey(variable)
        && giving.keySet().stream().anyMatch(types -> types.contains(new Type.AnyFact()))
        && graph.meetsAny(node, Type::isAnyEntity, budget)
        && graph.sources(node, null, budget).contains(new Type.AnyFact())) {
      findAnyFact(variable, giving);
    }
  }

  /** Returns the type of a variable that has to be an entity, or null. */
  @Nullable Type entityType(Term variable) {
    return graph.node(body, variable).types.stream()
        .filter(Type::isAnyEntity)
        .findFirst()
        .orElse(callersEntities.get(variable));
  }

  /** A rule is asked for the entity itself, where nothing else will do. */
  private void findAnyFact(Term variable, Map<Set<Type>, Clause> giving) {
    giving.forEach((types, clause) -> {
      if (types.contains(new Type.AnyFact())
          && !(clause instanceof Clause.Use
              && entityType(variable) != null
              && types.stream().noneMatch(Type::isInput))) {
        held.put(variable, Holding.Plain.ANY_FACT);
        givers.putIfAbsent(variable, clause);
        aliased.add(variable);
      }
    });
  }

  private void findName(Term variable, Map<Set<Type>, Clause> giving, List<Type> matched) {
    boolean meetsTransaction =
        matched.stream().anyMatch(Type::isTransaction)
            && !TypeGraph.isAnyEntity(graph.node(body, variable));
    Predicate<Type> isNumber =
        type ->
            (meetsTransaction && type.isNumber())
                || (type instanceof Type.Computed made && made.role() == Type.Role.TRANSACTION);
    Predicate<Type> isName = isNumber.or(Type::isName);
    giving.entrySet().stream()
        .filter(giver -> giver.getKey().stream().anyMatch(isName))
        .min(Comparator.comparing(giver -> !giver.getKey().stream().allMatch(isName)))
        .ifPresent(giver -> {
          Set<Type> types = giver.getKey();
          if (graph.node(body, variable).types.contains(new Type.Stored(ValueType.STRING, null))
              && giving.keySet().stream()
                  .flatMap(Set::stream)
                  .noneMatch(Type.Computed.class::isInstance)) {
            // It has to be a stored text, which names nothing.
            return;
          }
          boolean isBesideAnyFact =
              types.stream().anyMatch(type -> type.isAnyEntity() || type instanceof Type.AnyFact)
                  && giving.keySet().stream()
                      .anyMatch(
                          other -> !other.equals(types) && other.contains(new Type.AnyFact()));
          if (isBesideAnyFact && types.stream().noneMatch(Type.Computed.class::isInstance)) {
            // The rule has to be asked about the entities that those values name.
            return;
          }
          if (isBesideAnyFact) {
            throw SharedVariable.ofNames();
          }
          boolean mustFit =
              types.stream().allMatch(isName)
                  && giving.keySet().stream()
                      .allMatch(other -> other.equals(types) || other.stream().noneMatch(isName))
                  && matched.stream().allMatch(type -> type.isEntity() || types.contains(type));
          boolean ambiguous =
              types.contains(new Type.AnyFact())
                  || types.contains(new Type.Stored(ValueType.STRING, null));
          if (types.stream()
              .anyMatch(type -> type.isEntity() || type.valueType() == ValueType.TUPLE)) {
            aliased.add(variable);
          }
          held.put(
              variable, new Holding.Name(types.stream().anyMatch(isNumber), mustFit, ambiguous));
          givers.put(variable, giver.getValue());
        });
  }

  /** Returns the types that a variable may have, for each place that a clause has it in. */
  private List<Set<Type>> typesIn(Clause clause, Term variable) {
    return clause instanceof Clause.Pattern pattern
        ? IntStream.range(0, pattern.terms().size())
            .filter(i -> pattern.at(i).equals(variable))
            .mapToObj(i -> Set.of(checker.schema.typeAt(body, pattern, i)))
            .toList()
        : List.of(graph.sources(graph.node(body, variable), clause, budget));
  }

  static boolean canMeet(Set<Type> some, Set<Type> others) {
    return some.isEmpty()
        || others.isEmpty()
        || some.stream().anyMatch(one -> others.stream().anyMatch(one::meets));
  }

  static String label(Set<Type> types) {
    return types.stream().map(Type::label).distinct().sorted().collect(Collectors.joining(" or "));
  }

  static String remedy(Set<Type> some, Set<Type> others) {
    List<Type> all = Stream.concat(some.stream(), others.stream()).toList();
    if (all.stream().allMatch(Type::isNumber)) {
      return "compare numbers of two types with ==";
    }
    return all.stream().anyMatch(Type::isEntity)
        ? "find the entity by one of its attributes, or with entid"
        : "convert one of them first, with a function such as str, name, keyword or bigdec";
  }
}

package dev.varve.query.typing;

import dev.varve.model.Attribute;
import dev.varve.model.Coercion;
import dev.varve.model.Keyword;
import dev.varve.model.Symbol;
import dev.varve.model.ValueType;
import dev.varve.model.VarveException;
import dev.varve.query.ast.Binding;
import dev.varve.query.ast.Body;
import dev.varve.query.ast.Builtin;
import dev.varve.query.ast.Clause;
import dev.varve.query.ast.Find;
import dev.varve.query.ast.Probe;
import dev.varve.query.ast.Source;
import dev.varve.query.ast.Syntax;
import dev.varve.query.budget.Budget;
import dev.varve.query.builtin.Builtins;
import dev.varve.query.builtin.Conversion;
import dev.varve.query.typing.TypeGraph.Node;
import dev.varve.query.value.Inputs;
import dev.varve.query.value.Numbers;
import dev.varve.query.value.Term;
import dev.varve.query.value.Type;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites one body. Where a clause needs a variable in another type than it {@link Holding holds},
 * the clause gets a fresh variable. That is filled with the arguments or the list of tuples if the
 * value comes from there, and otherwise by a clause that converts it.
 */
final class BodyChecker {
  private record Copied(Term term, Object purpose) {}

  private record Cell(TypedList list, int place) {}

  final TypeChecker checker;
  final Body body;
  final Holdings holdings;
  private final TypeGraph graph;
  private final Budget budget;
  private final List<Symbol> variables;
  private final List<Clause> clauses = new ArrayList<>();
  private final List<TypedList> lists = new ArrayList<>();
  private final Map<Copied, Term.Variable> copies = new HashMap<>();
  private final Map<Term, Cell> cells = new HashMap<>();

  /** For each value of any attribute, the variables of the attributes that have it. */
  private final Map<Term, List<Term>> attributes = new HashMap<>();

  private final List<Runnable> links = new ArrayList<>();
  private Set<Term> arguments = Set.of();
  private boolean varies;

  /** The clause that an error in a conversion names. */
  private String rewriting = ":where";

  BodyChecker(TypeChecker checker, Body body) {
    this.checker = checker;
    this.body = body;
    this.graph = checker.graph;
    this.budget = checker.context.budget();
    this.holdings = new Holdings(checker, body);
    this.variables = new ArrayList<>(body.variables());
  }

  Body ofQuery(Find find, Set<Term> given) {
    arguments = given;
    for (Term term : given) {
      Holding holding = holdings.ofInput(term);
      holdings.put(term, holding);
      Typing typing = new Typing(graph, node(term), Typing.Origin.DIRECT);
      Conversion own = holding instanceof Holding.Written ? typing.checking() : typing;
      checker.arguments.put(
          term, new ArrayList<>(List.of(new TypedQuery.Copy((Term.Variable) held(term), own))));
    }
    addClauses();
    List<Term.Variable> head = new ArrayList<>();
    for (Term.Variable variable : body.head()) {
      int i = head.size();
      Optional<Type> entity =
          node(variable).types.stream()
              .filter(type -> copies.containsKey(new Copied(variable, type)))
              .findFirst();
      if (holdings.aliased.contains(variable) && entity.isPresent()) {
        // Two names of one entity make one row.
        head.add((Term.Variable) entity(variable, entity.get()));
        continue;
      }
      head.add(
          (Term.Variable)
              switch (i < find.columns().size() ? find.columns().get(i) : null) {
                case Find.Plain unused -> shown(variable);
                case Find.Pulled pulled -> pulled(variable, pulled.source());
                case null, default -> meant(variable);
              });
    }
    return finished(head);
  }

  Body ofRule(List<Holding> parameters) {
    for (int i = 0; i < parameters.size(); i++) {
      if (parameters.get(i).comesFromCaller()) {
        holdings.put(body.head().get(i), parameters.get(i));
      } else if (parameters.get(i) instanceof Holding.Entity(Type type)) {
        holdings.callersEntities.put(body.head().get(i), type);
      }
    }
    addClauses();
    List<Term.Variable> head = new ArrayList<>();
    for (Term.Variable variable : body.head()) {
      Holding wanted = parameters.get(head.size());
      if (wanted instanceof Holding.Written second && !wanted.equals(holdings.of(variable))) {
        // The head has one variable twice, and each place has been given an input.
        head.add(equalTo(variable.name().text(), variable, second));
      } else if (wanted instanceof Holding.Written || wanted == Holding.Plain.ANSWER_AS_WRITTEN) {
        head.add((Term.Variable) held(variable));
      } else if (wanted instanceof Holding.Entity(Type type) && !isWritten(variable)) {
        head.add((Term.Variable) entity(variable, type));
      } else {
        head.add((Term.Variable) settled(variable, node(variable), List.of()));
      }
    }
    return finished(head);
  }

  private void addClauses() {
    holdings.find();
    List<Clause> others = new ArrayList<>();
    for (Clause clause : body.clauses()) {
      if (clause instanceof Clause.Pattern pattern
          && checker.context.source(pattern.source()) instanceof Source.Tuples) {
        addList(pattern);
      } else {
        others.add(clause);
      }
    }
    for (Clause clause : others) {
      budget.tick();
      rewriting = clause.text();
      add(
          Syntax.at(
              clause.text(),
              () ->
                  switch (clause) {
                    case Clause.Pattern pattern -> typed(pattern);
                    case Clause.Call call -> new CallChecker(this, call).typed();
                    case Clause.Use use -> typed(use);
                  }));
      if (clause instanceof Clause.Pattern pattern) {
        noteReads(pattern.source(), List.of(pattern.at(Probe.A)));
      } else if (clause instanceof Clause.Call call && call.function().name().startsWith("get-")) {
        noteReads(call.read(), call.attributes());
      }
    }
    rewriting = "the answer";
  }

  private void noteReads(Symbol source, List<Term> names) {
    checker.flows.reads.put(
        clauses.getLast(),
        names.stream()
            .map(name ->
                new NameFlows.Read(
                    checker.schema.attribute(body, source, name),
                    checker.schema.inQuery(node(name))))
            .toList());
  }

  private Body finished(List<Term.Variable> head) {
    links.forEach(Runnable::run);
    for (TypedList list : lists) {
      List<Term> terms = list.columns().stream().map(TypedList.Column::term).toList();
      add(new Clause.Pattern(list.written().text(), list.written().source(), terms));
      checker.lists.put(clauses.getLast(), list);
    }
    clauses.sort(Comparator.comparing(Clause::text));
    Body typed = new Body(List.copyOf(head), List.copyOf(clauses), List.copyOf(variables));
    checker.decimals.put(
        typed,
        variable ->
            !variable.keepsSpelling()
                && variable.slot() < body.variables().size()
                && graph.mayBeDecimal(node(variable), budget));
    if (varies || !lists.isEmpty()) {
      checker.varying.add(typed);
    }
    return typed;
  }

  private void addList(Clause.Pattern pattern) {
    TypedList list = new TypedList(pattern, new ArrayList<>());
    lists.add(list);
    for (int i = 0; i < pattern.terms().size(); i++) {
      Term term = pattern.at(i);
      Typing any = new Typing(graph, node(term), Typing.Origin.PASSED);
      Typing picked = new Typing(graph, node(term), Typing.Origin.PICKED);
      if (term instanceof Term.Variable && holdings.of(term) instanceof Holding.Written written) {
        if (holdings.isGivenBy(pattern, term)) {
          cells.put(term, new Cell(list, i));
          list.columns()
              .add(new TypedList.Column(held(term), i, any.checking(), picked.checking()));
        } else if (written.direct()) {
          Term cell = equalTo(pattern.text(), term, new Holding.Written(node(term), false));
          list.columns().add(new TypedList.Column(cell, i, any.checking(), picked.checking()));
        } else {
          Conversion meaning = meaning(term);
          list.columns()
              .add(
                  new TypedList.Column(
                      meant(term),
                      i,
                      any.checking().then(meaning),
                      picked.checking().then(meaning)));
        }
      } else {
        if (holdings.of(term) == Holding.Plain.VALUE) {
          cells.putIfAbsent(term, new Cell(list, i));
        }
        Term own = term instanceof Term.Variable ? held(term) : term;
        list.columns().add(new TypedList.Column(own, i, any, picked));
      }
    }
  }

  private Clause typed(Clause.Pattern pattern) {
    List<Term> terms = new ArrayList<>();
    Clause.Reading reading = Clause.Reading.TYPED;
    for (Term term : pattern.terms()) {
      int place = terms.size();
      Type type = checker.schema.typeAt(body, pattern, place);
      Attribute attribute = checker.schema.attribute(body, pattern.source(), pattern.at(Probe.A));
      if (place == Probe.A && term instanceof Term.Constant name) {
        terms.add(checker.schema.idOf(pattern.source(), name));
      } else if (type.isEntity()) {
        terms.add(entity(term, type));
      } else if (place != Probe.V || !isWritten(term)) {
        terms.add(held(term));
        if (place == Probe.V
            && attribute == null
            && node(term).isOfGivenAttribute
            && pattern.at(Probe.A) instanceof Term.Variable
            && holdings.of(term) instanceof Holding.Name) {
          reading = Clause.Reading.NAMING;
        }
      } else if (attribute != null) {
        boolean hasNames = attribute.tupleTypes().contains(ValueType.REF);
        Conversion conversion =
            checker.computed.contains(origin(term)) && type.isNumber()
                ? Conversion.exactly(attribute.type())
                : Conversion.to(pattern.source(), attribute, isDirect(term));
        terms.add(copy(term, List.of(attribute, pattern.source()), conversion, hasNames));
      } else {
        terms.add(held(term));
        reading =
            isDirect(term) && isDirect(pattern.at(Probe.A))
                ? Clause.Reading.MUST_FIT
                : Clause.Reading.IF_IT_FITS;
      }
    }
    if (holdings.of(pattern.at(Probe.V)) == Holding.Plain.ANY_FACT) {
      if (terms.get(Probe.A) instanceof Term.Blank) {
        terms.set(Probe.A, fresh(new Symbol("?attribute"), false));
      }
      attributes
          .computeIfAbsent(pattern.at(Probe.V), unused -> new ArrayList<>())
          .add(terms.get(Probe.A));
    }
    return new Clause.Pattern(pattern.text(), pattern.source(), List.copyOf(terms), reading);
  }

  private Clause typed(Clause.Use use) {
    List<Holding> parameters = new ArrayList<>();
    List<Term> args = new ArrayList<>();
    for (Term arg : use.args()) {
      Holding holding = holdings.of(arg);
      // A rule that has inputs of its own for a parameter has to read them in its usual way.
      boolean hasInputs =
          holding == Holding.Plain.ANY_FACT
              ? graph.givesInput(node(arg), use, budget)
              : mayBeInput(arg, null) && mayBeInput(arg, use);
      holding = hasInputs && holding == Holding.Plain.ANY_FACT ? Holding.Plain.VALUE : holding;
      Type entity = hasInputs ? null : passedEntity(use, arg);
      if (entity != null) {
        args.add(entity(arg, entity));
        parameters.add(new Holding.Entity(entity));
        continue;
      }
      boolean written = holding instanceof Holding.Written;
      args.add(written ? written(arg) : meant(arg));
      if (holding instanceof Holding.Written input
          && TypeGraph.isAnyEntity(node(arg))
          && graph.meetsAny(input.origin(), Type::isTransaction, budget)) {
        holding = new Holding.Written(input.origin(), input.direct(), true);
      }
      if (holdings.isGivenBy(use, arg)) {
        holding = written ? Holding.Plain.ANSWER_AS_WRITTEN : Holding.Plain.VALUE;
      } else if (holding == Holding.Plain.ARGUMENT && !graph.mayBeDecimal(node(arg), budget)) {
        holding = Holding.Plain.VALUE;
      }
      if (holding == Holding.Plain.VALUE || holding == Holding.Plain.TESTED) {
        Body first = use.rule().bodies.getFirst();
        boolean onlyTests =
            graph.needsCopies(graph.node(first, first.head().get(parameters.size())), budget)
                && !new TypeGraph.Caller(null, use).canBind(parameters.size());
        holding = onlyTests ? Holding.Plain.TESTED : Holding.Plain.VALUE;
      }
      parameters.add(holding);
    }
    return new Clause.Use(
        use.text(), checker.rule(use.rule(), parameters), List.copyOf(args), use.negated());
  }

  private boolean mayBeInput(Term term, @Nullable Clause from) {
    return graph.sources(node(term), from, budget).stream().anyMatch(Type::isInput);
  }

  /** Returns the type in which a rule gets an argument that it might take for a name, or null. */
  private @Nullable Type passedEntity(Clause.Use use, Term arg) {
    if (holdings.of(arg) == Holding.Plain.ANY_FACT && TypeGraph.takesEntity(use, node(arg))) {
      return graph.met(node(arg), List.of(), budget).stream()
          .map(TypeGraph.Met::type)
          .filter(Type::isAnyEntity)
          .findFirst()
          .orElse(null);
    }
    Type entity = holdings.of(arg) == Holding.Plain.VALUE ? holdings.entityType(arg) : null;
    return entity != null
            && (graph.sources(node(arg), use, budget).stream()
                    .anyMatch(type -> type instanceof Type.AnyFact || type.isName())
                || (!graph.isUniform(node(arg), budget)
                    && graph.reached(node(arg), List.of(), budget).stream()
                        .anyMatch(
                            met -> !met.compared() && met.type().valueType() == ValueType.KEYWORD)))
        ? entity
        : null;
  }

  /** Returns a variable for the entity that the value of any attribute is, or names. */
  private Term named(Term.Variable value, Type type) {
    return copies.computeIfAbsent(
        new Copied(value, type),
        unused -> {
          Term.Variable entity = fresh(value.name(), true);
          String text = "%s in %s".formatted(value.name(), rewriting);
          links.add(() ->
              clauses.addAll(
                  StoredNames.link(
                      text, type, value, attributes.getOrDefault(value, List.of()), entity)));
          return entity;
        });
  }

  /** Returns a term for the place of an entity, an attribute or a transaction. */
  Term entity(Term term, Type place) {
    Holding holding = holdings.of(term);
    if (holding == Holding.Plain.ANY_FACT && !place.isTransaction()) {
      return named((Term.Variable) term, place);
    }
    boolean isId = holding instanceof Holding.Written input && input.isEntity();
    boolean isTransaction =
        holding instanceof Holding.Name name
            ? name.isNumber()
            : node(term).types.stream().anyMatch(Type::isTransaction);
    Type type =
        (isTransaction || isId) && place instanceof Type.Stored stored
            ? new Type.Stored(
                ValueType.REF, stored.source(), isId ? Type.Role.VALUE : Type.Role.TRANSACTION)
            : place;
    Conversion strict = Conversion.to(type, true);
    Conversion lenient = Conversion.to(type, false);
    if (holding instanceof Holding.Name(boolean unused, boolean mustFit, boolean ambiguous)) {
      if (ambiguous) {
        throw SharedVariable.ofNames();
      }
      return copy(
          term,
          type,
          (context, value) -> {
            Object found = lenient.apply(context, value);
            if (mustFit && !(found instanceof Long || value instanceof Keyword)) {
              return strict.apply(context, value);
            }
            return found;
          },
          true);
    }
    if (!isWritten(term)) {
      return held(term);
    }
    if (isDirect(term)) {
      return copy(term, type, type.isTransaction() ? triedFirst(term, strict) : strict, true);
    }
    // A name that has been passed on is one entity in every source.
    Conversion meaning = meaning(term);
    return copy(
        term,
        type,
        (context, value) ->
            Inputs.isName(value) && meaning.apply(context, value) instanceof Long e
                ? e
                : lenient.apply(context, value),
        true);
  }

  /** Returns a term as functions and aggregates see it: in the nearest type that it fits. */
  Term meant(Term term) {
    if (term instanceof Term.Constant) {
      Typing typing = new Typing(graph, node(term), Typing.Origin.DIRECT);
      return copy(term, "meant", typing, meetsEntity(term));
    }
    return isWritten(term)
            && !checker.computed.contains(origin(term))
            && graph.meetsAny(
                origin(term),
                type -> type instanceof Type.Stored || type.isEntity() || type.readsText(),
                budget)
        ? copy(term, "meant", meaning(term), true)
        : held(term);
  }

  /**
   * As {@link #meant}, for a function that makes something of it. A text stays one unless it meets
   * stored values or arithmetic. A number keeps its type beside a clause that need not match it,
   * and keeps its fraction in arithmetic.
   */
  Term operand(Term term, boolean calculates) {
    if (!isWritten(term)
        || checker.computed.contains(origin(term))
        || !graph.needsCopies(origin(term), budget)) {
      return meant(term);
    }
    if (!meetsStored(term)) {
      return calculates ? meant(term) : written(term);
    }
    boolean keepsType =
        graph.needNotMatch(origin(term), budget)
            && node(term).types.stream().noneMatch(Type::isNumber);
    Conversion meaning = term instanceof Term.Constant ? typing(term) : meaning(term);
    return copy(
        term,
        List.of("operand", calculates),
        (context, value) -> {
          Object meant = meaning.apply(context, value);
          if (value instanceof String && meant instanceof LocalDate && !calculates) {
            // The functions of dates read a text too.
            return value;
          }
          Object own =
              meant instanceof Number
                      && value instanceof String text
                      && text.contains(".")
                      && !Inputs.isName(text)
                  ? Coercion.to(ValueType.BIGDEC, text)
                  : value;
          boolean losesFraction =
              own instanceof Number && !Numbers.isWhole(own) && Numbers.isWhole(meant);
          return (keepsType && value instanceof Number) || (calculates && losesFraction)
              ? own
              : meant;
        },
        meetsEntity(term));
  }

  /** Returns an input as it was written. A constant has to fit one of its types all the same. */
  Term written(Term term) {
    Typing typing = new Typing(graph, node(term), Typing.Origin.DIRECT);
    return term instanceof Term.Constant
        ? copy(
            term,
            "written",
            typing.checking(),
            meetsEntity(term) || graph.needsCopies(node(term), budget))
        : held(term);
  }

  /**
   * Returns a term that goes where stored values go too. Nothing can tell it from those afterwards,
   * so it has to have one reading from there on.
   */
  Term settled(Term term, Node into, List<Integer> path) {
    return isWritten(term) && graph.needsCopies(origin(term), budget)
        ? copy(term, List.of(into, path), triedFirst(term, settling(term, into, path)), true)
        : meant(term);
  }

  /** Has a conversion tried, before any row is read, on every input that can come to a term. */
  Conversion triedFirst(Term term, Conversion conversion) {
    if (term instanceof Term.Variable && !arguments.contains(term) && !cells.containsKey(term)) {
      graph.refuse(node(term), conversion);
    }
    return conversion;
  }

  Conversion settling(Term term, Node into, List<Integer> path) {
    Typing typing = typing(term);
    Conversion meaning = term instanceof Term.Constant ? typing : meaning(term);
    return (context, value) ->
        typing.unambiguous(context, value, meaning.apply(context, value), into, path);
  }

  /** A plain column shows a name as the caller gave it. */
  private Term shown(Term.Variable variable) {
    boolean isUntypedCell =
        cells.containsKey(variable)
            && node(variable).types.stream().noneMatch(type -> type.valueType() != null)
            && graph.meetsAny(node(variable), type -> !type.isEntity() && !type.isInput(), budget);
    if (!(arguments.contains(variable) || isUntypedCell) || !meetsEntity(variable)) {
      return meant(variable);
    }
    Conversion meaning = meaning(variable);
    return copy(
        variable,
        "shown",
        (context, value) -> {
          Object meant = meaning.apply(context, value);
          return meant instanceof Long && Inputs.isName(value) ? value : meant;
        },
        true);
  }

  /** A name may have another holder in a pull's source than in the rest of the query. */
  private Term pulled(Term.Variable variable, Symbol source) {
    if (!isWritten(variable) || !isDirect(variable)) {
      return meant(variable);
    }
    Conversion meaning = meaning(variable);
    Conversion entity = Conversion.to(new Type.Stored(ValueType.REF, source), true);
    return copy(
        variable,
        source,
        (context, value) -> {
          Object meant = meaning.apply(context, value);
          return meant instanceof Long && Inputs.isName(value)
              ? entity.apply(context, value)
              : meant;
        },
        true);
  }

  /**
   * Returns a term that holds another's value, converted.
   *
   * @param purpose clauses that give equal ones share the copy
   * @param eachRun whether a constant has to be converted for each run, as a name does
   */
  Term copy(Term term, Object purpose, Conversion conversion, boolean eachRun) {
    if (term instanceof Term.Constant(Object value)) {
      Term constant = new Term.Constant(eachRun ? value : conversion.apply(checker.context, value));
      if (eachRun) {
        checker.names.put(constant, conversion);
        varies = true;
      }
      return constant;
    }
    Term.Variable copy = copies.get(new Copied(term, purpose));
    if (copy == null) {
      Symbol name = ((Term.Variable) term).name();
      Cell cell = cells.get(term);
      copy = fresh(name, cell == null);
      copies.put(new Copied(term, purpose), copy);
      if (arguments.contains(term)) {
        Objects.requireNonNull(checker.arguments.get(term))
            .add(new TypedQuery.Copy(copy, conversion));
      } else if (cell != null) {
        cell.list().columns().add(new TypedList.Column(copy, cell.place(), conversion, conversion));
      } else {
        convert((Term.Variable) held(term), conversion, copy);
      }
    }
    return copy;
  }

  void convert(Term.Variable from, Conversion conversion, Term to) {
    add(
        new Clause.Call(
            "%s in %s".formatted(from.name(), rewriting),
            Syntax.DEFAULT_SOURCE,
            conversion.asFunction(),
            List.of(from),
            new Binding.Scalar(to)));
  }

  /** Returns a fresh variable, and adds the test that it equals an input. */
  Term.Variable equalTo(String text, Term input, Holding holding) {
    Term.Variable variable = fresh(new Symbol("?value"), true);
    holdings.put(variable, holding);
    Builtin equal = Builtins.find(new Symbol("="), 2);
    List<Term> sides = List.of(variable, input);
    add(
        new CallChecker(this, new Clause.Call(text, Syntax.DEFAULT_SOURCE, equal, sides, null))
            .typed());
    return variable;
  }

  Term.Variable fresh(Symbol name, boolean keepsSpelling) {
    variables.add(name);
    return new Term.Variable(name, variables.size() - 1, keepsSpelling);
  }

  /** Returns a term as its rows hold it. */
  Term held(Term term) {
    return term instanceof Term.Variable variable
            && (isWritten(term) || holdings.of(term) == Holding.Plain.ARGUMENT)
        ? new Term.Variable(variable.name(), variable.slot(), true)
        : term;
  }

  boolean isWritten(Term term) {
    return term instanceof Term.Constant || holdings.of(term) instanceof Holding.Written;
  }

  boolean isDirect(Term term) {
    Holding holding = holdings.of(term);
    return holding == Holding.Plain.ARGUMENT
        || (holding instanceof Holding.Written written && written.direct());
  }

  boolean meetsStored(Term term) {
    return graph.meetsAny(
        origin(term), type -> type instanceof Type.Stored || type.isEntity(), budget);
  }

  boolean meetsEntity(Term term) {
    return graph.meetsAny(origin(term), Type::isEntity, budget);
  }

  Node node(Term term) {
    return graph.node(body, term);
  }

  Node origin(Term term) {
    return holdings.of(term) instanceof Holding.Written written ? written.origin() : node(term);
  }

  private void add(Clause clause) {
    clauses.add(clause);
  }

  private Typing typing(Term term) {
    if (checker.computed.contains(origin(term))) {
      return new Typing(graph, origin(term), Typing.Origin.COMPUTED);
    }
    return new Typing(
        graph,
        origin(term),
        isDirect(term)
            ? Typing.Origin.DIRECT
            : holdings.isRulesConstant(term) ? Typing.Origin.ANSWERED : Typing.Origin.PASSED);
  }

  /** Whether an input fits has been checked where it came in. A computed number keeps its type. */
  private Conversion meaning(Term term) {
    if (checker.computed.contains(origin(term))) {
      return Conversion.NONE;
    }
    Conversion typing = typing(term).lenient();
    Set<Type> types = graph.sources(origin(term), null, budget);
    if (cells.containsKey(term)
        || types.stream().noneMatch(type -> type instanceof Type.Computed && type.isNumber())) {
      return typing;
    }
    boolean mayBeInput = types.stream().anyMatch(Type::isInput);
    return (context, value) -> {
      Object meant = typing.apply(context, value);
      if (mayBeInput && value instanceof Number && Inputs.typeOf(meant) != Inputs.typeOf(value)) {
        throw VarveException.invalid(
            Coercion.describe(value)
                + " is among given and computed numbers, and meets one of another type: use a"
                + " variable for each type, and compare them with ==");
      }
      return value instanceof Number ? value : meant;
    };
  }
}

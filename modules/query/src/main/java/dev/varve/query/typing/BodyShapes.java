package dev.varve.query.typing;

import dev.varve.db.Db;
import dev.varve.model.Attribute;
import dev.varve.model.ValueType;
import dev.varve.query.ast.Binding;
import dev.varve.query.ast.Body;
import dev.varve.query.ast.Clause;
import dev.varve.query.ast.Probe;
import dev.varve.query.ast.Source;
import dev.varve.query.budget.Budget;
import dev.varve.query.builtin.Builtins;
import dev.varve.query.builtin.Conversion;
import dev.varve.query.builtin.FullText;
import dev.varve.query.typing.LastPass.Parameter;
import dev.varve.query.typing.LastPass.Site;
import dev.varve.query.typing.Meeting.Kind;
import dev.varve.query.typing.Shape.Mark;
import dev.varve.query.value.Inputs;
import dev.varve.query.value.Operand;
import dev.varve.query.value.Term;
import dev.varve.query.value.Type;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Finds the shape of each variable of one body, and where two meet, for the {@link LastPass}. */
final class BodyShapes {
  private static final Shape ENTITY = Shape.of(Set.of(ValueType.REF));
  private static final Shape BOOLEAN = Shape.of(Set.of(ValueType.BOOLEAN));

  private final LastPass pass;
  private final Budget budget;
  private final Body body;
  private final Map<Term, Shape> arguments;
  private final List<Parameter> parameters;
  private final BitSet known;
  private final List<Shape> shapes;
  private final BitSet bound = new BitSet();
  private final List<Site> sites = new ArrayList<>();

  /** For each slot that holds a caller's value, or a copy of it, the parameter. */
  private final Map<Integer, Parameter> passed = new HashMap<>();

  /** Whether it is a branch that tests a value for a type which that never has. */
  private boolean isRuledOut;

  /** Takes the query's arguments, or else a rule's parameters and those that its callers bind. */
  BodyShapes(
      LastPass pass,
      Body body,
      Map<Term, Shape> arguments,
      List<Parameter> parameters,
      BitSet known) {
    this.pass = pass;
    this.budget = pass.context.budget();
    this.body = body;
    this.arguments = arguments;
    this.parameters = parameters;
    this.known = known;
    this.shapes = new ArrayList<>(Collections.nCopies(body.variables().size(), Shape.NOTHING));
  }

  /** Goes through the body afresh, with what is known of the rules by now. */
  void find() {
    bound.clear();
    sites.clear();
    passed.clear();
    isRuledOut = false;
    arguments.forEach((variable, shape) -> set((Term.Variable) variable, shape));
    known.stream()
        .forEach(i -> {
          set(body.head().get(i), parameters.get(i).values().readBy(this));
          passed.put(body.head().get(i).slot(), parameters.get(i));
        });
    List<Clause> left = new ArrayList<>(pass.context.bodies().of(body));
    for (int rank = 0; rank <= 2 && !left.isEmpty(); ) {
      List<Clause> later = new ArrayList<>();
      for (Clause clause : left) {
        if (rank(clause) <= rank && clause.canRun(bound)) {
          add(clause);
        } else {
          later.add(clause);
        }
      }
      rank = later.size() < left.size() ? 0 : rank + 1;
      left = later;
    }
    for (int i = known.nextClearBit(0); i < parameters.size(); i = known.nextClearBit(i + 1)) {
      parameters.get(i).values().add(of(body.head().get(i)));
    }
  }

  List<Site> sites() {
    return isRuledOut ? List.of() : sites;
  }

  /** The clauses that tell most about their variables go first. */
  private int rank(Clause clause) {
    return switch (clause) {
      case Clause.Call unused -> 0;
      case Clause.Use unused -> 1;
      case Clause.Pattern pattern ->
          pattern.at(Probe.A).isBound(bound)
                  || pass.context.source(pattern.source()) instanceof Source.Tuples
              ? 0
              : 2;
    };
  }

  private void add(Clause clause) {
    budget.tick();
    switch (clause) {
      case Clause.Pattern pattern -> addPattern(pattern);
      case Clause.Call call -> addCall(call);
      case Clause.Use use -> addUse(use);
    }
  }

  private void addPattern(Clause.Pattern pattern) {
    if (pass.context.source(pattern.source()) instanceof Source.Tuples(List<List<?>> tuples)) {
      for (int i = 0; i < pattern.terms().size(); i++) {
        Shape column = Shape.NOTHING;
        for (List<?> tuple : tuples) {
          column = column.or(Shape.ofInput(tuple.get(i), budget));
        }
        join(pattern, pattern.at(i), column);
      }
      return;
    }
    Shape values = valuesOf(pass.context.facts(pattern.source()), pattern.at(Probe.A));
    joinEntity(pattern, pattern.at(Probe.E));
    joinEntity(pattern, pattern.at(Probe.TX));
    if (!pattern.at(Probe.A).isBound(bound)) {
      join(pattern, pattern.at(Probe.A), ENTITY);
    }
    if (pattern.reading() == Clause.Reading.TYPED) {
      join(pattern, pattern.at(Probe.V), values);
    } else {
      require(pattern, pattern.at(Probe.V), values.with(Mark.CONVERTED));
    }
    join(pattern, pattern.at(Probe.ADDED), BOOLEAN);
  }

  private void addUse(Clause.Use use) {
    BitSet given = use.known(bound);
    List<Parameter> inner = pass.parameters(use.rule(), given);
    for (int i = 0; i < inner.size(); i++) {
      Term arg = use.args().get(i);
      if (given.get(i)) {
        // Or a branch that is ruled out could give its own rule the type that it tests for.
        if (!(isRuledOut && use.rule().isRecursive())) {
          inner.get(i).values().add(of(arg));
        }
        require(use, arg, inner.get(i).met().readBy(this));
      } else {
        join(use, arg, inner.get(i).values().readBy(this));
      }
    }
  }

  private void addCall(Clause.Call call) {
    String name = call.function().name().replace(CallChecker.OF_TRANSACTIONS, "");
    // A comparison may have further arguments, which are its inputs as they were written.
    List<Term> terms =
        call.args().subList(0, Math.min(call.args().size(), call.function().maxArgs()));
    List<Shape> args = new ArrayList<>();
    for (Term term : terms) {
      Shape shape = of(term);
      for (int i = terms.size(); shape.is(Mark.INPUT) && i < call.args().size(); i++) {
        shape = shape.or(of(call.args().get(i)));
      }
      args.add(shape);
    }
    switch (name) {
      case "=", "!=" -> compareAll(call, Kind.EQUALITY, args);
      case "==", "<", "<=", ">", ">=", "compare", "min", "max" ->
          compareAll(call, Kind.ORDER, args);
      case FullText.NAME -> require(call, terms.getFirst(), Shape.of(Set.of(ValueType.STRING)));
      default -> {
        if (name.equals("contains?") || (name.equals("get") && args.getFirst().mapped() != null)) {
          compare(
              call,
              Kind.EQUALITY,
              terms.getFirst() instanceof Term.Constant all ? all : Term.Blank.BLANK,
              args.getFirst().members(),
              terms.get(1),
              args.get(1));
        }
      }
    }
    Predicate<Object> test = Builtins.testsFor(call.function());
    if (test != null) {
      tellCaller(terms.getFirst(), Shape.ANYTHING);
      args.getFirst().given().stream().filter(test).forEach(pass.excused::add);
      Set<ValueType> types = Builtins.typesTested(call.function());
      isRuledOut |=
          types != null
              && call.binding() == null
              && !parameters.isEmpty()
              && (args.getFirst().isNever(types)
                  || !new Meeting(Kind.JOIN, true, Set.of())
                      .allows(args.getFirst(), Shape.of(types)));
    }
    if (call.binding() == null) {
      return;
    }
    Shape result = result(call, name, args);
    if ((name.equals("ground") || name.equals(Conversion.FUNCTION))
        && call.binding() instanceof Binding.Scalar(Term copy)
        && terms.getFirst() instanceof Term.Variable from
        && passed.containsKey(from.slot())) {
      if (copy instanceof Term.Variable to && !to.isBound(bound)) {
        passed.put(to.slot(), passed.get(from.slot()));
        set(to, result);
      } else {
        tellCaller(from, of(copy).with(Mark.CONVERTED));
        tellCaller(copy, result);
      }
      return;
    }
    terms.forEach(term -> tellCaller(term, Shape.ANYTHING));
    bind(call, call.binding(), result);
  }

  /** The signature of each function: what it returns for such arguments. */
  private Shape result(Clause.Call call, String name, List<Shape> args) {
    return switch (name) {
      case "ground" -> args.getFirst();
      case Conversion.FUNCTION -> args.getFirst().with(Mark.CONVERTED);
      case StoredNames.ENTITY, StoredNames.NAMES -> Shape.ANYTHING;
      case "tuple" -> args.size() == 2 ? Shape.tuple(args).with(Mark.NAME) : Shape.tuple(args);
      case "first" -> args.getFirst().at(0);
      case "second" -> args.getFirst().at(1);
      case "last" -> args.getFirst().at(-1);
      case "nth", "get" -> {
        Shape whole = args.getFirst();
        Shape part =
            call.args().get(1) instanceof Term.Constant(Long index)
                ? whole.at(Math.clamp(index, 0, Short.MAX_VALUE))
                : call.args().get(1) instanceof Term.Constant ? Shape.NOTHING : whole.members();
        part = part.or(whole.underKeys());
        yield args.size() == 3 ? part.or(args.getLast()) : part;
      }
      case "min", "max" -> {
        Shape any = args.stream().reduce(Shape.NOTHING, Shape::or).with(Mark.CONVERTED);
        yield Collections.disjoint(any.types(), Shape.NUMBERS) ? any : any.or(Shape.NUMBER);
      }
      case "get-else" ->
          valuesOf(pass.context.facts(call.read()), call.args().get(2)).or(args.getLast());
      case "get-some" -> {
        Db db = pass.context.facts(call.read());
        yield Shape.tuple(
            List.of(
                ENTITY,
                call.args().stream()
                    .skip(2)
                    .map(one -> valuesOf(db, one))
                    .reduce(Shape.NOTHING, Shape::or)));
      }
      case "entid", "t->tx" -> ENTITY;
      case "ident", "keyword" -> Shape.of(Set.of(ValueType.KEYWORD));
      case "date" -> Shape.of(Set.of(ValueType.DATE));
      default -> computed(call, name, args);
    };
  }

  /** A computed number equals one of any type, and the one before a transaction is another. */
  private static Shape computed(Clause.Call call, String name, List<Shape> args) {
    Type.Computed made = Builtins.resultOf(name);
    ValueType type = made.type();
    Shape one = type == null || made.isNumber() ? Shape.NUMBER : Shape.of(Set.of(type));
    if (Builtins.calculates(call.function())
        && args.stream()
            .anyMatch(arg -> arg.is(Mark.ANYTHING) || arg.types().contains(ValueType.REF))) {
      one = one.or(ENTITY);
    }
    one = made.isName() ? one.with(Mark.NAME) : one;
    return made.listed() ? one.or(Shape.listOf(one)) : one;
  }

  /** Returns the values of the attributes that a term may name. */
  private Shape valuesOf(Db db, Term attribute) {
    Shape names = of(attribute);
    if (names.is(Mark.ANYTHING)
        || names.is(Mark.MORE_INPUTS)
        || !names.types().isEmpty()
        || !names.tuples().isEmpty()) {
      return Shape.ANYTHING;
    }
    Shape values = Shape.NOTHING;
    for (Object name : names.given()) {
      values =
          values.or(
              Inputs.ifItFits(ValueType.REF, () -> db.attributeEver(name))
                      instanceof Attribute found
                  ? Shape.of(found)
                  : Shape.ANYTHING);
    }
    return values;
  }

  private void compareAll(Clause.Call call, Kind kind, List<Shape> args) {
    for (int i = 1; i < args.size(); i++) {
      compare(call, kind, call.args().get(i - 1), args.get(i - 1), call.args().get(i), args.get(i));
    }
  }

  /** Which type a caller's text spells is left to the caller, since another body may take it. */
  private void compare(Clause.Call call, Kind kind, Term left, Shape one, Term right, Shape other) {
    excuseEqualInputs(one, other);
    excuseLaterAttributes(call, one, other);
    excuseLaterAttributes(call, other, one);
    boolean leftIsPassed =
        tellCaller(left, kind == Kind.ORDER ? Shape.ANYTHING : other.with(Mark.CONVERTED));
    boolean rightIsPassed =
        tellCaller(right, kind == Kind.ORDER ? Shape.ANYTHING : one.with(Mark.CONVERTED));
    sites.add(
        new Site(
            call.text(),
            left instanceof Term.Constant ? left : right instanceof Term.Constant ? right : null,
            kind,
            leftIsPassed ? one.with(Mark.MORE_INPUTS) : one,
            rightIsPassed ? other.with(Mark.MORE_INPUTS) : other));
  }

  /** The name of an attribute that the basis lacks has stayed a text, and needs no colon. */
  private void excuseLaterAttributes(Clause.Call call, Shape names, Shape other) {
    Db db = other.types().contains(ValueType.REF) ? pass.context.database(call) : null;
    for (Object name : names.given()) {
      if (db != null
          && name instanceof String
          && !Inputs.isName(name)
          && Inputs.ifItFits(ValueType.REF, () -> db.attribute(name) == null ? name : null)
              != null) {
        pass.excused.add(name);
      }
    }
  }

  private void excuseEqualInputs(Shape one, Shape other) {
    for (Object a : one.given()) {
      for (Object b : other.given()) {
        budget.tick();
        if (Operand.sameInputs(a, b)) {
          pass.excused.addAll(List.of(a, b));
        }
      }
    }
  }

  private void bind(Clause call, Binding binding, Shape value) {
    switch (binding) {
      case Binding.Scalar(Term term) -> join(call, term, value);
      case Binding.Each(Binding each) -> bind(call, each, value.each());
      case Binding.Tuple(List<Binding> parts) -> {
        for (int i = 0; i < parts.size(); i++) {
          bind(call, parts.get(i), value.at(i));
        }
      }
    }
  }

  /** A rule may ask of any value whether it is an entity. */
  private void joinEntity(Clause clause, Term term) {
    tellCaller(term, Shape.ANYTHING);
    join(clause, term, ENTITY);
  }

  private void join(Clause clause, Term term, Shape shape) {
    if (term.isBound(bound)) {
      excuseEqualInputs(of(term), shape);
      require(clause, term, shape);
    }
    if (term instanceof Term.Variable variable) {
      set(variable, narrower(of(term), shape));
    }
  }

  /**
   * Returns a shape for the values that are in both. Either would do, so it prefers stored ones.
   */
  private static Shape narrower(Shape one, Shape other) {
    if (one.is(Mark.ANYTHING) || other.is(Mark.ANYTHING)) {
      return one.is(Mark.ANYTHING) ? other : one;
    }
    if (one.isNothing()
        || other.isNothing()
        || !new Meeting(Kind.JOIN, false, Set.of()).allows(one, other)) {
      return Shape.NOTHING;
    }
    return !other.is(Mark.INPUT)
            && (one.is(Mark.INPUT)
                || one.is(Mark.CONVERTED)
                || other.types().size() < one.types().size())
        ? other
        : one;
  }

  private void require(Clause clause, Term term, Shape shape) {
    if (!tellCaller(term, of(term).is(Mark.CONVERTED) ? shape.with(Mark.CONVERTED) : shape)) {
      sites.add(new Site(clause.text(), null, Kind.JOIN, of(term), shape));
    }
  }

  /** Notes what a caller's value meets, or returns false if the term holds none. */
  private boolean tellCaller(Term term, Shape met) {
    Parameter parameter =
        term instanceof Term.Variable variable ? passed.get(variable.slot()) : null;
    if (parameter != null) {
      parameter.met().add(met);
    }
    return parameter != null;
  }

  private void set(Term.Variable variable, Shape shape) {
    shapes.set(variable.slot(), shape);
    bound.set(variable.slot());
  }

  private Shape of(Term term) {
    return switch (term) {
      case Term.Constant(Object value) -> Shape.ofInput(value, budget);
      case Term.Variable variable when variable.isBound(bound) -> shapes.get(variable.slot());
      default -> Shape.ANYTHING;
    };
  }
}

package dev.varve.query.typing;

import dev.varve.model.Keyword;
import dev.varve.model.Symbol;
import dev.varve.model.ValueType;
import dev.varve.model.VarveException;
import dev.varve.query.ast.Body;
import dev.varve.query.ast.Clause;
import dev.varve.query.ast.Find;
import dev.varve.query.ast.KeptPlan;
import dev.varve.query.ast.Probe;
import dev.varve.query.ast.Spellings;
import dev.varve.query.ast.Syntax;
import dev.varve.query.totals.Totals;
import dev.varve.query.value.Aggregate;
import dev.varve.query.value.Term;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;

/**
 * Refuses a query whose types cannot meet, and otherwise rewrites it so that each input has one
 * type. The rules are in docs/guide/queries.md.
 *
 * <p>{@link Inference} finds the types of the variables. Then each clause is held against those,
 * which tells every {@link Input} what it meets. A {@link Reader} converts the inputs last.
 */
final class TypeChecker {
  /** A query that grows beyond this many clauses is typed anew for each run. */
  private static final int MOST_KEPT_CLAUSES = 1024;

  private final Program query;
  private final Arguments run;
  private final Assumptions assumptions;
  private final Totals totals;
  private final List<Inference> bodies = new ArrayList<>();
  private final Set<Scope> checked = new HashSet<>();
  private final List<Input> arguments = new ArrayList<>();
  private final IdentityHashMap<Term, Input> varying = new IdentityHashMap<>();
  private final Map<Symbol, Input> tables = new LinkedHashMap<>();
  private final List<Body> varyingBodies = new ArrayList<>();

  private TypeChecker(Program query, Arguments run) {
    this.query = query;
    this.run = run;
    this.assumptions = new Assumptions(run);
    this.totals =
        new Totals(
            new Totals.Query(
                query.find(),
                query.body().variables().size(),
                run.terms(),
                run.singles(),
                run.context(),
                (source, name) -> assumptions.attributes(source, Input.constant(name).type())),
            query.flat());
  }

  static TypedQuery check(Program query, Arguments run) {
    TypedQuery typed = new TypeChecker(query, run).check();
    if (typed.clauses() <= MOST_KEPT_CLAUSES) {
      query.typed().set(typed);
    }
    return typed;
  }

  private TypedQuery check() {
    Scope top = new Scope(totals.body(), run.context());
    List<Inference.Claim> given = new ArrayList<>();
    BitSet bound = new BitSet();
    for (List<Term> terms : run.terms()) {
      int argument = arguments.size();
      arguments.add(Input.table(other -> other.ways(argument)));
      arguments.getLast().checkRows = totals.checkOf(argument);
      for (int i = 0; i < terms.size(); i++) {
        if (terms.get(i) instanceof Term.Variable variable) {
          given.add(
              new Inference.Claim(
                  -1 - given.size(),
                  variable.slot(),
                  arguments.getLast().part(new Input.Index(i))));
          bound.set(variable.slot());
        }
      }
    }
    Inference main = new Inference(assumptions, top, top.branches.getFirst(), given, Map.of());
    check(main, List.of(), false);
    List<Type> columns =
        query.find().columns().stream()
            .map(column -> check(column, main.typeOf(column.variable())))
            .toList();
    for (Find.Order order : query.find().order()) {
      if (order.position() >= columns.size()
          || query.find().columns().get(order.position()) instanceof Find.Plain) {
        noteOrder(main.typeOf(query.flat().head().get(order.position())), ":order-by");
      }
    }
    totals.check();
    List<Input> inputs = new ArrayList<>(arguments);
    for (Inference body : bodies) {
      inputs.addAll(body.branch.constants().values());
      body.branch.clauses().stream()
          .filter(Clause.Pattern.class::isInstance)
          .map(body.branch.inputs()::get)
          .filter(Objects::nonNull)
          .forEach(inputs::add);
    }
    Input.settle(inputs, run.budget());
    return rewritten(main, bound, columns);
  }

  /** Takes what its rule gives for each parameter. */
  private void check(Inference body, List<Type> out, boolean isNegated) {
    bodies.add(body);
    for (Clause clause : body.branch.clauses()) {
      if (clause instanceof Clause.Pattern pattern && !body.branch.inputs().containsKey(pattern)) {
        if (pattern.terms().size() > Probe.ADDED + 1) {
          throw VarveException.invalid(
              clause.text()
                  + ": a data pattern has at most five parts: entity, attribute, value, transaction and added");
        }
        Type names = body.names(pattern.at(Probe.A), pattern, 2);
        Input.pair(names, body.typeOf(pattern.at(Probe.V)), pattern.source());
        for (Clause other : names.inputs().isEmpty() ? List.<Clause>of() : body.branch.clauses()) {
          if (other instanceof Clause.Call test && test.args().contains(pattern.at(Probe.V))) {
            test.args().forEach(arg -> Input.pair(names, body.typeOf(arg), pattern.source()));
          }
        }
      }
    }
    boolean isBranch = body.scope.branches.size() > 1 && !isNegated;
    body.claims().forEach(claims -> checkVariable(body, claims, isBranch ? out : List.of()));
    for (Clause clause : body.branch.clauses()) {
      if (clause instanceof Clause.Call call) {
        Syntax.at(call.text(), () -> run.context().database(call));
        body.typed(call).check(body.scope.optional, isWritten(body, call));
      } else if (clause instanceof Clause.Use use
          && !body.scopeOf(use).recursWith(body.scope)
          && checked.add(body.scopeOf(use))) {
        Map<Scope, Scope.Summary> rules = body.solve(use);
        rules.forEach((rule, summary) -> {
          summary
              .out()
              .forEach(type -> Meetings.offerDefaults(type, new Input.Place(use.text(), true)));
          for (Scope.Branch branch : rule.branches) {
            List<Inference.Claim> given = Inference.parameters(branch, summary.in());
            check(
                new Inference(assumptions, rule, branch, given, rules),
                summary.out(),
                use.negated());
          }
        });
      }
    }
  }

  /**
   * Holds each claim on a variable against all the others.
   *
   * @param out what all the branches give, if the body is one of several. It may then be dead
   */
  private void checkVariable(Inference body, List<Inference.Claim> claims, List<Type> out) {
    Inference.Claim caller =
        claims.stream().filter(claim -> !(claim.by() instanceof Clause)).findFirst().orElse(null);
    Type given = caller == null ? Type.UNKNOWN : caller.type();
    Type own = Type.UNKNOWN;
    for (Inference.Claim claim : claims) {
      if (claim.by() instanceof Clause clause) {
        Input.Place place = new Input.Place(clause.text(), body.scope.optional);
        if (!given.given().isEmpty()
            && !own.isNone()
            && !claim.type().isNone()
            && !claim.type().meets(own, Use.MATCHED)) {
          throw place.refusal(
              "an input is "
                  + claim.type().label()
                  + " here, and "
                  + own.label()
                  + " in another clause: pass it twice");
        }
        Meetings.require(claim.type(), own, Use.MATCHED, place);
        own = own.and(claim.type(), Use.MATCHED);
        boolean mayName = Meetings.mayName(given, own) || Meetings.mayName(own, given);
        if (out.isEmpty() || (mayName && !Type.narrows(given.tested()))) {
          Meetings.require(own, given, Use.MATCHED, place);
        }
        if (place.optional()
            && clause instanceof Clause.Call call
            && call.function().name().equals("ground")
            && isWritten(body, call).test(0)) {
          Meetings.testFor(claim.type(), given, place);
        }
      }
    }
    for (Inference.Claim claim : claims) {
      // A test of types does not hide that two clauses can never agree.
      if (claim.type().isNone() && claim.by() instanceof Clause clause) {
        Input.Place place = new Input.Place(clause.text(), false);
        claims.stream()
            .filter(other -> other.by() instanceof Clause)
            .forEach(other -> Meetings.require(claim.untested(), other.type(), Use.MATCHED, place));
      }
    }
    // What every branch binds is held against the caller's other clauses there, as a whole.
    boolean isBoundHere =
        caller != null
            && caller.by() instanceof Integer i
            && !out.isEmpty()
            && !out.get(i).isUnknown()
            && given.inputs().isEmpty();
    for (Inference.Claim claim : claims) {
      run.budget().work(claims.size());
      Type others = Type.UNKNOWN;
      String text = claim.by() instanceof Clause clause ? clause.text() : body.scope.written.name;
      for (Inference.Claim other : claims) {
        if (!other.equals(claim) && !(isBoundHere && other.equals(caller))) {
          Type narrower = others.and(other.type(), Use.MATCHED);
          text =
              other.by() instanceof Clause clause && !narrower.equals(others)
                  ? clause.text()
                  : text;
          others = narrower;
        }
      }
      Meetings.offer(
          claim.type(), others, Use.MATCHED, false, new Input.Place(text, body.scope.optional));
    }
  }

  /** Returns the type of a column. */
  private Type check(Find.Column column, Type type) {
    if (column instanceof Find.Pulled pulled) {
      Input.Place place = new Input.Place("(pull " + column.variable().name() + " …)", false);
      takeOnly(type, Signature.Parameter.entity(pulled.source(), Type.Role.ANY), "entity?", place);
    } else if (column instanceof Find.Aggregated aggregated) {
      if (aggregated.function().isTotal()) {
        takeOnly(
            type, Signature.Parameter.NUMBER, "number?", new Input.Place(aggregated.text(), false));
      }
      if (aggregated.function() == Aggregate.MIN || aggregated.function() == Aggregate.MAX) {
        noteOrder(type, aggregated.text());
      }
      boolean collects = aggregated.count() != null || aggregated.function() == Aggregate.DISTINCT;
      return !aggregated.function().keepsValues()
          ? Type.NONE
          : collects ? Type.of(new Type.Many(type, false)) : type;
    }
    return type;
  }

  /** Values of all types have an order in an answer, so a default need not fit. */
  private static void noteOrder(Type type, String text) {
    if (type.known().isNone()) {
      Meetings.order(type, text);
    }
  }

  private static void takeOnly(
      Type type, Signature.Parameter parameter, String test, Input.Place place) {
    Calls.take(type, parameter, true, place);
    if (type.known().shapes().stream()
        .anyMatch(shape -> !Type.of(shape).meets(parameter.takes(), Use.OPERAND))) {
      throw place.refusal(
          "its variable can be " + type.known().label() + ": keep the others away with " + test);
    }
  }

  private static IntPredicate isWritten(Inference body, Clause.Call call) {
    return i -> i < call.args().size() && body.branch.constant(call.args().get(i)) != null;
  }

  private TypedQuery rewritten(Inference main, BitSet bound, List<Type> columns) {
    IdentityHashMap<Body, Inference> typed = new IdentityHashMap<>();
    // An argument keeps its spelling, so nothing that reads it has to wait for a pattern.
    UnaryOperator<Term> kept =
        term ->
            term instanceof Term.Variable(Symbol name, int slot, boolean unused) && bound.get(slot)
                ? new Term.Variable(name, slot, true)
                : term;
    for (Inference body : bodies.subList(1, bodies.size())) {
      Body written = body.branch.written();
      body.scope.typed.bodies.add(
          rewritten(body, written.head(), written.variables(), term -> term));
      typed.put(body.scope.typed.bodies.getLast(), body);
    }
    List<Symbol> variables = new ArrayList<>(totals.body().variables());
    List<Term.Variable> head = new ArrayList<>();
    Map<Integer, Term.Variable> asWritten = new HashMap<>();
    for (Term.Variable variable : query.flat().head()) {
      int column = head.size();
      boolean showsName =
          column < columns.size()
              && query.find().columns().get(column) instanceof Find.Plain
              && bound.get(variable.slot())
              && TypedQuery.mayHoldEntities(columns.get(column));
      if (showsName && !asWritten.containsKey(variable.slot())) {
        asWritten.put(variable.slot(), new Term.Variable(variable.name(), variables.size()));
        variables.add(variable.name());
      }
      head.add(
          showsName
              ? Objects.requireNonNull(asWritten.get(variable.slot()))
              : (Term.Variable) kept.apply(variable));
    }
    Body body = rewritten(main, head, variables, kept);
    typed.put(body, main);
    Spellings spellings = new Spellings();
    typed.forEach((each, types) ->
        spellings.add(
            each,
            variable -> !variable.keepsSpelling() && mayBeDecimal(types.typeOf(variable)),
            run.budget()));
    BitSet filled = Term.slots(List.copyOf(asWritten.values()));
    filled.or(bound);
    return new TypedQuery(
        body,
        filled,
        arguments,
        asWritten,
        tables,
        varying,
        varyingBodies,
        spellings,
        columns,
        totals.watches(),
        assumptions.all(),
        main.scope.shared.clauses().get(),
        new KeptPlan());
  }

  private static boolean mayBeDecimal(Type type) {
    return type.anywhere(shape ->
        Type.kindOf(shape) == null
            || Type.kindOf(shape) == ValueType.BIGDEC
            || shape instanceof Type.Computed);
  }

  private Body rewritten(
      Inference body,
      List<Term.Variable> head,
      List<Symbol> variables,
      UnaryOperator<Term> rename) {
    int varyingBefore = varying.size();
    List<Clause> clauses = new ArrayList<>();
    for (Clause clause : body.branch.clauses()) {
      Clause typed =
          switch (clause) {
            case Clause.Call call ->
                new Clause.Call(
                    call.text(),
                    call.source(),
                    body.typed(call).function(body.scope.optional, isWritten(body, call)),
                    call.args(),
                    call.binding());
            case Clause.Use use ->
                new Clause.Use(use.text(), body.scopeOf(use).typed, use.args(), use.negated());
            case Clause.Pattern pattern -> {
              Input table = body.branch.inputs().get(pattern);
              Symbol source = table == null ? pattern.source() : new Symbol("$ " + tables.size());
              if (table != null) {
                tables.put(source, table);
                table.checkRows = totals.checkOf(Totals.keyOf(pattern));
              }
              yield new Clause.Pattern(pattern.text(), source, pattern.terms());
            }
          };
      clauses.add(
          typed.renamed(term -> {
            Input constant = body.branch.constant(term);
            return constant == null ? rename.apply(term) : converted(constant);
          }));
    }
    Body typed = new Body(List.copyOf(head), List.copyOf(clauses), List.copyOf(variables));
    if (varying.size() > varyingBefore) {
      varyingBodies.add(typed);
    }
    return typed;
  }

  /** A constant is converted here once, unless that reads a database or an argument. */
  private Term converted(Input constant) {
    Object written = Objects.requireNonNull(constant.constant);
    Input.Want sole = constant.types.size() == 1 ? constant.types.getFirst() : null;
    // Nearly every pattern names its attribute, and its typing rests on that name already.
    if (sole != null
        && sole.use() == Use.MATCHED
        && constant.isPlain()
        && written instanceof Keyword
        && sole.type().shapes().size() == 1
        && sole.type().shapes().iterator().next() instanceof Type.Ref(Symbol source, Type.Role role)
        && source != null
        && role == Type.Role.ATTRIBUTE) {
      return new Term.Constant(
          Syntax.at(sole.place().text(), () -> assumptions.attribute(source, written)));
    }
    boolean varies =
        constant
            .withParts()
            .anyMatch(part ->
                part.related.stream().anyMatch(other -> !other.isConstant())
                    || part.beside != null
                    || part.types.stream()
                        .anyMatch(want -> want.type().anywhere(TypeChecker::varies)));
    Term typed = new Term.Constant(varies ? written : run.converted(constant).getFirst());
    if (varies) {
      varying.put(typed, constant);
    }
    return typed;
  }

  private static boolean varies(Type.Shape shape) {
    return shape instanceof Type.Ref
        || (shape instanceof Type.Given given && !given.input().isConstant());
  }
}

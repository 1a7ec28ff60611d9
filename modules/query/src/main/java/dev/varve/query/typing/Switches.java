package dev.varve.query.typing;

import dev.varve.model.ValueType;
import dev.varve.query.ast.Body;
import dev.varve.query.ast.Builtin;
import dev.varve.query.ast.Clause;
import dev.varve.query.ast.Context;
import dev.varve.query.ast.Rule;
import dev.varve.query.builtin.Builtins;
import dev.varve.query.value.Inputs;
import dev.varve.query.value.Operand;
import dev.varve.query.value.Term;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds the branches that test for an input, as {@code [(= ?from "")]} switches off a filter. What
 * such a branch accepts is not held against the others, which may be unable to read the input.
 */
public final class Switches {
  private static final Set<String> EQUALITIES = Set.of("=", "!=", "contains?");

  /** A rule with more is a table of cases, and each body would get a guard for every other. */
  private static final int MOST_SWITCHES = 4;

  private record Parameter(Rule rule, int place) {}

  private Switches() {}

  /**
   * Rewrites "A or B" as "A, or B and not A", where A is such a branch. The rows are the same, but
   * a failure in B no longer counts for a row that A accepts.
   */
  public static void guard(Body query, BitSet arguments, Function<String, Rule> newRule) {
    Set<Parameter> given = new LinkedHashSet<>();
    follow(query, (BitSet) arguments.clone(), given);
    List<Runnable> changes = new ArrayList<>();
    for (Parameter parameter : given) {
      List<Body> bodies = parameter.rule().bodies;
      int place = parameter.place();
      List<Body> switches = bodies.stream().filter(body -> isSwitch(body, place)).toList();
      for (Body test : switches.size() <= MOST_SWITCHES ? switches : List.<Body>of()) {
        Rule negated = newRule.apply(parameter.rule().name);
        changes.add(() -> guard(bodies, test, place, negated));
      }
    }
    changes.forEach(Runnable::run);
  }

  /** Tells whether a rule holds for an input, whatever its other parameters are. */
  public static boolean holdsFor(Context context, Rule rule, int place, Object input) {
    for (Body body : rule.bodies) {
      if (body.clauses().size() == 1
          && body.clauses().getFirst() instanceof Clause.Call test
          && isTest(test, body.head().get(place))) {
        List<@Nullable Object> sides = new ArrayList<>();
        for (Term term : test.args()) {
          Object value = term instanceof Term.Constant constant ? constant.value() : input;
          sides.add(new Operand(value, value, false));
        }
        Builtin.Arguments args =
            new Builtin.Arguments(sides, null, context.budget()::work, unused -> {}, context);
        if (Builtins.isTrue(
            Inputs.ifItFits(
                ValueType.BOOLEAN, () -> test.function().implementation().apply(args)))) {
          return true;
        }
      }
    }
    return false;
  }

  /** Finds the parameters that get an input, or something that calls make of inputs alone. */
  private static void follow(Body body, BitSet inputs, Set<Parameter> given) {
    for (int before = -1; before != inputs.cardinality(); ) {
      before = inputs.cardinality();
      for (Clause clause : body.clauses()) {
        if (clause instanceof Clause.Call && clause.canRun(inputs)) {
          inputs.or(clause.binds());
        }
      }
    }
    for (Clause clause : body.clauses()) {
      if (clause instanceof Clause.Use use) {
        for (int place : use.known(inputs).stream().toArray()) {
          if (given.add(new Parameter(use.rule(), place))) {
            for (Body inner : use.rule().bodies) {
              follow(inner, Term.slots(List.of(inner.head().get(place))), given);
            }
          }
        }
      }
    }
  }

  private static void guard(List<Body> bodies, Body test, int place, Rule negated) {
    List<Term.Variable> used =
        test.head().stream()
            .filter(one -> test.clauses().stream().anyMatch(c -> c.slots().get(one.slot())))
            .toList();
    List<Clause> copies = test.clauses().stream().map(c -> c.renamed(term -> term)).toList();
    negated.bodies.add(new Body(used, copies, test.variables()));
    bodies.replaceAll(body -> {
      Term.Variable input = body.head().get(place);
      if (body.clauses().stream().noneMatch(c -> mayFail(c, input, copies.size() == 1))) {
        return body;
      }
      List<Term> args =
          used.stream().<Term>map(one -> body.head().get(test.head().indexOf(one))).toList();
      List<Clause> clauses = new ArrayList<>(body.clauses());
      clauses.add(new Clause.Use("(not " + copies.getFirst().text() + ")", negated, args, true));
      return new Body(body.head(), List.copyOf(clauses), body.variables());
    });
  }

  /** A data pattern gets an input that does not fit only if {@link #holdsFor} has excused that. */
  private static boolean mayFail(Clause clause, Term.Variable input, boolean mayBeExcused) {
    return clause instanceof Clause.Call call
        ? call.args().contains(input)
            && !EQUALITIES.contains(call.function().name())
            && !isTest(call, input)
        : mayBeExcused && clause.slots().get(input.slot());
  }

  /** Tells whether a body only tests a parameter, and perhaps asks for facts of the others. */
  private static boolean isSwitch(Body body, int place) {
    Term.Variable input = body.head().get(place);
    return Set.copyOf(body.head()).size() == body.head().size()
        && body.clauses().stream().anyMatch(Clause.Call.class::isInstance)
        && body.clauses().stream()
            .allMatch(clause ->
                clause instanceof Clause.Pattern pattern
                    ? pattern.terms().stream().skip(1).noneMatch(body.head()::contains)
                    : clause instanceof Clause.Call call && isTest(call, input));
  }

  private static boolean isTest(Clause.Call call, Term.Variable input) {
    return call.binding() == null
        && (EQUALITIES.contains(call.function().name())
            || Builtins.testsFor(call.function()) != null)
        && call.slots().equals(Term.slots(List.of(input)));
  }
}

package dev.varve.query.typing;

import dev.varve.model.ValueType;
import dev.varve.query.ast.Body;
import dev.varve.query.ast.Builtin;
import dev.varve.query.ast.Clause;
import dev.varve.query.ast.Context;
import dev.varve.query.ast.Probe;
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
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the branches that test for an input, as {@code [(= ?from "")]} switches off a filter. What
 * such a branch accepts is not held against the others, which may be unable to read the input.
 */
public final class Switches {
  static final Set<String> EQUALITIES = Set.of("=", "!=", "contains?");

  /** A rule with more is a table of cases, and each body would get a guard for every other. */
  private static final int MOST_SWITCHES = 4;

  private static final int DEEPEST = 2;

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
      List<Body> switches =
          bodies.stream().filter(body -> isSwitch(parameter.rule(), body, place)).toList();
      for (Body test : switches.size() <= MOST_SWITCHES ? switches : List.<Body>of()) {
        Rule negated = newRule.apply(parameter.rule().name);
        changes.add(() -> guard(bodies, test, place, negated));
      }
    }
    changes.forEach(Runnable::run);
  }

  /** Tells whether some body of a rule does nothing with an input but test it, and accepts it. */
  public static boolean holdsFor(Context context, Rule rule, int place, Object input) {
    return rule.bodies.stream()
        .anyMatch(body ->
            onlyTests(body, place)
                && usesOf(body, place).allMatch(test -> holds(context, test, input)));
  }

  private static boolean holds(Context context, Clause test, Object input) {
    context.budget().tick();
    if (test instanceof Clause.Use use) {
      return holdsFor(context, use.rule(), 0, input);
    }
    Clause.Call call = (Clause.Call) test;
    List<@Nullable Object> sides = new ArrayList<>();
    for (Term term : call.args()) {
      Object value = term instanceof Term.Constant constant ? constant.value() : input;
      sides.add(new Operand(value, value, false));
    }
    Builtin.Arguments args =
        new Builtin.Arguments(sides, null, context.budget()::work, unused -> {}, context);
    return Builtins.isTrue(
        Inputs.ifItFits(ValueType.BOOLEAN, () -> call.function().implementation().apply(args)));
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
    negated.guarded = used.indexOf(test.head().get(place));
    negated.bodies.add(new Body(used, copies, test.variables()));
    bodies.replaceAll(body -> {
      Term.Variable input = body.head().get(place);
      if (body.clauses().stream().noneMatch(c -> mayFail(c, input))) {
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
  private static boolean mayFail(Clause clause, Term.Variable input) {
    return !isTest(clause, input, DEEPEST)
        && (clause instanceof Clause.Call call
            ? call.args().contains(input)
                && (!EQUALITIES.contains(call.function().name()) || looksInto(call, input))
            : clause.slots().get(input.slot()));
  }

  private static boolean looksInto(Clause.Call call, Term input) {
    return call.function().name().equals("contains?") && call.args().getFirst().equals(input);
  }

  /**
   * Tells whether a body only tests a parameter, and can be negated: it uses no rule that could
   * lead back to it, and matches the other parameters only as entities.
   */
  private static boolean isSwitch(Rule rule, Body body, int place) {
    return Set.copyOf(body.head()).size() == body.head().size()
        && onlyTests(body, place)
        && body.clauses().stream()
            .filter(clause -> !clause.slots().get(body.head().get(place).slot()))
            .allMatch(clause -> takesOnlyEntities(rule, body, clause))
        && !Rule.reachableFrom(body.clauses()).contains(rule);
  }

  private static boolean takesOnlyEntities(Rule rule, Body body, Clause clause) {
    if (clause instanceof Clause.Pattern pattern) {
      return pattern.terms().stream().skip(1).noneMatch(body.head()::contains);
    }
    return !clause.binds().intersects(Term.slots(body.head()))
        && IntStream.range(0, body.head().size())
            .filter(i -> clause.slots().get(body.head().get(i).slot()))
            .allMatch(i -> rule.bodies.stream().anyMatch(any -> readsFactsOf(any, i, DEEPEST)));
  }

  private static boolean readsFactsOf(Body body, int place, int depth) {
    Term entity = body.head().get(place);
    return usesOf(body, place)
        .anyMatch(one ->
            one instanceof Clause.Use use
                ? depth > 0
                    && readsFactsOf(
                        use.rule().bodies.getFirst(), use.args().indexOf(entity), depth - 1)
                : one instanceof Clause.Pattern pattern && pattern.at(Probe.E).equals(entity));
  }

  private static boolean onlyTests(Body body, int place) {
    return usesOf(body, place).findAny().isPresent()
        && usesOf(body, place).allMatch(clause -> isTest(clause, body.head().get(place), DEEPEST));
  }

  private static Stream<Clause> usesOf(Body body, int place) {
    return body.clauses().stream().filter(one -> one.slots().get(body.head().get(place).slot()));
  }

  /** Takes how deep it may be in an {@code or} or a rule of tests. */
  private static boolean isTest(Clause clause, Term.Variable input, int depth) {
    if (clause instanceof Clause.Use use) {
      return depth > 0
          && !use.negated()
          && use.args().equals(List.of(input))
          && use.rule().bodies.size() <= MOST_SWITCHES
          && use.rule().bodies.stream()
              .allMatch(body ->
                  body.clauses().size() <= MOST_SWITCHES
                      && body.clauses().stream()
                          .allMatch(one -> isTest(one, body.head().getFirst(), depth - 1)));
    }
    return clause instanceof Clause.Call call
        && call.binding() == null
        && (EQUALITIES.contains(call.function().name())
            || Builtins.testsFor(call.function()) != null)
        && call.slots().equals(Term.slots(List.of(input)));
  }
}

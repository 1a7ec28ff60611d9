package dev.varve.query.typing;

import dev.varve.model.Symbol;
import dev.varve.query.ast.Body;
import dev.varve.query.ast.Clause;
import dev.varve.query.ast.Context;
import dev.varve.query.ast.Obstacles;
import dev.varve.query.ast.Rule;
import dev.varve.query.ast.Source;
import dev.varve.query.ast.Syntax;
import dev.varve.query.value.Term;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** One use of a rule, with inputs of its own, as if the rule were written out there. */
final class Scope {
  /**
   * One body, in which each constant has become a variable of its own.
   *
   * @param constants by their slots, which follow those of the written variables
   * @param inputs for each list of tuples that a pattern reads, and for each call
   */
  record Branch(
      Body written,
      List<Clause> clauses,
      Map<Integer, Input> constants,
      IdentityHashMap<Clause, Input> inputs,
      IdentityHashMap<Clause, Scope> uses) {
    static Branch of(Body written, Context context) {
      Branch branch =
          new Branch(
              written,
              new ArrayList<>(),
              new LinkedHashMap<>(),
              new IdentityHashMap<>(),
              new IdentityHashMap<>());
      context.budget().hold((long) CLAUSE_BYTES * written.clauses().size());
      for (Clause clause : written.clauses()) {
        if (clause instanceof Clause.Pattern pattern
            && Syntax.at(clause.text(), () -> context.source(pattern.source()))
                instanceof Source.Tuples) {
          // Its constants pick the tuples before the others are converted.
          Clause rest =
              clause.renamed(term -> term instanceof Term.Constant ? Term.Blank.BLANK : term);
          branch.clauses.add(rest);
          branch.inputs.put(rest, Input.table(run -> run.tuples(pattern)));
        } else {
          branch.clauses.add(clause.renamed(branch::apart));
          if (clause instanceof Clause.Call) {
            branch.inputs.put(branch.clauses.getLast(), Input.call());
          }
        }
      }
      return branch;
    }

    @Nullable Input constant(Term term) {
      return term instanceof Term.Variable variable ? constants.get(variable.slot()) : null;
    }

    private Term apart(Term term) {
      if (!(term instanceof Term.Constant(Object value))) {
        return term;
      }
      int slot = written.variables().size() + constants.size();
      constants.put(slot, Input.constant(value));
      return new Term.Variable(CONSTANT, slot);
    }
  }

  /** The types that a rule's callers give its parameters, and those that its bodies give. */
  record Summary(List<Type> in, List<Type> out) {}

  /**
   * What all the scopes of a query share.
   *
   * @param closed the rules that hand no input to their callers, solved once for each way of use
   * @param clauses counts those of all the scopes, which the typed query may keep in memory
   */
  record Shared(
      Context context,
      Obstacles obstacles,
      Map<List<Object>, Map<Scope, Summary>> closed,
      AtomicInteger clauses) {}

  private static final int CLAUSE_BYTES = 512;
  private static final Symbol CONSTANT = new Symbol("a constant");

  final Rule written;
  final Rule typed;
  final List<Branch> branches;

  /** Whether it is inside an {@code or}, a {@code not} or a rule of several bodies. */
  final boolean optional;

  /** What it has been found to give, with all the rules of its recursion, for each way of use. */
  final Map<List<Type>, Map<Scope, Summary>> solved = new HashMap<>();

  /** The rules that call each other from one use, this one among them. */
  private final Map<Rule, Scope> recursion;

  final Shared shared;

  /** Starts the scope of a query's own body. */
  Scope(Body query, Context context) {
    this(
        ruleOf(query),
        false,
        new HashMap<>(),
        new Shared(context, new Obstacles(), new HashMap<>(), new AtomicInteger()));
  }

  private Scope(Rule written, boolean optional, Map<Rule, Scope> recursion, Shared shared) {
    this.written = written;
    this.typed = new Rule(written.name, shared.obstacles());
    this.branches = written.bodies.stream().map(body -> Branch.of(body, shared.context())).toList();
    this.optional = optional || branches.size() > 1;
    this.recursion = recursion;
    this.shared = shared;
    typed.required.or(written.required);
    recursion.put(written, this);
    branches.forEach(branch -> shared.clauses().addAndGet(branch.clauses().size()));
  }

  /** Returns the scope of a use in one of its branches. */
  Scope inside(Branch branch, Clause.Use use) {
    return branch.uses.computeIfAbsent(
        use,
        unused -> {
          boolean recurs =
              written.isRecursive() && Rule.reachableFrom(List.of(use)).contains(written);
          Scope known = recurs ? recursion.get(use.rule()) : null;
          return known != null
              ? known
              : new Scope(
                  use.rule(),
                  optional || use.negated(),
                  recurs ? recursion : new HashMap<>(),
                  shared);
        });
  }

  /** Returns another use of the same rule, with inputs of its own. */
  Scope copy() {
    return new Scope(written, optional, new HashMap<>(), shared);
  }

  @SuppressWarnings("ReferenceEquality")
  boolean recursWith(Scope other) {
    return recursion == other.recursion;
  }

  private static Rule ruleOf(Body query) {
    Rule rule = new Rule("the query", new Obstacles());
    rule.bodies.add(query);
    return rule;
  }
}

package dev.varve.query.typing;

import dev.varve.model.ErrorCode;
import dev.varve.model.Symbol;
import dev.varve.model.VarveException;
import dev.varve.query.ast.Bodies;
import dev.varve.query.ast.Body;
import dev.varve.query.ast.Clause;
import dev.varve.query.ast.KeptPlan;
import dev.varve.query.ast.Source;
import dev.varve.query.ast.Spellings;
import dev.varve.query.result.Watch;
import dev.varve.query.value.Term;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A query as the {@link TypeChecker} has rewritten it, with the inputs that each run converts
 * before it reads a row. It holds no database and no argument, and any number of threads may run
 * it.
 *
 * @param bound the variables that the arguments fill
 * @param asWritten as {@link Arguments#convert} takes it
 * @param tables the list of tuples of each pattern that reads one, by a name of its own
 * @param constants those whose conversion differs from run to run, by identity
 * @param varying the bodies that have such constants
 * @param clauses how many were typed, counting each use of a rule
 */
public record TypedQuery(
    Body body,
    BitSet bound,
    List<Input> arguments,
    Map<Integer, Term.Variable> asWritten,
    Map<Symbol, Input> tables,
    IdentityHashMap<Term, Input> constants,
    List<Body> varying,
    Spellings spellings,
    List<Type> columns,
    List<Watch> watches,
    List<Assumptions.Assumption> assumptions,
    int clauses,
    KeptPlan plan) {

  /** Types a query, unless it was last typed for a run like this one. */
  public static TypedQuery of(Program query, Arguments run) {
    TypedQuery typed = query.typed().get();
    return typed != null && typed.servesFor(run) ? typed : TypeChecker.check(query, run);
  }

  /** Converts one run's inputs, or refuses them. It returns the bodies with their constants. */
  public Bodies prepare(Arguments run) {
    run.convert(arguments, asWritten);
    tables.forEach((name, table) ->
        run.named()
            .put(
                name,
                new Source.Tuples(
                    run.converted(table).stream()
                        .<List<?>>map(tuple -> (List<?>) tuple)
                        .toList())));
    Bodies bodies = new Bodies(spellings);
    for (Body each : varying) {
      List<Clause> clauses = new ArrayList<>(each.clauses().size());
      for (Clause clause : each.clauses()) {
        Clause ready =
            clause.renamed(term ->
                constants.containsKey(term)
                    ? new Term.Constant(run.converted(constants.get(term)).getFirst())
                    : term);
        bodies.replace(clause, ready);
        clauses.add(ready);
      }
      bodies.put(each, clauses);
    }
    return bodies;
  }

  /** Tells whether the longs in a column, at some indexes into its lists, may be entity ids. */
  public boolean holdsEntities(int column, List<Integer> indexes) {
    return holdsEntities(columns.get(column), indexes);
  }

  static boolean mayHoldEntities(Type type) {
    return type.anywhere(shape ->
        shape instanceof Type.Ref
            || (shape instanceof Type.Given given
                && given
                    .input()
                    .withParts()
                    .flatMap(TypedQuery::met)
                    .anyMatch(TypedQuery::mayHoldEntities)));
  }

  private static boolean holdsEntities(Type type, List<Integer> indexes) {
    List<Integer> rest = indexes.subList(Math.min(1, indexes.size()), indexes.size());
    for (Type.Shape shape : type.shapes()) {
      boolean holds =
          switch (shape) {
            case Type.Given(Input input) ->
                met(input).anyMatch(known -> holdsEntities(known, indexes))
                    || (!indexes.isEmpty()
                        && input.parts.entrySet().stream()
                            .filter(part ->
                                !(part.getKey() instanceof Input.Index(int i))
                                    || i < 0
                                    || i == indexes.getFirst())
                            .anyMatch(part -> holdsEntities(part.getValue().type(), rest)));
            case Type.Other unused -> true;
            default ->
                indexes.isEmpty()
                    ? shape instanceof Type.Ref
                    : holdsEntities(Type.part(shape, new Input.Index(indexes.getFirst())), rest);
          };
      if (holds) {
        return true;
      }
    }
    return false;
  }

  /** Returns the types that an input may be converted to. */
  private static Stream<Type> met(Input input) {
    return input.types.stream()
        .filter(want -> want.use().compareTo(Use.OPERAND) < 0)
        .map(want ->
            want.type().only(shape -> !Type.of(shape).anywhere(Type.Given.class::isInstance)));
  }

  private boolean servesFor(Arguments run) {
    try {
      for (Assumptions.Assumption assumption : assumptions) {
        if (!assumption.holdsFor(run)) {
          return false;
        }
      }
      return true;
    } catch (VarveException e) {
      if (e.code() != ErrorCode.INVALID) {
        throw e;
      }
      // Typing it anew finds the same mistake, and names its clause.
      return false;
    }
  }
}

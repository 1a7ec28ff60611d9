package dev.varve.query.exec;

import dev.varve.model.Values;
import dev.varve.query.ast.Clause;
import dev.varve.query.ast.Source;
import dev.varve.query.budget.Budget;
import dev.varve.query.rows.Rows;
import dev.varve.query.value.Nil;
import dev.varve.query.value.Term;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Joins rows with the tuples of a source that the caller gave. They have been typed, and like a
 * database's values they keep those types.
 */
final class TupleJoin implements Step {
  private final Budget budget;
  private final List<List<?>> tuples;
  private final List<Term> terms;

  /** A column whose variable is bound, or -1. */
  private int keyColumn = -1;

  private final Map<Object, List<List<?>>> byKey = new HashMap<>();

  TupleJoin(Budget budget, Source.Tuples source, Clause.Pattern pattern) {
    this.budget = budget;
    this.tuples = source.tuples();
    this.terms = pattern.terms();
  }

  @Override
  public @Nullable Estimate ifNarrowing(@Nullable Object[] row) {
    return null;
  }

  @Override
  public Estimate estimate(List<@Nullable Object[]> sample) {
    boolean joins = terms.stream().anyMatch(term -> term.in(sample.getFirst()) != null);
    return joins ? new Estimate(1, 1) : new Estimate(tuples.size(), tuples.size(), true);
  }

  @Override
  public void run(List<@Nullable Object[]> rows, Rows.Out out) {
    for (@Nullable Object[] row : rows) {
      for (List<?> tuple : candidates(row)) {
        budget.tick();
        @Nullable Object[] next = row.clone();
        if (tuple.size() >= terms.size()
            && IntStream.range(0, terms.size())
                .allMatch(i -> Rows.unify(next, terms.get(i), cell(tuple, i)))) {
          out.add(next);
        }
      }
    }
  }

  @Override
  public List<String> describe() {
    return List.of(keyColumn < 0 ? "scan tuples" : "hash join with tuples");
  }

  private List<List<?>> candidates(@Nullable Object[] row) {
    if (keyColumn < 0) {
      // An argument is mostly the same in every row, so any other variable selects better.
      keyColumn =
          IntStream.range(0, terms.size())
              .filter(i -> terms.get(i) instanceof Term.Variable && terms.get(i).in(row) != null)
              .boxed()
              .min(Comparator.comparing(i -> ((Term.Variable) terms.get(i)).keepsSpelling()))
              .orElse(-1);
      if (keyColumn < 0) {
        return tuples;
      }
      budget.hold(80L * tuples.size());
      for (List<?> tuple : tuples) {
        byKey
            .computeIfAbsent(Values.key(cell(tuple, keyColumn)), unused -> new ArrayList<>(1))
            .add(tuple);
      }
    }
    Object held = Objects.requireNonNull(terms.get(keyColumn).in(row));
    return byKey.getOrDefault(Values.key(held), List.of());
  }

  private static Object cell(List<?> tuple, int column) {
    return Objects.requireNonNullElse(tuple.get(column), Nil.NIL);
  }
}

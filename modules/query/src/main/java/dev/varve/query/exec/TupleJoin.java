package dev.varve.query.exec;

import dev.varve.model.Values;
import dev.varve.query.ast.Clause;
import dev.varve.query.ast.Source;
import dev.varve.query.budget.Budget;
import dev.varve.query.rows.Rows;
import dev.varve.query.value.Nil;
import dev.varve.query.value.Term;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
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

  /** The columns whose variables are bound, once a row has come. */
  private int @Nullable [] keyColumns;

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
    return List.of(
        keyColumns == null || keyColumns.length == 0 ? "scan tuples" : "hash join with tuples");
  }

  private List<List<?>> candidates(@Nullable Object[] row) {
    if (keyColumns == null) {
      keyColumns =
          IntStream.range(0, terms.size()).filter(i -> terms.get(i).in(row) != null).toArray();
      if (keyColumns.length > 0) {
        budget.hold((72 + 8L * keyColumns.length) * tuples.size());
        for (List<?> tuple : tuples) {
          byKey
              .computeIfAbsent(key(keyColumns, i -> cell(tuple, i)), unused -> new ArrayList<>(1))
              .add(tuple);
        }
      }
    }
    return keyColumns.length == 0
        ? tuples
        : byKey.getOrDefault(
            key(keyColumns, i -> Objects.requireNonNull(terms.get(i).in(row))), List.of());
  }

  private static Object key(int[] columns, IntFunction<Object> value) {
    return columns.length == 1
        ? Values.key(value.apply(columns[0]))
        : IntStream.of(columns).mapToObj(value).map(Values::key).toList();
  }

  private static Object cell(List<?> tuple, int column) {
    return Objects.requireNonNullElse(tuple.get(column), Nil.NIL);
  }
}

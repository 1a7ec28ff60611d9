package dev.varve.query;

import dev.varve.model.Values;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Joins rows with the tuples of a source that the caller gave. They have been typed, and like a
 * database's values they keep those types, but for the open ones, which stay given.
 */
final class TupleJoin implements Step {
  private final Budget budget;
  private final List<List<?>> tuples;
  private final List<Term> terms;
  private final BitSet givenSlots;

  /** A column whose variable came from the database or a function, or -1. */
  private int keyColumn = -1;

  /** A given value has a key for each class that it is joined with. */
  private final Map<Class<?>, Map<Object, List<List<?>>>> byKey = new HashMap<>();

  TupleJoin(Budget budget, Source.Tuples source, Clause.Pattern pattern, BitSet givenSlots) {
    this.budget = budget;
    this.tuples = source.tuples();
    this.terms = pattern.terms();
    this.givenSlots = givenSlots;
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
    for (int column = 0; keyColumn < 0 && column < terms.size(); column++) {
      if (hasKey(row, column)) {
        keyColumn = column;
      }
    }
    if (keyColumn < 0 || !hasKey(row, keyColumn)) {
      return tuples;
    }
    Object held = Objects.requireNonNull(terms.get(keyColumn).in(row));
    boolean given = staysGiven(keyColumn) || held instanceof Given;
    Map<Object, List<List<?>>> index =
        byKey.computeIfAbsent(given ? held.getClass() : Object.class, _ -> index(held, given));
    List<Object> keys = keys(held, given);
    return keys.size() == 1
        ? index.getOrDefault(keys.getFirst(), List.of())
        : keys.stream().flatMap(key -> index.getOrDefault(key, List.of()).stream()).toList();
  }

  private Map<Object, List<List<?>>> index(Object like, boolean given) {
    budget.hold(80L * tuples.size());
    Map<Object, List<List<?>>> index = new HashMap<>();
    for (List<?> tuple : tuples) {
      if (tuple.size() > keyColumn) {
        Object cell = cell(tuple, keyColumn);
        Object typed = like instanceof Given ? cell : Given.like(cell, like, null);
        for (Object key : keys(Objects.requireNonNullElse(typed, Given.Nil.NIL), given)) {
          index.computeIfAbsent(key, _ -> new ArrayList<>(1)).add(tuple);
        }
      }
    }
    return index;
  }

  /** An argument takes the type of each cell, and so may a tuple's parts. */
  private boolean hasKey(@Nullable Object[] row, int column) {
    Object held = terms.get(column).in(row);
    return held instanceof Given given
        ? given.isPassed() && given.kind() != Given.Kind.TUPLE
        : held != null && !(held instanceof List && staysGiven(column));
  }

  /** Two given values may be equal as they were written, or as they are typed. */
  private static List<Object> keys(Object held, boolean given) {
    return held instanceof Given both
        ? Stream.of(both.value(), both.raw()).map(one -> keyOf(one, true)).distinct().toList()
        : List.of(keyOf(held, given));
  }

  /** Given numbers are equal by value, whatever their types. */
  private static Object keyOf(Object value, boolean given) {
    return value instanceof Number number && given
        ? (Object) number.doubleValue()
        : Values.key(value);
  }

  private boolean staysGiven(int column) {
    return terms.get(column) instanceof Term.Variable variable && givenSlots.get(variable.slot());
  }

  private static Object cell(List<?> tuple, int column) {
    return Objects.requireNonNullElse(tuple.get(column), Given.Nil.NIL);
  }
}

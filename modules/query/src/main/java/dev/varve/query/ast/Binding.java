package dev.varve.query.ast;

import dev.varve.model.Coercion;
import dev.varve.model.VarveException;
import dev.varve.query.budget.Budget;
import dev.varve.query.rows.Rows;
import dev.varve.query.value.Nil;
import dev.varve.query.value.Ordering;
import dev.varve.query.value.Term;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** How an argument or a function's result is spread over variables. */
public sealed interface Binding {
  /** {@code ?x} or {@code _}. */
  record Scalar(Term term) implements Binding {}

  /** {@code [?x ?y]}. */
  record Tuple(List<Binding> parts) implements Binding {
    /**
     * Returns a value's slots, or throws if it is no such tuple. It takes what {@link #check} does.
     */
    public List<Object> slots(Object value, boolean exactly) {
      List<Object> slots = Binding.parts(value, "a tuple");
      String misfit =
          slots.size() > 1 && !(value instanceof List)
              ? " is no tuple, since a set or a map has no order"
              : slots.size() < parts.size()
                  ? " is too short for a tuple of " + parts.size()
                  : exactly && slots.size() > parts.size()
                      ? " is too long for a tuple of " + parts.size()
                      : null;
      if (misfit != null) {
        throw VarveException.invalid(Coercion.describe(value) + misfit);
      }
      return slots;
    }
  }

  /** {@code [?x ...]}, and {@code [[?x ?y]]} when each is a tuple. */
  record Each(Binding each) implements Binding {}

  default List<Term> terms() {
    return switch (this) {
      case Scalar(Term term) -> List.of(term);
      case Tuple(List<Binding> parts) ->
          parts.stream().flatMap(part -> part.terms().stream()).toList();
      case Each(Binding each) -> each.terms();
    };
  }

  default Binding renamed(UnaryOperator<Term> rename) {
    return switch (this) {
      case Scalar(Term term) -> new Scalar(rename.apply(term));
      case Each(Binding each) -> new Each(each.renamed(rename));
      case Tuple(List<Binding> parts) ->
          new Tuple(parts.stream().map(part -> part.renamed(rename)).toList());
    };
  }

  /** Tells whether one value binds in at most one way. */
  default boolean isSingle() {
    return this instanceof Scalar
        || (this instanceof Tuple(List<Binding> parts)
            && parts.stream().allMatch(Binding::isSingle));
  }

  /**
   * Throws unless a value has the right shape.
   *
   * @param exactly false if a tuple may have more slots than its binding
   */
  default void check(Object value, boolean exactly, Budget budget) {
    budget.tick();
    switch (this) {
      case Scalar unused -> {}
      case Each(Binding each) ->
          parts(value, "a collection").forEach(part -> each.check(part, exactly, budget));
      case Tuple tuple -> {
        List<Object> slots = tuple.slots(value, exactly);
        for (int i = 0; i < tuple.parts.size(); i++) {
          tuple.parts.get(i).check(slots.get(i), exactly, budget);
        }
      }
    }
  }

  /** Passes on a row for each way in which a checked value fits. */
  default void bind(
      @Nullable Object[] row, Object value, Budget budget, Consumer<@Nullable Object[]> out) {

    budget.tick();
    switch (this) {
      case Scalar(Term term) -> {
        @Nullable Object[] next = row.clone();
        if (Rows.unify(next, term, value)) {
          out.accept(next);
        }
      }
      case Each(Binding each) ->
          parts(value, "a collection").forEach(part -> each.bind(row, part, budget, out));
      case Tuple(List<Binding> bindings) ->
          bindEach(bindings, parts(value, "a tuple"), row, budget, out);
    }
  }

  /** Passes on a row for each combination of the ways in which several values fit. */
  private static void bindEach(
      List<Binding> bindings,
      List<?> values,
      @Nullable Object[] row,
      Budget budget,
      Consumer<@Nullable Object[]> out) {
    if (bindings.isEmpty()) {
      out.accept(row);
    } else {
      bindings
          .getFirst()
          .bind(
              row,
              values.getFirst(),
              budget,
              next ->
                  bindEach(
                      bindings.subList(1, bindings.size()),
                      values.subList(1, values.size()),
                      next,
                      budget,
                      out));
    }
  }

  /** A map is a collection of pairs. */
  private static List<Object> parts(Object value, String wanted) {
    Object each = value instanceof Map<?, ?> map ? Ordering.items(map) : value;
    if (!(each instanceof Collection<?> items)) {
      throw VarveException.invalid(Coercion.describe(Nil.unwrap(value)) + " is not " + wanted);
    }

    List<Object> parts = new ArrayList<>(items.size());
    for (Object item : items) {
      parts.add(Nil.wrap(item));
    }
    return parts;
  }
}

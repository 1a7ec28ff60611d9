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
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** How an argument or a function's result is spread over variables. */
public sealed interface Binding {
  /** {@code ?x} or {@code _}. */
  record Scalar(Term term) implements Binding {}

  /** {@code [?x ?y]}. */
  record Tuple(List<Binding> parts) implements Binding {}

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

  /** Throws unless a value has the right shape, and shows each part with the term that takes it. */
  default void check(Object value, Budget budget, BiConsumer<Term, Object> parts) {
    budget.tick();
    switch (this) {
      case Scalar(Term term) -> parts.accept(term, value);
      case Each(Binding each) ->
          parts(value, "a collection").forEach(part -> each.check(part, budget, parts));
      case Tuple(List<Binding> bindings) -> {
        List<Object> slots = parts(value, "a tuple");
        if (slots.size() > 1 && !(value instanceof List)) {
          throw VarveException.invalid(
              Coercion.describe(value) + " is no tuple, since a set or a map has no order");
        }
        if (slots.size() < bindings.size()) {
          throw VarveException.invalid(
              Coercion.describe(Nil.unwrap(value))
                  + " is too short for a tuple of "
                  + bindings.size());
        }
        for (int i = 0; i < bindings.size(); i++) {
          bindings.get(i).check(slots.get(i), budget, parts);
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

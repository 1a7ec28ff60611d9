package dev.varve.query.totals;

import dev.varve.model.VarveException;
import dev.varve.query.ast.Binding;
import dev.varve.query.ast.Builtin;
import dev.varve.query.ast.Clause;
import dev.varve.query.ast.Find;
import dev.varve.query.value.Ordering;
import dev.varve.query.value.Term;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Refuses the rows or members of a list that no variable of the query could tell apart. */
final class Repeats {
  private Repeats() {}

  /** Returns a check of rows, which reads the columns that have a variable. */
  static Consumer<List<Object>> ofRows(Find.Aggregated total, List<Term> terms) {
    int[] columns =
        IntStream.range(0, terms.size())
            .filter(i -> terms.get(i) instanceof Term.Variable)
            .toArray();
    return rows ->
        refuse(
            rows.stream()
                .map(row ->
                    IntStream.of(columns)
                        .<@Nullable Object>mapToObj(((List<?>) row)::get)
                        .toList()),
            Totals.loses(
                total,
                "two given rows are alike, so bind a column that tells them apart, such as a line's number, and put it in :with"));
  }

  /** Returns a call that fails if two members of its result bind alike. */
  static Clause.Call ofMembers(Find.Aggregated total, Clause.Call call) {
    Binding binding = Objects.requireNonNull(call.binding());
    Builtin.Implementation function = call.function().implementation();
    String refusal =
        Totals.loses(
            total,
            "two members are alike, so take each with nth, by an index from range that is in :with");
    Builtin checked =
        call.function()
            .with(args -> {
              Object result = function.apply(args);
              refuse(ways(binding, result, () -> args.work().accept(1)), refusal);
              return result;
            });
    return new Clause.Call(call.text(), call.source(), checked, call.args(), binding);
  }

  private static void refuse(Stream<List<@Nullable Object>> rows, String refusal) {
    Set<Object> seen = new TreeSet<>(Ordering::compare);
    if (!rows.allMatch(seen::add)) {
      throw VarveException.invalid(refusal);
    }
  }

  /** A value of the wrong shape has no ways here, and is refused when it is bound. */
  private static Stream<List<@Nullable Object>> ways(
      Binding binding, @Nullable Object value, Runnable tick) {
    tick.run();
    Collection<?> items =
        value instanceof Collection || value instanceof Map ? Ordering.items(value) : List.of();
    return switch (binding) {
      case Binding.Scalar(Term term) ->
          Stream.of(
              Collections.<@Nullable Object>singletonList(
                  term instanceof Term.Blank ? null : value));
      case Binding.Each(Binding each) -> items.stream().flatMap(item -> ways(each, item, tick));
      case Binding.Tuple(List<Binding> parts) -> {
        @Nullable Object[] slots = items.toArray();
        Stream<List<@Nullable Object>> all =
            slots.length < parts.size() ? Stream.empty() : Stream.of(List.of());
        for (int i = 0; i < parts.size(); i++) {
          int slot = i;
          all =
              all.flatMap(before ->
                  ways(parts.get(slot), slots[slot], tick)
                      .map(own -> List.<@Nullable Object>of(before, own)));
        }
        yield all;
      }
    };
  }
}

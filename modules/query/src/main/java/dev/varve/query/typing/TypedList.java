package dev.varve.query.typing;

import dev.varve.query.ast.Clause;
import dev.varve.query.ast.Context;
import dev.varve.query.ast.Source;
import dev.varve.query.builtin.Conversion;
import dev.varve.query.value.Nil;
import dev.varve.query.value.Operand;
import dev.varve.query.value.Term;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Converts a list of tuples for one pattern, since two may give one column different types. The
 * result has only the tuples that the pattern's constants pick, and a cell for each of its columns.
 */
record TypedList(Clause.Pattern written, List<Column> columns) {
  /**
   * One term of the typed pattern.
   *
   * @param from the place of its cell in a tuple as it was given
   * @param picked the conversion for a tuple that the query is known to ask for, which has to fit
   */
  record Column(Term term, int from, Conversion conversion, Conversion picked) {}

  Source.Tuples convert(Context context, Map<Term, List<Object>> given) {
    Map<Integer, Set<Object>> wanted = new HashMap<>();
    for (int i = 0; i < written.terms().size(); i++) {
      Term term = written.at(i);
      List<Object> values =
          term instanceof Term.Constant(Object value) ? List.of(value) : given.get(term);
      if (values != null) {
        wanted.put(i, new HashSet<>(values));
      }
    }
    List<List<?>> tuples = new ArrayList<>();
    for (List<?> tuple : ((Source.Tuples) context.source(written.source())).tuples()) {
      context.budget().tick();
      List<@Nullable Object> cells =
          tuple.size() < written.terms().size() ? null : cells(context, tuple, wanted);
      if (cells != null) {
        boolean unchanged = cells.equals(tuple.subList(0, written.terms().size()));
        context.budget().hold(unchanged ? 8 : 40 + 8L * cells.size());
        tuples.add(unchanged ? tuple : cells);
      }
    }
    return new Source.Tuples(tuples);
  }

  private @Nullable List<@Nullable Object> cells(
      Context context, List<?> tuple, Map<Integer, Set<Object>> wanted) {
    boolean isPicked =
        !wanted.isEmpty()
            && wanted.entrySet().stream()
                .allMatch(column -> column.getValue().contains(tuple.get(column.getKey())));
    List<@Nullable Object> cells = new ArrayList<>(columns.size());
    for (Column column : columns) {
      Object raw = Nil.wrap(tuple.get(column.from()));
      Object cell = (isPicked ? column.picked() : column.conversion()).apply(context, raw);
      if (column.term() instanceof Term.Constant(Object value)) {
        if (!Operand.same(new Operand(value, value, false), new Operand(raw, cell, false), null)) {
          return null;
        }
        cell = value;
      }
      cells.add(Nil.unwrap(cell));
    }
    return cells;
  }
}

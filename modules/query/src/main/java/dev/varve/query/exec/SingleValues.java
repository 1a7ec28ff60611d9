package dev.varve.query.exec;

import dev.varve.model.Attribute;
import dev.varve.model.Symbol;
import dev.varve.query.ast.Clause;
import dev.varve.query.ast.Context;
import dev.varve.query.ast.Probe;
import dev.varve.query.ast.Source;
import dev.varve.query.budget.Budget;
import dev.varve.query.rows.Rows;
import dev.varve.query.value.Entity;
import dev.varve.query.value.Nil;
import dev.varve.query.value.Term;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Answers {@code get-else} or {@code missing?} for very many rows, by a join with its attribute.
 */
final class SingleValues {
  private static final Term.Variable ENTITY = new Term.Variable(new Symbol("?e"), 0);
  private static final Term.Variable VALUE = new Term.Variable(new Symbol("?v"), 1);

  private final Budget budget;
  private final Clause.Call call;
  private final PatternJoin join;

  /** The memory of the last results. */
  private long heldBytes;

  private SingleValues(Stage.Plan outer, Clause.Call call, Attribute attribute) {
    Context context = outer.context();
    Symbol source = call.read();
    Clause.Pattern pattern =
        new Clause.Pattern(
            call.text(),
            source,
            List.of(ENTITY, new Term.Constant(new Entity(attribute.id())), VALUE));
    this.budget = context.budget();
    this.call = call;

    this.join =
        new PatternJoin(
            context,
            (Source.Facts) context.source(source),
            pattern,
            List.of(),
            Term.slots(List.of(ENTITY)),
            new Stage.Plan(context, null, new BitSet(), unused -> {}, false));
  }

  /** Returns null unless the call names one single-valued attribute, and so cannot fail. */
  static @Nullable SingleValues of(Stage.Plan plan, Clause.Call call) {
    boolean suits =
        call.function().name().equals("missing?")
            || (call.function().name().equals("get-else")
                && call.args().get(3) instanceof Term.Constant(Object otherwise)
                && Nil.unwrap(otherwise) != null);
    Attribute attribute =
        suits && call.args().get(2) instanceof Term.Constant(Object name)
            ? Probe.attribute(plan.context().database(call.read()), name)
            : null;
    return attribute == null || attribute.many() ? null : new SingleValues(plan, call, attribute);
  }

  /** Returns the function's result for each row, or null if some row has no entity. */
  @Nullable Object @Nullable [] results(List<@Nullable Object[]> rows) {
    boolean missing = call.args().size() == 3;
    Object otherwise = missing ? null : call.args().get(3).in(rows.getFirst());
    List<@Nullable Object[]> questions = new ArrayList<>(rows.size());
    @Nullable Object[] results = new Object[rows.size()];
    for (int i = 0; i < results.length; i++) {
      if (!(call.args().get(1).in(rows.get(i)) instanceof Entity e && e.exists())) {
        return null;
      }
      questions.add(new Object[] {e, null, (long) i});
      results[i] = missing ? (Object) true : otherwise;
    }
    Rows.Out out =
        new Rows.Out(
            budget,
            found -> {
              for (@Nullable Object[] row : found) {
                int i = ((Long) Objects.requireNonNull(row[2])).intValue();
                results[i] = missing ? (Object) false : row[VALUE.slot()];
                heldBytes += Rows.bytes(results[i]);
                budget.hold(Rows.bytes(results[i]));
              }
            });
    budget.hold(-heldBytes);
    heldBytes = 0;
    join.run(questions, out);
    out.flush();
    return results;
  }
}

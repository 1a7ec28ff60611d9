package dev.varve.query;

import dev.varve.db.Db;
import dev.varve.model.ErrorCode;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import dev.varve.model.VarveException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Calls a function on each row, to keep or drop the row or to bind the result. */
final class CallStep implements Step {
  /** Hears of a row on which the function failed. */
  interface Failures {
    void accept(@Nullable Object[] row, VarveException failure);
  }

  private final Context context;
  private final Clause.Call call;
  private final Failures failures;

  CallStep(Context context, Clause.Call call, Failures failures) {
    this.context = context;
    this.call = call;
    this.failures = failures;
  }

  @Override
  public Estimate estimate(List<@Nullable Object[]> sample) {
    double rows = call.binding() == null ? 0.25 : call.binding().isSingle() ? 0.8 : 4;
    return new Estimate(rows, call.function().readsDatabase() ? PatternJoin.SEEK_COST : 0);
  }

  @Override
  public void run(List<@Nullable Object[]> rows, Rows.Out out) {
    Db db = context.database(call);
    if (db != null && call.function().readsDatabase() && rows.size() > 1) {
      context
          .budget()
          .await(
              db.prefetch(
                  rows.stream()
                      .flatMap(row ->
                          call.args().get(1).in(row) instanceof Long e
                                  && Probe.entity(db, e) != Ids.NONE
                              ? Stream.of(Scan.entity(e, Scan.ANY))
                              : Stream.empty())
                      .toList()));
    }
    List<@Nullable Object[]> results = new ArrayList<>();
    for (@Nullable Object[] row : rows) {
      results.clear();
      try {
        apply(row, db, results);
      } catch (ArithmeticException
          | IndexOutOfBoundsException
          | IllegalArgumentException
          | VarveException e) {
        if (e instanceof VarveException known && known.code() != ErrorCode.INVALID) {
          throw known;
        }
        failures.accept(
            row, new VarveException(ErrorCode.INVALID, call.text() + ": " + e.getMessage(), e));
        continue;
      }
      results.forEach(out::add);
    }
  }

  @Override
  public List<String> describe() {
    return List.of(call.binding() == null ? "filter" : "call");
  }

  private void apply(@Nullable Object[] row, @Nullable Db db, List<@Nullable Object[]> results) {
    List<@Nullable Object> held = new ArrayList<>(call.args().size());
    long bytes = 0;
    for (Term arg : call.args()) {
      held.add(arg.in(row));
      bytes += Rows.bytes(Given.plain(held.getLast()));
    }
    context.budget().work(1 + bytes / 128);
    Object result = call.function().implementation().apply(new Builtin.Arguments(held, db));
    if (call.binding() == null) {
      if (Builtins.isTrue(result)) {
        results.add(row);
      }
    } else if (result != null) {
      // Tuples of tuples share their parts, so they could grow beyond any limit at no cost.
      context.budget().hold(bytes);
      context.budget().hold(-bytes);
      call.binding()
          .bind(
              row,
              result,
              next -> {
                context.budget().tick();
                results.add(next);
              });
    }
  }
}

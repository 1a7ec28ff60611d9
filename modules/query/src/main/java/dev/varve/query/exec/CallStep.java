package dev.varve.query.exec;

import dev.varve.db.Db;
import dev.varve.model.Attribute;
import dev.varve.model.ErrorCode;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import dev.varve.model.VarveException;
import dev.varve.query.ast.Binding;
import dev.varve.query.ast.Builtin;
import dev.varve.query.ast.Clause;
import dev.varve.query.ast.Context;
import dev.varve.query.ast.Probe;
import dev.varve.query.ast.Steering;
import dev.varve.query.budget.Counted;
import dev.varve.query.builtin.Builtins;
import dev.varve.query.rows.Rows;
import dev.varve.query.value.Entity;
import dev.varve.query.value.Nil;
import dev.varve.query.value.Term;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Calls a function on each row, to keep or drop the row or to bind the result. */
final class CallStep implements Step {
  private static final long MAX_ARGUMENT_BYTES = 8 << 20;
  private static final long LEAST_RESERVED_BYTES = 64 << 10;
  private static final Set<String> READ_ONE_ATTRIBUTE = Set.of("get-else", "missing?");

  /** These go over none of a large argument, or over just one member. */
  private static final Set<String> LOOK_UP =
      Set.of("get", "contains?", "nth", "count", "empty?", "nil?", "some?");

  private final Stage.Plan plan;
  private final Context context;
  private final Clause.Call call;
  private final Term[] args;
  private final boolean looksUp;
  private final Failures failures;
  private final LongConsumer work;
  private final LongConsumer room = this::reserve;
  private long askedBytes;
  private long reservedBytes;

  private long rowsSeen;
  private @Nullable SingleValues bulk;

  CallStep(Stage.Plan plan, Clause.Call call, Failures failures) {
    this.plan = plan;
    this.context = plan.context();
    this.call = call;
    this.args = call.args().toArray(new Term[0]);
    this.looksUp = LOOK_UP.contains(call.function().name());
    this.failures = failures;
    this.work = context.budget()::work;
  }

  @Override
  public @Nullable Estimate ifNarrowing(@Nullable Object[] row) {
    return call.binding() == null || call.binding().isSingle() ? estimate(List.of()) : null;
  }

  @Override
  public Estimate estimate(List<@Nullable Object[]> sample) {
    double rows = call.binding() == null ? 0.25 : call.binding().isSingle() ? 0.8 : 4;
    return new Estimate(rows, call.function().readsDatabase() ? PatternJoin.SEEK_COST : 0);
  }

  @Override
  public void run(List<@Nullable Object[]> rows, Rows.Out out) {
    Db db = context.database(call);
    if (call.function().readsDatabase() && ranInBulk(rows, out)) {
      return;
    }
    for (int from = 0; from < rows.size(); from += PatternJoin.FETCH_TOGETHER) {
      List<@Nullable Object[]> some =
          rows.subList(from, Math.min(rows.size(), from + PatternJoin.FETCH_TOGETHER));
      try (var unused = context.budget().allowance().scope()) {
        Db near =
            db != null && call.function().readsDatabase() && some.size() > 1 ? fetch(db, some) : db;
        for (@Nullable Object[] row : some) {
          run(row, near, out);
        }
      }
    }
  }

  @Override
  public List<String> describe() {
    return List.of(call.binding() == null ? "filter" : "call");
  }

  private boolean ranInBulk(List<@Nullable Object[]> rows, Rows.Out out) {
    rowsSeen += rows.size();
    if (!context.steering().uses(Steering.Method.BULK, rowsSeen >= Rows.BATCH)
        || !(call.binding() == null || call.binding() instanceof Binding.Scalar)) {
      return false;
    }
    bulk = bulk == null ? SingleValues.of(plan, call) : bulk;
    @Nullable Object[] results = bulk == null ? null : bulk.results(rows);
    for (int i = 0; results != null && i < results.length; i++) {
      pass(rows.get(i), results[i], out);
    }
    return results != null;
  }

  private Db fetch(Db db, List<@Nullable Object[]> rows) {
    List<Scan> scans = new ArrayList<>(rows.size());
    for (@Nullable Object[] row : rows) {
      long e = Entity.idOf(args[1].in(row));
      Attribute only =
          READ_ONE_ATTRIBUTE.contains(call.function().name())
              ? Probe.attribute(db, args[2].in(row))
              : null;
      if (e != Ids.NONE) {
        scans.add(Scan.entity(e, only == null ? Scan.ANY : only.id()));
      }
    }
    return context.budget().fetch(db, scans);
  }

  private void run(@Nullable Object[] row, @Nullable Db db, Rows.Out out) {
    Binding binding = call.binding();
    Object result;
    try {
      result =
          call.function()
              .implementation()
              .apply(new Builtin.Arguments(arguments(row), db, work, room));
      if (binding != null && result != null && !(binding instanceof Binding.Scalar)) {
        binding.check(result, false, context.budget());
      }
    } catch (RuntimeException e) {
      if (!Builtins.isFailure(e)) {
        throw e;
      }
      // Compiled code throws these without a message.
      String cause =
          Objects.requireNonNullElse(
              e.getMessage(),
              e instanceof ArithmeticException ? "division by zero, or overflow" : "out of range");
      failures.accept(row, new VarveException(ErrorCode.INVALID, call.text() + ": " + cause, e));
      return;
    } finally {
      if (reservedBytes > 0) {
        context.budget().hold(-reservedBytes);
      }
      askedBytes = 0;
      reservedBytes = 0;
    }
    pass(row, result, out);
  }

  private void reserve(long bytes) {
    askedBytes += bytes;
    if (askedBytes - reservedBytes >= LEAST_RESERVED_BYTES) {
      context.budget().hold(askedBytes - reservedBytes);
      reservedBytes = askedBytes;
    }
  }

  private void pass(@Nullable Object[] row, @Nullable Object result, Rows.Out out) {
    Binding binding = call.binding();
    if (binding == null && Builtins.isTrue(result)) {
      out.add(row, null);
    } else if (binding instanceof Binding.Scalar(Term term) && result != null) {
      if (Rows.unify(row, term, result)) {
        out.add(row, result);
      }
    } else if (binding != null && result != null) {
      long bytes = Rows.bytes(Nil.unwrap(result));
      context.budget().hold(bytes);
      binding.bind(row, result, context.budget(), out::add);

      context.budget().hold(-bytes);
    }
  }

  /**
   * A tuple shares its parts, so tuples of tuples could grow beyond any limit at no cost but for
   * the one here.
   */
  private List<@Nullable Object> arguments(@Nullable Object[] row) {
    @Nullable Object[] held = new Object[args.length];
    long made = 0;
    for (int i = 0; i < held.length; i++) {
      held[i] = args[i].in(row);
      made += i == 0 && looksUp && held[i] instanceof Counted ? 0 : Rows.bytes(Nil.unwrap(held[i]));
      if (made > MAX_ARGUMENT_BYTES && call.binding() != null && i > 0) {
        throw VarveException.invalid(
            "its arguments take over " + (MAX_ARGUMENT_BYTES >> 20) + " MiB");
      }
    }
    context.budget().read(made);

    return Arrays.asList(held);
  }
}

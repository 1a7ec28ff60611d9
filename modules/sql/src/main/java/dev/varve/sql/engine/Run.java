package dev.varve.sql.engine;

import dev.varve.api.Database;
import dev.varve.query.value.Zone;
import dev.varve.sql.engine.Engine.Context;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.h2.value.Value;
import org.jspecify.annotations.Nullable;

/** One run of a statement: its limits, and all that H2 calls back. For one thread. */
final class Run {
  /** What H2 takes to parse and plan a character, or more. */
  private static final int BYTES_PER_CHARACTER = 16;

  final Context context;
  final Memory.Account memory;
  final H2 h2 = new H2(this);
  final Casts casts = new Casts(this);

  /** Gives the moment of a table as of a parameter that has no value yet. */
  Supplier<Database> unknownMoment;

  private final long startNanos = System.nanoTime();
  private final long limitNanos;
  private final List<Function<Value[], Value>> callbacks = new ArrayList<>();
  private int steps;

  /** The arguments of a function. Only one that takes NULL is given it. */
  record Arguments(Run run, @Nullable Object[] values) {
    <T> T get(int index, Class<T> type) {
      return type.cast(Objects.requireNonNull(values[index]));
    }

    String text(int index) {
      return get(index, String.class);
    }

    long whole(int index) {
      return get(index, Number.class).longValue();
    }

    double real(int index) {
      return get(index, Number.class).doubleValue();
    }

    BigDecimal exact(int index) {
      return get(index, BigDecimal.class);
    }

    Zone zone() {
      return run.context.zone();
    }
  }

  /** A function of SQL's, on the classes that {@link SqlType} names. */
  interface Operation {
    @Nullable Object apply(Arguments arguments);
  }

  Run(Context context, Memory.Account memory) {
    this.context = context;
    this.memory = memory;
    unknownMoment = context::db;
    limitNanos = TimeUnit.NANOSECONDS.convert(context.limit());
  }

  /** Every loop calls it, at each row or like step. */
  void check() {
    if (Thread.currentThread().isInterrupted()) {
      throw SqlException.cancelled();
    }
    if ((steps++ & 15) == 0 && System.nanoTime() - startNanos > limitNanos) {
      throw SqlException.timeout();
    }
  }

  Value callBack(int number, Value[] arguments) {
    check();
    return callbacks.get(number).apply(arguments);
  }

  Term constant(SqlType type, @Nullable Object value) {
    Value packed = Carrier.pack(type, value);
    memory.add(Memory.bytes(packed));
    return call(type, _ -> packed, List.of());
  }

  /** Applies a function that gives NULL if any argument is NULL. */
  Term strict(SqlType type, Operation operation, Term... arguments) {
    return apply(
        type, a -> Arrays.asList(a.values).contains(null) ? null : operation.apply(a), arguments);
  }

  Term apply(SqlType type, Operation operation, Term... arguments) {
    Function<Value[], Value> packed =
        values -> {
          @Nullable Object[] unpacked = new Object[values.length];
          for (int i = 0; i < values.length; i++) {
            unpacked[i] = Carrier.unpack(arguments[i].type(), values[i]);
          }
          try {
            return Carrier.pack(type, operation.apply(new Arguments(this, unpacked)));
          } catch (ArithmeticException | DateTimeException _) {
            boolean isTime = type.isMoment() || type == SqlType.INTERVAL;
            throw new SqlException(isTime ? "22008" : "22003", type.sqlName() + " out of range");
          }
        };
    return call(
        type,
        type == SqlType.TEXT || type == SqlType.BYTEA ? counted(packed) : packed,
        List.of(arguments));
  }

  /** One result of each call may be in use at a time, and making it may take as much again. */
  Function<Value[], Value> counted(Function<Value[], Value> function) {
    long[] largest = {0};
    return values -> {
      Value result = function.apply(values);
      long more = Math.max(0, Memory.bytes(result) - largest[0]);
      largest[0] += more;
      memory.add(2 * more);
      return result;
    };
  }

  /** H2 calls it once, while planning, if all its arguments are constants. */
  Term call(SqlType type, Function<Value[], Value> callback, List<Term> arguments) {
    StringBuilder sql = new StringBuilder("GET_" + Carrier.of(type) + "(" + callbacks.size());
    callbacks.add(callback);
    arguments.forEach(argument -> sql.append(", ").append(argument));
    boolean isConstant = arguments.stream().allMatch(argument -> argument.constant() != null);
    Supplier<Value> constant =
        () -> callback.apply(arguments.stream().map(each -> each.value("")).toArray(Value[]::new));
    return new Term(charged(sql + ")"), type, isConstant ? constant : null, null);
  }

  /**
   * Returns the same value, of which H2 knows only the type. It takes a choice of NULLs for text.
   */
  Term opaque(Term value) {
    return call(value.type(), values -> values[0], List.of(value));
  }

  /** Makes a term of H2's own operators. */
  @SuppressWarnings("AnnotateFormatMethod")
  Term term(SqlType type, String format, Object... parts) {
    return new Term(charged("(" + format.formatted(parts) + ")"), type);
  }

  /** Some constructs repeat an operand, so a short statement can have a very long translation. */
  private String charged(String sql) {
    check();
    memory.add(128 + (long) BYTES_PER_CHARACTER * sql.length());
    return sql;
  }

  static boolean isNull(Value value) {
    return value.getValueType() == Value.NULL;
  }
}

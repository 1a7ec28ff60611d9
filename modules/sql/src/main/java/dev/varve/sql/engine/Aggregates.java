package dev.varve.sql.engine;

import static dev.varve.sql.engine.SqlType.BOOL;
import static dev.varve.sql.engine.SqlType.FLOAT8;
import static dev.varve.sql.engine.SqlType.INT4;
import static dev.varve.sql.engine.SqlType.INT8;
import static dev.varve.sql.engine.SqlType.NUMERIC;
import static dev.varve.sql.engine.SqlType.TEXT;

import dev.varve.sql.engine.Syntax.Call;
import dev.varve.sql.engine.Syntax.Cast;
import dev.varve.sql.engine.Syntax.Expr;
import dev.varve.sql.engine.Syntax.Options;
import dev.varve.sql.engine.Syntax.Order;
import dev.varve.sql.engine.Syntax.Window;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.h2.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Translates one call of an aggregate or a window function. The groups or the windows count, sum
 * and compare, and all that could round is worked out from those.
 */
final class Aggregates {
  private static final Set<String> AGGREGATES =
      Tokens.words(
          "avg bool_and bool_or count max min stddev stddev_pop stddev_samp string_agg sum var_pop var_samp variance");
  private static final Set<String> WINDOWED =
      Tokens.words(
          "cume_dist dense_rank first_value lag last_value lead ntile percent_rank rank row_number");

  private final Run run;
  private final Scope scope;
  private final Expressions expressions;

  /** The arguments and then the keys. */
  private final List<Term> inputs = new ArrayList<>();

  private final Call call;
  private final @Nullable Grouping groups;
  private final @Nullable Windows windows;
  private final boolean isInferring;
  private Windows.@Nullable Over over;

  Aggregates(Translator translator, Scope scope, Expressions expressions, Call call) {
    run = translator.run;
    isInferring = translator.isInferring;
    windows = scope.windows;
    this.scope = scope;
    this.expressions = expressions;
    this.call = call;
    groups = scope.groups;
  }

  static boolean serves(Call call) {
    return AGGREGATES.contains(call.name()) || WINDOWED.contains(call.name());
  }

  /** Tells whether an expression makes its SELECT group rows. */
  static boolean areIn(Expr expression) {
    return has(
        expression, call -> call.options().over() == null && AGGREGATES.contains(call.name()));
  }

  static boolean hasWindow(Expr expression) {
    return has(expression, call -> call.options().over() != null);
  }

  private static boolean has(Expr expression, Predicate<Call> wanted) {
    return switch (expression) {
      case Cast cast -> has(cast.value(), wanted);
      case Syntax.Subquery subquery ->
          subquery.operand() != null && has(subquery.operand(), wanted);
      case Call call -> {
        Window over = call.options().over();
        Stream<Expr> keys =
            over == null
                ? Stream.of()
                : Stream.concat(over.partition().stream(), over.order().stream().map(Order::key));
        yield wanted.test(call)
            || Stream.concat(call.arguments().stream(), keys).anyMatch(one -> has(one, wanted));
      }
      default -> false;
    };
  }

  Term term() {
    Options options = call.options();
    Window window = options.over();
    check();
    int ownUses = scope.ownUses;
    int outerUses = scope.outerUses;
    scope.groups = window == null ? null : groups;
    scope.windows = null;
    List<Term> arguments = new ArrayList<>(expressions.terms(call.arguments()));
    inputs.addAll(arguments);
    Term filter =
        options.filter() == null ? null : expressions.condition(options.filter(), "FILTER");
    inputs.addAll(keys(options.order().stream().map(Order::key).toList()));
    if (window == null && scope.ownUses == ownUses && scope.outerUses > outerUses) {
      throw SqlException.unsupported("an aggregate of only an outer query's columns");
    }
    if (filter != null && !arguments.isEmpty()) {
      // Aggregates skip NULL.
      Term value = arguments.getFirst();
      arguments.set(
          0, run.opaque(run.term(value.type(), "CASE WHEN %s THEN %s END", filter, value)));
    }
    over = window == null ? null : over(window);
    Term result =
        WINDOWED.contains(call.name()) ? windowed(call.name(), arguments) : aggregate(arguments);
    scope.groups = groups;
    scope.windows = windows;
    return window == null ? scope.passed(result) : result;
  }

  private void check() {
    Options options = call.options();
    boolean isText = call.name().equals("string_agg");
    if (options.over() == null && WINDOWED.contains(call.name())) {
      throw new SqlException(
          "42809", "window function %s requires an OVER clause".formatted(call.name()));
    } else if (options.over() == null && scope.groups == null) {
      throw new SqlException("42803", "aggregate functions are not allowed here");
    } else if (options.over() != null && windows == null) {
      throw new SqlException("42P20", "window functions are not allowed here");
    } else if (options.over() != null && (options.isDistinct() || isText)) {
      throw SqlException.unsupported("DISTINCT or string_agg over a window");
    } else if ((!options.order().isEmpty() && !isText)
        || (options.filter() != null && WINDOWED.contains(call.name()))) {
      throw SqlException.unsupported("such a clause in " + call.name());
    }
  }

  private List<Term> keys(List<Expr> keys) {
    return expressions.terms(keys).stream().map(run.casts::ordered).toList();
  }

  private Windows.Over over(Window window) {
    Windows all = Objects.requireNonNull(windows);
    List<Expr> keys = new ArrayList<>(window.partition());
    window.order().forEach(each -> keys.add(each.key()));
    if (isInferring) {
      scope.windowKeys.addAll(keys);
      return all.new Over(new Window(List.of(), List.of(), window.frame()), List.of());
    }
    return all.new Over(window, keys(keys));
  }

  private Term windowed(String name, List<Term> arguments) {
    Windows.Over window = Objects.requireNonNull(over);
    int count = arguments.size();
    if (count == 0 && name.matches("row_number|rank|dense_rank|percent_rank|cume_dist")) {
      return window.place(name, name.matches("percent_rank|cume_dist") ? FLOAT8 : INT8);
    } else if (count == 1 && name.equals("ntile")) {
      return window.tile(distance(name, arguments.getFirst(), 1));
    } else if (count == 1 && name.matches("first_value|last_value")) {
      return window.edge(name.equals("first_value"), arguments.getFirst());
    } else if (count >= 1 && count <= 3 && name.matches("lag|lead")) {
      Term otherwise =
          count == 3 ? arguments.get(2) : run.constant(arguments.getFirst().type(), null);
      List<Term> both = run.casts.unify(name, List.of(arguments.getFirst(), otherwise));
      Term distance = count == 1 ? run.constant(INT4, 1) : distance(name, arguments.get(1), 0);
      return window.neighbour(name.equals("lag") ? -1 : 1, both.get(0), distance, both.get(1));
    }
    throw Functions.refusal(name, arguments, false);
  }

  private Term distance(String name, Term given, int least) {
    Term distance = run.casts.require(given, INT4, name);
    distance.value(name);
    return run.apply(
        INT4,
        a -> {
          if (a.values()[0] == null || a.whole(0) < least) {
            throw SqlException.unsupported(
                "%s with NULL or a number below %d".formatted(name, least));
          }
          return a.whole(0);
        },
        distance);
  }

  private Term aggregate(List<Term> arguments) {
    String name = call.name();
    if (name.equals("string_agg") && arguments.size() == 2) {
      return text(arguments);
    } else if (arguments.size() != 1) {
      throw Functions.refusal(name, arguments, false);
    }
    Term value = arguments.getFirst();
    SqlType type = value.type();
    if (name.equals("count")) {
      return total(INT8, name, call.options().isDistinct() ? Casts.distinguishable(value) : value);
    }
    Casts.distinguishable(value);
    if (name.matches("min|max") && type != BOOL && type != SqlType.BYTEA) {
      return total(type, name, value);
    } else if (name.startsWith("bool_") && type == BOOL) {
      return total(BOOL, name, value);
    } else if (name.matches("sum|avg") && type.isNumber()) {
      SqlType total =
          type.isWhole() ? NUMERIC : name.equals("avg") && type.isFloat() ? FLOAT8 : type;
      Term sum = run.strict(total, a -> a.values()[0], total(total, "sum", value));
      return name.equals("avg")
          ? Functions.call(run, "/", List.of(sum, total(INT8, "count", value)))
          : run.casts.cast(sum, type.isWhole() && type != INT8 ? INT8 : total);
    } else if (name.matches("(stddev|var).*")
        && type.isNumber()
        && !type.isFloat()
        && !call.options().isDistinct()) {
      return spread(name, run.casts.cast(value, NUMERIC));
    }
    throw Functions.refusal(name, arguments, false);
  }

  private Term spread(String name, Term value) {
    int lost = name.endsWith("_pop") ? 0 : 1;
    Run.Operation spread =
        a -> {
          long n = a.whole(0);
          BigDecimal sum = a.exact(1);
          return n == lost
              ? null
              : Numbers.spread(n, n - lost, sum, a.exact(2), name.startsWith("stddev"));
        };
    Term square = Functions.call(run, "*", List.of(value, value));
    return run.strict(
        NUMERIC,
        spread,
        total(INT8, "count", value),
        total(NUMERIC, "sum", value),
        total(NUMERIC, "sum", square));
  }

  private Term text(List<Term> arguments) {
    Term value = run.casts.require(arguments.get(0), TEXT, "string_agg");
    Term given = run.casts.require(arguments.get(1), TEXT, "string_agg");
    String separator =
        Objects.requireNonNullElse(given.value("string_agg's separator").getString(), "");
    Expr first = scope.resolve(call.arguments().getFirst());
    boolean isDistinct = call.options().isDistinct();
    if (isDistinct
        && call.options().order().stream()
            .anyMatch(each -> !scope.resolve(each.key()).equals(first))) {
      throw new SqlException(
          "42P10",
          "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list");
    }
    List<Term> terms = new ArrayList<>(inputs.subList(1, inputs.size()));
    terms.set(0, value);
    List<Order> keys = call.options().order();
    Comparator<Value[]> order =
        isDistinct ? run.h2.order(0, new Order(first, false, false)) : (_, _) -> 0;
    for (int i = keys.size(); i > 0; i--) {
      order = run.h2.order(i, keys.get(i - 1)).thenComparing(order);
    }
    return Objects.requireNonNull(groups).joined(terms, separator, order, isDistinct);
  }

  private Term total(SqlType type, String name, Term value) {
    return over == null
        ? Objects.requireNonNull(groups).fold(name, type, value, call.options().isDistinct())
        : over.total(name, type, value);
  }
}

package dev.varve.sql.engine;

import dev.varve.sql.engine.Syntax.Call;
import dev.varve.sql.engine.Syntax.Cast;
import dev.varve.sql.engine.Syntax.Expr;
import dev.varve.sql.engine.Syntax.Literal;
import dev.varve.sql.engine.Syntax.Name;
import dev.varve.sql.engine.Syntax.Options;
import dev.varve.sql.engine.Syntax.Order;
import dev.varve.sql.engine.Syntax.Output;
import dev.varve.sql.engine.Syntax.Query;
import dev.varve.sql.engine.Syntax.Reference;
import dev.varve.sql.engine.Syntax.Resolved;
import dev.varve.sql.engine.Syntax.Select;
import dev.varve.sql.engine.Syntax.Subquery;
import dev.varve.sql.engine.Syntax.Window;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.h2.value.Value;
import org.h2.value.ValueNull;
import org.jspecify.annotations.Nullable;

/** One SELECT with its order and limit, checked by PostgreSQL's rules and translated for H2. */
final class Selection {
  /** More rows than memory could hold, and few enough to add an offset to. */
  static final long ALL_ROWS = 1_000_000_000;

  private static final int MAX_COLUMNS = 1664;

  final List<String> names = new ArrayList<>();
  final List<Term> values;
  private final Run run;
  private final Translator translator;

  /** The results that are named after a stored column. */
  private final BitSet stored = new BitSet();

  private final Scope scope;
  private final Expressions expressions;
  private final boolean isDistinct;
  private final List<Expr> outputs = new ArrayList<>();
  private final StringBuilder clauses = new StringBuilder();

  /** Each key is among the values, or among the hidden keys that follow those. */
  private @Nullable Comparator<Value[]> sorting;

  private final List<Term> hidden = new ArrayList<>();
  private final LongSupplier offset;
  private final LongSupplier limit;

  /** The scope has the tables of FROM, whose translation is given. */
  Selection(Translator translator, Scope scope, Select select, Query query, String from) {
    this.scope = scope;
    this.translator = translator;
    run = translator.run;
    expressions = new Expressions(translator, scope);
    isDistinct = select.isDistinct();
    select.outputs().forEach(this::add);
    checkWidth(query.order().size() + select.groups().size() + select.distinctOn().size());
    clauses.append(from);
    List<Order> order =
        query.order().stream()
            .map(each ->
                new Order(
                    key(each.key(), "ORDER BY", true), each.isDescending(), each.hasNullsFirst()))
            .toList();
    List<Expr> sortKeys = order.stream().map(Order::key).toList();
    List<Expr> on =
        select.distinctOn().stream().map(each -> key(each, "DISTINCT ON", true)).toList();
    boolean isGrouped =
        !select.groups().isEmpty()
            || select.having() != null
            || Stream.of(outputs, sortKeys, on).flatMap(List::stream).anyMatch(Aggregates::areIn);
    if (translator.isInferring) {
      values = infer(select, isGrouped, sortKeys, on);
    } else {
      filter(select.where(), "WHERE");
      if (isGrouped) {
        group(groupKeys(select));
        filter(select.having(), "HAVING");
      }
      if (!on.isEmpty()
          || Stream.of(outputs, sortKeys).flatMap(List::stream).anyMatch(Aggregates::hasWindow)) {
        scope.windows = new Windows(translator, scope, clauses.toString());
        clauses.replace(0, clauses.length(), scope.windows.from());
      }
      values = expressions.terms(outputs);
      Term isFirst = distinguish(on, order, sortKeys);
      order.forEach(this::sortBy);
      if (isFirst != null) {
        clauses.append(" WHERE ").append(isFirst);
      }
    }
    Expressions constants = new Expressions(translator, new Scope(run, scope, true));
    offset = count(constants, query.offset(), "OFFSET", 0);
    limit = count(constants, query.limit(), "LIMIT", ALL_ROWS);
    scope.windows = null;
    expressions.terms(scope.windowKeys);
  }

  /**
   * Meets the clauses in PostgreSQL's order, since a parameter keeps the first type that it gets.
   */
  private List<Term> infer(Select select, boolean isGrouped, List<Expr> sortKeys, List<Expr> on) {
    if (isGrouped) {
      group(List.of());
    }
    scope.windows = new Windows(translator, scope, "");
    List<Term> results = expressions.terms(outputs);
    filter(select.where(), "WHERE");
    filter(select.having(), "HAVING");
    Stream.of(sortKeys, groupKeys(select), on)
        .flatMap(List::stream)
        .filter(key -> !outputs.contains(key))
        .forEach(expressions::term);
    return results;
  }

  private void filter(@Nullable Expr condition, String clause) {
    if (condition != null) {
      clauses.append(" WHERE ").append(expressions.condition(condition, clause));
    }
  }

  /**
   * Returns what makes its rows. They are sorted here, since H2 would keep them all to sort them.
   *
   * @param results its values, which the caller may have converted to other types. That can make
   *     two of them equal, so rows are sorted and told apart by the values themselves
   * @param most how many rows the caller needs
   */
  Source rows(List<Term> results, long most) {
    List<Term> all = new ArrayList<>(values);
    all.addAll(hidden);
    int resultsAt = results.equals(values) ? 0 : all.size();
    if (resultsAt > 0) {
      all.addAll(results);
    }
    String sql = "SELECT " + Expressions.join(all, ", ") + clauses;
    return _ -> {
      long start = offset.getAsLong();
      long count = Math.min(most, limit.getAsLong());
      Stream<Value[]> rows = count == 0 ? Stream.empty() : first(start + count, sql);
      return rows.skip(start)
          .map(row -> Arrays.copyOfRange(row, resultsAt, resultsAt + results.size()))
          .iterator();
    };
  }

  private Stream<Value[]> first(long count, String sql) {
    Queue<Value[]> rows =
        sorting == null ? new ArrayDeque<>() : new PriorityQueue<>(sorting.reversed());
    Set<List<@Nullable Object>> seen = new HashSet<>();
    run.h2.stream(
        sql,
        scope.arguments,
        row -> {
          if (!isDistinct || seen.add(Carrier.keys(values, row))) {
            scope.holdings.add(Memory.bytes(row) + (isDistinct ? 2 * Memory.ROW_BYTES : 0));
            rows.add(row);
          }
          if (rows.size() > count) {
            long dropped = Memory.bytes(rows.remove());
            scope.holdings.add(isDistinct ? 0 : -dropped);
          }
          return sorting != null || rows.size() < count;
        });
    return sorting == null ? rows.stream() : rows.stream().sorted(sorting);
  }

  private void add(Output output) {
    if (output.value() instanceof Reference star && star.column() == null) {
      for (Scope.Field field : scope.star(star.table())) {
        stored.set(names.size(), field.isStored());
        names.add(field.name());
        outputs.add(new Resolved(field));
      }
    } else {
      Expr value = scope.resolve(output.value());
      names.add(output.alias() == null ? withCapitals(label(value), value) : output.alias().text());
      stored.set(outputs.size(), translator.storedNames.contains(names.getLast()));
      outputs.add(value);
    }
    checkWidth(outputs.size());
  }

  /** Only a translation shows whether a subquery's result is a stored column, with its capitals. */
  private String withCapitals(String name, Expr value) {
    if (value instanceof Cast cast) {
      return withCapitals(name, cast.value());
    }
    return value instanceof Subquery subquery
            && subquery.use().isEmpty()
            && run.context.db().schema().attributes().stream()
                .map(attribute -> attribute.ident().name())
                .anyMatch(own -> own.equalsIgnoreCase(name) && !own.equals(name))
        ? firstOfStar(subquery.query())
        : name;
  }

  private static void checkWidth(int entries) {
    if (entries > MAX_COLUMNS) {
      throw new SqlException("54011", "target lists can have at most " + MAX_COLUMNS + " entries");
    }
  }

  /** Returns the name that PostgreSQL gives a result. */
  private String label(Expr value) {
    String fallback =
        value instanceof Cast cast
            ? cast.label()
            : value instanceof Call call && call.name().equals("CASE") ? "case" : "?column?";
    return Objects.requireNonNullElse(ownName(value), fallback);
  }

  private @Nullable String ownName(Expr value) {
    return switch (value) {
      case Resolved resolved -> resolved.field().name();
      case Reference reference -> reference.column() == null ? null : reference.column().text();
      case Cast cast -> ownName(cast.value());
      case Call call when call.name().equals("CASE") -> ownName(call.arguments().getLast());
      case Call call -> Character.isLowerCase(call.name().charAt(0)) ? call.name() : null;
      case Subquery subquery when subquery.use().isEmpty() -> {
        String name = firstName(subquery.query());
        yield name != null ? name : firstOfStar(subquery.query());
      }
      case Subquery subquery -> subquery.operand() == null ? "exists" : null;
      default -> null;
    };
  }

  /** This translation is out of turn, so the types that it gives parameters do not last. */
  private String firstOfStar(Query query) {
    List<@Nullable SqlType> before = new ArrayList<>(translator.parameters);
    String name = translator.select(query, new Scope(run, scope, false)).names.getFirst();
    translator.parameters.clear();
    translator.parameters.addAll(before);
    return name;
  }

  /** Returns null for a star, whose columns only a translation finds. */
  private @Nullable String firstName(Syntax.Body body) {
    return switch (body) {
      case Query query -> firstName(query.body());
      case Syntax.Combined combined -> firstName(combined.left());
      case Select select -> {
        Output first = select.outputs().getFirst();
        boolean isStar = first.value() instanceof Reference star && star.column() == null;
        yield isStar ? null : first.alias() == null ? label(first.value()) : first.alias().text();
      }
      default -> "column1";
    };
  }

  /**
   * Reads a key, which may be a result's number or name. If a name is also an input's, ORDER BY
   * means the result and GROUP BY the input.
   */
  private Expr key(Expr key, String clause, boolean prefersResult) {
    if (key instanceof Literal literal) {
      if (literal.type() != SqlType.INT4) {
        throw new SqlException("42601", "non-integer constant in " + clause);
      }
      int position = Integer.parseInt(literal.text());
      if (position < 1 || position > outputs.size()) {
        throw new SqlException(
            "42P10", "%s position %d is not in select list".formatted(clause, position));
      }
      return outputs.get(position - 1);
    }
    if (key instanceof Reference(Name table, Name name)
        && table == null
        && name != null
        && (prefersResult || Scope.among(scope.visible.fields(), name) == null)) {
      List<Expr> named =
          IntStream.range(0, outputs.size())
              .filter(i ->
                  stored.get(i)
                      ? name.matchesStored(names.get(i))
                      : names.get(i).equals(name.text()))
              .mapToObj(outputs::get)
              .distinct()
              .toList();
      if (named.size() > 1) {
        throw new SqlException("42702", "%s \"%s\" is ambiguous".formatted(clause, name.text()));
      } else if (named.size() == 1) {
        return named.getFirst();
      }
    }
    return scope.resolve(key);
  }

  private List<Expr> groupKeys(Select select) {
    return select.groups().stream().map(each -> key(each, "GROUP BY", false)).toList();
  }

  /** From here on, the groups are the rows. */
  private void group(List<Expr> keys) {
    List<Term> terms = expressions.terms(keys).stream().map(Casts::distinguishable).toList();
    scope.groups = new Grouping(translator, scope, keys, terms, clauses.toString());
    clauses.replace(0, clauses.length(), scope.groups.from());
  }

  /** Returns the test for the rows that DISTINCT ON keeps, if there is one. */
  private @Nullable Term distinguish(List<Expr> on, List<Order> order, List<Expr> sortKeys) {
    if (isDistinct) {
      values.forEach(Casts::distinguishable);
      if (!outputs.containsAll(sortKeys)) {
        throw new SqlException(
            "42P10", "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
      }
    } else if (!on.isEmpty()) {
      List<Expr> leading = sortKeys.stream().takeWhile(on::contains).toList();
      if (leading.size() < order.size() && !leading.containsAll(on)) {
        throw new SqlException(
            "42P10", "SELECT DISTINCT ON expressions must match initial ORDER BY expressions");
      } else if (Stream.concat(on.stream(), sortKeys.stream()).anyMatch(Aggregates::hasWindow)) {
        throw SqlException.unsupported("a window in the keys or the order of DISTINCT ON");
      }
      Options over = new Options(false, List.of(), null, new Window(on, order, Syntax.Frame.USUAL));
      return run.term(
          SqlType.BOOL, "%s = 1", expressions.term(new Call("row_number", List.of(), over)));
    }
    return null;
  }

  private void sortBy(Order order) {
    int column = outputs.indexOf(order.key());
    if (column < 0 || values.get(column).type() == SqlType.INTERVAL) {
      column = values.size() + hidden.size();
      hidden.add(run.casts.ordered(expressions.term(order.key())));
    }
    Comparator<Value[]> next = run.h2.order(column, order);
    sorting = sorting == null ? next : sorting.thenComparing(next);
  }

  private LongSupplier count(
      Expressions constants, @Nullable Expr given, String clause, long ifNull) {
    Term count =
        given == null ? null : run.casts.require(constants.term(given), SqlType.INT8, clause);
    return () -> {
      Value value = count == null ? ValueNull.INSTANCE : run.h2.value(count);
      if (!Run.isNull(value) && value.getLong() < 0) {
        throw new SqlException(ifNull == 0 ? "2201X" : "2201W", clause + " must not be negative");
      }
      return Run.isNull(value) ? ifNull : Math.min(value.getLong(), ALL_ROWS);
    };
  }
}

package dev.varve.sql.engine;

import static dev.varve.sql.engine.SqlType.TEXT;
import static java.util.stream.Collectors.collectingAndThen;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.reducing;
import static java.util.stream.Collectors.toList;

import dev.varve.sql.engine.Syntax.Expr;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collector;
import java.util.stream.Stream;
import org.h2.value.Value;
import org.h2.value.ValueBigint;
import org.h2.value.ValueNull;
import org.jspecify.annotations.Nullable;

/**
 * The groups of one SELECT, as a table of their keys and aggregates, which the rest of the SELECT
 * reads. H2 streams the rows, and they are folded here: counting the memory of H2's own groups took
 * a call for each row and aggregate, which was most of a scan.
 */
final class Grouping implements Source {
  /** One aggregate of one group. It passes over NULL, and if asked over a value that it has had. */
  private final class Total<A> {
    private final int input;
    private final Collector<Value[], A, Value> how;
    private final A soFar;
    private final @Nullable Set<@Nullable Object> seen;

    Total(int input, boolean isDistinct, Collector<Value[], A, Value> how) {
      this.input = input;
      this.how = how;
      soFar = how.supplier().get();
      seen = isDistinct ? new HashSet<>() : null;
      scope.holdings.add((isDistinct ? 3L : 1L) * Memory.ROW_BYTES);
    }

    void add(Value[] row) {
      Value value = row[input];
      if (!Run.isNull(value)
          && (seen == null || seen.add(Carrier.key(inputs.get(input).type(), value)))) {
        scope.holdings.add(seen == null ? 0 : Memory.ROW_BYTES + Memory.bytes(value));
        how.accumulator().accept(soFar, row);
      }
    }

    Value result() {
      return how.finisher().apply(soFar);
    }
  }

  private record Group(List<Value> keys, List<Total<?>> totals) {}

  private final List<Expr> keys;
  private final Run run;
  private final Scope scope;
  private final boolean isInferring;
  private final String source;
  private final Relation relation;
  private final List<Term> inputs;
  private final List<Supplier<Total<?>>> folds = new ArrayList<>();

  /** Takes the clauses that give the rows, and becomes the scope's one table. */
  Grouping(Translator translator, Scope scope, List<Expr> keys, List<Term> terms, String source) {
    this.scope = scope;
    this.keys = keys;
    this.source = source;
    run = translator.run;
    isInferring = translator.isInferring;
    inputs = new ArrayList<>(terms);
    relation = translator.relation(terms.stream().map(Term::type).toList(), this);
    relation.imports = scope.imports;
    scope.relations.clear();
    scope.relations.add(relation);
    if (keys.isEmpty()) {
      // H2 needs a column, both to give and to read.
      fold("count", SqlType.INT8, run.constant(SqlType.BOOL, true), false);
    }
  }

  String from() {
    return " FROM " + relation.name;
  }

  /** Returns null for what is not a key. */
  @Nullable Term key(Expr resolved) {
    if (isInferring && resolved instanceof Syntax.Resolved column) {
      return column.field().term();
    }
    int index = keys.indexOf(resolved);
    return index < 0
        ? null
        : inputs.get(index).constant() != null ? inputs.get(index) : relation.column(index);
  }

  /** Adds count, sum, min, max, bool_and or bool_or. */
  Term fold(String name, SqlType type, Term value, boolean isDistinct) {
    if (name.equals("count")) {
      return fold(type, value, isDistinct, collectingAndThen(counting(), ValueBigint::get));
    }
    BinaryOperator<Value> step = step(run, name, value.type());
    BinaryOperator<Value> counted =
        (before, x) -> {
          Value after = step.apply(before, x);
          scope.holdings.add(Memory.bytes(after) - Memory.bytes(before));
          return after;
        };
    int input = input(value);
    return fold(type, value, isDistinct, reducing(ValueNull.INSTANCE, row -> row[input], counted));
  }

  /** Returns what makes one total of two, for all but count. NULL stands for no rows. */
  static BinaryOperator<Value> step(Run run, String name, SqlType type) {
    // H2's decimals hold any sum of floats, also an infinite one.
    int exact = type.isFloat() ? Value.DECFLOAT : Value.NUMERIC;
    int sign = name.matches("min|bool_and") ? -1 : 1;
    return name.equals("sum")
        ? (a, b) ->
            Run.isNull(b)
                ? a.convertTo(exact)
                : Run.isNull(a) ? b.convertTo(exact) : a.convertTo(exact).add(b.convertTo(exact))
        : (a, b) -> Run.isNull(a) || (!Run.isNull(b) && sign * run.h2.compare(b, a) > 0) ? b : a;
  }

  /** Adds string_agg. Its terms are the text, and then the keys that the order numbers. */
  Term joined(List<Term> terms, String separator, Comparator<Value[]> order, boolean isDistinct) {
    List<Integer> places = terms.stream().map(this::input).toList();
    Function<Value[], Value[]> item =
        row -> {
          Value[] kept = places.stream().map(place -> row[place]).toArray(Value[]::new);
          scope.holdings.add(2 * Memory.bytes(kept) + 2L * separator.length());
          return kept;
        };
    Function<List<Value[]>, Value> join =
        items -> {
          Stream<String> texts = items.stream().sorted(order).map(each -> each[0].getString());
          return Carrier.pack(TEXT, items.isEmpty() ? null : texts.collect(joining(separator)));
        };
    return fold(
        TEXT, terms.getFirst(), isDistinct, mapping(item, collectingAndThen(toList(), join)));
  }

  private Term fold(
      SqlType type, Term value, boolean isDistinct, Collector<Value[], ?, Value> how) {
    int input = input(value);
    folds.add(() -> new Total<>(input, isDistinct, how));
    return relation.column(relation.addColumn(type));
  }

  /** Returns the place of a term in the rows that are folded. */
  private int input(Term term) {
    run.check();
    if (!inputs.contains(term)) {
      inputs.add(term);
    }
    return inputs.indexOf(term);
  }

  @Override
  public Iterator<Value[]> scan(BitSet used) {
    Map<List<@Nullable Object>, Group> groups = new LinkedHashMap<>();
    List<Term> keyTerms = List.copyOf(inputs.subList(0, keys.size()));
    if (keys.isEmpty()) {
      groups.put(List.of(), start(new Value[0]));
    }
    run.h2.stream(
        "SELECT " + Expressions.join(inputs, ", ") + source,
        scope.arguments,
        row -> {
          Group group = groups.computeIfAbsent(Carrier.keys(keyTerms, row), _ -> start(row));
          group.totals.forEach(total -> total.add(row));
          return true;
        });
    return groups.values().stream()
        .map(group -> Stream.concat(group.keys.stream(), group.totals.stream().map(Total::result)))
        .map(values -> values.toArray(Value[]::new))
        .iterator();
  }

  private Group start(Value[] first) {
    Value[] own = Arrays.copyOf(first, keys.size());
    scope.holdings.add(Memory.bytes(own) + 3 * Memory.ROW_BYTES);
    return new Group(List.of(own), folds.stream().<Total<?>>map(Supplier::get).toList());
  }
}

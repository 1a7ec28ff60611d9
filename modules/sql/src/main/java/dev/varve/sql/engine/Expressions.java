package dev.varve.sql.engine;

import static dev.varve.sql.engine.SqlType.BOOL;
import static dev.varve.sql.engine.SqlType.TEXT;

import dev.varve.sql.engine.Syntax.Call;
import dev.varve.sql.engine.Syntax.Cast;
import dev.varve.sql.engine.Syntax.Expr;
import dev.varve.sql.engine.Syntax.Literal;
import dev.varve.sql.engine.Syntax.Options;
import dev.varve.sql.engine.Syntax.Parameter;
import dev.varve.sql.engine.Syntax.Reference;
import dev.varve.sql.engine.Syntax.Resolved;
import dev.varve.sql.engine.Syntax.Subquery;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.h2.value.Value;

/** Gives the expressions of one SELECT their types, by PostgreSQL's rules, and translates them. */
final class Expressions {
  /** A test of one column against one value, or against those of an IN. */
  private record LookUp(Relation table, int cost, boolean isList) {}

  /** By the test's translation. */
  private final Map<String, LookUp> lookUps = new HashMap<>();

  private final Translator translator;
  private final Run run;
  private final Scope scope;

  Expressions(Translator translator, Scope scope) {
    this.translator = translator;
    this.scope = scope;
    run = translator.run;
  }

  static String join(List<?> parts, String separator) {
    return parts.stream().map(Object::toString).collect(Collectors.joining(separator));
  }

  Term condition(Expr expression, String clause) {
    return run.casts.require(term(expression), BOOL, clause);
  }

  List<Term> terms(List<Expr> expressions) {
    return expressions.stream().map(this::term).toList();
  }

  Term term(Expr expression) {
    Grouping groups = scope.groups;
    boolean isComputed =
        expression instanceof Call || expression instanceof Cast || expression instanceof Subquery;
    Term key = groups != null && isComputed ? groups.key(scope.resolve(expression)) : null;
    if (key != null) {
      return scope.passed(key);
    }
    return switch (expression) {
      case Literal literal -> literal(literal);
      case Parameter parameter -> translator.parameter(parameter.number());
      case Reference reference -> term(scope.resolve(reference));
      case Resolved resolved -> scope.use(resolved.field());
      case Cast cast -> {
        Term value = run.casts.cast(term(cast.value()), cast.type());
        yield cast.digits().isEmpty() ? value : run.casts.fit(value, cast.digits());
      }
      case Subquery subquery -> subquery(subquery);
      case Call call when Aggregates.serves(call) ->
          new Aggregates(translator, scope, this, call).term();
      case Call call when !call.options().equals(Options.NONE) ->
          throw new SqlException(
              "42883", call.name() + " is not an aggregate or a window function that Varve has");
      case Call call -> call(call.name(), terms(call.arguments()));
    };
  }

  private Term literal(Literal literal) {
    String text = literal.text();
    Function<SqlType, Term> typed =
        type ->
            run.constant(type, text == null ? null : Texts.parse(type, text, run.context.zone()));
    if (literal.type() != null) {
      return typed.apply(literal.type());
    }
    Term asText = typed.apply(TEXT);
    return new Term(asText.sql(), TEXT, asText.constant(), typed);
  }

  private Term call(String name, List<Term> arguments) {
    return switch (name) {
      case "AND" ->
          run.term(BOOL, "%s", join(favouringLists(conditions(name, arguments)), " AND "));
      case "OR" -> {
        List<Term> tests = conditions(name, arguments);
        yield tests.size() == 1 ? tests.getFirst() : run.term(BOOL, "%s", join(tests, " OR "));
      }
      case "NOT" -> run.term(BOOL, "NOT %s", conditions(name, arguments).getFirst());
      case "IS TRUE", "IS FALSE" -> unindexed(conditions(name, arguments).getFirst() + " " + name);
      case "IS NULL" -> unindexed(arguments.getFirst() + " IS NULL");
      case "=", "<>", "<", "<=", ">", ">=", "IS DISTINCT FROM" ->
          compare(arguments.get(0), name, arguments.get(1));
      case "IN" -> in(arguments);
      case "CASE" -> choice(arguments);
      case "||" -> Functions.call(run, name, concatenated(arguments));
      case "coalesce", "greatest", "least", "nullif", "concat" -> ofAnyType(name, arguments);
      default -> Functions.call(run, name, arguments);
    };
  }

  private List<Term> conditions(String name, List<Term> arguments) {
    return arguments.stream().map(each -> run.casts.require(each, BOOL, name)).toList();
  }

  Term compare(Term left, String operator, Term right) {
    List<Term> both = run.casts.comparable(left, operator, right);
    if (operator.equals("=")) {
      scope.relations.forEach(
          table -> both.forEach(side -> table.offerKey(side, Source.UNINDEXED)));
    }
    Term test = run.term(BOOL, "%s %s %s", both.get(0), operator, both.get(1));
    if (!operator.equals("=")) {
      return unindexed(test.sql());
    } else if (both.get(0).constant() == null && both.get(1).constant() == null) {
      return test;
    }
    return noted(test, both.get(both.get(0).constant() == null ? 0 : 1), false);
  }

  private Term noted(Term test, Term value, boolean isList) {
    for (Relation table : scope.relations) {
      int column = table.columnOf(value);
      if (column >= 0) {
        lookUps.put(test.sql(), new LookUp(table, table.source.cost(column), isList));
      }
    }
    return test;
  }

  /**
   * H2 gives up an IN's look-ups for any {@code =} on its table, so this hides those that have no
   * index.
   */
  private List<Term> favouringLists(List<Term> tests) {
    Map<Relation, Integer> least = new HashMap<>();
    tests.stream()
        .map(test -> lookUps.get(test.sql()))
        .filter(each -> each != null && each.isList)
        .forEach(each -> least.merge(each.table, each.cost, Math::min));
    return tests.stream()
        .map(test -> {
          LookUp own = lookUps.get(test.sql());
          boolean isInTheWay =
              own != null
                  && own.cost >= Source.UNINDEXED
                  && own.cost > least.getOrDefault(own.table, own.cost);
          return isInTheWay ? unindexed(test.sql()) : test;
        })
        .toList();
  }

  /**
   * Hides a test from H2's look-ups. So a look-up of NULL is always for {@code =}, and no other
   * test makes H2 give up those of an IN.
   */
  private Term unindexed(String test) {
    return run.term(BOOL, "COALESCE(%s, NULL)", test);
  }

  /**
   * PostgreSQL gives a list of constants one type, and then compares as {@code =} does. It may take
   * other items for constants too, so with those no conversion may depend on which it takes.
   */
  private Term in(List<Term> all) {
    Term value = all.getFirst();
    List<Term> items = all.subList(1, all.size());
    SqlType type = Casts.widest(all);
    if (items.size() > 1
        && type != null
        && items.stream().allMatch(item -> item.constant() != null)) {
      SqlType compared = Casts.comparedAs(value, "=", run.casts.cast(items.getFirst(), type));
      UnaryOperator<Term> alike = each -> run.casts.ordered(run.casts.cast(each, compared));
      List<Term> list = items.stream().map(each -> run.casts.cast(each, type)).map(alike).toList();
      Term key = sought(alike.apply(value));
      return noted(run.term(BOOL, "%s IN (%s)", key, join(list, ", ")), key, true);
    }
    for (Term item : items) {
      SqlType compared = Casts.comparedAs(value, "=", item);
      boolean isExact = type != null && type.isNumber() && !type.isFloat() && compared.isNumber();
      if (items.size() > 1 && compared != type && !isExact) {
        throw SqlException.unsupported("IN with several types, unless its items are constants,");
      }
    }
    return call("OR", items.stream().map(item -> compare(value, "=", item)).toList());
  }

  /** Lets H2 look each value of an IN up, if there is an index. Otherwise one scan does better. */
  private Term sought(Term value) {
    return scope.relations.stream().anyMatch(each -> each.offerKey(value, Source.UNINDEXED - 1))
        ? value
        : run.opaque(value);
  }

  private Term choice(List<Term> parts) {
    List<Term> results =
        run.casts.unify(
            "CASE",
            IntStream.range(0, parts.size())
                .filter(i -> i % 2 == 1 || i == parts.size() - 1)
                .mapToObj(parts::get)
                .toList());
    StringBuilder sql = new StringBuilder();
    for (int i = 0; i < results.size() - 1; i++) {
      sql.append(
          " WHEN %s THEN %s"
              .formatted(run.casts.require(parts.get(2 * i), BOOL, "CASE"), results.get(i)));
    }
    return run.opaque(
        run.term(results.getLast().type(), "CASE%s ELSE %s END", sql, results.getLast()));
  }

  /** Text joins with a value of any type. An untyped operand beside bytes would be bytes too. */
  private List<Term> concatenated(List<Term> both) {
    boolean hasText = both.stream().anyMatch(each -> each.type() == TEXT);
    boolean hasBytes = both.stream().anyMatch(each -> each.type() == SqlType.BYTEA);
    return hasText && !hasBytes
        ? both.stream().map(each -> run.casts.cast(each, TEXT)).toList()
        : both;
  }

  private Term ofAnyType(String name, List<Term> arguments) {
    if (arguments.isEmpty() || (name.equals("nullif") && arguments.size() != 2)) {
      throw new SqlException("42601", name + " has the wrong number of arguments");
    } else if (name.equals("concat")) {
      return run.apply(TEXT, a -> concat(arguments, a), arguments.toArray(Term[]::new));
    } else if (name.equals("nullif")) {
      // Its type is that of the first argument as the chosen = takes it.
      Term first = arguments.getFirst();
      Term equal = compare(first, "=", arguments.getLast());
      SqlType compared =
          run.casts
              .comparable(Casts.distinguishable(first), "=", arguments.getLast())
              .getFirst()
              .type();
      boolean staysAsItIs =
          !first.isUntyped()
              && (compared.isWhole() || compared.isMoment() || first.type().isFloat());
      Term value = staysAsItIs ? first : run.casts.cast(first, compared);
      return choice(List.of(equal, run.constant(value.type(), null), value));
    }
    String construct = name.toUpperCase(Locale.ROOT);
    List<Term> alike = run.casts.unify(construct, arguments);
    SqlType type = alike.getFirst().type();
    if (name.equals("coalesce")) {
      return run.opaque(run.term(type, "COALESCE(%s)", join(alike, ", ")));
    }
    Casts.distinguishable(alike.getFirst());
    return run.opaque(run.term(type, "%s(%s) IGNORE NULLS", construct, join(alike, ", ")));
  }

  private static String concat(List<Term> terms, Run.Arguments a) {
    StringBuilder text = new StringBuilder();
    for (int i = 0; i < terms.size(); i++) {
      Object value = a.values()[i];
      if (value != null) {
        Strings.checkLength(
            text.append(Texts.format(terms.get(i).type(), value, a.zone())).length());
      }
    }
    return text.toString();
  }

  /**
   * H2 may repeat a subquery's last result although an outer column has changed, as when only an
   * outer join's condition has it. So such a subquery is a statement of its own, with parameters.
   */
  private Term subquery(Subquery subquery) {
    Scope inner = new Scope(run, scope, false);
    Selection selection = translator.select(subquery.query(), inner);
    Term operand = subquery.operand() == null ? null : term(subquery.operand());
    List<Term> results = selection.values;
    String test = subquery.use();
    if (!test.equals("EXISTS") && results.size() != 1) {
      throw new SqlException("42601", "subquery must return only one column");
    }
    boolean isCorrelated = !inner.imports.isEmpty();
    Term local = null;
    if (operand != null) {
      Term value = run.casts.cast(results.getFirst(), results.getFirst().type());
      List<Term> both = run.casts.comparable(operand, test, value);
      Term left = both.getFirst();
      // H2 would look a bare column up for = ALL too, and lose the rows that an empty set admits.
      local = test.equals("= ANY") ? sought(left) : run.opaque(left);
      test = (isCorrelated ? inner.imported(left) : local) + " " + test;
      results = both.subList(1, 2);
    }
    Relation rows =
        translator.relation(
            results.stream().map(Term::type).toList(),
            selection.rows(results, test.equals("EXISTS") ? 1 : Selection.ALL_ROWS));
    rows.imports = inner.imports;
    Term outcome =
        run.term(
            test.isEmpty() ? results.getFirst().type() : BOOL,
            "%s (%s)",
            test,
            rows.query(rows.types));
    if (!isCorrelated) {
      return local == null ? outcome : noted(outcome, local, true);
    }
    Function<Value[], Value> forRow =
        arguments -> {
          inner.arguments = arguments;
          Value value = run.h2.value(outcome, arguments);
          inner.holdings.release();
          return value;
        };
    return run.call(outcome.type(), run.counted(forRow), inner.imports);
  }
}

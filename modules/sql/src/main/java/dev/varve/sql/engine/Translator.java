package dev.varve.sql.engine;

import dev.varve.api.Database;
import dev.varve.sql.engine.Engine.Column;
import dev.varve.sql.engine.Scope.Field;
import dev.varve.sql.engine.Scope.Visible;
import dev.varve.sql.engine.Syntax.Alias;
import dev.varve.sql.engine.Syntax.Body;
import dev.varve.sql.engine.Syntax.Combined;
import dev.varve.sql.engine.Syntax.Derived;
import dev.varve.sql.engine.Syntax.Expr;
import dev.varve.sql.engine.Syntax.From;
import dev.varve.sql.engine.Syntax.Join;
import dev.varve.sql.engine.Syntax.Name;
import dev.varve.sql.engine.Syntax.Named;
import dev.varve.sql.engine.Syntax.Output;
import dev.varve.sql.engine.Syntax.Query;
import dev.varve.sql.engine.Syntax.Reference;
import dev.varve.sql.engine.Syntax.Select;
import dev.varve.sql.engine.Syntax.Series;
import dev.varve.sql.engine.Syntax.ValueList;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.h2.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Translates a statement for one run. H2 gets only flat joins of tables: a query that serves as a
 * table is run by itself, once, when its rows are first read.
 */
final class Translator {
  private static final int MAX_TABLES = 256;
  private static final int MAX_PARAMETERS = 65_535;

  /** What a name in FROM stands for. */
  record Table(List<Column> columns, Source source) {}

  /**
   * A query's results. Its maker takes the types that their place calls for, and may keep its own.
   */
  private record Draft(
      List<String> names, List<Term> values, Function<List<SqlType>, Table> maker) {
    Draft(List<String> names, List<SqlType> types, Source source) {
      this(
          names,
          types.stream().map(type -> new Term("NULL", type)).toList(),
          _ -> new Table(columns(names, types), source));
    }
  }

  final Run run;
  final List<Relation> relations = new ArrayList<>();

  /** The parameters' types. One that is null gets the first type that it meets. */
  final List<@Nullable SqlType> parameters;

  /**
   * Whether it only gives parameters their types. It then reads clauses in PostgreSQL's order, and
   * its terms cannot be run.
   */
  final boolean isInferring;

  private final Engine.@Nullable Arguments arguments;

  /** These need no quotes for their capitals, also when a subquery passes them on. */
  final Set<String> storedNames = new HashSet<>();

  /** With no arguments, each parameter reads as NULL, and the translation only describes. */
  Translator(
      Run run,
      List<? extends @Nullable SqlType> parameters,
      Engine.@Nullable Arguments arguments,
      boolean isInferring) {
    this.isInferring = isInferring;
    this.run = run;
    this.parameters = new ArrayList<>(parameters);
    this.arguments = arguments;
  }

  Term parameter(int number) {
    if (number < 1 || number > MAX_PARAMETERS) {
      throw new SqlException("42P02", "there is no parameter $" + number);
    }
    while (parameters.size() < number) {
      parameters.add(null);
    }
    SqlType type = parameters.get(number - 1);
    if (type != null) {
      return argument(number, type);
    }
    Term text = run.constant(SqlType.TEXT, null);
    return new Term(
        text.sql(),
        SqlType.TEXT,
        text.constant(),
        met -> {
          parameters.set(number - 1, Objects.requireNonNullElse(parameters.get(number - 1), met));
          return argument(number, met);
        });
  }

  private Term argument(int number, SqlType type) {
    Object value = arguments == null ? null : arguments.value(number - 1, type, run.context.zone());
    return run.constant(type == SqlType.UUID ? SqlType.TEXT : type, value);
  }

  Table table(Body body, @Nullable Scope outer) {
    Draft draft = draft(body, outer);
    return draft.maker.apply(draft.values.stream().map(Term::type).toList());
  }

  Selection select(Query query, Scope scope) {
    for (Derived named : query.with()) {
      String name = named.alias().table().text();
      if (scope.with.put(name, renamed(table(named.body(), scope), named.alias())) != null) {
        throw new SqlException(
            "42712", "WITH query name \"%s\" specified more than once".formatted(name));
      }
    }
    Select select = query.body() instanceof Select plain ? plain : allOf(query.body());
    String from = select.from() == null ? "" : " FROM " + from(select.from(), scope);
    return new Selection(this, scope, select, query, from);
  }

  private static Select allOf(Body body) {
    List<Output> star = List.of(new Output(new Reference(null, null), null));
    From from = new Derived(body, new Alias(new Name("", true), List.of()));
    return new Select(false, List.of(), star, from, null, List.of(), null);
  }

  private Draft draft(Body body, @Nullable Scope outer) {
    Scope scope = new Scope(run, outer, true);
    return switch (body) {
      case Query query when query.equals(new Query(query.body())) -> draft(query.body(), outer);
      case Query query -> selected(query, scope);
      case Select select -> selected(new Query(select), scope);
      case Combined combined -> combined(combined, outer);
      case ValueList list -> listed(list, new Expressions(this, scope));
      case Series series -> {
        Sequence sequence =
            new Sequence(run, new Expressions(this, scope).terms(series.arguments()));
        yield new Draft(List.of("generate_series"), List.of(sequence.type), sequence);
      }
    };
  }

  private Draft selected(Query query, Scope scope) {
    Selection selection = select(query, scope);
    return new Draft(
        selection.names,
        selection.values,
        types -> {
          Source rows = selection.rows(run.casts.cast(selection.values, types), Selection.ALL_ROWS);
          return new Table(columns(selection.names, types), once(rows));
        });
  }

  /** Each pair of sides settles its own types, which an outer pair may then widen. */
  private Draft combined(Combined combined, @Nullable Scope outer) {
    Draft left = draft(combined.left(), outer);
    Draft right = draft(combined.right(), outer);
    String operator = combined.operator();
    if (left.values.size() != right.values.size()) {
      throw new SqlException(
          "42601", "each %s query must have the same number of columns".formatted(operator));
    }
    List<SqlType> types = new ArrayList<>();
    for (int i = 0; i < left.values.size(); i++) {
      Term both =
          run.casts.unify(operator, List.of(left.values.get(i), right.values.get(i))).getFirst();
      types.add((operator.equals("UNION ALL") ? both : Casts.distinguishable(both)).type());
    }
    String sql =
        Stream.of(left, right)
            .map(side -> relation(side.maker.apply(types)))
            .map(side -> side.query(types) + " WHERE " + new Holdings(run, List.of(side)).row())
            .collect(Collectors.joining(" " + operator + " "));
    Source rows =
        _ -> {
          List<Value[]> all = new ArrayList<>();
          run.h2.stream(sql, new Value[0], row -> all.add(held(row)));
          return all.iterator();
        };
    return new Draft(left.names, types, once(rows));
  }

  private Draft listed(ValueList list, Expressions expressions) {
    List<List<Term>> rows = list.rows().stream().map(expressions::terms).toList();
    int width = rows.getFirst().size();
    if (rows.stream().anyMatch(row -> row.size() != width)) {
      throw new SqlException("42601", "VALUES lists must all be the same length");
    }
    List<List<Term>> columns =
        IntStream.range(0, width)
            .mapToObj(i -> run.casts.unify("VALUES", rows.stream().map(row -> row.get(i)).toList()))
            .toList();
    List<Value[]> values = new ArrayList<>();
    for (int i = 0; i < rows.size(); i++) {
      int row = i;
      values.add(
          held(
              columns.stream()
                  .map(column -> column.get(row).value("VALUES"))
                  .toArray(Value[]::new)));
    }
    return new Draft(
        IntStream.rangeClosed(1, width).mapToObj(i -> "column" + i).toList(),
        columns.stream().map(column -> column.getFirst().type()).toList(),
        _ -> values.iterator());
  }

  private Value[] held(Value[] row) {
    run.memory.add(Memory.bytes(row));
    return row;
  }

  /** Translates an item of FROM, and leaves in view what it alone has. */
  private String from(From from, Scope scope) {
    scope.visible = Visible.NOTHING;
    return switch (from) {
      case Named named -> mention(named(named, scope), named.alias(), scope);
      case Derived derived -> {
        Alias alias = derived.alias();
        boolean namesColumn = derived.body() instanceof Series && alias.columns().isEmpty();
        yield mention(
            table(derived.body(), scope),
            namesColumn ? new Alias(alias.table(), List.of(alias.table())) : alias,
            scope);
      }
      case Join join -> join(join, scope);
    };
  }

  private Table named(Named named, Scope scope) {
    for (Scope each = scope; each != null && named.schema() == null; each = each.outer) {
      Table table = each.with.get(named.name().text());
      if (table != null) {
        if (named.isHistory() || named.asOf() != null) {
          throw SqlException.unsupported("FOR SYSTEM_TIME on a query that WITH names");
        }
        return table;
      }
    }
    Table listing = Catalog.table(this, named);
    if (listing != null) {
      return listing;
    }
    Database db = named.asOf() == null ? run.context.db() : asOf(named.asOf());
    StoredTable stored = new StoredTable(run, db, named.name(), named.isHistory());
    stored.columns.forEach(column -> storedNames.add(column.name()));
    return new Table(stored.columns, stored);
  }

  private Database asOf(Expr given) {
    String clause = "FOR SYSTEM_TIME AS OF";
    Term term = new Expressions(this, new Scope(run, null, true)).term(given);
    Term moment =
        run.casts.require(term, term.type().isWhole() ? SqlType.INT8 : SqlType.TIMESTAMPTZ, clause);
    if (term.type() == SqlType.DATE) {
      throw new SqlException(
          "42804", clause + " takes an instant, and a date could mean its start or its end");
    }
    Database db = run.context.db();
    return switch (Carrier.unpack(moment.type(), moment.value(clause))) {
      case Long t -> db.asOf(t);
      case Instant instant -> db.asOf(instant);
      case null, default -> {
        if (!isInferring && (arguments != null || parameters.isEmpty())) {
          throw new SqlException("22004", clause + " must not be NULL");
        }
        yield run.unknownMoment.get();
      }
    };
  }

  private String mention(Table given, Alias alias, Scope scope) {
    List<Column> columns = renamed(given, alias).columns;
    Relation relation = relation(given);
    List<Field> fields =
        IntStream.range(0, columns.size())
            .mapToObj(i ->
                new Field(
                    scope,
                    columns.get(i).name(),
                    storedNames.contains(columns.get(i).name()),
                    relation,
                    i))
            .toList();
    scope.relations.add(relation);
    scope.visible = new Visible(Map.of(alias.table().text(), fields), fields);
    return relation.name;
  }

  private String join(Join join, Scope scope) {
    if (join.side().equals("FULL")) {
      throw SqlException.unsupported("FULL JOIN");
    }
    String leftSql = from(join.left(), scope);
    Visible left = scope.visible;
    String rightSql = from(join.right(), scope);
    Visible right = scope.visible;
    Map<String, List<Field>> tables = new HashMap<>(left.tables());
    right
        .tables()
        .forEach((name, fields) -> {
          if (tables.put(name, fields) != null) {
            throw new SqlException(
                "42712", "table name \"%s\" specified more than once".formatted(name));
          }
        });
    boolean isRight = join.side().equals("RIGHT");
    Expressions expressions = new Expressions(this, scope);
    List<Field> fields = new ArrayList<>();
    List<Field> others = new ArrayList<>(left.fields());
    others.addAll(right.fields());
    List<Term> conditions = new ArrayList<>();
    for (Name name : join.using()) {
      Field x = Scope.among(left.fields(), name);
      Field y = Scope.among(right.fields(), name);
      if (x == null || y == null || !others.remove(x) || !others.remove(y)) {
        throw new SqlException(
            "42703",
            "column \"%s\" of USING must be in both tables, and listed once"
                .formatted(name.text()));
      } else if (x.term().type() != y.term().type()) {
        throw SqlException.unsupported("USING with columns of two types");
      }
      fields.add(isRight ? y : x);
      conditions.add(expressions.compare(x.term(), "=", y.term()));
    }
    fields.addAll(others);
    scope.visible = new Visible(tables, fields);
    if (join.on() != null) {
      conditions.add(expressions.condition(join.on(), "JOIN/ON"));
    }
    From second = isRight ? join.left() : join.right();
    return (second instanceof Join ? "%s %s JOIN (%s) ON %s" : "%s %s JOIN %s ON %s")
        .formatted(
            isRight ? rightSql : leftSql,
            isRight ? "LEFT" : join.side(),
            isRight ? leftSql : rightSql,
            conditions.isEmpty() ? "TRUE" : Expressions.join(conditions, " AND "));
  }

  private Relation relation(Table table) {
    return relation(table.columns.stream().map(Column::type).toList(), table.source);
  }

  Relation relation(List<SqlType> types, Source source) {
    if (relations.size() == MAX_TABLES) {
      throw new SqlException(
          "54001", "the statement has over " + MAX_TABLES + " tables and subqueries");
    }
    relations.add(new Relation(run, "T" + relations.size(), types, source));
    return relations.getLast();
  }

  private static Table renamed(Table table, Alias alias) {
    List<Column> columns = new ArrayList<>(table.columns);
    if (alias.columns().size() > columns.size()) {
      throw new SqlException(
          "42P10", "\"%s\" has only %d columns".formatted(alias.table().text(), columns.size()));
    }
    for (int i = 0; i < alias.columns().size(); i++) {
      columns.set(i, new Column(alias.columns().get(i).text(), columns.get(i).type()));
    }
    return new Table(columns, table.source);
  }

  static List<Column> columns(List<String> names, List<SqlType> types) {
    return IntStream.range(0, names.size())
        .mapToObj(i -> new Column(names.get(i), types.get(i)))
        .toList();
  }

  private static Source once(Source source) {
    List<List<Value[]>> made = new ArrayList<>(1);
    return used -> {
      if (made.isEmpty()) {
        made.add(new ArrayList<>());
        source.scan(used).forEachRemaining(made.getFirst()::add);
      }
      return made.getFirst().iterator();
    };
  }
}

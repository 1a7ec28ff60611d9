package dev.varve.sql.engine;

import dev.varve.sql.engine.Syntax.Alias;
import dev.varve.sql.engine.Syntax.Body;
import dev.varve.sql.engine.Syntax.Combined;
import dev.varve.sql.engine.Syntax.Derived;
import dev.varve.sql.engine.Syntax.Expr;
import dev.varve.sql.engine.Syntax.From;
import dev.varve.sql.engine.Syntax.Join;
import dev.varve.sql.engine.Syntax.Literal;
import dev.varve.sql.engine.Syntax.Name;
import dev.varve.sql.engine.Syntax.Named;
import dev.varve.sql.engine.Syntax.Output;
import dev.varve.sql.engine.Syntax.Query;
import dev.varve.sql.engine.Syntax.Reference;
import dev.varve.sql.engine.Syntax.Select;
import dev.varve.sql.engine.Syntax.Series;
import dev.varve.sql.engine.Syntax.ValueList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Parses the part of PostgreSQL's grammar for queries that docs/guide/sql.md lists, and no more.
 */
final class QueryParser {
  private static final Set<String> WRITES =
      Tokens.words(
          "alter analyze call cluster comment create delete do drop grant import insert lock merge refresh reindex revoke truncate update vacuum");
  private static final Set<String> COMMANDS =
      Tokens.words("close copy declare execute explain fetch listen move notify prepare unlisten");

  private final Tokens in;
  private final ExpressionParser expressions;

  private QueryParser(List<Lexer.Token> tokens) {
    in = new Tokens(tokens);
    expressions = new ExpressionParser(in, () -> in.inParentheses(this::query));
  }

  static Query parse(String sql) {
    return parse(Catalog.rewritten(Lexer.tokens(sql)));
  }

  static Query parse(List<Lexer.Token> tokens) {
    QueryParser parser = new QueryParser(tokens);
    Query query = parser.query();
    parser.in.takes(";");
    if (!parser.in.isDone()) {
      throw parser.in.unexpected();
    }
    return query;
  }

  private Query query() {
    if (in.sees("with", "recursive")) {
      throw SqlException.unsupported("WITH RECURSIVE");
    }
    List<Derived> with = in.takes("with") ? in.list(this::named) : List.of();
    Body body = in.nested(this::union);
    List<Syntax.Order> order = expressions.order();
    Expr limit = limit();
    Expr offset = in.takes("offset") ? expressions.expression() : null;
    if (offset != null && !in.takes("rows")) {
      in.takes("row");
    }
    limit = limit == null ? limit() : limit;
    if (in.sees("for") && in.word(1).matches("update|share|no|key")) {
      throw write("SELECT with a lock");
    }
    // As in PostgreSQL, the clauses around a query in parentheses are that query's own.
    Query inner = body instanceof Query query ? query : new Query(body);
    requireOnce("WITH", !with.isEmpty(), !inner.with().isEmpty());
    requireOnce("ORDER BY", !order.isEmpty(), !inner.order().isEmpty());
    requireOnce("LIMIT", limit != null, inner.limit() != null);
    requireOnce("OFFSET", offset != null, inner.offset() != null);
    return new Query(
        with.isEmpty() ? inner.with() : with,
        inner.body(),
        order.isEmpty() ? inner.order() : order,
        limit == null ? inner.limit() : limit,
        offset == null ? inner.offset() : offset);
  }

  private static void requireOnce(String clause, boolean isOutside, boolean isInside) {
    if (isOutside && isInside) {
      throw new SqlException("42601", "multiple " + clause + " clauses not allowed");
    }
  }

  private Derived named() {
    Alias alias = new Alias(in.name(), columns());
    in.expect("as");
    if (!in.takes("materialized")) {
      in.takes("not", "materialized");
    }
    return new Derived(in.inParentheses(this::query), alias);
  }

  private @Nullable Expr limit() {
    if (in.takes("limit")) {
      return in.takes("all") ? new Literal(null, null) : expressions.expression();
    }
    if (!in.takes("fetch", "first") && !in.takes("fetch", "next")) {
      return null;
    }
    Expr count =
        in.word(0).matches("rows?") ? new Literal(SqlType.INT4, "1") : expressions.expression();
    if (!in.takes("row", "only")) {
      in.expect("rows", "only");
    }
    return count;
  }

  private Body union() {
    Body body = intersection();
    while (in.sees("union") || in.sees("except")) {
      body = new Combined(operator(), body, intersection());
    }
    return body;
  }

  private Body intersection() {
    Body body = body();
    while (in.sees("intersect")) {
      body = new Combined(operator(), body, body());
    }
    return body;
  }

  private String operator() {
    in.deepen();
    String operator = in.next().text().toUpperCase(Locale.ROOT);
    if (in.takes("distinct") || !in.takes("all")) {
      return operator;
    }
    if (!operator.equals("UNION")) {
      throw SqlException.unsupported(operator + " ALL");
    }
    return "UNION ALL";
  }

  private Body body() {
    if (in.sees("(")) {
      return in.inParentheses(this::query);
    } else if (in.takes("values")) {
      return new ValueList(in.list(expressions::list));
    } else if (WRITES.contains(in.word(0))) {
      throw write(in.word(0).toUpperCase(Locale.ROOT));
    } else if (COMMANDS.contains(in.word(0))) {
      throw SqlException.unsupported(in.word(0).toUpperCase(Locale.ROOT));
    }
    in.expect("select");
    boolean isDistinct = !in.takes("all") && in.takes("distinct");
    List<Expr> on = isDistinct && in.takes("on") ? expressions.list() : List.of();
    List<Output> outputs = in.list(this::output);
    if (in.sees("into")) {
      throw write("SELECT INTO");
    }
    From from = in.takes("from") ? in.nested(this::from) : null;
    Expr where = in.takes("where") ? expressions.expression() : null;
    if (in.sees("group", "by") && in.word(2).matches("rollup|cube|grouping")) {
      throw SqlException.unsupported("grouping by sets, as ROLLUP and CUBE do,");
    }
    List<Expr> groups = in.takes("group", "by") ? in.list(expressions::expression) : List.of();
    Expr having = in.takes("having") ? expressions.expression() : null;
    return new Select(isDistinct && on.isEmpty(), on, outputs, from, where, groups, having);
  }

  private Output output() {
    if (in.takes("*")) {
      return new Output(new Reference(null, null), null);
    }
    Expr value = expressions.expression();
    return new Output(value, in.takes("as") ? in.label() : in.seesName() ? in.name() : null);
  }

  private From from() {
    From from = joins();
    while (in.takes(",")) {
      in.deepen();
      from = new Join("INNER", from, joins(), null, List.of());
    }
    return from;
  }

  private From joins() {
    From left = table();
    while (in.word(0).matches("cross|inner|join|left|right|full")) {
      in.deepen();
      String side = in.sees("join") ? "INNER" : in.next().text().toUpperCase(Locale.ROOT);
      if (!side.matches("CROSS|INNER")) {
        in.takes("outer");
      }
      in.expect("join");
      From right = table();
      if (side.equals("CROSS")) {
        left = new Join("INNER", left, right, null, List.of());
      } else if (in.takes("on")) {
        left = new Join(side, left, right, expressions.expression(), List.of());
      } else {
        in.expect("using");
        left = new Join(side, left, right, null, in.inParentheses(() -> in.list(in::name)));
      }
    }
    return left;
  }

  private From table() {
    if (in.seesSubquery()) {
      Query query = in.inParentheses(this::query);
      return new Derived(query, alias(null));
    } else if (in.sees("(")) {
      return in.inParentheses(this::joins);
    }
    Name name = in.name();
    String schema = in.takes(".") ? name.text() : null;
    if (schema != null && in.word(1).equals(".")) {
      throw SqlException.unsupported("a database's name before a table's");
    } else if (schema != null && !schema.equals("public") && !Catalog.SCHEMAS.contains(schema)) {
      throw new SqlException("3F000", "schema \"%s\" does not exist".formatted(name.text()));
    }
    name = schema != null ? in.label() : name;
    if (in.sees("(")) {
      if (!name.text().equals("generate_series")) {
        throw SqlException.unsupported("the table function " + name.text());
      }
      return new Derived(new Series(expressions.list()), alias(name));
    }
    boolean isHistory = in.takes("for", "system_time", "all");
    Expr asOf =
        !isHistory && in.takes("for", "system_time", "as", "of") ? expressions.expression() : null;
    return new Named(name, schema, isHistory, asOf, alias(name));
  }

  private Alias alias(@Nullable Name otherwise) {
    if (in.takes("as") || in.seesName()) {
      return new Alias(in.name(), columns());
    }
    if (otherwise == null) {
      throw new SqlException("42601", "subquery in FROM must have an alias");
    }
    return new Alias(otherwise, List.of());
  }

  private List<Name> columns() {
    return in.sees("(") ? in.inParentheses(() -> in.list(in::name)) : List.of();
  }

  private static SqlException write(String what) {
    return new SqlException(
        "25006",
        "cannot execute %s: Varve's SQL only reads. Write with a transaction, over HTTP or from Java"
            .formatted(what));
  }
}

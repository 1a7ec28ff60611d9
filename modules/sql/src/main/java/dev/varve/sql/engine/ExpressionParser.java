package dev.varve.sql.engine;

import dev.varve.sql.engine.Lexer.Kind;
import dev.varve.sql.engine.Lexer.Token;
import dev.varve.sql.engine.Syntax.Call;
import dev.varve.sql.engine.Syntax.Cast;
import dev.varve.sql.engine.Syntax.Expr;
import dev.varve.sql.engine.Syntax.Frame;
import dev.varve.sql.engine.Syntax.Literal;
import dev.varve.sql.engine.Syntax.Name;
import dev.varve.sql.engine.Syntax.Options;
import dev.varve.sql.engine.Syntax.Order;
import dev.varve.sql.engine.Syntax.Parameter;
import dev.varve.sql.engine.Syntax.Query;
import dev.varve.sql.engine.Syntax.Reference;
import dev.varve.sql.engine.Syntax.Subquery;
import dev.varve.sql.engine.Syntax.Window;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Parses expressions by PostgreSQL's precedence, and spells out its shorthands. */
final class ExpressionParser {
  private static final int MAX_FRAME_ROWS = 1_000_000;

  private static final Literal NULL = new Literal(null, null);
  private static final Set<String> WITHOUT_PARENTHESES =
      Tokens.words(
          "current_catalog current_date current_schema current_timestamp current_user localtimestamp session_user user");

  /** From the loosest to the tightest. */
  private enum Level {
    NONE,
    OR,
    AND,
    NOT,
    IS,
    COMPARISON,
    MATCH,
    OTHER,
    SUM,
    PRODUCT,
    POWER,
    ZONE,
    SIGN,
    CAST
  }

  private final Tokens in;
  private final Supplier<Query> subquery;

  ExpressionParser(Tokens in, Supplier<Query> subquery) {
    this.in = in;
    this.subquery = subquery;
  }

  Expr expression() {
    return above(Level.NONE);
  }

  List<Expr> list() {
    return in.inParentheses(() -> in.list(this::expression));
  }

  List<Order> order() {
    if (!in.takes("order", "by")) {
      return List.of();
    }
    return in.list(() -> {
      Expr key = expression();
      boolean isDescending = !in.takes("asc") && in.takes("desc");
      boolean first = in.takes("nulls", "first") || (!in.takes("nulls", "last") && isDescending);
      return new Order(key, isDescending, first);
    });
  }

  /** Reads as far as operators bind more tightly than a level. */
  private Expr above(Level floor) {
    return in.nested(() -> {
      int start = in.size();
      Expr left = prefixed();
      for (Level level = level(); level.compareTo(floor) > 0; level = level()) {
        in.deepen();
        if (in.sees("between") || in.sees("not", "between")) {
          in.repeat(in.size() - start);
        }
        left = infix(left, level);
        if (level == Level.COMPARISON && level() == level) {
          throw in.unexpected();
        }
      }
      return left;
    });
  }

  private Level level() {
    return switch (in.word(0)) {
      case "or" -> Level.OR;
      case "and" -> Level.AND;
      case "is" -> Level.IS;
      case "=", "<>", "!=", "<", "<=", ">", ">=" -> Level.COMPARISON;
      case "between", "in", "like", "ilike" -> Level.MATCH;
      case "not" -> in.word(1).matches("between|in|i?like|similar") ? Level.MATCH : Level.NONE;
      case "+", "-" -> Level.SUM;
      case "*", "/", "%" -> Level.PRODUCT;
      case "^" -> Level.POWER;
      case "at" -> in.sees("at", "time", "zone") ? Level.ZONE : Level.NONE;
      case "::" -> Level.CAST;
      default -> in.word(0).matches("[-+*/<>=~!@#%^&|`?]+") ? Level.OTHER : Level.NONE;
    };
  }

  private Expr infix(Expr left, Level level) {
    if (level == Level.MATCH) {
      return in.takes("not") ? not(match(left)) : match(left);
    }
    String operator = in.next().text().replace("!=", "<>");
    return switch (level) {
      case OR, AND -> {
        List<Expr> all = new ArrayList<>(List.of(left));
        do {
          all.add(above(level));
        } while (in.takes(operator));
        yield new Call(level.name(), all, Options.NONE);
      }
      case IS -> in.takes("not") ? not(test(left)) : test(left);
      case ZONE -> {
        in.expect("time", "zone");
        yield new Call("timezone", above(level), left);
      }
      case CAST -> {
        Cast cast = cast(left);
        if (seesUnit(cast)) {
          throw SqlException.unsupported("a cast to some of an interval's fields");
        }
        yield cast;
      }
      default -> {
        if (operator.equals("=>")) {
          throw SqlException.unsupported("an argument by its name");
        } else if (level == Level.COMPARISON && in.word(0).matches("any|some|all")) {
          String use = operator + (in.next().text().equals("all") ? " ALL" : " ANY");
          if (!in.seesSubquery()) {
            throw SqlException.unsupported("an array");
          }
          yield new Subquery(use, left, subquery.get());
        }
        yield new Call(operator, left, above(level));
      }
    };
  }

  private Expr test(Expr value) {
    if (in.takes("distinct", "from")) {
      return new Call("IS DISTINCT FROM", value, above(Level.IS));
    } else if (!in.word(0).matches("null|true|false")) {
      throw in.unexpected();
    }
    return new Call("IS " + in.next().text().toUpperCase(Locale.ROOT), value);
  }

  private Expr match(Expr value) {
    if (in.takes("between")) {
      Expr low = above(Level.MATCH);
      in.expect("and");
      return new Call("AND", new Call(">=", value, low), new Call("<=", value, above(Level.MATCH)));
    } else if (in.takes("in")) {
      if (in.seesSubquery()) {
        return new Subquery("= ANY", value, subquery.get());
      }
      List<Expr> all = list();
      all.addFirst(value);
      return new Call("IN", all, Options.NONE);
    } else if (!in.word(0).matches("i?like")) {
      throw in.unexpected();
    }
    String name = in.next().text().toUpperCase(Locale.ROOT);
    Expr pattern = above(Level.MATCH);
    return new Call(name, value, pattern, in.takes("escape") ? above(Level.MATCH) : text("\\"));
  }

  private Expr prefixed() {
    if (in.takes("not")) {
      return not(above(Level.NOT));
    } else if (!in.sees("-") && !in.sees("+")) {
      return primary();
    }
    String sign = in.next().text();
    Expr value = above(Level.SIGN);
    if (sign.equals("-")
        && value instanceof Literal(SqlType type, String digits)
        && type != null
        && digits != null
        && type.isNumber()) {
      return number(digits.startsWith("-") ? digits.substring(1) : "-" + digits);
    }
    return new Call(sign, value);
  }

  private Expr primary() {
    Token token = in.peek(0);
    if (token.kind() == Kind.STRING) {
      return text(in.next().text());
    } else if (token.kind() == Kind.NUMBER) {
      return number(in.next().text());
    } else if (token.kind() == Kind.PARAMETER) {
      return new Parameter(Integer.parseInt(in.next().text().substring(1)));
    } else if (in.seesSubquery()) {
      return new Subquery("", null, subquery.get());
    } else if (in.sees("(")) {
      List<Expr> items = list();
      if (items.size() > 1) {
        throw SqlException.unsupported("a row of several values");
      }
      return items.getFirst();
    } else if (in.takes("null")) {
      return NULL;
    } else if (in.sees("true") || in.sees("false")) {
      return new Literal(SqlType.BOOL, in.next().text());
    } else if (in.takes("case")) {
      return choice();
    } else if (token.kind() == Kind.WORD
        && (in.peek(1).kind() == Kind.STRING
            || in.sees("timestamp", "with")
            || in.sees("timestamp", "without"))) {
      return typedLiteral();
    }
    boolean isBuiltIn = in.takes("pg_catalog", ".");
    if (in.word(1).equals("(")
        && (in.seesName() || in.word(0).matches("cast|left|right|current_schema"))) {
      return call(in.next().text());
    } else if (WITHOUT_PARENTHESES.contains(in.word(0))) {
      return new Call(in.next().text());
    } else if (isBuiltIn) {
      throw SqlException.unsupported("PostgreSQL's catalog");
    }
    if (in.peek(0).text().equals("public") && in.word(1).equals(".") && in.word(3).equals(".")) {
      in.next();
      in.next();
    }
    Name name = in.name();
    return in.takes(".")
        ? new Reference(name, in.takes("*") ? null : in.label())
        : new Reference(null, name);
  }

  private Expr typedLiteral() {
    Cast cast = cast(NULL);
    if (in.peek(0).kind() != Kind.STRING) {
      throw in.unexpected();
    }
    String text = in.next().text();
    if (seesUnit(cast)) {
      if (!text.matches(" *[-+]?\\d+ *")) {
        throw SqlException.unsupported("a unit after an interval that is not a whole number");
      }
      text += " " + in.next().text();
    }
    return new Cast(text(text), cast.type(), cast.label(), cast.digits());
  }

  private boolean seesUnit(Cast before) {
    return before.type() == SqlType.INTERVAL
        && in.word(0).matches("year|month|day|hour|minute|second");
  }

  private Cast cast(Expr value) {
    String name = in.label().text();
    SqlType type =
        switch (name) {
          case "boolean", "bool" -> SqlType.BOOL;
          case "bytea" -> SqlType.BYTEA;
          case "text", "varchar" -> SqlType.TEXT;
          case "smallint", "int2" -> SqlType.INT2;
          case "integer", "int", "int4" -> SqlType.INT4;
          case "bigint", "int8" -> SqlType.INT8;
          case "numeric", "decimal" -> SqlType.NUMERIC;
          case "real", "float4" -> SqlType.FLOAT4;
          case "float", "float8" -> SqlType.FLOAT8;
          case "double" -> in.takes("precision") ? SqlType.FLOAT8 : null;
          case "date" -> SqlType.DATE;
          case "timestamp" ->
              in.takes("without", "time", "zone") || !in.takes("with", "time", "zone")
                  ? SqlType.TIMESTAMP
                  : SqlType.TIMESTAMPTZ;
          case "timestamptz" -> SqlType.TIMESTAMPTZ;
          case "interval" -> SqlType.INTERVAL;
          default -> null;
        };
    if (type == null || (in.sees("(") && type != SqlType.NUMERIC)) {
      throw SqlException.unsupported("the type " + name + (in.sees("(") ? " with a length" : ""));
    }
    List<Integer> digits =
        in.sees("(") ? in.inParentheses(() -> in.list(() -> in.smallNumber(1000))) : List.of();
    return new Cast(value, type, name.equals("varchar") ? name : type.label(), digits);
  }

  /** Its arguments are each condition and result in turn, and then the result otherwise. */
  private Expr choice() {
    int start = in.size();
    Expr subject = in.sees("when") ? null : expression();
    int subjectSize = in.size() - start;
    List<Expr> parts = new ArrayList<>();
    do {
      in.expect("when");
      in.repeat(parts.isEmpty() ? 0 : subjectSize);
      parts.add(subject == null ? expression() : new Call("=", subject, expression()));
      in.expect("then");
      parts.add(expression());
    } while (in.sees("when"));
    parts.add(in.takes("else") ? expression() : NULL);
    in.expect("end");
    return new Call("CASE", parts, Options.NONE);
  }

  private Expr call(String name) {
    if (!name.matches("[a-z][a-z_\\d]*")) {
      throw new SqlException("42883", "function \"%s\" does not exist".formatted(name));
    } else if (name.equals("exists")) {
      return new Subquery("EXISTS", null, subquery.get());
    }
    Expr inner = in.inParentheses(() -> arguments(name));
    if (!(inner instanceof Call call)) {
      return inner;
    }
    List<Order> order = call.options().order();
    if (name.startsWith("percentile_")) {
      in.expect("within", "group");
      order = in.inParentheses(this::order);
    }
    Expr filter = in.takes("filter") ? in.inParentheses(this::filter) : null;
    Window over = in.takes("over") ? in.inParentheses(this::window) : null;
    return new Call(
        call.name(),
        call.arguments(),
        new Options(call.options().isDistinct(), order, filter, over));
  }

  private Expr arguments(String name) {
    if (name.equals("cast")) {
      Expr value = expression();
      in.expect("as");
      return cast(value);
    } else if (name.equals("extract")) {
      Expr field = text(in.next().text());
      in.expect("from");
      return new Call(name, field, expression());
    } else if (name.equals("position")) {
      Expr part = above(Level.MATCH);
      in.expect("in");
      return new Call(name, above(Level.MATCH), part);
    } else if (name.equals("trim")) {
      return trim();
    } else if (name.equals("count") && in.takes("*")) {
      return new Call(name, new Literal(SqlType.BOOL, "true"));
    } else if (in.sees(")")) {
      return new Call(name);
    }
    boolean isDistinct = !in.takes("all") && in.takes("distinct");
    List<Expr> arguments = in.list(this::expression);
    if (name.equals("substring") && arguments.size() == 1) {
      arguments.add(in.takes("from") ? expression() : number("1"));
      if (in.takes("for")) {
        arguments.add(expression());
      }
    }
    return new Call(name, arguments, new Options(isDistinct, order(), null, null));
  }

  private Expr trim() {
    String name = in.sees("leading") ? "ltrim" : in.sees("trailing") ? "rtrim" : "btrim";
    if (in.word(0).matches("leading|trailing|both")) {
      in.next();
    }
    List<Expr> arguments = in.sees("from") ? new ArrayList<>() : in.list(this::expression);
    if (in.takes("from")) {
      arguments.addFirst(expression());
    }
    return new Call(name, arguments, Options.NONE);
  }

  private Expr filter() {
    in.expect("where");
    return expression();
  }

  private Window window() {
    List<Expr> partition = in.takes("partition", "by") ? in.list(this::expression) : List.of();
    List<Order> order = order();
    if (!in.sees("rows") && !in.sees("range")) {
      return new Window(partition, order, Frame.USUAL);
    }
    String unit = in.next().text();
    boolean hasEnd = in.takes("between");
    String start = bound(unit);
    if (hasEnd) {
      in.expect("and");
    }
    String end = hasEnd ? bound(unit) : "current row";
    String frame = start + " and " + end;
    if (frame.matches(
        "unbounded following.*|.*and unbounded preceding|.*(row|following) and.*preceding|.*following and current row")) {
      throw new SqlException("42P20", "a window's frame cannot be between " + frame);
    }
    return new Window(
        partition, order, new Frame(unit.equals("range"), distance(start), distance(end)));
  }

  private static long distance(String bound) {
    String first = bound.substring(0, bound.indexOf(' '));
    long rows =
        switch (first) {
          case "current" -> 0;
          case "unbounded" -> Frame.UNBOUNDED;
          default -> Long.parseLong(first);
        };
    return bound.endsWith("preceding") ? -rows : rows;
  }

  private String bound(String unit) {
    if (in.takes("current", "row")) {
      return "current row";
    } else if (unit.equals("range") && !in.sees("unbounded")) {
      throw SqlException.unsupported("RANGE with a distance");
    }
    String distance = in.takes("unbounded") ? "unbounded" : "" + in.smallNumber(MAX_FRAME_ROWS);
    if (!in.word(0).matches("preceding|following")) {
      throw in.unexpected();
    }
    return distance + " " + in.next().text();
  }

  private static Expr not(Expr value) {
    return new Call("NOT", value);
  }

  private static Literal text(@Nullable String text) {
    return new Literal(null, text);
  }

  /** A whole number has the narrowest of integer, bigint and numeric that holds it. */
  private static Literal number(String digits) {
    int bits = digits.matches("-?\\d{1,40}") ? new BigInteger(digits).bitLength() : Long.SIZE;
    return new Literal(
        bits < Integer.SIZE ? SqlType.INT4 : bits < Long.SIZE ? SqlType.INT8 : SqlType.NUMERIC,
        digits);
  }
}

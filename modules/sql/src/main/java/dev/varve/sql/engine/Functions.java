package dev.varve.sql.engine;

import static dev.varve.sql.engine.SqlType.BOOL;
import static dev.varve.sql.engine.SqlType.BYTEA;
import static dev.varve.sql.engine.SqlType.DATE;
import static dev.varve.sql.engine.SqlType.FLOAT4;
import static dev.varve.sql.engine.SqlType.FLOAT8;
import static dev.varve.sql.engine.SqlType.INT2;
import static dev.varve.sql.engine.SqlType.INT4;
import static dev.varve.sql.engine.SqlType.INT8;
import static dev.varve.sql.engine.SqlType.INTERVAL;
import static dev.varve.sql.engine.SqlType.NUMERIC;
import static dev.varve.sql.engine.SqlType.TEXT;
import static dev.varve.sql.engine.SqlType.TIMESTAMP;
import static dev.varve.sql.engine.SqlType.TIMESTAMPTZ;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.varve.sql.engine.Run.Arguments;
import dev.varve.sql.engine.Run.Operation;
import dev.varve.sql.engine.SqlType.Interval;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Every operator and plain function that a query may use. Each gives NULL for a NULL, and is
 * compared with PostgreSQL's by {@code LikePostgresTest}.
 */
final class Functions {
  /**
   * One with no operation is PostgreSQL's choice for its types, which no other may stand in for.
   */
  private record Signature(List<SqlType> takes, SqlType gives, @Nullable Operation operation) {}

  private static final Map<String, List<Signature>> ALL = new HashMap<>();

  static {
    List.of(INT2, INT4, INT8).forEach(Functions::defineWhole);
    defineExact();
    defineFloating(FLOAT4, FLOAT4, FLOAT4);
    defineFloating(FLOAT4, FLOAT8, FLOAT8);
    defineFloating(FLOAT8, FLOAT4, FLOAT8);
    defineFloating(FLOAT8, FLOAT8, FLOAT8);
    defineOfOneFloat();
    defineText();
    defineTimeArithmetic();
    defineCalendar();
    defineSession();
  }

  private Functions() {}

  /** Chooses among a name's signatures as PostgreSQL does. */
  static Term call(Run run, String name, List<Term> arguments) {
    List<Signature> fitting =
        ALL.getOrDefault(name, List.of()).stream()
            .filter(each -> each.takes.size() == arguments.size())
            .filter(each ->
                count(each, arguments, (x, type) -> x.isUntyped() || x.type().widensTo(type))
                    == arguments.size())
            .toList();
    boolean isOperator = !Character.isLetter(name.charAt(0));
    SqlType widest = Casts.widest(arguments);
    List<BiPredicate<Term, SqlType>> preferences =
        List.of(
            (x, type) -> !x.isUntyped() && x.type() == type,
            // An operand with no type is taken to be like the other, if such an operator exists.
            (x, type) -> isOperator && x.isUntyped() && type == widest,
            (x, type) -> !x.isUntyped() && (type == FLOAT8 || type == TIMESTAMPTZ),
            (x, type) -> x.isUntyped() && type == TEXT,
            (x, type) -> x.isUntyped() && type == FLOAT8,
            (x, type) -> x.isUntyped() && type == INTERVAL && isOperator && widest != DATE);
    for (BiPredicate<Term, SqlType> preference : preferences) {
      long most =
          fitting.stream().mapToLong(each -> count(each, arguments, preference)).max().orElse(0);
      fitting =
          fitting.stream().filter(each -> count(each, arguments, preference) == most).toList();
    }
    Operation operation = fitting.size() == 1 ? fitting.getFirst().operation : null;
    if (operation == null) {
      throw refusal(name, arguments, fitting.size() > 1);
    }
    Signature chosen = fitting.getFirst();
    return run.strict(
        chosen.gives, operation, run.casts.cast(arguments, chosen.takes).toArray(Term[]::new));
  }

  static SqlException refusal(String name, List<Term> arguments, boolean isAmbiguous) {
    String kind = Character.isLetter(name.charAt(0)) ? "function" : "operator";
    String types = String.join(", ", arguments.stream().map(Term::typeName).toList());
    String problem = isAmbiguous ? "is not unique: add a cast" : "does not exist in Varve";
    return new SqlException(
        isAmbiguous ? "42725" : "42883", "%s %s(%s) %s".formatted(kind, name, types, problem));
  }

  private static long count(Signature of, List<Term> arguments, BiPredicate<Term, SqlType> test) {
    return IntStream.range(0, arguments.size())
        .filter(i -> test.test(arguments.get(i), of.takes.get(i)))
        .count();
  }

  private static void define(
      String names, SqlType gives, @Nullable Operation operation, SqlType... takes) {
    for (String name : names.split(" ", -1)) {
      ALL.computeIfAbsent(name, _ -> new ArrayList<>())
          .add(new Signature(List.of(takes), gives, operation));
    }
  }

  private static void defineWhole(SqlType type) {
    define("+", type, a -> Math.addExact(a.whole(0), a.whole(1)), type, type);
    define("-", type, a -> Math.subtractExact(a.whole(0), a.whole(1)), type, type);
    define("*", type, a -> Math.multiplyExact(a.whole(0), a.whole(1)), type, type);
    define("/", type, a -> Math.divideExact(a.whole(0), Numbers.divisor(a.whole(1))), type, type);
    define("% mod", type, a -> a.whole(0) % Numbers.divisor(a.whole(1)), type, type);
    define("+", type, a -> a.whole(0), type);
    define("-", type, a -> Math.negateExact(a.whole(0)), type);
    define("abs", type, a -> Math.absExact(a.whole(0)), type);
  }

  private static void defineExact() {
    define("+", NUMERIC, a -> a.exact(0).add(a.exact(1)), NUMERIC, NUMERIC);
    define("-", NUMERIC, a -> a.exact(0).subtract(a.exact(1)), NUMERIC, NUMERIC);
    define("*", NUMERIC, a -> a.exact(0).multiply(a.exact(1)), NUMERIC, NUMERIC);
    define("/", NUMERIC, a -> Numbers.divide(a.exact(0), a.exact(1)), NUMERIC, NUMERIC);
    define("% mod", NUMERIC, a -> Numbers.remainder(a.exact(0), a.exact(1)), NUMERIC, NUMERIC);
    define("+", NUMERIC, a -> a.exact(0), NUMERIC);
    define("-", NUMERIC, a -> a.exact(0).negate(), NUMERIC);
    define("abs", NUMERIC, a -> a.exact(0).abs(), NUMERIC);
    define("sign", NUMERIC, a -> BigDecimal.valueOf(a.exact(0).signum()), NUMERIC);
    define("ceil ceiling", NUMERIC, a -> a.exact(0).setScale(0, RoundingMode.CEILING), NUMERIC);
    define("floor", NUMERIC, a -> a.exact(0).setScale(0, RoundingMode.FLOOR), NUMERIC);
    Map.of("round", RoundingMode.HALF_UP, "trunc", RoundingMode.DOWN)
        .forEach((name, mode) -> {
          define(name, NUMERIC, a -> Numbers.round(a.exact(0), 0, mode), NUMERIC);
          define(name, NUMERIC, a -> Numbers.round(a.exact(0), a.whole(1), mode), NUMERIC, INT4);
        });
    define("sqrt ln log exp", NUMERIC, null, NUMERIC);
    define("^ power", NUMERIC, null, NUMERIC, NUMERIC);
  }

  private static void defineFloating(SqlType x, SqlType y, SqlType gives) {
    define("+", gives, a -> finite(a, a.real(0) + a.real(1), true), x, y);
    define("-", gives, a -> finite(a, a.real(0) - a.real(1), true), x, y);
    define(
        "*", gives, a -> finite(a, a.real(0) * a.real(1), a.real(0) == 0 || a.real(1) == 0), x, y);
    define(
        "/",
        gives,
        a ->
            finite(
                a,
                a.real(0) / Numbers.divisor(a.real(1)),
                a.real(0) == 0 || Double.isInfinite(a.real(1))),
        x,
        y);
  }

  private static void defineOfOneFloat() {
    for (SqlType type : List.of(FLOAT4, FLOAT8)) {
      define("+", type, a -> a.real(0), type);
      define("-", type, a -> -a.real(0), type);
      define("abs", type, a -> Math.abs(a.real(0)), type);
    }
    define("sign", FLOAT8, a -> a.real(0) > 0 ? 1 : a.real(0) < 0 ? -1 : 0, FLOAT8);
    define("round", FLOAT8, a -> Math.rint(a.real(0)), FLOAT8);
    define("ceil ceiling", FLOAT8, a -> Math.ceil(a.real(0)), FLOAT8);
    define("floor", FLOAT8, a -> Math.floor(a.real(0)), FLOAT8);
    define(
        "trunc", FLOAT8, a -> a.real(0) < 0 ? Math.ceil(a.real(0)) : Math.floor(a.real(0)), FLOAT8);
    define("sqrt", FLOAT8, a -> defined(a, Math.sqrt(a.real(0)), true), FLOAT8);
    define("ln", FLOAT8, a -> defined(a, StrictMath.log(a.real(0)), true), FLOAT8);
    define("log", FLOAT8, a -> defined(a, StrictMath.log10(a.real(0)), true), FLOAT8);
    define("exp", FLOAT8, a -> defined(a, StrictMath.exp(a.real(0)), false), FLOAT8);
    define(
        "^ power",
        FLOAT8,
        a -> defined(a, power(a.real(0), a.real(1)), a.real(0) == 0),
        FLOAT8,
        FLOAT8);
  }

  /** As in C. Java has no value for these powers of one. */
  private static double power(double base, double exponent) {
    return base == 1 || (base == -1 && Double.isInfinite(exponent))
        ? 1
        : StrictMath.pow(base, exponent);
  }

  private static double finite(Arguments a, double result, boolean mayBeZero) {
    boolean isGiven =
        Double.isInfinite(a.real(0)) || Double.isInfinite(a.real(a.values().length - 1));
    return Numbers.finite(result, isGiven, mayBeZero);
  }

  private static double defined(Arguments a, double result, boolean mayBeZero) {
    if (Double.isNaN(result)
        && !Double.isNaN(a.real(0))
        && !Double.isNaN(a.real(a.values().length - 1))) {
      throw new SqlException("2201F", "the function has no value for " + a.real(0));
    }
    return finite(a, result, mayBeZero);
  }

  private static void defineText() {
    define("||", TEXT, a -> a.text(0) + a.text(1), TEXT, TEXT);
    define("length char_length", INT4, a -> Strings.length(a.text(0)), TEXT);
    define("length", INT4, a -> a.get(0, byte[].class).length, BYTEA);
    define("lower", TEXT, a -> lower(a.text(0)), TEXT);
    define("upper", TEXT, a -> Strings.map(a.text(0), Character::toUpperCase), TEXT);
    define(
        "substring substr",
        TEXT,
        a -> Strings.substring(a.text(0), a.whole(1), 1L << 33),
        TEXT,
        INT4);
    define(
        "substring substr",
        TEXT,
        a -> Strings.substring(a.text(0), a.whole(1), a.whole(2)),
        TEXT,
        INT4,
        INT4);
    define("substring", TEXT, null, TEXT, TEXT);
    define("substring", TEXT, null, TEXT, TEXT, TEXT);
    define("left", TEXT, a -> Strings.left(a.text(0), a.whole(1)), TEXT, INT4);
    define("right", TEXT, a -> Strings.right(a.text(0), a.whole(1)), TEXT, INT4);
    define(
        "position strpos", INT4, a -> Strings.position(a.text(0), a.text(1), a.run()), TEXT, TEXT);
    define("starts_with", BOOL, a -> a.text(0).startsWith(a.text(1)), TEXT, TEXT);
    for (String name : List.of("btrim", "ltrim", "rtrim")) {
      boolean left = !name.equals("rtrim");
      boolean right = !name.equals("ltrim");
      define(name, TEXT, a -> Strings.trim(a.text(0), " ", left, right), TEXT);
      define(name, TEXT, a -> Strings.trim(a.text(0), a.text(1), left, right), TEXT, TEXT);
    }
    Map.of("lpad", true, "rpad", false)
        .forEach((name, left) -> {
          define(name, TEXT, a -> Strings.pad(a.text(0), a.whole(1), " ", left), TEXT, INT4);
          define(
              name,
              TEXT,
              a -> Strings.pad(a.text(0), a.whole(1), a.text(2), left),
              TEXT,
              INT4,
              TEXT);
        });
    define("repeat", TEXT, a -> Strings.repeat(a.text(0), a.whole(1)), TEXT, INT4);
    define(
        "replace",
        TEXT,
        a -> Strings.replace(a.text(0), a.text(1), a.text(2), a.run()),
        TEXT,
        TEXT,
        TEXT);
    define(
        "split_part",
        TEXT,
        a -> Strings.splitPart(a.text(0), a.text(1), a.whole(2), a.run()),
        TEXT,
        TEXT,
        INT4);
    define("md5", TEXT, a -> md5(a.text(0)), TEXT);
    define(
        "LIKE",
        BOOL,
        a -> Strings.like(a.text(0), a.text(1), a.text(2), a.run(), false),
        TEXT,
        TEXT,
        TEXT);
    define(
        "ILIKE",
        BOOL,
        a -> Strings.like(lower(a.text(0)), a.text(1), a.text(2), a.run(), true),
        TEXT,
        TEXT,
        TEXT);
  }

  private static String lower(String text) {
    return Strings.map(text, Character::toLowerCase);
  }

  private static String md5(String text) {
    try {
      return HexFormat.of()
          .formatHex(MessageDigest.getInstance("MD5").digest(text.getBytes(UTF_8)));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  private static void defineTimeArithmetic() {
    define("+", DATE, a -> day(a, 0).plusDays(a.whole(1)), DATE, INT4);
    define("+", DATE, a -> day(a, 1).plusDays(a.whole(0)), INT4, DATE);
    define("-", DATE, a -> day(a, 0).minusDays(a.whole(1)), DATE, INT4);
    define("-", INT4, a -> ChronoUnit.DAYS.between(day(a, 1), day(a, 0)), DATE, DATE);
    Map.of("+", 1, "-", -1)
        .forEach((name, sign) -> {
          Function<Arguments, Interval> step = a -> span(a, 1).times(sign);
          define(
              name,
              TIMESTAMP,
              a -> Times.plus(day(a, 0).atStartOfDay(), step.apply(a)),
              DATE,
              INTERVAL);
          define(name, TIMESTAMP, a -> Times.plus(local(a, 0), step.apply(a)), TIMESTAMP, INTERVAL);
          define(
              name,
              TIMESTAMPTZ,
              a -> Times.plus(instant(a, 0), step.apply(a), a.zone()),
              TIMESTAMPTZ,
              INTERVAL);
          define(name, INTERVAL, a -> span(a, 0).plus(step.apply(a)), INTERVAL, INTERVAL);
        });
    define(
        "-",
        INTERVAL,
        a -> Times.minus(utc(a, 0).toInstant(), utc(a, 1).toInstant()),
        TIMESTAMP,
        TIMESTAMP);
    define("-", INTERVAL, a -> Times.minus(instant(a, 0), instant(a, 1)), TIMESTAMPTZ, TIMESTAMPTZ);
    define("-", INTERVAL, a -> span(a, 0).times(-1), INTERVAL);
    define("*", INTERVAL, a -> span(a, 0).scaled(a.whole(1)), INTERVAL, INT8);
    define("*", INTERVAL, a -> span(a, 1).scaled(a.whole(0)), INT8, INTERVAL);
  }

  private static void defineCalendar() {
    Function<Arguments, String> field = a -> a.text(0).toLowerCase(Locale.ROOT);
    Map<SqlType, Function<Arguments, BigDecimal>> parts =
        Map.of(
            DATE, a -> Times.extract(field.apply(a), day(a, 1)),
            TIMESTAMP, a -> Times.extract(field.apply(a), utc(a, 1)),
            TIMESTAMPTZ, a -> Times.extract(field.apply(a), a.zone().at(instant(a, 1))),
            INTERVAL, a -> Times.extract(field.apply(a), span(a, 1)));
    parts.forEach((type, part) -> {
      define("extract", NUMERIC, part::apply, TEXT, type);
      define("date_part", FLOAT8, a -> Times.asFloat(field.apply(a), part.apply(a)), TEXT, type);
    });
    define("date_trunc", TIMESTAMP, a -> Times.truncate(a.text(0), local(a, 1)), TEXT, TIMESTAMP);
    define(
        "date_trunc",
        TIMESTAMPTZ,
        a -> Times.truncate(a.text(0), instant(a, 1), a.zone()),
        TEXT,
        TIMESTAMPTZ);
    define(
        "timezone",
        TIMESTAMPTZ,
        a -> Times.zone(a.text(0), a.zone()).instant(local(a, 1)),
        TEXT,
        TIMESTAMP);
    define(
        "timezone",
        TIMESTAMP,
        a -> Times.zone(a.text(0), a.zone()).local(instant(a, 1)),
        TEXT,
        TIMESTAMPTZ);
    define("to_char", TEXT, a -> Times.toChar(local(a, 0), a.text(1)), TIMESTAMP, TEXT);
    define(
        "to_char",
        TEXT,
        a -> Times.toChar(a.zone().local(instant(a, 0)), a.text(1)),
        TIMESTAMPTZ,
        TEXT);
    define(
        "make_date",
        DATE,
        a -> Texts.parse(DATE, String.format(Locale.ROOT, "%04d-%d-%d", a.values()), a.zone()),
        INT4,
        INT4,
        INT4);
    defineIso("to_date", DATE, "YYYY-MM-DD", "[-\\d]+");
    defineIso("to_timestamp", TIMESTAMPTZ, "YYYY-MM-DD HH24:MI:SS.US", "[-\\d]+ [:.\\d]+");
  }

  /** Defines a function that reads a moment in the one format that tools write. */
  private static void defineIso(String name, SqlType type, String format, String texts) {
    Pattern served = Pattern.compile(texts);
    define(
        name,
        type,
        a -> {
          if (!a.text(1).equals(format) || !served.matcher(a.text(0)).matches()) {
            throw SqlException.unsupported(name + " of anything but " + format);
          }
          return Texts.parse(type, a.text(0), a.zone());
        },
        TEXT,
        TEXT);
  }

  private static void defineSession() {
    define("now current_timestamp", TIMESTAMPTZ, a -> a.run().context.start());
    define("localtimestamp", TIMESTAMP, a -> a.zone().local(a.run().context.start()));
    define("current_date", DATE, a -> a.zone().local(a.run().context.start()).toLocalDate());
    define("current_user session_user user", TEXT, a -> a.run().context.user());
    define("current_database current_catalog", TEXT, _ -> "varve");
    define("current_schema", TEXT, _ -> "public");
    define("current_setting", TEXT, a -> a.run().context.setting().apply(a.text(0)), TEXT);
    define("version", TEXT, a -> "PostgreSQL " + a.run().context.setting().apply("server_version"));
  }

  private static LocalDate day(Arguments a, int index) {
    return a.get(index, LocalDate.class);
  }

  private static LocalDateTime local(Arguments a, int index) {
    return a.get(index, LocalDateTime.class);
  }

  private static OffsetDateTime utc(Arguments a, int index) {
    return local(a, index).atOffset(ZoneOffset.UTC);
  }

  private static Instant instant(Arguments a, int index) {
    return a.get(index, Instant.class);
  }

  private static Interval span(Arguments a, int index) {
    return a.get(index, Interval.class);
  }
}

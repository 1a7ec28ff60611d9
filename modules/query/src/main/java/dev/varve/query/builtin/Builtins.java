package dev.varve.query.builtin;

import com.ibm.icu.lang.UCharacter;
import dev.varve.db.Db;
import dev.varve.model.Attribute;
import dev.varve.model.Coercion;
import dev.varve.model.Datom;
import dev.varve.model.ErrorCode;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.Symbol;
import dev.varve.model.ValueType;
import dev.varve.model.VarveException;
import dev.varve.query.ast.Builtin;
import dev.varve.query.ast.Probe;
import dev.varve.query.budget.Counted;
import dev.varve.query.value.Entity;
import dev.varve.query.value.Inputs;
import dev.varve.query.value.Nil;
import dev.varve.query.value.Numbers;
import dev.varve.query.value.Ordering;
import dev.varve.query.value.Texts;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Every function that a query can call. None reads a clock, chance or locale, and there is no
 * other.
 */
public final class Builtins {
  private static final int ANY = Integer.MAX_VALUE;
  private static final long BOXED_BYTES = 24;
  private static final int MAX_RANGE = 100_000;
  private static final Map<String, Builtin> ALL = new HashMap<>();

  private static final Set<String> OF_LIBRARIES =
      Set.of(
          ("year quarter month day date keyword re-find re-matches .matches .equalsIgnoreCase"
                  + " clojure.string/lower-case clojure.string/upper-case clojure.string/trim"
                  + " clojure.string/blank? clojure.string/split")
              .split(" ", -1));

  private static final Map<String, Set<ValueType>> TYPE_TESTS =
      Map.of(
          "entity?", EnumSet.of(ValueType.REF),
          "string?", EnumSet.of(ValueType.STRING),
          "keyword?", EnumSet.of(ValueType.KEYWORD),
          "number?", Numbers.TYPES,
          "int?", EnumSet.of(ValueType.LONG),
          "integer?", Numbers.WHOLE,
          "boolean?", EnumSet.of(ValueType.BOOLEAN),
          "inst?", EnumSet.of(ValueType.INSTANT),
          "uuid?", EnumSet.of(ValueType.UUID));

  static {
    arithmetic();
    comparisons();
    dates();
    text();
    collections();
    database();
  }

  private Builtins() {}

  public static Builtin find(Symbol name, int arguments) {
    Builtin function = ALL.get(name.text().replaceFirst("^(clojure\\.core|datomic\\.api)/", ""));
    if (function == null) {
      throw VarveException.invalid(name + " is not a function that queries can call");
    }
    if (arguments < function.minArgs() || arguments > function.maxArgs()) {
      throw VarveException.invalid(
          name
              + " takes "
              + (function.minArgs() == function.maxArgs()
                  ? ""
                  : arguments < function.minArgs() ? "at least " : "at most ")
              + Math.clamp(arguments, function.minArgs(), function.maxArgs())
              + " arguments, not "
              + arguments);
    }
    return function;
  }

  /** Tells whether a function asks Unicode's tables or a time zone's rules. */
  public static boolean restsOnLibraries(Builtin function) {
    return OF_LIBRARIES.contains(function.name());
  }

  /**
   * Returns the types for which a test such as {@code string?} holds, or null for any other call.
   */
  public static @Nullable Set<ValueType> typesTested(Builtin function) {
    return TYPE_TESTS.get(function.name());
  }

  /** Tells whether a function threw this because of its row's values. */
  public static boolean isFailure(RuntimeException e) {
    return e instanceof VarveException known
        ? known.code() == ErrorCode.INVALID
        : e instanceof ArithmeticException
            || e instanceof DateTimeException
            || e instanceof IndexOutOfBoundsException
            || e instanceof IllegalArgumentException;
  }

  public static boolean isTrue(@Nullable Object result) {
    Object value = Nil.unwrap(result);
    return value != null && !value.equals(false);
  }

  private static void comparisons() {
    define("= .equals", 2, ANY, Builtins::areEqual);
    define("!= not=", 2, 2, args -> !args.same(0, 1));
    ordered("==", order -> order == 0);
    ordered("< .before .isBefore", order -> order < 0);
    ordered("<=", order -> order <= 0);
    ordered("> .after .isAfter", order -> order > 0);
    ordered(">=", order -> order >= 0);
    define(
        "compare .compareTo",
        2,
        2,
        args -> Optional.ofNullable(args.compare(0, 1)).map(Integer::longValue).orElse(null));
    define("min", 1, ANY, args -> extreme(args, -1));
    define("max", 1, ANY, args -> extreme(args, 1));
    define("not", 1, 1, args -> !isTrue(args.value(0)));
    define("nil?", 1, 1, args -> args.value(0) == null);
    define("some?", 1, 1, args -> args.value(0) != null);
    define("true?", 1, 1, args -> Objects.equals(args.value(0), true));
    define("false?", 1, 1, args -> Objects.equals(args.value(0), false));
    TYPE_TESTS.forEach((name, types) ->
        define(name, 1, 1, args -> types.contains(Inputs.typeOf(Nil.wrap(args.value(0))))));
    define("boolean", 1, 1, args -> isTrue(args.value(0)));
  }

  private static boolean areEqual(Builtin.Arguments args) {
    for (int i = 1; i < args.size(); i++) {
      if (!args.same(i - 1, i)) {
        return false;
      }
    }
    return true;
  }

  private static void arithmetic() {
    define("+", 0, ANY, args -> fold(Numbers.ADD, 0L, args));
    define("*", 0, ANY, args -> fold(Numbers.MULTIPLY, 1L, args));
    define("-", 1, ANY, args -> fold(Numbers.SUBTRACT, 0L, args));
    define("/", 2, ANY, args -> fold(Numbers.DIVIDE, 1L, args));
    define("quot", 2, 2, args -> fold(Numbers.QUOTIENT, 1L, args));
    define("rem", 2, 2, args -> fold(Numbers.REMAINDER, 1L, args));
    define("mod", 2, 2, args -> Numbers.modulo(args.number(0), args.number(1)));
    define("inc", 1, 1, args -> Numbers.ADD.apply(args.number(0), 1L));
    define("dec", 1, 1, args -> Numbers.SUBTRACT.apply(args.number(0), 1L));
    define(
        "abs Math/abs",
        1,
        1,
        args ->
            Numbers.sign(args.number(0)) < 0 ? fold(Numbers.SUBTRACT, 0L, args) : args.number(0));
    define("zero?", 1, 1, args -> Numbers.sign(args.number(0)) == 0);
    define("pos?", 1, 1, args -> Numbers.sign(args.number(0)) > 0);
    define("neg?", 1, 1, args -> Numbers.sign(args.number(0)) < 0);
    define("even?", 1, 1, args -> args.whole(0) % 2 == 0);
    define("odd?", 1, 1, args -> args.whole(0) % 2 != 0);
    define(
        "long int", 1, 1, args -> Numbers.decimal(args.number(0)).toBigInteger().longValueExact());
    define("Math/floor", 1, 1, args -> Numbers.whole(args.number(0), RoundingMode.FLOOR));
    define("Math/ceil", 1, 1, args -> Numbers.whole(args.number(0), RoundingMode.CEILING));
    define("Math/round", 1, 1, args -> Numbers.round(args.number(0)));
    define("round", 2, 2, args -> Numbers.round(args.number(0), args.whole(1)));
    define(
        "Math/sqrt",
        1,
        1,
        args -> Coercion.to(ValueType.DOUBLE, Math.sqrt(args.number(0).doubleValue())));
    define(
        "Math/pow",
        2,
        2,
        args ->
            Coercion.to(
                ValueType.DOUBLE,
                StrictMath.pow(args.number(0).doubleValue(), args.number(1).doubleValue())));
    define("Long/parseLong", 1, 1, args -> Long.parseLong(args.text(0)));
    define("double", 1, 1, args -> Coercion.to(ValueType.DOUBLE, args.number(0)));
    define(
        "bigdec",
        1,
        1,
        args ->
            Coercion.to(
                ValueType.BIGDEC,
                args.value(0) instanceof Number number ? Numbers.decimal(number) : args.value(0)));
    define(
        "inst-ms .getTime",
        1,
        1,
        args -> ((Instant) Coercion.to(ValueType.INSTANT, args.value(0))).toEpochMilli());
  }

  private static void dates() {
    define("year", 1, 2, args -> (long) Dates.of(args).getYear());
    define("quarter", 1, 2, args -> (Dates.of(args).getMonthValue() + 2L) / 3);
    define("month", 1, 2, args -> (long) Dates.of(args).getMonthValue());
    define("day", 1, 2, args -> (long) Dates.of(args).getDayOfMonth());
    define("date", 1, 2, Dates::of);
    define(
        "days-between",
        2,
        2,
        args -> Dates.at(args, 1).toEpochDay() - Dates.at(args, 0).toEpochDay());
    define("plus-days", 2, 2, args -> Dates.plus(args, ChronoUnit.DAYS));
    define("plus-months", 2, 2, args -> Dates.plus(args, ChronoUnit.MONTHS));
  }

  private static void text() {
    define("str .toString .concat", 0, ANY, args -> Texts.join("", args.values()));
    define(
        "subs .substring",
        2,
        3,
        args ->
            args.text(0)
                .substring(
                    Math.toIntExact(args.whole(1)),
                    args.size() == 3 ? Math.toIntExact(args.whole(2)) : args.text(0).length()));
    define(
        "clojure.string/starts-with? .startsWith",
        2,
        2,
        args -> args.text(0).startsWith(args.text(1)));
    define(
        "clojure.string/ends-with? .endsWith", 2, 2, args -> args.text(0).endsWith(args.text(1)));
    define(
        "clojure.string/includes? .contains",
        2,
        2,
        args -> Texts.indexOf(args.text(0), args.text(1), args.work()) >= 0);
    define(
        "clojure.string/lower-case .toLowerCase",
        1,
        1,
        args -> UCharacter.toLowerCase(Locale.ROOT, copied(args)));
    define(
        "clojure.string/upper-case .toUpperCase",
        1,
        1,
        args -> UCharacter.toUpperCase(Locale.ROOT, copied(args)));
    define("clojure.string/trim", 1, 1, args -> args.text(0).strip());
    define(".trim", 1, 1, args -> args.text(0).trim());
    define(".equalsIgnoreCase", 2, 2, args -> Texts.equalIgnoringCase(args.text(0), args.text(1)));
    define(".indexOf", 2, 2, args -> Texts.indexOf(args.text(0), args.text(1), args.work()));
    define(
        "clojure.string/join",
        1,
        2,
        args -> Texts.join(args.size() == 1 ? "" : args.text(0), args.items(args.size() - 1)));
    define(
        "clojure.string/split",
        2,
        2,
        args -> Texts.split(args.text(0), args.text(1), args.work(), args.room()));
    define(
        ".replace",
        3,
        3,
        args -> Texts.replace(args.text(0), args.text(1), args.text(2), args.work()));
    // A regular expression is its text.
    define("re-pattern", 1, 1, args -> args.text(0));
    define(
        "re-find",
        2,
        2,
        args -> Texts.match(args.text(0), args.text(1), Matcher::find, args.work(), args.room()));
    define(
        "re-matches",
        2,
        2,
        args ->
            Texts.match(args.text(0), args.text(1), Matcher::matches, args.work(), args.room()));
    define(
        ".matches",
        2,
        2,
        args ->
            Texts.match(args.text(1), args.text(0), Matcher::matches, args.work(), args.room())
                != null);
    define(
        "clojure.string/blank?",
        1,
        1,
        args -> args.value(0) == null || (args.value(0) instanceof String text && text.isBlank()));
    define(
        "name", 1, 1, args -> args.value(0) instanceof String text ? text : args.keyword(0).name());
    define(
        "namespace",
        1,
        1,
        args -> args.keyword(0).namespace().isEmpty() ? null : args.keyword(0).namespace());
    define(
        "keyword",
        1,
        2,
        args -> args.size() == 1 ? args.keyword(0) : Keyword.of(args.text(0) + "/" + args.text(1)));
  }

  /** Returns a text, with room for a changed copy and for the buffer in which that is made. */
  private static String copied(Builtin.Arguments args) {
    args.room().accept(2L * Character.BYTES * args.text(0).length());
    return args.text(0);
  }

  private static void collections() {
    define("ground untuple identity", 1, 1, args -> args.value(0));
    define(
        "tuple vector list",
        0,
        ANY,
        args -> Collections.<@Nullable Object>unmodifiableList(args.values()));
    define(
        "count .length",
        1,
        1,
        args ->
            (long) (args.value(0) instanceof String text ? text.length() : args.items(0).size()));
    define("empty? .isEmpty", 1, 1, args -> isEmpty(args.value(0)));
    define("first", 1, 1, args -> item(args, 0));
    define("second", 1, 1, args -> item(args, 1));
    define("last", 1, 1, args -> item(args, args.items(0).size() - 1));
    define(
        "nth",
        2,
        2,
        args -> item(listed(args), Objects.checkIndex(args.whole(1), args.items(0).size())));
    define(
        "get",
        2,
        3,
        args -> {
          Object found =
              args.value(0) instanceof Map<?, ?> map
                  ? get(map, args)
                  : item(listed(args), args.whole(1));
          return found == null && args.size() == 3 ? args.value(2) : found;
        });
    // It asks about the members of a vector too, which is all that JSON can send.
    define("contains?", 2, 2, args -> sought(args) != null);
    define(
        "range",
        1,
        2,
        args -> {
          long from = args.size() == 1 ? 0 : args.whole(0);
          long to = args.whole(args.size() - 1);
          if (Math.subtractExact(to, from) > MAX_RANGE) {
            throw VarveException.invalid("a range has at most " + MAX_RANGE + " numbers");
          }
          args.room().accept(BOXED_BYTES * Math.max(0, to - from));
          return LongStream.range(from, to).boxed().toList();
        });
  }

  private static void database() {
    define("t->tx", 1, 1, args -> Entity.transaction(args.whole(0)));
    define(
        "tx->t",
        1,
        1,
        args ->
            args.value(0) instanceof Entity entity
                ? (entity.exists() ? (Object) Ids.number(entity.id()) : null)
                : (Object) Ids.number(args.whole(0)));
    reading("entid", 2, 2, Builtins::entid);
    reading(
        "ident",
        2,
        2,
        args -> Objects.requireNonNull(args.db()).schema().ident(Entity.idOf(args.value(1))));
    reading("missing?", 3, 3, args -> facts(args, 2).isEmpty() && !isNobody(args));
    reading(
        "get-else",
        4,
        4,
        args -> {
          if (args.value(3) == null) {
            throw VarveException.invalid("the default cannot be nil");
          }
          Datom found = sole(args, 2);
          return found != null ? held(args, found) : isNobody(args) ? null : args.value(3);
        });
    reading(
        "get-some",
        3,
        ANY,
        args ->
            IntStream.range(2, args.size())
                .boxed()
                .flatMap(i -> Stream.ofNullable(sole(args, i)))
                .findFirst()
                .map(found -> List.of(new Entity(found.a()), held(args, found)))
                .orElse(null));
  }

  private static @Nullable Entity entid(Builtin.Arguments args) {
    Object name = args.value(1);
    if (name instanceof Entity entity) {
      return entity.exists() ? entity : null;
    }
    if (name instanceof Number number) {
      Object id = Numbers.exactly(ValueType.LONG, number);
      return id instanceof Long e && e >= 0 && e < Ids.LIMIT ? new Entity(e) : null;
    }
    // A mixed variable may hold any tuple, and a lookup ref of nobody finds nobody.
    boolean namesNobody =
        name instanceof List<?> ref
            && (ref.size() != 2
                || !(ref.getFirst() instanceof Keyword
                    || ref.getFirst() instanceof String
                    || Probe.attribute(Objects.requireNonNull(args.db()), ref.getFirst()) != null)
                || ref.stream()
                    .anyMatch(part -> part instanceof Entity entity && !entity.exists()));
    long e =
        name == null || namesNobody
            ? Ids.NONE
            : Objects.requireNonNull(args.db()).resolve(Nil.wrap(Entity.shown(name)));
    return e == Ids.NONE ? null : new Entity(e);
  }

  /** A lookup ref that finds nothing has no values, and lacks none. */
  private static boolean isNobody(Builtin.Arguments args) {
    return Entity.idOf(args.value(1)) == Ids.NONE;
  }

  private static List<Datom> facts(Builtin.Arguments args, int attributeAt) {
    Db db = Objects.requireNonNull(args.db());
    Attribute attribute = Probe.attribute(db, args.value(attributeAt));
    long e = Entity.idOf(args.value(1));
    return attribute == null || e == Ids.NONE ? List.of() : db.facts(e, attribute.id());
  }

  private static @Nullable Datom sole(Builtin.Arguments args, int attributeAt) {
    Attribute attribute =
        Probe.attribute(Objects.requireNonNull(args.db()), args.value(attributeAt));
    if (attribute != null && attribute.many()) {
      throw VarveException.invalid(attribute.ident() + " is many-valued");
    }
    List<Datom> facts = facts(args, attributeAt);
    return facts.isEmpty() ? null : facts.getFirst();
  }

  private static Object held(Builtin.Arguments args, Datom datom) {
    return Entity.held(
        Objects.requireNonNull(args.db()).schema().attributeOf(datom.a()), datom.v());
  }

  public static boolean isEmpty(@Nullable Object value) {
    return "".equals(value)
        || (value instanceof Collection<?> items && items.isEmpty())
        || (value instanceof Map<?, ?> map && map.isEmpty());
  }

  /** Returns the member or the key that equals the second argument, as a row would hold it. */
  private static @Nullable Object sought(Builtin.Arguments args) {
    if (args.value(0) instanceof Counted given) {
      return given.index().find(args.value(1));
    }
    for (Object item : args.items(0)) {
      if (Ordering.byValue(item, args.value(1)) == 0) {
        return Nil.wrap(item);
      }
    }
    return null;
  }

  private static @Nullable Object get(Map<?, ?> map, Builtin.Arguments args) {
    Object found = map.get(args.value(1));
    boolean mayDiffer = args.value(1) instanceof Number || args.value(1) instanceof List;
    Object key = found == null && mayDiffer ? sought(args) : null;
    return key == null ? found : map.get(key);
  }

  private static Builtin.Arguments listed(Builtin.Arguments args) {
    if (!(args.items(0) instanceof List)) {
      throw VarveException.invalid(
          Coercion.describe(args.value(0)) + " has no order: ask for a member with contains?");
    }
    return args;
  }

  private static @Nullable Object item(Builtin.Arguments args, long index) {
    List<?> items = args.items(0) instanceof List<?> list ? list : new ArrayList<>(args.items(0));
    return index >= 0 && index < items.size() ? items.get((int) index) : null;
  }

  private static Number fold(Numbers.Operation operation, Number unit, Builtin.Arguments args) {
    Number result = args.size() > 1 ? args.number(0) : unit;
    for (int i = args.size() > 1 ? 1 : 0; i < args.size(); i++) {
      result = operation.apply(result, args.number(i));
    }
    return result;
  }

  private static @Nullable Object extreme(Builtin.Arguments args, int sign) {
    int best = 0;
    for (int i = 1; i < args.size(); i++) {
      Integer order = args.compare(i, best);
      if (order == null) {
        return null;
      }
      best = order * sign >= 0 ? i : best;
    }
    return args.value(best);
  }

  private static void ordered(String names, IntPredicate holds) {
    define(
        names,
        2,
        ANY,
        args -> {
          for (int i = 1; i < args.size(); i++) {
            Integer order = args.compare(i - 1, i);
            if (order == null || !holds.test(order)) {
              return false;
            }
          }
          return true;
        });
  }

  private static void reading(
      String name, int minArgs, int maxArgs, Builtin.Implementation implementation) {
    ALL.put(name, new Builtin(name, minArgs, maxArgs, true, implementation));
  }

  /** The first of the names is the one that the planner knows the function by. */
  private static void define(
      String names, int minArgs, int maxArgs, Builtin.Implementation implementation) {
    List<String> all = List.of(names.split(" ", -1));
    all.forEach(name ->
        ALL.put(name, new Builtin(all.getFirst(), minArgs, maxArgs, false, implementation)));
  }
}

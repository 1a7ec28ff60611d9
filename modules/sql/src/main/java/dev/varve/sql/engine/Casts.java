package dev.varve.sql.engine;

import dev.varve.sql.engine.Run.Arguments;
import dev.varve.sql.engine.SqlType.Interval;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's conversions between types, written or implied. */
final class Casts {
  private final Run run;

  Casts(Run run) {
    this.run = run;
  }

  /** Returns the type that all can take with no cast written, or null. */
  static @Nullable SqlType widest(List<Term> terms) {
    SqlType widest = null;
    for (Term term : terms) {
      if (!term.isUntyped() && (widest == null || widest.widensTo(term.type()))) {
        widest = term.type();
      } else if (!term.isUntyped() && widest != null && !term.type().widensTo(widest)) {
        return null;
      }
    }
    return widest == null ? SqlType.TEXT : widest;
  }

  /** Gives the branches of a construct one type. */
  List<Term> unify(String construct, List<Term> terms) {
    SqlType type = widest(terms);
    if (type == null) {
      List<String> names = terms.stream().map(Term::typeName).distinct().toList();
      throw new SqlException(
          "42804",
          "%s types %s cannot be matched".formatted(construct, String.join(" and ", names)));
    }
    return terms.stream().map(term -> cast(term, type)).toList();
  }

  /** Gives two terms the one type in which H2 may compare them. */
  List<Term> comparable(Term left, String operator, Term right) {
    SqlType common = comparedAs(left, operator, right);
    return List.of(ordered(cast(left, common)), ordered(cast(right, common)));
  }

  static SqlType comparedAs(Term left, String operator, Term right) {
    SqlType type = widest(List.of(left, right));
    if (type == null) {
      throw new SqlException(
          "42883",
          "operator does not exist: %s %s %s"
              .formatted(left.typeName(), operator, right.typeName()));
    }
    boolean isMixed = !left.isUntyped() && !right.isUntyped() && left.type() != right.type();
    return type == SqlType.FLOAT4 && isMixed ? SqlType.FLOAT8 : type;
  }

  /** Returns what H2 may sort by. */
  Term ordered(Term term) {
    return term.type() == SqlType.INTERVAL
        ? run.strict(SqlType.NUMERIC, a -> Times.length(a.get(0, Interval.class)), term)
        : term;
  }

  /** Refuses a type whose equal values H2 would tell apart. */
  static Term distinguishable(Term term) {
    if (term.type() == SqlType.INTERVAL) {
      throw SqlException.unsupported("grouping or aggregating intervals, other than their epoch,");
    }
    return term;
  }

  /** Converts for a clause that takes one type. */
  Term require(Term term, SqlType type, String clause) {
    if (!term.isUntyped() && !term.type().widensTo(type)) {
      throw new SqlException(
          "42804",
          "argument of %s must be type %s, not type %s"
              .formatted(clause, type.sqlName(), term.typeName()));
    }
    return cast(term, type);
  }

  List<Term> cast(List<Term> terms, List<SqlType> types) {
    return IntStream.range(0, types.size())
        .mapToObj(i -> cast(terms.get(i), types.get(i)))
        .toList();
  }

  Term cast(Term term, SqlType to) {
    SqlType from = term.type();
    if (term.untyped() != null) {
      return term.untyped().apply(to);
    } else if (from == to || (from.widensTo(to) && (to.isWhole() || from.isFloat()))) {
      // The carrier is the same, and a bare column can still be looked up.
      return new Term(term.sql(), to, term.constant(), null);
    }
    return run.strict(to, conversion(from, to), term);
  }

  /** Rounds to {@code numeric(precision, scale)}. */
  Term fit(Term number, List<Integer> digits) {
    int scale = digits.size() == 1 ? 0 : digits.get(1);
    if (digits.size() > 2 || digits.getFirst() < Math.max(1, scale)) {
      throw SqlException.unsupported("numeric with the precision and scale " + digits);
    }
    return run.strict(
        SqlType.NUMERIC,
        a -> {
          BigDecimal rounded = a.exact(0).setScale(scale, RoundingMode.HALF_UP);
          if (rounded.precision() > digits.getFirst()) {
            throw new SqlException("22003", "numeric field overflow");
          }
          return rounded;
        },
        number);
  }

  private static Run.Operation conversion(SqlType from, SqlType to) {
    if (to == SqlType.TEXT) {
      return from == SqlType.BOOL
          ? a -> a.get(0, Boolean.class).toString()
          : a -> Texts.format(from, a.get(0, Object.class), a.zone());
    } else if (from == SqlType.TEXT) {
      return a -> Texts.parse(to, a.text(0), a.zone());
    } else if (from.isNumber() && to.isNumber()) {
      return a -> number(a.get(0, Number.class), from, to, a);
    } else if (from.isMoment() && to.isMoment()) {
      return a -> moment(a, to);
    } else if (from == SqlType.BOOL && to == SqlType.INT4) {
      return a -> a.get(0, Boolean.class) ? 1 : 0;
    } else if (from == SqlType.INT4 && to == SqlType.BOOL) {
      return a -> a.whole(0) != 0;
    }
    throw new SqlException(
        "42846", "cannot cast type %s to %s".formatted(from.sqlName(), to.sqlName()));
  }

  /** A decimal's half rounds away from zero, and a float's to the even number. */
  private static Object number(Number number, SqlType from, SqlType to, Arguments a) {
    if (to.isFloat()) {
      return from.isFloat() ? number : Texts.parse(to, number.toString(), a.zone());
    } else if (from.isWhole()) {
      return to.isWhole() ? number : BigDecimal.valueOf(number.longValue());
    } else if (number instanceof BigDecimal exact) {
      return exact.setScale(0, RoundingMode.HALF_UP).longValueExact();
    } else if (to == SqlType.NUMERIC) {
      return Numbers.exact(number.doubleValue(), from);
    } else if (!Double.isFinite(number.doubleValue())) {
      throw new ArithmeticException();
    }
    return new BigDecimal(Math.rint(number.doubleValue())).longValueExact();
  }

  private static Object moment(Arguments a, SqlType to) {
    LocalDateTime local =
        switch (a.get(0, Object.class)) {
          case LocalDate day -> day.atStartOfDay();
          case Instant instant -> a.zone().local(instant);
          case Object other -> (LocalDateTime) other;
        };
    return switch (to) {
      case DATE -> local.toLocalDate();
      case TIMESTAMP -> local;
      default -> a.zone().instant(local);
    };
  }
}

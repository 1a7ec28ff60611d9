package dev.varve.sql.engine;

import dev.varve.model.Instants;
import dev.varve.query.value.Zone;
import dev.varve.sql.engine.SqlType.Interval;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.h2.value.Value;
import org.h2.value.ValueBigint;
import org.h2.value.ValueNull;

/** The rows of {@code generate_series}. */
final class Sequence implements Source {
  private static final String NAME = "generate_series";

  final SqlType type;
  private final Zone zone;
  private final Value first;
  private final Value last;
  private final Value step;

  Sequence(Run run, List<Term> given) {
    SqlType widest =
        given.size() < 2 || given.size() > 3 ? null : Casts.widest(given.subList(0, 2));
    if (widest != null && widest.isMoment() && given.size() == 3) {
      boolean hasLocal = given.stream().anyMatch(each -> each.type() == SqlType.TIMESTAMP);
      type = hasLocal ? widest : SqlType.TIMESTAMPTZ;
    } else if (widest != null && widest.isWhole()) {
      boolean hasLong = given.stream().anyMatch(each -> each.type() == SqlType.INT8);
      type = hasLong ? SqlType.INT8 : SqlType.INT4;
    } else {
      throw new SqlException(
          "42883", NAME + " takes whole numbers, or two timestamps and an interval");
    }
    Term by = given.size() == 3 ? given.get(2) : run.constant(type, 1);
    zone = type == SqlType.TIMESTAMPTZ ? run.context.zone() : Zone.UTC;
    first = run.casts.cast(given.get(0), type).value(NAME);
    last = run.casts.cast(given.get(1), type).value(NAME);
    step = run.casts.require(by, type.isWhole() ? type : SqlType.INTERVAL, NAME).value(NAME);
  }

  @Override
  public Iterator<Value[]> scan(BitSet used) {
    if (Stream.of(first, last, step).anyMatch(Run::isNull)) {
      return Collections.emptyIterator();
    }
    int sign;
    UnaryOperator<Value> next;
    if (type.isMoment() && Carrier.unpack(SqlType.INTERVAL, step) instanceof Interval span) {
      sign = Times.length(span).signum();
      next =
          value ->
              Carrier.pack(
                  SqlType.TIMESTAMPTZ, Times.plus(Instants.ofMicros(value.getLong()), span, zone));
    } else {
      sign = step.getSignum();
      next =
          value -> {
            long sum = value.getLong() + step.getLong();
            return Long.compare(sum, value.getLong()) == sign
                ? ValueBigint.get(sum)
                : ValueNull.INSTANCE;
          };
    }
    if (sign == 0) {
      throw new SqlException("22023", "step size cannot equal zero");
    }
    return Stream.iterate(
            first,
            value -> !Run.isNull(value) && Long.compare(value.getLong(), last.getLong()) != sign,
            next)
        .map(value -> new Value[] {value})
        .iterator();
  }
}

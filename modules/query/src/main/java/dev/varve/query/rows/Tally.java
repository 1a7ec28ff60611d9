package dev.varve.query.rows;

import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.Coercion;
import dev.varve.model.ValueType;
import dev.varve.query.value.Aggregate;
import dev.varve.query.value.Numbers;
import dev.varve.query.value.Ordering;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One aggregate of some of a group's values, in constant space. Sums are exact, and are rounded
 * once at the end if any value was a double. An aggregate that needs a {@code Ranking} only counts.
 */
public final class Tally {
  private static final Aggregate[] FUNCTIONS = Aggregate.values();
  private static final int FLOATING = 1;
  private static final int DECIMAL = 2;
  private static final int BIG = 4;
  private static final int WHOLE = 8;

  private final Aggregate function;
  private long count;

  /** The types of the numbers that were added. */
  private int types;

  private BigDecimal sum = BigDecimal.ZERO;
  private BigDecimal squares = BigDecimal.ZERO;
  private @Nullable Object extreme;

  public Tally(Aggregate function) {
    this.function = function;
  }

  static Tally read(ByteReader in) {
    Tally tally = new Tally(FUNCTIONS[in.readByte()]);
    tally.count = in.readVarLong();
    tally.types = in.readByte();
    if (tally.types != 0) {
      tally.sum = (BigDecimal) Objects.requireNonNull(RowCodec.readValue(in));
    }
    if (tally.needsSquares()) {
      tally.squares = (BigDecimal) Objects.requireNonNull(RowCodec.readValue(in));
    }
    if (tally.needsExtreme()) {
      tally.extreme = RowCodec.readValue(in);
    }
    return tally;
  }

  /** Only this same process reads it back. */
  @SuppressWarnings("EnumOrdinal")
  void write(ByteWriter out) {
    out.writeByte(function.ordinal()).writeVarLong(count).writeByte(types);
    if (types != 0) {
      RowCodec.writeValue(out, sum);
    }
    if (needsSquares()) {
      RowCodec.writeValue(out, squares);
    }
    if (needsExtreme()) {
      RowCodec.writeValue(out, extreme);
    }
  }

  public long count() {
    return count;
  }

  long bytes() {
    return 112 + Rows.bytes(extreme);
  }

  /** Takes a value, and returns by how many bytes that made it grow. */
  public long add(@Nullable Object value) {
    long grownBytes = 0;
    switch (function) {
      case SUM, AVG, VARIANCE, STDDEV -> addNumber(Numbers.of(value));
      case MIN, MAX -> grownBytes = offer(value);
      default -> {}
    }
    count++;
    return grownBytes;
  }

  public void absorb(Tally other) {
    if (needsExtreme()) {
      offer(other.extreme);
    }
    count += other.count;
    types |= other.types;
    sum = sum.add(other.sum);
    squares = squares.add(other.squares);
  }

  public @Nullable Object result() {
    return switch (function) {
      case SUM -> total();
      case AVG -> mean();
      case VARIANCE -> Numbers.finite(variance());
      case STDDEV -> deviation();
      case MIN, MAX -> extreme;
      default -> count;
    };
  }

  private boolean needsExtreme() {
    return function == Aggregate.MIN || function == Aggregate.MAX;
  }

  private boolean needsSquares() {
    return function == Aggregate.VARIANCE || function == Aggregate.STDDEV;
  }

  private long offer(@Nullable Object value) {
    int order = count == 0 ? 0 : Ordering.compare(value, extreme);
    if (count > 0
        && (order == 0
            ? !Ordering.isFiner(value, extreme)
            : (order < 0) != (function == Aggregate.MIN))) {
      return 0;
    }
    long grownBytes = Rows.bytes(value) - Rows.bytes(extreme);
    extreme = value;
    return grownBytes;
  }

  private void addNumber(Number number) {
    boolean floating = Numbers.isFloating(number);
    types |=
        number instanceof BigDecimal
            ? DECIMAL
            : floating ? FLOATING : number instanceof BigInteger ? BIG : WHOLE;
    BigDecimal exact = Numbers.exact(number);
    sum = sum.add(exact);
    if (needsSquares()) {
      squares = squares.add(exact.multiply(exact));
    }
  }

  private Number mean() {
    BigDecimal mean = sum.divide(BigDecimal.valueOf(count), MathContext.DECIMAL128);
    return (types & (FLOATING | DECIMAL)) == DECIMAL ? mean : Numbers.finite(mean);
  }

  private Object total() {
    if ((types & (FLOATING | DECIMAL)) != 0) {
      return (types & FLOATING) != 0 ? Coercion.to(ValueType.DOUBLE, sum) : sum;
    }
    BigInteger whole = sum.toBigIntegerExact();
    return (types & BIG) != 0 || whole.bitLength() >= Long.SIZE
        ? whole
        : (Object) whole.longValueExact();
  }

  /** A variance can lie outside the doubles when its root does not. */
  private Double deviation() {
    BigDecimal variance = variance();
    double near = variance.doubleValue();
    return near >= Double.MIN_NORMAL && Double.isFinite(near)
        ? (Double) Math.sqrt(near)
        : Numbers.finite(variance.sqrt(MathContext.DECIMAL128));
  }

  private BigDecimal variance() {
    BigDecimal n = BigDecimal.valueOf(count);
    return squares
        .multiply(n)
        .subtract(sum.multiply(sum))
        .divide(n.multiply(n), MathContext.DECIMAL128);
  }
}

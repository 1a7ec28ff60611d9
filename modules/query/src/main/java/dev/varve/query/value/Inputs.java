package dev.varve.query.value;

import dev.varve.model.Bytes;
import dev.varve.model.Coercion;
import dev.varve.model.ErrorCode;
import dev.varve.model.Keyword;
import dev.varve.model.Symbol;
import dev.varve.model.Unordered;
import dev.varve.model.ValueCodec;
import dev.varve.model.ValueSet;
import dev.varve.model.ValueType;
import dev.varve.model.VarveException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Date;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Reads the values that a caller writes: arguments, constants and the cells of lists of tuples. */
public final class Inputs {
  private Inputs() {}

  /** Returns a value as a row holds it. */
  public static Object of(@Nullable Object written) {
    return Nil.wrap(normal(written, 0));
  }

  /** Returns a double as the equal number of a type, if there is one. Anything else stays. */
  public static Object byValue(ValueType type, Object raw) {
    return raw instanceof Number number && Numbers.isFloating(number)
        ? Numbers.exactly(type, number)
        : raw;
  }

  public static @Nullable Object ifItFits(ValueType type, Supplier<@Nullable Object> reading) {
    try {
      return reading.get();
    } catch (VarveException e) {
      if (isMisfit(e, type)) {
        return null;
      }
      throw e;
    }
  }

  /**
   * A text may be too long for a number. Only a name, which takes a read, is too large otherwise.
   */
  public static boolean isMisfit(VarveException e, @Nullable ValueType type) {
    return e.code() == ErrorCode.INVALID
        || (e.code() == ErrorCode.TOO_LARGE && type != ValueType.REF && type != ValueType.TUPLE);
  }

  /** Returns the type of a value. */
  public static @Nullable ValueType typeOf(Object value) {
    return switch (value) {
      case Entity unused -> ValueType.REF;
      case Long unused -> ValueType.LONG;
      case String unused -> ValueType.STRING;
      case Keyword unused -> ValueType.KEYWORD;
      case Instant unused -> ValueType.INSTANT;
      case LocalDate unused -> ValueType.DATE;
      case BigDecimal unused -> ValueType.BIGDEC;
      case UUID unused -> ValueType.UUID;
      case Boolean unused -> ValueType.BOOLEAN;
      case Double unused -> ValueType.DOUBLE;
      case Float unused -> ValueType.FLOAT;
      case BigInteger unused -> ValueType.BIGINT;
      case Bytes unused -> ValueType.BYTES;
      case URI unused -> ValueType.URI;
      case Symbol unused -> ValueType.SYMBOL;
      case List<?> unused -> ValueType.TUPLE;
      default -> null;
    };
  }

  /**
   * Converts Java's other spellings to the classes of values. A set becomes a sorted one. Nothing
   * in the result can be changed, since a constant is shared and may end up in an answer.
   */
  public static @Nullable Object normal(@Nullable Object written, int depth) {
    if (depth > ValueCodec.MAX_DEPTH) {
      throw new VarveException(
          ErrorCode.TOO_LARGE, "an argument is nested more than " + ValueCodec.MAX_DEPTH + " deep");
    }
    return switch (written) {
      case null -> null;
      case Object[] items -> normal(Arrays.asList(items), depth);
      case Collection<?> items -> {
        Collection<@Nullable Object> copy =
            items instanceof Set || items instanceof Unordered
                ? new TreeSet<>(Ordering::compare)
                : new ArrayList<>();
        items.forEach(item -> copy.add(normal(item, depth + 1)));
        yield copy instanceof Set<@Nullable Object> set
            ? Collections.<@Nullable Object>unmodifiableSet(set)
            : Collections.<@Nullable Object>unmodifiableList((List<@Nullable Object>) copy);
      }
      case Map<?, ?> map -> {
        Map<@Nullable Object, @Nullable Object> copy = new TreeMap<>(Ordering::compare);
        map.forEach((key, value) -> copy.put(normal(key, depth + 1), normal(value, depth + 1)));
        if (copy.size() < map.size()) {
          throw VarveException.invalid("a map has one key twice, in two spellings");
        }
        yield Collections.<@Nullable Object, @Nullable Object>unmodifiableMap(copy);
      }
      default -> {
        Object value = scalar(written);
        if (typeOf(value) == null || value instanceof Entity) {
          throw VarveException.invalid(
              "a " + written.getClass().getName() + " cannot be used in a query");
        }
        yield value;
      }
    };
  }

  /**
   * As {@link #normal}, for a pull pattern: its maps keep their order, and a default may be
   * anything.
   */
  public static Object normalPattern(Object written, int depth) {
    UnaryOperator<@Nullable Object> part =
        item -> item == null ? null : normalPattern(item, depth + 1);
    if (depth > ValueCodec.MAX_DEPTH) {
      return written;
    }
    if (written instanceof Map<?, ?> map) {
      Map<@Nullable Object, @Nullable Object> copy = new LinkedHashMap<>();
      map.forEach((key, value) -> copy.put(part.apply(key), part.apply(value)));
      return copy;
    }
    if (written instanceof Collection<?> items) {
      List<@Nullable Object> copy = items.stream().<@Nullable Object>map(part).toList();
      return items instanceof Set ? new ValueSet(copy) : copy;
    }
    return scalar(written);
  }

  private static Object scalar(Object written) {
    return switch (written) {
      case Integer unused -> ((Number) written).longValue();
      case Short unused -> ((Number) written).longValue();
      case Byte unused -> ((Number) written).longValue();
      // No stored value is infinite, or a negative zero, which would sort below zero.
      case Double number -> Coercion.to(ValueType.DOUBLE, number);
      case Float number -> Coercion.to(ValueType.FLOAT, number);
      case Instant instant -> instant.truncatedTo(ChronoUnit.MICROS);
      case Date unused -> Coercion.to(ValueType.INSTANT, written);
      case OffsetDateTime unused -> Coercion.to(ValueType.INSTANT, written);
      case ZonedDateTime unused -> Coercion.to(ValueType.INSTANT, written);
      case LocalDate date -> Coercion.to(ValueType.DATE, date);
      case byte[] bytes -> Bytes.copyOf(bytes);
      case BigDecimal number -> Coercion.to(ValueType.BIGDEC, number);
      default -> written;
    };
  }
}

package dev.varve.query;

import dev.varve.db.Db;
import dev.varve.model.Bytes;
import dev.varve.model.Coercion;
import dev.varve.model.ErrorCode;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.Symbol;
import dev.varve.model.ValueType;
import dev.varve.model.Values;
import dev.varve.model.VarveException;
import dev.varve.model.codec.ValueCodec;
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
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A value that the caller wrote, as an argument or a constant. It takes the type of whatever it is
 * matched or compared with. A value that came from the database or a function never does.
 *
 * @param raw as it was written, which each data pattern reads in its own attribute and source
 * @param value what it means to functions and in the answer, once {@link Typing} has found that
 * @param namesNothing whether some name in it has no entity, and so is still a name in the value
 * @param varies whether it is a constant or a collection that meets several types, so that no one
 *     value serves them all. It then takes the type of a given value too
 * @param parts those of a collection as they are {@link #passedOn}, or null if all are plain then.
 *     A map has a pair under each key
 */
record Given(
    Object raw,
    Object value,
    boolean namesNothing,
    boolean varies,
    Kind kind,
    @Nullable Object parts) {
  /** A value is open if no one type serves all that it meets. Only an open one is passed on. */
  enum Kind {
    /** An argument or a constant that is passed on as its plain value. */
    CLOSED,
    /** An argument or a constant that is open, or has an open part. */
    OPEN,
    /** An open value in a list of tuples, whose name an answer shows. */
    CELL,
    /** An open value that a function, a rule or a list of tuples has passed on. */
    PASSED,
    /** A tuple that a function has made, with an open part. */
    TUPLE
  }

  /** Stands in a row for a variable that is bound to nil. */
  enum Nil {
    NIL
  }

  Given(Object raw) {
    this(raw, raw, false, false, Kind.CLOSED, null);
  }

  static Given of(@Nullable Object written) {
    return new Given(Objects.requireNonNullElse(normal(written, 0), Nil.NIL));
  }

  /** Returns what stands for this in a {@link Rows#key}. */
  Given key() {
    return new Given(
        Objects.requireNonNull(Values.spelling(raw)),
        Objects.requireNonNull(Values.spelling(value)),
        namesNothing,
        varies,
        kind,
        parts instanceof List<?> items ? Rows.key(items) : null);
  }

  Given as(Kind other) {
    return new Given(raw, value, namesNothing, varies, other, parts);
  }

  /** Tells whether {@link Checks} has not seen it, so that it may not fit what it meets. */
  boolean isPassed() {
    return kind != Kind.CLOSED && kind != Kind.OPEN;
  }

  /** Returns something in a row as a function or a rule gives it. */
  static @Nullable Object passedOn(@Nullable Object held) {
    return held instanceof Given given
        ? switch (given.kind) {
          case CLOSED -> plain(held);
          case OPEN, CELL -> given.as(Kind.PASSED);
          case PASSED, TUPLE -> given;
        }
        : plain(held);
  }

  /** Makes a tuple of things that have been passed on. */
  static Object tuple(List<?> items) {
    if (items.stream().noneMatch(Given.class::isInstance)) {
      return Collections.<@Nullable Object>unmodifiableList(items);
    }
    return new Given(
        items.stream().<@Nullable Object>map(Given::spelling).toList(),
        items.stream().<@Nullable Object>map(Given::plain).toList(),
        false,
        false,
        Kind.TUPLE,
        items);
  }

  private static @Nullable Object spelling(@Nullable Object held) {
    return held instanceof Given given ? given.raw : held;
  }

  /** Returns what a row holds as a plain value. */
  static @Nullable Object plain(@Nullable Object held) {
    Object value = held instanceof Given given ? given.value : held;
    return value instanceof Nil ? null : value;
  }

  /** As {@link #plain}, but an entity keeps the name that the caller knows it by. */
  static @Nullable Object asNamed(@Nullable Object held) {
    return held instanceof Given given && given.kind != Kind.PASSED && given.isNameOfEntity()
        ? given.raw
        : plain(held);
  }

  /**
   * Returns a value as one to be compared with another: in the other's type, if it is given and can
   * be.
   */
  static @Nullable Object like(@Nullable Object held, @Nullable Object other, @Nullable Db db) {
    if (held instanceof Given one && other instanceof Given two) {
      if (one.isWrittenAs(two)) {
        return one.raw;
      }
      return one.firmness() < two.firmness() ? like(held, plain(other), db) : plain(held);
    }
    if (!(held instanceof Given given) || other == null) {
      return plain(held);
    }
    Object raw = given.raw;
    if (raw instanceof List<?> slots
        && given.value instanceof List<?> values
        && other instanceof List<?> others) {
      List<@Nullable Object> typed = new ArrayList<>();
      for (int i = 0; i < slots.size(); i++) {
        typed.add(
            like(
                given.isPassed() && given.parts instanceof List<?> passed
                    ? passed.get(i)
                    : given.part(slots.get(i), values.get(i)),
                i < others.size() ? others.get(i) : null,
                db));
      }
      return typed;
    }
    ValueType type = typeOf(other);
    if (type == null || type == typeOf(given.value)) {
      return plain(held);
    }
    if (type == ValueType.LONG && namesEntity(raw) && given.isPassed() && !given.namesNothing) {
      long e = db == null ? Ids.NONE : Probe.entity(db, given);
      return e == Ids.NONE ? plain(held) : e;
    }
    if (type == ValueType.LONG && namesEntity(raw) && (given.namesNothing || db != null)) {
      return db == null || given.namesNothing ? Ids.NONE : db.resolve(raw);
    }
    if (raw instanceof Number number && type != ValueType.DOUBLE && type != ValueType.FLOAT) {
      return other instanceof Number same && Numbers.compare(number, same) == 0 ? same : number;
    }
    try {
      if (given.value instanceof LocalDate date && type == ValueType.STRING) {
        // The function date gives a text here. No other text compares with a date.
        Coercion.to(ValueType.DATE, other);
        return date.toString();
      }
      return Coercion.to(type, raw);
    } catch (VarveException e) {
      return plain(held);
    }
  }

  /** What was written alike is one value, though the two have taken different types. */
  private boolean isWrittenAs(Given other) {
    return kind != Kind.TUPLE
        && other.kind != Kind.TUPLE
        && !(raw instanceof Nil || other.raw instanceof Nil)
        && typeOf(value) != typeOf(other.value)
        && Ordering.compare(raw, other.raw) == 0;
  }

  /** Of two given values, the less firm takes the other's type. */
  private int firmness() {
    return isPassed() ? 2 : varies ? 0 : 1;
  }

  /** Tells whether all of it is one name, whose entity was found. */
  boolean isNameOfEntity() {
    return value instanceof Long && namesEntity(raw);
  }

  /** Tells whether all of it is one name that has no entity. */
  @SuppressWarnings("ReferenceEquality")
  boolean isNameOfNothing() {
    return namesNothing && value == raw;
  }

  /** Returns an item of this collection, from how that was written and what it means. */
  Given part(@Nullable Object written, @Nullable Object meant) {
    return new Given(
        Objects.requireNonNullElse(written, Nil.NIL),
        Objects.requireNonNullElse(meant, Nil.NIL),
        namesNothing,
        varies,
        kind,
        null);
  }

  static boolean namesEntity(Object raw) {
    return raw instanceof Keyword
        || raw instanceof List
        || (raw instanceof String text && text.startsWith(":"));
  }

  /** Returns the type of a value. A ref counts as a long. */
  static @Nullable ValueType typeOf(Object value) {
    return switch (value) {
      case Long _ -> ValueType.LONG;
      case String _ -> ValueType.STRING;
      case Keyword _ -> ValueType.KEYWORD;
      case Instant _ -> ValueType.INSTANT;
      case LocalDate _ -> ValueType.DATE;
      case BigDecimal _ -> ValueType.BIGDEC;
      case UUID _ -> ValueType.UUID;
      case Boolean _ -> ValueType.BOOLEAN;
      case Double _ -> ValueType.DOUBLE;
      case Float _ -> ValueType.FLOAT;
      case BigInteger _ -> ValueType.BIGINT;
      case Bytes _ -> ValueType.BYTES;
      case URI _ -> ValueType.URI;
      case Symbol _ -> ValueType.SYMBOL;
      case List<?> _ -> ValueType.TUPLE;
      default -> null;
    };
  }

  /**
   * Converts Java's other spellings to the classes of values. A set becomes a sorted one. Nothing
   * in the result can be changed, since a constant is shared and may end up in an answer.
   */
  static @Nullable Object normal(@Nullable Object written, int depth) {
    if (depth > ValueCodec.MAX_DEPTH) {
      throw new VarveException(
          ErrorCode.TOO_LARGE, "an argument is nested more than " + ValueCodec.MAX_DEPTH + " deep");
    }
    return switch (written) {
      case null -> null;
      case Integer _, Short _, Byte _ -> ((Number) written).longValue();
      // No stored value is a negative zero, which would sort below zero.
      case Double number -> number + 0.0;
      case Float number -> number + 0.0f;
      case Instant instant -> instant.truncatedTo(ChronoUnit.MICROS);
      case Date _, OffsetDateTime _, ZonedDateTime _ -> Coercion.to(ValueType.INSTANT, written);
      case LocalDate date -> Coercion.to(ValueType.DATE, date);
      case byte[] bytes -> Bytes.copyOf(bytes);
      case BigDecimal number -> Coercion.to(ValueType.BIGDEC, number);
      case Object[] items -> normal(Arrays.asList(items), depth);
      case Collection<?> items -> {
        Collection<@Nullable Object> copy =
            items instanceof Set ? new TreeSet<>(Ordering::compare) : new ArrayList<>();
        items.forEach(item -> copy.add(normal(item, depth + 1)));
        yield copy instanceof Set<@Nullable Object> set
            ? Collections.<@Nullable Object>unmodifiableSet(set)
            : Collections.<@Nullable Object>unmodifiableList((List<@Nullable Object>) copy);
      }
      case Map<?, ?> map -> {
        Map<@Nullable Object, @Nullable Object> copy = new TreeMap<>(Ordering::compare);
        map.forEach((key, value) -> copy.put(normal(key, depth + 1), normal(value, depth + 1)));
        yield Collections.<@Nullable Object, @Nullable Object>unmodifiableMap(copy);
      }
      default -> {
        if (typeOf(written) == null) {
          throw VarveException.invalid(
              "a " + written.getClass().getName() + " cannot be used in a query");
        }
        yield written;
      }
    };
  }
}

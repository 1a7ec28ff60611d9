package dev.varve.query.typing;

import dev.varve.model.Coercion;
import dev.varve.model.ValueType;
import dev.varve.query.value.Inputs;
import dev.varve.query.value.Nil;
import dev.varve.query.value.Numbers;
import dev.varve.query.value.Ordering;
import java.util.Collections;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The types of some inputs as they were written, for an input that meets nothing else. */
final class Kin {
  private static final Pattern WITH_COMMAS = Pattern.compile("-?\\d{1,3}(?:,\\d{3})++(?:\\.\\d+)?");
  private static final Pattern WITH_DECIMAL_COMMA = Pattern.compile("-?\\d++(?:\\.\\d{3})*+,\\d+");

  private final Set<ValueType> kinds = EnumSet.noneOf(ValueType.class);

  /** Whether there is a set, a map or nil. */
  private final Set<Class<?>> others = new HashSet<>();

  private final Set<String> texts = new HashSet<>();
  private final Map<ValueType, Boolean> spelledByAText = new EnumMap<>(ValueType.class);
  private final Map<Integer, Kin> slots = new HashMap<>();
  private final Map<Boolean, Set<ValueType>> numbers = new HashMap<>();
  private @Nullable Boolean misorders;

  /** Tells whether two inputs are equal, once a text is read in the other's type. */
  static boolean spells(@Nullable Object a, @Nullable Object b) {
    if (a instanceof List<?> x && b instanceof List<?> y) {
      return x.size() == y.size()
          && IntStream.range(0, x.size()).allMatch(i -> spells(x.get(i), y.get(i)));
    }
    if (b instanceof String && !(a instanceof String)) {
      return spells(b, a);
    }
    Object same = a instanceof String text && b != null ? read(text, Inputs.typeOf(b)) : a;
    return (same != null || a == null) && Ordering.byValue(same, b) == 0;
  }

  void add(Object value) {
    ValueType kind = Inputs.typeOf(value);
    if (kind == null) {
      others.add(classOf(value));
    } else {
      kinds.add(kind);
    }
    if (value instanceof String text) {
      texts.add(text);
    } else if (value instanceof List<?> tuple) {
      for (int i = 0; i < tuple.size(); i++) {
        slots.computeIfAbsent(i, unused -> new Kin()).add(Nil.wrap(tuple.get(i)));
      }
    }
  }

  /** Reads a text in the type of another of these values, if it can. */
  Object alike(Object value, boolean inArithmetic) {
    if (value instanceof List<?> tuple) {
      return eachSlot(tuple, (slot, one) -> slot.alike(one, inArithmetic));
    }
    for (ValueType kind : kinds) {
      if (kind != ValueType.STRING && value instanceof String text) {
        Object read = Numbers.WHOLE.contains(kind) ? number(text, inArithmetic) : read(text, kind);
        if (read != null) {
          return read;
        }
      }
    }
    return value;
  }

  /** Gives a number the one type of all these, which is a decimal unless they agree. */
  Object joinable(Object value, boolean inArithmetic) {
    if (value instanceof List<?> tuple) {
      return eachSlot(tuple, (slot, one) -> slot.joinable(one, inArithmetic));
    }
    if (!(value instanceof Number number)) {
      return value;
    }
    Set<ValueType> all = numbers(inArithmetic);
    return Numbers.exactly(all.size() == 1 ? all.iterator().next() : ValueType.BIGDEC, number);
  }

  /** Returns the types of the numbers, and of the texts that read as numbers. */
  Set<ValueType> numbers(boolean inArithmetic) {
    return numbers.computeIfAbsent(
        inArithmetic,
        unused ->
            Stream.concat(
                    kinds.stream(),
                    texts.stream()
                        .flatMap(text -> Stream.ofNullable(number(text, inArithmetic)))
                        .map(Inputs::typeOf))
                .filter(Numbers.TYPES::contains)
                .collect(Collectors.toSet()));
  }

  /** Tells whether a text such as "007" may be meant to match these as a text. */
  boolean mayHaveCode(String text) {
    return !texts.isEmpty() && text.matches("0[0-9]+");
  }

  /** Tells whether the texts that read as numbers would have another order as those. */
  boolean misordersNumbers() {
    if (misorders == null) {
      List<Number> read =
          texts.stream()
              .sorted(Ordering::compare)
              .flatMap(text -> Stream.ofNullable(number(ungrouped(text), true)))
              .toList();
      misorders =
          IntStream.range(1, read.size())
              .anyMatch(i -> Numbers.compare(read.get(i - 1), read.get(i)) >= 0);
    }
    return misorders;
  }

  /** Rewrites an amount such as 1,000.00 or 90,50, which is a number to whoever reads it. */
  private static String ungrouped(String text) {
    if (text.indexOf(',') < 0) {
      return text;
    }
    return WITH_COMMAS.matcher(text).matches()
        ? text.replace(",", "")
        : WITH_DECIMAL_COMMA.matcher(text).matches()
            ? text.replace(".", "").replace(',', '.')
            : text;
  }

  /** Reads a text as a decimal, unless it is written as a whole number and is in no arithmetic. */
  static @Nullable Number number(String text, boolean inArithmetic) {
    Number read = (Number) read(text, ValueType.BIGDEC);
    return read == null || inArithmetic || text.contains(".")
        ? read
        : Numbers.exactly(ValueType.LONG, read);
  }

  private Object eachSlot(List<?> tuple, BiFunction<Kin, Object, Object> reading) {
    return IntStream.range(0, tuple.size())
        .<@Nullable Object>mapToObj(i ->
            Nil.unwrap(reading.apply(slots.getOrDefault(i, new Kin()), Nil.wrap(tuple.get(i)))))
        .toList();
  }

  /** Tells whether a value that has been read could equal one of these, or there are none. */
  boolean meets(Object value) {
    ValueType kind = Inputs.typeOf(value);
    if (kind == null || (kinds.isEmpty() && others.isEmpty())) {
      return others.contains(classOf(value)) || (kinds.isEmpty() && others.isEmpty());
    }
    if (value instanceof List<?> tuple) {
      return kinds.contains(kind)
          && IntStream.range(0, Math.min(tuple.size(), slots.size()))
              .allMatch(i ->
                  tuple.get(i) == null
                      || slots.getOrDefault(i, this).meets(Nil.wrap(tuple.get(i))));
    }
    return kinds.contains(kind)
        || (value instanceof Number && !Collections.disjoint(kinds, Numbers.TYPES))
        || spelledByAText.computeIfAbsent(
            kind, unused -> texts.stream().anyMatch(text -> read(text, kind) != null));
  }

  private static @Nullable Object read(String text, @Nullable ValueType kind) {
    ValueType type = Numbers.TYPES.contains(kind) ? ValueType.BIGDEC : kind;
    return type == null ? null : Inputs.ifItFits(type, () -> Coercion.to(type, text));
  }

  private static Class<?> classOf(Object value) {
    return value instanceof Set ? Set.class : value instanceof Map ? Map.class : Nil.class;
  }
}

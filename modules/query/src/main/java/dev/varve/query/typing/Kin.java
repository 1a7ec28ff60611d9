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
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The types of some inputs as they were written, for an input that meets nothing else. */
final class Kin {
  private final Set<ValueType> kinds = EnumSet.noneOf(ValueType.class);

  /** Whether there is a set, a map or nil. */
  private final Set<Class<?>> others = new HashSet<>();

  private final Set<String> texts = new HashSet<>();
  private final Map<ValueType, Boolean> spelledByAText = new EnumMap<>(ValueType.class);
  private final Map<Integer, Kin> slots = new HashMap<>();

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

  /**
   * Returns one of these values as all are to be read. A text takes another's type if it can.
   *
   * @param matched whether they share a variable, so that their numbers need one type
   */
  Object alike(Object value, boolean matched) {
    List<ValueType> numbers = kinds.stream().filter(Numbers.TYPES::contains).toList();
    Object read = value;
    if (value instanceof String text) {
      read =
          kinds.stream()
              .filter(kind -> kind != ValueType.STRING)
              .flatMap(kind -> Stream.ofNullable(read(text, kind)))
              .findFirst()
              .orElse(text);
      read = read instanceof Number number ? Numbers.exactly(numbers.getFirst(), number) : read;
    } else if (value instanceof List<?> tuple) {
      return IntStream.range(0, tuple.size())
          .<@Nullable Object>mapToObj(i ->
              Nil.unwrap(slots.getOrDefault(i, new Kin()).alike(Nil.wrap(tuple.get(i)), matched)))
          .toList();
    }
    return matched && numbers.size() > 1 && read instanceof Number number
        ? Numbers.decimal(number)
        : read;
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

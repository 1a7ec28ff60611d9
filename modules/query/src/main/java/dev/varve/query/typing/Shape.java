package dev.varve.query.typing;

import dev.varve.model.Attribute;
import dev.varve.model.Coercion;
import dev.varve.model.ValueType;
import dev.varve.query.budget.Budget;
import dev.varve.query.value.Inputs;
import dev.varve.query.value.Nil;
import dev.varve.query.value.Type;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * All that some place in a query may hold, for the {@link LastPass}. It errs on the side of more.
 *
 * @param types those of its stored and computed values, but for tuples
 * @param given its inputs, but for collections
 * @param tuples the slots of its short lists, by their length
 * @param items the members of its other collections, and the keys of its maps
 * @param mapped the values of its maps
 */
record Shape(
    Set<ValueType> types,
    Set<Object> given,
    Map<Integer, List<Shape>> tuples,
    @Nullable Shape items,
    @Nullable Shape mapped,
    Set<Mark> marks) {
  enum Mark {
    ANYTHING,
    INPUT,
    /** Its items may be those of a list, and not only of a set or a map. */
    LIST,
    /** It has more inputs than are listed, but of no other type. */
    MORE_INPUTS,
    /** It may be the name of an entity that the query has read or built. */
    NAME,
    /** A conversion reads it in the type that it meets. */
    CONVERTED
  }

  static final Set<ValueType> NUMBERS =
      EnumSet.of(
          ValueType.LONG, ValueType.BIGINT, ValueType.BIGDEC, ValueType.DOUBLE, ValueType.FLOAT);
  static final Shape NOTHING = of(Set.of());
  static final Shape ANYTHING = NOTHING.with(Mark.ANYTHING);
  static final Shape NUMBER = of(NUMBERS);

  private static final int MOST_INPUTS = 32;
  private static final int MOST_SLOTS = 8;
  private static final int DEEPEST = 2;

  static Shape of(Set<ValueType> types) {
    return new Shape(
        types,
        Set.of(),
        Map.of(),
        null,
        null,
        types.contains(ValueType.KEYWORD) ? Set.of(Mark.NAME) : Set.of());
  }

  static Shape of(Attribute attribute) {
    if (attribute.type() != ValueType.TUPLE) {
      return of(Set.of(attribute.type()));
    }
    List<Shape> slots = attribute.tupleTypes().stream().map(type -> of(Set.of(type))).toList();
    return slots.size() == 1 ? listOf(slots.getFirst()) : tuple(slots);
  }

  static Shape listOf(Shape items) {
    return setOf(items).with(Mark.LIST);
  }

  private static Shape setOf(Shape items) {
    return new Shape(Set.of(), Set.of(), Map.of(), items.asPart(), null, Set.of());
  }

  static Shape tuple(List<Shape> slots) {
    return slots.size() > MOST_SLOTS
        ? listOf(slots.stream().reduce(NOTHING, Shape::or))
        : new Shape(
            Set.of(),
            Set.of(),
            Map.of(slots.size(), slots.stream().map(Shape::asPart).toList()),
            null,
            null,
            Set.of());
  }

  static Shape ofInput(@Nullable Object input, Budget budget) {
    budget.tick();
    return switch (Nil.unwrap(input)) {
      case null -> NOTHING;
      case Map<?, ?> map ->
          new Shape(
              Set.of(),
              Set.of(),
              Map.of(),
              ofInputs(map.keySet(), budget).asPart(),
              ofInputs(map.values(), budget).asPart(),
              Set.of(Mark.INPUT));
      case List<?> slots when slots.size() <= MOST_SLOTS ->
          tuple(slots.stream().map(slot -> ofInput(slot, budget)).toList()).with(Mark.INPUT);
      case Set<?> items -> setOf(ofInputs(items, budget)).with(Mark.INPUT);
      case Collection<?> items -> listOf(ofInputs(items, budget)).with(Mark.INPUT);
      case Object value ->
          new Shape(Set.of(), Set.of(value), Map.of(), null, null, Set.of(Mark.INPUT));
    };
  }

  static Shape ofInputs(Iterable<?> inputs, Budget budget) {
    Shape all = NOTHING;
    for (Object input : inputs) {
      all = all.or(ofInput(input, budget));
    }
    return all;
  }

  boolean is(Mark mark) {
    return marks.contains(mark);
  }

  boolean isNothing() {
    return types.isEmpty()
        && given.isEmpty()
        && tuples.isEmpty()
        && items == null
        && !is(Mark.ANYTHING);
  }

  boolean isNever(Set<ValueType> others) {
    return !isNothing()
        && !is(Mark.ANYTHING)
        && !is(Mark.INPUT)
        && !is(Mark.CONVERTED)
        && Collections.disjoint(types, others);
  }

  Shape with(Mark mark) {
    return new Shape(types, given, tuples, items, mapped, union(marks, Set.of(mark)));
  }

  Shape or(Shape other) {
    if (is(Mark.ANYTHING) || other.isNothing()) {
      return this;
    }
    if (other.is(Mark.ANYTHING) || isNothing()) {
      return other;
    }
    Set<Mark> bothMarks = union(marks, other.marks);
    Set<Object> inputs = given;
    for (Object input : other.given) {
      if (inputs.size() < MOST_INPUTS || inputs.contains(input) || !hasTypeOf(inputs, input)) {
        inputs = union(inputs, Set.of(input));
      } else {
        bothMarks = union(bothMarks, Set.of(Mark.MORE_INPUTS));
      }
    }
    Map<Integer, List<Shape>> lists = new TreeMap<>(tuples);
    other.tuples.forEach((length, slots) ->
        lists.merge(
            length,
            slots,
            (a, b) -> IntStream.range(0, length).mapToObj(i -> a.get(i).or(b.get(i))).toList()));
    return new Shape(
        union(types, other.types),
        inputs,
        lists,
        either(items, other.items),
        either(mapped, other.mapped),
        bothMarks);
  }

  /**
   * Returns what is at an index of its collections, which counts from the end if it is negative.
   */
  Shape at(int index) {
    Shape part = is(Mark.ANYTHING) ? ANYTHING : items == null ? NOTHING : items;
    for (List<Shape> slots : tuples.values()) {
      int place = index < 0 ? slots.size() + index : index;
      part = place >= 0 && place < slots.size() ? part.or(slots.get(place)) : part;
    }
    return taken(part);
  }

  Shape underKeys() {
    return mapped == null ? NOTHING : taken(mapped);
  }

  /** A map binds as a collection of pairs. */
  Shape each() {
    return mapped == null
        ? members()
        : members().or(tuple(List.of(members(), underKeys())).with(Mark.INPUT));
  }

  Shape members() {
    return IntStream.range(0, MOST_SLOTS).mapToObj(this::at).reduce(NOTHING, Shape::or);
  }

  /** Names it for a message, as in "a tuple of a string and a long". */
  String label() {
    List<String> labels = new ArrayList<>();
    given.stream().limit(1).map(Coercion::describe).forEach(labels::add);
    if (types.containsAll(NUMBERS)) {
      labels.add("a number");
    } else {
      types.stream().sorted().map(type -> new Type.Computed(type).label()).forEach(labels::add);
    }
    for (List<Shape> slots : tuples.values()) {
      labels.add(
          slots.stream().map(Shape::label).collect(Collectors.joining(", ", "the tuple [", "]")));
    }
    if (items != null) {
      labels.add("a collection with " + items.label());
    }
    return labels.isEmpty() ? "a value" : String.join(" or ", labels);
  }

  private static @Nullable Shape either(@Nullable Shape one, @Nullable Shape other) {
    return one == null ? other : other == null ? one : one.or(other);
  }

  private Shape taken(Shape part) {
    return is(Mark.CONVERTED) ? part.with(Mark.CONVERTED) : part;
  }

  private Shape asPart() {
    return depth() < DEEPEST ? this : ANYTHING;
  }

  private int depth() {
    int depth =
        Math.max(items == null ? 0 : 1 + items.depth(), mapped == null ? 0 : 1 + mapped.depth());
    for (List<Shape> slots : tuples.values()) {
      for (Shape slot : slots) {
        depth = Math.max(depth, 1 + slot.depth());
      }
    }
    return depth;
  }

  private static boolean hasTypeOf(Set<Object> inputs, Object input) {
    return inputs.stream().anyMatch(one -> Inputs.typeOf(one) == Inputs.typeOf(input));
  }

  private static <T> Set<T> union(Set<T> some, Set<T> others) {
    if (some.containsAll(others)) {
      return some;
    }
    Set<T> all = new LinkedHashSet<>(some);
    all.addAll(others);
    return all;
  }
}

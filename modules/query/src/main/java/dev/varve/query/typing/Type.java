package dev.varve.query.typing;

import dev.varve.model.Attribute;
import dev.varve.model.Symbol;
import dev.varve.model.ValueType;
import dev.varve.query.value.Numbers;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The values that a place in a query can hold. One with no shapes holds none, as in a dead branch.
 *
 * @param shapes each of which some row may have
 * @param from the inputs and calls that every value comes from, or none if some may be stored
 * @param tested the types that a test such as {@code string?} has left, or null if there is none
 */
record Type(Set<Shape> shapes, Set<Input> from, @Nullable Set<ValueType> tested) {
  /** One kind of value. */
  sealed interface Shape {}

  /**
   * A single value that is no entity, and whose type is fixed.
   *
   * @param ofAnyAttribute whether it is there only because the schema has such an attribute
   */
  record Plain(ValueType kind, boolean ofAnyAttribute) implements Shape {}

  /** An entity, whose names are those of the source. */
  record Ref(@Nullable Symbol source, Role role) implements Shape {}

  /** What the query shows about an entity, where that changes how an input names it. */
  enum Role {
    ANY,
    TRANSACTION,
    ATTRIBUTE
  }

  /** A number that a call makes, and that takes the type of the stored numbers that it matches. */
  record Computed(Input call, ValueType kind) implements Shape {}

  record Tuple(List<Type> slots) implements Shape {}

  /** A list of any length, or of a length that can be stored. */
  record Many(Type member, boolean stored) implements Shape {}

  /** An input, which will have the type of what it meets. */
  record Given(Input input) implements Shape {}

  enum Other implements Shape {
    /** Nothing is known yet, or the tuples are nested too deeply to follow. */
    UNKNOWN,
    /** A list, a set or a map, as a function may ask for. */
    COLLECTION
  }

  static final Type NONE = new Type(Set.of(), Set.of(), null);
  static final Type UNKNOWN = of(Other.UNKNOWN);
  static final Type COLLECTION = of(Other.COLLECTION);

  /** A recursion can nest tuples for ever, and a few calls can share one many times over. */
  private static final int MOST_NESTED_SHAPES = 256;

  static Type of(Shape shape) {
    return new Type(
        Set.of(shape),
        switch (shape) {
          case Given given -> Set.of(given.input());
          case Computed computed -> Set.of(computed.call());
          default -> Set.of();
        },
        null);
  }

  static Type of(ValueType kind) {
    return of(new Plain(kind, false));
  }

  static Type entity(@Nullable Symbol source, Role role) {
    return of(new Ref(source, role));
  }

  static Type tuple(List<Type> slots) {
    return of(
        new Tuple(
            slots.stream()
                .map(slot ->
                    slot.has(ValueType.TUPLE) && slot.size() > MOST_NESTED_SHAPES ? UNKNOWN : slot)
                .toList()));
  }

  static Type ofValues(Attribute attribute, Symbol source, boolean ofAnyAttribute) {
    Function<ValueType, Type> single =
        kind ->
            of(kind == ValueType.REF ? new Ref(source, Role.ANY) : new Plain(kind, ofAnyAttribute));
    if (attribute.type() != ValueType.TUPLE) {
      return single.apply(attribute.type());
    }
    List<Type> slots = attribute.tupleTypes().stream().map(single).toList();
    return of(slots.size() == 1 ? new Many(slots.getFirst(), true) : new Tuple(slots));
  }

  static Type union(Collection<Type> types) {
    Set<Shape> shapes = new LinkedHashSet<>();
    Set<Input> from = new LinkedHashSet<>();
    Set<@Nullable Set<ValueType>> tested = new HashSet<>();
    boolean mayBeStored = false;
    for (Type type : types) {
      shapes.addAll(type.shapes);
      from.addAll(type.from);
      tested.add(type.tested);
      mayBeStored |= type.from.isEmpty() && !type.isNone();
    }
    return shapes.contains(Other.UNKNOWN)
        ? UNKNOWN
        : new Type(
            shapes,
            mayBeStored ? Set.of() : from,
            tested.size() == 1 ? tested.iterator().next() : null);
  }

  Type or(Type other) {
    return union(List.of(this, other));
  }

  /** Returns the values that are of both types. */
  Type and(Type other, Use use) {
    if (isUnknown() || other.isUnknown()) {
      return isUnknown() ? other : this;
    }
    Set<Shape> both = new LinkedHashSet<>();
    for (Shape mine : shapes) {
      other.shapes.forEach(theirs -> both.addAll(common(mine, theirs, use)));
    }
    Set<Input> origins = new LinkedHashSet<>(from);
    origins.addAll(other.from);
    return new Type(
        both, origins, tested != null && !narrows(other.tested) ? tested : other.tested);
  }

  boolean meets(Type other, Use use) {
    return !and(other, use).isNone();
  }

  boolean isNone() {
    return shapes.isEmpty();
  }

  boolean isUnknown() {
    return shapes.contains(Other.UNKNOWN);
  }

  Type only(Predicate<Shape> test) {
    return new Type(
        shapes.stream().filter(test).collect(Collectors.toCollection(LinkedHashSet::new)),
        from,
        tested);
  }

  /** Leaves out the inputs. */
  Type known() {
    return only(shape -> !(shape instanceof Given));
  }

  <S extends Shape> List<S> all(Class<S> kind) {
    return shapes.stream().filter(kind::isInstance).map(kind::cast).toList();
  }

  boolean has(ValueType kind) {
    return shapes.stream().anyMatch(shape -> kindOf(shape) == kind);
  }

  /** Returns its types of numbers. */
  Set<ValueType> numbers() {
    Set<ValueType> kinds = EnumSet.noneOf(ValueType.class);
    shapes.stream().filter(Type::isNumber).forEach(shape -> kinds.add(kindOf(shape)));
    return kinds;
  }

  /** Tells whether some shape passes a test, here or inside a tuple. */
  boolean anywhere(Predicate<Shape> test) {
    return shapes.stream()
        .anyMatch(shape ->
            test.test(shape) || inside(shape).stream().anyMatch(part -> part.anywhere(test)));
  }

  /** Tells whether nothing that it meets later can change its values. */
  boolean isClosed() {
    return from.isEmpty()
        && shapes.stream()
            .allMatch(shape ->
                !(shape instanceof Given || shape instanceof Computed)
                    && inside(shape).stream().allMatch(Type::isClosed));
  }

  /** Returns the inputs that every value comes from, or none if some value is not given. */
  Set<Input> inputs() {
    return from.stream().anyMatch(Input::isCall) ? Set.of() : from;
  }

  /** Returns what is left after a test such as {@code string?}. */
  Type after(Set<ValueType> kinds) {
    return new Type(
        only(shape -> kindOf(shape) == null || kinds.contains(kindOf(shape))).shapes,
        from,
        narrows(tested) && !narrows(kinds) ? tested : kinds);
  }

  /** Leaves out a default that a test of types has kept away, or made one of the other values. */
  Type afterTests() {
    return narrows(tested) && !known().isNone() ? known() : this;
  }

  /** Tells whether some tests keep any type away. {@code some?} keeps only nil away. */
  static boolean narrows(@Nullable Set<ValueType> tested) {
    return tested != null && tested.size() < ValueType.values().length;
  }

  /** Returns the inputs among its shapes. */
  List<Input> given() {
    return all(Given.class).stream().map(Given::input).toList();
  }

  /** Returns the type of some parts of its collections. */
  Type part(Input.Part part) {
    return union(shapes.stream().map(shape -> part(shape, part)).toList());
  }

  static Type part(Shape shape, Input.Part part) {
    return switch (shape) {
      case Given given -> given.input().part(part);
      case Many many -> many.member();
      case Tuple(List<Type> slots) ->
          union(
              IntStream.range(0, slots.size())
                  .filter(i -> part.hasMember(slots, i))
                  .mapToObj(slots::get)
                  .toList());
      case Other unused -> UNKNOWN;
      default -> NONE;
    };
  }

  /** Names it for a message, as in "a long or an entity". */
  String label() {
    if (shapes.stream().anyMatch(shape -> shape instanceof Plain plain && plain.ofAnyAttribute())
        && shapes.size() > 3) {
      return "the value of any attribute";
    }
    return shapes.stream().map(Type::label).distinct().collect(Collectors.joining(" or "));
  }

  static String label(Shape shape) {
    String name =
        switch (shape) {
          case Ref ref ->
              ref.role() == Role.ANY ? "entity" : ref.role().name().toLowerCase(Locale.ROOT);
          case Plain plain -> plain.kind().label();
          case Computed unused -> "number";
          case Tuple(List<Type> slots) ->
              slots.stream().map(Type::label).collect(Collectors.joining(", ", "tuple of [", "]"));
          case Many many -> "list, each " + many.member().label();
          case Given unused -> "input";
          case Other other -> other == Other.UNKNOWN ? "value" : "collection";
        };
    return ("aeio".indexOf(name.charAt(0)) < 0 ? "a " : "an ") + name;
  }

  static @Nullable ValueType kindOf(Shape shape) {
    return switch (shape) {
      case Plain plain -> plain.kind();
      case Computed computed -> computed.kind();
      case Ref unused -> ValueType.REF;
      default -> shape instanceof Tuple || shape instanceof Many ? ValueType.TUPLE : null;
    };
  }

  static boolean isNumber(Shape shape) {
    return Numbers.TYPES.contains(kindOf(shape));
  }

  /** Returns the types of a tuple's slots, or of a list's members. */
  static List<Type> inside(Shape shape) {
    return shape instanceof Tuple(List<Type> slots)
        ? slots
        : shape instanceof Many many ? List.of(many.member()) : List.of();
  }

  private int size() {
    return shapes.stream()
        .mapToInt(shape -> 1 + inside(shape).stream().mapToInt(Type::size).sum())
        .sum();
  }

  private static List<Shape> common(Shape a, Shape b, Use use) {
    if (a instanceof Given || b instanceof Given) {
      // Two that may both still be converted have to hear of whatever the variable meets later.
      Shape other = a instanceof Given ? b : a;
      return other instanceof Given || other instanceof Computed ? List.of(a, b) : List.of(other);
    }
    if (a instanceof Ref x && b instanceof Ref y) {
      Role role = x.role() == Role.ANY ? y.role() : x.role();
      return List.of(new Ref(x.source(), role), new Ref(y.source(), role));
    }
    if (isNumber(a) && isNumber(b) && (a instanceof Computed || b instanceof Computed)) {
      return a instanceof Plain ? List.of(a) : b instanceof Plain ? List.of(b) : List.of(a, b);
    }
    if (a instanceof Plain x && b instanceof Plain y) {
      boolean byValue = use.orders() && isNumber(a) && isNumber(b);
      return x.kind() == y.kind() || byValue ? List.of(x.ofAnyAttribute() ? b : a) : List.of();
    }
    if (kindOf(a) != ValueType.TUPLE || kindOf(b) != ValueType.TUPLE) {
      return kindOf(a) == ValueType.TUPLE && b == Other.COLLECTION ? List.of(a) : List.of();
    }
    return a instanceof Many && b instanceof Tuple
        ? commonLists(b, a, use)
        : commonLists(a, b, use);
  }

  private static List<Shape> commonLists(Shape a, Shape b, Use use) {
    int length = inside(a).size();
    boolean sameLength =
        b instanceof Many many
            ? !many.stored() || a instanceof Many || canBeStored(length)
            : length == inside(b).size();
    if (!sameLength && !use.orders()) {
      return List.of();
    }
    List<Type> slots = new ArrayList<>();
    for (Type mine : inside(a)) {
      Type theirs = part(b, new Input.Index(slots.size()));
      Type both = theirs.isNone() ? mine : mine.and(theirs, use);
      if (!mine.isNone()
          && !theirs.isNone()
          && !mine.afterTests().meets(theirs.afterTests(), use)) {
        return List.of();
      }
      slots.add(both);
    }
    return List.of(
        a instanceof Many many ? new Many(slots.getFirst(), many.stored()) : new Tuple(slots));
  }

  static boolean canBeStored(int length) {
    return length >= 2 && length <= 8;
  }
}

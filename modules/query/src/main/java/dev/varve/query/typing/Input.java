package dev.varve.query.typing;

import dev.varve.model.Symbol;
import dev.varve.model.ValueType;
import dev.varve.model.VarveException;
import dev.varve.query.budget.Budget;
import dev.varve.query.value.Nil;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A place whose values can still be converted: an argument, a constant, a list of tuples, a part of
 * one of those, or a call that makes a number. It gathers what the query wants of them. One thread
 * fills it, and any may read it then.
 */
final class Input {
  private static final int DEEPEST = 8;

  /** Some of a collection's members, or of a map's keys, values or pairs. */
  sealed interface Part {
    default boolean hasMember(Collection<?> items, int i) {
      return this instanceof Index(int index)
          ? !(items instanceof List) || i == (index == Index.LAST ? items.size() - 1 : index)
          : this instanceof Every;
    }

    default boolean hasKeys() {
      return this == Every.KEY || this instanceof Index;
    }

    default boolean hasValue(@Nullable Object key) {
      return this == Every.VALUE || (this instanceof Field field && Kin.spells(field.key(), key));
    }
  }

  /** Each is every member of a list or a set. They differ for a map, whose members are pairs. */
  enum Every implements Part {
    MEMBER,
    KEY,
    VALUE
  }

  record Index(int index) implements Part {
    static final int LAST = Integer.MIN_VALUE;
  }

  record Field(Object key) implements Part {}

  /**
   * Where a query asks something of a value.
   *
   * @param optional whether a value that the query tests for need not fit there
   */
  record Place(String text, boolean optional) {
    VarveException refusal(String cause) {
      return VarveException.invalid(text + ": " + cause);
    }
  }

  /**
   * A type that the values meet.
   *
   * @param must false if one that does not fit is just passed over
   * @param inTuple whether they are in a slot there, and so may be nil
   * @param guard the types that a test such as {@code string?} lets through, or null
   */
  record Want(
      Type type,
      Use use,
      boolean must,
      boolean inTuple,
      Place place,
      @Nullable Set<ValueType> guard) {
    Want(Type type, Use use, boolean must, boolean inTuple, Place place) {
      this(type, use, must, inTuple, place, null);
    }

    /** Tells whether all that it meets is other inputs. */
    boolean isLink() {
      return type.known().isNone();
    }
  }

  /** A test that each value has to pass, by not throwing. */
  record Check(Consumer<Object> test, Place place, @Nullable Set<ValueType> guard) {}

  /** The index of the attribute that stands beside a value in a tuple. */
  record Beside(int index, Symbol source) {}

  /** The value, if it is a constant as a whole. */
  final @Nullable Object constant;

  final Map<Part, Input> parts = new LinkedHashMap<>();
  final List<Want> wants = new ArrayList<>();
  final List<Check> checks = new ArrayList<>();

  /** The constants that the query tests it for, and the other such tests. */
  final Set<Input> switches = new LinkedHashSet<>();

  final List<Predicate<Object>> tests = new ArrayList<>();
  final Set<ValueType> testedTypes = EnumSet.noneOf(ValueType.class);

  /** The inputs that {@code min} or {@code max} may give in its place. */
  final Set<Input> rivals = new LinkedHashSet<>();

  /** Once it is {@link #settle settled}, the inputs that it meets, and those that they meet. */
  final Set<Input> linked = new LinkedHashSet<>();

  final Set<Input> related = new LinkedHashSet<>();

  /** Those of the related inputs that share a variable with it, and so need the very same type. */
  final Set<Input> matched = new LinkedHashSet<>();

  /** Once it is settled, its own wants and those of its related inputs, but for links. */
  final List<Want> types = new ArrayList<>();

  /** Whether it is a constant that some input is tested for. */
  boolean isSwitch;

  /** Whether it is the default of a function. */
  boolean isStandIn;

  /** Whether the query asks for parts that are too deep, as a recursion may without end. */
  boolean isCutOff;

  boolean inArithmetic;

  /** The results of the arithmetic that takes it. */
  final Set<Input> operandOf = new HashSet<>(0);

  /** Whether it is the result of a division that may be one of whole numbers. */
  boolean isWholeQuotient;

  @Nullable Beside beside;

  /** What a total asks of all its rows, once they are converted. */
  @Nullable Consumer<List<Object>> checkRows;

  /** A place that puts its values in order, if there is one. */
  @Nullable Place ordered;

  private final @Nullable Function<Arguments, List<Object>> values;
  private final @Nullable Input whole;
  private final @Nullable Part part;
  private final int depth;

  private Input(
      @Nullable Object constant,
      @Nullable Input whole,
      @Nullable Part part,
      @Nullable Function<Arguments, List<Object>> values) {
    this.constant = constant;
    this.whole = whole;
    this.part = part;
    this.values = values;
    this.depth = whole == null ? 0 : whole.depth + 1;
  }

  static Input constant(Object value) {
    return new Input(value, null, null, unused -> List.of(value));
  }

  /** Takes the way to find its rows, each of which is a list. */
  static Input table(Function<Arguments, List<Object>> rows) {
    return new Input(null, null, null, rows);
  }

  static Input call() {
    return new Input(null, null, null, null);
  }

  boolean isCall() {
    return values == null;
  }

  boolean isConstant() {
    return whole == null ? constant != null : whole.isConstant();
  }

  boolean isDividedAsWhole() {
    Set<Input> seen = new HashSet<>(operandOf);
    Deque<Input> left = new ArrayDeque<>(operandOf);
    while (!left.isEmpty() && !left.getFirst().isWholeQuotient) {
      left.removeFirst().operandOf.stream().filter(seen::add).forEach(left::add);
    }
    return !left.isEmpty();
  }

  /** Tells whether it meets at most one type and nothing else, as nearly every input does. */
  boolean isPlain() {
    return ((types.isEmpty() && ordered == null)
            || (types.size() == 1
                && types.getFirst().must()
                && types.getFirst().guard() == null
                && types.getFirst().use() != Use.CHECKED
                && parts.isEmpty()
                && !inArithmetic))
        && linked.isEmpty()
        && switches.isEmpty()
        && tests.isEmpty()
        && testedTypes.isEmpty()
        && checks.isEmpty()
        && !isSwitch
        && !isCutOff
        && beside == null;
  }

  Type type() {
    return Type.of(new Type.Given(this));
  }

  Type part(Part part) {
    isCutOff |= depth == DEEPEST;
    return isCutOff ? Type.NONE : child(part).type();
  }

  /** Returns every value that it has in one run, as it was written. */
  List<Object> valuesIn(Arguments run) {
    return Objects.requireNonNull(values).apply(run);
  }

  /** Tells whether a value is one of those of a constant, or of a part of one. */
  boolean spells(Object value) {
    return constants().stream().anyMatch(one -> Kin.spells(Nil.unwrap(value), Nil.unwrap(one)));
  }

  private List<Object> constants() {
    return whole == null
        ? List.of(Objects.requireNonNull(constant))
        : partsOf(whole.constants(), Objects.requireNonNull(part));
  }

  /** Returns this and all its parts, at any depth. */
  Stream<Input> withParts() {
    return Stream.concat(Stream.of(this), parts.values().stream().flatMap(Input::withParts));
  }

  /** Notes a value's attribute, if the two are slots of one tuple. */
  static void pair(Type names, Type values, Symbol source) {
    for (Input name : names.inputs().size() == 1 ? names.inputs() : Set.<Input>of()) {
      for (Input value : values.inputs()) {
        if (name.part instanceof Index(int index)
            && index >= 0
            && value.part instanceof Index
            && Objects.equals(name.whole, value.whole)) {
          value.beside = new Beside(index, source);
        }
      }
    }
  }

  /** Ends the typing of all of a query's inputs. Those that meet each other share their wants. */
  static void settle(List<Input> roots, Budget budget) {
    // The parts of two collections that meet each other meet too, and linking them makes more.
    for (int depth = 0; depth < DEEPEST; depth++) {
      int level = depth;
      List<Input> inputs =
          roots.stream().flatMap(Input::withParts).filter(one -> one.depth == level).toList();
      inputs.forEach(one -> one.linkParts(budget));
    }
    roots.stream().flatMap(Input::withParts).forEach(one -> one.inherit(budget));
  }

  private Input child(Part part) {
    return parts.computeIfAbsent(
        part, unused -> new Input(null, this, part, run -> partsOf(run.values(this), part)));
  }

  private void linkParts(Budget budget) {
    for (Want want : wants.stream().filter(Want::isLink).toList()) {
      for (Input other : want.type().given()) {
        for (Part each : other.depth < DEEPEST ? List.copyOf(parts.keySet()) : List.<Part>of()) {
          budget.tick();
          other.child(each).wants.add(new Want(part(each), want.use(), false, true, want.place()));
          child(each).wants.add(new Want(other.part(each), want.use(), false, true, want.place()));
        }
      }
    }
  }

  private void inherit(Budget budget) {
    related.add(this);
    // Each entry is the way in which this one meets an input, by way of those between.
    Deque<Map.Entry<Input, Want>> left = new ArrayDeque<>();
    left.add(Map.entry(this, new Want(type(), Use.MATCHED, true, false, new Place("", false))));
    while (!left.isEmpty()) {
      Input input = left.getFirst().getKey();
      Want way = left.removeFirst().getValue();
      if (way.use().isExact()) {
        matched.add(input);
        inArithmetic |= input.inArithmetic;
      }
      for (Want want : input.wants) {
        budget.tick();
        Use use = want.use().isExact() && !way.use().isExact() ? Use.EQUATED : want.use();
        Want own =
            new Want(
                want.type(),
                use,
                want.must() && way.must(),
                want.inTuple(),
                want.place(),
                want.guard() != null ? want.guard() : way.guard());
        if (!want.isLink()) {
          types.add(own);
          continue;
        }
        for (Input other : want.type().given()) {
          if (input.equals(this)) {
            linked.add(other);
          }
          boolean isNew = related.add(other);
          if ((own.use().isExact() && matched.add(other)) || isNew) {
            left.add(Map.entry(other, own));
          }
        }
      }
    }
    types.sort(Comparator.comparing(Want::use));
  }

  private static List<Object> partsOf(List<Object> wholes, Part part) {
    List<Object> found = new ArrayList<>();
    for (Object whole : wholes) {
      if (whole instanceof Map<?, ?> map) {
        map.forEach((key, value) -> {
          if (part == Every.MEMBER) {
            found.add(Arrays.asList(key, value));
          } else if (part.hasKeys() || part.hasValue(key)) {
            found.add(Nil.wrap(part.hasKeys() ? key : value));
          }
        });
      } else if (whole instanceof Collection<?> items) {
        int i = 0;
        for (Object item : items) {
          if (part.hasMember(items, i++)) {
            found.add(Nil.wrap(item));
          }
        }
      }
    }
    return found;
  }
}

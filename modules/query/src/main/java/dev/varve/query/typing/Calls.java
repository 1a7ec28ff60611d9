package dev.varve.query.typing;

import dev.varve.model.Attribute;
import dev.varve.model.Symbol;
import dev.varve.model.ValueType;
import dev.varve.model.VarveException;
import dev.varve.query.ast.Binding;
import dev.varve.query.ast.Builtin;
import dev.varve.query.ast.Clause;
import dev.varve.query.ast.Source;
import dev.varve.query.builtin.Adapted;
import dev.varve.query.builtin.Builtins;
import dev.varve.query.builtin.FullText;
import dev.varve.query.value.Inputs;
import dev.varve.query.value.Nil;
import dev.varve.query.value.Numbers;
import dev.varve.query.value.Texts;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Types one call, given the types of its arguments. */
final class Calls {
  private static final Set<String> ORDERS =
      Set.of("==", "<", "<=", ">", ">=", "compare", "min", "max");
  private static final Set<String> CASTS = Set.of("long", "double", "bigdec");
  private static final List<ValueType> WIDENING =
      List.of(ValueType.LONG, ValueType.BIGINT, ValueType.BIGDEC, ValueType.DOUBLE);

  private final Assumptions assumptions;
  private final Clause.Call call;
  private final String name;
  private final List<Type> args;
  private final Input result;
  private final @Nullable Symbol source;
  private final Signature signature;

  /** Takes the place that stands for the numbers that this call makes. */
  Calls(Assumptions assumptions, Clause.Call call, List<Type> args, Input result) {
    this.assumptions = assumptions;
    this.call = call;
    this.name = call.function().name();
    this.args = args;
    this.result = result;
    this.source = assumptions.context().sourceOf(call);
    this.signature = Signature.of(call, source);
  }

  Type result() {
    return switch (name) {
      case "ground" -> args.getFirst();
      case "tuple" -> Type.tuple(args);
      case "first", "second" -> args.getFirst().part(new Input.Index(name.equals("first") ? 0 : 1));
      case "last" -> args.getFirst().part(new Input.Index(Input.Index.LAST));
      case "nth", "get" ->
          args.getFirst().part(picked()).or(args.size() == 3 ? args.getLast() : Type.NONE);
      case "min", "max" ->
          Type.union(args)
              .only(shape -> args.stream().allMatch(arg -> Type.of(shape).meets(arg, Use.ORDERED)));
      case "get-else" -> {
        Type stored = stored(2);
        Type otherwise = args.getLast();
        yield stored.or(
            otherwise.only(shape ->
                !(shape instanceof Type.Given(Input input) && assumptions.fits(input, stored))));
      }
      case "get-some" ->
          Type.tuple(
              List.of(
                  Type.entity(source, Type.Role.ATTRIBUTE),
                  Type.union(IntStream.range(2, args.size()).mapToObj(this::stored).toList())));
      case "re-find", "re-matches" -> {
        Type text = Type.of(ValueType.STRING);
        int groups = constant(0) instanceof String pattern ? Texts.groups(pattern) : -1;
        yield groups < 0
            ? Objects.requireNonNull(signature.result())
            : groups == 0 ? text : Type.tuple(Collections.nCopies(groups + 1, text));
      }
      case "range" -> Type.of(new Type.Many(computed(), false));
      default ->
          signature.result() == null || !signature.result().numbers().isEmpty()
              ? computed()
              : signature.result();
    };
  }

  /**
   * Refuses arguments that the function can never take, and tells the inputs what they meet.
   *
   * @param isWritten tells the arguments that are constants in the call itself
   */
  void check(boolean optional, IntPredicate isWritten) {
    Input.Place place = new Input.Place(call.text(), optional);
    // A test whose result is bound can choose a branch later.
    Input.Place test = new Input.Place(call.text(), optional || call.binding() != null);
    Set<ValueType> kinds = Builtins.typesTested(call.function());
    boolean choosesBranch = test.optional() && isTest();
    Set<Input> pure = choosesBranch ? args.getFirst().inputs() : Set.of();
    if (choosesBranch) {
      for (Input input : pure.isEmpty() ? args.getFirst().given() : pure) {
        input.testedTypes.addAll(kinds == null ? Set.of() : kinds);
        input.tests.addAll(Stream.ofNullable(testsFor()).toList());
      }
    }
    if (pure.isEmpty()) {
      for (int i = 0; i < args.size(); i++) {
        take(args.get(i), signature.at(i), call.binding() != null, place);
      }
    }
    if (name.equals("=") || name.equals("!=")) {
      for (int i = 1; i < args.size(); i++) {
        equate(args.get(i - 1), isWritten.test(i - 1), args.get(i), isWritten.test(i), test);
      }
    } else if (name.equals("contains?")) {
      for (Type members : members(args.getFirst())) {
        equate(members, isWritten.test(0), args.getLast(), isWritten.test(1), test);
      }
    } else if (ORDERS.contains(name)) {
      IntStream.range(1, args.size())
          .forEach(i -> Meetings.meet(args.get(i - 1), args.get(i), Use.ORDERED, place));
      args.stream()
          .filter(arg -> !name.equals("==") || arg.known().isNone())
          .forEach(arg -> Meetings.order(arg, call.text()));
    }
    checkSpecial(place);
    if (signature.result() == null) {
      result.isWholeQuotient |=
          name.equals("/") && !Collections.disjoint(result().numbers(), Numbers.WHOLE);
      for (Type arg : args) {
        arg.given().forEach(input -> input.operandOf.add(result));
        arg.all(Type.Computed.class).forEach(number -> number.call().operandOf.add(result));
      }
    }
    if (name.equals("min") || name.equals("max")) {
      // Division would drop the fraction of 500.00 if it became a long.
      Meetings.offerDefaults(
          result().only(shape -> !Numbers.WHOLE.contains(Type.kindOf(shape))), place);
      result().given().forEach(input -> input.rivals.addAll(result().given()));
    } else if (name.equals("get-else") || (name.equals("get") && args.size() == 3)) {
      Meetings.offerDefaults(result().or(args.getLast()), place);
      args.getLast().given().forEach(input -> input.isStandIn = true);
    }
    if (call.binding() != null) {
      checkBinding(call.binding(), result(), isWritten.test(0) && name.equals("ground"), place);
    }
  }

  /**
   * Holds a type against a parameter.
   *
   * @param strict whether a default has to fit too, since passing over it would lose its row
   */
  static void take(Type arg, Signature.Parameter parameter, boolean strict, Input.Place place) {
    if (arg.isNone() || arg.isUnknown() || parameter.takes().isUnknown()) {
      return;
    }
    Type sure = Meetings.mayName(arg.known(), parameter.takes()) ? arg.known() : arg.afterTests();
    if (!sure.meets(parameter.takes(), Use.OPERAND)) {
      throw place.refusal(
          "it takes "
              + label(parameter.takes())
              + ", not "
              + sure.label()
              + remedy(sure, parameter.takes()));
    }
    Meetings.offerSource(arg, parameter.reads(), place);
    if (parameter.equals(Signature.Parameter.NUMBER)) {
      arg.from().forEach(input -> input.inArithmetic = true);
      arg.given().forEach(input -> input.inArithmetic = true);
      arg.all(Type.Computed.class).forEach(number -> number.call().inArithmetic = true);
    }
    boolean must =
        (strict && parameter.use() != Use.CHECKED)
            || !arg.known().meets(parameter.takes(), Use.OPERAND);
    Input.Want want =
        new Input.Want(parameter.reads(), parameter.use(), must, false, place, arg.tested());
    arg.given().forEach(input -> input.wants.add(want));
  }

  /** Returns the function as it runs: it passes over other types, and converts its numbers. */
  Builtin function(boolean optional, IntPredicate isWritten) {
    Builtin.Implementation function = call.function().implementation();
    if (name.equals("entid") && args.getLast().known().isNone()) {
      function =
          Adapted.byLaterNames(function, optional ? testedFor(args.getLast()) : unused -> false);
    }
    for (int i = 0; i < args.size(); i++) {
      Signature.Parameter parameter =
          name.equals("get") && i == 1 && !isOfMaps() ? Signature.Parameter.WHOLE : signature.at(i);
      boolean isSure =
          parameter.takes().isUnknown()
              || isWritten.test(i)
              || args.get(i).shapes().stream()
                  .allMatch(shape ->
                      Type.kindOf(shape) != null
                          && Type.of(shape).meets(parameter.takes(), Use.OPERAND));
      if (!isSure && !isTest()) {
        function = Adapted.passingOver(function, i, parameter.test());
      }
      if (optional && !isWritten.test(i) && !args.get(i).inputs().isEmpty()) {
        function = Adapted.excusing(function, i, testedFor(args.get(i)));
      }
    }
    // A pattern that is no constant may lack its groups, which stays a failure.
    if (call.binding() != null
        && !(call.binding() instanceof Binding.Scalar)
        && !name.startsWith("re-")) {
      function = Adapted.spreading(function);
    }
    ValueType type =
        result.wants.isEmpty()
            ? null
            : Meetings.numberType(result, computed().numbers(), CASTS.contains(name));
    return call.function().with(type == null ? function : Adapted.making(function, type));
  }

  /** Tells the values of an argument that need not fit, since another branch is for them. */
  private static Predicate<Object> testedFor(Type arg) {
    Set<Input> inputs = arg.inputs();
    boolean isNarrowed = Type.narrows(arg.tested());
    return value ->
        inputs.stream()
            .anyMatch(input ->
                input.tests.stream().anyMatch(test -> test.test(value))
                    || (!isNarrowed && input.testedTypes.contains(Inputs.typeOf(value)))
                    || input.switches.stream().anyMatch(one -> one.spells(value)));
  }

  private boolean isTest() {
    return Builtins.typesTested(call.function()) != null || testsFor() != null;
  }

  /** Returns the few values that a test tells from the others, or null if it is no such test. */
  private @Nullable Predicate<Object> testsFor() {
    return switch (name) {
      case "clojure.string/blank?" ->
          value -> value instanceof Nil || (value instanceof String text && text.isBlank());
      case "empty?" -> Builtins::isEmpty;
      case "nil?", "some?" -> Nil.class::isInstance;
      case "not", "true?", "false?", "boolean" ->
          value -> value instanceof Boolean || value instanceof Nil;
      default -> null;
    };
  }

  private static void equate(
      Type a, boolean aIsWritten, Type b, boolean bIsWritten, Input.Place place) {
    Meetings.meet(a, b, Use.EQUATED, place);
    if (aIsWritten == bIsWritten) {
      return;
    }
    Type constant = aIsWritten ? a : b;
    Type tested = aIsWritten ? b : a;
    if (!tested.known().isNone()) {
      tested
          .given()
          .forEach(input -> constant.inputs().forEach(one -> input.tests.add(one::spells)));
    }
    if (place.optional()) {
      Meetings.testFor(constant, tested, place);
    }
  }

  /** Each slot of a list that the query builds has to meet what is sought in it. */
  private static List<Type> members(Type collection) {
    boolean isBuilt =
        collection.shapes().size() == 1
            && collection.anywhere(Type.Given.class::isInstance)
            && collection.has(ValueType.TUPLE);
    return isBuilt
        ? Type.inside(collection.shapes().iterator().next())
        : List.of(collection.part(Input.Every.KEY));
  }

  private void checkSpecial(Input.Place place) {
    Type first = args.isEmpty() ? Type.NONE : args.getFirst();
    Set<ValueType> tested = Builtins.typesTested(call.function());
    if (tested != null && !first.isNone() && first.after(tested).isNone()) {
      if (tested.contains(ValueType.LONG)
          && first.shapes().stream().allMatch(Type.Ref.class::isInstance)) {
        throw place.refusal("an entity is no number: test for one with entity?");
      }
      if (call.binding() == null && !first.inputs().isEmpty()) {
        throw place.refusal(Meetings.NEVER_PASSES);
      }
    }
    switch (name) {
      case "true?", "false?" ->
          Meetings.offer(first, Input.constant(true).type(), Use.EQUATED, false, place);
      case "nth" -> {
        if (result().isNone()
            && first.anywhere(Type.Tuple.class::isInstance)
            && constant(1) != null) {
          throw place.refusal(first.label() + " has no slot " + constant(1));
        }
      }
      case "get" -> {
        checkInputs(
            first,
            place,
            value ->
                require(
                    !(value instanceof Set),
                    value,
                    " has no order: ask for a member with contains?"));
        if (isOfMaps()) {
          Meetings.meet(first.part(Input.Every.KEY), args.get(1), Use.EQUATED, place);
        } else {
          take(args.get(1), Signature.Parameter.WHOLE, true, place);
        }
      }
      case "get-else", "get-some" -> {
        for (Type attribute : args.subList(2, name.equals("get-else") ? 3 : args.size())) {
          assumptions.attributes(call.read(), attribute).stream()
              .filter(Attribute::many)
              .findFirst()
              .ifPresent(many -> {
                throw place.refusal(many.ident() + " is many-valued");
              });
        }
        Input.pair(args.get(2), args.getLast(), call.read());
        checkInputs(
            args.getLast(),
            place,
            value -> require(!(value instanceof Nil), value, " cannot be the default"));
      }
      case "entid" ->
          args.getLast().all(Type.Tuple.class).forEach(ref -> checkLookupRef(ref.slots(), place));
      case FullText.NAME -> {
        if (!(assumptions.context().source(call.source()) instanceof Source.Facts)) {
          throw place.refusal("fulltext searches a database, not a list of tuples");
        }
        checkInputs(args.getLast(), place, value -> FullText.search(Nil.unwrap(value)));
      }
      default -> {}
    }
  }

  private void checkLookupRef(List<Type> slots, Input.Place place) {
    if (slots.size() != 2 || slots.getFirst().inputs().isEmpty()) {
      return;
    }
    Meetings.offer(
        slots.getFirst(), Type.entity(source, Type.Role.ATTRIBUTE), Use.CHECKED, false, place);
    for (Attribute attribute : assumptions.attributes(call.read(), slots.getFirst())) {
      if (!attribute.isUnique()) {
        throw place.refusal(
            "a lookup ref needs a unique attribute, and " + attribute.ident() + " is not unique");
      }
    }
    Type values = assumptions.valuesOf(call.read(), slots.getFirst());
    if (!values.anywhere(Type.Ref.class::isInstance)) {
      Meetings.meet(slots.getLast(), values, Use.CHECKED, place);
    }
  }

  private static void checkBinding(Binding binding, Type type, boolean exactly, Input.Place place) {
    if (binding instanceof Binding.Scalar || type.isNone() || type.isUnknown()) {
      return;
    }
    take(type, Signature.Parameter.COLLECTION, true, place);
    if (binding instanceof Binding.Each(Binding each)) {
      Meetings.offerDefaults(type.part(Input.Every.MEMBER), place);
      checkBinding(each, type.part(Input.Every.MEMBER), exactly, place);
    } else if (binding instanceof Binding.Tuple tuple) {
      List<Binding> parts = tuple.parts();
      checkInputs(type, place, value -> tuple.slots(value, exactly));
      if (type.part(new Input.Index(parts.size() - 1)).isNone()
          && !type.anywhere(shape -> Type.inside(shape).contains(Type.NONE))) {
        throw place.refusal(type.label() + " is too short for a tuple of " + parts.size());
      }
      for (int i = 0; i < parts.size(); i++) {
        checkBinding(parts.get(i), type.part(new Input.Index(i)), exactly, place);
      }
    }
  }

  private static void checkInputs(Type type, Input.Place place, Consumer<Object> test) {
    type.given().forEach(input -> input.checks.add(new Input.Check(test, place, type.tested())));
  }

  private static void require(boolean holds, Object value, String otherwise) {
    if (!holds) {
      throw VarveException.invalid(Conversion.describe(value) + otherwise);
    }
  }

  private Type stored(int attributeAt) {
    return assumptions.valuesOf(call.read(), args.get(attributeAt));
  }

  /** Only an input can be a map. */
  private boolean isOfMaps() {
    return args.getFirst().given().stream().anyMatch(assumptions::hasMaps);
  }

  /**
   * Returns the part that {@code nth} or {@code get} picks, which is any unless a constant says.
   */
  private Input.Part picked() {
    Object key = constant(1);
    if (key != null && isOfMaps()) {
      return new Input.Field(key);
    }
    return key instanceof Long index && index >= 0
        ? new Input.Index(Math.clamp(index, 0, Integer.MAX_VALUE))
        : Input.Every.VALUE;
  }

  private @Nullable Object constant(int place) {
    Set<Input> inputs = args.get(place).inputs();
    return inputs.size() == 1 ? inputs.iterator().next().constant : null;
  }

  private Type computed() {
    Set<ValueType> kinds =
        signature.result() != null ? signature.result().numbers() : EnumSet.of(ValueType.LONG);
    for (Type arg : signature.result() != null ? List.<Type>of() : args) {
      Set<ValueType> own = arg.numbers();
      arg.given().forEach(input -> own.addAll(assumptions.numbers(input)));
      Set<ValueType> wider = EnumSet.noneOf(ValueType.class);
      for (ValueType before : kinds) {
        own.forEach(kind -> wider.add(WIDENING.get(Math.max(rank(before), rank(kind)))));
      }
      kinds = wider.isEmpty() ? kinds : wider;
    }
    return Type.union(
        kinds.stream().map(kind -> Type.of(new Type.Computed(result, kind))).toList());
  }

  private static int rank(ValueType kind) {
    return WIDENING.indexOf(kind == ValueType.FLOAT ? ValueType.DOUBLE : kind);
  }

  static String label(Type taken) {
    return taken.label().replaceAll("a (bigdec|long)", "a number");
  }

  static String remedy(Type arg, Type taken) {
    if (arg.has(ValueType.REF) && !taken.numbers().isEmpty()) {
      return ": take a transaction's number, or another entity's id, with tx->t";
    }
    if (arg.has(ValueType.REF)) {
      return taken.has(ValueType.KEYWORD) ? ": take its ident with ident" : "";
    }
    if (taken.has(ValueType.DATE) && arg.has(ValueType.INSTANT)) {
      return ": an instant needs a time zone after it, such as \"UTC\"";
    }
    return taken.has(ValueType.INSTANT) && arg.has(ValueType.DATE)
        ? ": a date has no time zone, so leave the zone out"
        : Meetings.remedy(arg, taken);
  }
}

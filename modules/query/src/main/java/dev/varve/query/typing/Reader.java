package dev.varve.query.typing;

import dev.varve.model.Attribute;
import dev.varve.model.Coercion;
import dev.varve.model.ErrorCode;
import dev.varve.model.Keyword;
import dev.varve.model.ValueType;
import dev.varve.model.VarveException;
import dev.varve.query.ast.Syntax;
import dev.varve.query.value.Entity;
import dev.varve.query.value.Inputs;
import dev.varve.query.value.Nil;
import dev.varve.query.value.Numbers;
import dev.varve.query.value.Ordering;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Converts an input once, to the one type that all its wants accept, or refuses it. For one run.
 */
final class Reader {
  /** Whether some branch tests for one very value, and whether one tests for its type. */
  private record Excuse(Object value, boolean byValue, boolean byType) {
    boolean holdsAt(Input.Place place, @Nullable Set<ValueType> guard) {
      if (Type.narrows(guard)) {
        return !Objects.requireNonNull(guard).contains(Inputs.typeOf(value))
            || (byValue && place.optional());
      }
      return (guard != null && value instanceof Nil) || (isAny() && place.optional());
    }

    boolean isAny() {
      return byValue || byType;
    }
  }

  private final Arguments run;
  private final IdentityHashMap<Set<Input>, Kin> kin = new IdentityHashMap<>(0);
  private final IdentityHashMap<Set<Input>, Kin> kinWithSwitches = new IdentityHashMap<>(0);

  Reader(Arguments run) {
    this.run = run;
  }

  /** Converts one value of an argument, a constant or a list of tuples, with all its parts. */
  Object read(Input input, Object value) {
    return read(List.of(input), value, null, false);
  }

  /**
   * Reads a value that lies in several places at once, such as the first member and every member.
   *
   * @param tuple the one that it is a slot of, if any
   * @param inSwitch whether it is a part of a value that the query tests for
   */
  private Object read(
      List<Input> places, Object written, @Nullable List<?> tuple, boolean inSwitch) {
    if (places.isEmpty()) {
      return written;
    }
    run.budget().tick();
    Input input = places.getFirst();
    if (places.size() == 1 && !inSwitch && input.isPlain()) {
      return input.types.isEmpty() ? partsOf(places, written, inSwitch) : plainly(input, written);
    }
    List<Input.Want> wants = wants(places, tuple);
    Object tested = testedFor(places, written);
    Object value = written;
    if (tested instanceof Keyword keyword) {
      // The test has to hold for "all" and :all alike, even if the other branch reads texts.
      value = wants.stream().anyMatch(Reader::takesOnlyTexts) ? keyword.text() : keyword;
    } else if (tested instanceof Number && written instanceof String text) {
      value = Objects.requireNonNull(Kin.number(text, input.inArithmetic));
    } else if (tested != null && !(tested instanceof Number)) {
      value = tested;
    }
    boolean byValue = inSwitch || tested != null;
    boolean byType = false;
    for (Input place : places) {
      byValue |= place.tests.stream().anyMatch(test -> test.test(written));
      byType |= place.testedTypes.contains(Inputs.typeOf(written));
    }
    Excuse excuse = new Excuse(value, byValue, byType);
    places.forEach(place -> check(place, excuse));
    Object typed = converted(places, wants, excuse);
    Object whole = partsOf(places, typed, excuse.isAny());
    for (Input.Want want : wants) {
      if (want.use().isExact()
          && must(input, want, excuse)
          && !Ordering.same(whole, typed)
          && !accepts(input, want, whole)) {
        throw twoTypes(wants, want, value);
      }
    }
    return whole;
  }

  private Object plainly(Input input, Object value) {
    Input.Want want = input.types.getFirst();
    try {
      return reading(input, want, value, true);
    } catch (VarveException e) {
      throw placed(want, e);
    }
  }

  private List<Input.Want> wants(List<Input> places, @Nullable List<?> tuple) {
    Input first = places.getFirst();
    if (places.size() == 1 && first.beside == null) {
      return first.types;
    }
    List<Input.Want> wants = new ArrayList<>();
    places.forEach(place -> wants.addAll(place.types));
    for (Input place : places) {
      Input.Beside beside = place.beside;
      Attribute attribute =
          beside == null || tuple == null || beside.index() >= tuple.size()
              ? null
              : run.naming().attribute(beside.source(), Nil.wrap(tuple.get(beside.index())));
      if (beside != null && attribute != null) {
        Type own = Type.ofValues(attribute, beside.source(), false);
        wants.replaceAll(want ->
            want.type().meets(own, Use.MATCHED)
                ? new Input.Want(
                    own, want.use(), want.must(), want.inTuple(), want.place(), want.guard())
                : want);
      }
    }
    wants.sort(Comparator.comparing(Input.Want::use));
    return wants;
  }

  /** Returns the constant that a value is, of those that the query tests for, or null. */
  private @Nullable Object testedFor(List<Input> places, Object value) {
    for (Input place : places) {
      Object found = spelled(place.switches, value);
      if (found != null || place.isSwitch) {
        return place.isSwitch && (found == null || !(value instanceof String)) ? value : found;
      }
    }
    return null;
  }

  private @Nullable Object spelled(Collection<Input> inputs, Object value) {
    for (Input input : inputs) {
      for (Object other : run.values(input)) {
        run.budget().tick();
        if (Kin.spells(Nil.unwrap(value), Nil.unwrap(other))) {
          return other;
        }
      }
    }
    return null;
  }

  private static boolean takesOnlyTexts(Input.Want want) {
    return want.type().has(ValueType.STRING) && !want.type().has(ValueType.KEYWORD);
  }

  private static boolean must(Input input, Input.Want want, Excuse excuse) {
    // A branch's ident that is passed over could be one that its entity was given since the basis.
    boolean listsEntity =
        excuse.value() instanceof Keyword ident
            && !ident.namespace().isEmpty()
            && input.isConstant()
            && !input.isStandIn
            && (want.use() == Use.MATCHED || want.use() == Use.EQUATED)
            && want.type().has(ValueType.REF)
            && input.wants.contains(want);
    return (want.must() || listsEntity) && !excuse.holdsAt(want.place(), want.guard());
  }

  private static void check(Input input, Excuse excuse) {
    for (Input.Check check : input.checks) {
      try {
        if (!excuse.holdsAt(check.place(), check.guard())) {
          check.test().accept(excuse.value());
        }
      } catch (VarveException e) {
        throw Syntax.placed(check.place().text(), e);
      }
    }
  }

  /** The closest want decides the type, or else the other inputs do. Every want must agree. */
  private Object converted(List<Input> places, List<Input.Want> wants, Excuse excuse) {
    Input input = places.getFirst();
    Object value = excuse.value();
    IdentityHashMap<Input.Want, Object> readings = new IdentityHashMap<>(wants.size());
    IdentityHashMap<Input.Want, VarveException> misfits = new IdentityHashMap<>(0);
    Use closest = Use.CHECKED;
    Object typed = value;
    for (Input.Want want : wants) {
      try {
        Object reading = reading(input, want, value, must(input, want, excuse));
        readings.put(want, reading);
        if (want.use() != Use.CHECKED && (closest == Use.CHECKED || Conversion.isFound(reading))) {
          closest = want.use();
          typed = reading;
        }
      } catch (VarveException e) {
        if (!Inputs.isMisfit(e, want.type().has(ValueType.REF) ? ValueType.REF : null)) {
          throw e;
        }
        if (Conversion.isUnclear(e)
            && want.use() != Use.DEFAULT
            && !(excuse.isAny() && want.place().optional())) {
          throw placed(want, e);
        }
        misfits.put(want, e);
      }
    }
    if (closest.compareTo(Use.OPERAND) >= 0) {
      boolean fits = misfits.keySet().stream().noneMatch(want -> must(input, want, excuse));
      Object alike = amongInputs(places, excuse, closest == Use.CHECKED && fits);
      typed = alike.equals(value) ? typed : alike;
    }
    typed = closest.isExact() ? typed : widened(places, typed);
    for (Input.Want want : wants) {
      Object reading = readings.get(want);
      if (!suits(input, want, reading, typed, value, must(input, want, excuse))) {
        throw reading != null ? twoTypes(wants, want, value) : misfit(wants, want, misfits);
      }
    }
    keepFraction(input, wants, value, typed);
    return typed;
  }

  /** Gives numbers that share a variable one type, and keeps a bound from cutting a fraction. */
  private Object widened(List<Input> places, Object value) {
    Object wide = value;
    for (Input input : places) {
      if (input.matched.size() > 1) {
        wide = kin(input.matched, true).joinable(wide, input.inArithmetic);
      } else if (input.inArithmetic
          && Numbers.isWhole(wide)
          && kin(input.rivals, true).numbers(true).contains(ValueType.BIGDEC)) {
        wide = Numbers.decimal((Number) wide);
      }
    }
    return wide;
  }

  /** Tells whether a want is content with a choice. Its own reading is null if nothing fitted. */
  private boolean suits(
      Input input,
      Input.Want want,
      @Nullable Object reading,
      Object choice,
      Object written,
      boolean must) {
    if (reading == null) {
      return !must || (choice instanceof Entity && accepts(input, want, choice));
    }
    if (want.use() == Use.CHECKED) {
      return choice.equals(written)
          || Inputs.ifItFits(ValueType.REF, () -> reading(input, want, choice, must)) != null;
    }
    boolean differs =
        reading instanceof Number
            ? Ordering.byValue(reading, choice) != 0
            : Conversion.isFound(reading) && choice instanceof Entity;
    return Ordering.same(reading, choice) || (!differs && accepts(input, want, choice));
  }

  private Object reading(Input input, Input.Want want, Object value, boolean must) {
    if (value instanceof Nil && want.inTuple()) {
      return value;
    }
    List<Input> defaults =
        want.type().shapes().size() == 1 || want.use() == Use.ORDERED
            ? List.of()
            : want.type().given();
    Function<Boolean, Object> convert =
        laterNames ->
            new Conversion(run.naming(), want.use(), laterNames, input.inArithmetic)
                .to(want.type(), value);
    if (must && defaults.isEmpty()) {
      return convert.apply(true);
    }
    try {
      return convert.apply(false);
    } catch (VarveException e) {
      Object same = e.code() == ErrorCode.INVALID ? spelled(defaults, value) : null;
      if (same == null && !must) {
        throw e;
      }
      return same == null ? convert.apply(true) : same;
    }
  }

  /** Tells whether a value that has been converted is of a type that is wanted. */
  private boolean accepts(Input input, Input.Want want, Object value) {
    Object again = Inputs.ifItFits(ValueType.REF, () -> reading(input, want, value, false));
    return again != null
        && (want.use().isExact()
            ? Ordering.same(again, value)
            : Ordering.byValue(Nil.unwrap(again), Nil.unwrap(value)) == 0);
  }

  /** Reads a value by the other inputs, which it has to meet if nothing else gives it a type. */
  private Object amongInputs(List<Input> places, Excuse excuse, boolean isUntyped) {
    Object value = excuse.value();
    Object alike = value;
    for (Input input : places) {
      if (!input.linked.isEmpty()) {
        alike = kin(input.related, false).alike(alike, input.inArithmetic);
      }
      if (!isUntyped || excuse.isAny()) {
        continue;
      }
      if (input.ordered != null
          && alike instanceof String
          && kin(input.related, true).misordersNumbers()) {
        throw input.ordered.refusal(
            "these texts would have another order as numbers: say which is meant, with bigdec or str");
      }
      Kin linked = kin(input.linked, true);
      if (alike instanceof Number && value instanceof String code && linked.mayHaveCode(code)) {
        throw VarveException.invalid(code + " meets texts and numbers: give them all in one type");
      }
      for (Input.Want link : input.wants) {
        if (link.isLink()
            && must(input, link, excuse)
            && !linked.meets(alike)
            && !linked.meets(linked.alike(value, false))) {
          throw link.place()
              .refusal(
                  Conversion.describe(value) + " is not of the type of any input that it meets");
        }
      }
    }
    return alike;
  }

  /** No text takes the type of a constant that it is tested for, unless it is that constant. */
  private Kin kin(Set<Input> inputs, boolean withSwitches) {
    return (withSwitches ? kinWithSwitches : kin)
        .computeIfAbsent(
            inputs,
            unused -> {
              Kin all = new Kin();
              inputs.stream()
                  .filter(input -> withSwitches || !input.isSwitch)
                  .forEach(input -> run.values(input).forEach(all::add));
              return all;
            });
  }

  /** Refuses 8.0 as a long, if division would then drop a fraction that it had kept. */
  private static void keepFraction(
      Input input, List<Input.Want> wants, Object value, Object typed) {
    if (!input.inArithmetic || wants.isEmpty() || !Conversion.losesPoint(value, typed)) {
      return;
    }
    Input.Want closest = wants.getFirst();
    if (closest.use() == Use.MATCHED) {
      throw closest.place().refusal(Meetings.KEEPS_FRACTION);
    }
    if (closest.use() == Use.DEFAULT && input.isDividedAsWhole()) {
      throw closest
          .place()
          .refusal(
              "this default becomes a whole number like the values beside it, so / would drop its fraction: take bigdec of the variable before you divide, or write no point");
    }
  }

  private static VarveException placed(Input.Want want, VarveException misfit) {
    return Syntax.placed(want.place().text(), misfit);
  }

  private static VarveException misfit(
      List<Input.Want> wants,
      Input.Want want,
      IdentityHashMap<Input.Want, VarveException> misfits) {
    VarveException misfit = placed(want, Objects.requireNonNull(misfits.get(want)));
    boolean isDefault =
        wants.stream().anyMatch(other -> other.use() == Use.DEFAULT && misfits.containsKey(other));
    return isDefault
        ? VarveException.invalid(
            misfit.getMessage() + ": keep this default away with a test such as number? or entity?")
        : misfit;
  }

  private static VarveException twoTypes(List<Input.Want> wants, Input.Want want, Object value) {
    Type type = want.type().known();
    // A default has only followed the stored values, which are what cannot meet the clause.
    for (Input.Want stored : wants.stream().filter(one -> one.use() == Use.DEFAULT).toList()) {
      for (Input.Want other : wants) {
        Type met = other.type().known();
        if (other.use() != Use.DEFAULT && !stored.type().meets(met, other.use())) {
          return other
              .place()
              .refusal(
                  stored.type().label()
                      + " never meets "
                      + Calls.label(met)
                      + (other.use() == Use.OPERAND
                          ? Calls.remedy(stored.type(), met)
                          : Meetings.remedy(stored.type(), met)));
        }
      }
    }
    return want.place()
        .refusal(
            "%s is %s here, and something else in another clause: pass it twice"
                .formatted(
                    Conversion.describe(value),
                    want.use() == Use.OPERAND ? Calls.label(type) : type.label()));
  }

  private Object partsOf(List<Input> places, Object whole, boolean excused) {
    if ((whole instanceof Collection || whole instanceof Map)
        && places.stream().anyMatch(place -> place.isCutOff)) {
      throw VarveException.invalid("the query reads too deep into it: pass that part by itself");
    }
    if (places.size() == 1 && places.getFirst().parts.isEmpty()) {
      return whole;
    }
    if (whole instanceof Map<?, ?> map) {
      Map<@Nullable Object, @Nullable Object> typed = new TreeMap<>(Ordering::compare);
      map.forEach((key, value) -> {
        List<?> pair =
            Arrays.asList(
                part(places, Input.Part::hasKeys, key, null, excused),
                part(places, part -> part.hasValue(key), value, null, excused));
        pair =
            (List<?>)
                Objects.requireNonNull(
                    part(places, part -> part == Input.Every.MEMBER, pair, null, excused));
        if (typed.containsKey(pair.getFirst())) {
          throw VarveException.invalid(
              "a map has the key " + Coercion.describe(key) + " twice, in two spellings");
        }
        typed.put(pair.getFirst(), pair.getLast());
      });
      return Collections.<@Nullable Object, @Nullable Object>unmodifiableMap(typed);
    }
    if (!(whole instanceof Collection<?> items)) {
      return whole;
    }
    List<@Nullable Object> typed = new ArrayList<>(items.size());
    for (Object item : items) {
      int i = typed.size();
      typed.add(
          part(
              places,
              part -> part.hasMember(items, i),
              item,
              items instanceof List<?> tuple ? tuple : null,
              excused));
    }
    if (items instanceof Set) {
      Set<@Nullable Object> members = new TreeSet<>(Ordering::compare);
      members.addAll(typed);
      return Collections.<@Nullable Object>unmodifiableSet(members);
    }
    return Collections.<@Nullable Object>unmodifiableList(typed);
  }

  private @Nullable Object part(
      List<Input> wholes,
      Predicate<Input.Part> which,
      @Nullable Object value,
      @Nullable List<?> tuple,
      boolean excused) {
    List<Input> places = new ArrayList<>(1);
    for (Input whole : wholes) {
      whole.parts.forEach((part, input) -> {
        if (which.test(part)) {
          places.add(input);
        }
      });
    }
    return Nil.unwrap(read(places, Nil.wrap(value), tuple, excused));
  }
}

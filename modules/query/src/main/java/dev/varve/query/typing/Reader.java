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
  private final Arguments run;
  private final IdentityHashMap<Set<Input>, Kin> kin = new IdentityHashMap<>(0);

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
    boolean excused = inSwitch || tested != null;
    Object value = written;
    for (Input place : places) {
      excused |= place.tests.stream().anyMatch(test -> test.test(written));
    }
    if (tested instanceof Keyword keyword) {
      // The test has to hold for "all" and :all alike, even if the other branch reads texts.
      value = wants.stream().anyMatch(Reader::takesOnlyTexts) ? keyword.text() : keyword;
    } else if (tested != null && !(tested instanceof Number && written instanceof Number)) {
      value = tested;
    }
    for (Input place : places) {
      check(place, value, excused);
    }
    Object typed = converted(input, wants, value, excused, places);
    Object whole = partsOf(places, typed, excused);
    for (Input.Want want : wants) {
      if (want.use().isExact()
          && must(want, excused)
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
                ? new Input.Want(own, want.use(), want.must(), want.inTuple(), want.place())
                : want);
      }
    }
    wants.sort(Comparator.comparing(Input.Want::use));
    return wants;
  }

  /** Returns the constant that a value is, of those that the query tests for, or null. */
  private @Nullable Object testedFor(List<Input> places, Object value) {
    for (Input place : places) {
      Object found = place.isSwitch ? value : spelled(place.switches, value);
      if (found != null) {
        return found;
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

  private static boolean must(Input.Want want, boolean excused) {
    return want.must() && !(excused && want.place().optional());
  }

  private static void check(Input input, Object value, boolean excused) {
    for (Input.Check check : input.checks) {
      try {
        if (!(excused && check.place().optional())) {
          check.test().accept(value);
        }
      } catch (VarveException e) {
        throw Syntax.placed(check.place().text(), e);
      }
    }
  }

  private Object converted(
      Input input, List<Input.Want> wants, Object value, boolean excused, List<Input> places) {
    IdentityHashMap<Input.Want, Object> readings = new IdentityHashMap<>(wants.size());
    IdentityHashMap<Input.Want, VarveException> misfits = new IdentityHashMap<>(0);
    List<Object> choices = new ArrayList<>(2);
    for (Input.Want want : wants) {
      try {
        Object reading = reading(input, want, value, must(want, excused));
        readings.put(want, reading);
        if (want.use() != Use.CHECKED) {
          choices.add(Conversion.isFound(reading) ? 0 : choices.size(), reading);
        }
      } catch (VarveException e) {
        if (!Inputs.isMisfit(e, want.type().has(ValueType.REF) ? ValueType.REF : null)) {
          throw e;
        }
        if (Conversion.isUnclear(e)
            && want.use() != Use.DEFAULT
            && !(excused && want.place().optional())) {
          throw placed(want, e);
        }
        misfits.put(want, e);
      }
    }
    if (readings.keySet().stream().allMatch(want -> want.use().compareTo(Use.OPERAND) >= 0)) {
      Object alike = amongInputs(places, value, readings.isEmpty() && !excused, wants, misfits);
      choices.add(alike.equals(value) ? choices.size() : 0, alike);
    }
    VarveException refusal = null;
    for (Object choice : choices) {
      VarveException own = null;
      for (Input.Want want : wants) {
        Object reading = readings.get(want);
        if (own == null && !suits(input, want, reading, choice, value, must(want, excused))) {
          own = reading != null ? twoTypes(wants, want, value) : misfit(wants, want, misfits);
        }
      }
      if (own == null) {
        keepFraction(input, wants, value, choice);
        return choice;
      }
      refusal = refusal == null ? own : refusal;
    }
    throw Objects.requireNonNull(refusal);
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
    if (want.use() == Use.CHECKED && !choice.equals(written)) {
      return Inputs.ifItFits(ValueType.REF, () -> reading(input, want, choice, must)) != null;
    }
    return want.use() == Use.CHECKED
        || Ordering.same(reading, choice)
        || (!(Conversion.isFound(reading) && choice instanceof Entity)
            && accepts(input, want, choice));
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
      if (same == null && must) {
        return convert.apply(true);
      }
      // A branch may list an entity by a name that it was given since. A stand-in never does.
      boolean mayBeRenamed =
          (same == null ? List.of(input) : defaults)
              .stream()
                  .allMatch(one ->
                      one.isConstant()
                          && !one.isStandIn
                          && !one.isSwitch
                          && one.switches.isEmpty());
      Object renamed =
          mayBeRenamed ? Inputs.ifItFits(ValueType.REF, () -> convert.apply(true)) : null;
      if (renamed != null && Conversion.isFound(renamed)) {
        return renamed;
      }
      if (same == null) {
        throw e;
      }
      return same;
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

  /** Reads a value by the other inputs that it meets. */
  private Object amongInputs(
      List<Input> places,
      Object value,
      boolean hasToMeet,
      List<Input.Want> wants,
      IdentityHashMap<Input.Want, VarveException> misfits) {
    Object alike = value;
    for (Input input : places) {
      if (input.linked.isEmpty()) {
        continue;
      }
      alike = kin(input.related, false).alike(kin(input.matched, false).alike(alike, true), false);
      Kin linked = kin(input.linked, true);
      if (hasToMeet
          && input.mustMeetLinked
          && !linked.meets(alike)
          && !linked.meets(linked.alike(value, false))) {
        for (Input.Want want : wants) {
          if (want.must()) {
            throw placed(want, Objects.requireNonNull(misfits.get(want)));
          }
        }
        throw input.wants.stream()
            .filter(want -> want.isLink() && want.must())
            .findFirst()
            .orElseThrow()
            .place()
            .refusal(Conversion.describe(value) + " is not of the type of any input that it meets");
      }
    }
    return alike;
  }

  /** No value takes the type of a constant that it is tested for, unless it is that constant. */
  private Kin kin(Set<Input> inputs, boolean withSwitches) {
    return kin.computeIfAbsent(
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
    boolean hasPoint =
        value instanceof String text
            ? text.contains(".")
            : value instanceof Number && !Numbers.isWhole(value);
    if (input.inArithmetic
        && hasPoint
        && Numbers.isWhole(typed)
        && !wants.isEmpty()
        && wants.getFirst().use() == Use.MATCHED) {
      throw wants.getFirst().place().refusal(Meetings.KEEPS_FRACTION);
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

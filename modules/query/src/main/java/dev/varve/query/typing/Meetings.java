package dev.varve.query.typing;

import dev.varve.model.ValueType;
import dev.varve.query.value.Numbers;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Refuses types that can never meet, and tells the inputs among them what they have met. */
final class Meetings {
  static final String KEEPS_FRACTION =
      "a number with a point is matched with whole numbers here, and is in arithmetic too: use a"
          + " variable for each, and compare them with ==";

  static final String NEVER_PASSES =
      "an input is tested for one type and converted to another: pass it twice";

  private Meetings() {}

  static void meet(Type a, Type b, Use use, Input.Place place) {
    require(a, b, use, place);
    offer(a, b, use, false, place);
    offer(b, a, use, false, place);
  }

  static void require(Type a, Type b, Use use, Input.Place place) {
    // A default that names an entity must not hide that the stored keywords beside it name none.
    boolean mayName = mayName(a.known(), b.known()) || mayName(b.known(), a.known());
    Type x = mayName ? a.known() : a.afterTests();
    Type y = mayName ? b.known() : b.afterTests();
    if (!x.isNone() && !y.isNone() && !x.meets(y, use)) {
      throw place.refusal(x.label() + " never meets " + y.label() + remedy(x, y));
    }
  }

  /** Tells whether one type could be taken for the other's entities. */
  static boolean mayName(Type name, Type entity) {
    return entity.has(ValueType.REF)
        && (name.has(ValueType.KEYWORD) || name.has(ValueType.TUPLE) || !name.numbers().isEmpty());
  }

  /** Gives the inputs and the computed numbers of one type the want of another. */
  static void offer(Type mine, Type other, Use use, boolean inTuple, Input.Place place) {
    if (other.isNone() || other.isUnknown()) {
      return;
    }
    offerSource(mine, other, place);
    // Beside values that do meet it, an input is a default, which need not.
    boolean must = !mine.known().meets(other, use);
    Set<ValueType> tested = mine.tested();
    if (must
        && tested != null
        && tested.contains(ValueType.STRING)
        && !mine.given().isEmpty()
        && other.after(tested).isNone()) {
      throw place.refusal(NEVER_PASSES);
    }
    for (Type.Shape shape : mine.shapes()) {
      if (shape instanceof Type.Given(Input input)) {
        // Constants of several branches make a mixed variable, which another input may pick from.
        boolean isOneOfSeveral =
            other.known().isNone() && input.isConstant() && mine.shapes().size() > 1;
        input.wants.add(
            new Input.Want(other, use, must && !isOneOfSeveral, inTuple, place, tested));
      } else if (shape instanceof Type.Computed computed && use == Use.MATCHED) {
        computed.call().wants.add(new Input.Want(other, use, must, inTuple, place));
      } else {
        offerSlots(shape, other.only(one -> Type.of(shape).meets(Type.of(one), use)), use, place);
      }
    }
  }

  /** A name that has become an entity of one source must not name another in a second. */
  static void offerSource(Type mine, Type other, Input.Place place) {
    List<Type.Ref> own = mine.all(Type.Ref.class);
    Type elsewhere =
        other.only(shape ->
            shape instanceof Type.Ref ref
                && own.stream().noneMatch(one -> Objects.equals(one.source(), ref.source())));
    if (!own.isEmpty() && !elsewhere.isNone()) {
      mine.inputs()
          .forEach(input ->
              input.wants.add(new Input.Want(elsewhere, Use.MATCHED, false, false, place)));
    }
  }

  private static void offerSlots(Type.Shape list, Type other, Use use, Input.Place place) {
    List<Type> slots = Type.inside(list);
    for (int i = 0; i < slots.size(); i++) {
      if (slots
          .get(i)
          .anywhere(shape -> shape instanceof Type.Given || shape instanceof Type.Computed)) {
        Input.Part part = list instanceof Type.Many ? Input.Every.MEMBER : new Input.Index(i);
        offer(slots.get(i), other.part(part), use, true, place);
        if (!slots.get(i).all(Type.Given.class).isEmpty()) {
          offer(
              other.only(Type.Given.class::isInstance).part(part), slots.get(i), use, true, place);
        }
      }
    }
  }

  /** Lets the defaults of a type take the type of its other values. */
  static void offerDefaults(Type type, Input.Place place) {
    Type known = type.known();
    if (!known.isNone()) {
      type.given()
          .forEach(
              input -> input.wants.add(new Input.Want(known, Use.DEFAULT, false, false, place)));
    }
  }

  /** Has the defaults of a type fit its other values, unless the query tests for them anywhere. */
  static void order(Type type, String text) {
    Input.Place place = new Input.Place(text, true);
    for (Input input : type.given()) {
      if (type.known().isNone()) {
        input.ordered = place;
      } else {
        input.wants.add(
            new Input.Want(type.known(), Use.ORDERED, true, false, place, type.tested()));
      }
    }
  }

  /** Notes that the query tests some inputs for a constant, which then need not fit elsewhere. */
  static void testFor(Type constant, Type tested, Input.Place place) {
    for (Input input : tested.inputs()) {
      for (Input one : constant.inputs()) {
        input.switches.add(one);
        one.isSwitch = true;
        one.wants.add(new Input.Want(input.type(), Use.EQUATED, true, false, place));
      }
    }
  }

  /** Returns the type that a call's numbers have to take, or null if they stay as they are. */
  static @Nullable ValueType numberType(Input call, Set<ValueType> made, boolean isCast) {
    Set<ValueType> stored = EnumSet.noneOf(ValueType.class);
    Set<ValueType> computed = EnumSet.copyOf(made);
    for (Input.Want want : call.wants) {
      Set<ValueType> kinds = want.type().only(Type.Plain.class::isInstance).numbers();
      stored.addAll(isCast && kinds.containsAll(made) ? made : kinds);
      computed.addAll(want.type().numbers());
      if (stored.size() > 1) {
        throw want.place()
            .refusal(
                "a computed number would need two types: use a variable for each, and compare them with ==");
      }
      boolean narrows =
          !stored.isEmpty()
              && Numbers.WHOLE.containsAll(stored)
              && !Numbers.WHOLE.containsAll(made);
      if (narrows && call.inArithmetic) {
        throw want.place().refusal(KEEPS_FRACTION);
      }
    }
    Set<ValueType> kinds = stored.isEmpty() ? computed : stored;
    return call.wants.isEmpty()
        ? null
        : kinds.size() == 1 ? kinds.iterator().next() : ValueType.BIGDEC;
  }

  static String remedy(Type a, Type b) {
    Type entity = a.has(ValueType.REF) ? a : b;
    Type other = a.has(ValueType.REF) ? b : a;
    if (!other.numbers().isEmpty()
        && entity.all(Type.Ref.class).stream()
            .anyMatch(ref -> ref.role() == Type.Role.TRANSACTION)) {
      return ": take the transaction's number with tx->t";
    }
    if (mayName(other, entity) || (entity.has(ValueType.REF) && other.has(ValueType.STRING))) {
      return ": make it an entity with entid";
    }
    if (a.has(ValueType.TUPLE) && b.has(ValueType.TUPLE)) {
      for (int i = 0;
          !a.part(new Input.Index(i)).isNone() && Type.canBeStored(Math.max(2, i + 1));
          i++) {
        Type x = a.part(new Input.Index(i));
        Type y = b.part(new Input.Index(i));
        if (!x.afterTests().meets(y.afterTests(), Use.MATCHED)) {
          return remedy(x, y);
        }
      }
    }
    return a.numbers().isEmpty() || b.numbers().isEmpty()
        ? ""
        : ": use a variable for each, and compare them with ==";
  }
}

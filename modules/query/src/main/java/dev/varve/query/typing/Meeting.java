package dev.varve.query.typing;

import dev.varve.model.Coercion;
import dev.varve.model.ValueType;
import dev.varve.query.typing.Shape.Mark;
import dev.varve.query.value.Inputs;
import dev.varve.query.value.Operand;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/**
 * Tells whether two {@link Shape shapes} can be of one type where they meet.
 *
 * @param converted whether a conversion stands between them
 * @param excused inputs that the query tests for, as {@code :all} may stand for any year
 */
record Meeting(Kind kind, boolean converted, Set<Object> excused) {
  enum Kind {
    JOIN,
    /** A comparison reads an input in the type of its other side. */
    EQUALITY,
    /** Numbers of all types have one order, and so have tuples of all lengths. */
    ORDER
  }

  private static final Set<ValueType> NEVER_SPELLED =
      Set.of(ValueType.BOOLEAN, ValueType.DOUBLE, ValueType.FLOAT);

  boolean allows(Shape one, Shape other) {
    if (one.isNothing()
        || other.isNothing()
        || one.is(Mark.ANYTHING)
        || other.is(Mark.ANYTHING)
        || (one.is(Mark.INPUT) && other.is(Mark.INPUT) && inputsMeet(one, other))) {
      return true;
    }
    if (!converted && (one.is(Mark.CONVERTED) || other.is(Mark.CONVERTED))) {
      return new Meeting(kind, true, excused).allows(one, other);
    }
    return becomes(one, other)
        || becomes(other, one)
        || listsMeet(one, other)
        || listsMeet(other, one);
  }

  /**
   * Inputs of any two types may be told apart. But a default of one type excuses no input of
   * another.
   */
  private static boolean inputsMeet(Shape one, Shape other) {
    return (one.types().isEmpty() && other.types().isEmpty())
        || one.given().stream()
            .anyMatch(a ->
                other.given().stream()
                    .anyMatch(
                        b -> Inputs.typeOf(a) == Inputs.typeOf(b) || Operand.sameInputs(a, b)));
  }

  private boolean becomes(Shape one, Shape other) {
    Set<ValueType> types = other.types();
    boolean namesEntity =
        one.types().contains(ValueType.LONG)
            || (kind != Kind.ORDER && one.types().contains(ValueType.KEYWORD))
            || (converted && one.is(Mark.NAME));
    return !Collections.disjoint(one.types(), types)
        || (namesEntity && types.contains(ValueType.REF))
        || (one.is(Mark.INPUT)
            && one.tuples().containsKey(2)
            && (types.contains(ValueType.REF) || types.containsAll(Shape.NUMBERS)))
        || (kind == Kind.ORDER && hasNumber(one.types()) && hasNumber(types))
        || one.given().stream().anyMatch(input -> fits(input, types, one.is(Mark.MORE_INPUTS)));
  }

  /** A name with no entity, or a number with no equal, is left as it is, and is no mistake. */
  private boolean fits(Object input, Set<ValueType> types, boolean standsForOthers) {
    if (excused.contains(input)
        || (input instanceof Number && hasNumber(types))
        || (Inputs.isName(input) && types.contains(ValueType.REF))) {
      return true;
    }
    boolean isRead = converted || kind != Kind.JOIN;
    for (ValueType type : types) {
      if (type == Inputs.typeOf(input)
          || (input instanceof String
              && (standsForOthers
                  ? !NEVER_SPELLED.contains(type)
                  : isRead
                      && type != ValueType.REF
                      && Inputs.ifItFits(ValueType.STRING, () -> Coercion.to(type, input))
                          != null))) {
        return true;
      }
    }
    return false;
  }

  private boolean listsMeet(Shape one, Shape other) {
    Shape items = other.items();
    for (List<Shape> slots : one.tuples().values()) {
      if ((items != null
              && other.is(Mark.LIST)
              && slots.stream().allMatch(slot -> allows(slot, items)))
          || other.tuples().values().stream().anyMatch(others -> slotsMeet(slots, others))) {
        return true;
      }
    }
    return items != null
        && one.items() != null
        && (one.is(Mark.LIST) == other.is(Mark.LIST)
            || (one.is(Mark.INPUT) && other.is(Mark.INPUT)))
        && allows(one.items(), items);
  }

  private boolean slotsMeet(List<Shape> some, List<Shape> others) {
    for (int i = 0; i < Math.min(some.size(), others.size()); i++) {
      if (!allows(some.get(i), others.get(i))) {
        return false;
      }
    }
    return kind == Kind.ORDER || some.size() == others.size();
  }

  private static boolean hasNumber(Set<ValueType> types) {
    return types.contains(ValueType.REF) || !Collections.disjoint(types, Shape.NUMBERS);
  }
}

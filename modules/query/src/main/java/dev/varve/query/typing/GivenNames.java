package dev.varve.query.typing;

import static dev.varve.query.typing.Equality.item;

import dev.varve.db.Db;
import dev.varve.model.Ids;
import dev.varve.model.ValueType;
import dev.varve.query.ast.Builtin;
import dev.varve.query.ast.Clause;
import dev.varve.query.value.Inputs;
import dev.varve.query.value.Numbers;
import java.util.List;

/**
 * A test of a stored value against an input that may have names in it. A name equals its entity,
 * but not the number that is that entity's id. Only the value's {@link Marks} tell those apart.
 *
 * @param given the place of the input, in the type that it meets
 * @param slots those that hold entities in only some rows, if the value is a built tuple
 */
record GivenNames(Equality call, int given, List<Integer> slots) {
  /** Returns the flows that need marks, from that of the value. */
  List<NameFlow> flows(NameFlow value) {
    return slots.isEmpty() ? List.of(value) : slots.stream().map(value::slot).toList();
  }

  /**
   * Returns a function that takes the value once more, with its marks.
   *
   * @param function that of the typed call, with whatever else the marks have added
   * @param place of the value with its marks, after all of that function's arguments
   */
  Builtin guarding(Clause.Call typed, Builtin function, int place, NameFlow flow) {
    Builtin guarded =
        function.with(
            args -> function.implementation().apply(args.with(args.held().subList(0, place))));
    if (slots.isEmpty()) {
      return unlessNumber(typed, guarded, place, flow);
    }
    for (int slot : slots) {
      guarded = naming(guarded, place, slot, flow.at(slot));
    }
    return guarded;
  }

  /** The input's names may have become ids, so a number has to equal it as it was written. */
  private Builtin unlessNumber(Clause.Call typed, Builtin function, int place, NameFlow flow) {
    Builtin plain = typed.function();
    return function.with(args -> {
      if (args.value(place) instanceof Number number
          && Marks.isNumber(args.context(), flow, Numbers.exactly(ValueType.LONG, number))) {
        Builtin.Arguments written =
            args.with(args.held().subList(0, typed.args().size()))
                .with(given, args.held().get(call.written()))
                .withoutNames();
        if (!call.holds(plain, written)) {
          return plain.implementation().apply(written);
        }
      }
      return function.implementation().apply(args);
    });
  }

  /** No name is looked up for a built tuple, since its slots may be inputs too. */
  private Builtin naming(Builtin function, int place, int slot, NameFlow flow) {
    return function.with(args -> {
      Db db = args.db();
      Builtin.Arguments byName =
          db != null
                  && item(args.value(call.key()), slot) instanceof Long e
                  && !Marks.isNumber(args.context(), flow, item(args.value(place), slot))
              ? call.respelled(function, args, slot, other -> isNameOf(db, other, e))
              : null;
      return function.implementation().apply(byName == null ? args : byName);
    });
  }

  private static boolean isNameOf(Db db, Object name, Long e) {
    return Inputs.isName(name)
        && e != Ids.NONE
        && e.equals(Inputs.ifItFits(ValueType.REF, () -> db.resolve(name)));
  }
}

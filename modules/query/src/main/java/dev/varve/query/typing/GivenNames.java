package dev.varve.query.typing;

import dev.varve.query.ast.Builtin;
import dev.varve.query.ast.Clause;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A test for equality in which a given name may meet a stored long. The name equals its entity, but
 * not the long that is that entity's id.
 *
 * @param written for each given side, the place of the argument that has it as it was written
 * @param names the given sides that may have names in them
 * @param longs the other sides that may have stored longs in them
 * @param lookedUp whether the names also meet entities, and so may have become ids
 */
record GivenNames(
    int sides,
    Map<Integer, Integer> written,
    List<Integer> names,
    List<Integer> longs,
    boolean lookedUp) {
  /**
   * Returns a comparison that takes one side once more, with its {@link Marks}.
   *
   * @param plain the call before any such argument was added
   */
  Builtin guarding(Builtin function, Clause.Call plain, int side, NameFlow flow) {
    List<Integer> beside = names.stream().filter(name -> Math.abs(name - side) == 1).toList();
    return function.with(all -> {
      Object marked = all.value(all.size() - 1);
      Object nameless = Marks.nameless(all.context(), flow, marked);
      if (!Objects.equals(nameless, Marks.plain(marked))) {
        for (int name : beside) {
          List<@Nullable Object> own = all.held().subList(0, plain.args().size());
          Object result =
              plain.function().implementation().apply(all.with(against(own, name, nameless)));
          if (sides == 2 || Objects.equals(result, false)) {
            return result;
          }
        }
      }
      return function.implementation().apply(all.with(all.held().subList(0, all.size() - 1)));
    });
  }

  /** Returns arguments that hold one side against a value, which takes the place of all others. */
  private List<@Nullable Object> against(
      List<@Nullable Object> args, int name, @Nullable Object value) {
    List<@Nullable Object> held = new ArrayList<>(args);
    for (int side = 0; side < sides; side++) {
      if (side != name) {
        held.set(side, value);
        held.set(written.getOrDefault(side, side), value);
      }
    }
    return held;
  }
}

package dev.varve.query.typing;

import dev.varve.query.ast.Builtin;
import dev.varve.query.value.Nil;
import dev.varve.query.value.Ordering;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A call that holds one value against another, or against the members or keys of a collection.
 *
 * @param name {@code =}, {@code !=}, {@code contains?} or {@code get}
 * @param key the place of the value that it looks for
 * @param written the place of the other side, as it was written if it is an input
 * @param hasDefault whether its third argument is the default of {@code get}
 */
record Equality(String name, int key, int written, boolean hasDefault) {
  /** Tells whether the function of this call finds its sides equal. */
  boolean holds(Builtin function, Builtin.Arguments args) {
    Object result = function.implementation().apply(hasDefault ? args.with(2, Nil.NIL) : args);
    return name.equals("get") ? result != null : Boolean.valueOf(!name.equals("!=")).equals(result);
  }

  /**
   * Returns arguments for which it holds, because one slot of the key is spelled as the other side
   * spells it. Returns null if there are none, or if it holds already.
   *
   * @param isAlike tells whether something in that slot of the other side means what the key has
   */
  Builtin.@Nullable Arguments respelled(
      Builtin function, Builtin.Arguments args, int slot, Predicate<Object> isAlike) {
    Set<Object> spellings = new TreeSet<>(Ordering::compare);
    for (Object other : others(args.value(written))) {
      Object spelling = item(other, slot);
      if (spelling != null && !spellings.contains(spelling) && isAlike.test(spelling)) {
        spellings.add(spelling);
      }
    }
    for (Object spelling : spellings) {
      List<@Nullable Object> tuple = new ArrayList<>(args.items(key));
      tuple.set(slot, spelling);
      if (holds(function, args.with(key, tuple))) {
        return holds(function, args) ? null : args.with(key, tuple);
      }
    }
    return null;
  }

  static @Nullable Object item(@Nullable Object side, int slot) {
    return side instanceof List<?> tuple && tuple.size() > slot ? tuple.get(slot) : null;
  }

  private Collection<?> others(@Nullable Object side) {
    return !name.endsWith("=") && (side instanceof Collection || side instanceof Map)
        ? Builtin.Arguments.itemsOf(side)
        : Collections.singletonList(side);
  }
}

package dev.varve.query.builtin;

import dev.varve.db.Names;
import dev.varve.model.Ids;
import dev.varve.model.ValueType;
import dev.varve.query.ast.Builtin;
import dev.varve.query.value.Entity;
import dev.varve.query.value.Nil;
import dev.varve.query.value.Numbers;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Adapts a function to the values that one call of it will meet in the rows. */
public final class Adapted {
  private Adapted() {}

  /** Gives no result for an argument that fails a test. */
  public static Builtin.Implementation passingOver(
      Builtin.Implementation function, int place, Predicate<Object> takes) {
    return args -> takes.test(Nil.wrap(args.held().get(place))) ? function.apply(args) : null;
  }

  /**
   * A value that the query tests for may be one that the function fails on, as "" is no date. A
   * number can be at fault only as a divisor.
   */
  public static Builtin.Implementation excusing(
      Builtin.Implementation function, int place, Predicate<Object> isTestedFor) {
    return args -> {
      try {
        return function.apply(args);
      } catch (RuntimeException e) {
        Object value = Nil.wrap(args.held().get(place));
        boolean fits = value instanceof Number number && (place == 0 || Numbers.sign(number) != 0);
        if (Builtins.isFailure(e) && !fits && isTestedFor.test(value)) {
          return null;
        }
        throw e;
      }
    };
  }

  /** An input that must name an entity does so by the names given since the basis too. */
  public static Builtin.Implementation byLaterNames(
      Builtin.Implementation entid, Predicate<Object> isTestedFor) {
    return args -> {
      Object name = Nil.wrap(args.value(1));
      if (name instanceof Entity || name instanceof Number || isTestedFor.test(name)) {
        return entid.apply(args);
      }
      long e = Names.known(Objects.requireNonNull(args.db())).resolve(name);
      return e == Ids.NONE ? null : new Entity(e);
    };
  }

  /** Gives no result unless it is a collection. */
  public static Builtin.Implementation spreading(Builtin.Implementation function) {
    return args -> {
      Object made = function.apply(args);
      return made instanceof Collection || made instanceof Map ? made : null;
    };
  }

  /** Gives its numbers in one type, where that can hold them. */
  public static Builtin.Implementation making(Builtin.Implementation function, ValueType type) {
    return args -> exactly(type, function.apply(args));
  }

  private static @Nullable Object exactly(ValueType type, @Nullable Object made) {
    return made instanceof List<?> range
        ? range.stream().<@Nullable Object>map(number -> exactly(type, number)).toList()
        : made instanceof Number number ? Numbers.exactly(type, number) : made;
  }
}

package dev.varve.model;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One fact: transaction {@code t} asserted or retracted that entity {@code e} has value {@code v}
 * for the attribute whose entity id is {@code a}. {@link Values} lists the classes of values.
 */
public record Datom(long e, int a, Object v, long t, boolean added) {
  /** Two datoms are equal only if their values are spelled alike. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Datom that
        && e == that.e
        && a == that.a
        && t == that.t
        && added == that.added
        && Objects.equals(Values.spelling(v), Values.spelling(that.v));
  }

  @Override
  public int hashCode() {
    return Objects.hash(e, a, Values.spelling(v), t, added);
  }
}

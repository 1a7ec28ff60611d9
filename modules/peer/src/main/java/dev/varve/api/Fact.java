package dev.varve.api;

import dev.varve.model.Keyword;
import dev.varve.model.Values;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A datom with its attribute named. */
public record Fact(long e, Keyword a, Object v, long t, boolean added) {
  /** Two facts are equal only if their values are spelled alike, URIs too. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Fact that
        && e == that.e
        && a.equals(that.a)
        && t == that.t
        && added == that.added
        && Objects.equals(Values.spelling(v), Values.spelling(that.v));
  }

  @Override
  public int hashCode() {
    return Objects.hash(e, a, Values.spelling(v), t, added);
  }
}

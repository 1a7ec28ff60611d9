package dev.varve.db.history;

import com.carrotsearch.hppc.BitMixer;
import org.jspecify.annotations.Nullable;

/** One attribute of one entity. */
public record Field(long e, int a) {
  @Override
  public int hashCode() {
    return (int) BitMixer.mix64(e * 31 + a);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Field that && e == that.e && a == that.a;
  }
}

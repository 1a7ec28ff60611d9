package dev.varve.tx.rules;

import dev.varve.model.Coercion;
import dev.varve.model.ConflictException;
import dev.varve.model.Frame;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Thrown instead of applying a request whose key an earlier transaction has. */
public final class KeyIsSaved extends RuntimeException {
  private final long t;

  public KeyIsSaved(long t) {
    super("transaction " + t + " has this key", null, false, false);
    this.t = t;
  }

  public long t() {
    return t;
  }

  /** Returns the refusal of a request that is not the one which was saved under its key. */
  public static @Nullable ConflictException reuse(@Nullable String key, long digest, Frame first) {
    if (first.requestDigest() == digest) {
      return null;
    }
    return new ConflictException(
        "the key %s was used by transaction %s, with other data, user or reason"
            .formatted(Coercion.describe(key), first.t()),
        new ConflictException.Detail(
            ConflictException.Reason.KEY_REUSED, List.of("key"), key, first.t()));
  }
}

package dev.varve.peer.imports;

import dev.varve.model.Coercion;
import dev.varve.model.ConflictException;
import dev.varve.tx.protocol.TxProtocol;
import java.util.List;

/**
 * The keys that a named input gives to its transactions that have none, and the conflicts of an
 * input that differs from what was saved under its name.
 *
 * <p>Those transactions are counted among themselves and saved in order. So the saved keys have no
 * gap, but that the bare name may stand for the first.
 */
public record PlaceKeys(String name) {
  /** The data of a request that every writer refuses. */
  public static final List<String> NO_OPERATION = List.of("no operation");

  /**
   * A run shuts out a key under which another might save the same transaction, by having it refused
   * at a multiple of this attempt. It is no round number, since callers may take their attempts
   * from a clock.
   */
  private static final long MARK = 1_000_000_007;

  /** Each later refusal of the key takes the next attempt, and must not wipe the mark. */
  private static final long LATER_REFUSALS = 1000;

  /** Takes the highest attempt of a key that was refused. */
  public static boolean isShutOut(long refused) {
    return refused >= MARK && refused % MARK < LATER_REFUSALS;
  }

  /** Returns the attempt that shuts a key out, given the highest that was refused. */
  public static long shuttingAttempt(long refused) {
    return Math.min((refused / MARK + 1) * MARK, TxProtocol.Relayed.HIGHEST);
  }

  /** Tells whether no later place is saved, given that the one with this number is free. */
  public static boolean endsWhereFree(long number) {
    return number > 1;
  }

  public String keyOf(long number) {
    return name + "/" + number;
  }

  /** Refuses a transaction whose key was saved at t with another request. */
  public static ConflictException changed(String place, String key, long t) {
    return conflict(
        "%s: this has changed since it was imported, or repeats a key: the key %s was saved at t = %s with other data"
            .formatted(place, Coercion.describe(key), t),
        key,
        t);
  }

  /**
   * Refuses a transaction with a key of its own that may have been saved without it.
   *
   * @param key the next after those of the input's transactions that have none, saved at t
   */
  public static ConflictException displaced(String place, String key, long t) {
    return conflict(
        "%s: this has changed since it was imported: a transaction without a key was in its place, and was saved as %s at t = %s"
            .formatted(place, Coercion.describe(key), t),
        key,
        t);
  }

  public static ConflictException conflict(String message, String key, long t) {
    return new ConflictException(
        message,
        new ConflictException.Detail(ConflictException.Reason.KEY_REUSED, List.of("key"), key, t));
  }
}

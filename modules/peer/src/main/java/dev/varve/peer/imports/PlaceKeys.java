package dev.varve.peer.imports;

import dev.varve.model.Coercion;
import dev.varve.model.ConflictException;
import java.util.List;

/**
 * The keys that a named input gives to its transactions that have none, and the conflicts of an
 * input that differs from what was saved under its name.
 *
 * <p>Those transactions are counted among themselves and saved in order. So the saved keys have no
 * gap, and the first that is free shows where they end.
 */
public record PlaceKeys(String name) {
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

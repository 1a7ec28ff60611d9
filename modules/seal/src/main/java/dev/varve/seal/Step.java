package dev.varve.seal;

import java.time.Instant;
import java.util.UUID;

/**
 * One decision about a subject, as both the key store and Varve keep it.
 *
 * @param at the key store's time, which rises with each step of a subject
 * @param reference the matter of a hold, or the request behind an erasure
 */
public record Step(UUID subject, Instant at, Action action, String reference, String user) {
  public enum Action {
    HOLD,
    LIFT,
    ERASE,
    CANCEL,
    DESTROY
  }
}

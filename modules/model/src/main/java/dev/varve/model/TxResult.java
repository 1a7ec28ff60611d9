package dev.varve.model;

import java.time.Instant;
import java.util.Map;

/**
 * The acknowledgment of a saved transaction.
 *
 * @param tempids the entity that each named tempid became
 */
public record TxResult(long t, long instantMicros, Map<String, Long> tempids) {
  public static TxResult of(Frame frame) {
    return new TxResult(frame.t(), frame.instantMicros(), frame.tempids());
  }

  public Instant instant() {
    return Instants.ofMicros(instantMicros);
  }
}

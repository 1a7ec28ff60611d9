package dev.varve.faults.check;

import dev.varve.model.ErrorCode;

/** What a client was told about a write. */
public sealed interface Outcome {
  record Saved(long t, long instantMicros) implements Outcome {}

  /** The swap failed because the subject held another number. */
  record Conflict(long actual) implements Outcome {}

  /** Over HTTP: its key had been refused, perhaps when its own peer first offered it. */
  record RefusedBefore() implements Outcome {}

  /** Any other error, or silence, which is {@code UNKNOWN_OUTCOME}. */
  record Failed(ErrorCode code) implements Outcome {}
}

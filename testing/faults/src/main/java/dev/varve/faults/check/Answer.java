package dev.varve.faults.check;

import dev.varve.model.ErrorCode;

/** What a client was told by a read. */
public sealed interface Answer {
  /**
   * The subject's number at a basis.
   *
   * @param digest of the whole result, so that equal questions can be seen to get equal answers
   * @param whole whether the rest of the result is what the client's model gives for that number
   */
  record Found(long t, long value, long digest, boolean whole) implements Answer {}

  record Failed(ErrorCode code) implements Answer {}
}

package dev.varve.query;

import org.jspecify.annotations.Nullable;

/**
 * The stretch of an ordered answer that one run of a query keeps. An answer that is larger than
 * memory takes a run for each part, which is sound because its sources never change.
 *
 * @param after the last tuple of the part before, or null
 * @param passed how many tuples the parts before held
 * @param maxBytes the part ends early where its tuples would take more
 */
record Part(@Nullable Object @Nullable [] after, long passed, long maxBytes) {
  static final Part WHOLE = new Part(null, 0, Long.MAX_VALUE);

  private static final long USUAL_BYTES = 24 << 20;

  /** Small enough to be admitted while other large reads hold most of a peer's memory. */
  private static final long CROWDED_BYTES = 4 << 20;

  static Part first(long queryBytes) {
    return new Part(null, 0, Math.min(USUAL_BYTES, queryBytes / 2));
  }

  Part next(@Nullable Object[] last, int size) {
    return new Part(last, passed + size, maxBytes);
  }

  /** Returns this part with less memory, or null if it is already small. */
  @Nullable Part smaller() {
    return maxBytes > CROWDED_BYTES ? new Part(after, passed, CROWDED_BYTES) : null;
  }
}

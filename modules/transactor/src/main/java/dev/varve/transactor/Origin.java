package dev.varve.transactor;

/** What shows whether an attempt was sent anew after a refusal of its key, or was held up. */
sealed interface Origin {
  /** A request that may be delivered late or twice, as over HTTP. Its sender counts attempts. */
  record Numbered(long attempt) implements Origin {}

  /**
   * A call in a peer's own process, which {@link Tickets} have dated.
   *
   * @param after a moment before it began
   * @param by a moment by which it had
   * @param shared whether other calls may have its key, which they cannot if the peer made it up
   */
  record Call(long after, long by, boolean shared) implements Origin {}
}

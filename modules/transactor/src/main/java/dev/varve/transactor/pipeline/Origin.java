package dev.varve.transactor.pipeline;

import dev.varve.tx.protocol.TxProtocol;

/** What shows whether an attempt was sent anew after a refusal of its key, or was held up. */
public sealed interface Origin {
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

  /** Returns its sender's count, which a call does not have. */
  default long attempt() {
    return 0;
  }

  default boolean isInquiry() {
    return attempt() == TxProtocol.Relayed.INQUIRY;
  }

  /** Tells whether it may be a resend of an earlier one, and not a request that was sent anew. */
  default boolean mayRepeat(Origin earlier) {
    return this instanceof Call ? earlier instanceof Call : equals(earlier);
  }
}

package dev.varve.faults.check;

/** A broken promise, with the evidence. */
public record Violation(Kind kind, String detail) {
  /** The ways in which a promise can be broken. */
  public enum Kind {
    /** An acknowledged transaction is not in the log at its number and instant. */
    LOST_WRITE,
    /** The log holds a transaction whose every attempt was refused, or came before a conflict. */
    REFUSED_BUT_SAVED,
    /** The log holds a transaction that nobody sent, or not as it was sent. */
    ALTERED_WRITE,
    KEY_COMMITTED_TWICE,
    /** The log's numbers are not 1, 2, 3 and so on. */
    GAP,
    INSTANT_NOT_RISING,
    /** A swap committed although the subject held another number. */
    SWAP_NOT_ATOMIC,
    /** A write is ordered before something that had been answered when it was sent. */
    WRITE_OUT_OF_ORDER,
    /**
     * A conflict reports a number that the subject held at no time from the first attempt in doubt
     * to the answer.
     */
    FALSE_CONFLICT,
    /** A read shows a transaction number that the log never reached. */
    UNCOMMITTED_READ,
    /** A read does not reflect exactly the transactions up to its basis. */
    WRONG_ANSWER,
    /** The same question about the same state got two answers. */
    CHANGED_ANSWER,
    /** A read was answered from a basis other than the one that it asked for. */
    WRONG_BASIS,
    /** A connection's newest basis leaves out a write that it has acknowledged. */
    OWN_WRITE_MISSING,
    /** A connection's newest basis is older than something that it has shown. */
    BASIS_WENT_BACK,
    /** A sync read leaves out something that had been answered when it was sent. */
    STALE_SYNC,
    /** A date was answered from a basis that is not the last one at or before it. */
    CHANGED_DATE,
    /** An error that no fault excuses, such as an internal one. */
    UNEXPECTED_ERROR,
    /** A read failed although its peer was known to hold its basis. */
    KNOWN_BASIS_FAILED
  }

  @Override
  public String toString() {
    return kind + ": " + detail;
  }
}

package dev.varve.faults.check;

/**
 * One attempt by a client, with its answer. All the calls of a record are timed on one monotonic
 * clock, which is never compared with any other.
 */
public sealed interface Call {
  String peer();

  /** A peer that is called over HTTP has its node's name, and an embedded one has another. */
  default boolean isOverHttp() {
    return peer().startsWith("peer-");
  }

  /** Taken before the call was sent. */
  long sentNs();

  /** Taken after its answer came. */
  long doneNs();

  /** Returns the transaction that the answer shows to be committed, or 0. */
  long shownT();

  /**
   * An attempt to change a subject from one number to another. Attempts that share a key are alike.
   *
   * @param content a digest of the values sent, to be found again in {@link Entry#content}
   */
  record Swap(
      String peer,
      long sentNs,
      long doneNs,
      String key,
      String subject,
      long from,
      long to,
      long content,
      Outcome outcome)
      implements Call {
    @Override
    public long shownT() {
      return outcome instanceof Outcome.Saved saved ? saved.t() : 0;
    }
  }

  /**
   * A read of a subject.
   *
   * @param view names what was asked for, such as a pull or a history
   */
  record Read(
      String peer,
      long sentNs,
      long doneNs,
      String subject,
      String view,
      Moment moment,
      Answer answer)
      implements Call {
    @Override
    public long shownT() {
      return answer instanceof Answer.Found found ? found.t() : 0;
    }
  }
}

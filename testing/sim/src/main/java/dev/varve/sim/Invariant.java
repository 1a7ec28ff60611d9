package dev.varve.sim;

/** What must hold. The numbers are those in docs/reference/promises.md. */
public enum Invariant {
  /** 1: a transaction is synced on a majority of the log group before it is acknowledged. */
  ACKNOWLEDGED_IS_DURABLE,
  /** 1: a transaction is synced on a majority before the feed or a read of the log shows it. */
  PEERS_HEAR_ONLY_OF_COMMITS,
  /** 1, 8: a number that has been shown with one transaction never gets another. */
  ONE_HISTORY,
  /** 9: a transaction is numbered after all that were shown before it was first sent. */
  REAL_TIME_ORDER,
  /** 10: a write that was only ever refused is not in the log. */
  REFUSED_MEANS_NOT_SAVED,
  /** 2: the log and subscriptions give every transaction once and in order. */
  GAP_FREE_LOG,
  /** 2: only one attempt to write ever appends in an epoch. */
  ONE_WRITER_AN_EPOCH,
  /** 2: a transaction has the effect that its request has on the model, at its place in the log. */
  SERIAL_EFFECTS,
  /** 9: a conflict is one that the request met at some moment during its call. */
  CONFLICTS_ARE_REAL,
  /** 2, 5: every answer as of t is the model's, on any peer, at any later time. */
  UNCHANGING_PAST_ANSWERS,
  /** 3: a read is never older than its minT, its peer's own writes or its peer's last basis. */
  NEVER_OLDER_THAN_ASKED,
  /** 9: a synced read covers everything that anyone was shown before it began. */
  SYNC_IS_CURRENT,
  /**
   * 4: while only transactors fail, or nodes that can be spared, no read at a known basis fails.
   */
  READS_KEEP_WORKING,
  /** 6: instants rise, and none lands at or before a date that was settled or answered. */
  SETTLED_DATES_STAY,
  /** 6: one clock that is far ahead does not carry the settled date with it. */
  DATES_STAY_NEAR_THE_CLOCK,
  /** 7: a request is in the log at most once, and each of its replies is the same. */
  AT_MOST_ONCE,
  /** 8: nothing throws but the failures that the interface names, and no task dies. */
  NO_INTERNAL_ERROR,
  /** 11: storage says that it has recovered only while every segment in use has its copies. */
  RECOVERED_MEANS_COPIED,
  /** 11: a majority serves on its own, and once faults stop all recover with no operator. */
  PROGRESS
}

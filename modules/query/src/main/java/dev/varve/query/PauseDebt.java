package dev.varve.query;

import dev.varve.runtime.Pauses;

/**
 * Bounds how long a peer's long queries may keep its other reads waiting for the garbage collector.
 * Thread-safe.
 *
 * <p>A query that builds rows fast or keeps many causes pauses, and those stop every thread. The
 * pauses that fall while long queries run are a debt, which time pays off. While too much is owed
 * and other reads are coming in, long queries rest. With no other reads they never do.
 */
final class PauseDebt {
  /** The share of the time that may go to pauses: half of what a 99th percentile leaves out. */
  private static final double SHARE = 0.005;

  /** So much of each pause is not counted, since it delays a read no more than a fetch would. */
  private static final long HARMLESS_MS = 1;

  /** What may be owed without a rest, so that an occasional report runs at full speed. */
  private static final double CREDIT_NS = 50e6;

  /** More is forgiven, so that a query is not held up long after those that were to blame. */
  private static final double MOST_OWED_NS = 2 * CREDIT_NS;

  private static final long LATELY_NS = 1_000_000_000;

  private Pauses counted = Pauses.NONE;
  private double owedNs;
  private long paidUntilNs;
  private long otherReads;
  private long otherReadNs;

  PauseDebt(long nowNs) {
    paidUntilNs = nowNs;
    otherReadNs = nowNs - LATELY_NS;
  }

  /** Counts the pauses between two readings, unless another query has. */
  synchronized void add(Pauses before, Pauses after, long nowNs) {
    Pauses from = before.count() > counted.count() ? before : counted;
    if (after.count() > from.count()) {
      long ms = after.totalMs() - from.totalMs() - (after.count() - from.count()) * HARMLESS_MS;
      pay(nowNs);
      owedNs = Math.min(MOST_OWED_NS, owedNs + Math.max(0, ms) * 1e6);
      counted = after;
    }
  }

  /** Takes how many other reads the peer has answered so far. */
  synchronized boolean callsForRest(long reads, long nowNs) {
    if (reads > otherReads) {
      otherReads = reads;
      otherReadNs = nowNs;
    }
    pay(nowNs);
    return owedNs > CREDIT_NS && nowNs - otherReadNs < LATELY_NS;
  }

  private void pay(long nowNs) {
    owedNs = Math.max(0, owedNs - Math.max(0, nowNs - paidUntilNs) * SHARE);
    paidUntilNs = Math.max(paidUntilNs, nowNs);
  }
}

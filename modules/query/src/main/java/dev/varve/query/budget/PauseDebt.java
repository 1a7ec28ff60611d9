package dev.varve.query.budget;

import dev.varve.runtime.Pauses;

/**
 * Bounds how long a peer's long queries may keep its other reads waiting for the garbage collector.
 * Thread-safe.
 *
 * <p>A query that builds rows fast or keeps many causes pauses, and those stop every thread. The
 * pauses that fall while long queries run are a debt, which time pays off. While too much is owed
 * and other reads are coming in, long queries rest. With no other reads they never do.
 *
 * <p>The pauses that fall while reports run are also a second debt, which is paid off more slowly
 * and holds up only reports.
 */
public final class PauseDebt {
  /** The share of the time that may go to pauses: half of what a 99th percentile leaves out. */
  private static final double SHARE = 0.005;

  /**
   * A report goes on for so long that it spends the credit and then the whole share. At {@link
   * #SHARE}, that left too little of the percentile for reads that are slow for other reasons.
   */
  private static final double REPORTS_SHARE = SHARE / 2;

  /** So much of each pause is not counted, since it delays a read no more than a fetch would. */
  private static final long HARMLESS_MS = 1;

  /** What may be owed without a rest, so that an occasional report runs at full speed. */
  private static final double CREDIT_NS = 50e6;

  /** More is forgiven, so that a query is not held up long after those that were to blame. */
  private static final double MOST_OWED_NS = 2 * CREDIT_NS;

  private static final long LATELY_NS = 1_000_000_000;

  private final Account all;
  private final Account reports;
  private long otherReads;
  private long otherReadNs;

  public PauseDebt(long nowNs) {
    all = new Account(SHARE, nowNs);
    reports = new Account(REPORTS_SHARE, nowNs);
    otherReadNs = nowNs - LATELY_NS;
  }

  /** Counts the pauses between two readings, unless another query has. */
  public synchronized void add(Pauses before, Pauses after, boolean byReport, long nowNs) {
    all.add(before, after, nowNs);
    if (byReport) {
      reports.add(before, after, nowNs);
    }
  }

  /** Takes how many other reads the peer has answered so far. */
  synchronized boolean callsForRest(long reads, boolean ofReport, long nowNs) {
    if (reads > otherReads) {
      otherReads = reads;
      otherReadNs = nowNs;
    }
    return (all.isOverdrawn(nowNs) || (ofReport && reports.isOverdrawn(nowNs)))
        && nowNs - otherReadNs < LATELY_NS;
  }

  private static final class Account {
    private final double share;
    private Pauses counted = Pauses.NONE;
    private double owedNs;
    private long paidUntilNs;

    Account(double share, long nowNs) {
      this.share = share;
      this.paidUntilNs = nowNs;
    }

    void add(Pauses before, Pauses after, long nowNs) {
      Pauses from = before.count() > counted.count() ? before : counted;
      if (after.count() > from.count()) {
        long ms = after.totalMs() - from.totalMs() - (after.count() - from.count()) * HARMLESS_MS;
        pay(nowNs);
        owedNs = Math.min(MOST_OWED_NS, owedNs + Math.max(0, ms) * 1e6);
        counted = after;
      }
    }

    boolean isOverdrawn(long nowNs) {
      pay(nowNs);
      return owedNs > CREDIT_NS;
    }

    private void pay(long nowNs) {
      owedNs = Math.max(0, owedNs - Math.max(0, nowNs - paidUntilNs) * share);
      paidUntilNs = Math.max(paidUntilNs, nowNs);
    }
  }
}

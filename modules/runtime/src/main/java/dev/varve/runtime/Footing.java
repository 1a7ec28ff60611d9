package dev.varve.runtime;

/**
 * Which generation of the log group a node's answers rest on, and which it takes from others. The
 * first goes with every reply. So a node that knows the present group takes no acknowledgment,
 * refusal or news from a client of a former one. Thread-safe.
 */
public final class Footing {
  /** That of a storage node, and of any other that has yet to hear from the group. */
  static final long UNSTATED = -1;

  private volatile long own = UNSTATED;
  private volatile long least;
  private volatile long leastIfSlow;

  private Footing() {}

  public static Footing of(Host host) {
    return host.shared(Footing.class, Footing::new);
  }

  /**
   * Sets what this node's replies say.
   *
   * @param slow whether it learns of a change only by asking now and then, as no writer does
   */
  public void restOn(long generation, boolean slow) {
    own = generation << 1 | (slow ? 1 : 0);
  }

  /** Refuses replies that rest on an earlier generation, but for those of slow nodes. */
  public synchronized void require(long generation) {
    least = Math.max(least, generation);
  }

  /** Refuses those too. */
  public synchronized void requireOfAll(long generation) {
    leastIfSlow = Math.max(leastIfSlow, generation);
  }

  long own() {
    return own;
  }

  /** Generations of another recovery are left to the {@link Era}. */
  boolean admits(long theirs) {
    long generation = theirs >>> 1;
    long floor = (theirs & 1) == 1 ? leastIfSlow : least;
    return generation >= floor || generation >>> Integer.SIZE != floor >>> Integer.SIZE;
  }
}

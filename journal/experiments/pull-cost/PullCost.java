package dev.varve.bench;

import com.sun.management.ThreadMXBean;
import dev.varve.api.Basis;
import dev.varve.oracle.Dice;
import dev.varve.oracle.load.Claim;
import dev.varve.oracle.load.Scale;
import dev.varve.oracle.load.StandardLoad;
import dev.varve.peer.Varve;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.function.Function;

/** Makes a round of the standard load's reads, of claims that its peer has cached. */
public final class PullCost implements Function<Boolean, double[]> {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final long[] junk;
  private final boolean history;
  private final Target target;
  private final Claim[] claims;
  private final Basis[] bases;

  /** Draws the reads, and checks the answer to each. */
  public PullCost(String cluster, String kind, long[] junk) {
    this.junk = junk;
    history = kind.equals("history");
    target = new EmbeddedTarget(Varve.connect(Path.of(cluster)));
    StandardLoad load = StandardLoad.of(new Scale(1, 10_000, 6_000_000 / 22));
    Checker checker = new Checker(load, _ -> {});
    long ticks = load.past().ticksAt(load.past().lastT());
    claims = new Claim[history ? 250 : 1000];
    bases = new Basis[claims.length];
    for (int i = 0; i < claims.length; i++) {
      Dice dice = new Dice(7, i);
      claims[i] = load.readers().claim(dice, ticks);
      long t = load.past().tOf(load.readers().tickInLife(dice, claims[i], ticks));
      bases[i] = dice.percent(44) ? Basis.NEWEST.asOf(t) : Basis.NEWEST;
      if (history) {
        checker.checkHistory(claims[i], bases[i], target.history(claims[i], bases[i]));
      } else {
        checker.checkClaim(claims[i], bases[i], target.pull(claims[i], bases[i]));
      }
    }
  }

  /** Returns the thread's microseconds and the bytes allocated, for the mean read. */
  @Override
  public double[] apply(Boolean cold) {
    int reads = cold ? 250 : claims.length;
    long ns = 0;
    long bytes = -THREADS.getCurrentThreadAllocatedBytes();
    for (int i = 0; i < reads; i++) {
      for (int at = 0; cold && at < junk.length; at += 8) {
        junk[at]++;
      }
      ns -= THREADS.getCurrentThreadCpuTime();
      Object _ = history ? target.history(claims[i], bases[i]) : target.pull(claims[i], bases[i]);
      ns += THREADS.getCurrentThreadCpuTime();
    }
    bytes += THREADS.getCurrentThreadAllocatedBytes();
    return new double[] {ns / 1e3 / reads, (double) bytes / reads};
  }
}

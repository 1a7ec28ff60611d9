package dev.varve.index.run;

import dev.varve.model.VarveException;
import dev.varve.storage.SegmentId;
import java.util.List;

/**
 * A run as a root lists it. It holds every datom with t in ({@code afterT}, {@code lastT}].
 *
 * @param job the job that wrote all its segments
 * @param digest the order-free {@code DatomDigest} of its datoms, which adds up across runs
 * @param bytes its stored size, for one copy
 */
public record RunRef(
    SegmentId.Job job, long afterT, long lastT, long datoms, long digest, long bytes) {
  /** Throws unless each run starts where the one before it ends, and the first after a given t. */
  public static void checkTiling(long afterT, List<RunRef> runs) {
    long t = afterT;
    for (RunRef run : runs) {
      if (run.afterT() != t) {
        throw VarveException.corrupt(run + " stands where a run after t = " + t + " belongs");
      }
      t = run.lastT();
    }
  }
}

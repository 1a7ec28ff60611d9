package dev.varve.index.run;

import dev.varve.runtime.Host;
import dev.varve.storage.SegmentId;
import dev.varve.storage.SegmentReader;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Opens runs for reading. The {@link Runs} of one opener share its caches. Thread-safe. */
public final class RunOpener {
  public RunOpener(Host host, SegmentReader reader, RunConfig config) {}

  /** Opens runs that tile (0, t], oldest first. Runs that are still open cost no fetch. */
  public CompletableFuture<Runs> open(List<RunRef> runs) {
    throw new UnsupportedOperationException();
  }

  /** Lists every segment of a run. */
  public CompletableFuture<List<SegmentId>> segments(RunRef run) {
    throw new UnsupportedOperationException();
  }

  /**
   * Reads every order of a run back, and checks it against the others and against the reference's
   * count and digest. Blocks.
   *
   * @throws VarveException corrupt, naming what differs
   */
  public void verify(RunRef run) {
    throw new UnsupportedOperationException();
  }
}

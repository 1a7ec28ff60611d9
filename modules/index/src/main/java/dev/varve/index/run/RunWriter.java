package dev.varve.index.run;

import dev.varve.model.Frame;
import dev.varve.model.Schema;
import dev.varve.runtime.Host;
import dev.varve.storage.SegmentId;
import dev.varve.storage.SegmentStore;
import java.util.List;

/** Writes runs, from the log or from other runs. Thread-safe. Its methods block. */
public final class RunWriter {
  /** Paces a merge. Its workers call it concurrently. */
  public interface Throttle {
    Throttle NONE = _ -> {};

    /** Hears of bytes about to be stored. May block to slow the merge, or throw to end it. */
    void pass(long bytes);
  }

  public RunWriter(Host host, SegmentStore store, RunConfig config) {}

  /** Writes the run of some consecutive transactions, at least one. */
  public RunRef write(SegmentId.Job job, List<Frame> frames, Schema schemaAfter) {
    throw new UnsupportedOperationException();
  }

  /** Writes the run that holds what some neighbouring runs do, given oldest first. */
  public RunRef merge(
      SegmentId.Job job, List<RunRef> neighbours, Schema schema, Throttle throttle) {
    throw new UnsupportedOperationException();
  }
}

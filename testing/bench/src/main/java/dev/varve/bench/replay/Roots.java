package dev.varve.bench.replay;

import dev.varve.index.run.RunConfig;
import dev.varve.index.run.Runs;
import dev.varve.index.run.read.RunOpener;
import dev.varve.runtime.Host;
import dev.varve.storage.SegmentReader;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;

/** The index as peers find it after each flush. */
public interface Roots {
  /**
   * Starts one peer's reader, which opens the root of a flush.
   *
   * @param metered to be put before storage
   */
  IntFunction<CompletableFuture<Runs>> reader(
      Host host, RunConfig config, UnaryOperator<SegmentReader> metered);

  static Roots of(Recording recording) {
    return (host, config, metered) -> {
      RunOpener opener = new RunOpener(host, metered.apply(recording.storage()), config);
      return flush -> opener.open(recording.root(flush));
    };
  }
}

package dev.varve.index.run.verify;

import dev.varve.index.run.format.AttributeStats;
import dev.varve.index.run.format.ValueFilter;
import dev.varve.index.run.read.OpenRun;
import dev.varve.runtime.Host;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;

/** Gives the ranges of one attribute a single copy of its filter. Thread-safe. */
final class SharedFilters {
  private static final int KEPT = 4;

  private final Host host;
  private final OpenRun run;
  private final SequencedMap<Integer, CompletableFuture<ValueFilter>> recent =
      new LinkedHashMap<>();

  SharedFilters(Host host, OpenRun run) {
    this.host = host;
    this.run = run;
  }

  /** Blocks. */
  ValueFilter get(AttributeStats stats) {
    return host.await(load(stats));
  }

  private synchronized CompletableFuture<ValueFilter> load(AttributeStats stats) {
    if (recent.size() == KEPT && !recent.containsKey(stats.a())) {
      recent.pollFirstEntry();
    }
    return recent.computeIfAbsent(
        stats.a(), unused -> host.spawnHeavy("filter", () -> ValueFilter.read(run, stats)));
  }
}

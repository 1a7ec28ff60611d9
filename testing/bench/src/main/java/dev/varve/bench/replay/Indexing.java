package dev.varve.bench.replay;

import dev.varve.index.run.RunConfig;
import dev.varve.index.run.RunRef;
import dev.varve.index.run.write.RunWriter;
import dev.varve.memstore.MemorySegments;
import dev.varve.model.Frame;
import dev.varve.model.Schema;
import dev.varve.runtime.Host;
import dev.varve.storage.SegmentId;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Flushes and merges as the indexer does under a steady load: every so many runs of one size become
 * one. Replaced runs stay in storage until they are collected.
 */
public final class Indexing {
  private final MemorySegments storage;
  private final RunWriter writer;
  private final int fanIn;
  private final List<RunRef> runs = new ArrayList<>();
  private final List<SegmentId.Job> replaced = new ArrayList<>();
  private int flushes;
  private long jobs;

  public Indexing(Host host, MemorySegments storage, RunConfig config, int fanIn) {
    this.storage = storage;
    this.writer = new RunWriter(host, storage, config);
    this.fanIn = fanIn;
  }

  /** Returns the root after a flush and the merges that it makes due. */
  public List<RunRef> flush(List<Frame> frames, Schema schema) {
    runs.add(writer.write(new SegmentId.Job(1, ++jobs), frames, schema));
    for (int left = ++flushes; left % fanIn == 0; left /= fanIn) {
      List<RunRef> newest = runs.subList(runs.size() - fanIn, runs.size());
      RunRef merged =
          writer.merge(
              new SegmentId.Job(1, ++jobs), List.copyOf(newest), schema, RunWriter.Throttle.NONE);
      newest.forEach(run -> replaced.add(run.job()));
      newest.clear();
      runs.add(merged);
    }
    return List.copyOf(runs);
  }

  public void collect() {
    CompletableFuture<?> _ = storage.delete(replaced);
    replaced.clear();
  }
}

package dev.varve.db;

import dev.varve.index.run.RunConfig;
import dev.varve.index.run.RunRef;
import dev.varve.index.run.Runs;
import dev.varve.index.run.read.RunOpener;
import dev.varve.index.run.write.RunWriter;
import dev.varve.memstore.MemorySegments;
import dev.varve.model.Frame;
import dev.varve.model.Schema;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import dev.varve.storage.SegmentId;
import dev.varve.storage.SegmentReader;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Real runs in memory, flushed and compacted when a test says so. */
public final class RealStorage {
  final MemorySegments segments = new MemorySegments();

  Runnable beforeRead = () -> {};
  private final Host host;
  private final RunConfig config;
  private final RunWriter writer;
  private final RunOpener opener;
  private final List<RunRef> runs = new CopyOnWriteArrayList<>();
  private long jobs;

  public RealStorage(Host host, RunConfig config) {
    this.host = host;
    this.config = config;
    writer = new RunWriter(host, segments, config);
    opener = new RunOpener(host, segments, config);
  }

  /** Opens a database that has nothing cached, not even blocks. */
  public TieredDb open(DbConfig dbConfig) {
    SegmentReader watched =
        (requests, priority) ->
            Unit.done().thenRun(beforeRead).thenCompose(_ -> segments.read(requests, priority));
    RunOpener cold = new RunOpener(host, watched, config);
    return new TieredDb(
        host,
        host.await(cold.open(List.copyOf(runs))),
        () -> cold.open(List.copyOf(runs)),
        dbConfig);
  }

  public Runs flush(List<Frame> frames, Schema schema) {
    runs.add(writer.write(new SegmentId.Job(1, ++jobs), frames, schema));
    return host.await(opener.open(List.copyOf(runs)));
  }

  /** Merges the newest runs, and deletes them. */
  void compact(int count, Schema schema) {
    int first = Math.max(0, runs.size() - count);
    List<RunRef> old = List.copyOf(runs.subList(first, runs.size()));
    RunRef merged =
        writer.merge(new SegmentId.Job(1, ++jobs), old, schema, RunWriter.Throttle.NONE);
    runs.removeAll(old);
    runs.add(merged);
    host.await(segments.delete(old.stream().map(RunRef::job).toList()));
  }
}

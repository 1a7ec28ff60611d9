package dev.varve.index.run;

import dev.varve.index.run.read.RunOpener;
import dev.varve.index.run.write.RunWriter;
import dev.varve.memstore.MemorySegments;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.Schema;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimWorld;
import dev.varve.storage.SegmentId;
import java.util.ArrayList;
import java.util.List;

/** Storage in memory, with a writer on it and the runs that it has written. */
public final class Shelf {
  public final SimWorld world;
  public final Host host;
  public final MemorySegments store = new MemorySegments();
  public final List<RunRef> runs = new ArrayList<>();
  private final RunWriter writer;
  private long jobs;

  public Shelf(long seed, RunConfig config) {
    world = new SimWorld(seed);
    host = world.host("indexer", Role.INDEXER);
    writer = new RunWriter(host, store, config);
  }

  long indexedT() {
    return runs.isEmpty() ? 0 : runs.getLast().lastT();
  }

  RunRef flush(History history, long upToT) {
    List<Frame> frames = history.frames.subList((int) indexedT(), (int) upToT);
    runs.add(writer.write(new SegmentId.Job(1, jobs++), frames, history.schema.asOf(upToT)));
    return runs.getLast();
  }

  public RunRef flush(History history) {
    return flush(history, history.t());
  }

  public RunRef merge(int from, int to, Schema schema) {
    List<RunRef> inputs = runs.subList(from, to);
    RunRef merged =
        writer.merge(new SegmentId.Job(1, jobs++), inputs, schema, RunWriter.Throttle.NONE);
    inputs.clear();
    runs.add(from, merged);
    return merged;
  }

  public RunOpener opener(RunConfig config) {
    return new RunOpener(host, store, config);
  }

  public Runs open(RunConfig config) {
    return host.await(opener(config).open(runs));
  }

  public List<Datom> fetch(Runs from, Runs.Read read) {
    return host.await(from.fetch(List.of(read), 1_000_000)).getFirst().datoms();
  }

  public static List<Datom> scan(Runs from, Runs.Read read) {
    List<Datom> datoms = new ArrayList<>();
    from.scan(read).forEachRemaining(datoms::add);
    return datoms;
  }
}

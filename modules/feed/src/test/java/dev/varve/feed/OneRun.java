package dev.varve.feed;

import dev.varve.index.root.StoredDatabase;
import dev.varve.index.run.RunConfig;
import dev.varve.index.run.RunOpener;
import dev.varve.index.run.RunRef;
import dev.varve.index.run.RunWriter;
import dev.varve.index.run.Runs;
import dev.varve.memstore.MemorySegments;
import dev.varve.model.Batch;
import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Instants;
import dev.varve.model.Position;
import dev.varve.model.Schema;
import dev.varve.runtime.Host;
import dev.varve.storage.SegmentId;
import dev.varve.storage.SegmentReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** A database of one transaction, in one real run. */
final class OneRun implements StoredDatabase {
  final MemorySegments keepers = new MemorySegments();
  private final Host host;
  private final RunRef run;

  OneRun(Host host, List<Datom> facts) {
    this.host = host;
    List<Datom> datoms = new ArrayList<>(facts);
    datoms.add(new Datom(Ids.transaction(1), BuiltIns.TX_INSTANT, Instants.ofMicros(1), 1, true));
    run =
        new RunWriter(host, keepers, RunConfig.defaults())
            .write(
                new SegmentId.Job(1, 1),
                List.of(Frame.of(1, 1, datoms, Map.of(), 0)),
                Schema.BUILT_IN.with(datoms));
  }

  CompletableFuture<Runs> open(Host reader, SegmentReader segments) {
    return new RunOpener(reader, segments, RunConfig.defaults()).open(List.of(run));
  }

  @Override
  public CompletableFuture<Opened> newest() {
    return open(host, keepers).thenApply(runs -> new Opened(null, runs));
  }

  @Override
  public CompletableFuture<Position> indexed() {
    return CompletableFuture.completedFuture(Position.start(true));
  }

  @Override
  public CompletableFuture<Batch> log(long afterT, int maxBytes) {
    throw new UnsupportedOperationException();
  }
}

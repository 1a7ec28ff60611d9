package dev.varve.indexer;

import dev.varve.index.log.Stretch;
import dev.varve.index.root.Catalog;
import dev.varve.index.run.RunRef;
import dev.varve.storage.SegmentId;
import java.util.List;
import java.util.Optional;

/** What a compactor has to know of its kind of piece. */
interface Pieces<T> {
  IndexerTerm.Kind kind();

  List<T> listed(Catalog catalog);

  long size(T piece);

  long lastT(T piece);

  /** Returns a piece that should be written again alone. */
  default Optional<T> outdated(Catalog catalog) {
    return Optional.empty();
  }

  Task task(SegmentId.Job job, List<T> neighbours, Catalog catalog);

  Catalog replaced(Catalog catalog, List<T> neighbours, Task.Made made);

  record OfRuns(TaskRunner runner) implements Pieces<RunRef> {
    @Override
    public IndexerTerm.Kind kind() {
      return IndexerTerm.Kind.RUN;
    }

    @Override
    public List<RunRef> listed(Catalog catalog) {
      return catalog.root().runs();
    }

    @Override
    public long size(RunRef run) {
      return run.datoms();
    }

    @Override
    public long lastT(RunRef run) {
      return run.lastT();
    }

    @Override
    public Optional<RunRef> outdated(Catalog catalog) {
      return runner.lackingAnIndex(catalog.root());
    }

    @Override
    public Task task(SegmentId.Job job, List<RunRef> runs, Catalog catalog) {
      return new Task.MergeRuns(job, runs, listed(catalog));
    }

    @Override
    public Catalog replaced(Catalog catalog, List<RunRef> runs, Task.Made made) {
      return catalog.merged(runs, made.runs().getFirst());
    }
  }

  record OfStretches() implements Pieces<Stretch> {
    @Override
    public IndexerTerm.Kind kind() {
      return IndexerTerm.Kind.STRETCH;
    }

    @Override
    public List<Stretch> listed(Catalog catalog) {
      return catalog.log().stretches();
    }

    @Override
    public long size(Stretch stretch) {
      return stretch.frameBytes();
    }

    @Override
    public long lastT(Stretch stretch) {
      return stretch.lastT();
    }

    @Override
    public Task task(SegmentId.Job job, List<Stretch> stretches, Catalog catalog) {
      return new Task.MergeStretches(job, stretches, catalog.log());
    }

    @Override
    public Catalog replaced(Catalog catalog, List<Stretch> stretches, Task.Made made) {
      return catalog.merged(stretches, made.stretches().getFirst());
    }
  }
}

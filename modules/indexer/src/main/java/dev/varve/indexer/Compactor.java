package dev.varve.indexer;

import dev.varve.index.log.Stretch;
import dev.varve.index.root.Catalog;
import dev.varve.index.run.RunRef;
import dev.varve.index.run.RunWriter;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import dev.varve.storage.SegmentId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * Merges neighbouring pieces of one kind, runs or stretches, as their {@link Tiering} advises. Each
 * tier has its own places for merges, so a large one never keeps small pieces waiting.
 */
final class Compactor<T> {
  /** Writes one piece in the place of several, and publishes it. */
  private interface Merger<T> {
    void merge(SegmentId.Job job, List<T> neighbours, RunWriter.Throttle throttle);
  }

  private record Pieces<T>(
      Term.Kind kind,
      Tiering tiering,
      Function<Catalog, List<T>> listed,
      ToLongFunction<T> size,
      Function<Catalog, Optional<T>> outdated,
      Merger<T> merger) {}

  private record Running<T>(List<T> neighbours, int tier, CompletableFuture<Unit> done) {}

  private static final int MERGES_PER_TIER = 2;

  /** Stands for the tier of a piece that is written again alone, to add an index to it. */
  private static final int REWRITE = -1;

  private final Host host;
  private final Term term;
  private final Pacer pacer;
  private final Pieces<T> pieces;
  private final LongAdder merges;
  private final List<Running<T>> running = new ArrayList<>();
  private volatile boolean hurry;

  private Compactor(Host host, Term term, Pacer pacer, Pieces<T> pieces) {
    this.host = host;
    this.term = term;
    this.pacer = pacer;
    this.pieces = pieces;
    merges = host.metrics().counter("indexer_merges", "Merges of runs or of sealed stretches");
  }

  static Compactor<RunRef> ofRuns(
      Host host, Term term, Pacer pacer, Workshop workshop, Tiering tiering) {
    Merger<RunRef> merger =
        (job, runs, throttle) -> {
          RunRef merged = workshop.mergeRuns(job, runs, term.catalog().root(), throttle);
          term.update(catalog -> catalog.merged(runs, merged));
        };
    return new Compactor<>(
        host,
        term,
        pacer,
        new Pieces<>(
            Term.Kind.RUN,
            tiering,
            c -> c.root().runs(),
            RunRef::datoms,
            c -> workshop.lackingAnIndex(c.root()),
            merger));
  }

  static Compactor<Stretch> ofStretches(
      Host host, Term term, Pacer pacer, Workshop workshop, Tiering tiering) {
    Merger<Stretch> merger =
        (job, stretches, throttle) -> {
          Stretch merged = workshop.mergeStretches(job, stretches, term.catalog().log(), throttle);
          term.update(catalog -> catalog.merged(stretches, merged));
        };
    return new Compactor<>(
        host,
        term,
        pacer,
        new Pieces<>(
            Term.Kind.STRETCH,
            tiering,
            c -> c.log().stretches(),
            Stretch::frameBytes,
            _ -> Optional.empty(),
            merger));
  }

  /** Starts the merges that are due and have a place. For one thread. */
  void step() {
    // A merge publishes before it is done, so the catalog must be read second.
    running.removeIf(merge -> merge.done().isDone());
    Catalog catalog = term.catalog();
    List<T> listed = pieces.listed().apply(catalog);
    Set<T> busy = new HashSet<>();
    running.forEach(merge -> busy.addAll(merge.neighbours()));
    long[] sizes =
        listed.stream()
            .mapToLong(p -> busy.contains(p) ? Tiering.BUSY : pieces.size().applyAsLong(p))
            .toArray();
    boolean live = catalog.root().indexed().live();
    hurry = !live || pieces.tiering().isBehind(sizes);
    for (Tiering.Merge due : (live ? pieces.tiering() : pieces.tiering().forImport()).due(sizes)) {
      if (running.stream().filter(merge -> merge.tier() == due.tier()).count() < MERGES_PER_TIER) {
        start(listed.subList(due.from(), due.to()), due.tier());
      }
    }
    if (running.stream().noneMatch(merge -> merge.tier() == REWRITE)) {
      pieces
          .outdated()
          .apply(catalog)
          .filter(piece -> running.stream().noneMatch(m -> m.neighbours().contains(piece)))
          .ifPresent(piece -> start(List.of(piece), REWRITE));
    }
  }

  private void start(List<T> neighbours, int tier) {
    CompletableFuture<Unit> done =
        host.spawnHeavy("merge", () -> term.retry("a merge", () -> merge(neighbours)));
    term.watch(done);
    running.add(new Running<>(neighbours, tier, done));
  }

  private Unit merge(List<T> neighbours) {
    SegmentId.Job job = term.begin(pieces.kind());
    try {
      pieces
          .merger()
          .merge(
              job,
              neighbours,
              bytes -> {
                term.checkNotEnded();
                pacer.pass(bytes, hurry);
              });
      merges.increment();
      return Unit.UNIT;
    } finally {
      term.finish(job);
    }
  }
}

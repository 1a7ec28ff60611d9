package dev.varve.indexer;

import dev.varve.index.root.Catalog;
import dev.varve.index.run.write.RunWriter;
import dev.varve.model.Search;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import dev.varve.storage.SegmentId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/**
 * Merges neighbouring pieces of one kind, runs or stretches, as their {@link Tiering} advises. Each
 * tier has its own places for merges, so a large one never keeps small pieces waiting.
 */
final class Compactor<T> {
  private record Running<T>(List<T> neighbours, int tier, CompletableFuture<Unit> done) {}

  private static final int MERGES_PER_TIER = 2;

  /** Stands for the tier of a piece that is written again alone, to add an index to it. */
  private static final int REWRITE = -1;

  /** The tiers of large runs count from here, and have one place each. */
  private static final int LARGE = 100;

  private final Host host;
  private final IndexerTerm term;
  private final Pacer pacer;
  private final TaskRunner runner;
  private final IndexScheduler scheduler;
  private final Pieces<T> pieces;
  private final Tiering tiering;
  private final Duration longestRest;
  private final LongAdder merges;
  private final List<Running<T>> running = new ArrayList<>();
  private final Set<T> unmerged = new HashSet<>();
  private volatile boolean behind;
  private volatile long sizeToMerge;

  Compactor(
      Host host,
      IndexerTerm term,
      Pacer pacer,
      TaskRunner runner,
      IndexScheduler scheduler,
      Pieces<T> pieces,
      Tiering tiering,
      Duration longestRest) {
    this.longestRest = longestRest;
    this.host = host;
    this.term = term;
    this.pacer = pacer;
    this.runner = runner;
    this.scheduler = scheduler;
    this.pieces = pieces;
    this.tiering = tiering;
    merges = host.metrics().counter("indexer_merges", "Merges of runs or of sealed stretches");
  }

  /** Starts the merges that are due and have a place. For one thread. */
  void step() {
    // A merge publishes before it is done, so the catalog must be read second.
    running.removeIf(merge -> merge.done().isDone());
    Catalog catalog = term.catalog();
    List<T> listed = pieces.listed(catalog);
    long[] sizes = sizes(listed);
    behind = tiering.isBehind(listed.stream().mapToLong(pieces::size).toArray());
    int imported = Search.first(listed.size(), i -> pieces.lastT(listed.get(i)) > catalog.liveT());
    List<Tiering.Merge> ofImport =
        tiering.dueInImport(Arrays.copyOf(sizes, imported), catalog.root().indexed().live());
    start(ofImport, listed, true);
    if (catalog.root().indexed().live()) {
      if (!ofImport.isEmpty()) {
        Arrays.fill(sizes, 0, imported, Tiering.BUSY);
      }
      start(tiering.due(sizes), listed, false);
      if (pieces.kind() == IndexerTerm.Kind.RUN) {
        startLarge(listed);
      }
    }
    if (running.stream().noneMatch(merge -> merge.tier() == REWRITE)) {
      pieces
          .outdated(catalog)
          .filter(piece -> running.stream().noneMatch(m -> m.neighbours().contains(piece)))
          .ifPresent(piece -> start(List.of(piece), REWRITE, !catalog.root().indexed().live()));
    }
    running.forEach(merge -> unmerged.addAll(merge.neighbours()));
    sizeToMerge = unmerged.stream().mapToLong(pieces::size).sum();
    unmerged.clear();
  }

  /** Returns the size of the pieces whose merges are due or under way. */
  long sizeToMerge() {
    return sizeToMerge;
  }

  private long[] sizes(List<T> listed) {
    Set<T> busy = new HashSet<>();
    running.forEach(merge -> busy.addAll(merge.neighbours()));
    return listed.stream()
        .mapToLong(piece -> busy.contains(piece) ? Tiering.BUSY : pieces.size(piece))
        .toArray();
  }

  private void startLarge(List<T> listed) {
    for (Tiering.Merge due : tiering.dueAmongLarge(sizes(listed))) {
      unmerged.addAll(listed.subList(due.from(), due.to()));
      int tier = LARGE + due.tier();
      if (running.stream().noneMatch(merge -> merge.tier() == tier)) {
        start(List.copyOf(listed.subList(due.from(), due.to())), tier, false);
      }
    }
  }

  private void start(List<Tiering.Merge> merges, List<T> listed, boolean imported) {
    int places = MERGES_PER_TIER + (imported ? scheduler.helpers() : 0);
    for (Tiering.Merge due : merges) {
      unmerged.addAll(listed.subList(due.from(), due.to()));
      if (running.stream().filter(merge -> merge.tier() == due.tier()).count() < places) {
        start(List.copyOf(listed.subList(due.from(), due.to())), due.tier(), imported);
      }
    }
  }

  private void start(List<T> neighbours, int tier, boolean imported) {
    CompletableFuture<Unit> done =
        host.spawnHeavy("merge", () -> insist(() -> merge(neighbours, imported, tier >= LARGE)));
    term.watch(done);
    running.add(new Running<>(neighbours, tier, done));
  }

  /**
   * A merge that has no room takes what there is, so it leaves flushes ever more time between
   * tries.
   */
  private Unit insist(Supplier<Unit> merge) {
    AtomicLong restNs = new AtomicLong();
    return term.retry(
        "a merge",
        () -> {
          if (restNs.get() > 0) {
            host.awaitAtMost(Duration.ofNanos(restNs.get()), term.ended());
            term.checkNotEnded();
          }
          long startNs = host.nowNs();
          try {
            return merge.get();
          } finally {
            restNs.updateAndGet(
                last -> Math.min(longestRest.toNanos(), 2 * last + host.nowNs() - startNs));
          }
        });
  }

  /**
   * A merge of imported pieces, or one that is behind, is not paced, and a standby may do it. One
   * of large runs takes hours, and is never in a hurry.
   */
  private Unit merge(List<T> neighbours, boolean imported, boolean large) {
    if (!new HashSet<>(pieces.listed(term.catalog())).containsAll(neighbours)) {
      // One of them was lost, and has been made again.
      return Unit.UNIT;
    }
    SegmentId.Job job = term.begin(pieces.kind());
    try {
      Task task = pieces.task(job, neighbours, term.catalog());
      RunWriter.Throttle throttle =
          bytes -> {
            term.checkNotEnded();
            if (large) {
              pacer.passLarge(bytes);
            } else {
              pacer.pass(bytes, imported || behind);
            }
          };
      Task.Made made =
          scheduler.perform(
              task,
              imported || (behind && !large),
              () -> runner.make(task, imported ? TaskRunner.hurried(throttle) : throttle));
      term.update(catalog -> pieces.replaced(catalog, neighbours, made));
      merges.increment();
      return Unit.UNIT;
    } finally {
      term.finish(job);
    }
  }
}

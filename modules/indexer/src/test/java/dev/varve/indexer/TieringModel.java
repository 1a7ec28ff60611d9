package dev.varve.indexer;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.LongSupplier;

/**
 * Runs the real policy on sizes alone, with merges that take no time. Prints the journal's tables.
 */
final class TieringModel {
  private final Tiering policy;
  private final List<Long> sizes = new ArrayList<>();
  private long flushed;
  private long written;
  private long flushes;
  private long openSum;
  private long mostOpen;
  private long mostRuns;
  private boolean mergesLarge;

  TieringModel(Tiering policy) {
    this.policy = policy;
  }

  void grow(long total, LongSupplier flushSize) {
    while (flushed < total) {
      sizes.add(flushSize.getAsLong());
      flushed += sizes.getLast();
      written += sizes.getLast();
      while (mergeOnce()) {
        // One merge may fill the tier above.
      }
      long open = sizes.stream().filter(size -> size < policy.largeSize()).count();
      mostRuns = Math.max(mostRuns, sizes.size());
      flushes++;
      openSum += open;
      mostOpen = Math.max(mostOpen, open);
    }
  }

  private boolean mergeOnce() {
    long[] now = sizes.stream().mapToLong(size -> size).toArray();
    List<Tiering.Merge> due = policy.due(now);
    due = due.isEmpty() && mergesLarge ? policy.dueAmongLarge(now) : due;
    for (Tiering.Merge merge : due.reversed()) {
      List<Long> neighbours = sizes.subList(merge.from(), merge.to());
      long merged = neighbours.stream().mapToLong(size -> size).sum();
      neighbours.clear();
      neighbours.add(merged);
      written += merged;
    }
    return !due.isEmpty();
  }

  TieringModel mergingLarge() {
    mergesLarge = true;
    return this;
  }

  long mostRuns() {
    return mostRuns;
  }

  double writes() {
    return (double) written / (double) flushed;
  }

  long mostOpen() {
    return mostOpen;
  }

  long largest() {
    return Collections.max(sizes);
  }

  private static void print(String label, Tiering policy, long total, LongSupplier flushSize) {
    TieringModel model = new TieringModel(policy);
    model.grow(total, flushSize);
    System.out.printf(
        "| %s | %d | %.2f | %.1f | %d | %d | %,d |%n",
        label,
        policy.fanIn(),
        model.writes(),
        (double) model.openSum / (double) model.flushes,
        model.mostOpen,
        model.sizes.stream().filter(size -> size >= policy.largeSize()).count(),
        model.largest());
  }

  public static void main(String[] args) {
    long facts = 5_000_000_000L;
    Tiering runs = IndexerConfig.defaults().runTiers();
    for (int fanIn : new int[] {2, 3, 4, 6, 8, 12, 16, 32}) {
      Tiering policy = new Tiering(fanIn, runs.smallSize(), runs.largeSize());
      print("200,000 facts", policy, facts, () -> 200_000);
    }
    Random random = new Random(1);
    print("5,000 facts", runs, facts, () -> 5000);
    print(
        "1 to 4 million, log-uniform",
        runs,
        facts,
        () -> (long) Math.pow(4e6, random.nextDouble()));
    print("import, 3.5 million", runs.forImport(), facts, () -> 3_500_000);
    print("import, 1 million", runs.forImport(), facts, () -> 1_000_000);
    print("import, 3.5 million, live policy", runs, facts, () -> 3_500_000);
    Tiering log = IndexerConfig.defaults().logTiers();
    print("log, 4 MB", log, 20 * facts, () -> 4_000_000);
    print("log, 100 kB", log, 20 * facts, () -> 100_000);
    print("log, import, 64 MiB", log.forImport(), 20 * facts, () -> 64 << 20);
  }
}

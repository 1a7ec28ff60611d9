package dev.varve.transactor.refusals;

import dev.varve.index.refusal.HashSegment;
import dev.varve.index.refusal.KeyTable;
import dev.varve.index.refusal.RefusalJobs;
import dev.varve.index.refusal.RefusalRefs.Tables;
import dev.varve.index.refusal.RefusedKey;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import dev.varve.storage.Block;
import dev.varve.storage.SegmentId;
import dev.varve.storage.SegmentStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Writes, merges and deletes the tables of refusals. For one task, and its methods block.
 *
 * <p>Four tables of about one size are merged into one. A merge goes a segment at a time, and the
 * smallest goes first, so a long one holds up neither flushes nor other merges.
 */
final class RefusalCompactor {
  private static final class Merge {
    final List<KeyTable> inputs;
    final KeyTable output;
    int written;

    /** About how many the written parts have, now that repeats are gone. */
    long keys;

    Merge(List<KeyTable> inputs, KeyTable output) {
      this.inputs = inputs;
      this.output = output;
    }

    boolean isWritten() {
      return written == output.parts();
    }
  }

  private static final int FAN_IN = 4;
  private static final int FILTERS_PER_STEP = 32;

  private final Host host;
  private final SegmentStore store;
  private final RefusalTables tables;
  private final RefusalFilters filters;
  private final int keysPerPart;
  private final List<Merge> merges = new ArrayList<>();

  private Set<SegmentId.Job> unusedBefore = Set.of();

  /** While the list is incomplete, only these tables of keys are known to be needless. */
  private final Set<SegmentId.Job> mergedAway = new HashSet<>();

  private boolean hasFilters;

  RefusalCompactor(
      Host host,
      SegmentStore store,
      RefusalTables tables,
      RefusalFilters filters,
      int keysPerPart) {
    this.host = host;
    this.store = store;
    this.tables = tables;
    this.filters = filters;
    this.keysPerPart = keysPerPart;
  }

  /** Lists a table of these keys. */
  void flush(List<RefusedKey> keys, long nextPage) {
    hasFilters = false;
    Tables before = tables.listed();
    List<KeyTable> listed = new ArrayList<>(before.keys());
    if (!keys.isEmpty()) {
      KeyTable table = KeyTable.plan(host.secrets(), keys.size(), keysPerPart);
      host.await(
          Unit.all(
              table.segments().stream()
                  .map(id -> putSmall(id, table.encode(id.part(), keys)))
                  .toList()));
      listed.add(table);
    }
    tables.publish(new Tables(nextPage, before.recoveries(), listed));
  }

  /** Reads some filters or does some merging, and tells whether there was any to do. */
  boolean step() {
    if (!hasFilters) {
      // A merge's output is listed only once its filters are here, or every key would be fetched.
      List<KeyTable> wanted = new ArrayList<>(tables.listed().keys());
      merges.stream().filter(Merge::isWritten).forEach(merge -> wanted.add(merge.output));
      hasFilters = filters.follow(wanted, FILTERS_PER_STEP);
      if (!hasFilters) {
        return true;
      }
    }
    planMerges();
    Merge merge =
        merges.stream().min(Comparator.comparingLong(one -> one.output.keys())).orElse(null);
    if (merge == null) {
      return false;
    }
    if (merge.isWritten()) {
      List<KeyTable> keys = new ArrayList<>(tables.listed().keys());
      keys.removeAll(merge.inputs);
      keys.add(new KeyTable(merge.output.job(), merge.keys));
      tables.publish(withKeys(keys));
      merges.remove(merge);
      if (tables.isIncomplete()) {
        merge.inputs.forEach(input -> mergedAway.add(input.job()));
      }
    } else {
      host.await(host.spawnHeavy("merge-refusals", () -> writeNextPart(merge)));
    }
    hasFilters = !merge.isWritten();
    return true;
  }

  /** Lists any tables that a recovery has left with keepers which were silent. */
  void takeBack() {
    if (tables.isIncomplete()) {
      Set<SegmentId.Job> own = new HashSet<>(mergedAway);
      merges.forEach(merge -> own.add(merge.output.job()));
      hasFilters = false;
      tables.takeBack(own);
    }
  }

  /**
   * Deletes whatever is not in use, and so the words of refusals that 0.6.0 stored. A table of keys
   * gets until the next sweep, since a lookup or a backup may be reading it.
   */
  void sweep() {
    List<SegmentId.Job> found = host.await(store.jobs());
    Tables before = tables.listed();
    Set<SegmentId.Job> used = new HashSet<>();
    before.keys().forEach(table -> used.add(table.job()));
    merges.forEach(merge -> used.add(merge.output.job()));
    List<SegmentId.Job> unused =
        found.stream().filter(job -> job.holdsRefusals() && !used.contains(job)).toList();
    List<SegmentId.Job> due =
        unused.stream()
            .filter(job ->
                !RefusalJobs.isKeyTable(job)
                    || (unusedBefore.contains(job)
                        && (!tables.isIncomplete() || mergedAway.contains(job))))
            .toList();
    unusedBefore = new HashSet<>(unused);
    if (!due.isEmpty()) {
      // This settles any change in doubt, and proves that no successor had made what was found.
      tables.publish(withKeys(before.keys()));
      hasFilters = false;
      host.await(store.delete(due));
    }
  }

  private CompletableFuture<Unit> putSmall(SegmentId segment, List<Block> blocks) {
    filters.add(segment, blocks);
    return store.put(segment, blocks);
  }

  private void planMerges() {
    List<KeyTable> free = new ArrayList<>(tables.listed().keys());
    merges.forEach(merge -> free.removeAll(merge.inputs));
    Map<Integer, List<KeyTable>> tiers = new TreeMap<>();
    for (KeyTable table : free) {
      tiers
          .computeIfAbsent(Long.numberOfLeadingZeros(table.keys()) / 2, _ -> new ArrayList<>())
          .add(table);
    }
    for (List<KeyTable> tier : tiers.values()) {
      if (tier.size() >= FAN_IN) {
        long keys = tier.stream().mapToLong(KeyTable::keys).sum();
        merges.add(new Merge(tier, KeyTable.plan(host.secrets(), keys, keysPerPart)));
      }
    }
  }

  /** The same inputs give the same bytes, so this can be repeated after a failure. */
  private Unit writeNextPart(Merge merge) {
    int part = merge.written;
    SegmentId segment = RefusalJobs.segment(merge.output.job(), part);
    List<RefusedKey> keys = merge.output.gather(part, merge.inputs, host, store);
    List<Block> blocks = merge.output.encode(part, keys);
    host.await(store.put(segment, blocks));
    if (!host.await(store.checkCopies(List.of(segment)))) {
      throw new VarveException(ErrorCode.UNAVAILABLE, segment + " has too few sound copies");
    }
    merge.written++;
    merge.keys += blocks.getFirst().payload().length / HashSegment.FILTER_BYTES_PER_ROW;
    return Unit.UNIT;
  }

  private Tables withKeys(List<KeyTable> keys) {
    Tables now = tables.listed();
    return new Tables(now.firstPage(), now.recoveries(), keys);
  }
}

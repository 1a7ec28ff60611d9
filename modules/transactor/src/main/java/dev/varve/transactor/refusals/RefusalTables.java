package dev.varve.transactor.refusals;

import dev.varve.index.refusal.HashSegment;
import dev.varve.index.refusal.KeyTable;
import dev.varve.index.refusal.RefusalJobs;
import dev.varve.index.refusal.RefusalRefs;
import dev.varve.index.refusal.RefusalRefs.Tables;
import dev.varve.index.refusal.RefusedKey;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.storage.BlockRequest;
import dev.varve.storage.SegmentId;
import dev.varve.storage.SegmentReader;
import dev.varve.storage.SegmentReader.Priority;
import dev.varve.storage.SegmentStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;

/** The refusals that are in segments, as one writer lists and reads them. Thread-safe. */
final class RefusalTables {
  private final Host host;
  private final WritersRefs refs;
  private final SegmentStore store;
  private final RefusalFilters filters;
  private final int keysPerPart;
  private final LongAdder fetches;
  private volatile Tables listed;

  /** Shuts earlier writers out of the list. Blocks. */
  RefusalTables(
      Host host, WritersRefs refs, SegmentStore store, RefusalFilters filters, int keysPerPart) {
    this.host = host;
    this.refs = refs;
    this.store = store;
    this.filters = filters;
    this.keysPerPart = keysPerPart;
    this.fetches =
        host.metrics()
            .counter("transactor_refusal_fetches", "Keys that were looked for in stored refusals");
    this.listed = refs.takeOver(RefusalRefs.TABLES);
    if (isIncomplete() && listed.recoveries() != ~refs.recoveries()) {
      relist();
    }
  }

  Tables listed() {
    return listed;
  }

  /** Blocks. One task at a time may call it. */
  void publish(Tables tables) {
    refs.replace(RefusalRefs.TABLES, tables);
    listed = tables;
  }

  boolean mayHold(long hash) {
    return !requests(hash).isEmpty();
  }

  /** Blocks only if {@link #mayHold}. */
  long level(RefusedKey.Name name) {
    List<BlockRequest> requests = requests(name.hash());
    if (requests.isEmpty()) {
      return RefusedKey.NEVER;
    }
    fetches.increment();
    return HashSegment.rows(
            host.await(store.read(requests, Priority.SHORT)), name.hash(), name.hash())
        .stream()
        .map(RefusedKey::of)
        .filter(key -> key.name().covers(name))
        .mapToLong(RefusedKey::level)
        .max()
        .orElse(RefusedKey.NEVER);
  }

  /** Returns one reply, or none if the segment has been deleted or lost. */
  static CompletableFuture<List<BlockRequest.Reply>> readUnlessGone(
      SegmentReader reader, BlockRequest request, Priority priority) {
    return reader
        .read(List.of(request), priority)
        .exceptionally(failure -> {
          VarveException e = VarveException.from(failure);
          if (e.code() != ErrorCode.GONE && e.code() != ErrorCode.CORRUPT) {
            throw e;
          }
          return List.of();
        });
  }

  private List<BlockRequest> requests(long hash) {
    List<BlockRequest> requests = new ArrayList<>(0);
    for (KeyTable table : listed.keys()) {
      SegmentId segment = table.segmentOf(hash);
      if (filters.mayHold(segment, hash)) {
        requests.add(HashSegment.rowsOf(segment, hash, hash));
      }
    }
    return requests;
  }

  /**
   * A recovery may have put back a list whose tables have been merged and deleted since. Whatever
   * whole tables the keepers have take their place.
   */
  private void relist() {
    List<KeyTable> keys = new ArrayList<>();
    for (KeyTable table : listed.keys()) {
      if (host.await(store.unseen(table.segments())).stream().noneMatch(this::isGone)) {
        keys.add(table);
      }
    }
    for (SegmentId.Job job : host.await(store.jobs())) {
      if (isUnlisted(job, keys)
          && host.await(store.unseen(KeyTable.found(job, keysPerPart).segments())).isEmpty()) {
        keys.add(KeyTable.found(job, keysPerPart));
      }
    }
    // The complement says that this much is done, and that silent keepers may have more.
    publish(new Tables(listed.firstPage(), ~refs.recoveries(), keys));
  }

  /**
   * Tells whether a keeper that has been silent since a recovery may have a table that it lacks.
   */
  boolean isIncomplete() {
    return listed.recoveries() != refs.recoveries();
  }

  /**
   * Lists the tables of keepers that have returned since. Blocks.
   *
   * @param own the tables that this writer is making, or has merged away
   */
  void takeBack(Set<SegmentId.Job> own) {
    List<SegmentId.Job> all =
        host.await(store.everyJob().thenApply(Optional::of).exceptionally(_ -> Optional.empty()))
            .orElse(null);
    boolean isComplete = all != null;
    List<KeyTable> keys = new ArrayList<>(listed.keys());
    for (SegmentId.Job job : all == null ? host.await(store.jobs()) : all) {
      if (isUnlisted(job, keys) && !own.contains(job)) {
        KeyTable table = KeyTable.found(job, keysPerPart);
        // A lone copy may be left of a table that was deleted. If not, repair will make another.
        if (host.await(store.checkCopies(table.segments()))) {
          keys.add(table);
        } else {
          isComplete = isComplete && table.segments().stream().anyMatch(this::isGone);
        }
      }
    }
    if (isComplete || keys.size() > listed.keys().size()) {
      publish(
          new Tables(
              listed.firstPage(), isComplete ? refs.recoveries() : listed.recoveries(), keys));
    }
  }

  private static boolean isUnlisted(SegmentId.Job job, List<KeyTable> keys) {
    return RefusalJobs.isKeyTable(job) && keys.stream().noneMatch(table -> table.job().equals(job));
  }

  /** Throws if keepers that may have it do not answer. */
  private boolean isGone(SegmentId segment) {
    return host.await(readUnlessGone(store, HashSegment.filterOf(segment), Priority.SHORT))
        .isEmpty();
  }
}

package dev.varve.transactor.refusals;

import dev.varve.index.refusal.RefusalRefs;
import dev.varve.index.refusal.RefusalRefs.Batch;
import dev.varve.index.refusal.RefusedKey;
import dev.varve.index.refusal.RefusedKey.Name;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import dev.varve.storage.SegmentStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Every key that has ever been refused. One writer has it for one term. Thread-safe.
 *
 * <p>A refusal waits in a {@link RefusalQueue}, is stored in the {@link RefusalJournal} before
 * anyone hears of it, and moves on to the {@link RefusalTables}. It reaches each before it leaves
 * the last, so a lookup that goes in that order misses none.
 */
public final class Refusals implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Refusals.class);
  private static final Duration POLL = Duration.ofMillis(50);
  private static final Duration AFTER_FAILURE = Duration.ofSeconds(1);

  /** Keepers that get new segments all the time never report that every one has its copies. */
  private static final Duration FLUSH_EVERY = Duration.ofSeconds(1);

  private final Host host;
  private final RefusalConfig config;
  private final RefusalQueue queue;
  private final RefusalJournal journal;
  private final RefusalTables tables;
  private final RefusalCompactor compactor;

  /** The levels that the tables may lack. */
  private final Map<Name, Long> unflushed = new ConcurrentHashMap<>();

  private volatile boolean cannotFlush;
  private volatile boolean closed;

  // The task of the upkeep owns these.
  private @Nullable OldRefusals old;
  private long flushedNs;
  private long sweptNs;
  private String lastTrouble = "";

  /** Shuts earlier writers out, and reads what they refused. Blocks. */
  public Refusals(
      Host host,
      WritersRefs refs,
      SegmentStore store,
      RefusalFilters filters,
      RefusalConfig config) {
    this.host = host;
    this.config = config;
    CompletableFuture<OldRefusals> earlier = host.spawn(() -> new OldRefusals(host, refs));
    CompletableFuture<RefusalRefs.Head> head = host.spawn(() -> refs.takeOver(RefusalRefs.HEAD));
    this.tables = new RefusalTables(host, refs, store, filters, config.keysPerPart());
    this.journal =
        new RefusalJournal(
            host, refs, config.pageBytes(), host.await(head), tables.listed().firstPage());
    this.compactor = new RefusalCompactor(host, store, tables, filters, config.keysPerPart());
    this.queue =
        new RefusalQueue(host, this::awaitJournal, keys -> journal.append(new Batch(keys)));
    this.flushedNs = host.nowNs();
    // The first sweep comes early, or a run of short terms would never have one.
    this.sweptNs = host.nowNs() - config.sweepEvery().toNanos() * 9 / 10;
    journal.batches().forEach(batch -> batch.keys().forEach(this::raise));
    OldRefusals found = host.await(earlier);
    found.keys.forEach(this::raise);
    this.old = found.keys.isEmpty() ? null : found;
  }

  /** Starts to flush, merge and erase, until it is closed. */
  public void startUpkeep() {
    host.spawn(() -> {
      while (!closed) {
        boolean flushed = attempt(this::flush);
        boolean swept = attempt(this::sweep);
        boolean merged = attempt(compactor::step);
        if (!flushed && !swept && !merged) {
          host.await(host.delay(POLL));
        }
      }
      return Unit.UNIT;
    });
  }

  @Override
  public void close() {
    closed = true;
    queue.close();
  }

  /** Tells, from memory and without blocking, that a key has never been refused. */
  public boolean rulesOut(Name name) {
    return unflushedLevel(name) == RefusedKey.NEVER && !tables.mayHold(name.hash());
  }

  /** Returns the highest level at which a key was refused. Blocks unless {@link #rulesOut}. */
  public long level(Name name) {
    return Math.max(unflushedLevel(name), tables.level(name));
  }

  /**
   * Notes a refusal at once, and returns the number to {@link #store} it by. Throws {@code
   * OVERLOADED} if there is no room, and then it must not be given.
   */
  public long add(RefusedKey key) {
    if (queue.isFull() || isStuck()) {
      throw new VarveException(
          ErrorCode.OVERLOADED,
          "this transaction would be refused, and the transactor cannot store any more refusals just now");
    }
    raise(key);
    return queue.add(key);
  }

  /** Returns the number of the last refusal that was added. */
  public long last() {
    return queue.last();
  }

  /** As {@link RefusalQueue#store}. */
  public CompletableFuture<Unit> store(long number) {
    return queue.store(number);
  }

  private void raise(RefusedKey key) {
    unflushed.merge(key.name(), key.level(), Math::max);
  }

  private long unflushedLevel(Name name) {
    return Math.max(
        unflushed.getOrDefault(name, RefusedKey.NEVER),
        unflushed.getOrDefault(Name.unchecked(name.hash()), RefusedKey.NEVER));
  }

  private boolean isStuck() {
    return (cannotFlush || closed) && journal.isFull();
  }

  private void awaitJournal() {
    journal.rest();
    while (journal.isFull()) {
      if (isStuck()) {
        throw new VarveException(ErrorCode.UNAVAILABLE, "the keepers take no segments");
      }
      host.await(host.delay(POLL.dividedBy(10)));
    }
  }

  /** Runs one duty of the upkeep, and tells whether it did anything. An Error ends only that. */
  private boolean attempt(BooleanSupplier duty) {
    try {
      return !closed && duty.getAsBoolean();
    } catch (RuntimeException | Error thrown) {
      VarveException e = VarveException.from(thrown);
      if (!closed && e.code() != ErrorCode.FENCED && !e.code().label().equals(lastTrouble)) {
        LOG.warn("{} cannot keep up its tables of refusals: {}", host.name(), e.getMessage());
      }
      lastTrouble = e.code().label();
      host.await(host.delay(AFTER_FAILURE));
      return false;
    }
  }

  private boolean flush() {
    RefusalJournal.Backlog backlog = journal.backlog();
    OldRefusals earlier = old;
    boolean hasRested = host.nowNs() - flushedNs >= FLUSH_EVERY.toNanos();
    int duePages = hasRested ? config.flushPages() : RefusalRefs.PAGES / 2;
    if (earlier == null && backlog.pages().size() < duePages) {
      return false;
    }
    flushedNs = host.nowNs();
    List<RefusedKey> keys = new ArrayList<>();
    if (earlier != null) {
      keys.addAll(earlier.keys);
    }
    backlog.pages().forEach(page -> page.batches().forEach(batch -> keys.addAll(batch.keys())));
    boolean failed = true;
    try {
      compactor.flush(keys, backlog.nextPage());
      failed = false;
    } finally {
      cannotFlush = failed;
    }
    journal.drop(backlog);
    keys.forEach(key -> unflushed.remove(key.name(), key.level()));
    if (earlier != null) {
      earlier.erase();
      old = null;
    }
    return true;
  }

  private boolean sweep() {
    if (host.nowNs() - sweptNs < config.sweepEvery().toNanos()) {
      return false;
    }
    sweptNs = host.nowNs();
    compactor.sweep();
    compactor.takeBack();
    return true;
  }
}

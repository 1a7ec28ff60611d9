package dev.varve.transactor;

import dev.varve.index.refusal.HashSegment.Row;
import dev.varve.index.refusal.RefusalRefs;
import dev.varve.index.refusal.RefusalRefs.Batch;
import dev.varve.index.refusal.RefusalRefs.Period;
import dev.varve.index.refusal.RefusedKey;
import dev.varve.index.refusal.RefusedKey.Name;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import dev.varve.storage.SegmentId;
import dev.varve.storage.SegmentStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Every key that has ever been refused, and for ten minutes what each request was told. One writer
 * has it for one term. Thread-safe.
 *
 * <p>A refusal waits in a {@link RefusalQueue}, is stored in the {@link RefusalJournal} before
 * anyone hears of it, and moves on to the {@link RefusalTables}. It reaches each before it leaves
 * the last, so a lookup that goes in that order misses none.
 */
final class Refusals implements AutoCloseable {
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
  private final ReplyCipher cipher;
  private final ReplyExpiry expiry;
  private final LongReplies longReplies;

  /** The levels that the tables may lack. */
  private final Map<Name, Long> unflushed = new ConcurrentHashMap<>();

  private volatile @Nullable OldRefusals old;
  private volatile boolean cannotFlush;
  private volatile boolean closed;

  // The task of the upkeep owns these.
  private long flushedNs;
  private long sweptNs;
  private String lastTrouble = "";

  /** Shuts earlier writers out, and reads what they refused. Blocks. */
  Refusals(
      Host host,
      WritersRefs refs,
      SegmentStore store,
      RefusalFilters filters,
      LogClock clock,
      RefusalConfig config) {
    this.host = host;
    this.config = config;
    CompletableFuture<OldRefusals> earlier = host.spawn(() -> new OldRefusals(host, refs));
    CompletableFuture<RefusalRefs.Head> head = host.spawn(() -> refs.takeOver(RefusalRefs.HEAD));
    this.tables = new RefusalTables(host, refs, store, filters, config.keysPerPart());
    this.journal =
        new RefusalJournal(
            host, refs, config.pageBytes(), host.await(head), tables.listed().firstPage());
    this.cipher = new ReplyCipher(host, store, clock);
    this.expiry = new ReplyExpiry(host, clock);
    this.longReplies = new LongReplies(host, expiry);
    this.compactor =
        new RefusalCompactor(host, store, tables, filters, expiry, config.keysPerPart());
    this.queue = new RefusalQueue(host, this::awaitJournal, this::append);
    this.flushedNs = host.nowNs();
    // The first sweep comes early, or a run of short terms would never have one.
    this.sweptNs = host.nowNs() - config.sweepEvery().toNanos() * 9 / 10;
    journal.batches().forEach(batch -> batch.keys().forEach(this::raise));
    OldRefusals found = host.await(earlier);
    found.keys.forEach(this::raise);
    this.old = found.keys.isEmpty() ? null : found;
  }

  /** Starts to flush, merge and erase, until it is closed. */
  void startUpkeep() {
    host.spawn(() -> {
      while (!closed) {
        boolean flushed = attempt(this::flush);
        boolean caughtUp = attempt(this::storeReplies);
        boolean swept = attempt(this::sweep);
        boolean merged = attempt(compactor::step);
        if (!flushed && !caughtUp && !swept && !merged) {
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
  boolean rulesOut(Name name) {
    return unflushedLevel(name) == RefusedKey.NEVER && !tables.mayHold(name.hash());
  }

  /** Returns the highest level at which a key was refused. Blocks unless {@link #rulesOut}. */
  long level(Name name) {
    return Math.max(unflushedLevel(name), tables.level(name));
  }

  /** Returns what a request under a key was told, unless that has been erased. Blocks. */
  Optional<byte[]> reply(Name name, long request) {
    List<Row> queued = queue.replies(name);
    OldRefusals earlier = old;
    Stream<Row> journaled =
        journal.batches().stream()
            .filter(batch -> batch.keys().stream().anyMatch(key -> key.name().equals(name)))
            .flatMap(batch -> open(batch).stream());
    return Stream.of(
            earlier == null ? Stream.<Row>of() : earlier.replies.stream(),
            journaled,
            queued.stream())
        .flatMap(rows -> rows)
        .filter(row -> row.hash() == request)
        .findFirst()
        .or(() -> tables.replies(request, expiry).stream().findFirst())
        .map(Row::value);
  }

  /** Returns a reply that was too long for the journal, unless it has been erased. Blocks. */
  Optional<byte[]> longReply(long hash) {
    return longReplies
        .find(hash)
        .or(() -> tables.replies(hash, expiry).stream().findFirst())
        .map(Row::value);
  }

  /** As {@link LongReplies#mayBeGiven}. */
  CompletableFuture<Unit> mayBeGiven(long hash, OptionalLong byNs) {
    return longReplies.mayBeGiven(hash, byNs);
  }

  /**
   * Notes a refusal at once, and returns the number to {@link #store} it by. Throws {@code
   * OVERLOADED} if there is no room, and then it must not be given.
   */
  long add(RefusedKey key, List<Row> replies) {
    requireRoom(!queue.isFull() && !isStuck());
    raise(key);
    return queue.add(key, replies);
  }

  /** As {@link #add(RefusedKey, List)}, where the journal gets only a shortened reply. */
  long add(RefusedKey key, List<Row> shortened, Row whole) {
    requireRoom(!longReplies.isFull());
    long number = add(key, shortened);
    longReplies.add(number, whole);
    return number;
  }

  private static void requireRoom(boolean hasRoom) {
    if (!hasRoom) {
      throw new VarveException(
          ErrorCode.OVERLOADED,
          "this transaction would be refused, and the transactor cannot store any more refusals just now");
    }
  }

  /** Returns the number of the last refusal that was added. */
  long last() {
    return queue.last();
  }

  /** As {@link RefusalQueue#store}. */
  CompletableFuture<Unit> store(long number) {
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

  private List<Row> open(Batch batch) {
    return expiry.hasPassed(batch.period().untilMicros()) ? List.of() : cipher.open(batch);
  }

  /** A secret that its writer failed to store cannot be ruled out while a keeper is down. */
  private List<Row> openToFlush(Batch batch) {
    try {
      return open(batch);
    } catch (VarveException e) {
      if (journal.isFull()) {
        cipher.giveUp(batch.period());
      }
      throw e;
    }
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

  private void append(List<RefusedKey> keys, List<Row> replies) {
    journal.append(cipher.seal(keys, replies));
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
    Map<Long, List<Row>> replies = new TreeMap<>();
    if (earlier != null) {
      keys.addAll(earlier.keys);
      replies.put(cipher.untilMicros(), new ArrayList<>(earlier.replies));
    }
    boolean failed = true;
    try {
      for (RefusalRefs.Page page : backlog.pages()) {
        for (Batch batch : page.batches()) {
          keys.addAll(batch.keys());
          replies
              .computeIfAbsent(batch.period().untilMicros(), _ -> new ArrayList<>())
              .addAll(openToFlush(batch));
        }
      }
      replies.values().removeIf(List::isEmpty);
      compactor.flush(keys, replies, backlog.nextPage());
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

  private boolean storeReplies() {
    cipher.putAgain(expiry);
    long stored = queue.stored();
    Period period = cipher.current();
    return period != null
        && longReplies.flush(
            stored,
            period.untilMicros(),
            replies -> compactor.flush(List.of(), replies, tables.listed().firstPage()));
  }

  private boolean sweep() {
    if (host.nowNs() - sweptNs < config.sweepEvery().toNanos()) {
      return false;
    }
    sweptNs = host.nowNs();
    compactor.sweep(this::secretsInUse);
    compactor.takeBack();
    return true;
  }

  /** Also forgets the others. */
  private Set<SegmentId.Job> secretsInUse() {
    Set<Period> periods = new HashSet<>();
    Optional.ofNullable(cipher.current()).ifPresent(periods::add);
    journal.batches().forEach(batch -> periods.add(batch.period()));
    Set<Long> dates = new HashSet<>();
    periods.forEach(period -> dates.add(period.untilMicros()));
    tables.listed().replies().forEach(table -> dates.add(table.untilMicros()));
    expiry.forgetAllBut(dates);
    periods.removeIf(period -> expiry.hasPassed(period.untilMicros()));
    cipher.forgetAllBut(periods);
    return periods.stream().map(Period::secret).collect(Collectors.toSet());
  }
}

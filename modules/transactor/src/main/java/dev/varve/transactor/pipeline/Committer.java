package dev.varve.transactor.pipeline;

import dev.varve.feed.FeedServer;
import dev.varve.model.Batch;
import dev.varve.model.Position;
import dev.varve.runtime.Host;
import dev.varve.runtime.Loop;
import dev.varve.runtime.Unit;
import dev.varve.storage.LogWriter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/**
 * The last stage: appends groups to the log, and then answers and publishes, in order.
 *
 * <p>It never waits to fill a group. Groups grow only while every append slot is taken. Near
 * members get one slot, since each append wakes ten threads, and a second would only queue for
 * their disks.
 *
 * <p>It appends even when it has nothing, so that a long transaction in the stage before does not
 * cause a failover. While it is itself too busy to, a thread that does nothing else keeps the
 * lease.
 */
public final class Committer implements AutoCloseable {
  /** Encoding more takes longer than waking a thread, and would hold up the serial stage. */
  private static final int LONG_GROUP_BYTES = 32 << 10;

  /** There is a further slot for each such time that the quickest appends take. */
  private static final long NS_PER_SLOT = Duration.ofMillis(1).toNanos();

  /** A stage that has appended nothing for longer is stuck, and should lose the lease. */
  private static final long LONGEST_BUSY_NS = Duration.ofSeconds(2).toNanos();

  private final Host host;
  private final LogWriter writer;
  private final FeedServer feed;
  private final TransactorConfig config;
  private final Consumer<Throwable> fail;
  private final Loop loop;
  private final Loop lease;
  private final LongAdder appends;
  private final LongAdder transactions;
  private final LongAdder facts;
  private final Deque<Group> waiting = new ArrayDeque<>();
  private CompletableFuture<Unit> lastCommit = Unit.done();
  private Position sent;
  private boolean appendedSinceWatermark;
  private volatile long appendedNs;
  private int inFlight;
  private long quickestNs = Long.MAX_VALUE / 2;
  private volatile Position committed;

  public Committer(
      Host host,
      LogWriter writer,
      Position start,
      FeedServer feed,
      TransactorConfig config,
      Consumer<Throwable> fail) {
    this.host = host;
    this.writer = writer;
    this.feed = feed;
    this.config = config;
    this.fail = fail;
    this.sent = start;
    this.committed = start;
    this.appends = host.metrics().counter("transactor_appends", "Groups and watermarks appended");
    this.transactions = host.metrics().counter("transactions", "Transactions committed");
    this.facts = host.metrics().counter("transactor_facts", "Facts committed");
    this.loop = host.newStrand("commit");
    this.lease = host.newLoop("lease");
    this.appendedNs = host.nowNs();
    loop.every(config.watermarkEvery(), this::appendIfIdle);
    lease.every(config.watermarkEvery(), this::renewIfBusy);
  }

  public Position committed() {
    return committed;
  }

  /** Takes over the group that follows the last one given. */
  void commit(Group group) {
    if (group.bytes > LONG_GROUP_BYTES) {
      loop.executeBlocking(() -> enqueue(group));
    } else {
      loop.execute(() -> enqueue(group));
    }
  }

  /** Calls back with a committed position, once a quorum asked from now on confirms the epoch. */
  void confirm(Consumer<Position> then) {
    loop.execute(() -> {
      Group group = new Group(waiting.isEmpty() ? sent : waiting.getLast().end);
      group.onConfirm.add(then);
      enqueue(group);
    });
  }

  @Override
  public void close() {
    lease.close();
    loop.close();
  }

  private void enqueue(Group group) {
    Group last = waiting.peekLast();
    if (last != null && last.bytes + group.bytes <= config.groupBytes()) {
      last.absorb(group);
    } else {
      waiting.add(group);
    }
    send();
  }

  private void renewIfBusy() {
    long sinceNs = host.nowNs() - appendedNs;
    if (sinceNs > 3 * config.watermarkEvery().toNanos() && sinceNs < LONGEST_BUSY_NS) {
      writer.renew();
    }
  }

  private void appendIfIdle() {
    if (!appendedSinceWatermark && inFlight < config.appendsInFlight()) {
      occupySlot(append(new Group(sent)));
    }
    appendedSinceWatermark = false;
  }

  private void send() {
    while (!waiting.isEmpty() && inFlight < slotsFor(waiting.element())) {
      Group group = waiting.remove();
      if (group.end.isAfter(sent)) {
        occupySlot(confirmed(group, append(group)));
      } else if (!group.onConfirm.isEmpty()) {
        occupySlot(confirmed(group, lastCommit));
      }
    }
  }

  private long slotsFor(Group group) {
    return group.bytes > LONG_GROUP_BYTES
        ? config.appendsInFlight()
        : Math.min(config.appendsInFlight(), 1 + quickestNs / NS_PER_SLOT);
  }

  private CompletableFuture<Unit> append(Group group) {
    long startNs = host.nowNs();
    Batch batch = new Batch(group.frames, group.end);
    sent = group.end;
    appendedSinceWatermark = true;
    appendedNs = startNs;
    appends.increment();
    lastCommit =
        lastCommit.thenCombineAsync(
            writer.append(batch), (_, _) -> finish(batch, group, startNs), loop);
    return lastCommit;
  }

  private Unit finish(Batch batch, Group group, long startNs) {
    // It creeps up, to follow members that have moved away.
    quickestNs = Math.min(host.nowNs() - startNs, quickestNs + NS_PER_SLOT / 100);
    committed = batch.end();
    group.onCommit.forEach(Runnable::run);
    feed.publish(batch);
    transactions.add(batch.frames().size());
    batch.frames().forEach(frame -> facts.add(frame.datomCount()));
    return Unit.UNIT;
  }

  private CompletableFuture<?> confirmed(Group group, CompletableFuture<Unit> commit) {
    if (group.onConfirm.isEmpty()) {
      return commit;
    }
    return commit.runAfterBothAsync(
        writer.confirm(), () -> group.onConfirm.forEach(then -> then.accept(group.end)), loop);
  }

  private void occupySlot(CompletableFuture<?> until) {
    inFlight++;
    until.whenCompleteAsync(
        (_, failure) -> {
          if (failure != null) {
            fail.accept(failure);
          } else {
            inFlight--;
            send();
          }
        },
        loop);
  }
}

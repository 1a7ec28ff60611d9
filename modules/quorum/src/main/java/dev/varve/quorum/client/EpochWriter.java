package dev.varve.quorum.client;

import dev.varve.model.Batch;
import dev.varve.model.ErrorCode;
import dev.varve.model.Frame;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
import dev.varve.quorum.client.QuorumCall.Electorate;
import dev.varve.quorum.protocol.LogConfig;
import dev.varve.quorum.protocol.LogRecord;
import dev.varve.quorum.protocol.Mark;
import dev.varve.quorum.protocol.Protocol;
import dev.varve.quorum.protocol.Protocol.Append;
import dev.varve.quorum.protocol.Protocol.Beat;
import dev.varve.quorum.protocol.Protocol.Claim;
import dev.varve.quorum.protocol.Protocol.Verdict;
import dev.varve.quorum.protocol.Protocol.Vote;
import dev.varve.quorum.protocol.Stamp;
import dev.varve.runtime.Host;
import dev.varve.runtime.Loop;
import dev.varve.runtime.Network;
import dev.varve.runtime.Unit;
import dev.varve.storage.LogWriter;
import dev.varve.storage.tail.Group;
import dev.varve.storage.tail.Group.Member;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends each append to every member, and commits it when a quorum has synced it. It keeps nothing
 * that is committed: a member that missed some copies it from the others. Its state belongs to a
 * loop of its own.
 */
final class EpochWriter implements LogWriter {
  private static final int MAX_CALLS_PER_MEMBER = 1024;
  private static final int TICKS_BETWEEN_RESENDS = 4;
  private static final int MAX_BYTES_TO_OVERTAKE = 1 << 20;
  private static final int SLOW_BYTES_PER_MS = 4000;
  private static final Duration ANNOUNCE_AFTER = Duration.ofMillis(5);

  /** An append or a confirmation that a caller is waiting for. */
  private record Call(CompletableFuture<Unit> future) {}

  private record Pending(LogRecord record, long sinceNs, Call done) {}

  /**
   * How far a member has got.
   *
   * @param number the last append that it answered. A watermark may repeat a mark, and must not be
   *     committed by answers from before it was sent
   */
  private record Ack(Stamp stamp, Mark mark, long number) implements Stamp.Stamped {
    Ack then(Ack later) {
      return stamp.equals(later.stamp)
          ? new Ack(stamp, mark.max(later.mark), Math.max(number, later.number))
          : later;
    }
  }

  /** The way to one member. */
  private static final class Link {
    private final Member member;
    private long nextNumber;
    private int calls;
    private long bytes;
    private boolean refusesClock;
    private boolean awaited;
    private int silentTicks;

    Link(Member member) {
      this.member = member;
    }
  }

  private final Electorate electorate;
  private final Host host;
  private final LogConfig config;
  private final Loop loop;
  private final Claim claim;
  private final Position start;
  private final LongConsumer onFenced;
  private final LongConsumer commitTime;
  private final CompletableFuture<VarveException> ended = new CompletableFuture<>();
  private final Set<Call> unanswered = new LinkedHashSet<>();
  private final NavigableMap<Long, Pending> pending = new TreeMap<>();
  private final Map<String, Link> links = new TreeMap<>();
  private final Map<String, Ack> acks = new TreeMap<>();
  private final List<Call> unconfirmed = new ArrayList<>();
  private volatile Group group;

  /** The latest group that a member has named without fencing this writer. */
  private Group named;

  private Mark last;
  private volatile @Nullable Mark committed;
  private Position told = Position.start(false);
  private long appended;
  private int stalledTicks;
  private int unheardTicks;
  private int idleTicks;
  private boolean confirming;
  private boolean announcementIsDue;

  /** Takes over a log that ends at a mark. Nothing is committed until the first append is. */
  EpochWriter(
      Electorate electorate, Group group, Claim claim, Mark recovered, LongConsumer onFenced) {
    this.electorate = electorate;
    this.host = electorate.host();
    this.config = electorate.config();
    this.loop = host.newStrand("log-writer");
    this.claim = claim;
    this.start = recovered.position();
    this.onFenced = onFenced;
    this.commitTime = host.metrics().timer("log_commit", "Time from an append to its commit");
    this.group = group;
    this.named = group;
    this.last = new Mark(claim.epoch(), start, recovered.hash());
    loop.every(config.tick(), this::tick);
  }

  @Override
  public long epoch() {
    return claim.epoch();
  }

  @Override
  public Position start() {
    return start;
  }

  @Override
  public CompletableFuture<Unit> append(Batch batch) {
    return submit(done -> {
      if (batch.afterT() != last.t() || last.position().isAfter(batch.end())) {
        end(
            VarveException.invalid(
                "a batch from t=%d to %s does not follow %s"
                    .formatted(batch.afterT(), batch.end(), last.position())));
        return;
      }
      enqueue(batch, done);
    });
  }

  /** Appends a transaction whatever its number, as one record that spans the gap. */
  CompletableFuture<Unit> skipTo(Frame frame) {
    return submit(done ->
        enqueue(
            new Batch(List.of(frame), new Position(frame.t(), frame.instantMicros(), false)),
            done));
  }

  private void enqueue(Batch batch, Call done) {
    LogRecord record = LogRecord.of(last, batch);
    last = record.mark();
    pending.put(appended++, new Pending(record, host.nowNs(), done));
    links().forEach(this::send);
  }

  @Override
  public void renew() {
    loop.execute(() -> {
      // While an append is pending, the ticks see to it.
      if (pending.isEmpty() && !ended.isDone()) {
        announce(true);
      }
    });
  }

  @Override
  public CompletableFuture<Unit> confirm() {
    return submit(done -> {
      unconfirmed.add(done);
      confirmAll();
    });
  }

  @Override
  public CompletableFuture<VarveException> ended() {
    return ended.copy();
  }

  @Override
  public void close() {
    end(new VarveException(ErrorCode.UNAVAILABLE, "the writer of epoch " + epoch() + " closed"));
  }

  /** Runs a step on the loop, with a future that fails if this writer ends first. */
  private CompletableFuture<Unit> submit(Consumer<Call> step) {
    Call done = new Call(new CompletableFuture<>());
    synchronized (unanswered) {
      if (ended.isDone()) {
        return CompletableFuture.failedFuture(ended.resultNow());
      }
      unanswered.add(done);
    }
    loop.execute(() -> {
      if (!ended.isDone()) {
        step.accept(done);
      }
    });
    return done.future;
  }

  private void succeed(Call done) {
    synchronized (unanswered) {
      if (ended.isDone()) {
        return;
      }
      unanswered.remove(done);
    }
    done.future.complete(Unit.UNIT);
  }

  private void end(VarveException reason) {
    if (!ended.complete(reason)) {
      return;
    }
    List<Call> failed;
    synchronized (unanswered) {
      failed = List.copyOf(unanswered);
      unanswered.clear();
    }
    announceLastCommit();
    QuorumLog.release(electorate, claim);
    failed.forEach(done -> done.future.completeExceptionally(reason));
    loop.execute(loop::close);
  }

  /**
   * A successor can take promises before the members have compared their logs. They could then not
   * prove this writer's last commits, and no one could read those until a successor had committed.
   */
  private void announceLastCommit() {
    Beat beat = new Beat(claim, committed, false);
    group.everyone().forEach(m -> electorate.call(m, Protocol.BEAT, beat));
  }

  /**
   * Tells whether this writer may be a former group's. It then stays away from the later members,
   * among whom its epoch may be another writer's, until its own have fenced it or named their
   * group.
   */
  private boolean isLeftBehind(Group latest) {
    return latest.hasLeftBehind(named);
  }

  private Collection<Link> links() {
    Group latest = electorate.view().group();
    Group newest = isLeftBehind(latest) ? group : latest;
    if (links.isEmpty() || newest.generation() != group.generation()) {
      group = newest;
      links.keySet().removeIf(node -> !group.includes(node));
      group.everyone().forEach(member -> links.putIfAbsent(member.name(), new Link(member)));
    }
    return links.values();
  }

  private void send(Link link) {
    while (link.calls < MAX_CALLS_PER_MEMBER && link.bytes < config.windowBytes()) {
      Map.Entry<Long, Pending> next = pending.ceilingEntry(link.nextNumber);
      if (next == null) {
        return;
      }
      LogRecord record = next.getValue().record;
      int size = record.frames().length;
      long number = next.getKey();
      link.nextNumber = number + 1;
      link.calls++;
      link.bytes += size;
      link.awaited = true;
      call(link.member, record)
          .whenCompleteAsync(
              (vote, _) -> {
                link.calls--;
                link.bytes -= size;
                if (vote != null && heard(link, vote)) {
                  count(link, vote, number);
                  send(link);
                }
              },
              loop);
    }
  }

  /** Beats must get past a large record, or the lease would lapse while it is on its way. */
  private CompletableFuture<Vote> call(Member member, LogRecord record) {
    Append append = new Append(beat(true), record);
    return record.frames().length <= Network.LARGE_MESSAGE
        ? electorate.call(member, Protocol.APPEND, append)
        : host.network()
            .callApart(
                electorate.view().address(member), Protocol.APPEND, append, patienceForAppends());
  }

  /** Leaves time for a slow link to carry the large records to every member. */
  private Duration patienceForAppends() {
    long bytes =
        pending.values().stream()
            .mapToLong(append -> append.record.frames().length)
            .filter(size -> size > Network.LARGE_MESSAGE)
            .sum();
    return config.patience().plusMillis(bytes * group.everyone().size() / SLOW_BYTES_PER_MS);
  }

  /** Notes any reply, and tells whether this writer goes on. */
  private boolean heard(Link link, Vote vote) {
    link.awaited = false;
    link.silentTicks = 0;
    idleTicks = 0;
    electorate.view().learn(vote.stamp().group());
    if (vote.promised() > epoch()) {
      onFenced.accept(vote.promised());
      end(
          new VarveException(
              ErrorCode.FENCED, "epoch " + vote.promised() + " has replaced epoch " + epoch()));
    } else if (vote.stamp().group().generation() > named.generation()) {
      named = vote.stamp().group();
    }
    return !ended.isDone();
  }

  private void count(Link link, Vote vote, long number) {
    // This vote may be the first news of a later group, and counts only in that one.
    links();
    link.refusesClock = vote.verdict() == Verdict.CLOCK;
    if (link.refusesClock
        && !group.isQuorum(node -> links.containsKey(node) && !links.get(node).refusesClock)) {
      end(
          new VarveException(
              ErrorCode.INVALID,
              "storage refused an instant more than %d ms ahead of its clocks: check the clock of %s"
                  .formatted(config.maxClockLead().toMillis(), claim.writer())));
      return;
    }
    acks.merge(link.member.name(), new Ack(vote.stamp(), vote.mark(), number), Ack::then);
    Map<String, Ack> votes = Stamp.votes(group, acks.values());
    List<Pending> done = new ArrayList<>();
    while (!pending.isEmpty() && group.isQuorum(node -> holdsFirst(votes.get(node)))) {
      done.add(pending.pollFirstEntry().getValue());
    }
    if (done.isEmpty()) {
      return;
    }
    committed = done.getLast().record.mark();
    stalledTicks = 0;
    if (pending.isEmpty()) {
      announceUnlessAppending();
    }
    for (Pending append : done) {
      commitTime.accept(host.nowNs() - append.sinceNs);
      succeed(append.done);
    }
  }

  /**
   * Under load the next append carries the news of a commit, which halves the messages. News of a
   * mere watermark always waits for one, or for a tick.
   */
  private void announceUnlessAppending() {
    Position reached = Objects.requireNonNull(committed).position();
    if (!announcementIsDue && (reached.t() != told.t() || reached.live() != told.live())) {
      announcementIsDue = true;
      loop.schedule(
          ANNOUNCE_AFTER,
          () -> {
            announcementIsDue = false;
            if (pending.isEmpty() && !ended.isDone()) {
              announce(true);
            }
          });
    }
  }

  private boolean holdsFirst(@Nullable Ack ack) {
    Map.Entry<Long, Pending> first = pending.firstEntry();
    return ack != null
        && ack.number >= first.getKey()
        && !first.getValue().record.mark().isAfter(ack.mark);
  }

  private void announce(boolean renew) {
    Beat beat = beat(renew);
    for (Link link : links()) {
      if (link.calls < MAX_CALLS_PER_MEMBER) {
        link.calls++;
        link.awaited = true;
        electorate
            .call(link.member, Protocol.BEAT, beat)
            .whenCompleteAsync(
                (vote, _) -> {
                  link.calls--;
                  if (vote != null) {
                    heard(link, vote);
                  }
                },
                loop);
      }
    }
  }

  private Beat beat(boolean renew) {
    told = committed == null ? told : committed.position();
    return new Beat(claim, committed, renew && unheardTicks == 0);
  }

  /** One round serves all who asked before it began. */
  private void confirmAll() {
    if (confirming || unconfirmed.isEmpty() || isLeftBehind(electorate.view().group())) {
      return;
    }
    confirming = true;
    int served = unconfirmed.size();
    electorate
        .ask(Protocol.BEAT, beat(false), Vote::granted)
        .whenCompleteAsync(
            (outcome, _) -> {
              confirming = false;
              if (outcome != null && outcome.won()) {
                List<Call> confirmed = unconfirmed.subList(0, served);
                confirmed.forEach(this::succeed);
                confirmed.clear();
                stalledTicks = pending.isEmpty() ? 0 : stalledTicks;
                confirmAll();
              }
            },
            loop);
  }

  /** Time is counted in ticks, so that a pause of this process is not blamed on storage. */
  private void tick() {
    if (ended.isDone()) {
      return;
    }
    VarveException fault = QuorumLog.clockFault(host);
    if (fault != null) {
      end(fault);
      return;
    }
    links().forEach(link -> link.silentTicks += link.awaited ? 1 : 0);
    long limit = config.lease().dividedBy(config.tick()) / 2;
    boolean inTouch = group.isQuorum(n -> links.containsKey(n) && links.get(n).silentTicks < limit);
    unheardTicks = inTouch ? 0 : unheardTicks + 1;
    stalledTicks = pending.isEmpty() && unconfirmed.isEmpty() ? 0 : stalledTicks + 1;
    if (unheardTicks > config.patience().dividedBy(config.tick())
        || stalledTicks > patienceForAppends().dividedBy(config.tick())) {
      end(
          new VarveException(
              ErrorCode.UNAVAILABLE,
              "no quorum of log nodes has answered for " + config.patience().toMillis() + " ms"));
      return;
    }
    if (stalledTicks > 1 || !inTouch || ++idleTicks > TICKS_BETWEEN_RESENDS) {
      announce(!pending.isEmpty());
    }
    confirmAll();
    if (!pending.isEmpty() && stalledTicks > 1) {
      resend();
    }
  }

  private void resend() {
    Map<String, Ack> votes = Stamp.votes(group, acks.values());
    boolean due = stalledTicks % TICKS_BETWEEN_RESENDS == 2;
    for (Link link : links()) {
      if (due && link.bytes < MAX_BYTES_TO_OVERTAKE && !holdsFirst(votes.get(link.member.name()))) {
        link.nextNumber = 0;
      }
      send(link);
    }
  }
}

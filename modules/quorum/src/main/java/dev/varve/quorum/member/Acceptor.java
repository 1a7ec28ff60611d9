package dev.varve.quorum.member;

import dev.varve.model.ErrorCode;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
import dev.varve.quorum.journal.Chain;
import dev.varve.quorum.journal.LogReader;
import dev.varve.quorum.journal.StateScrubber;
import dev.varve.quorum.journal.Store;
import dev.varve.quorum.protocol.Damage;
import dev.varve.quorum.protocol.LogConfig;
import dev.varve.quorum.protocol.LogRecord;
import dev.varve.quorum.protocol.Mark;
import dev.varve.quorum.protocol.Protocol;
import dev.varve.quorum.protocol.Protocol.Accept;
import dev.varve.quorum.protocol.Protocol.Append;
import dev.varve.quorum.protocol.Protocol.Beat;
import dev.varve.quorum.protocol.Protocol.Claim;
import dev.varve.quorum.protocol.Protocol.Learn;
import dev.varve.quorum.protocol.Protocol.Prepare;
import dev.varve.quorum.protocol.Protocol.Promise;
import dev.varve.quorum.protocol.Protocol.Query;
import dev.varve.quorum.protocol.Protocol.RefCall;
import dev.varve.quorum.protocol.Protocol.RefCopy;
import dev.varve.quorum.protocol.Protocol.RefVote;
import dev.varve.quorum.protocol.Protocol.Report;
import dev.varve.quorum.protocol.Protocol.Verdict;
import dev.varve.quorum.protocol.Protocol.Vote;
import dev.varve.quorum.protocol.Registers;
import dev.varve.quorum.protocol.Registers.Register;
import dev.varve.quorum.protocol.Registers.Value;
import dev.varve.quorum.protocol.Stamp;
import dev.varve.runtime.Host;
import dev.varve.runtime.Network;
import dev.varve.runtime.Unit;
import dev.varve.storage.access.AccessList;
import dev.varve.storage.tail.Group;
import dev.varve.storage.tail.GroupView;
import dev.varve.storage.tail.TailProtocol;
import java.util.Comparator;
import java.util.Map;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * One life of a member, from reading its disk until that disk fails it. Every method runs on one
 * loop, so a check and the change that it guards are a single step.
 */
public final class Acceptor {
  /** How far instants may creep past the last committed one while the clocks are behind it. */
  private static final long CREEP_MICROS = 1000;

  private static final int MAX_EARLY_APPENDS = 4096;

  /** What the acceptor and its gossip share. */
  record Parts(
      Host host,
      Executor loop,
      LogConfig config,
      GroupView view,
      Store store,
      Standing standing,
      MedianClock clock) {}

  /** An append that overtook the one before it, or that came while this member was behind. */
  private record Early(Append append, long sinceNs, CompletableFuture<Vote> vote) {}

  private final Host host;
  private final LogConfig config;
  private final Store store;
  private final Chain chain;
  private final Standing standing;
  private final MedianClock clock;
  private final Lease lease;
  private final LogReader reader;
  private final StateScrubber scrubber;
  private final Gossip gossip;
  private final Queue<Early> early =
      new PriorityQueue<>(Comparator.comparing(e -> e.append.record().mark(), Mark.ORDER));
  private long earlyBytes;

  public Acceptor(
      Host host,
      Executor loop,
      LogConfig config,
      GroupView view,
      Store store,
      Standing.@Nullable Seat seat) {
    this.host = host;
    this.config = config;
    this.store = store;
    this.chain = store.chain();
    this.standing = new Standing(host, view, store, seat);
    this.clock = new MedianClock(host, store::group);

    this.lease = new Lease(config.lease(), host.nowNs());
    this.reader = new LogReader(host, loop, store);
    this.scrubber = new StateScrubber(host, loop, store);
    this.gossip =
        new Gossip(
            new Parts(host, loop, config, view, store, standing, clock), this::poll, this::copied);
  }

  public Store store() {
    return store;
  }

  public Standing standing() {
    return standing;
  }

  public MedianClock clock() {
    return clock;
  }

  public Gossip gossip() {
    return gossip;
  }

  public LogReader reader() {
    return reader;
  }

  public void tick() {
    lease.tick(host.nowNs());
    gossip.tick(!early.isEmpty());
    if (!store.hasFailed()) {
      store.tick();
      reader.scrub();
      scrubber.tick();
      if (standing.isVoting()) {
        store.finishPurge(gossip::isCurrent);
      }
    }
    retryEarly();
  }

  /**
   * Tells whether this log ends in transactions that only a new epoch can commit, and nobody tries.
   */
  public boolean isStranded() {
    return standing.isVoting()
        && chain.mark().t() > chain.committed().t()
        && store.promised() > chain.mark().epoch()
        && writer() == null;
  }

  public CompletableFuture<Vote> promise(Promise request) {
    Claim claim = request.claim();
    if (!standing.isVoting() || claim.epoch() <= store.promised()) {
      return CompletableFuture.completedFuture(vote(Verdict.FENCED));
    }
    if (!request.force() && writer() != null) {
      return CompletableFuture.completedFuture(vote(Verdict.LEASED));
    }
    requireRoom();
    store.promise(claim.epoch());
    lease.renew(claim, host.nowNs());
    return onceDurable(vote(Verdict.GRANTED));
  }

  /** Answers without waiting for the disk, so that a slow disk does not look like a lost writer. */
  public Vote beat(Beat beat) {
    return vote(hear(beat) ? Verdict.GRANTED : Verdict.FENCED);
  }

  public void release(Claim claim) {
    lease.release(claim, host.nowNs());
  }

  public void suspect(Protocol.Suspect call) {
    switch (call.suspicion()) {
      case GONE -> lease.shorten(call.writer(), host.nowNs());
      case UNREACHABLE -> lease.revoke(call.writer(), host.nowNs());
      case SLOW_CLOCK -> {
        OptionalLong now = clock.nowMicros();
        if (now.isPresent()
            && Math.abs(call.wallMicros() - now.getAsLong()) < maxLeadMicros() / 4) {
          lease.revoke(call.writer(), host.nowNs());
        }
      }
    }
  }

  public CompletableFuture<Vote> append(Append append) {
    append.record().verify();
    hear(append.beat());
    requireRoom();
    store.promise(append.record().mark().epoch());
    Early entry = new Early(append, host.nowNs(), new CompletableFuture<>());
    early.add(entry);
    earlyBytes += append.record().frames().length;
    retryEarly();
    return entry.vote;
  }

  private void requireRoom() {
    if (store.isBackedUp()) {
      throw waitingForDisk();
    }
  }

  private VarveException waitingForDisk() {
    return new VarveException(ErrorCode.OVERLOADED, host.name() + " is waiting for its disk");
  }

  /** Takes the waiting appends in order, up to one that does not fit and may go on waiting. */
  private void retryEarly() {
    for (Early first = early.peek(); first != null; first = early.peek()) {
      Verdict verdict = take(first.append);
      if (verdict == Verdict.GAP
          && host.nowNs() - first.sinceNs < config.lease().toNanos()
          && earlyBytes <= config.windowBytes()
          && early.size() <= MAX_EARLY_APPENDS) {
        return;
      }
      early.remove();
      earlyBytes -= first.append.record().frames().length;
      Futures.forward(onceDurable(vote(verdict)), first.vote);
    }
  }

  private Verdict take(Append append) {
    LogRecord record = append.record();
    Mark committed = append.beat().committed();
    if (record.mark().epoch() < store.promised()) {
      return Verdict.FENCED;
    }
    if (!record.mark().isAfter(chain.mark())) {
      return Verdict.GRANTED;
    }
    Position end = record.mark().position();
    if (committed != null && !creeps(end, committed.position())) {
      OptionalLong now = clock.nowMicros();
      if (now.isEmpty()) {
        return Verdict.GAP;
      }
      if (end.settledMicros() > now.getAsLong() + maxLeadMicros()) {
        return Verdict.CLOCK;
      }
    }
    if (!chain.fits(record)) {
      return Verdict.GAP;
    }
    store.link(record);
    if (committed != null) {
      chain.commit(committed);
    }
    return Verdict.GRANTED;
  }

  /** The least steps are always allowed, so that writes go on when clocks go back. */
  private static boolean creeps(Position end, Position committed) {
    return end.settledMicros()
        <= committed.settledMicros() + end.t() - committed.t() + CREEP_MICROS;
  }

  private long maxLeadMicros() {
    return config.maxClockLead().toNanos() / 1000;
  }

  /** Tells whether the writer's epoch is current. */
  private boolean hear(Beat beat) {
    if (beat.committed() != null) {
      chain.commit(beat.committed());
    }
    boolean current = beat.claim().epoch() >= store.promised();
    if (current && beat.renew()) {
      lease.renew(beat.claim(), host.nowNs());
    }
    return current;
  }

  /** What was sealed before a recovery may have been lost, and its numbers given again. */
  public CompletableFuture<Vote> trim(Network.Caller caller, long t) {
    if (caller.hasMissed(store.group().era())) {
      return CompletableFuture.completedFuture(vote(Verdict.FENCED));
    }
    requireRoom();
    store.trim(t);
    return onceDurable(vote(Verdict.GRANTED));
  }

  public CompletableFuture<RefVote> ref(RefCall call) {
    requireRoom();
    String name = call.name();
    Register before = store.refs().get(name);
    boolean granted =
        standing.isVoting()
            && switch (call) {
              case Query _ -> true;
              case Prepare(_, var ballot) -> !before.promised().isAfter(ballot);
              case Accept(_, var ballot, _) -> !before.promised().isAfter(ballot);
              case Learn(_, long id) -> id == before.acceptedId();
            };
    Value accepted = store.refs().value(before.acceptedId());
    if (granted) {
      switch (call) {
        case Query _ -> {}
        case Prepare(_, var ballot) -> store.put(name, before.promise(ballot));
        case Accept(_, var ballot, var value) ->
            store.put(name, before.accept(ballot, value), value);
        case Learn _ -> store.put(name, before.choose(accepted));
      }
    }
    boolean reads = granted && (call instanceof Query || call instanceof Prepare);
    return onceDurable(
        new RefVote(
            standing.stamp(), granted, store.refs().get(name), reads ? accepted : Value.ABSENT));
  }

  public TailProtocol.Peeked peek(String name) {
    if (store.damage().isFormer()) {
      return new TailProtocol.Peeked(store.group(), null, false);
    }
    Register register = store.refs().get(name);
    Value chosen = store.refs().value(register.chosenId());
    boolean set = chosen.version() > 0;
    return new TailProtocol.Peeked(
        store.group(),
        set || standing.isVoting() ? chosen.toRef() : null,
        set && standing.isVoting() && register.isSettled() && gossip.isCurrent(name));
  }

  public TailProtocol.Glanced glance(TailProtocol.Glance asked) {
    // Its answer would count toward those of every member.
    requireKnownGroup();
    if (store.damage().isFormer()) {
      return new TailProtocol.Glanced(store.group(), 0, null, false);
    }
    Value chosen = store.refs().value(store.refs().get(asked.name()).chosenId());
    return new TailProtocol.Glanced(
        store.group(),
        gossip.furthest().t(),
        chosen.version() > asked.knownVersion() ? chosen.toRef() : null,
        standing.isVoting() && gossip.isCurrent(asked.name()) && gossip.hearsVoters());
  }

  public RefCopy copyRef(String name) {
    Registers refs = store.refs();
    Register register = refs.get(name);
    return new RefCopy(
        register, refs.value(register.acceptedId()), refs.value(register.chosenId()));
  }

  public CompletableFuture<Report> poll(Stamp asker) {
    standing.absorb(asker);
    if (store.hangs()) {
      return CompletableFuture.failedFuture(waitingForDisk());
    }
    if (!asker.voting()
        && !asker.node().equals(host.name())
        && store.group().includes(asker.node())
        && !store.hasFailed()) {
      // The asker's cluster file may be older, and would let it vote on this member's word.
      requireKnownGroup();
    }
    return onceDurable(report());
  }

  private void requireKnownGroup() {
    if (standing.mayHaveGrown()) {
      throw new VarveException(
          ErrorCode.UNAVAILABLE,
          "%s does not know yet whether the group has grown, since it has not heard from %s"
              .formatted(
                  host.name(), standing.mayHaveJoined().stream().map(Group.Member::name).toList()));
    }
  }

  public CompletableFuture<Unit> found(long incarnation) {
    standing.found(incarnation);
    return onceDurable(Unit.UNIT);
  }

  /** Its ballot is below any proposer's, so it never displaces a later list. */
  public CompletableFuture<Value> takeFirstAccess(Value first) {
    Register held = store.refs().get(AccessList.REF);
    if (held.acceptedId() == 0) {
      store.put(
          AccessList.REF,
          held.accept(new Registers.Ballot(0, first.id()), first).choose(first),
          first);
    }
    return onceDurable(copyRef(AccessList.REF).chosen());
  }

  public Report report() {
    CompletableFuture<VarveException> failed = store.journal().failed();
    String hang = store.hangs() ? waitingForDisk().getMessage() : null;
    boolean hidden = store.damage().isFormer();
    return new Report(
        standing.stamp(),
        store.promised(),
        hidden ? Mark.ORIGIN : chain.mark(),
        hidden ? Mark.ORIGIN : chain.committed(),
        hidden ? 0 : store.trimmedT(),
        hidden ? Map.of() : store.refs().snapshot(),
        hidden ? store.damage().forgottenVotes().with(Damage.FORMER) : store.damage(),
        standing.tookOver(),
        writer(),
        host.wallMicros(),
        failed.isDone() ? failed.resultNow().getMessage() : hang);
  }

  private @Nullable String writer() {
    return store.promised() == 0 ? null : lease.writer(host.nowNs());
  }

  private void copied() {
    retryEarly();
    standing.review();
  }

  private Vote vote(Verdict verdict) {
    return new Vote(standing.stamp(), verdict, store.promised(), chain.mark());
  }

  private <R> CompletableFuture<R> onceDurable(R reply) {
    return store.saved().thenApply(_ -> reply);
  }
}

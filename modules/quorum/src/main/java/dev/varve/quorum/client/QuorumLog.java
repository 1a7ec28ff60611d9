package dev.varve.quorum.client;

import dev.varve.model.Batch;
import dev.varve.model.ErrorCode;
import dev.varve.model.Frame;
import dev.varve.model.VarveException;
import dev.varve.quorum.client.QuorumCall.Electorate;
import dev.varve.quorum.client.QuorumCall.Outcome;
import dev.varve.quorum.protocol.Mark;
import dev.varve.quorum.protocol.Protocol;
import dev.varve.quorum.protocol.Protocol.Claim;
import dev.varve.quorum.protocol.Protocol.Promise;
import dev.varve.quorum.protocol.Protocol.Report;
import dev.varve.quorum.protocol.Protocol.Vote;
import dev.varve.runtime.ClockDoubt;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import dev.varve.storage.LogStore;
import dev.varve.storage.LogTail;
import dev.varve.storage.LogWriter;
import java.time.Duration;
import java.util.Comparator;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Elects writers. A candidate asks whether the lease is free, which changes nothing; gets a quorum
 * to promise a new epoch; takes the greatest log among those promises; and commits a watermark of
 * its own epoch after it.
 */
public final class QuorumLog implements LogStore {
  private final Electorate electorate;
  private final GrowthGuard guard;
  private final Host host;
  private final LogTail tail;

  /** The highest epoch that has stood in the way, perhaps on a member too slow for any quorum. */
  private final AtomicLong obstacle = new AtomicLong();

  public QuorumLog(Electorate electorate, GrowthGuard guard, LogTail tail) {
    this.guard = guard;
    this.electorate = electorate;
    this.host = electorate.host();
    this.tail = tail;
  }

  @Override
  public CompletableFuture<Batch> read(long afterT, int maxBytes) {
    return tail.read(afterT, maxBytes);
  }

  @Override
  public CompletableFuture<LogWriter> acquire(String writer, boolean force) {
    return host.spawn(() -> elect(writer, force));
  }

  /** Returns why a node may date no more transactions, if it may not. */
  static @Nullable VarveException clockFault(Host host) {
    ClockDoubt.Jump jump = ClockDoubt.of(host).jump();
    return jump != null && jump.stopsWrites()
        ? new VarveException(ErrorCode.UNAVAILABLE, jump.describe())
        : null;
  }

  @Override
  public CompletableFuture<Tenure> tenure() {
    VarveException fault = clockFault(host);
    if (fault != null) {
      return CompletableFuture.failedFuture(fault);
    }
    return probe(false)
        .thenApply(probes -> {
          long t = probes.replies().stream().mapToLong(r -> r.committed().t()).max().orElse(0);
          String holder =
              probes.won()
                  ? null
                  : holder(probes).orElseThrow(() -> probes.unavailable("a new writer"));
          return new Tenure(holder, t);
        });
  }

  @Override
  public void suspect(String writer, Suspicion suspicion) {
    Protocol.Suspect call = new Protocol.Suspect(writer, suspicion, host.wallMicros());
    electorate.view().group().everyone().forEach(m -> electorate.call(m, Protocol.SUSPECT, call));
  }

  public CompletableFuture<LogWriter> restore(@Nullable Frame lastSealed) {
    return host.spawn(() -> {
      EpochWriter writer = elect(host.name(), true);
      if (lastSealed != null && writer.start().t() < lastSealed.t()) {
        host.await(writer.skipTo(lastSealed));
      }
      return writer;
    });
  }

  private EpochWriter elect(String name, boolean force) {
    VarveException fault = clockFault(host);
    if (fault != null) {
      throw fault;
    }
    Claim claim = new Claim(nextEpoch(force), name, host.random().nextLong());
    Outcome<Vote> promises =
        host.await(electorate.ask(Protocol.PROMISE, new Promise(claim, force), Vote::granted));
    if (!promises.won()) {
      release(electorate, claim);
      if (!force && 2 * promises.ayes().size() <= promises.replies().size()) {
        giveWay();
      }
      throw promises.unavailable("epoch " + claim.epoch());
    }
    electorate.view().believe(promises.group());
    electorate.view().requireSameEra();
    Mark recovered = promises.ayes().stream().map(Vote::mark).reduce(Mark.ORIGIN, Mark::max);
    EpochWriter writer =
        new EpochWriter(electorate, promises.group(), claim, recovered, this::noteObstacle);
    try {
      host.await(writer.append(Batch.watermark(writer.start())));
      // This round tells a quorum of the commit, so that tail reads find it.
      host.await(writer.confirm());
    } catch (VarveException e) {
      throw new VarveException(ErrorCode.UNAVAILABLE, e.getMessage(), e);
    }
    return writer;
  }

  /**
   * Candidates that are far apart each win the members near them, and would split the vote again
   * and again if they kept in step.
   */
  private void giveWay() {
    long leaseNs = electorate.config().lease().toNanos();
    host.await(host.delay(Duration.ofNanos(host.random().nextLong(leaseNs / 8, leaseNs / 2))));
  }

  private long nextEpoch(boolean force) {
    long generation = electorate.view().group().generation();
    Outcome<Report> probes = guard.check(host.await(probe(force)));
    electorate.view().requireSameEra();
    if (probes.won()) {
      probes.ayes().forEach(report -> noteObstacle(report.promised()));
      return obstacle.get() + 1;
    }
    if (electorate.view().group().generation() > generation) {
      return nextEpoch(force);
    }
    String writer = force ? "" : holder(probes).orElse("");
    throw writer.isEmpty()
        ? probes.unavailable("a new writer")
        : new VarveException(ErrorCode.UNAVAILABLE, writer + " holds the lease on the log");
  }

  private CompletableFuture<Outcome<Report>> probe(boolean force) {
    // A standby asks again soon, and must not sit out a probe that a passing fault has swallowed.
    Duration timeout = force ? electorate.config().patience() : electorate.config().lease();
    return electorate.ask(Protocol.PROBE, Unit.UNIT, r -> force || r.writer() == null, timeout);
  }

  /** Returns who has the lease on any member whose disk works. A name goes before the empty one. */
  private static Optional<String> holder(Outcome<Report> probes) {
    return probes.replies().stream()
        .filter(report -> report.failure() == null)
        .flatMap(report -> Stream.ofNullable(report.writer()))
        .max(Comparator.naturalOrder());
  }

  private void noteObstacle(long epoch) {
    obstacle.accumulateAndGet(epoch, Math::max);
  }

  static void release(Electorate electorate, Claim claim) {
    electorate.view().group().everyone().forEach(m -> electorate.call(m, Protocol.RELEASE, claim));
  }

  @Override
  public CompletableFuture<Unit> trim(long t) {
    return host.spawn(() -> {
      Retry retry = new Retry(electorate);
      while (true) {
        Outcome<Vote> outcome = host.await(electorate.ask(Protocol.TRIM, t, Vote::granted));
        if (outcome.won()) {
          return Unit.UNIT;
        }
        retry.pauseOrThrow(outcome.unavailable("trim the log"));
      }
    });
  }
}

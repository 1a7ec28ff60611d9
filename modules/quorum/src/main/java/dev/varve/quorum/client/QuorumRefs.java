package dev.varve.quorum.client;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.quorum.client.QuorumCall.Electorate;
import dev.varve.quorum.client.QuorumCall.Outcome;
import dev.varve.quorum.protocol.Protocol;
import dev.varve.quorum.protocol.Protocol.RefCall;
import dev.varve.quorum.protocol.Protocol.RefVote;
import dev.varve.quorum.protocol.Registers.Ballot;
import dev.varve.quorum.protocol.Registers.Value;
import dev.varve.runtime.Host;
import dev.varve.storage.RefReader;
import dev.varve.storage.Refs;
import dev.varve.storage.access.AccessList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The proposer's half of CASPaxos: prepare a ballot, apply the change to the latest value found,
 * have it accepted, and tell the members that it was chosen so that they can show it to readers.
 */
public final class QuorumRefs implements Refs {
  /** How one ballot ended. */
  private record Round(@Nullable Value chosen, Outcome<RefVote> outcome) {}

  private record Seen(long version, long id) {
    Seen(Value value) {
      this(value.version(), value.id());
    }

    boolean contradicts(Value value) {
      return version == value.version() && id != value.id();
    }
  }

  private final Electorate electorate;
  private final GrowthGuard guard;
  private final Host host;
  private final RefReader reader;
  private final AtomicLong highestRound = new AtomicLong();

  /**
   * What this client last set each ref to. If that was in a former group, the ref may have the same
   * version with another value.
   */
  private final Map<String, Seen> written = new ConcurrentHashMap<>();

  /** The same for what it last read. */
  private final Map<String, Seen> read = new ConcurrentHashMap<>();

  public QuorumRefs(Electorate electorate, GrowthGuard guard, RefReader reader) {
    this.guard = guard;
    this.electorate = electorate;
    this.host = electorate.host();
    this.reader = reader;
  }

  @Override
  public CompletableFuture<Ref> peek(String name) {
    return reader.peek(name);
  }

  @Override
  public CompletableFuture<Ref> read(String name) {
    return host.spawn(() -> {
      Value value = current(name);
      read.put(name, new Seen(value));
      return value.toRef();
    });
  }

  @Override
  public CompletableFuture<Boolean> compareAndSet(String name, long expectedVersion, byte[] bytes) {
    return host.spawn(() -> swap(name, expectedVersion, null, bytes));
  }

  @Override
  public CompletableFuture<Boolean> replace(String name, Ref expected, byte[] bytes) {
    return host.spawn(() -> swap(name, expected.version(), expected.bytes(), bytes));
  }

  @Override
  public long recoveries() {
    return electorate.view().group().recoveries();
  }

  @Override
  public long generation() {
    return electorate.view().group().generation();
  }

  /**
   * The latest value that a quorum has is no older than any that was chosen before, so it is the
   * answer once it is known to be committed. Its proposer gets a tick to see to that: a ballot from
   * here would interrupt a busy one, or lose to it every time.
   */
  private Value current(String name) {
    Outcome<RefVote> outcome = ask(new Protocol.Query(name));
    Retry retry = new Retry(electorate);
    Value awaited = null;
    long sinceNs = 0;
    while (true) {
      if (outcome.won()) {
        RefVote latest = latest(outcome);
        if (latest.register().isSettled()) {
          return latest.accepted();
        }
        int age = awaited == null ? -1 : latest.accepted().versionsSince(awaited.id());
        int chosenAge = latest.accepted().versionsSince(latest.register().chosenId());
        if (awaited == null || age < 0) {
          awaited = latest.accepted();
          sinceNs = host.nowNs();
        } else if (chosenAge >= 0 && chosenAge <= age) {
          return awaited;
        } else if (host.nowNs() - sinceNs >= electorate.config().tick().toNanos()) {
          Round round = propose(name, UnaryOperator.identity());
          if (round.chosen != null) {
            return round.chosen;
          }
        }
      }
      retry.pauseOrThrow(outcome.unavailable("a value for " + name));
      outcome = ask(new Protocol.Query(name));
    }
  }

  private boolean swap(
      String name, long expectedVersion, byte @Nullable [] expectedBytes, byte[] bytes) {
    Set<Long> proposed = new HashSet<>();
    Set<Long> replaced = new HashSet<>();
    List<Seen> seen =
        Stream.of(written.get(name), read.get(name)).filter(Objects::nonNull).toList();
    UnaryOperator<Value> swap =
        current -> {
          if (current.version() != expectedVersion
              || (expectedBytes != null && !Arrays.equals(expectedBytes, current.toRef().bytes()))
              || seen.stream().anyMatch(earlier -> earlier.contradicts(current))) {
            return current;
          }
          long id = host.random().nextLong(1, Long.MAX_VALUE);
          proposed.add(id);
          replaced.add(current.id());
          long least = name.equals(AccessList.REF) ? AccessList.leastVersion(generation()) : 0;
          return current.next(id, bytes, least);
        };
    Value chosen;
    try {
      chosen = change(name, swap);
    } catch (VarveException e) {
      throw proposed.isEmpty() ? e : new VarveException(ErrorCode.UNKNOWN_OUTCOME, e.getMessage());
    }
    boolean won = Arrays.stream(chosen.lineage()).anyMatch(proposed::contains);
    // A version may have been skipped, so the numbers alone need not show how far back it is.
    if (!proposed.isEmpty()
        && !won
        && Arrays.stream(chosen.lineage()).noneMatch(replaced::contains)
        && chosen.version() - expectedVersion > chosen.lineage().length) {
      throw new VarveException(
          ErrorCode.UNKNOWN_OUTCOME, name + " has changed too often to tell who changed it first");
    }
    read.remove(name);
    if (proposed.contains(chosen.id())) {
      written.put(name, new Seen(chosen));
    } else {
      written.remove(name);
    }
    return won;
  }

  /** Returns the value that was chosen. The change may be applied to several, one at a time. */
  private Value change(String name, UnaryOperator<Value> change) {
    Retry retry = new Retry(electorate);
    while (true) {
      Round round = propose(name, change);
      if (round.chosen != null) {
        return round.chosen;
      }
      retry.pauseOrThrow(round.outcome.unavailable("a value for " + name));
    }
  }

  private Round propose(String name, UnaryOperator<Value> change) {
    Ballot ballot = new Ballot(highestRound.incrementAndGet(), host.random().nextLong());
    Outcome<RefVote> outcome = ask(new Protocol.Prepare(name, ballot));
    if (outcome.won() && !electorate.view().group().hasLeftBehind(outcome.group())) {
      Value value = change.apply(latest(outcome).accepted());
      outcome = ask(new Protocol.Accept(name, ballot, value));
      if (outcome.won()) {
        ask(new Protocol.Learn(name, value.id()));
        return new Round(value, outcome);
      }
    }
    return new Round(null, outcome);
  }

  private Outcome<RefVote> ask(RefCall call) {
    Outcome<RefVote> outcome =
        guard.check(host.await(electorate.ask(Protocol.REF, call, RefVote::granted)));
    if (outcome.won()) {
      electorate.view().believe(outcome.group());
      electorate.view().requireSameEra();
    }
    for (RefVote vote : outcome.replies()) {
      highestRound.accumulateAndGet(vote.register().promised().round(), Math::max);
    }
    return outcome;
  }

  private static RefVote latest(Outcome<RefVote> outcome) {
    return outcome.ayes().stream()
        .reduce((a, b) -> b.register().accepted().isAfter(a.register().accepted()) ? b : a)
        .orElseThrow();
  }
}

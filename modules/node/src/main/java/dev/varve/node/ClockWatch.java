package dev.varve.node;

import dev.varve.model.Instants;
import dev.varve.quorum.QuorumClient;
import dev.varve.quorum.protocol.LogConfig;
import dev.varve.runtime.ClockDoubt;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.Rpc;
import dev.varve.runtime.Unit;
import dev.varve.storage.tail.Group;
import dev.varve.storage.tail.GroupView;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/** Reports a jump of a node's clock, and follows it on an operator's or a quorum's word. */
public final class ClockWatch {
  /** Gives a node the right time in microseconds, and returns what came of it. */
  public static final Rpc<Long, Verdict> ACCEPT =
      Rpc.restricted("clock.accept", Long.class, Verdict.class);

  /** Asks a member whether it holds a large step back, through which writes still go on. */
  private static final Rpc<Unit, Boolean> DOUBTS =
      Rpc.restricted("clock.doubts", Unit.class, Boolean.class, Role.TRANSACTOR);

  /** Asks a member whether it began with no record of its clock in so many last milliseconds. */
  private static final Rpc<Long, Boolean> BEGAN =
      Rpc.restricted("clock.began", Long.class, Boolean.class, Role.STORAGE, Role.TRANSACTOR);

  private static final Duration PACE = Duration.ofSeconds(2);
  private static final Duration TOLERANCE = Duration.ofMinutes(1);

  /** A shorter jump passes by itself, and is only logged. */
  private static final Duration QUIET = Duration.ofMinutes(1);

  /** A smaller lead is caught up with in minutes. */
  private static final Duration SLIGHT = Duration.ofSeconds(5);

  private static final Duration SKEW = Duration.ofSeconds(1);

  public enum Verdict {
    NO_JUMP,
    FOLLOWED,
    DISAGREES
  }

  private ClockWatch() {}

  static void start(Host host, Cluster cluster, Role role, LogConfig config) {
    ClockDoubt clock = ClockDoubt.of(host);
    host.network().serve(ACCEPT, (_, micros) -> host.spawn(() -> follow(clock, micros)));
    host.network()
        .serve(
            DOUBTS,
            (_, _) ->
                host.spawn(() -> {
                  ClockDoubt.Jump jump = clock.jump();
                  return clock.heldBack().compareTo(ClockDoubt.Jump.LARGE) > 0
                      && (jump == null || !jump.stopsWrites());
                }));
    host.network()
        .serve(
            BEGAN, (_, millis) -> host.spawn(() -> clock.beganWithin(Duration.ofMillis(millis))));
    host.metrics()
        .watch(() -> {
          ClockDoubt.Jump jump = clock.jump();
          return jump == null
                  || jump.lasted().compareTo(QUIET) < 0
                  || jump.lead().compareTo(SLIGHT) < 0
              ? null
              : jump.describe();
        });
    QuorumClient quorum = new QuorumClient(host, cluster, config);
    boolean dates = role == Role.TRANSACTOR && !clock.equals(ClockDoubt.NONE);
    AtomicBoolean mayBeAhead = new AtomicBoolean(dates);
    host.newStrand("clock-watch")
        .every(
            PACE,
            () -> {
              GroupView view = GroupView.of(host, cluster);
              ClockDoubt.Jump jump = clock.jump();
              if (jump != null) {
                witnesses(host, view, jump)
                    .thenCompose(quorum::othersClockMicros)
                    .thenAccept(micros -> {
                      if (dates) {
                        keepUp(host, micros);
                      } else {
                        follow(clock, micros);
                      }
                    });
              }
              boolean isStepping = dates && clock.heldBack().compareTo(SKEW) > 0;
              if (mayBeAhead.getAndSet(isStepping) || isStepping) {
                long askedNs = host.nowNs();
                quorum
                    .clockMicros()
                    .thenAccept(micros -> join(host, view, () -> leadOver(host, micros, askedNs)))
                    .exceptionally(_ -> {
                      mayBeAhead.set(true);
                      return null;
                    });
              }
            });
  }

  /** Returns by how much, at least, a node's time is ahead of one that it asked for. */
  private static Duration leadOver(Host host, long micros, long askedNs) {
    return Duration.of(host.wallMicros() - micros, ChronoUnit.MICROS)
        .minusNanos(host.nowNs() - askedNs);
  }

  /** A member that began after a jump believes its clock, even if that has jumped too. */
  private static CompletableFuture<Set<String>> witnesses(
      Host host, GroupView view, ClockDoubt.Jump jump) {
    Set<String> names = ConcurrentHashMap.newKeySet();
    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (Group.Member member : view.group().everyone()) {
      calls.add(
          host.network()
              .call(view.address(member), BEGAN, jump.lasted().toMillis(), PACE)
              .thenAccept(began -> {
                if (!began) {
                  names.add(member.name());
                }
              }));
    }
    return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
        .handle((_, _) -> names);
  }

  /**
   * The members would refuse the dates of a transactor that has started after a step, or has
   * followed more of one than they have.
   */
  private static void join(Host host, GroupView view, Supplier<Duration> ahead) {
    CompletableFuture<Unit> isStep = new CompletableFuture<>();
    isStep.thenRun(() -> ClockDoubt.of(host).doubt(ahead.get()));
    Duration lead = ahead.get();
    if (lead.compareTo(ClockDoubt.Jump.LARGE) > 0) {
      // Unless one has seen the step, the members may be the ones that are wrong.
      for (Group.Member member : view.group().everyone()) {
        host.network()
            .call(view.address(member), DOUBTS, Unit.UNIT, PACE)
            .thenAccept(doubts -> {
              if (doubts) {
                isStep.complete(Unit.UNIT);
              }
            });
      }
    } else if (lead.compareTo(SKEW) > 0) {
      isStep.complete(Unit.UNIT);
    }
  }

  /** Has a transactor follow a jump as far as the members have, since they refuse any more. */
  private static void keepUp(Host host, long membersMicros) {
    ClockDoubt clock = ClockDoubt.of(host);
    Duration behind = Duration.of(membersMicros - host.wallMicros(), ChronoUnit.MICROS);
    ClockDoubt.Jump jump = clock.jump();
    if (jump != null && jump.lead().minus(behind).compareTo(SKEW) <= 0) {
      clock.accept();
    } else if (jump != null && behind.compareTo(SKEW) > 0) {
      clock.doubt(behind.negated());
    }
  }

  private static Verdict follow(ClockDoubt clock, long rightMicros) {
    ClockDoubt.Jump jump = clock.jump();
    if (jump == null) {
      return Verdict.NO_JUMP;
    }
    Duration tolerance = Collections.min(List.of(TOLERANCE, jump.lead().dividedBy(2)));
    if (jump.shown().isAfter(Instants.ofMicros(rightMicros).plus(tolerance))) {
      return Verdict.DISAGREES;
    }
    clock.accept();
    return Verdict.FOLLOWED;
  }
}

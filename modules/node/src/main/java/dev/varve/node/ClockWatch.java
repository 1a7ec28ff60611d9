package dev.varve.node;

import dev.varve.model.Instants;
import dev.varve.quorum.LogConfig;
import dev.varve.quorum.QuorumClient;
import dev.varve.runtime.ClockDoubt;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.Rpc;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/** Reports a jump of a node's clock, and follows it on an operator's or a quorum's word. */
public final class ClockWatch {
  /** Gives a node the right time in microseconds, and returns what came of it. */
  public static final Rpc<Long, Verdict> ACCEPT =
      Rpc.restricted("clock.accept", Long.class, Verdict.class);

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
    AtomicBoolean isNew =
        new AtomicBoolean(role == Role.TRANSACTOR && !clock.equals(ClockDoubt.NONE));
    host.newStrand("clock-watch")
        .every(
            PACE,
            () -> {
              if (clock.jump() != null) {
                quorum.othersClockMicros().thenAccept(micros -> follow(clock, micros));
              } else if (isNew.get()) {
                long ownMicros = host.wallMicros();
                quorum
                    .clockMicros()
                    .thenAccept(micros -> {
                      if (isNew.getAndSet(false)) {
                        join(clock, Duration.of(ownMicros - micros, ChronoUnit.MICROS));
                      }
                    });
              }
            });
  }

  /**
   * A transactor that starts after a step has not seen it, and the members would refuse its dates.
   */
  private static void join(ClockDoubt clock, Duration lead) {
    if (lead.compareTo(SKEW) > 0 && lead.compareTo(ClockDoubt.Jump.LARGE) <= 0) {
      clock.doubt(lead);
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

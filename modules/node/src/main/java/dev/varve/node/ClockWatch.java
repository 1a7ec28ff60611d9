package dev.varve.node;

import dev.varve.model.Instants;
import dev.varve.quorum.LogConfig;
import dev.varve.quorum.QuorumClient;
import dev.varve.runtime.ClockDoubt;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Rpc;
import java.time.Duration;

/** Reports a large jump of a node's clock, and follows it on an operator's or a quorum's word. */
public final class ClockWatch {
  /** Gives a node the right time in microseconds, and returns what came of it. */
  public static final Rpc<Long, Verdict> ACCEPT =
      Rpc.restricted("clock.accept", Long.class, Verdict.class);

  private static final Duration PACE = Duration.ofSeconds(2);
  private static final Duration TOLERANCE = Duration.ofMinutes(1);

  /** A shorter jump passes by itself, and is only logged. */
  private static final Duration QUIET = Duration.ofMinutes(1);

  public enum Verdict {
    NO_JUMP,
    FOLLOWED,
    DISAGREES
  }

  private ClockWatch() {}

  static void start(Host host, Cluster cluster, LogConfig config) {
    ClockDoubt clock = ClockDoubt.of(host);
    host.network().serve(ACCEPT, (_, micros) -> host.spawn(() -> follow(clock, micros)));
    host.metrics()
        .watch(() -> {
          ClockDoubt.Jump jump = clock.jump();
          return jump == null || jump.lasted().compareTo(QUIET) < 0 ? null : jump.describe();
        });
    QuorumClient quorum = new QuorumClient(host, cluster, config);
    host.newStrand("clock-watch")
        .every(
            PACE,
            () -> {
              if (clock.jump() != null) {
                quorum.clockMicros().thenAccept(micros -> follow(clock, micros));
              }
            });
  }

  private static Verdict follow(ClockDoubt clock, long rightMicros) {
    ClockDoubt.Jump jump = clock.jump();
    if (jump == null) {
      return Verdict.NO_JUMP;
    }
    if (jump.shown().isAfter(Instants.ofMicros(rightMicros).plus(TOLERANCE))) {
      return Verdict.DISAGREES;
    }
    clock.accept();
    return Verdict.FOLLOWED;
  }
}

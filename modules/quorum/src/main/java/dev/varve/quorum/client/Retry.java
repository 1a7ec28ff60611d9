package dev.varve.quorum.client;

import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import java.time.Duration;

/** Paces the attempts of one call, at random so that rivals fall out of step. */
final class Retry {
  private static final int MAX_DOUBLINGS = 7;

  private final Host host;
  private final QuorumCall.Electorate electorate;
  private long generation;
  private long deadlineNs;
  private int attempts;

  Retry(QuorumCall.Electorate electorate) {
    this.host = electorate.host();
    this.electorate = electorate;
    begin();
  }

  private void begin() {
    generation = electorate.view().group().generation();
    deadlineNs = host.nowNs() + electorate.config().patience().toNanos();
  }

  void pauseOrThrow(VarveException failure) {
    if (host.nowNs() - deadlineNs > 0) {
      if (electorate.view().group().generation() == generation) {
        throw failure;
      }
      // The time may have gone on nodes that have left.
      begin();
    }
    long limitMs = 2L << Math.min(attempts++, MAX_DOUBLINGS);
    host.await(host.delay(Duration.ofMillis(host.random().nextLong(limitMs))));
  }
}

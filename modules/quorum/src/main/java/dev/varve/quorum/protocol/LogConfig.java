package dev.varve.quorum.protocol;

import java.time.Duration;

/**
 * Tunables of the log group and its clients.
 *
 * @param tick the unit of the pauses between polls and between resends
 * @param lease how long after hearing from a writer a member turns standbys away
 * @param patience how long a writer or a change of a ref goes on without a quorum
 * @param maxClockLead how far an instant may lie ahead of the members' median clock
 * @param fileBytes the size at which a journal file is closed
 * @param spanBytes how much of a file one entry of the index in memory covers
 * @param copyBytes how much a member that is catching up asks for at once
 * @param windowBytes the most that may be on its way to one member, or waiting for its disk
 */
public record LogConfig(
    Duration tick,
    Duration lease,
    Duration patience,
    Duration maxClockLead,
    int fileBytes,
    int spanBytes,
    int copyBytes,
    int windowBytes) {
  public static LogConfig defaults() {
    return new LogConfig(
        Duration.ofMillis(50),
        Duration.ofMillis(700),
        Duration.ofSeconds(4),
        Duration.ofSeconds(2),
        32 << 20,
        64 << 10,
        4 << 20,
        (int) Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 16));
  }

  public LogConfig withSizes(int fileBytes, int spanBytes, int copyBytes) {
    return new LogConfig(
        tick, lease, patience, maxClockLead, fileBytes, spanBytes, copyBytes, windowBytes);
  }
}

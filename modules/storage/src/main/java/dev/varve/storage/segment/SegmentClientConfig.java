package dev.varve.storage.segment;

import java.time.Duration;

/**
 * A segment client's waits.
 *
 * @param minHedgeDelay the least wait before a short read also asks another copy
 * @param maxHedgeDelay the most, and the wait of every scan
 * @param callTimeout for one message other than a put
 * @param readPatience how long a read may go without progress before it fails. A bulk read may wait
 *     ten times as long for its turn
 * @param standInDelay how long a put waits for its owners before it also tries the next keeper
 * @param putPatience how long a put keeps trying
 */
public record SegmentClientConfig(
    Duration minHedgeDelay,
    Duration maxHedgeDelay,
    Duration callTimeout,
    Duration readPatience,
    Duration standInDelay,
    Duration putPatience) {
  public static SegmentClientConfig defaults() {
    return new SegmentClientConfig(
        Duration.ofMillis(2),
        Duration.ofMillis(200),
        Duration.ofSeconds(4),
        Duration.ofSeconds(6),
        Duration.ofSeconds(2),
        Duration.ofSeconds(20));
  }
}

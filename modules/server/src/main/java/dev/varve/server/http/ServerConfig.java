package dev.varve.server.http;

import java.time.Duration;

/**
 * The limits of one server.
 *
 * @param bodyBudgetBytes the most heap that all request bodies, and their values, may take at once
 * @param replyBudgetBytes the most that all unsent replies to reads may hold at once
 * @param maxCalls the most reads, and apart from them the most writes, in progress
 * @param maxStreams the most streamed replies in progress that are longer than one part
 * @param grace how long a call may go on after its {@code timeoutMs}, which it may have spent
 *     waiting for its basis, and how long a stopping peer keeps a quiet connection
 * @param stall how long a client may pause in the middle of a body or a reply
 */
public record ServerConfig(
    int maxBodyBytes,
    int bodyBudgetBytes,
    int maxReplyBytes,
    int replyBudgetBytes,
    int maxCalls,
    int maxStreams,
    Duration grace,
    Duration stall) {
  public static ServerConfig defaults() {
    return new ServerConfig(
        16 << 20,
        116 << 20,
        64 << 20,
        80 << 20,
        4096,
        8,
        Duration.ofSeconds(1),
        Duration.ofSeconds(30));
  }
}

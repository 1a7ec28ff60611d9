package dev.varve.feed;

import dev.varve.model.Batch;
import dev.varve.model.Position;
import java.time.Duration;

/**
 * The feed's limits and pace.
 *
 * @param bufferBytes how much of the log's end a transactor or relay keeps for those who follow it
 * @param replyBytes a soft limit on one reply
 * @param hold how long a server keeps a request that it has no news for
 * @param patience how long a follower waits for a reply before it turns to another source
 * @param pace the least time between a follower's requests, while nobody waits for news
 * @param rootPace about how often a follower looks for a new root
 * @param maxNoveltyBytes a follower that holds this much novelty takes in no more until a root
 *     covers some of it. One that would need more than this to catch up with a root jumps to it
 * @param importNoveltyBytes the same during an import, or 0 for a follower that jumps through it
 */
public record FeedConfig(
    long bufferBytes,
    int replyBytes,
    Duration hold,
    Duration patience,
    Duration pace,
    Duration rootPace,
    long maxNoveltyBytes,
    long importNoveltyBytes) {
  public static FeedConfig defaults() {
    long heapBytes = Runtime.getRuntime().maxMemory();
    return new FeedConfig(
        Math.min(32 << 20, heapBytes / 32),
        1 << 20,
        Duration.ofMillis(100),
        Duration.ofMillis(400),
        Duration.ofMillis(30),
        Duration.ofSeconds(1),
        Math.min(192 << 20, heapBytes / 2),
        0);
  }

  /** Returns the same, with the quicker pace and the larger novelty of a relay. */
  public FeedConfig forRelay(Duration relayPace, long relayNoveltyBytes) {
    return new FeedConfig(
        bufferBytes, replyBytes, hold, patience, relayPace, rootPace, relayNoveltyBytes, 0);
  }

  /** Returns the same for a standby, which takes in all of an import so that it stays warm. */
  public FeedConfig forStandby(long bytesInImport) {
    return new FeedConfig(
        bufferBytes, replyBytes, hold, patience, pace, rootPace, maxNoveltyBytes, bytesInImport);
  }

  boolean followsImports() {
    return importNoveltyBytes > 0;
  }

  long noveltyBytesAt(Position reached) {
    return reached.live() ? maxNoveltyBytes : Math.max(maxNoveltyBytes, importNoveltyBytes);
  }

  /** Tells whether a reply shows an import so fast that it should be followed in the log. */
  boolean isFollowedInLog(Batch reply, Position reached) {
    return followsImports() && !reached.live() && reply.size() >= replyBytes / 16;
  }

  /**
   * Returns how long a follower rests after a reply. One that an import has left behind takes
   * little more and jumps from root to root, since the writer's network is what limits an import.
   */
  Duration restAfter(Batch reply, Position reached) {
    if (reply.size() >= replyBytes / 2 && !reached.live()) {
      return followsImports() ? Duration.ZERO : rootPace.dividedBy(2);
    }
    return reply.size() < replyBytes ? pace : Duration.ZERO;
  }
}

package dev.varve.feed;

import dev.varve.model.Batch;
import dev.varve.model.Position;
import dev.varve.runtime.Rpc;
import org.jspecify.annotations.Nullable;

/**
 * The feed is pulled. A follower asks for what comes after its position, and the server holds the
 * request until there is some. So a server keeps nothing about its followers, a slow one holds up
 * nobody, and each chooses its own pace.
 */
final class FeedProtocol {
  /**
   * What a server has.
   *
   * @param batch what follows the position asked about. With no news, a watermark at the server's
   *     position, which may lie before it. If the server no longer holds the next transaction, a
   *     watermark beyond it
   */
  record News(Batch batch, @Nullable FeedWriter writer) {}

  static final Rpc<Position, News> POLL = Rpc.open("feed.poll", Position.class, News.class);

  private FeedProtocol() {}
}

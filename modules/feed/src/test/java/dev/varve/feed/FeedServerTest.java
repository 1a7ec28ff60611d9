package dev.varve.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.model.Batch;
import dev.varve.model.Frame;
import dev.varve.model.Position;
import dev.varve.runtime.Address;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimWorld;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FeedServerTest {
  private static final Address ADDRESS = new Address("relay", 1);

  private final SimWorld world = new SimWorld(1);
  private final Host peer = world.host("peer", Role.PEER, new Address("peer", 1));
  private final FeedConfig config = FeedConfig.defaults();
  private final int frameBytes = frame(1).bytes().length;
  private final FeedServer server =
      new FeedServer(
          world.host("relay", Role.RELAY, ADDRESS),
          new FeedConfig(
              4L * frameBytes,
              2 * frameBytes,
              config.hold(),
              config.patience(),
              config.pace(),
              config.rootPace(),
              config.maxNoveltyBytes(),
              0));

  @Test
  void holdsARequestUntilThereIsNews() {
    server.open(at(0), null);
    CompletableFuture<FeedProtocol.News> reply = poll(at(0));
    world.runFor(config.hold().dividedBy(2));
    assertThat(reply).isNotDone();
    server.publish(batch(1, 1));
    assertThat(world.await(reply).batch()).isEqualTo(batch(1, 1));
  }

  @Test
  void withNoNewsRepeatsItsPosition() {
    server.open(at(3), new FeedWriter("a", 2));
    assertThat(world.await(poll(at(5))))
        .isEqualTo(new FeedProtocol.News(Batch.watermark(at(3)), new FeedWriter("a", 2)));
  }

  @Test
  void aPartialReplySettlesOnlyItsOwnInstants() {
    server.open(at(0), null);
    server.publish(batch(1, 3));
    assertThat(world.await(poll(at(0))).batch())
        .isEqualTo(new Batch(List.of(frame(1), frame(2)), new Position(2, 20, false)));
  }

  @Test
  void aFollowerLeftBehindSeesAGap() {
    server.open(at(0), null);
    server.publish(batch(1, 9));
    assertThat(world.await(poll(at(4))).batch()).isEqualTo(Batch.watermark(at(9)));
    assertThat(world.await(poll(at(5))).batch().frames()).containsExactly(frame(6), frame(7));
  }

  @Test
  void shuttingSendsWaitersElsewhere() {
    server.open(at(0), null);
    CompletableFuture<FeedProtocol.News> reply = poll(at(0));
    world.runFor(config.hold().dividedBy(2));
    server.shut();
    assertThatThrownBy(() -> world.await(reply)).hasMessage("relay has no feed to serve");
  }

  private CompletableFuture<FeedProtocol.News> poll(Position after) {
    return peer.network().call(ADDRESS, FeedProtocol.POLL, after, config.patience());
  }

  private static Position at(long t) {
    return new Position(t, t * 10 + 5, true);
  }

  private static Frame frame(long t) {
    return Frame.of(t, t * 10, List.of(), Map.of(), 0);
  }

  private static Batch batch(long firstT, long lastT) {
    return new Batch(
        LongStream.rangeClosed(firstT, lastT).mapToObj(FeedServerTest::frame).toList(), at(lastT));
  }
}

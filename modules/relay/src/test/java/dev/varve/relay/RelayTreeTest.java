package dev.varve.relay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.scan.NoRuns;
import dev.varve.feed.FeedConfig;
import dev.varve.feed.FeedServer;
import dev.varve.index.root.Root;
import dev.varve.index.root.StoredDatabase;
import dev.varve.model.Batch;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.Position;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimHost;
import dev.varve.simhost.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Twenty relays follow one writer. There is no log to fall back on. */
class RelayTreeTest {
  private static final int RELAYS = 20;
  private static final int BATCHES_PER_SECOND = 100;
  private static final int LIGHT_BYTES = 15_000;
  private static final int HEAVY_BYTES = 45_000;

  private final SimWorld world = new SimWorld(1);
  private final List<SimHost> relays = new ArrayList<>();
  private final SimHost writer;
  private final FeedServer feed;
  private long t;

  RelayTreeTest() {
    List<Cluster.Node> nodes = new ArrayList<>(List.of(node("writer", Role.TRANSACTOR)));
    for (int i = 0; i < RELAYS; i++) {
      nodes.add(node("relay-" + i, Role.RELAY));
    }
    Cluster cluster = new Cluster(new UUID(0, 1), nodes);
    writer = world.host(nodes.getFirst());
    feed = new FeedServer(writer, FeedConfig.defaults());
    feed.open(Position.start(true), null);
    for (Cluster.Node node : cluster.nodes(Role.RELAY)) {
      relays.add(world.host(node));
      Relay.start(
          relays.getLast(),
          cluster,
          new NothingStored(),
          RelayConfig.forHeap(256 << 20).withCacheBytes(0),
          FeedConfig.defaults());
    }
  }

  @Test
  void onlyThreeFollowTheWriterWhileTheFeedIsHeavy() {
    assertThat(followersOfWriter(LIGHT_BYTES)).isEqualTo(RELAYS);
    assertThat(followersOfWriter(HEAVY_BYTES)).isEqualTo(3);
    assertThat(followersOfWriter(LIGHT_BYTES)).isEqualTo(RELAYS);
  }

  @Test
  void theFollowersOfALostRelayGoBackToTheWriter() {
    followersOfWriter(HEAVY_BYTES);
    relays.removeFirst().kill();
    assertThat(followersOfWriter(HEAVY_BYTES)).isEqualTo(2 + 6);
  }

  /** Lets the relays settle, and counts the writer's polls for each batch. All must keep up. */
  private long followersOfWriter(int batchBytes) {
    publishForASecond(batchBytes);
    long before = writer.metrics().counts().get("feed_polls");
    publishForASecond(batchBytes);
    world.runFor(Duration.ofMillis(20));
    relays.forEach(relay -> assertThat(relay.metrics().values().get("t")).isEqualTo((double) t));
    long polls = writer.metrics().counts().get("feed_polls") - before;
    return Math.round(polls / (double) BATCHES_PER_SECOND);
  }

  private void publishForASecond(int batchBytes) {
    for (int i = 0; i < BATCHES_PER_SECOND; i++) {
      t++;
      Datom text = new Datom(1 << 20, 200, "x".repeat(batchBytes), t, true);
      Frame frame = Frame.of(t, t, List.of(text), Map.of(), 0);
      feed.publish(new Batch(List.of(frame), new Position(t, t, true)));
      world.runFor(Duration.ofSeconds(1).dividedBy(BATCHES_PER_SECOND));
    }
  }

  private static Cluster.Node node(String name, Role role) {
    return new Cluster.Node(name, role, new Address(name, 1), new Address(name, 2), false, false);
  }

  private static final class NothingStored implements StoredDatabase {
    @Override
    public CompletableFuture<Opened> newest() {
      Root root = new Root(new DatabaseInfo(new UUID(0, 1)), 1, Position.start(true), List.of());
      return CompletableFuture.completedFuture(new Opened(root, new NoRuns()));
    }

    @Override
    public CompletableFuture<Batch> log(long afterT, int maxBytes) {
      return CompletableFuture.completedFuture(Batch.watermark(Position.start(true)));
    }
  }
}

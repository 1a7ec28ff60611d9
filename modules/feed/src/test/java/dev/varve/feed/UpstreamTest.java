package dev.varve.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.index.root.StoredDatabase;
import dev.varve.model.Batch;
import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Position;
import dev.varve.runtime.Address;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class UpstreamTest {
  private static final Position START = Position.start(true);
  private static final Batch FIRST =
      new Batch(List.of(Frame.of(1, 10, List.of(), Map.of(), 0)), new Position(1, 10, true));

  private final SimWorld world = new SimWorld(1);
  private final List<Address> relays = List.of(new Address("a", 1), new Address("b", 1));
  private Batch logged = Batch.watermark(START);
  private final Upstream upstream =
      new Upstream(
          world.host("peer", Role.PEER, new Address("peer", 1)),
          FeedConfig.defaults(),
          new StoredDatabase() {
            @Override
            public CompletableFuture<Opened> newest() {
              return new CompletableFuture<>();
            }

            @Override
            public CompletableFuture<Batch> log(long afterT, int maxBytes) {
              return CompletableFuture.completedFuture(logged);
            }
          },
          relays);

  @Test
  void turnsFromAFrozenRelayToTheNext() {
    answer(0, Duration.ofHours(1), FIRST);
    answer(1, Duration.ZERO, FIRST);
    assertThat(firstNews()).isEqualTo(FIRST);
  }

  @Test
  void usesAReplyThatComesAfterItsPatience() {
    answer(0, Duration.ofSeconds(1), FIRST);
    answer(1, Duration.ofSeconds(1), FIRST);
    assertThat(firstNews()).isEqualTo(FIRST);
  }

  @Test
  void readsTheLogWhenNoServerAnswers() {
    logged = FIRST;
    assertThat(firstNews()).isEqualTo(FIRST);
  }

  @Test
  void readsOnInTheLogWithoutWaitingForFrozenServersAgain() {
    answer(0, Duration.ofHours(1), FIRST);
    answer(1, Duration.ofHours(1), FIRST);
    Datom large = new Datom(Ids.of(1, 0), BuiltIns.DOC, "x".repeat(900_000), 1, true);
    logged = new Batch(List.of(Frame.of(1, 10, List.of(large), Map.of(), 0)), FIRST.end());
    firstNews();
    Duration before = world.elapsed();
    for (int reply = 0; reply < 10; reply++) {
      assertThat(firstNews().end()).isEqualTo(FIRST.end());
    }
    assertThat(world.elapsed().minus(before)).isLessThan(FeedConfig.defaults().patience());

    logged = Batch.watermark(START);
    answer(0, Duration.ZERO, FIRST);
    answer(1, Duration.ZERO, FIRST);
    assertThat(firstNews()).isEqualTo(FIRST);
  }

  @Test
  void readsTheLogWhenItsServerHasBeenLeftBehind() {
    logged = FIRST;
    answer(0, Duration.ofMillis(100), Batch.watermark(START));
    assertThat(firstNews()).isEqualTo(FIRST);
  }

  @Test
  void aWatermarkBeyondAGapCountsForNothing() {
    answer(0, Duration.ZERO, Batch.watermark(new Position(5, 99, true)));
    assertThat(firstNews()).isEqualTo(Batch.watermark(START));
  }

  private Batch firstNews() {
    return world.run(() -> {
      Batch batch = Batch.watermark(START);
      for (int tries = 0; tries < 10 && batch.frames().isEmpty(); tries++) {
        batch = upstream.next(START, new CompletableFuture<>());
      }
      return batch;
    });
  }

  private void answer(int relay, Duration delay, Batch batch) {
    Host host = world.host(relays.get(relay).host(), Role.RELAY, relays.get(relay));
    host.network()
        .serve(
            FeedProtocol.POLL,
            (_, _) -> host.delay(delay).thenApply(_ -> new FeedProtocol.News(batch, null)));
  }
}

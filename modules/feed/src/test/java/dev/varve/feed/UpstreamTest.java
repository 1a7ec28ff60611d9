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
import java.util.ArrayList;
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
  private int readsToLose;
  private final Host follower = world.host("peer", Role.PEER, new Address("peer", 1));
  private final StoredDatabase stored =
      new StoredDatabase() {
        @Override
        public CompletableFuture<Opened> newest() {
          return new CompletableFuture<>();
        }

        @Override
        public CompletableFuture<Batch> log(long afterT, int maxBytes) {
          return readsToLose-- > 0
              ? new CompletableFuture<>()
              : CompletableFuture.completedFuture(logged);
        }
      };
  private final Upstream upstream = new Upstream(follower, FeedConfig.defaults(), stored, relays);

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
  void readsTheLogAgainIfAFullHeapHasLostARead() {
    logged = FIRST;
    readsToLose = 1;
    CompletableFuture<Batch> second =
        follower.spawn(() -> {
          upstream.catchUp(START);
          return upstream.catchUp(START);
        });
    world.runFor(Duration.ofMinutes(1));
    assertThat(second).isCompletedWithValue(FIRST);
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

  @Test
  void asksAgainAsAReplyComesIfItWasWaitingForIt() {
    List<Long> asked = answerWithTheNext(FeedConfig.defaults().pace());

    assertThat(firstNews()).isEqualTo(FIRST);
    world.run(() -> follower.await(follower.delay(Duration.ofMillis(200))));
    assertThat(asked).containsExactly(0L, 1L);

    Batch second = world.run(() -> upstream.next(FIRST.end(), new CompletableFuture<>()));
    world.run(() -> follower.await(follower.delay(Duration.ofMillis(200))));
    assertThat(second.frames()).extracting(Frame::t).containsExactly(2L);
    assertThat(asked).containsExactly(0L, 1L);
  }

  @Test
  void doesNotAskAgainSoonerThanItsPace() {
    List<Long> asked = answerWithTheNext(Duration.ZERO);
    assertThat(firstNews()).isEqualTo(FIRST);
    world.run(() -> follower.await(follower.delay(Duration.ofMillis(200))));
    assertThat(asked).containsExactly(0L);
  }

  /** Has the first server give one more transaction each time, and returns what it is asked. */
  private List<Long> answerWithTheNext(Duration delay) {
    List<Long> asked = new ArrayList<>();
    Host host = world.host("a", Role.RELAY, relays.getFirst());
    host.network()
        .serve(
            FeedProtocol.POLL,
            (_, after) -> {
              asked.add(after.t());
              long t = after.t() + 1;
              Frame frame = Frame.of(t, 10 * t, List.of(), Map.of(), 0);
              Batch batch = new Batch(List.of(frame), new Position(t, 10 * t, true));
              return host.delay(delay).thenApply(_ -> new FeedProtocol.News(batch, null));
            });
    return asked;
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

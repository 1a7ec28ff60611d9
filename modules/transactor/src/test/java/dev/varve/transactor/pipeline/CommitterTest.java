package dev.varve.transactor.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.feed.FeedConfig;
import dev.varve.feed.FeedServer;
import dev.varve.model.Batch;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import dev.varve.simhost.SimHost;
import dev.varve.simhost.SimWorld;
import dev.varve.storage.LogWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CommitterTest {
  private static final Position START = new Position(0, 0, true);

  private final SimWorld world = new SimWorld(1);
  private final SimHost host = world.host("a", Role.TRANSACTOR);
  private Duration roundTrip = Duration.ZERO;
  private Duration busyFor;
  private int inFlight;
  private int mostInFlight;
  private long settledMicros;
  private final List<Long> renewedMs = new ArrayList<>();

  private final class Log implements LogWriter {
    @Override
    public CompletableFuture<Unit> append(Batch batch) {
      renew();
      if (busyFor != null) {
        host.await(host.delay(busyFor));
      }
      mostInFlight = Math.max(mostInFlight, ++inFlight);
      return host.delay(roundTrip).whenComplete((_, _) -> inFlight--);
    }

    @Override
    public void renew() {
      renewedMs.add(world.elapsed().toMillis());
    }

    @Override
    public long epoch() {
      return 1;
    }

    @Override
    public Position start() {
      return START;
    }

    @Override
    public CompletableFuture<Unit> confirm() {
      return Unit.done();
    }

    @Override
    public CompletableFuture<VarveException> ended() {
      return new CompletableFuture<>();
    }

    @Override
    public void close() {}
  }

  @Test
  void theLeaseIsKeptWhileTheStageIsBusyButNotOnceItIsStuck() {
    Committer committer = start();
    Group group = new Group(new Position(0, 1, true));
    // So large a group is not appended by the thread that hands it over.
    group.bytes = 1 << 20;
    busyFor = Duration.ofSeconds(10);
    committer.commit(group);
    world.runFor(Duration.ofSeconds(5));

    assertThat(renewedMs.getLast()).isBetween(1800L, 2000L);
    for (int i = 1; i < renewedMs.size(); i++) {
      assertThat(renewedMs.get(i) - renewedMs.get(i - 1)).isLessThan(250);
    }
  }

  private Committer start() {
    FeedServer feed = new FeedServer(host, FeedConfig.defaults());
    feed.open(START, null);
    return new Committer(host, new Log(), START, feed, TransactorConfig.defaults(), _ -> {});
  }

  @Test
  void appendsInFlightFollowTheDistanceToTheMembers() {
    Committer committer = start();
    assertThat(mostInFlight(committer, Duration.ofNanos(500_000))).isEqualTo(1);
    assertThat(mostInFlight(committer, Duration.ofMillis(5))).isEqualTo(4);
    assertThat(mostInFlight(committer, Duration.ofNanos(500_000))).isEqualTo(1);
  }

  /** Commits 5,000 groups a second, and looks at the second half of them. */
  private int mostInFlight(Committer committer, Duration newRoundTrip) {
    world.runFor(Duration.ofMillis(20));
    roundTrip = newRoundTrip;
    for (int i = 0; i < 20_000; i++) {
      mostInFlight = i == 10_000 ? 0 : mostInFlight;
      committer.commit(new Group(new Position(0, ++settledMicros, true)));
      world.runFor(Duration.ofNanos(200_000));
    }
    world.runFor(Duration.ofMillis(20));
    assertThat(committer.committed().settledMicros()).isEqualTo(settledMicros);
    return mostInFlight;
  }
}

package dev.varve.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.DbConfig;
import dev.varve.db.TieredDb;
import dev.varve.index.root.Root;
import dev.varve.index.root.StoredDatabase;
import dev.varve.index.run.RunConfig;
import dev.varve.index.run.RunRef;
import dev.varve.index.run.read.RunOpener;
import dev.varve.index.run.write.RunWriter;
import dev.varve.memstore.MemorySegments;
import dev.varve.model.Batch;
import dev.varve.model.BuiltIns;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Instants;
import dev.varve.model.Position;
import dev.varve.model.Schema;
import dev.varve.runtime.Address;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimHost;
import dev.varve.simhost.SimWorld;
import dev.varve.storage.SegmentId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What a follower does when a root is ahead of it. Its usual source of frames is the log. */
class FollowerTest {
  private static final int DATOMS_A_FRAME = 50;

  /** Far less than the novelty's limit, and far more. */
  private static final int NEAR = 40;

  private static final int FAR = 2000;

  private final SimWorld world = new SimWorld(1);
  private final SimHost host = world.host("relay", Role.RELAY);
  private final SimHost indexer = world.host("indexer", Role.INDEXER);
  private final MemorySegments segments = new MemorySegments();
  private final RunOpener opener = new RunOpener(indexer, segments, RunConfig.defaults());
  private final List<Frame> log = new ArrayList<>();
  private final List<RunRef> runs = new ArrayList<>();
  private final List<Long> applied = new ArrayList<>();
  private final List<Long> jumpedTo = new ArrayList<>();
  private StoredDatabase.Opened root;
  private Follower follower;
  private boolean live = true;
  private List<Address> servers = List.of();
  private long noveltyBytes = 4 << 20;
  private Duration rootPace = Duration.ofSeconds(1);

  /** The log gives nothing after this, so that a root can be found before its frames. */
  private long readableT;

  @Test
  void itCatchesUpFromFramesAndThenAdoptsTheRoot() {
    start();
    commitAndIndex(NEAR);
    world.runFor(Duration.ofSeconds(5));
    assertThat(follower.position().t()).isZero();

    readableT = NEAR;
    world.runUntil(() -> follower.indexedT() == NEAR);
    assertThat(jumpedTo).isEmpty();
    assertHolds(1, NEAR);
  }

  @Test
  void oneThatAlwaysLagsTheNewestRootStillDropsItsNovelty() {
    start();
    for (int round = 1; round <= 10; round++) {
      readableT = log.size();
      commitAndIndex(NEAR);
      world.runFor(Duration.ofSeconds(3));
      assertThat(follower.indexedT()).isEqualTo(readableT);
    }
    assertThat(jumpedTo).isEmpty();
    assertHolds(1, readableT);
  }

  @Test
  void itJumpsWhenTheFramesWouldNotFitItsNovelty() {
    start();
    commitAndIndex(FAR);
    world.runUntil(() -> follower.position().t() == FAR);
    commitAndIndex(NEAR);
    readableT = FAR + NEAR;
    world.runUntil(() -> follower.indexedT() == FAR + NEAR);

    assertThat(jumpedTo).containsExactly((long) FAR);
    assertHolds(FAR + 1, FAR + NEAR);
  }

  @Test
  void itJumpsPastARootThatItWasStillCatchingUpWith() {
    start();
    commitAndIndex(NEAR);
    world.runFor(Duration.ofSeconds(5));
    commitAndIndex(FAR);
    world.runUntil(() -> follower.position().t() == NEAR + FAR);
    assertThat(jumpedTo).containsExactly((long) NEAR + FAR);
  }

  @Test
  void oneWhoseNoveltyIsFullDoesNotWaitForItsNextLookForARoot() {
    rootPace = Duration.ofHours(1);
    noveltyBytes = 1 << 20;
    start();
    commitAndIndex(FAR);
    readableT = FAR;
    world.runUntil(() -> follower.position().t() == FAR, Duration.ofMinutes(1));
    assertThat(applied).isNotEmpty().hasSizeLessThan(FAR);
  }

  @Test
  void whatIsKnownToBeCommittedComesFromAServerIfTheLogLacksIt() {
    servers = List.of(new Address("writer", 1));
    world
        .host("writer", Role.TRANSACTOR, servers.getFirst())
        .network()
        .serve(
            FeedProtocol.POLL,
            (_, after) -> {
              Batch rest =
                  new Batch(List.copyOf(log.subList((int) after.t(), log.size())), at(log.size()));
              return CompletableFuture.completedFuture(new FeedProtocol.News(rest, null));
            });
    start();
    commitAndIndex(NEAR);

    CompletableFuture<Position> reached = follower.reach(NEAR);
    world.runFor(Duration.ofSeconds(1));

    assertThat(reached).isDone();
    assertHolds(1, NEAR);
  }

  @Test
  void itJumpsToAnyRootOfAnImport() {
    live = false;
    start();
    commitAndIndex(NEAR);
    world.runUntil(() -> follower.position().t() == NEAR);
    assertThat(jumpedTo).containsExactly((long) NEAR);
  }

  /** Checks that exactly these frames were passed on, and that every transaction can be read. */
  private void assertHolds(long firstT, long lastT) {
    assertThat(applied).isEqualTo(LongStream.rangeClosed(firstT, lastT).boxed().toList());
    for (long t = 1; t <= lastT; t += NEAR / 2) {
      long e = Ids.of(t, 0);
      assertThat(world.await(host.spawn(() -> follower.view().db().facts(e))))
          .extracting(Datom::v)
          .containsExactly("note " + t);
    }
  }

  private void commitAndIndex(int count) {
    for (int i = 0; i < count; i++) {
      long t = log.size() + 1L;
      List<Datom> datoms = new ArrayList<>();
      datoms.add(new Datom(Ids.transaction(t), BuiltIns.TX_INSTANT, Instants.ofMicros(t), t, true));
      for (int member = 0; member < DATOMS_A_FRAME; member++) {
        datoms.add(new Datom(Ids.of(t, member), BuiltIns.DOC, "note " + t, t, true));
      }
      log.add(Frame.of(t, t, datoms, Map.of(), 0));
    }
    RunWriter writer = new RunWriter(indexer, segments, RunConfig.defaults());
    List<Frame> frames = List.copyOf(log.subList(log.size() - count, log.size()));
    runs.add(
        world.run(
            () -> writer.write(new SegmentId.Job(1, runs.size() + 1), frames, Schema.BUILT_IN)));
    publishRoot();
  }

  private void publishRoot() {
    List<RunRef> all = List.copyOf(runs);
    root =
        new StoredDatabase.Opened(
            new Root(new DatabaseInfo(new UUID(0, 1)), all.size(), at(log.size()), all),
            world.await(opener.open(all)));
  }

  private Position at(long t) {
    return new Position(t, t, live);
  }

  private void start() {
    publishRoot();
    StoredDatabase stored = new Stored();
    FeedConfig usual = FeedConfig.defaults();
    follower =
        Follower.start(
            host,
            stored,
            root,
            new TieredDb(host, root.runs(), stored::newestRuns, DbConfig.defaults()),
            new FeedConfig(
                usual.bufferBytes(),
                usual.replyBytes(),
                usual.hold(),
                usual.patience(),
                Duration.ofMillis(1),
                rootPace,
                noveltyBytes,
                0),
            new Follower.Route() {
              @Override
              public List<Address> servers() {
                return servers;
              }

              @Override
              public void applied(Batch batch, @Nullable FeedWriter writer) {
                batch.frames().forEach(frame -> applied.add(frame.t()));
              }

              @Override
              public void jumped(Position to, @Nullable FeedWriter writer) {
                jumpedTo.add(to.t());
              }
            });
  }

  private final class Stored implements StoredDatabase {
    @Override
    public CompletableFuture<Opened> newest() {
      return CompletableFuture.completedFuture(root);
    }

    @Override
    public CompletableFuture<Batch> log(long afterT, int maxBytes) {
      long lastT = Math.clamp(readableT, afterT, afterT + 7);
      return CompletableFuture.completedFuture(
          new Batch(List.copyOf(log.subList((int) afterT, (int) lastT)), at(lastT)));
    }
  }
}

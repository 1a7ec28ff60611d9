package dev.varve.segments;

import static dev.varve.segments.SegmentWorld.blocks;
import static dev.varve.segments.SegmentWorld.id;
import static dev.varve.segments.SegmentWorld.key;
import static dev.varve.segments.SegmentWorld.metric;
import static dev.varve.segments.SegmentWorld.whole;
import static dev.varve.storage.SegmentReader.Priority.SCAN;
import static dev.varve.storage.SegmentReader.Priority.SHORT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Network;
import dev.varve.runtime.Unit;
import dev.varve.runtime.flow.ReplyRoom;
import dev.varve.simhost.Parts;
import dev.varve.simhost.SimHost;
import dev.varve.storage.Backoff;
import dev.varve.storage.Block;
import dev.varve.storage.BlockRequest;
import dev.varve.storage.SegmentId;
import dev.varve.storage.SegmentReader;
import dev.varve.storage.segment.SegmentClient;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ReadTest {
  private static BlockRequest range(SegmentId id, int from, int to) {
    return new BlockRequest(id, key(from), key(to), 0, 1 << 20);
  }

  @Test
  void returnsTheBlocksThatOverlapARange() {
    SegmentWorld w = new SegmentWorld(1, 1);
    SegmentId id = w.put(1, 0);
    List<BlockRequest.Reply> replies =
        w.world.await(
            w.client.read(
                List.of(
                    range(id, 15, 30),
                    range(id, 16, 19),
                    new BlockRequest(id, key(0), key(99), 4, 1)),
                SHORT));
    assertThat(replies.get(0).blocks()).extracting(Block::number).containsExactly(1, 2, 3);
    assertThat(replies.get(1).blocks()).isEmpty();
    assertThat(replies.get(2).blocks()).extracting(Block::number).containsExactly(4);
    assertThat(replies).extracting(BlockRequest.Reply::more).containsExactly(false, false, true);
  }

  @Test
  void oneMessageServesEveryRunOfAShardAndIdenticalReadsShareIt() {
    SegmentWorld w = new SegmentWorld(2, 8);
    List<BlockRequest> requests =
        IntStream.range(0, 9).mapToObj(job -> range(w.put(job, 7), 20, 40)).toList();
    w.world.runFor(Duration.ofSeconds(1));
    w.client.read(requests, SHORT);
    w.check(w.client, requests, SHORT);
    assertThat(w.total("segment_read_requests")).isEqualTo(1);
    assertThat(metric(w.indexer, "segment_client_joined")).isEqualTo(9);
  }

  @Test
  void readsThatWaitForRoomHoldNoDiskThread() {
    SegmentWorld w = new SegmentWorld(1, 1);
    SegmentId small = w.put(1, 0);
    SegmentId large = id(2, 0);
    w.world.await(w.client.put(large, blocks(w.world.random(), 1, Network.LARGE_MESSAGE)));
    SimHost keeper = w.hosts.values().iterator().next();
    CompletableFuture<Unit> inTheRoom = new CompletableFuture<>();
    ReplyRoom.of(keeper).make(keeper.heapBytes(), false, () -> inTheRoom);
    List<CompletableFuture<List<BlockRequest.Reply>>> waiting =
        IntStream.range(0, SegmentConfig.defaults().readThreads() / 2)
            .mapToObj(i ->
                w.staleReader("p" + i)
                    .read(List.of(whole(small), whole(large), range(small, 0, 9)), SCAN))
            .toList();
    w.world.runFor(Duration.ofMillis(100));

    CompletableFuture<?> scan = w.client.read(List.of(whole(small)), SCAN);
    w.world.runFor(Duration.ofMillis(100));
    assertThat(scan).isCompleted();

    w.world.runFor(Duration.ofSeconds(3));
    assertThat(waiting).noneMatch(CompletableFuture::isDone);
    inTheRoom.complete(Unit.UNIT);
    for (var read : waiting) {
      assertThat(w.world.await(read)).map(reply -> reply.blocks().size()).containsExactly(20, 1, 1);
    }
  }

  /** It outlasts the call timeout. Only small reads are refused, after six seconds. */
  @ParameterizedTest
  @EnumSource
  void aBacklogWaitsInTheClientAndIsFetchedOnce(SegmentReader.Priority priority) {
    int count = 2000;
    SegmentWorld w = new SegmentWorld(9, 1);
    SegmentId id = w.put(1, 0);
    w.world.network().delay(Duration.ofMillis(40), Duration.ofMillis(40));
    SegmentReader reader = priority == SCAN ? w.client : Backoff.around(w.indexer, w.client);
    List<CompletableFuture<List<BlockRequest.Reply>>> reads =
        IntStream.range(0, count)
            .mapToObj(i -> reader.read(List.of(range(id, 0, i)), priority))
            .toList();
    w.world.runFor(Duration.ofMillis(60));
    assertThat(w.total("segment_read_requests")).isEqualTo(16);
    reads.forEach(w.world::await);
    assertThat(w.total("segment_read_requests")).isEqualTo(count);
  }

  @Test
  void withNoBackoffEachOfABacklogIsAnsweredOrOverloadedAndNoneIsFetchedTwice() {
    SegmentWorld w = new SegmentWorld(9, 1);
    SegmentId id = w.put(1, 0);
    w.world.network().delay(Duration.ofMillis(40), Duration.ofMillis(40));
    List<CompletableFuture<String>> reads =
        IntStream.range(0, 2000)
            .mapToObj(i ->
                w.client
                    .read(List.of(range(id, 0, i)), SHORT)
                    .handle(
                        (_, e) -> e == null ? "answered" : VarveException.from(e).code().name()))
            .toList();
    List<String> outcomes = reads.stream().map(w.world::await).toList();
    assertThat(outcomes).isSubsetOf("answered", ErrorCode.OVERLOADED.name());
    long answered = outcomes.stream().filter("answered"::equals).count();
    assertThat(answered).isGreaterThanOrEqualTo(1100);
    assertThat(w.total("segment_read_requests")).isEqualTo((double) answered);
  }

  @Test
  void aNodesLimitsDoNotShowInAnswers() {
    SegmentWorld w = new SegmentWorld(3, 2, SegmentWorld.reading(1000, 2, 100, 500));
    List<BlockRequest> requests = w.fill(300).stream().map(SegmentWorld::whole).toList();
    w.check(w.client, requests, SHORT);
    w.check(w.client, requests.subList(0, 10), SCAN);
    assertThat(w.total("segment_read_bytes") / w.total("segment_read_requests")).isLessThan(620);
    assertThat(w.total("segment_directory_cache_bytes")).isLessThanOrEqualTo(2000);
  }

  @Test
  void segmentsAreOpenBeforeTheirFirstReadAndUntilTheyAreDeleted() {
    SegmentWorld w = new SegmentWorld(3, 1);
    List<SegmentId> ids = w.fill(40);
    assertThat(w.total("segments_open")).isEqualTo(40);
    w.start("s0");
    w.world.runFor(Duration.ofSeconds(2));
    assertThat(w.total("segments_open")).isEqualTo(40);

    w.check(w.client, ids.stream().map(SegmentWorld::whole).toList(), SHORT);
    assertThat(w.total("segment_directory_loads")).isEqualTo(40);
    assertThat(w.total("segment_read_misses")).isBetween(1.0, 39.0);
    w.world.await(w.client.delete(List.of(ids.getFirst().job())));
    assertThat(w.total("segments_open")).isEqualTo(39);
    assertThat(w.failure(w.client, ids.getFirst())).isEqualTo(ErrorCode.GONE);
  }

  @Test
  void eachSegmentIsPreloadedByOneOwnerWhileThereIsRoom() {
    SegmentWorld roomy = new SegmentWorld(3, 3);
    List<SegmentId> ids = roomy.fill(30);
    roomy.world.runFor(Duration.ofSeconds(20));
    long each = roomy.world.disk("s0").files().get(LocalSegmentStore.path(ids.getFirst()));
    assertThat(roomy.total("segment_preloaded_bytes")).isEqualTo(30.0 * each);

    long room = 2 * each;
    SegmentWorld tight =
        new SegmentWorld(3, 3, Parts.with(SegmentConfig.defaults(), "preloadBytes", room + 1));
    tight.fill(30);
    tight.world.runFor(Duration.ofSeconds(20));
    assertThat(tight.total("segment_preloaded_bytes")).isEqualTo(3.0 * room);
  }

  @Test
  void aShardStaysOnOneOwnerUnlessItIsNewOrHot() {
    SegmentWorld w = new SegmentWorld(4, 5);
    SegmentId id = w.fill(1).getFirst();
    List<SegmentClient> peers =
        IntStream.range(0, 60).mapToObj(i -> w.staleReader("p" + i)).toList();
    assertThat(shares(w, id, () -> peers.forEach(peer -> w.check(peer, id))))
        .allMatch(share -> share > 0.15);
    w.world.runFor(Duration.ofSeconds(5));
    assertThat(shares(w, id, () -> peers.forEach(peer -> w.check(peer, id))))
        .containsExactly(1.0, 0.0, 0.0);
    Runnable storm = () -> IntStream.range(0, 1200).forEach(i -> w.check(peers.get(i % 60), id));
    storm.run();
    assertThat(shares(w, id, storm)).allMatch(share -> share > 0.25);
  }

  private static List<Double> shares(SegmentWorld w, SegmentId id, Runnable reads) {
    Supplier<List<Double>> counts =
        () ->
            w.owners(id).stream()
                .map(name -> metric(w.hosts.get(name), "segment_read_requests"))
                .toList();
    List<Double> before = counts.get();
    double totalBefore = w.total("segment_read_requests");
    reads.run();
    double total = w.total("segment_read_requests") - totalBefore;
    List<Double> after = counts.get();
    return IntStream.range(0, 3).mapToObj(i -> (after.get(i) - before.get(i)) / total).toList();
  }

  @Test
  void aFrozenKeeperCostsOneHedgeAndIsUsedAgainOnceItWakes() {
    SegmentWorld w = new SegmentWorld(5, 5);
    SegmentId id = w.fill(1).getFirst();
    Supplier<Duration> timedRead =
        () -> {
          w.world.runFor(Duration.ofMillis(20));
          Duration start = w.world.elapsed();
          w.check(w.client, id);
          return w.world.elapsed().minus(start);
        };
    Stream.generate(timedRead).limit(400).forEach(_ -> {});
    SimHost preferred = w.hosts.get(w.owners(id).getFirst());
    preferred.pause();
    assertThat(timedRead.get()).isLessThan(Duration.ofMillis(5));
    assertThat(Stream.generate(timedRead).limit(300)).allMatch(wait -> wait.toNanos() < 2_500_000);
    preferred.resume();
    Stream.generate(timedRead).limit(50).forEach(_ -> {});
    assertThat(shares(w, id, () -> w.check(w.client, id)).getFirst()).isPositive();
  }

  @Test
  void hedgesKeepToABudgetWhenEverythingSlowsDown() {
    SegmentWorld w = new SegmentWorld(6, 5);
    List<SegmentId> ids = w.fill(20);
    w.world.network().delay(Duration.ofMillis(1), Duration.ofMillis(40));
    IntStream.range(0, 1000).forEach(i -> w.check(w.client, ids.get(i % 20)));
    assertThat(metric(w.indexer, "segment_client_hedges")).isBetween(1.0, 130.0);
  }

  @Test
  void shortReadsOvertakeScansAndOverloadIsRetried() {
    SegmentWorld w = new SegmentWorld(7, 1, SegmentWorld.reading(1 << 20, 4, 40, 1 << 20));
    List<SegmentId> ids = w.fill(60);
    w.world.disk("s0").slow(100);
    var scans = ids.stream().map(id -> w.client.read(List.of(whole(id)), SCAN)).toList();
    w.check(w.client, ids.getFirst());
    assertThat(scans.stream().filter(CompletableFuture::isDone).count()).isLessThan(5);
    w.world.await(Unit.all(scans));
    assertThat(w.total("segment_reads_shed")).isPositive();
  }

  @Test
  void goneNeedsADeletionOrEveryKeepersWord() {
    SegmentWorld w = new SegmentWorld(8, 4);
    SegmentId deleted = w.fill(1).getFirst();
    assertThat(w.failure(w.client, id(9, 9))).isEqualTo(ErrorCode.GONE);
    w.world.await(w.client.delete(List.of(deleted.job())));
    List.of("s1", "s2", "s3").forEach(w::start);
    w.hosts.get("s0").kill();
    assertThat(w.failure(w.client, deleted)).isEqualTo(ErrorCode.GONE);
    assertThat(w.failure(w.client, id(9, 9))).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void emptyOwnersAndADeadOneAreNotGone() {
    SegmentWorld w = new SegmentWorld(9, 3);
    SegmentId id = w.fill(1).getFirst();
    w.hosts.values().forEach(SimHost::kill);
    for (String name : List.of("s0", "s1")) {
      w.world.disk(name).wipe();
      w.start(name);
    }
    assertThat(w.failure(w.client, id)).isEqualTo(ErrorCode.UNAVAILABLE);
    w.start("s2");
    w.check(w.client, id);
  }

  @Test
  void aStaleReaderFindsASegmentOnKeepersThatTheOldOnesHaveNotHeardOf() {
    SegmentWorld w = new SegmentWorld(10, 1);
    w.fill(1);
    List<String> added = List.of("a", "b", "c");
    added.forEach(w::add);
    long shard =
        LongStream.range(0, 99)
            .filter(s -> added.containsAll(w.owners(id(5, s))))
            .findFirst()
            .orElseThrow();
    SegmentId id = id(5, shard);
    List<Block> blocks = blocks(w.world.random(), 3, 10);
    w.model.put(id, blocks);
    w.world.await(new SegmentClient(w.indexer, w.cluster, w.refs).put(id, blocks));
    assertThat(metric(w.hosts.get("s0"), "segment_keepers_version")).isZero();
    w.check(w.staleReader("peer"), id);
  }

  @Test
  void peersOnlyRead() {
    SegmentWorld w = new SegmentWorld(11, 3);
    SegmentId id = w.fill(1).getFirst();
    SegmentClient peer = w.staleReader("peer");
    assertThat(w.failure(peer.put(id(2, 2), List.of()))).isEqualTo(ErrorCode.FORBIDDEN);
    assertThat(w.failure(peer.delete(List.of(id.job())))).isEqualTo(ErrorCode.FORBIDDEN);
    w.check(peer, id);
  }
}

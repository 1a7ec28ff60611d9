package dev.varve.quorum;

import static dev.varve.quorum.Rig.bytes;
import static dev.varve.quorum.Rig.text;
import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.ErrorCode;
import dev.varve.quorum.protocol.Protocol;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.storage.Refs;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RefsTest {
  private final Rig rig = Rig.of(3);
  private final Refs refs = rig.client("indexer", Role.INDEXER).refs();

  @Test
  void aRefChangesOnlyFromTheVersionExpected() {
    assertThat(text(rig.await(refs.peek("r")))).isEqualTo("0:");
    assertThat(rig.await(refs.compareAndSet("r", 0, bytes("a")))).isTrue();
    assertThat(rig.await(refs.compareAndSet("r", 0, bytes("b")))).isFalse();
    assertThat(rig.await(refs.compareAndSet("r", 1, bytes("c")))).isTrue();
    assertThat(text(rig.await(refs.read("r")))).isEqualTo("2:c");
    assertThat(text(rig.await(refs.peek("r")))).isEqualTo("2:c");
  }

  @Test
  void exactlyOneOfManyRivalsWins() {
    List<CompletableFuture<Boolean>> tries =
        IntStream.range(0, 8)
            .mapToObj(i -> rig.client("i" + i, Role.INDEXER).refs())
            .map(rival -> rival.compareAndSet("r", 0, bytes("x")))
            .toList();
    assertThat(tries.stream().filter(rig::await)).hasSize(1);
  }

  @Test
  void aBusyRefIsReadWithoutABallot() {
    Host indexer = rig.host("indexer");
    AtomicLong version = new AtomicLong();
    CompletableFuture<Long> writing =
        indexer.spawn(() -> {
          while (indexer.await(refs.compareAndSet("r", version.get(), bytes("a")))) {
            version.incrementAndGet();
          }
          return version.get();
        });
    for (int i = 0; i < 50; i++) {
      rig.run(7);
      long before = version.get();
      Refs reader = rig.client("reader" + i, Role.INDEXER).refs();
      assertThat(rig.await(reader.read("r")).version()).isBetween(before, version.get() + 1);
    }
    assertThat(writing).isNotDone();
    Protocol.RefVote vote =
        rig.await(
            indexer
                .network()
                .call(
                    rig.cluster.node("s1").address(),
                    Protocol.REF,
                    new Protocol.Query("r"),
                    Duration.ofSeconds(1)));
    assertThat(vote.register().accepted().round())
        .as("one ballot for each change")
        .isEqualTo(vote.accepted().version());
  }

  @Test
  void oneCopyShowsOnlyTheCommittedValueAfterEverythingRestarts() {
    rig.await(refs.compareAndSet("r", 0, bytes("committed")));
    rig.run(200);
    refs.compareAndSet("r", 1, bytes("doubtful"));
    rig.world.runUntil(() -> rig.world.network().calls().get("ref.vote") == 15);
    rig.host("indexer").kill();
    rig.run(20);
    rig.restartAll();
    rig.host("s2").kill();
    rig.host("s3").kill();
    rig.run(100);
    assertThat(text(rig.await(rig.admin().refs().peek("r")))).isEqualTo("1:committed");
  }

  @Test
  void aChangeWhoseRepliesAreLostIsNotReportedAsRefused() {
    CompletableFuture<Boolean> first = refs.compareAndSet("r", 0, bytes("a"));
    rig.world.runUntil(() -> rig.world.network().calls().getOrDefault("ref.vote", 0L) == 6);
    rig.world.network().drop(m -> m.reply() && m.to().equals("indexer"));
    rig.run(20);
    assertThat(rig.await(rig.admin().refs().compareAndSet("r", 1, bytes("b")))).isTrue();
    assertThat(rig.failure(first)).isEqualTo(ErrorCode.UNKNOWN_OUTCOME);
  }

  @Test
  void anEmptyDiskDoesNotCallARefAbsent() {
    rig.await(refs.compareAndSet("r", 0, bytes("a")));
    rig.host("s2").kill();
    rig.host("s3").kill();
    rig.startEmpty("s1");
    rig.run(200);
    assertThat(rig.failure(refs.peek("r"))).isEqualTo(ErrorCode.UNAVAILABLE);
  }
}

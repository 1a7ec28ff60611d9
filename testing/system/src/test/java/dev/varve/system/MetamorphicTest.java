package dev.varve.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.model.ConflictException;
import dev.varve.model.TxRequest;
import dev.varve.model.TxResult;
import dev.varve.model.VarveException;
import dev.varve.oracle.Dice;
import dev.varve.oracle.reference.Outcome;
import dev.varve.oracle.reference.RandomHistory;
import dev.varve.oracle.reference.ReferenceDb;
import dev.varve.simhost.SimWorld;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random histories give the reference model's answer at every t and on every peer, whatever the
 * sizes of blocks and caches and the moments of flush, compaction and restart.
 *
 * <p>{@code -Dseed=N} replays one seed, and {@code -Dseeds=N} runs that many from there.
 */
class MetamorphicTest {
  static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final int ATTEMPTS = 90;

  private final ReferenceDb model = new ReferenceDb();
  private final List<Instant> instants = new ArrayList<>(List.of(Instant.EPOCH));
  private SimWorld world;

  static LongStream seeds() {
    long first = Long.getLong("seed", 0);
    return LongStream.range(
        first, first + Long.getLong("seeds", Long.getLong("seed") == null ? 12 : 1));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void everyPeerGivesTheModelsAnswerAtEveryT(long seed) {
    try {
      run(seed);
    } catch (RuntimeException | AssertionError e) {
      throw new AssertionError("replay with -Dseed=" + seed + ": " + e.getMessage(), e);
    }
  }

  private void run(long seed) {
    world = new SimWorld(seed);
    Dice dice = new Dice(seed, 1);
    ShrunkCluster cluster = new ShrunkCluster(world, dice, 2);
    RandomHistory history = new RandomHistory(seed);
    Examiner examiner = new Examiner(model, new RandomHistory(~seed), new Dice(seed, 2));
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      transact(
          dice.pick(cluster.peers()),
          TxRequest.of(history.next(model.now())).withKey("k" + attempt));
      int event = dice.index(100);
      if (event < 25) {
        world.runFor(Duration.ofMillis(dice.below(event < 4 ? 4000 : 300)));
      } else if (event < 29) {
        cluster.restartPeer();
      } else if (event < 35) {
        cluster.restartNodes(event == 34);
      }
      if (dice.percent(50)) {
        long t = model.now().t();
        examiner.examine(dice.pick(cluster.peers()), dice.percent(50) ? t : dice.below(t + 1));
      }
    }
    long lastT = model.now().t();
    cluster.restartPeer();
    for (Connection peer : cluster.peers()) {
      for (int t = 1; t <= lastT; t++) {
        examiner.examine(peer, t);
        Basis basis = Basis.NEWEST.within(PATIENCE);
        assertThat(peer.db(basis.asOf(instants.get(t))).t()).isEqualTo(t);
        assertThat(peer.db(basis.asOf(instants.get(t).minusNanos(1000))).t()).isEqualTo(t - 1L);
      }
    }
    // Otherwise the answers above could all have come from novelty.
    world.runUntil(
        () -> cluster.peers().stream().allMatch(peer -> peer.status().indexedT() == lastT),
        PATIENCE);
  }

  private void transact(Connection peer, TxRequest request) {
    TxResult result;
    try {
      result = world.await(peer.transactAsync(request, null, PATIENCE));
    } catch (VarveException refusal) {
      String cause =
          refusal instanceof ConflictException conflict
              ? conflict.detail().reason().label()
              : refusal.code().label();
      assertThat(model.transact(request.data()))
          .as("%s after t = %d, refused with %s", request.data(), model.now().t(), refusal)
          .isInstanceOfSatisfying(
              Outcome.Refused.class,
              refused ->
                  assertThat(refused.causes())
                      .as("%s: %s", request.data(), refusal)
                      .contains(cause));
      return;
    }
    assertThat(model.transact(request.data(), result.tempids()))
        .as("%s, which gave %s", request.data(), result)
        .isInstanceOfSatisfying(
            Outcome.Committed.class,
            committed -> {
              assertThat(result.t()).isEqualTo(committed.t());
              assertThat(result.tempids()).as("%s", request.data()).isEqualTo(committed.tempids());
            });
    assertThat(result.instant()).isAfter(instants.getLast());
    instants.add(result.instant());
  }
}

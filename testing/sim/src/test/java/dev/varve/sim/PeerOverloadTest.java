package dev.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Basis;
import dev.varve.api.Database;
import dev.varve.feed.Timed;
import dev.varve.model.ErrorCode;
import dev.varve.model.Ids;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.simhost.SimNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Peer p1 is asked for more than it can get. Computing takes no simulated time, so a narrow link
 * stands for full cores. Each read is of a new claim number, and so takes one call.
 */
class PeerOverloadTest {
  private static final long BYTES_A_SECOND = 30_000;
  private static final int USUAL = 200;
  private static final int STORAGE_TURNS = 32;
  private static final Duration PROMPT = Duration.ofMillis(50);

  @Test
  void overloadIsAnsweredPromptlyOrRefusedAtOnceAndSoonOver() {
    onNarrowLink(load -> {
      int best = load.capacity();
      load.offer(USUAL, 25);

      load.offer(3 * best, 5);
      List<CompletableFuture<Result>> overload = load.offer(3 * best, 3);
      load.offer(USUAL, 2);
      List<Result> afterwards = load.results(load.offer(USUAL, 3));

      List<Result> during = load.results(overload);
      assertThat(during.stream().filter(Result::isPrompt).count()).isGreaterThan(27L * best / 10);
      assertThat(during)
          .filteredOn(result -> !result.isPrompt())
          .containsOnly(new Result(ErrorCode.OVERLOADED, Duration.ZERO));
      assertThat(afterwards).allMatch(Result::isPrompt);
      assertThat(load.figure("peer_relays_passed")).isZero();
      assertThat(load.figure("segment_client_requests")).isZero();
    });
  }

  @Test
  void aBacklogInFrontOfTheApplicationsThreadsIsShed() {
    onNarrowLink(load -> {
      int best = load.capacity();
      load.offer(USUAL, 25);
      Consumer<Database> cached = db -> assertThat(db.pull("[*]", Claims.claim(1))).isNotNull();
      load.stage.world.await(load.start(cached));
      load.stage.network.limit("p1", BYTES_A_SECOND * USUAL / best / 3);

      List<CompletableFuture<Result>> reads = load.throughPool(128, 14);
      assertThat(reads.size()).as("reads that have had a thread").isEqualTo(14 * USUAL);
      load.stage.world.runFor(PROMPT.multipliedBy(2));
      reads.addAll(load.atOnce(15));
      assertThat(load.stage.world.await(load.start(cached)))
          .isEqualTo(new Result(null, Duration.ZERO));
      assertThat(load.results(reads))
          .filteredOn(result -> !result.isAnswered())
          .allMatch(r -> r.failure == ErrorCode.OVERLOADED && r.took.compareTo(PROMPT) <= 0);
    });
  }

  @Test
  void aSmallPoolThatFallsSlowlyBehindIsShedToo() {
    onNarrowLink(load -> {
      int best = load.capacity();
      load.offer(USUAL, 25);
      load.stage.network.limit("p1", BYTES_A_SECOND * USUAL / best * 3 / 4);

      List<Result> reads = load.results(load.throughPool(32, 20));
      assertThat(reads).as("reads that have had a thread").hasSize(20 * USUAL);
      List<Result> last = reads.subList(15 * USUAL, reads.size());
      assertThat(last).filteredOn(Result::isPrompt).hasSizeGreaterThan(last.size() * 6 / 10);
      assertThat(last)
          .filteredOn(result -> !result.isAnswered())
          .containsOnly(new Result(ErrorCode.OVERLOADED, Duration.ZERO));
    });
  }

  @Test
  void aSurgeThatTheApplicationsThreadsHideIsShedWithinThreeSeconds() {
    onNarrowLink(load -> {
      int best = load.capacity();
      load.offer(best * 9 / 10, 10);
      load.offer(USUAL, 10);

      List<Result> reads = load.results(load.throughPool(128, 2 * best, 0, 5));
      assertThat(reads).as("reads that have had a thread").hasSize(10 * best);
      List<Result> last = reads.subList(6 * best, reads.size());
      assertThat(last).filteredOn(Result::isPrompt).hasSizeGreaterThan(2 * best * 9 / 10);
      assertThat(last)
          .filteredOn(result -> !result.isPrompt())
          .containsOnly(new Result(ErrorCode.OVERLOADED, Duration.ZERO));
    });
  }

  @Test
  void aNewPeerMakesUpForTheTimeThatItTookToStart() {
    onNarrowLink(load -> {
      List<Result> reads = load.results(load.throughPool(128, USUAL, 60 * USUAL, 30));
      assertThat(reads).hasSize(90 * USUAL).allMatch(Result::isAnswered);
    });
  }

  @Test
  void aPeerThatRefusesStillAnswersMostOfWhatItCould() {
    onNarrowLink(load -> {
      int best = load.capacity();
      load.offer(USUAL, 25);
      load.stage.network.limit("p1", BYTES_A_SECOND * USUAL / best * 3 / 4);
      // No refusal can take this part of the delay away, as on a machine that others fill.
      load.moveRelayAway();

      List<Result> reads = load.results(load.throughPool(32, 20));
      assertThat(reads).anyMatch(result -> result.failure == ErrorCode.OVERLOADED);
      assertThat(reads).filteredOn(Result::isAnswered).hasSizeGreaterThan(reads.size() * 7 / 10);
    });
  }

  @Test
  void readsThatHaveLongQueuedInThePeerOpenNoStorage() {
    onNarrowLink(load -> {
      List<Result> reads = load.results(load.atOnce(4 * load.capacity()));
      assertThat(load.figure("segment_client_requests")).as("to storage").isZero();
      assertThat(reads).allMatch(Result::isAnswered);
    });
  }

  @Test
  void aSlowSpellAndMakingUpForItAreNoOverload() {
    onNarrowLink(load -> {
      int best = load.capacity();
      load.offer(USUAL, 25);
      load.stage.network.limit("p1", BYTES_A_SECOND * USUAL / best / 3);
      load.stage.world.schedule(
          Duration.ofSeconds(4), () -> load.stage.network.limit("p1", BYTES_A_SECOND));

      assertThat(load.results(load.throughPool(128, 15)))
          .hasSize(15 * USUAL)
          .allMatch(Result::isAnswered);
    });
  }

  @Test
  void burstsAndCrowdsSeeNoRefusal() {
    onNarrowLink(load -> {
      List<CompletableFuture<Result>> reads = load.offer(USUAL, 25);
      reads.addAll(load.offer(2 * USUAL, 5));
      reads.addAll(load.atOnce(1000));
      reads.addAll(load.offer(USUAL, 5));
      assertThat(load.results(reads)).allMatch(Result::isAnswered);
    });
  }

  @Test
  void aYoungPeerAndOneThatIsSlowAtItsUsualRateRefuseNothing() {
    onNarrowLink(load -> {
      int best = load.capacity();
      List<CompletableFuture<Result>> reads = load.offer(20, 5);
      reads.addAll(load.offer(3 * best / 2, 2));
      reads.addAll(load.offer(USUAL, 25));
      assertThat(load.results(reads)).as("while young").allMatch(Result::isAnswered);
      load.stage.network.limit("p1", BYTES_A_SECOND * USUAL / best * 3 / 4);
      reads.addAll(load.offer(USUAL, 5));
      load.stage.network.limit("p1", BYTES_A_SECOND);
      assertThat(load.results(reads)).allMatch(Result::isAnswered);
    });
  }

  @Test
  void slowReadsThatWaitInNoQueueAreNotRefusedWhenTheyDouble() {
    Stage.play(
        1,
        () -> Setup.plain(1),
        stage -> {
          Load load = new Load(stage);
          load.moveRelayAway();
          List<CompletableFuture<Result>> reads = load.offer(USUAL, 21);
          reads.addAll(load.offer(2 * USUAL, 5));
          assertThat(load.results(reads).stream().filter(r -> !r.isAnswered()).count()).isZero();
        });
  }

  @Test
  void refusalsEndAlthoughReadsHaveMeanwhileGrownSlowAndComeInBursts() {
    onNarrowLink(load -> {
      List<CompletableFuture<Result>> overload = load.offer(3 * load.capacity(), 5);
      load.stage.network.limit("p1", Integer.MAX_VALUE);
      load.moveRelayAway();
      List<CompletableFuture<Result>> reads = new ArrayList<>();
      for (int burst = 0; burst < 60; burst++) {
        reads.addAll(load.atOnce(40));
        load.stage.world.runFor(Duration.ofMillis(100));
      }
      assertThat(load.results(overload)).anyMatch(r -> r.failure == ErrorCode.OVERLOADED);
      assertThat(load.results(reads.subList(reads.size() / 2, reads.size())))
          .allMatch(Result::isAnswered);
    });
  }

  @Test
  void aClaimDoesNotWaitBehindReports() {
    onNarrowLink(load -> {
      List<CompletableFuture<Result>> reports = new ArrayList<>();
      for (long first = 1000; first < 7000; first += 20) {
        List<Long> ids = LongStream.range(first, first + 20).mapToObj(f -> Ids.of(f, 0)).toList();
        reports.add(load.start(db -> db.within(Duration.ofMinutes(1)).pullMany("[*]", ids)));
      }
      load.stage.world.runFor(Duration.ofMillis(100));
      Result claim = load.results(load.atOnce(1)).getFirst();

      assertThat(claim.isAnswered()).isTrue();
      assertThat(reports.stream().filter(CompletableFuture::isDone).count()).isLessThan(60);
      assertThat(load.results(reports)).allMatch(Result::isAnswered);
    });
  }

  @Test
  void aReadOfSeveralCallsQueuesOnlyOnce() {
    onNarrowLink(load -> {
      // With stale news it would wait for the same poll as the crowd, and not start before it.
      var _ = load.stage.rig.client("p1").peer().db();
      CompletableFuture<Result> several =
          load.start(db ->
              load.host.limited(
                  Duration.ofSeconds(5),
                  () -> new VarveException(ErrorCode.TIMEOUT, "late"),
                  () -> IntStream.range(0, 6).mapToObj(i -> db.entity(Claims.claim(i))).toList()));
      load.stage.world.runFor(Duration.ofMillis(1));
      List<CompletableFuture<Result>> crowd = load.atOnce(1000);

      assertThat(load.stage.world.await(several).took).isLessThan(Duration.ofSeconds(1));
      assertThat(load.results(crowd)).allMatch(Result::isAnswered);
    });
  }

  @Test
  void aPeersTurnToStorageIsMadeAFewReadsAtATime() {
    Stage.play(
        1,
        stage -> {
          Load load = new Load(stage);
          List.of("r1", "r2").forEach(relay -> stage.rig.host(relay).kill());
          SimNetwork.Trap slow = stage.network.hold(Stage.from("p1", "segments.read"));
          List<CompletableFuture<Result>> reads = load.atOnce(1000);
          stage.world.runFor(Duration.ofMillis(500));
          assertThat(load.figure("peer_reads_queued")).isGreaterThan(950);
          slow.close();
          assertThat(load.results(reads)).allMatch(Result::isAnswered);
          List.of("r1", "r2").forEach(stage.rig::start);
        });
  }

  @Test
  void aPeerThatReturnsFromStorageGivesARelayOnlyWhatItServes() {
    Stage.play(stage -> {
      Load load = new Load(stage);
      List.of("r1", "r2").forEach(relay -> stage.rig.host(relay).kill());
      load.results(load.offer(USUAL, 1));
      try (var stuck = stage.network.hold(Stage.from("p1", Timed.READ.name()))) {
        List.of("r1", "r2").forEach(stage.rig::start);
        assertThat(load.results(load.offer(USUAL / 2, 8)))
            .allMatch(result -> result.isAnswered() && result.took.toMillis() < 1000);
        assertThat(stuck.caught()).isPositive();
      }
    });
  }

  @Test
  void aPausedRelayCostsAFewHedgesAndAKilledOneLess() {
    Stage.play(stage -> {
      Load load = new Load(stage);
      List<CompletableFuture<Result>> reads = load.offer(USUAL, 2);
      stage.rig.host("r1").pause();
      reads.addAll(load.offer(USUAL, 2));
      stage.rig.host("r1").resume();
      stage.until(() -> load.figure("peer_relays_passed") == 0);
      stage.rig.host("r1").kill();
      List<Result> afterKill = load.results(load.offer(USUAL, 1));

      assertThat(load.results(reads))
          .allMatch(result -> result.isAnswered() && result.took.toMillis() < 100);
      assertThat(afterKill).allMatch(Result::isPrompt);
      assertThat(load.figure("peer_relay_hedges")).isBetween(1.0, 20.0);
      stage.rig.start("r1");
    });
  }

  @Test
  void aMomentsSilenceSendsNoReadToARelayThatIsBehind() {
    Stage.play(stage -> {
      Load load = new Load(stage);
      try (var _ = stage.network.hold(message -> message.to().equals("r2") && message.reply())) {
        stage.trial.write("p1", Claims.setReserve(0, 5));
        load.results(load.offer(USUAL, 3));
        try (var detours =
            stage.network.hold(Stage.from("p1", Timed.READ.name()).and(m -> m.to().equals("r2")))) {
          stage.rig.host("r1").pause();
          stage.world.schedule(Duration.ofMillis(80), stage.rig.host("r1")::resume);
          assertThat(load.results(load.offer(USUAL, 1))).allMatch(Result::isAnswered);
          assertThat(detours.caught()).isZero();
        }
      }
    });
  }

  @Test
  void refusalsBringFewRetriesAndMoveNoPeerWhileStorageAnswers() {
    whileRelaysRefuse(load -> {
      List<CompletableFuture<Result>> reads = load.offer(USUAL, 5);
      assertThat(load.figure("peer_relay_calls")).isLessThan(1.3 * reads.size());
      assertThat(load.results(load.offer(USUAL, 1)))
          .as("once retries have long been in vain")
          .allMatch(Result::isPrompt);
      assertThat(load.results(reads)).allMatch(Result::isAnswered);
      assertThat(load.figure("peer_relays_passed")).isZero();
      assertThat(load.figure("segment_client_requests")).isLessThanOrEqualTo(STORAGE_TURNS);
    });
  }

  @Test
  void refusalsBringFewRetriesAndArePassedOnWhileStorageIsSilent() {
    whileRelaysRefuse(load -> {
      try (var held = load.stage.network.hold(Stage.from("p1", "segments.read"))) {
        List<CompletableFuture<Result>> reads = load.offer(USUAL, 5);
        assertThat(load.figure("peer_relays_passed")).isZero();
        assertThat(load.figure("peer_relay_calls")).isLessThan(1.3 * reads.size());
        // Refusals are passed on only once a fetch has given up on storage.
        Result first = load.stage.world.await(reads.getFirst());
        assertThat(first.took).isLessThan(Basis.DEFAULT_TIMEOUT.plusMillis(5));
        assertThat(load.results(load.offer(USUAL, 1)))
            .as("once retries and storage have long been in vain")
            .allMatch(r -> r.failure == ErrorCode.OVERLOADED && r.took.compareTo(PROMPT) <= 0);
        load.results(reads);
        assertThat(held.caught()).isLessThanOrEqualTo(STORAGE_TURNS);
      }
    });
  }

  private static void whileRelaysRefuse(Consumer<Load> race) {
    Stage.play(
        1,
        stage -> {
          Load load = new Load(stage);
          for (String relay : List.of("r1", "r2")) {
            stage
                .rig
                .host(relay)
                .network()
                .serve(
                    Timed.READ,
                    (_, _) -> {
                      throw new VarveException(ErrorCode.OVERLOADED, "too much is under way");
                    });
          }
          race.accept(load);
          List.of("r1", "r2").forEach(stage.rig::start);
        });
  }

  private static void onNarrowLink(Consumer<Load> race) {
    Stage.play(
        1,
        () -> Setup.plain(1),
        stage -> {
          Load load = new Load(stage);
          stage.network.limit("p1", BYTES_A_SECOND);
          race.accept(load);
          stage.network.limit("p1", Integer.MAX_VALUE);
        });
  }

  private record Result(@Nullable ErrorCode failure, Duration took) {
    boolean isAnswered() {
      return failure == null;
    }

    boolean isPrompt() {
      return isAnswered() && took.compareTo(PROMPT) <= 0;
    }
  }

  private static final class Load {
    final Stage stage;
    private final Host host;
    private int number = 100_000;

    Load(Stage stage) {
      this.stage = stage;
      host = stage.restart("p1").host();
      stage.world.runFor(Duration.ofMillis(200));
    }

    void moveRelayAway() {
      stage.network.distance(
          (from, to) -> Duration.ofMillis(from.equals("r1") && to.equals("p1") ? 30 : 0));
    }

    /** Returns the reads a second that a crowd gets. */
    int capacity() {
      long startNs = host.nowNs();
      assertThat(results(atOnce(500))).allMatch(Result::isAnswered);
      return (int) (500 * 1e9 / (host.nowNs() - startNs));
    }

    List<CompletableFuture<Result>> offer(int perSecond, int seconds) {
      List<CompletableFuture<Result>> reads = new ArrayList<>();
      for (int i = 0; i < perSecond * seconds; i++) {
        reads.addAll(atOnce(1));
        stage.world.runFor(Duration.ofSeconds(1).dividedBy(perSecond));
      }
      return reads;
    }

    /** Offers the usual rate to so many threads, and returns the reads that have had one. */
    List<CompletableFuture<Result>> throughPool(int size, int seconds) {
      return throughPool(size, USUAL, 0, seconds);
    }

    /** As {@link #throughPool(int, int)}, at any rate and with some that are due already. */
    List<CompletableFuture<Result>> throughPool(int size, int perSecond, int overdue, int seconds) {
      List<CompletableFuture<Result>> reads = new ArrayList<>();
      List<CompletableFuture<Result>> threads = new ArrayList<>();
      for (int due = overdue + 1; due <= overdue + seconds * perSecond; due++) {
        threads.removeIf(CompletableFuture::isDone);
        List<CompletableFuture<Result>> begun =
            atOnce(Math.min(size - threads.size(), due - reads.size()));
        threads.addAll(begun);
        reads.addAll(begun);
        stage.world.runFor(Duration.ofSeconds(1).dividedBy(perSecond));
      }
      return reads;
    }

    List<CompletableFuture<Result>> atOnce(int count) {
      List<CompletableFuture<Result>> reads = new ArrayList<>();
      for (int i = 0; i < count; i++) {
        Object absent = Claims.claim(number++);
        reads.add(start(db -> assertThat(db.pull("[*]", absent)).isNull()));
      }
      return reads;
    }

    CompletableFuture<Result> start(Consumer<Database> read) {
      return host.spawn(() -> {
        long startNs = host.nowNs();
        ErrorCode failure = null;
        try {
          read.accept(stage.rig.client("p1").peer().db());
        } catch (VarveException e) {
          failure = e.code();
        }
        return new Result(failure, Duration.ofNanos(host.nowNs() - startNs));
      });
    }

    List<Result> results(List<CompletableFuture<Result>> reads) {
      return reads.stream().map(stage.world::await).toList();
    }

    double figure(String name) {
      return stage.rig.figure("p1", name);
    }
  }
}

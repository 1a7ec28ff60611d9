package dev.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Basis;
import dev.varve.api.Database;
import dev.varve.feed.Head;
import dev.varve.feed.QueryProtocol;
import dev.varve.feed.RelayLoad;
import dev.varve.feed.Timed;
import dev.varve.model.ErrorCode;
import dev.varve.model.Ids;
import dev.varve.model.Instants;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimNetwork;
import dev.varve.storage.Backoff;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Counts the work that reads cause while storage keeps relay r1 waiting. Old transactions' own
 * entities stand for whatever a relay has to fetch.
 */
class RelayOverloadTest {
  /** More than a simulated relay has places for. */
  private static final int LISTS = 200;

  private static final int SINGLE_READS = 1100;

  /** A pause that doubles from 4 ms fits eight times into this. */
  private static final Duration STALL = Duration.ofSeconds(1);

  private static final int MOST_TRIES = 9;
  private static final Duration JUST_AFTER = Duration.ofMillis(10);

  @Test
  void listsAreRefusedBeforeClaims() {
    whileStorageStalls(stall -> {
      List<CompletableFuture<?>> lists = stall.start(LISTS, stall::list);
      double refused = stall.figure("peer_relay_refusals");
      assertThat(refused).isPositive();

      Rig rig = stall.stage.rig;
      double before = rig.figure("r1", "relay_entities_rounds_0");
      assertThat(stall.stage.answers("p1", Basis.NEWEST, Question.claim(1))).isTrue();
      assertThat(rig.figure("r1", "relay_entities_rounds_0")).isEqualTo(before + 1);

      // A single read that needs storage is let in too, so it ends with the first fetch.
      CompletableFuture<?> single = stall.spawn(RelayOverloadTest::single);
      stall.stage.world.runFor(Duration.ofMillis(10));
      stall.storage.close();
      stall.stage.world.runFor(Duration.ofMillis(50));
      assertThat(single).isCompleted();
      assertThat(lists).anyMatch(list -> !list.isDone());
      stall.finish(lists);
    });
  }

  @Test
  void aRefusedReadBacksOffAndGoesNowhereElse() {
    whileStorageStalls(stall -> {
      List<CompletableFuture<?>> reads = stall.start(SINGLE_READS, stall::unshared);
      double refusals = stall.figure("peer_relay_refusals");
      double admitted = stall.figure("peer_relay_calls") - refusals;
      assertThat(refusals).isPositive();
      assertThat(SINGLE_READS - admitted).isPositive();
      assertThat(refusals).isLessThanOrEqualTo(MOST_TRIES * (SINGLE_READS - admitted));
      assertThat(stall.storage.caught()).as("fetches of one entity").isLessThan(10);
      stall.finish(reads);
    });
  }

  @Test
  void whatIsInMemoryIsNeverRefused() {
    whileStorageStalls(stall -> {
      List<CompletableFuture<?>> reads = stall.start(SINGLE_READS, stall::unshared);
      Stage stage = stall.stage;
      stage.trial.write("p3", Claims.setReserve(1, 5));
      Basis dated = Basis.NEWEST.asOf(Instants.ofMicros(stage.rig.admin.wallMicros()));
      CompletableFuture<Boolean> answered =
          stage
              .rig
              .host("p1")
              .spawn(() ->
                  stage.answers("p1", Basis.NEWEST.synced(), Question.claim(1))
                      && stage.answers("p1", dated, Question.claim(2)));
      stage.world.runFor(Duration.ofMillis(300));
      assertThat(answered).isCompletedWithValue(true);
      stall.finish(reads);
    });
  }

  @Test
  void aRelayDoesNothingForCallsThatItComesToAfterTheirDeadline() {
    Stage.play(
        1,
        stage -> {
          Stall stall = new Stall(stage);
          stall.elsewhere.close();
          stage.world.runFor(Duration.ofMillis(200));
          SimNetwork.Trap queue = stage.network.hold(Stage.from("p1", Timed.READ.name()));
          long dueNs = stage.rig.admin.nowNs() + Backoff.READ_TIMEOUT.toNanos();
          CompletableFuture<?> read = stall.spawn(RelayOverloadTest::single);
          stage.world.runFor(Duration.ofMillis(100));
          queue.disarm();
          assertThat(queue.caught()).isEqualTo(1);
          stage.world.await(read);
          stage.world.runFor(Duration.ofNanos(dueNs - stage.rig.admin.nowNs()).plus(JUST_AFTER));

          queue.close();
          stage.world.runFor(Duration.ofMillis(100));
          assertThat(stage.rig.figure("r1", "relay_expired")).isEqualTo(1);
          stall.storage.close();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aQueryThatIsDeclinedOrFailsIsAskedOfNoOtherRelayAndMovesNoPeer(boolean fails) {
    Stage.play(
        1,
        stage -> {
          stage.trial.write("p3", Claims.file(IntStream.range(0, 100), 0, "open"));
          stage.trial.write("p3", Claims.file(IntStream.range(100, 600), 1, "open"));
          stage.world.runFor(Duration.ofSeconds(3));
          Set<String> asked = new HashSet<>();
          for (String relay : stage.rig.setup.names(Role.RELAY)) {
            stage
                .rig
                .host(relay)
                .network()
                .serve(
                    QueryProtocol.TIMED_QUERY,
                    (_, _) -> {
                      asked.add(relay);
                      if (fails) {
                        throw new VarveException(ErrorCode.UNAVAILABLE, "storage does not answer");
                      }
                      return CompletableFuture.completedFuture(
                          new QueryProtocol.Outcome<>(
                              new Head(Position.start(false), 0, 0, 0), null));
                    });
          }

          assertThat(stage.answers("p1", Basis.NEWEST, Question.claimsOfParty(0, "open"))).isTrue();
          assertThat(asked).containsExactly("r1");
          assertThat(stage.rig.figure("p1", "peer_relays_passed")).isZero();
        });
  }

  private static Object single(Database db) {
    return db.pull("[*]", Ids.transaction(2));
  }

  private static void whileStorageStalls(Consumer<Stall> race) {
    Stage.play(1, stage -> race.accept(new Stall(stage)));
  }

  /** Relay r1 holds the claims and no more, peer p1 nothing, and r1's fetches are held back. */
  private static final class Stall {
    final Stage stage;
    final SimNetwork.Trap storage;
    private final SimNetwork.Trap elsewhere;
    private long absentFamily = 1000;

    Stall(Stage stage) {
      this.stage = stage;
      stage.rig.start("r1");
      stage.until(() -> stage.rig.figure("r1", "relay_warm") == 1);
      stage.restart("p1");
      // These leave the claims' numbers in the relay's memory too.
      assertThat(stage.answers("p1", Basis.NEWEST, Question.claim(1))).isTrue();
      assertThat(stage.answers("p1", Basis.NEWEST, Question.claim(2))).isTrue();
      stage.restart("p1");
      storage = stage.network.hold(Stage.from("r1", "segments.read"));
      elsewhere =
          stage.network.drop(message -> message.from().equals("p1") && isElsewhere(message));
    }

    private static boolean isElsewhere(SimNetwork.Message message) {
      return message.rpc().equals("segments.read")
          || (message.to().equals("r2") && !message.rpc().equals(RelayLoad.ASK.name()));
    }

    Object list(Database db) {
      return afterAnAbsentOne(db, LongStream.range(3, 15));
    }

    Object unshared(Database db) {
      return afterAnAbsentOne(db, LongStream.of(2));
    }

    /** A peer would make one call for all the reads that begin alike. */
    private Object afterAnAbsentOne(Database db, LongStream transactions) {
      LongStream absent = LongStream.of(Ids.of(absentFamily++, 0));
      return db.pullMany(
          "[*]", LongStream.concat(absent, transactions.map(Ids::transaction)).boxed().toList());
    }

    double figure(String name) {
      return stage.rig.figure("p1", name);
    }

    CompletableFuture<?> spawn(Function<Database, Object> read) {
      Database db = stage.rig.client("p1").peer().db();
      return stage.rig.host("p1").spawn(() -> read.apply(db));
    }

    /** Starts reads at once, and lets them wait for a while. */
    List<CompletableFuture<?>> start(int count, Function<Database, Object> read) {
      List<CompletableFuture<?>> reads =
          IntStream.range(0, count).<CompletableFuture<?>>mapToObj(_ -> spawn(read)).toList();
      stage.world.runFor(STALL);
      assertThat(reads).noneMatch(CompletableFuture::isDone);
      return reads;
    }

    /** Ends the stall. Every read then answers, and none has turned to storage or to r2. */
    void finish(List<CompletableFuture<?>> reads) {
      storage.close();
      reads.forEach(stage.world::await);
      assertThat(elsewhere.caught()).isZero();
      assertThat(figure("peer_relays_passed")).isZero();
      elsewhere.close();
    }
  }
}

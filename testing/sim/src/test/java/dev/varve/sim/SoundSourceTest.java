package dev.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Basis;
import dev.varve.api.Database;
import dev.varve.feed.QueryProtocol;
import dev.varve.feed.RelayLoad;
import dev.varve.feed.Timed;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Role;
import dev.varve.runtime.Rpc;
import dev.varve.simhost.Parts;
import dev.varve.simhost.SimHost;
import dev.varve.simhost.SimNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * No read fails while one source is sound, under a load that steps up. That source is a relay, and
 * p1 then cannot read storage, or else it is storage.
 */
class SoundSourceTest {
  private static final int STORAGE_TURNS = 32;
  private static final int WRITES_A_SECOND = 10;
  private static final List<Rpc<?, ?>> READS =
      List.of(
          Timed.READ,
          Timed.VALUES,
          Timed.ESTIMATE,
          QueryProtocol.TIMED_QUERY,
          QueryProtocol.TIMED_HISTORY);

  enum State {
    SOUND,
    SILENT,
    /** It says that it is loading, and refuses every read. */
    COLD,
    /** It follows the log more slowly than that grows. */
    CRAWLING,
    /** It answers pings and polls, and no read. */
    STUCK,
    FAILING
  }

  static Stream<Arguments> states() {
    return Stream.of(State.values())
        .skip(1)
        .flatMap(first -> Stream.of(State.values()).map(second -> Arguments.of(first, second)));
  }

  @ParameterizedTest
  @MethodSource("states")
  void noReadFailsAndStorageKeepsItsBound(State first, State second) {
    Stage.play(
        Integer.getInteger("seeds", 1),
        SoundSourceTest::withSmallFeed,
        stage -> {
          Run run = new Run(stage);
          if (second == State.SOUND) {
            run.traps.add(stage.network.drop(Stage.from("p1", "segments.read")));
          }
          run.hurt("r1", first);
          run.hurt("r2", second);
          for (int perSecond : List.of(50, 100, 400)) {
            run.offer(perSecond, 3);
          }
          run.finish();
        });
  }

  @ParameterizedTest
  @EnumSource(names = {"SILENT", "COLD", "FAILING"})
  void readsThatWaitForSilentStorageGoBackToARelayThatRecovers(State state) {
    Stage.play(
        Integer.getInteger("seeds", 1),
        () -> Setup.plain(1),
        stage -> {
          Run run = new Run(stage);
          run.traps.add(stage.network.drop(Stage.from("p1", "segments.read")));
          run.hurt("r1", state);
          stage.world.runFor(Duration.ofSeconds(4));
          run.offer(50, 1);
          stage.rig.start("r1");
          run.offer(50, 1);
          run.finish();
        });
  }

  @Test
  void aLongReadStaysWithASoundRelayThatIsFarAway() {
    Stage.play(
        1,
        () -> Setup.plain(1),
        stage -> {
          Run run = new Run(stage);
          stage.network.distance((_, to) -> Duration.ofMillis(to.equals("p1") ? 30 : 0));
          run.pull("many fetches", 700, Duration.ofSeconds(30));
          stage.world.await(run.calls.getFirst());
          assertThat(stage.rig.figure("p1", "segment_client_requests")).isZero();
          run.finish();
        });
  }

  /** A reply of the feed has one transaction, so a slow link makes a relay crawl. */
  private static Setup withSmallFeed() {
    Setup plain = Setup.plain();
    return new Setup(
        plain.cluster(),
        plain.peers(),
        Parts.with(
            Parts.with(plain.nodes(), "feed.replyBytes", 1), "transactor.feed.replyBytes", 1),
        plain.peer(),
        false);
  }

  private static final class Run {
    final List<SimNetwork.Trap> traps = new ArrayList<>();
    private final Stage stage;
    private final Rig.Client client;
    private final Set<String> crawling = new HashSet<>();
    private final List<CompletableFuture<?>> calls = new ArrayList<>();
    private final Map<String, Integer> failures = new TreeMap<>();
    private int number = 100_000;

    Run(Stage stage) {
      this.stage = stage;
      client = stage.restart("p1");
      stage.world.runFor(Duration.ofMillis(200));
      stage.network.distance(this::distance);
    }

    private Duration distance(String from, String to) {
      if (crawling.contains(to) && !from.startsWith("p")) {
        return Duration.ofMillis(400);
      }
      return Duration.ofMillis(from.startsWith("s") && to.equals("p1") ? 10 : 0);
    }

    void hurt(String name, State state) {
      SimHost relay = stage.rig.host(name);
      switch (state) {
        case SOUND -> {}
        case SILENT -> relay.pause();
        case COLD -> {
          failReads(relay, ErrorCode.OVERLOADED);
          relay
              .network()
              .serve(
                  RelayLoad.ASK,
                  (_, _) ->
                      CompletableFuture.completedFuture(
                          new RelayLoad(relay.nowNs(), true, false, false, 0)));
        }
        case CRAWLING -> crawling.add(name);
        case STUCK ->
            READS.forEach(rpc ->
                traps.add(
                    stage.network.drop(
                        Stage.from("p1", rpc.name()).and(m -> m.to().equals(name)))));
        case FAILING -> failReads(relay, ErrorCode.UNAVAILABLE);
      }
    }

    private static void failReads(SimHost relay, ErrorCode code) {
      for (Rpc<?, ?> rpc : READS) {
        relay
            .network()
            .serve(
                rpc,
                (_, _) -> {
                  throw new VarveException(code, "this relay serves no read");
                });
      }
    }

    void offer(int perSecond, int seconds) {
      for (int i = 0; i < perSecond * seconds; i++) {
        if (i % (perSecond / WRITES_A_SECOND) == 0) {
          calls.add(stage.send("p3", stage.setReserve(number++)));
        }
        switch (i % 25) {
          case 0 -> ask("query", Basis.NEWEST, Question.claimsOfParty(0, "open"));
          case 5 -> ask("history", Basis.NEWEST, Question.history(Claims.claim(1)));
          case 10 ->
              ask("new write", Basis.NEWEST.atLeast(stage.rig.ledger.shownT()), Question.claim(0));
          case 15 -> pull("ten fetches", 10);
          default -> pull("one fetch", 1);
        }
        run(Duration.ofSeconds(1).dividedBy(perSecond));
      }
    }

    private void run(Duration time) {
      stage.world.runFor(time);
      assertThat(stage.rig.figure("p1", "peer_reads_in_storage"))
          .isLessThanOrEqualTo(STORAGE_TURNS);
    }

    private void ask(String kind, Basis basis, Question question) {
      start(
          kind,
          () -> {
            if (!stage.answers("p1", basis, question)) {
              failures.merge(kind, 1, Integer::sum);
            }
          });
    }

    private void pull(String kind, int fetches) {
      pull(kind, fetches, Basis.DEFAULT_TIMEOUT);
    }

    /** Each new claim number takes a fetch. */
    private void pull(String kind, int fetches, Duration limit) {
      start(
          kind,
          () -> {
            Database db = client.peer().db();
            client
                .host()
                .limited(
                    limit,
                    () -> new VarveException(ErrorCode.TIMEOUT, "late"),
                    () ->
                        IntStream.range(1, fetches)
                            .mapToObj(_ -> db.entity(Claims.claim(number++)))
                            .toList());
            assertThat(db.pull("[*]", Claims.claim(number++))).isNull();
          });
    }

    private void start(String kind, Runnable read) {
      calls.add(
          client
              .host()
              .spawn(() -> {
                try {
                  read.run();
                } catch (VarveException e) {
                  failures.merge(kind + ": " + e.getMessage(), 1, Integer::sum);
                }
                return true;
              }));
    }

    void finish() {
      while (!calls.stream().allMatch(CompletableFuture::isDone)) {
        run(Duration.ofMillis(5));
      }
      calls.forEach(stage.world::await);
      assertThat(failures).as("failed reads").isEmpty();
      traps.forEach(SimNetwork.Trap::close);
      crawling.clear();
      stage.rig.setup.names(Role.RELAY).forEach(stage.rig::start);
    }
  }
}

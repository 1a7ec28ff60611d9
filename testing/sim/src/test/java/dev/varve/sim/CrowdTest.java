package dev.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Database;
import dev.varve.api.Query;
import dev.varve.feed.Timed;
import dev.varve.model.Keyword;
import dev.varve.simhost.SimHost;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Readers who want one claim at the same moment get it once, however long that takes. */
class CrowdTest {
  private static final int READERS = 200;
  private static final int NOTES = 100;
  private static final String PATTERN = "[:claim/reserve]";

  @ParameterizedTest
  @ValueSource(strings = {"id", "number", "id as of a date", "number as of a date", "batch"})
  void aCrowdSharesOneFetch(String way) {
    Stage.play(
        1,
        () -> Setup.plain(1),
        stage -> {
          stage.trial.write("p3", List.of(largeClaim()));
          stage.trial.write("p3", Claims.setReserve(0, 1));
          Database other = stage.rig.client("p3").peer().db();
          List<Object> ids =
              stage.world.await(
                  stage
                      .rig
                      .host("p3")
                      .spawn(() ->
                          IntStream.of(900, 1).mapToObj(number -> idOf(other, number)).toList()));
          Instant date = stage.world.await(stage.rig.host("p3").spawn(() -> instantOf(other)));
          stage.trial.write("p3", Claims.setReserve(0, 2));
          stage.world.runFor(Duration.ofSeconds(1));
          Database db = stage.restart("p1").peer().db().within(Duration.ofSeconds(20));
          stage.network.limit("p1", 100_000);

          Object entity = way.startsWith("id") ? ids.getFirst() : Claims.claim(900);
          long startNs = stage.rig.host("p1").nowNs();
          List<CompletableFuture<Map<Keyword, Object>>> reads =
              IntStream.range(0, READERS)
                  .mapToObj(_ ->
                      stage
                          .rig
                          .host("p1")
                          .spawn(() ->
                              Objects.requireNonNull(
                                  way.equals("batch")
                                      ? db.pullMany(PATTERN, ids).getFirst()
                                      : (way.endsWith("date") ? db.asOf(date) : db)
                                          .pull(PATTERN, entity))))
                  .toList();
          reads.forEach(read -> assertThat(stage.world.await(read).values()).containsExactly(7L));
          assertThat(Duration.ofNanos(stage.rig.host("p1").nowNs() - startNs))
              .as("the time of a few copies on this link")
              .isLessThan(Duration.ofSeconds(3));
          stage.network.limit("p1", Integer.MAX_VALUE);
        });
  }

  @Test
  void aReadThatIsNearItsLimitDoesNotWaitForAYoungerOne() {
    Stage.play(
        1,
        () -> Setup.plain(1),
        stage -> {
          stage.trial.write("p3", Claims.setReserve(1, 7));
          Database other = stage.rig.client("p3").peer().db();
          Object id = stage.world.await(stage.rig.host("p3").spawn(() -> idOf(other, 1)));
          stage.world.runFor(Duration.ofSeconds(1));
          Database db = stage.restart("p1").peer().db();
          SimHost peer = stage.rig.host("p1");
          try (var _ = stage.network.hold(Stage.from("p1", Timed.READ.name()))) {
            // The first read spends the relays' share of its time on the claim's number.
            var older = peer.spawn(() -> Objects.requireNonNull(db.pull(PATTERN, Claims.claim(1))));
            stage.world.runFor(Duration.ofMillis(2800));
            var younger = peer.spawn(() -> Objects.requireNonNull(db.pull(PATTERN, id)));
            assertThat(stage.world.await(older).values()).containsExactly(7L);
            assertThat(stage.world.await(younger).values()).containsExactly(7L);
          }
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"another claim", "a date"})
  void aReadDoesNotWaitForWhatOnlyAnotherNeeds(String need) {
    Stage.play(
        1,
        () -> Setup.plain(1),
        stage -> {
          List<Object> ids = threeClaims(stage);
          Database other = stage.rig.client("p3").peer().db();
          Instant date = stage.world.await(stage.rig.host("p3").spawn(() -> instantOf(other)));
          stage.trial.write("p3", Claims.setReserve(0, 2));
          stage.world.runFor(Duration.ofSeconds(1));
          Database db = stage.restart("p1").peer().db();
          SimHost peer = stage.rig.host("p1");
          boolean isDated = need.equals("a date");
          try (var trap = stage.network.hold(Stage.from("p1", Timed.READ.name()))) {
            var stuck =
                peer.spawn(() ->
                    isDated
                        ? reserves(db.asOf(date), ids.subList(0, 1))
                        : reserves(db, List.of(ids.get(0), ids.get(2))));
            stage.until(() -> trap.caught() > 0);
            trap.disarm();
            var free = peer.spawn(() -> reserves(db, ids.subList(0, isDated ? 1 : 2)));
            stage.world.runFor(Duration.ofMillis(100));
            assertThat(stuck).isNotDone();
            assertThat(free).isCompletedWithValue(isDated ? List.of(7L) : List.of(7L, 7L));
            assertThat(stage.world.await(stuck)).containsOnly(7L);
          }
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aBriefReadIsHedgedInItsOwnTimeBesideAPatientOne(int claims) {
    Stage.play(
        1,
        () -> Setup.plain(2),
        stage -> {
          List<Object> ids = threeClaims(stage).subList(0, claims);
          Database db = stage.restart("p1").peer().db();
          stage.world.runFor(Duration.ofSeconds(1));
          SimHost peer = stage.rig.host("p1");
          try (var _ =
              stage.network.hold(
                  Stage.from("p1", Timed.READ.name()).and(call -> call.to().equals("r1")))) {
            var patient = peer.spawn(() -> reserves(db, ids));
            stage.world.runFor(Duration.ofMillis(20));
            var brief = peer.spawn(() -> reserves(db.within(Duration.ofSeconds(1)), ids));
            stage.world.runFor(Duration.ofMillis(300));
            assertThat(brief).isNotDone();
            stage.world.runFor(Duration.ofMillis(300));
            assertThat(brief).as("hedged after two fifths of its time").isCompleted();
            assertThat(stage.world.await(brief)).containsOnly(7L);
            assertThat(stage.world.await(patient)).containsOnly(7L);
          }
        });
  }

  /** Returns the ids of claims whose reserve is 7. */
  private static List<Object> threeClaims(Stage stage) {
    List<Integer> numbers = List.of(1, 2, 3);
    numbers.forEach(number -> stage.trial.write("p3", Claims.setReserve(number, 7)));
    stage.world.runFor(Duration.ofSeconds(1));
    Database db = stage.rig.client("p3").peer().db();
    return stage.world.await(
        stage.rig.host("p3").spawn(() -> numbers.stream().map(each -> idOf(db, each)).toList()));
  }

  private static List<Object> reserves(Database db, List<Object> ids) {
    return ids.size() == 1
        ? List.copyOf(Objects.requireNonNull(db.pull(PATTERN, ids.getFirst())).values())
        : db.pullMany(PATTERN, ids).stream()
            .flatMap(claim -> Objects.requireNonNull(claim).values().stream())
            .toList();
  }

  private static Instant instantOf(Database db) {
    return (Instant)
        db.query(Query.of("[:find (max ?at) . :where [_ :db/txInstant ?at]]")).iterator().next();
  }

  private static Object idOf(Database db, int number) {
    return Objects.requireNonNull(db.pull("[:db/id]", Claims.claim(number)))
        .values()
        .iterator()
        .next();
  }

  private static Map<String, Object> largeClaim() {
    Random random = new Random(1);
    List<Map<String, Object>> notes =
        LongStream.range(0, NOTES)
            .mapToObj(i -> {
              byte[] noise = new byte[450];
              random.nextBytes(noise);
              return Map.<String, Object>of(
                  "db/id", "note" + i, "note/body", Base64.getEncoder().encodeToString(noise));
            })
            .toList();
    return Map.of(
        "db/id", "claim", "claim/number", "C-900", "claim/reserve", 7L, "claim/notes", notes);
  }
}

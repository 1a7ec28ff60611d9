package dev.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.simhost.Parts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The short set of seeds, and that a seed replays. */
class SeedsTest {
  private static final int MIXED_SEEDS = 20;
  private static final Lab LAB = new Lab(Plant.NONE);

  @Test
  void noInvariantBreaksAndEveryFaultAndRarePathComesUp() {
    List<Fault> faults = List.of(Fault.values());
    Stream<Outcome> alone = faults.stream().map(fault -> LAB.run(faults.indexOf(fault), fault));
    Stream<Outcome> mixed = LongStream.rangeClosed(1, MIXED_SEEDS).mapToObj(LAB::run);
    List<Outcome> outcomes = new ArrayList<>(List.of(leaveARelayBehind(1)));
    outcomes.addAll(Stream.concat(alone.parallel(), mixed.parallel()).toList());

    assertThat(outcomes).filteredOn(outcome -> outcome.broken() != null).isEmpty();
    Set<String> reached = new TreeSet<>();
    outcomes.forEach(outcome ->
        outcome
            .coverage()
            .forEach((what, times) -> {
              if (times > 0) {
                reached.add(what);
              }
            }));
    assertThat(reached)
        .containsAll(faults.stream().map(fault -> "fault " + fault.label()).toList())
        .contains(
            "metric db_fetched_gaps",
            "metric db_resumed_reads",
            "metric feed_gaps",
            "metric feed_jumps",
            "metric indexer_collected_jobs",
            "metric indexer_merges",
            "metric log_copied_bytes",
            "metric run_disk_reads",
            "metric run_disk_waits",
            "metric segment_repairs",
            "metric transactor_retries",
            "metric transactor_shed",
            "write conflict",
            "write resent, in doubt");
  }

  @Test
  void aKeeperRecoversWhileReadsSaturateTheOthers() {
    assertThat(LAB.run(402_340).broken()).isNull();
  }

  @Test
  void aRelayThatIsLeftBehindJumpsWhateverTheSeed() {
    assertThat(LongStream.rangeClosed(2, 5).parallel().mapToObj(SeedsTest::leaveARelayBehind))
        .allSatisfy(outcome -> {
          assertThat(outcome.broken()).isNull();
          assertThat(outcome.coverage().get("metric feed_jumps")).isPositive();
        });
  }

  @Test
  void randomFaultsMakeAFollowerWithLittleRoomJump() {
    Simulation storms = new Simulation(List.of());
    List<Outcome> outcomes =
        LongStream.rangeClosed(1, 4)
            .parallel()
            .mapToObj(seed -> Trial.run(seed, SeedsTest::cramped, storms::weather))
            .toList();
    assertThat(outcomes).filteredOn(outcome -> outcome.broken() != null).isEmpty();
    assertThat(outcomes)
        .anyMatch(outcome -> outcome.coverage().getOrDefault("metric feed_jumps", 0L) > 0);
  }

  private static Setup cramped(RandomGenerator random) {
    Setup setup = Parts.with(Setup.random(random), "nodes.relay.noveltyBytes", 15_000L);
    return Parts.with(setup, "peer.feed.maxNoveltyBytes", 15_000L);
  }

  /** Random faults seldom keep a follower from more facts than it has room for. This one does. */
  private static Outcome leaveARelayBehind(long seed) {
    Setup cramped = Parts.with(Setup.plain(), "nodes.relay.noveltyBytes", 120_000L);
    return Trial.run(
        seed,
        _ -> cramped,
        trial -> {
          Rig rig = trial.rig;
          trial.recovery.demand();
          try (var _ =
              rig.world
                  .network()
                  .drop(Stage.from("r1", "feed.poll").or(Stage.from("r1", "log.read")))) {
            for (int i = 0; i < 2000 && rig.figure("r1", "feed_jumps") == 0; i++) {
              trial.write(
                  "p3", Claims.change(rig.world.random(), i % Claims.CLAIMS, 1_000_000 + i));
            }
          }
          trial.recovery.demand();
        });
  }

  @Test
  void aSeedReplaysHereAndInAnotherJvm() throws IOException {
    List<String> here =
        LongStream.rangeClosed(1, 3).mapToObj(seed -> LAB.run(seed).toString()).toList();
    Process other =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--add-exports=java.base/jdk.internal.vm=ALL-UNNAMED",
                "--enable-native-access=ALL-UNNAMED",
                "-Xmx1g",
                "-cp",
                System.getProperty("java.class.path"),
                Simulate.class.getName(),
                "--traces",
                "1",
                "3")
            .redirectErrorStream(true)
            .start();

    assertThat(other.inputReader().readAllLines()).containsSequence(here);
  }
}

package dev.varve.sim;

import dev.varve.api.Basis;
import dev.varve.runtime.Cluster;
import dev.varve.simhost.Parts;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongFunction;

/**
 * A zone with 10 of 12 keepers loses its disks, and a peer then reads what it has never read. If
 * placement ignored zones, over half of the segments would have all their copies there. No other
 * demand comes before the read, because a run ends at the first one that fails.
 */
public final class EmptiedZone implements LongFunction<Outcome> {
  static final String LOST = "segments without a copy";

  /** Takes what {@link Lab} gives every simulation, and uses no other fault. */
  public EmptiedZone(List<Fault> unused) {}

  @Override
  public Outcome apply(long seed) {
    // The only relay of an odd seed is in the zone, so that it has no copy either.
    return Trial.run(seed, _ -> lopsided((int) (seed % 2)), EmptiedZone::play);
  }

  private static Setup lopsided(int relays) {
    Setup even = Setup.plain().inZones(12, 3, 1, relays);
    List<Cluster.Node> nodes =
        even.cluster().nodes().stream()
            .map(node -> node.segments() && !node.log() ? node.in("a") : node)
            .toList();
    return new Setup(
        new Cluster(even.cluster().database(), nodes),
        even.peers(),
        // Lost runs are made again from the log, so the log must lose some too. Merged, it is in so
        // few segments that all may be spared.
        Parts.with(even.nodes(), "indexer.logTiers.fanIn", 100),
        even.peer(),
        false);
  }

  private static void play(Trial trial) {
    Stage stage = new Stage(trial);
    Rig rig = trial.rig;
    stage.changeClaims(60);
    long t = rig.ledger.shownT();
    stage.until(() -> rig.figure("s2", "log_trimmed_t") == t);
    stage.world.runFor(Duration.ofSeconds(5));
    Rig.Client reader = stage.restart("p1");
    stage.until(() -> reader.t() == t);

    Set<String> lost = segmentsInUse(trial);
    List<String> zone = rig.setup.inZone("a");
    for (String name : zone) {
      rig.powerLoss(name);
      stage.world.disk(name).wipe();
    }
    trial
        .operator
        .storage()
        .forEach(node -> lost.removeAll(stage.world.disk(node).files().keySet()));
    rig.referee.count(LOST, lost.size());
    zone.forEach(rig::start);
    stage.world.runFor(Duration.ofSeconds(10));

    trial.readers.expectAnswers(true);
    for (int claim = 0; claim < Claims.CLAIMS; claim++) {
      trial.readers.read("claim", reader, Basis.NEWEST.asOf(t), Question.claim(claim));
    }
    trial.readers.read("everything", reader, Basis.NEWEST.asOf(t), Question.everything());
    trial.readers.attempt("log", () -> trial.readers.readLog(reader, 1, t));
    trial.readers.expectAnswers(false);
    trial.recovery.demand();
  }

  private static Set<String> segmentsInUse(Trial trial) {
    List<String> jobs = trial.recovery.listedJobs();
    Set<String> paths = new HashSet<>();
    for (String node : trial.operator.storage()) {
      trial.rig.world.disk(node).files().keySet().stream()
          .filter(path -> jobs.stream().anyMatch(path::startsWith))
          .forEach(paths::add);
    }
    return paths;
  }
}

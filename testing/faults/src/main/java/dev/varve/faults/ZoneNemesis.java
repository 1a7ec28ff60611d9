package dev.varve.faults;

import dev.varve.oracle.Dice;
import dev.varve.runtime.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes whole zones away, one at a time. Each stays away until every peer works without it, and the
 * log has been indexed and trimmed past its loss.
 */
final class ZoneNemesis {
  private static final Logger LOG = LoggerFactory.getLogger(ZoneNemesis.class);

  private enum Loss {
    KILLED,
    CUT_OFF,
    EMPTIED
  }

  private final LocalCluster cluster;
  private final Workload workload;
  private final Dice dice;

  ZoneNemesis(LocalCluster cluster, Workload workload, long seed) {
    this.cluster = cluster;
    this.workload = workload;
    dice = new Dice(seed);
  }

  /** Inflicts each kind of loss, and returns what failed. It stops at the first failure. */
  List<String> round() throws IOException {
    List<Loss> losses = new ArrayList<>(List.of(Loss.values()));
    List<String> failures = new ArrayList<>();
    while (!losses.isEmpty() && failures.isEmpty()) {
      String drawn = dice.pick(LocalCluster.ZONES);
      String writer = dice.index(2) == 0 ? workload.writer() : null;
      failures.addAll(
          lose(
              writer == null ? drawn : cluster.zoneOf(writer),
              losses.remove(dice.index(losses.size()))));
    }
    return failures;
  }

  private List<String> lose(String zone, Loss loss) throws IOException {
    awaitLeave(zone);
    LOG.info("The zone {} is {}", zone, loss);
    List<String> nodes = cluster.inZone(zone);
    if (loss == Loss.CUT_OFF) {
      cluster.link(zone).cut();
    } else {
      cluster.kill(nodes);
    }
    List<String> failures = new ArrayList<>(workload.awaitRecovery());
    double t = highestOutside(zone, "log_committed_t");
    if (!Workload.eventually(() -> highestOutside(zone, "log_trimmed_t") > t)) {
      failures.add("the log is not trimmed while the zone " + zone + " is " + loss);
    }
    LOG.info("The zone {} comes back", zone);
    if (loss == Loss.CUT_OFF) {
      cluster.link(zone).heal();
    } else {
      for (String name : nodes) {
        if (loss == Loss.EMPTIED && Files.exists(cluster.data(name))) {
          Disks.wipe(cluster.data(name));
        }
        cluster.start(name);
      }
    }
    for (String next : LocalCluster.ZONES) {
      awaitLeave(next);
    }
    failures.addAll(workload.awaitRecovery());
    return failures;
  }

  private void awaitLeave(String zone) throws IOException {
    long deadlineNs = System.nanoTime() + Workload.RECOVERY.toNanos();
    while (cluster.command("can-lose", "--zone", zone).isEmpty()) {
      if (System.nanoTime() - deadlineNs > 0) {
        throw new IOException("the zone " + zone + " cannot be spared: " + cluster.printed());
      }
    }
  }

  private double highestOutside(String zone, String metric) {
    return cluster.running(Role.STORAGE).stream()
        .filter(name -> !cluster.zoneOf(name).equals(zone))
        .flatMapToDouble(name -> cluster.metric(name, metric).stream())
        .max()
        .orElseThrow();
  }
}

package dev.varve.sim;

import dev.varve.audit.verify.RedundancyCheck;
import dev.varve.simhost.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An operator who trusts the cluster's word. One storage node is cut off under writes and healed.
 * Then every other one loses its disk in turn, each as soon as the cluster says that it may.
 */
final class Rotation {
  private static final Logger LOG = LoggerFactory.getLogger(Rotation.class);

  /** What the operator goes by. */
  enum Signal {
    /** Every member votes, and no storage node reports a misplaced segment. */
    METRICS,
    /** What {@code varve can-lose} asks has no objection. */
    COMMAND
  }

  private final Rig rig;
  private final Recovery recovery;
  private final RedundancyCheck margin;
  private final SimWorld world;
  private final List<String> storage;

  Rotation(Trial trial) {
    rig = trial.rig;
    recovery = trial.recovery;
    margin = new RedundancyCheck(rig.admin, rig.setup.cluster());
    world = rig.world;
    storage = new ArrayList<>(trial.operator.storage());
    Collections.shuffle(storage, world.random());
  }

  void play(Duration cut, Signal signal) {
    String behind = storage.getFirst();
    LOG.info("cutting {} off, and then wiping the others in turn by {}", behind, signal);
    try (var _ = world.network().drop(m -> m.from().equals(behind) != m.to().equals(behind))) {
      world.runFor(cut);
    }
    for (String next : storage.subList(1, storage.size())) {
      recovery.await("word that " + next + " may go", () -> mayLose(next, signal));
      LOG.info("wiping {}", next);
      rig.referee.count("fault wipe on a signal");
      rig.host(next).kill();
      world.disk(next).wipe();
      rig.start(next);
    }
  }

  /** Holds each yes against the disks themselves. */
  private boolean mayLose(String name, Signal signal) {
    List<String> jobs = new ArrayList<>(recovery.listedJobs());
    boolean agreed =
        switch (signal) {
          case METRICS -> storage.stream().allMatch(this::reportsRecovery);
          case COMMAND -> margin.objections(name).isEmpty();
        };
    if (!agreed) {
      return false;
    }
    Map<String, Integer> copies = copiesBeside(name);
    // A job that was listed both before and after was whole, and not being deleted.
    jobs.retainAll(Set.copyOf(recovery.listedJobs()));
    copies.forEach((path, count) ->
        rig.referee.require(
            Invariant.RECOVERED_MEANS_COPIED,
            count >= 2 || jobs.stream().noneMatch(path::startsWith),
            "by %s, %s may go while %s has %d other copies",
            signal,
            name,
            path,
            count));
    return true;
  }

  private boolean reportsRecovery(String node) {
    Map<String, Double> figures = rig.host(node).metrics().values();
    return rig.figure(node, "log_member") == rig.figure(node, "log_voting")
        && figures.getOrDefault("segments_misplaced", 1.0) == 0;
  }

  private Map<String, Integer> copiesBeside(String name) {
    Map<String, Integer> copies = new TreeMap<>();
    for (String node : storage) {
      int weight = node.equals(name) ? 0 : 1;
      world.disk(node).files().keySet().forEach(path -> copies.merge(path, weight, Integer::sum));
    }
    return copies;
  }
}

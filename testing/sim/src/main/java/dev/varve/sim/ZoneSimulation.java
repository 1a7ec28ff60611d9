package dev.varve.sim;

import dev.varve.simhost.SimNetwork;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One seed of a cluster in three zones, under load. Whole zones fail, one at a time. */
public final class ZoneSimulation implements LongFunction<Outcome> {
  private static final Logger LOG = LoggerFactory.getLogger(ZoneSimulation.class);

  private static final Duration READ_TIMEOUT = Duration.ofSeconds(5);

  private enum Loss {
    KILLED,
    POWERLESS,
    CUT_OFF,
    /** It loses power, and comes back on empty disks. */
    EMPTIED
  }

  private final List<Fault> storms;

  /** Takes the only faults for the storms between losses, or none for all. */
  public ZoneSimulation(List<Fault> only) {
    // The one spare is in one zone, and could not replace a node of another.
    storms =
        (only.isEmpty() ? Stream.of(Fault.values()) : only.stream())
            .filter(fault -> fault != Fault.REPLACEMENT)
            .toList();
  }

  @Override
  public Outcome apply(long seed) {
    return Trial.run(seed, ZoneSimulation::draw, this::weather);
  }

  private static Setup draw(RandomGenerator random) {
    int keepers = Chance.among(random, 3, 5, 7, 9, 9);
    return Setup.random(random)
        .inZones(
            keepers,
            keepers < 5 ? 3 : Chance.among(random, 3, 5),
            random.nextInt(1, 3),
            random.nextInt(3));
  }

  /** Adds 2 ms to a round trip between the zones a and b, and 30 ms to one with the zone c. */
  static void spreadOut(Rig rig) {
    rig.world
        .network()
        .distance((from, to) -> {
          String one = rig.setup.cluster().zoneOf(from);
          String other = rig.setup.cluster().zoneOf(to);
          return Duration.ofMillis(
              one.equals(other) ? 0 : one.equals("c") || other.equals("c") ? 15 : 1);
        });
  }

  private void weather(Trial trial) {
    Rig rig = trial.rig;
    RandomGenerator random = rig.world.random();
    // With one small block in each reply, a single repair over distance takes minutes.
    if (random.nextBoolean() && rig.setup.nodes().segments().replyBytes() > 1000) {
      spreadOut(rig);
    }
    trial.startLoad();
    for (int losses = Chance.among(random, 1, 2); losses > 0; losses--) {
      if (!storms.isEmpty() && random.nextInt(3) == 0) {
        new Nemesis(rig, trial.operator, storms, false)
            .storm(Chance.upTo(random, 5000).plusSeconds(1));
        trial.recovery.demand();
        // A read that the storm held up may still fail, until its time is up.
        rig.world.runFor(READ_TIMEOUT);
      }
      rig.world.runFor(Chance.upTo(random, 5000));
      boolean afterCut = random.nextInt(3) == 0;
      if (afterCut) {
        // What is stored meanwhile has its copies in two zones, and one of them may go next.
        try (var _ = cutOff(rig, rig.setup.inZone(Chance.among(random, Setup.ZONES)))) {
          rig.world.runFor(Chance.upTo(random, 8000));
        }
      }
      trial.readers.expectAnswers(!afterCut);
      lose(trial, Chance.among(random, Setup.ZONES), Chance.among(random, List.of(Loss.values())));
      trial.readers.expectAnswers(false);
    }
  }

  private static void lose(Trial trial, String zone, Loss loss) {
    Rig rig = trial.rig;
    Recovery recovery = trial.recovery;
    List<String> lost = rig.setup.inZone(zone);
    LOG.info("the zone {} is {}", zone, loss);
    rig.referee.count("zone " + loss.name().toLowerCase(Locale.ROOT).replace('_', ' '));
    try (var _ = cutOff(rig, loss == Loss.CUT_OFF ? lost : List.of())) {
      for (String name : lost) {
        switch (loss) {
          case KILLED -> rig.host(name).kill();
          case POWERLESS -> rig.powerLoss(name);
          case EMPTIED -> {
            rig.powerLoss(name);
            rig.world.disk(name).wipe();
          }
          case CUT_OFF -> {}
        }
      }
      recovery.demandService("of a zone's loss", lost);
      long t = recovery.demandService("without a zone", lost);
      recovery.await(
          "the tail to be trimmed without a zone",
          () ->
              trial.operator.storage().stream()
                  .anyMatch(node -> rig.figure(node, "log_trimmed_t") >= t));
      recovery.readEverything();
    }
    lost.stream().filter(name -> !rig.host(name).alive()).forEach(rig::start);
    recovery.demand();
    trial.writers.rest(true);
    recovery.await("a copy of every segment in each zone", () -> isInEveryZone(trial));
    trial.writers.rest(false);
  }

  private static SimNetwork.Trap cutOff(Rig rig, List<String> side) {
    return rig.world.network().drop(m -> side.contains(m.from()) != side.contains(m.to()));
  }

  private static boolean isInEveryZone(Trial trial) {
    List<String> jobs = trial.recovery.listedJobs();
    Map<String, Set<String>> zones = new HashMap<>();
    for (String node : trial.operator.storage()) {
      trial.rig.world.disk(node).files().keySet().stream()
          .filter(path -> jobs.stream().anyMatch(path::startsWith))
          .forEach(path ->
              zones
                  .computeIfAbsent(path, _ -> new HashSet<>())
                  .add(trial.rig.setup.cluster().zoneOf(node)));
    }
    return !zones.isEmpty()
        && zones.values().stream().allMatch(held -> held.containsAll(Setup.ZONES));
  }
}

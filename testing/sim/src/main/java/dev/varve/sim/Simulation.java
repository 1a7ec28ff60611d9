package dev.varve.sim;

import java.util.List;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;

/**
 * One seed: a cluster under load, perhaps an outage, a storm or two with a calm after each, and
 * perhaps a rotation of disks.
 */
public final class Simulation implements LongFunction<Outcome> {
  private final List<Fault> only;

  /** Takes the only faults to use. With none, it uses all of them, and outages too. */
  public Simulation(List<Fault> only) {
    this.only = only;
  }

  @Override
  public Outcome apply(long seed) {
    return Trial.run(seed, Setup::random, this::weather);
  }

  private static void outage(Trial trial) {
    trial.rig.world.runFor(Chance.upTo(trial.rig.world.random(), 2000));
    trial.recovery.demand();
    trial.readers.expectAnswers(true);
    Outage outage = new Outage(trial.rig, trial.operator);
    List<String> afflicted = outage.begin();
    trial.recovery.demandService("of an outage", afflicted);
    trial.rig.world.runFor(Chance.upTo(trial.rig.world.random(), 5000));
    trial.recovery.demandService("during an outage", afflicted);
    trial.recovery.readEverything();
    outage.end();
    trial.recovery.demand();
  }

  void weather(Trial trial) {
    Rig rig = trial.rig;
    RandomGenerator random = rig.world.random();
    trial.startLoad();
    if (rig.setup.importing()) {
      trial.operator.goLive(Chance.upTo(random, 5000));
    }
    boolean onlyTransactors = only.isEmpty() && random.nextInt(8) == 0;
    if (only.isEmpty() && random.nextInt(4) == 0) {
      outage(trial);
    }
    trial.readers.expectAnswers(onlyTransactors);
    for (int storms = Chance.among(random, 1, 1, 2); storms > 0; storms--) {
      rig.world.runFor(Chance.upTo(random, 2000));
      new Nemesis(
              rig, trial.operator, only.isEmpty() ? List.of(Fault.values()) : only, onlyTransactors)
          .storm(Chance.upTo(random, 8000).plusSeconds(3));
      trial.recovery.demand();
    }
    if (only.isEmpty() && !onlyTransactors && random.nextInt(4) == 0) {
      new Rotation(trial)
          .play(Chance.upTo(random, 3000), Chance.among(random, List.of(Rotation.Signal.values())));
      trial.recovery.demand();
    }
  }
}

package dev.varve.sim;

import dev.varve.runtime.Role;
import dev.varve.simhost.SimDisk;
import dev.varve.simhost.SimHost;
import dev.varve.simhost.SimNetwork.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Faults that last, on nodes that the cluster can do without: a minority of storage, and one
 * transactor, indexer and relay. A storm always passes, so it would hide a system that only waits.
 */
final class Outage {
  private static final Logger LOG = LoggerFactory.getLogger(Outage.class);

  private enum Affliction {
    KILLED,
    POWERLESS,
    PAUSED,
    CUT_OFF,
    DEAF,
    MUTE,
    CUT_OFF_FROM_STORAGE,
    CUT_OFF_FROM_PEERS,
    /** Cut off from one storage node only. */
    HALF_CONNECTED,
    CLOCK_AHEAD,
    CLOCK_BEHIND,
    /** Restarts again and again. */
    FLAPPING,
    FULL_DISK,
    SLOW_DISK
  }

  private final Rig rig;
  private final RandomGenerator random;
  private final List<String> storage;
  private final String keeper;
  private final List<String> afflicted = new ArrayList<>();
  private final List<Runnable> cures = new ArrayList<>();
  private boolean clockIsAhead;
  private boolean over;

  Outage(Rig rig, Operator operator) {
    this.rig = rig;
    this.random = rig.world.random();
    this.storage = operator.storage();
    this.keeper = Chance.among(random, storage);
  }

  /** Returns the nodes that it has struck. */
  List<String> begin() {
    for (Role role : List.of(Role.STORAGE, Role.TRANSACTOR, Role.INDEXER, Role.RELAY)) {
      List<String> names = rig.setup.names(role);
      if (names.size() > (role == Role.RELAY ? 0 : 1) && random.nextBoolean()) {
        List<String> active = rig.active(role);
        afflict(
            role == Role.STORAGE
                ? keeper
                : Chance.among(
                    random, active.isEmpty() || random.nextInt(4) == 0 ? names : active));
      }
    }
    return afflicted;
  }

  void end() {
    over = true;
    cures.forEach(Runnable::run);
    afflicted.stream().filter(name -> !rig.host(name).alive()).forEach(rig::start);
  }

  private void afflict(String name) {
    List<Affliction> all = List.of(Affliction.values());
    Affliction affliction =
        Chance.among(
            random, name.equals(keeper) ? all : all.subList(0, all.indexOf(Affliction.FULL_DISK)));
    LOG.info("{} stays {}", name, affliction);
    rig.referee.count("outage " + affliction.name().toLowerCase(Locale.ROOT).replace('_', ' '));
    afflicted.add(name);
    SimHost host = rig.host(name);
    SimDisk disk = rig.world.disk(name);
    switch (affliction) {
      case KILLED -> host.kill();
      case POWERLESS -> rig.powerLoss(name);
      case PAUSED -> {
        host.pause();
        cures.add(host::resume);
      }
      case CUT_OFF -> cut(name, rig.setup.everyone());
      case DEAF -> drop(m -> m.to().equals(name));
      case MUTE -> drop(m -> m.from().equals(name));
      case CUT_OFF_FROM_STORAGE -> cut(name, storage);
      case CUT_OFF_FROM_PEERS -> cut(name, rig.setup.peers());
      case HALF_CONNECTED ->
          cut(name, List.of(name.equals(keeper) ? Chance.among(random, storage) : keeper));
      case CLOCK_AHEAD -> {
        Duration lead = Duration.ofHours(clockIsAhead ? 0 : 1);
        clockIsAhead = true;
        host.jumpClock(lead);
        cures.add(() -> host.jumpClock(lead.negated()));
      }
      case CLOCK_BEHIND -> {
        host.jumpClock(Duration.ofHours(-1));
        cures.add(() -> host.jumpClock(Duration.ofHours(1)));
      }
      case FLAPPING -> flap(name);
      case FULL_DISK -> {
        disk.capacity(0);
        cures.add(() -> disk.capacity(Long.MAX_VALUE));
      }
      case SLOW_DISK -> {
        disk.slow(3000);
        cures.add(() -> disk.slow(1));
      }
    }
  }

  private void flap(String name) {
    if (!over) {
      rig.start(name);
      rig.world.schedule(Chance.upTo(random, 300, 2000), () -> flap(name));
    }
  }

  private void cut(String name, List<String> others) {
    drop(m ->
        (m.from().equals(name) && others.contains(m.to()))
            || (m.to().equals(name) && others.contains(m.from())));
  }

  private void drop(Predicate<Message> chosen) {
    cures.add(rig.world.network().drop(m -> !m.from().equals(m.to()) && chosen.test(m))::close);
  }
}

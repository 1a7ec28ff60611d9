package dev.varve.sim;

import dev.varve.runtime.Role;
import dev.varve.simhost.SimDisk;
import dev.varve.simhost.SimHost;
import dev.varve.simhost.SimNetwork;
import dev.varve.simhost.SimNetwork.Message;
import dev.varve.simhost.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One storm of faults, which overlap freely. It keeps to what the system assumes: until the cluster
 * has recovered, only one storage node loses anything that it had synced, and only one clock is far
 * ahead. In a group of five, a second member may lose its log.
 */
final class Nemesis {
  private static final Logger LOG = LoggerFactory.getLogger(Nemesis.class);

  /** Calls in the middle of which a fault is most likely to do harm. */
  private static final List<String> DELICATE =
      List.of(
          "log.promise",
          "log.append",
          "log.trim",
          "log.copy",
          "ref.vote",
          "ref.copy",
          "segments.put",
          "segments.delete",
          "segments.read",
          "relay.news",
          "relay.layersTimed",
          "relay.queryTimed",
          "relay.fieldsTimed",
          "relay.historyTimed",
          // Twice, since it carries both Java's writes and those that came over HTTP.
          "tx.send",
          "tx.send",
          "tx.sync",
          "feed.poll");

  private final Rig rig;
  private final Operator operator;
  private final SimWorld world;
  private final SimNetwork network;
  private final RandomGenerator random;
  private final List<Fault> faults;
  private final boolean onlyTransactors;
  private final List<String> storage;
  private final String forgetful;
  private final String forgetfulOfLog;
  private final String hasty;
  private final Set<Runnable> cures = new LinkedHashSet<>();
  private final List<SimDisk.Image> relayFiles =
      new ArrayList<>(List.of(new SimDisk.Image(Map.of())));
  private SimDisk.Image backup;

  /** Draws a few kinds of fault, or all, from those allowed. */
  Nemesis(Rig rig, Operator operator, List<Fault> allowed, boolean onlyTransactors) {
    this.rig = rig;
    this.operator = operator;
    this.world = rig.world;
    this.network = world.network();
    this.random = world.random();
    this.onlyTransactors = onlyTransactors;
    List<Fault> all = new ArrayList<>(allowed);
    all.removeIf(fault -> onlyTransactors && !fault.canSpareStorage());
    Collections.shuffle(all, random);
    this.faults = all.subList(0, Math.min(all.size(), Chance.among(random, 1, 2, 4, 8, 8, 100)));
    this.storage = operator.storage();
    this.forgetful = Chance.among(random, storage);
    this.forgetfulOfLog = rig.setup.majority() > 2 ? Chance.among(random, storage) : forgetful;
    this.hasty = anyone();
    this.backup = world.disk(forgetful).copy();
  }

  /** Strikes for a while, and then ends every fault and starts whatever is down. */
  void storm(Duration length) {
    LOG.info("a storm of {}, in which {} may forget", faults, forgetful);
    Duration end = world.elapsed().plus(length);
    int paceMs = Chance.among(random, 300, 1000, 3000);
    while (world.elapsed().compareTo(end) < 0) {
      Fault fault = Chance.among(random, faults);
      String target = onlyTransactors || random.nextInt(3) > 0 ? anyone() : awaitDelicateCall();
      rig.referee.count("fault " + fault.label());
      strike(fault, target);
      world.runFor(Chance.upTo(random, 10, paceMs, paceMs));
    }
    LOG.info("the storm ends");
    List.copyOf(cures).forEach(this::cure);
    for (String name : rig.setup.everyone()) {
      revive(name);
      world.disk(name).failSyncs(0);
      setClock(name, Duration.ZERO);
    }
  }

  private void strike(Fault fault, String target) {
    String keeper = storage.contains(target) ? target : Chance.among(random, storage);
    SimDisk disk = world.disk(keeper);
    SimHost host = rig.host(target);
    LOG.info("{}: {} or {}", fault, target, keeper);
    switch (fault) {
      case KILL -> down(target, host::kill);
      case STOP -> {
        rig.stop(target);
        later(() -> restart(target));
      }
      case PAUSE -> {
        host.pause();
        later(host::resume);
      }
      case STALLS -> {
        world.stalls(
            Chance.among(random, List.of(0.002, 0.02, 0.2)), Chance.upTo(random, 5, 100, 2000));
        later(() -> world.stalls(0, Duration.ZERO));
      }
      case ISOLATE -> drop(m -> m.from().equals(target) || m.to().equals(target));
      case PARTITION -> {
        List<String> side = some();
        drop(m -> side.contains(m.from()) != side.contains(m.to()));
      }
      case ONE_WAY_CUT -> {
        List<String> others = random.nextBoolean() ? some() : rig.setup.everyone();
        drop(
            random.nextBoolean()
                ? m -> m.from().equals(target) && others.contains(m.to())
                : m -> m.to().equals(target) && others.contains(m.from()));
      }
      case LOSS -> {
        network.loss(random.nextDouble(0.3));
        later(() -> network.loss(0));
      }
      case DELAY -> {
        network.delay(Duration.ZERO, Chance.upTo(random, 10, 100, 600));
        network.reorder(random.nextBoolean());
        later(() -> network.delay(Duration.ofNanos(300_000), Duration.ofNanos(900_000)));
      }
      case LATE_MESSAGES -> {
        String rpc = Chance.among(random, DELICATE);
        boolean replies = random.nextBoolean();
        String peer = Chance.among(random, rig.setup.peers());
        SimNetwork.Trap trap =
            network.hold(
                switch (random.nextInt(3)) {
                  case 0 -> m -> m.from().equals(target);
                  case 1 -> m -> m.rpc().equals(rpc) && m.reply() == replies;
                  // The other peers can then settle these writes before they arrive.
                  default -> m -> m.from().equals(peer) && m.rpc().equals("tx.send");
                });
        world.schedule(Chance.upTo(random, 50, 1000), trap::disarm);
        later(trap::close);
      }
      case LOST_REPLIES -> {
        String rpc = Chance.among(random, DELICATE);
        drop(m -> m.reply() && m.rpc().equals(rpc));
      }
      case POWER_LOSS -> down(target, () -> rig.powerLoss(target));
      case POWER_LOSS_EVERYWHERE ->
          (random.nextBoolean() ? storage : rig.setup.everyone())
              .forEach(name -> down(name, () -> rig.powerLoss(name)));
      case FULL_DISK -> {
        disk.capacity(disk.usedBytes() + random.nextInt(2000));
        later(() -> disk.capacity(Long.MAX_VALUE));
      }
      case SLOW_DISK -> {
        disk.slow(Chance.among(random, 10, 100, 1000));
        later(() -> disk.slow(1));
      }
      case FAILED_SYNC -> disk.failSyncs(random.nextInt(1, 4));
      case FLIPPED_SEGMENT -> flip("segments/");
      case FLIPPED_LOG -> flip("log/");
      case CLOCK_BACK -> setClock(target, Chance.upTo(random, 100, 5000, 3_600_000).negated());
      case CLOCK_AHEAD -> {
        setClock(target, Chance.upTo(random, 1000));
        setClock(hasty, Chance.upTo(random, 3000, 3_600_000));
      }
      case EMPTY_DISK -> {
        if (random.nextBoolean()) {
          forget(new SimDisk.Image(Map.of()));
        } else {
          loseLog();
        }
      }
      case OLD_DISK -> {
        if (random.nextInt(3) == 0) {
          backup = world.disk(forgetful).copy();
        } else {
          forget(backup);
        }
      }
      case OLD_DISK_THEN_NO_WRITER -> oldDiskThenNoWriter();
      case RESTART_MEETS_DEPOSED_WRITER -> restartMeetsDeposedWriter();
      case DEPOSED_WRITER_KEEPS_CLIENTS -> deposedWriterKeepsClients();
      case RELAY_FILE -> rig.setup.names(Role.RELAY).forEach(this::meddleWithFile);
      case HANDOVER -> operator.handOver(Chance.among(random, rig.setup.names(Role.TRANSACTOR)));
      case REPLACEMENT -> operator.replace(forgetful, random.nextBoolean());
    }
  }

  private void oldDiskThenNoWriter() {
    List<String> others = new ArrayList<>(storage);
    others.remove(forgetful);
    List<String> behind = others.subList(0, rig.setup.majority() - 1);
    SimDisk.Image old = world.disk(forgetful).copy();
    try (var _ = network.drop(m -> behind.contains(m.to()))) {
      world.runFor(Chance.upTo(random, 500));
    }
    List<String> ahead =
        Stream.concat(others.stream().skip(behind.size()), rig.active(Role.TRANSACTOR).stream())
            .toList();
    drop(m -> ahead.contains(m.from()));
    forget(old);
    revive(forgetful);
    try (var _ = network.drop(m -> ahead.contains(m.from()))) {
      world.runFor(Chance.upTo(random, 2500));
    }
  }

  private void restartMeetsDeposedWriter() {
    List<String> deposed = rig.active(Role.TRANSACTOR);
    SimDisk.Image old = world.disk(forgetful).copy();
    deposed.forEach(name -> rig.host(name).pause());
    world.runFor(Chance.upTo(random, 500).plusSeconds(1));
    drop(m ->
        deposed.contains(m.from())
            ? storage.contains(m.to()) && !m.to().equals(forgetful)
            : m.to().equals(forgetful));
    forget(old);
    revive(forgetful);
    deposed.forEach(name -> rig.host(name).resume());
  }

  private void deposedWriterKeepsClients() {
    List<String> deposed = rig.active(Role.TRANSACTOR);
    List<String> side = new ArrayList<>(deposed);
    side.add(Chance.among(random, rig.setup.peers()));
    side.addAll(random.nextBoolean() ? rig.setup.names(Role.RELAY) : List.of());
    Predicate<Message> across = m -> side.contains(m.from()) != side.contains(m.to());
    deposed.forEach(name -> rig.host(name).pause());
    try (var _ = network.drop(across)) {
      world.runFor(Chance.upTo(random, 1500).plusSeconds(1));
    }
    drop(across);
    deposed.forEach(name -> rig.host(name).resume());
  }

  /** Keeps a copy of a relay's disk, and may restart it from an earlier one of any relay's. */
  private void meddleWithFile(String relay) {
    SimDisk disk = world.disk(relay);
    relayFiles.add(disk.copy());
    if (random.nextBoolean()) {
      down(relay, rig.host(relay)::kill);
      disk.restore(Chance.among(random, relayFiles));
      disk.files()
          .forEach((path, size) -> {
            if (size > 0 && random.nextInt(4) == 0) {
              disk.flipByte(path, random.nextInt(size));
            }
          });
    }
  }

  private void flip(String folder) {
    SimDisk disk = world.disk(forgetful);
    disk.files()
        .forEach((path, size) -> {
          if (path.startsWith(folder) && size > 0 && random.nextInt(3) == 0) {
            disk.flipByte(path, random.nextInt(size));
          }
        });
    if (random.nextInt(3) == 0) {
      down(forgetful, rig.host(forgetful)::kill);
    }
  }

  private void forget(SimDisk.Image image) {
    down(forgetful, rig.host(forgetful)::kill);
    world.disk(forgetful).restore(image);
  }

  private void loseLog() {
    down(forgetfulOfLog, rig.host(forgetfulOfLog)::kill);
    SimDisk disk = world.disk(forgetfulOfLog);
    SimDisk.Image image = disk.copy();
    image.files().keySet().removeIf(path -> path.startsWith("log/"));
    disk.restore(image);
  }

  private void setClock(String name, Duration lead) {
    SimHost host = rig.host(name);
    host.jumpClock(lead.plusNanos((rig.admin.wallMicros() - host.wallMicros()) * 1000));
  }

  /** Waits a little for a call to be under way, and returns its sender or its receiver. */
  private String awaitDelicateCall() {
    String rpc = Chance.among(random, DELICATE);
    List<String> seen = new ArrayList<>();
    Duration end = world.elapsed().plusMillis(300);
    try (var _ =
        network.drop(m -> m.rpc().equals(rpc) && !seen.addAll(List.of(m.from(), m.to())))) {
      world.runUntil(() -> !seen.isEmpty() || world.elapsed().compareTo(end) > 0);
    }
    world.runFor(Chance.upTo(random, 1, 3));
    seen.retainAll(rig.setup.everyone());
    return seen.isEmpty() ? anyone() : Chance.among(random, seen);
  }

  /** Favours whoever is active. */
  private String anyone() {
    List<String> pool =
        switch (random.nextInt(onlyTransactors ? 2 : 8)) {
          case 0 -> rig.setup.names(Role.TRANSACTOR);
          case 1, 2 -> rig.active(Role.TRANSACTOR);
          case 3 -> rig.active(Role.INDEXER);
          case 4, 5 -> storage;
          default -> rig.setup.everyone();
        };
    return pool.isEmpty() ? anyone() : Chance.among(random, pool);
  }

  private List<String> some() {
    return rig.setup.everyone().stream().filter(_ -> random.nextBoolean()).toList();
  }

  private void drop(Predicate<Message> chosen) {
    later(network.drop(m -> !m.from().equals(m.to()) && chosen.test(m))::close);
  }

  private void down(String name, Runnable fault) {
    fault.run();
    later(() -> revive(name));
  }

  private void revive(String name) {
    if (!rig.host(name).alive()) {
      restart(name);
    }
  }

  private void restart(String name) {
    if (!operator.isGone(name)) {
      rig.start(name);
    }
  }

  private void later(Runnable cure) {
    cures.add(cure);
    world.schedule(Chance.upTo(random, 50, 1000, 3000, 8000), () -> cure(cure));
  }

  private void cure(Runnable cure) {
    if (cures.remove(cure)) {
      cure.run();
    }
  }
}

package dev.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Basis;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimNetwork;
import dev.varve.simhost.SimWorld;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** The moves of a scripted race on the plain cluster. Every invariant is checked throughout. */
final class Stage {
  final Trial trial;
  final Rig rig;
  final SimWorld world;
  final SimNetwork network;
  private long serial = 1_000_000;

  Stage(Trial trial) {
    this.trial = trial;
    rig = trial.rig;
    world = rig.world;
    network = world.network();
  }

  /** Plays a race from a few seeds, on claims that are indexed. All must recover from it. */
  static void play(Consumer<Stage> race) {
    play(2, race);
  }

  static void play(int seeds, Consumer<Stage> race) {
    play(seeds, Setup::plain, race);
  }

  /** Plays it on a cluster whose peers read storage themselves. */
  static void playWithoutRelays(Consumer<Stage> race) {
    play(2, () -> Setup.plain(0), race);
  }

  /** Plays it on a cluster whose relays have a cache of 1 MiB. */
  static void playWithSmallRelays(Consumer<Stage> race) {
    play(2, Setup::smallRelays, race);
  }

  static void play(int seeds, Supplier<Setup> setup, Consumer<Stage> race) {
    LongStream.rangeClosed(1, seeds)
        .parallel()
        .forEach(seed -> {
          Outcome outcome =
              Trial.run(
                  seed,
                  _ -> setup.get(),
                  trial -> {
                    Stage stage = new Stage(trial);
                    stage.changeClaims(20);
                    stage.until(() -> stage.indexedT() == stage.rig.ledger.shownT());
                    race.accept(stage);
                    stage.network.heal();
                    trial.recovery.demand();
                  });
          assertThat(outcome.broken()).as("%s", outcome).isNull();
        });
  }

  String active(Role role) {
    until(() -> rig.active(role).size() == 1);
    return rig.active(role).getFirst();
  }

  String standby(Role role) {
    String active = active(role);
    return rig.setup.names(role).stream()
        .filter(name -> !name.equals(active))
        .findAny()
        .orElseThrow();
  }

  long indexedT() {
    return rig.setup.names(Role.INDEXER).stream()
        .mapToLong(name -> (long) rig.figure(name, "indexer_indexed_t"))
        .max()
        .orElseThrow();
  }

  /** Commits through p3, which no race disturbs. */
  void changeClaims(int transactions) {
    for (int i = 0; i < transactions; i++) {
      trial.write("p3", Claims.change(world.random(), i % Claims.CLAIMS, serial++));
      world.runFor(Duration.ofMillis(30));
    }
  }

  /** Writes until an indexer has deleted more replaced runs. */
  void changeClaimsUntilCollected(String indexer) {
    double before = rig.figure(indexer, "indexer_collected_jobs");
    for (int round = 0;
        round < 30 && rig.figure(indexer, "indexer_collected_jobs") < before + 10;
        round++) {
      changeClaims(10);
    }
    assertThat(rig.figure(indexer, "indexer_collected_jobs")).isGreaterThanOrEqualTo(before + 10);
  }

  Write setReserve(long reserve) {
    return trial.writers.prepare(Claims.setReserve(0, reserve), true);
  }

  /** Starts a call, and completes with whether it was acknowledged. */
  CompletableFuture<Boolean> send(String peer, Write write) {
    return rig.host(peer)
        .spawn(() -> trial.writers.send(rig.client(peer), write, Duration.ofSeconds(10)) == null);
  }

  /** Reads claim 0, checks any answer, and tells whether there was one. */
  boolean answers(String peer, Basis basis) {
    return answers(peer, basis, Question.claim(0));
  }

  boolean answers(String peer, Basis basis, Question question) {
    return trial.readers.read("in a race", rig.client(peer), basis, question);
  }

  /** Gives a peer empty caches. */
  Rig.Client restart(String peer) {
    rig.start(peer);
    until(() -> rig.isConnected(peer));
    return rig.client(peer);
  }

  void until(BooleanSupplier done) {
    for (int ms = 0; ms < 30_000 && !done.getAsBoolean(); ms++) {
      world.runFor(Duration.ofMillis(1));
    }
    assertThat(done.getAsBoolean()).as("what the race waits for").isTrue();
  }

  static Predicate<SimNetwork.Message> from(String node, String rpc) {
    return message -> message.from().equals(node) && message.rpc().equals(rpc);
  }
}

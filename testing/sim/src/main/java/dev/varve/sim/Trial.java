package dev.varve.sim;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.simhost.SimWorld;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** A running cluster that has its schema, with everyone who uses it, for a script to work on. */
final class Trial {
  /** Lower seeds keep the courses that they had before more was simulated. */
  private static final long FIRST_LATE_SEED = 1_000_000;

  final Rig rig;
  final Writers writers;
  final Readers readers;
  final Operator operator;
  final Recovery recovery;

  private Trial(Rig rig) {
    this.rig = rig;
    writers = new Writers(rig);
    readers = new Readers(rig);
    operator = new Operator(rig);
    recovery = new Recovery(rig, writers, readers, operator);
  }

  /** Runs a script, which must leave no fault in place, and then audits the cluster. */
  static Outcome run(long seed, Function<RandomGenerator, Setup> setup, Consumer<Trial> script) {
    SimWorld world = new SimWorld(seed);
    Referee referee = new Referee(world);
    try (var _ =
        Logs.follow(
            world::elapsed,
            logged ->
                referee.require(
                    Invariant.NO_INTERNAL_ERROR, !isBug(logged), "%s", trace(logged)))) {
      Trial trial = new Trial(new Rig(world, setup.apply(world.random()), referee));
      trial.rig.isLateSeed = seed >= FIRST_LATE_SEED;
      trial.rig.startAll();
      trial.write("p1", Claims.SCHEMA);
      script.accept(trial);
      trial.recovery.audit();
      referee.stopIfBroken();
      trial.rig.tallyAll();
    } catch (AssertionError | RuntimeException e) {
      referee.require(Invariant.NO_INTERNAL_ERROR, false, "%s", trace(e));
    }
    return referee.outcome(seed);
  }

  /** Commits through a peer. */
  void write(String peer, List<Object> data) {
    ErrorCode failure =
        writers.send(rig.client(peer), writers.prepare(data, true), Duration.ofSeconds(10));
    rig.referee.require(Invariant.PROGRESS, failure == null, "a write failed: %s", failure);
  }

  /** Starts clients on every peer, and again whenever one restarts. */
  void startLoad() {
    rig.withEachClient(client -> {
      if (rig.setup.peers().contains(client.host().name())) {
        rig.spawn(client.host(), () -> writers.run(client));
        rig.spawn(client.host(), () -> readers.run(client));
      }
    });
  }

  private static boolean isBug(Throwable logged) {
    return VarveException.from(logged).code() == ErrorCode.INTERNAL;
  }

  private static String trace(Throwable thrown) {
    StringWriter text = new StringWriter();
    thrown.printStackTrace(new PrintWriter(text));
    return text.toString();
  }
}

package dev.varve.sim;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.simhost.SimWorld;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;

/** One seed: a cluster under load, a storm or two with a calm after each, and an audit. */
public final class Simulation implements LongFunction<Outcome> {
  @Override
  public Outcome apply(long seed) {
    SimWorld world = new SimWorld(seed);
    Referee referee = new Referee(world);
    try (var _ =
        Logs.follow(
            world::elapsed,
            logged ->
                referee.require(
                    Invariant.NO_INTERNAL_ERROR, !isBug(logged), "%s", trace(logged)))) {
      Rig rig = new Rig(world, Setup.random(world.random()), referee);
      run(rig);
      referee.stopIfBroken();
      rig.tallyAll();
      referee.count("simulated seconds", world.elapsed().toSeconds());
      referee.count("simulated steps", world.steps());
    } catch (AssertionError | RuntimeException e) {
      referee.require(Invariant.NO_INTERNAL_ERROR, false, "%s", trace(e));
    }
    return referee.outcome(seed);
  }

  private static void run(Rig rig) {
    RandomGenerator random = rig.world.random();
    Writers writers = new Writers(rig);
    Readers readers = new Readers(rig);
    Operator operator = new Operator(rig);
    Recovery recovery = new Recovery(rig, writers, readers, operator);
    rig.startAll();
    ErrorCode refusal =
        writers.send(
            rig.client("p1"), writers.prepare(Claims.SCHEMA, true), Duration.ofSeconds(10));
    rig.referee.require(Invariant.PROGRESS, refusal == null, "the first write failed: %s", refusal);
    rig.withEachClient(client -> {
      if (rig.setup.peers().contains(client.host().name())) {
        rig.spawn(client.host(), () -> writers.run(client));
        rig.spawn(client.host(), () -> readers.run(client));
      }
    });
    if (rig.setup.importing()) {
      operator.goLive(Chance.upTo(random, 5000));
    }
    boolean onlyTransactors = random.nextInt(8) == 0;
    readers.expectAnswers(onlyTransactors);
    for (int storms = Chance.among(random, 1, 1, 2); storms > 0; storms--) {
      rig.world.runFor(Chance.upTo(random, 2000));
      new Nemesis(rig, operator, onlyTransactors).storm(Chance.upTo(random, 8000).plusSeconds(3));
      recovery.demand();
    }
    recovery.audit();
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

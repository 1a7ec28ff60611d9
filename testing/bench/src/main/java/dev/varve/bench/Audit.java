package dev.varve.bench;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.oracle.load.Claim;
import dev.varve.oracle.load.StandardLoad;
import dev.varve.oracle.load.Write;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.LongAdder;
import picocli.CommandLine.Option;

/**
 * Proves, after a run, what its drivers could not. Throws a {@link WrongAnswer} at the first fault.
 */
final class Audit {
  private static final int THREADS = 64;
  private static final Basis SYNCED = Basis.NEWEST.synced().within(Duration.ofSeconds(60));

  /**
   * What was found to be right.
   *
   * @param commits acknowledgments, and commits that a history showed
   * @param completed writes that were cut off by the end of the run, and have now been sent
   */
  record Result(long t, long logged, long commits, long answers, long claims, long completed) {
    @Override
    public String toString() {
      return String.format(
          Locale.ROOT,
          "Audit passed at t = %,d: %,d transactions in the log, once each and in order; %,d reported"
              + " commits and %,d answers agree with it; %,d claims read back; %,d cut-off writes sent.",
          t,
          logged,
          commits,
          answers,
          claims,
          completed);
    }
  }

  /** Lets several machines each audit their own evidence, and share the rest of the work. */
  static final class Share {
    @Option(names = "--parts", description = "How many machines share the reading back of claims.")
    int parts = 1;

    @Option(
        names = "--part",
        description = "Which of them this is. Number 0 also sends the writes that were cut off.")
    int part;
  }

  private Audit() {}

  static Result run(Connection connection, Plan plan, List<Path> evidence, Share share) {
    StandardLoad load = StandardLoad.of(plan.scale());
    long t = connection.db(SYNCED).t();
    if (t < load.past().tOf(plan.firstTick() - 1)) {
      throw new WrongAnswer("the log ends at %d, before the run began", t);
    }
    long firstT = load.past().lastT() + 1;
    Ledger ledger = new Ledger(load, t < firstT ? List.of() : connection.log(firstT, t), t);
    LongAdder commits = new LongAdder();
    LongAdder answers = new LongAdder();
    Target target = new EmbeddedTarget(connection);
    Checker checker = new Checker(load, ledger::check);
    Basis last = Basis.NEWEST.asOf(t);
    List<Claim> claims =
        ledger.claims().stream().filter(claim -> claim.rank() % share.parts == share.part).toList();
    Runnable checks =
        () -> {
          evidence.parallelStream()
              .forEach(file ->
                  Evidence.read(
                      file,
                      statement -> {
                        ledger.check(statement);
                        (statement.committed() ? commits : answers).increment();
                      },
                      listing -> {
                        ledger.check(listing);
                        answers.increment();
                      }));
          claims.parallelStream()
              .forEach(claim -> {
                ledger.checkFacts(claim);
                checker.checkClaim(claim, last, target.pull(claim, last));
              });
        };
    long completed;
    try (ForkJoinPool pool = new ForkJoinPool(THREADS)) {
      pool.submit(checks).join();
      completed = share.part > 0 ? 0 : pool.submit(() -> complete(load, ledger, target)).join();
    }
    return new Result(t, ledger.size(), commits.sum(), answers.sum(), claims.size(), completed);
  }

  /** Fills the gaps below the last tick in the log, so that another run can start from there. */
  private static long complete(StandardLoad load, Ledger ledger, Target target) {
    Map<Claim, List<Write>> missing = new HashMap<>();
    long found = 0;
    for (long tick = load.scale().pastTicks(); found < ledger.size(); tick++) {
      Write write = load.schedule().at(tick);
      if (ledger.versionAt(write.claim(), Long.MAX_VALUE) >= write.version()) {
        found++;
      } else {
        missing.computeIfAbsent(write.claim(), _ -> new ArrayList<>()).add(write);
      }
    }
    missing.values().parallelStream()
        .forEach(
            writes -> writes.forEach(write -> target.transact(load.stories().transaction(write))));
    return missing.values().stream().mapToLong(List::size).sum();
  }
}

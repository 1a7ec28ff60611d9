package dev.varve.bench;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.model.VarveException;
import dev.varve.oracle.load.Claim;
import dev.varve.oracle.load.StandardLoad;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;

/**
 * Proves, after a run, what its drivers could not. Throws a {@link WrongAnswer} at the first fault.
 */
final class Audit {
  private static final Logger LOG = LoggerFactory.getLogger(Audit.class);
  private static final int THREADS = 64;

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

  /** Takes the last plan, and evidence of that run and any earlier ones. */
  static Result run(Connection connection, Plan plan, List<Path> evidence, Share share) {
    if (share.part < 0 || share.part >= share.parts) {
      throw VarveException.invalid("--part counts from 0, and is below --parts");
    }
    StandardLoad load = StandardLoad.of(plan.scale());
    long t = connection.db(Patience.SYNCED).t();
    if (t < load.past().tOf(plan.firstTick() - 1)) {
      throw new WrongAnswer("the log ends at %d, before the run began", t);
    }
    Ledger ledger = new Ledger(load, connection::log, t);
    LOG.info("read {} transactions", ledger.size());
    LongAdder commits = new LongAdder();
    LongAdder answers = new LongAdder();
    Parallel.each(
        evidence.size(),
        i ->
            Evidence.read(
                evidence.get(i),
                statement -> {
                  ledger.check(statement);
                  (statement.committed() ? commits : answers).increment();
                },
                listing -> {
                  ledger.check(listing);
                  answers.increment();
                }));
    LOG.info("checked {} files of evidence", evidence.size());
    Target target = new EmbeddedTarget(connection);
    Checker checker = new Checker(load, ledger::check);
    Basis last = Basis.NEWEST.asOf(t);
    List<Claim> claims =
        ledger.claims().stream().filter(claim -> claim.rank() % share.parts == share.part).toList();
    Parallel.each(
        claims.size(),
        THREADS,
        i -> {
          Claim claim = claims.get(i);
          ledger.checkFacts(claim);
          checker.checkClaim(claim, last, Patience.get(() -> target.pull(claim, last)));
        });
    long completed = share.part > 0 ? 0 : Gaps.fill(connection, plan);
    return new Result(t, ledger.size(), commits.sum(), answers.sum(), claims.size(), completed);
  }
}

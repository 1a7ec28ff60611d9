package dev.varve.bench;

import dev.varve.api.Basis;
import dev.varve.db.Db;
import dev.varve.db.changes.Changes;
import dev.varve.db.memory.Allowance;
import dev.varve.db.pull.Pull;
import dev.varve.db.pull.PullPattern;
import dev.varve.model.Datom;
import dev.varve.model.Scan;
import dev.varve.oracle.Dice;
import dev.varve.oracle.load.Claim;
import dev.varve.oracle.load.ClaimsSchema;
import dev.varve.oracle.load.StandardLoad;
import dev.varve.query.Datalog;
import dev.varve.query.ast.Source;
import dev.varve.query.ast.Steering;
import dev.varve.runtime.Host;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The standard load's reads of the imported past, made on the engine's own values and checked. */
public final class StandardReads {
  private static final PullPattern WHOLE_CLAIM = PullPattern.parse(ClaimsSchema.WHOLE_CLAIM);
  private static final Datalog.Limits LIMITS =
      new Datalog.Limits(0, Long.MAX_VALUE, Duration.ofMinutes(1), 64 << 20);

  public enum Kind {
    CLAIM,
    HISTORY,
    WORKLIST,
    TOTALS,
    PARTY
  }

  /** A read of a claim at t, which is to be found from its date if there is one. */
  public record Read(Kind kind, Claim claim, long t, @Nullable Instant date) {}

  private final StandardLoad load;
  private final Checker checker;
  private final QueryChecker queryChecker;
  private final Datalog datalog;

  public StandardReads(Host host, StandardLoad load, Supplier<Allowance> memory) {
    this.load = load;
    checker = new Checker(load, _ -> {});
    queryChecker = new QueryChecker(load, checker, _ -> {});
    datalog = new Datalog(host, memory, 1, Steering.NONE);
  }

  /** Draws a read in the shares of {@link Reads}. */
  public Read draw(Dice dice, long nowT) {
    long ticks = load.past().ticksAt(nowT);
    int kind = dice.index(100);
    if (kind < 10) {
      return new Read(Kind.CLAIM, load.schedule().at(ticks - 1).claim(), nowT, null);
    }
    Claim claim = load.readers().claim(dice, ticks);
    boolean past = dice.index(90) < 40;
    long t = past ? load.past().tOf(load.readers().tickInLife(dice, claim, ticks)) : nowT;
    return new Read(
        kind < 20
            ? dice.pick(List.of(Kind.WORKLIST, Kind.TOTALS, Kind.PARTY))
            : kind < 25 ? Kind.HISTORY : Kind.CLAIM,
        claim,
        t,
        past && dice.percent(50) ? load.past().instant(t) : null);
  }

  /** Makes a read, and returns the check of its answer, which throws if that is wrong. */
  public Runnable answer(Read read, Db db) {
    Claim claim = read.claim();
    Basis basis = Basis.NEWEST.asOf(read.t());
    if (read.kind() == Kind.CLAIM) {
      Map<?, ?> pulled = Pull.pull(db, WHOLE_CLAIM, db.resolve(claim.lookupRef()));
      return () -> checker.checkClaim(claim, basis, new Target.Pulled(db.t(), pulled));
    }
    if (read.kind() == Kind.HISTORY) {
      long e = db.resolve(claim.lookupRef());
      List<Datom> datoms =
          Changes.history(db, e, Scan.ANY, true, Changes.Start.at(0), Changes.MAX_ROWS).datoms();
      int transactions = Changes.stamps(db, datoms, (t, _) -> t).size();
      return () -> checkHistory(read, transactions, datoms.size());
    }
    Question question = Question.valueOf(read.kind().name());
    List<@Nullable Object> arguments =
        List.of(new Source.Facts(db, false), question.argument(load.people(), claim));
    List<?> rows = datalog.run(question.edn, arguments, LIMITS).toList();
    return () -> queryChecker.check(question, claim, basis, new Target.Found(db.t(), rows));
  }

  /** Checks only the counts. */
  private void checkHistory(Read read, int transactions, int rows) {
    checker.checkBasis(read.claim(), transactions, Basis.NEWEST, read.t());
    int expected =
        load.stories().history(read.claim(), transactions).stream().mapToInt(List::size).sum();
    if (rows != expected) {
      throw new WrongAnswer("%s has %d rows, not %d", read, rows, expected);
    }
  }
}

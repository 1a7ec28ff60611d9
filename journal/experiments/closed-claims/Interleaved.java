package dev.varve.bench.query;

import dev.varve.db.Db;
import dev.varve.db.Sieve;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.Scan;
import dev.varve.runtime.Address;
import dev.varve.runtime.Host;
import dev.varve.runtime.LocalNetwork;
import dev.varve.runtime.Role;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Times the warm query in many short turns, so that both sizes of store share the noise. */
public final class Interleaved {
  private static final String QUERY = Asker.query(Asker.CLAUSES);
  private static final int ROUNDS = 60;
  private static final int CASES = 30;
  private static final int STATUS = 129;
  private static final int ADJUSTER = 130;

  private record Trial(String name, Asker asker, List<Asker.Case> cases, double[] micros) {}

  public static void main(String[] args) throws ReflectiveOperationException {
    for (Portfolio.Layout layout : Portfolio.Layout.values()) {
      List<Trial> trials = new ArrayList<>();
      for (int closed : new int[] {95_000, 950_000}) {
        Portfolio portfolio;
        try (Host host =
            new LocalNetwork().host("indexer", Role.INDEXER, new Address("indexer", 0), null)) {
          portfolio = new Portfolio(host, layout, 50_000 + closed, 50_000, 400, 8);
        }
        for (long firstT : new long[] {portfolio.lastT, Portfolio.openedAt(50_000)}) {
          trials.add(
              new Trial(
                  layout + " " + closed + (firstT == portfolio.lastT ? " now" : " past"),
                  new Asker(portfolio, DatalogBench.Join.PLANNED),
                  Asker.cases(portfolio, 0, CASES, firstT),
                  new double[ROUNDS]));
        }
      }
      for (int round = -20; round < ROUNDS; round++) {
        for (Trial trial : trials) {
          for (int pass = 0; pass < 3; pass++) {
            trial.micros[Math.max(0, round)] = trial.asker.ask(QUERY, trial.cases).cpuMicros();
          }
        }
      }
      for (Trial trial : trials) {
        report(trial);
        trial.asker.close();
      }
    }
    System.exit(0);
  }

  private static void report(Trial trial) throws ReflectiveOperationException {
    var field = Asker.class.getDeclaredField("db");
    field.setAccessible(true);
    int admitted = 0;
    int doubtful = 0;
    for (Asker.Case one : trial.cases) {
      Db db = ((Db) field.get(trial.asker)).asOf(one.t());
      Sieve sieve = db.sieve(STATUS, new Keyword("open"), 0);
      for (var list = db.scan(Scan.refsTo(Ids.of(1 + one.adjuster(), 0), ADJUSTER));
          list.hasNext(); ) {
        long e = list.next().e();
        admitted += sieve.admits(e) ? 1 : 0;
        doubtful += sieve.admits(e) && !sieve.vouchesFor(e) ? 1 : 0;
      }
    }
    Arrays.sort(trial.micros);
    System.out.printf(
        "%s: %.0f us, %d admitted, %d statuses read%n",
        trial.name, trial.micros[ROUNDS / 2], admitted / CASES, doubtful / CASES);
  }
}

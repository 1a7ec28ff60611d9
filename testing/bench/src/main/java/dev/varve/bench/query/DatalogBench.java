package dev.varve.bench.query;

import dev.varve.query.Steering;
import dev.varve.runtime.Address;
import dev.varve.runtime.Host;
import dev.varve.runtime.LocalNetwork;
import dev.varve.runtime.Role;
import java.util.ArrayList;
import java.util.Collections;
import java.util.DoubleSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code bench datalog} commands, which time "an adjuster's open claims". */
@Command(name = "datalog", description = "Time an adjuster's open claims, in one process.")
public final class DatalogBench {
  private static final String QUERY = Asker.query(Asker.CLAUSES);
  private static final int ROUNDS = 7;
  private static final int COLD_QUERIES = 100;
  private static final int FEW = 3;
  private static final int FIRST_COLD_ADJUSTER = 100;

  /** The planner's own way to test the status, and the others. */
  enum Join implements Steering {
    PLANNED,
    /** Read every claim of the adjuster. */
    SEEK,
    /** Scan the open claims, and match them by hash. */
    WALK,
    /** Test each of the adjuster's claims against the sieve, without leaping. */
    FILTER;

    @Override
    public boolean uses(Method method, boolean planned) {
      return switch (this) {
        case PLANNED -> planned;
        case SEEK -> method == Method.RANGE;
        case WALK -> method == Method.RANGE || method == Method.WALK;
        case FILTER -> planned && method != Method.LEAP;
      };
    }
  }

  @Option(names = "--open", description = "Open claims.")
  int open = 50_000;

  @Option(names = "--closed", split = ",", description = "Closed claims, for a store each.")
  List<Integer> closed = List.of(95_000, 950_000);

  @Option(names = "--adjusters")
  int adjusters = 400;

  @Option(names = "--runs", description = "Runs of equal length in a store.")
  int runs = 8;

  @Option(names = "--layouts", split = ",")
  List<Portfolio.Layout> layouts = List.of(Portfolio.Layout.values());

  @Option(names = "--joins", split = ",", description = "Of ${COMPLETION-CANDIDATES}.")
  List<Join> joins = List.of(Join.PLANNED);

  @Option(names = "--warm", description = "Adjusters in the warm rounds.")
  int warm = 50;

  /** A peer to time, its cases, and what they have cost. Trials take turns, to share any noise. */
  private static final class Trial {
    final String name;
    final Portfolio portfolio;
    final Join join;
    final Asker asker;
    final List<Asker.Case> warmCases;
    final List<Asker.Case> coldCases;
    final List<Asker.Cost> warm = new ArrayList<>();
    final List<Asker.Cost> cold = new ArrayList<>();
    final List<Asker.Cost> fresh = new ArrayList<>();

    Trial(String name, Portfolio portfolio, Join join, int warmAdjusters, long firstT) {
      this.name = name;
      this.portfolio = portfolio;
      this.join = join;
      asker = new Asker(portfolio, join);
      warmCases = Asker.cases(portfolio, 0, join == Join.WALK ? FEW : warmAdjusters, firstT);
      coldCases = Asker.cases(portfolio, FIRST_COLD_ADJUSTER, COLD_QUERIES, firstT);
      warmed(asker, QUERY, warmCases);
    }

    void askCold(int index) {
      List<Asker.Case> one = List.of(coldCases.get(index));
      cold.add(asker.ask(QUERY, one));
      try (Asker newcomer = new Asker(portfolio, join)) {
        fresh.add(newcomer.ask(QUERY, one));
      }
    }
  }

  @Command(description = "Time it as closed claims grow: now and in the past, warm and cold.")
  void growth() {
    System.out.println(
        "Warm: processor time, median of rounds. Cold: an adjuster that the peer has not read. Fresh: a peer's first query.");
    for (Portfolio.Layout layout : layouts) {
      List<Trial> trials = new ArrayList<>();
      for (int count : closed) {
        Portfolio portfolio = portfolio(layout, count);
        for (Join join : joins) {
          String name = String.format(Locale.ROOT, "%-11s %,10d closed %-7s ", layout, count, join);
          trials.add(new Trial(name + "now ", portfolio, join, warm, portfolio.lastT));
          trials.add(
              new Trial(
                  name + "past", portfolio, join, warm, Portfolio.openedAt(Math.min(open, count))));
        }
      }
      for (int round = 0; round < ROUNDS; round++) {
        trials.forEach(trial -> trial.warm.add(warmed(trial.asker, QUERY, trial.warmCases)));
      }
      for (int i = 0; i < COLD_QUERIES; i++) {
        for (Trial trial : trials) {
          if (i < FEW || trial.join.uses(Steering.Method.SIEVE, true)) {
            trial.askCold(i);
          }
        }
      }
      for (Trial trial : trials) {
        System.out.printf(
            Locale.ROOT,
            "%s %3.0f rows | warm %,7.0f us | cold %s | fresh %s | sieve %,.0f KiB%n",
            trial.name,
            trial.warmCases.stream().mapToInt(one -> one.expected().size()).average().orElseThrow(),
            percentile(trial.warm, Asker.Cost::cpuMicros, 50),
            medians(trial.cold),
            medians(trial.fresh),
            trial.asker.sieveBytes() / 1024);
        trial.asker.close();
      }
    }
  }

  @Command(
      description = "Time every order of its five clauses, and some of them as they are written.")
  void orders() {
    Portfolio portfolio = portfolio(layouts.getFirst(), closed.getLast());
    List<Asker.Case> cases = Asker.cases(portfolio, 0, warm, portfolio.lastT);
    Map<String, List<Asker.Cost>> costs = new LinkedHashMap<>();
    permute(List.of(), Asker.CLAUSES, order -> costs.put(Asker.query(order), new ArrayList<>()));
    List<Asker.Cost> byHand = new ArrayList<>();
    Steering asWritten =
        new Steering() {
          @Override
          public int next(int clauses) {
            return 0;
          }
        };
    try (Asker planned = new Asker(portfolio, Steering.NONE);
        Asker written = new Asker(portfolio, asWritten)) {
      warmed(planned, QUERY, cases);
      for (int round = 0; round < ROUNDS; round++) {
        costs.forEach((query, rounds) -> rounds.add(planned.ask(query, cases)));
        byHand.add(warmed(written, QUERY, cases));
      }
      DoubleSummaryStatistics medians =
          costs.values().stream()
              .mapToDouble(rounds -> percentile(rounds, Asker.Cost::cpuMicros, 50))
              .summaryStatistics();
      double best = Math.min(medians.getMin(), percentile(byHand, Asker.Cost::cpuMicros, 50));
      System.out.printf(
          Locale.ROOT,
          "%d orders, planned: %.0f to %.0f us. The best order, as written: %.0f us. The worst planned order is %.2fx the best of all.%n",
          medians.getCount(),
          medians.getMin(),
          medians.getMax(),
          percentile(byHand, Asker.Cost::cpuMicros, 50),
          medians.getMax() / best);
      List<String> statusFirst = new ArrayList<>(Asker.CLAUSES);
      Collections.swap(statusFirst, 1, 2);
      System.out.printf(
          Locale.ROOT,
          "With the status before the adjuster, as written: %,.0f us%n",
          written.ask(Asker.query(statusFirst), cases.subList(0, 3)).cpuMicros());
    }
  }

  private Portfolio portfolio(Portfolio.Layout layout, int closedClaims) {
    try (Host host =
        new LocalNetwork().host("indexer", Role.INDEXER, new Address("indexer", 0), null)) {
      return new Portfolio(host, layout, open + closedClaims, open, adjusters, runs);
    }
  }

  private static String medians(List<Asker.Cost> costs) {
    return String.format(
        Locale.ROOT,
        "p50 %5.1f ms %3.0f fetches %,6.0f KiB",
        percentile(costs, Asker.Cost::waitMicros, 50) / 1000,
        percentile(costs, Asker.Cost::roundTrips, 50),
        percentile(costs, Asker.Cost::kibibytes, 50));
  }

  /** Repeats cases for a fifth of a second, and returns the cost of the last time. */
  private static Asker.Cost warmed(Asker asker, String query, List<Asker.Case> cases) {
    long endNs = System.nanoTime() + 200_000_000;
    do {
      asker.ask(query, cases);
    } while (System.nanoTime() < endNs);
    return asker.ask(query, cases);
  }

  private static double percentile(
      List<Asker.Cost> costs, ToDoubleFunction<Asker.Cost> figure, int percent) {
    return costs.stream()
        .mapToDouble(figure)
        .sorted()
        .toArray()[Math.ceilDiv(costs.size() * percent, 100) - 1];
  }

  private static void permute(List<String> first, List<String> rest, Consumer<List<String>> out) {
    if (rest.isEmpty()) {
      out.accept(first);
    }
    for (String next : rest) {
      permute(
          Stream.concat(first.stream(), Stream.of(next)).toList(),
          rest.stream().filter(other -> !other.equals(next)).toList(),
          out);
    }
  }
}

package dev.varve.bench.query;

import dev.varve.query.ast.Steering;
import dev.varve.runtime.Address;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.system.LocalNetwork;
import java.util.ArrayList;
import java.util.Collections;
import java.util.DoubleSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code bench datalog} commands, which time "an adjuster's open claims". */
@Command(name = "datalog", description = "Time an adjuster's open claims, in one process.")
public final class DatalogBench {
  private static final String QUERY = Asker.query(Asker.CLAUSES);
  private static final int ROUNDS = 61;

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

  @Option(names = "--turns", description = "Timed turns of each store, after as many untimed.")
  int turns = 150;

  @Command(description = "Time it as closed claims grow: now and in the past, warm and cold.")
  void growth() {
    System.out.println(
        """
        warm:  processor time, and its ratio to the first store's: the median of the turns (10th to 90th percentile)
        equal: the same, for adjusters picked to have as many rows in each store
        cold:  the median wait for an adjuster that the peer has not read
        fresh: that for a new peer's first query\
        """);
    for (Portfolio.Layout layout : layouts) {
      List<Portfolio> portfolios = closed.stream().map(count -> portfolio(layout, count)).toList();
      for (Join join : joins) {
        for (boolean past : new boolean[] {false, true}) {
          List<Growth.Store> stores = new ArrayList<>();
          for (Portfolio portfolio : portfolios) {
            int count = closed.get(stores.size());
            stores.add(
                new Growth.Store(
                    String.format(
                        Locale.ROOT,
                        "%-11s %-7s %-4s %,10d closed",
                        layout,
                        join,
                        past ? "past" : "now",
                        count),
                    portfolio,
                    past ? Portfolio.openedAt(Math.min(open, count)) : portfolio.lastT));
          }
          new Growth(stores, join, warm, turns).print();
        }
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
    List<String> queries = new ArrayList<>(costs.keySet());
    SplittableRandom random = new SplittableRandom(1);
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
        // Otherwise a slow spell of the machine that recurs would always hit the same orders.
        Collections.shuffle(queries, random);
        queries.forEach(
            query -> Objects.requireNonNull(costs.get(query)).add(planned.ask(query, cases)));
        byHand.add(warmed(written, QUERY, cases));
      }
      DoubleSummaryStatistics medians =
          costs.values().stream()
              .mapToDouble(rounds -> Asker.Cost.median(rounds, Asker.Cost::cpuMicros))
              .summaryStatistics();
      double best = Math.min(medians.getMin(), Asker.Cost.median(byHand, Asker.Cost::cpuMicros));
      System.out.printf(
          Locale.ROOT,
          "%d orders, planned: %.0f to %.0f us. The best order, as written: %.0f us. The worst planned order is %.2fx the best of all.%n",
          medians.getCount(),
          medians.getMin(),
          medians.getMax(),
          Asker.Cost.median(byHand, Asker.Cost::cpuMicros),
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

  /** Repeats cases for a fifth of a second, and returns the cost of the last time. */
  private static Asker.Cost warmed(Asker asker, String query, List<Asker.Case> cases) {
    long endNs = System.nanoTime() + 200_000_000;
    do {
      asker.ask(query, cases);
    } while (System.nanoTime() < endNs);
    return asker.ask(query, cases);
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

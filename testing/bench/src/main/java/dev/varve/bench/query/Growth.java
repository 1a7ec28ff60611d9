package dev.varve.bench.query;

import dev.varve.query.ast.Steering;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Times one query on stores that differ only in their closed claims. The stores take short turns,
 * and each turn is compared with the first store's beside it, so that they share the machine's
 * noise.
 */
final class Growth {
  private static final String QUERY = Asker.query(Asker.CLAUSES);
  private static final int COLD_QUERIES = 100;
  private static final int FEW = 3;
  private static final int FIRST_COLD_ADJUSTER = 100;

  /** A store, and the first t to ask it about. */
  record Store(String name, Portfolio portfolio, long firstT) {
    List<Asker.Case> cases(int firstAdjuster, int count) {
      return Asker.cases(portfolio, firstAdjuster, count, firstT);
    }
  }

  private final List<Store> stores;
  private final DatalogBench.Join join;
  private final int warmCases;
  private final int turns;

  Growth(List<Store> stores, DatalogBench.Join join, int warmAdjusters, int turns) {
    this.stores = stores;
    this.join = join;
    this.warmCases = join == DatalogBench.Join.WALK ? FEW : warmAdjusters;
    this.turns = turns;
  }

  void print() {
    List<Asker> askers = askers();
    printWarm("warm", askers, stores.stream().map(store -> store.cases(0, warmCases)).toList());
    printCold(askers);
    askers.forEach(Asker::close);

    askers = askers();
    printWarm(
        "equal",
        askers,
        ofEqualRows(
            stores.stream().map(store -> store.cases(0, store.portfolio.adjusters)).toList(),
            warmCases));
    askers.forEach(Asker::close);
  }

  /** Picks up to so many cases from each pool, so that those at one place have as many rows. */
  static List<List<Asker.Case>> ofEqualRows(List<List<Asker.Case>> pools, int most) {
    List<Map<Integer, Deque<Asker.Case>>> byRows = new ArrayList<>();
    List<List<Asker.Case>> picked = new ArrayList<>();
    for (List<Asker.Case> pool : pools) {
      byRows.add(
          pool.stream()
              .collect(
                  Collectors.groupingBy(
                      one -> one.expected().size(), Collectors.toCollection(ArrayDeque::new))));
      picked.add(new ArrayList<>());
    }
    for (Asker.Case one : pools.getLast()) {
      List<Deque<Asker.Case>> alike =
          byRows.stream()
              .map(pool -> pool.getOrDefault(one.expected().size(), new ArrayDeque<>()))
              .toList();
      if (picked.getFirst().size() < most && alike.stream().noneMatch(Deque::isEmpty)) {
        for (int i = 0; i < pools.size(); i++) {
          picked.get(i).add(alike.get(i).remove());
        }
      }
    }
    return picked;
  }

  private List<Asker> askers() {
    return stores.stream().map(store -> new Asker(store.portfolio, join)).toList();
  }

  private void printWarm(String kind, List<Asker> askers, List<List<Asker.Case>> cases) {
    if (cases.getFirst().isEmpty()) {
      return;
    }
    double[][] micros = new double[stores.size()][turns];
    for (int turn = -turns; turn < turns; turn++) {
      for (int next = 0; next < stores.size(); next++) {
        int i = Math.floorMod(turn + next, stores.size());
        askers.get(i).ask(QUERY, cases.get(i));
        micros[i][Math.max(0, turn)] = askers.get(i).ask(QUERY, cases.get(i)).cpuMicros();
      }
    }
    for (int i = 0; i < stores.size(); i++) {
      System.out.printf(
          Locale.ROOT,
          "%s %-5s %,7.0f us %3.0f rows, sieve %,6.0f KiB%s%n",
          stores.get(i).name,
          kind,
          percentile(micros[i], 50),
          cases.get(i).stream().mapToInt(one -> one.expected().size()).average().orElseThrow(),
          askers.get(i).sieveBytes() / 1024,
          i == 0 ? "" : ratio(micros[i], micros[0]));
    }
  }

  private void printCold(List<Asker> askers) {
    int count = join.uses(Steering.Method.SIEVE, true) ? COLD_QUERIES : FEW;
    List<List<Asker.Case>> cases =
        stores.stream().map(store -> store.cases(FIRST_COLD_ADJUSTER, count)).toList();
    Asker.Cost[][] cold = new Asker.Cost[stores.size()][count];
    Asker.Cost[][] fresh = new Asker.Cost[stores.size()][count];
    for (int turn = 0; turn < count; turn++) {
      for (int i = 0; i < stores.size(); i++) {
        List<Asker.Case> one = List.of(cases.get(i).get(turn));
        cold[i][turn] = askers.get(i).ask(QUERY, one);
        try (Asker newcomer = new Asker(stores.get(i).portfolio, join)) {
          fresh[i][turn] = newcomer.ask(QUERY, one);
        }
      }
    }
    printWaits("cold", cold);
    printWaits("fresh", fresh);
  }

  private void printWaits(String kind, Asker.Cost[][] costs) {
    double first = Asker.Cost.median(List.of(costs[0]), Asker.Cost::waitMicros);
    for (int i = 0; i < stores.size(); i++) {
      List<Asker.Cost> own = List.of(costs[i]);
      double wait = Asker.Cost.median(own, Asker.Cost::waitMicros);
      System.out.printf(
          Locale.ROOT,
          "%s %-5s %7.1f ms %3.0f fetches,    %,6.0f KiB%s%n",
          stores.get(i).name,
          kind,
          wait / 1000,
          Asker.Cost.median(own, Asker.Cost::roundTrips),
          Asker.Cost.median(own, Asker.Cost::kibibytes),
          i == 0 ? "" : String.format(Locale.ROOT, " | %.2fx", wait / first));
    }
  }

  private String ratio(double[] micros, double[] first) {
    double[] ratios = IntStream.range(0, turns).mapToDouble(i -> micros[i] / first[i]).toArray();
    return String.format(
        Locale.ROOT,
        " | %.2fx (%.2f to %.2f)",
        percentile(ratios, 50),
        percentile(ratios, 10),
        percentile(ratios, 90));
  }

  static double percentile(double[] figures, int percent) {
    return Arrays.stream(figures)
        .sorted()
        .toArray()[Math.ceilDiv(figures.length * percent, 100) - 1];
  }
}

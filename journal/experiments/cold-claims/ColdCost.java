package dev.varve.bench;

import dev.varve.api.Basis;
import dev.varve.oracle.load.Claim;
import dev.varve.oracle.Dice;
import dev.varve.oracle.load.Scale;
import dev.varve.oracle.load.StandardLoad;
import dev.varve.peer.Varve;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/**
 * Prints what each kind of read of a closed claim costs a relay and its keepers, which are real
 * processes. One thread makes the reads, and checks each. See run.sh.
 *
 * <p>Arguments: PROGRAMS CLUSTER FACTS CACHE DISK_CACHE ROUNDS READS [KIND...]
 */
public final class ColdCost {
  public static void main(String[] args) throws Exception {
    Path dir = Path.of(args[1]);
    long facts = Long.parseLong(args[2]);
    StandardLoad load =
        StandardLoad.of(new Scale(1, (int) (facts / 10_000), facts / Scale.MEAN_FACTS_PER_WRITE));
    Layout layout = new Layout();
    layout.relayCache = args[3];
    layout.relayDiskCache = args[4];
    int reads = Integer.parseInt(args[6]);
    List<String> kinds =
        args.length > 7
            ? List.of(args).subList(7, args.length)
            : List.of("claim", "by-date", "history", "TOTALS", "PARTY", "WORKLIST");
    Checker checker = new Checker(load, _ -> {});
    QueryChecker queries = new QueryChecker(load, checker, _ -> {});
    long ticks = load.past().ticksAt(load.past().lastT());
    Dice dice = new Dice(1);
    try (Fleet fleet = new Fleet(new LocalCluster(Path.of(args[0], "bin/varve"), dir), layout, false)) {
      fleet.start(fleet.nodes().stream().filter(n -> n.group() != Layout.Group.INDEXERS && n.group() != Layout.Group.PEERS).toList());
      Node relay = fleet.nodes(Layout.Group.RELAYS).getFirst();
      while (!fleet.isWarm(relay) || !fleet.isWarm(fleet.nodes(Layout.Group.TRANSACTORS).getFirst())) {
        Thread.sleep(500);
      }
      double idle = 0;
      for (int round = 1; round <= Integer.parseInt(args[5]); round++) {
        if (round > 1) {
          Map<String, Double> before = sample(fleet, relay);
          Thread.sleep(2000);
          Map<String, Double> after = sample(fleet, relay);
          idle =
              (after.get("varve_storage") - before.get("varve_storage"))
                  / (after.get("varve_clock") - before.get("varve_clock"));
        }
        for (String kind : kinds) {
          try (Target peer =
              new EmbeddedTarget(
                  Varve.connect(dir.resolve("cluster.json"), dir.resolve("credentials/peer.pem")))) {
            Map<String, Double> before = sample(fleet, relay);
            long[] waits = new long[reads];
            for (int i = 0; i < reads; i++) {
              Claim claim;
              do {
                int rank = load.schedule().at(dice.below(ticks)).claim().rank();
                claim = new Claim(rank, dice.index(load.schedule().opened(rank, ticks)));
              } while (load.schedule().version(claim, ticks) < load.schedule().closingVersion(claim));
              long t = load.past().tOf(load.readers().tickInLife(dice, claim, ticks));
              Basis basis =
                  switch (kind) {
                    case "by-date" -> Basis.NEWEST.asOf(load.past().instant(t));
                    case "WORKLIST" -> Basis.NEWEST.asOf(t);
                    default -> Basis.NEWEST;
                  };
              long startNs = System.nanoTime();
              if (kind.equals("claim") || kind.equals("by-date")) {
                var answer = peer.pull(claim, basis);
                waits[i] = System.nanoTime() - startNs;
                checker.checkClaim(claim, basis, answer);
              } else if (kind.equals("history")) {
                var answer = peer.history(claim, basis);
                waits[i] = System.nanoTime() - startNs;
                checker.checkHistory(claim, basis, answer);
              } else {
                Question question = Question.valueOf(kind);
                var answer = peer.query(question.edn, question.argument(load.people(), claim), basis);
                waits[i] = System.nanoTime() - startNs;
                queries.check(question, claim, basis, answer);
              }
              // Roughly the shares in which the standard load misses.
              if (i + 1 == reads / switch (kind) {
                case "history", "TOTALS" -> 8;
                case "WORKLIST" -> 32;
                case "PARTY", "by-date" -> 2;
                default -> 1;
              }) {
                waits = Arrays.copyOf(waits, i + 1);
                break;
              }
            }
            int count = waits.length;
            Map<String, Double> after = sample(fleet, relay);
            ToDoubleFunction<String> each =
                name ->
                    (after.getOrDefault("varve_" + name, 0.0) - before.getOrDefault("varve_" + name, 0.0))
                        / count;
            Arrays.sort(waits);
            System.out.printf(
                "%d %-8s calls %.2f waits1 %.2f waits2+ %.2f fetches %.2f messages %5.2f ranges %6.2f KB %5.1f"
                    + " relay %4.0f keepers %4.0f us, p50 %4d us; disk %.0f MB, columns %.1f MB%n",
                round,
                kind,
                peer.costs().get(Cost.RELAY_CALLS) / (double) count,
                each.applyAsDouble("relay_entities_rounds_1_total"),
                each.applyAsDouble("relay_entities_rounds_2_total")
                    + each.applyAsDouble("relay_entities_rounds_3_total"),
                each.applyAsDouble("run_fetches_total"),
                each.applyAsDouble("segment_client_requests_total"),
                each.applyAsDouble("segment_client_ranges_total"),
                each.applyAsDouble("segment_client_read_bytes_total") / 1e3,
                each.applyAsDouble("relay"),
                each.applyAsDouble("storage") - idle * each.applyAsDouble("clock"),
                waits[count / 2] / 1000,
                after.getOrDefault("varve_run_disk_bytes", 0.0) / 1e6,
                after.getOrDefault("varve_run_column_bytes", 0.0) / 1e6);
          }
        }
      }
    }
    System.exit(0);
  }

  private static Map<String, Double> sample(Fleet fleet, Node relay) {
    Map<String, Double> all = new HashMap<>(fleet.metrics(relay).join());
    fleet
        .processorTimes()
        .forEach((name, time) ->
            all.merge("varve_" + name.replaceAll("-\\d+", ""), time.toNanos() / 1e3, Double::sum));
    all.put("varve_clock", System.nanoTime() / 1e3);
    return all;
  }
}

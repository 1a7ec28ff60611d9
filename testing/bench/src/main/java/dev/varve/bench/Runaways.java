package dev.varve.bench;

import dev.varve.api.Basis;
import dev.varve.model.VarveException;
import java.util.Collections;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * Keeps some queries that can never finish running on a driver's peer, and says how each was
 * stopped.
 */
final class Runaways implements AutoCloseable {
  private static final String PAIRS =
      "[(count ?n) ?k] [(range ?k 99999) [?a ...]] [(range 99999) [?b ...]]";

  private enum Kind {
    SPIN("[:find ?a :in $ ?n :where " + PAIRS + " [(+ ?a ?b) ?c] [(neg? ?c)]]", ""),
    LARGE_ANSWER("[:find ?a ?b :in $ ?n :where " + PAIRS + "]", ""),
    SORT("[:find ?a ?b :in $ ?n :where " + PAIRS + " :order-by [?b :desc] :limit 50000]", ""),
    AGGREGATE("[:find (median ?c) :with ?a :in $ ?n :where " + PAIRS + " [(* ?a ?b) ?c]]", ""),
    HUGE_ARGUMENTS(
        "[:find ?a ?b :in $ [[?a ...] [?b ...]] :where [(= ?a -1)]]",
        Collections.nCopies(2, IntStream.range(0, 100_000).boxed().toList())),
    WIDE_FUNCTION(
        "[:find ?a :in $ ?n :where "
            + PAIRS
            + " [(str ?n ?n ?n ?n ?a ?b) ?s] [(clojure.string/upper-case ?s) ?u] [(= ?u ?n)]]",
        "x".repeat(90_000)),
    DOUBLING_TUPLES(
        "[:find ?x :in $ % :where (grow ?x)]",
        "[[(grow ?x) [(ground 1) ?x]] [(grow ?x) (grow ?y) [(tuple ?y ?y) ?x]] [(grow ?x) (grow ?y) [(tuple ?y 1) ?x]]]"),
    DEEP_RULE(
        "[:find ?n :in $ % :where (up ?n)]",
        "[[(up ?n) [(ground 0) ?n]] [(up ?n) (up ?m) [(inc ?m) ?n]]]"),
    PULLS(
        "[:find (pull ?c [*]) ?i :in $ ?n :where [?c :claim/status :status/open] [(range ?n) [?i ...]] :limit 100000]",
        200),
    SCANS(
        "[:find (count ?e) :in $ ?n :where [?e ?a ?v] [?e ?b ?w] [?f ?b ?w] [(= ?f ?n)]]",
        1L << 51);

    @SuppressWarnings("ImmutableEnumChecker") // A string, a number or an immutable list.
    final Object argument;

    final String edn;

    Kind(String edn, Object argument) {
      this.edn = edn;
      this.argument = argument;
    }
  }

  private final Map<String, LongSummaryStatistics> endings = new TreeMap<>();
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

  /** Starts them when the timed part of the run begins. */
  Runaways(Plan plan, Target target, int count) {
    RunClock clock = new RunClock(plan);
    AtomicInteger sent = new AtomicInteger();
    for (int i = 0; i < count; i++) {
      threads.execute(() -> {
        clock.sleepUntil(plan.warmupSeconds() * Plan.SECOND_NS);
        while (clock.nowNs() < plan.endNs()) {
          run(target, Kind.values()[sent.getAndIncrement() % Kind.values().length]);
        }
      });
    }
  }

  @Override
  public void close() {
    threads.close();
    endings.forEach((ending, millis) ->
        System.out.printf(
            Locale.ROOT,
            "Runaway %s: %d, within %,d ms%n",
            ending,
            millis.getCount(),
            millis.getMax()));
  }

  private void run(Target target, Kind kind) {
    long startNs = System.nanoTime();
    String ending = "answered";
    try {
      target.query(kind.edn, kind.argument, Basis.NEWEST);
    } catch (VarveException e) {
      ending = e.code().label();
    }
    synchronized (endings) {
      endings
          .computeIfAbsent(kind + " " + ending, _ -> new LongSummaryStatistics())
          .accept((System.nanoTime() - startNs) / 1_000_000);
    }
  }
}

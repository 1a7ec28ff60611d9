package dev.varve.bench.query;

import dev.varve.db.Db;
import dev.varve.query.Datalog;
import dev.varve.query.ast.Source;
import dev.varve.query.ast.Steering;
import dev.varve.runtime.Address;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.system.LocalNetwork;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** One peer of a {@link Portfolio}, which asks for open claims and checks every answer. */
final class Asker implements AutoCloseable {
  static final List<String> CLAUSES =
      List.of(
          "[?a :adjuster/key ?key]",
          "[?c :claim/adjuster ?a]",
          "[?c :claim/status :open]",
          "[?c :claim/number ?n]",
          "[?c :claim/reserve ?r]");

  private static final Datalog.Limits LIMITS =
      new Datalog.Limits(0, Long.MAX_VALUE, Duration.ofMinutes(1), 64 << 20);
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** An adjuster at a moment, with the numbers of the claims that must be found. */
  record Case(long adjuster, long t, List<Long> expected) {}

  /** What answering took: a wait, the asking thread's processor time, and reads of storage. */
  record Cost(double waitMicros, double cpuMicros, double roundTrips, double kibibytes) {
    static double median(List<Cost> costs, ToDoubleFunction<Cost> figure) {
      return Growth.percentile(costs.stream().mapToDouble(figure).toArray(), 50);
    }
  }

  final Host host = new LocalNetwork().host("peer", Role.PEER, new Address("peer", 0), null);
  private final Portfolio portfolio;
  private final Db db;
  private final Datalog datalog;

  Asker(Portfolio portfolio, Steering steering) {
    this.portfolio = portfolio;
    db = portfolio.open(host);
    datalog = new Datalog(host, db::allowance, 1, steering);
  }

  static String query(List<String> clauses) {
    return "[:find ?n ?r :in $ ?key :where " + String.join(" ", clauses) + "]";
  }

  /** Draws a case for each of some adjusters, at a uniform moment from a first t on. */
  static List<Case> cases(Portfolio portfolio, int firstAdjuster, int count, long firstT) {
    SplittableRandom random = new SplittableRandom(firstAdjuster);
    List<Case> cases = new ArrayList<>();
    for (int i = firstAdjuster; i < firstAdjuster + count; i++) {
      long t = random.nextLong(firstT, portfolio.lastT + 1);
      cases.add(
          new Case(i % portfolio.adjusters, t, portfolio.openClaims(i % portfolio.adjusters, t)));
    }
    return cases;
  }

  /** Returns the mean cost of some cases. */
  Cost ask(String query, List<Case> cases) {
    long trips = portfolio.segments.reads();
    long bytes = portfolio.segments.bytesRead();

    long cpuNs = THREADS.getCurrentThreadCpuTime();
    long startNs = System.nanoTime();
    for (Case one : cases) {
      List<@Nullable Object> rows =
          datalog
              .run(
                  query, List.of(new Source.Facts(db.asOf(one.t()), false), one.adjuster()), LIMITS)
              .toList();
      boolean right = rows.size() == one.expected().size();
      for (int i = 0; right && i < rows.size(); i++) {
        right = rows.get(i) instanceof List<?> row && one.expected().get(i).equals(row.getFirst());
      }
      if (!right) {
        throw new IllegalStateException(one + " was answered with " + rows);
      }
    }
    double n = cases.size();
    return new Cost(
        (System.nanoTime() - startNs) / n / 1000,
        (THREADS.getCurrentThreadCpuTime() - cpuNs) / n / 1000,
        (portfolio.segments.reads() - trips) / n,
        (portfolio.segments.bytesRead() - bytes) / n / 1024);
  }

  double sieveBytes() {
    return host.metrics().values().getOrDefault("db_sieve_bytes", 0.0);
  }

  @Override
  public void close() {
    host.close();
  }
}

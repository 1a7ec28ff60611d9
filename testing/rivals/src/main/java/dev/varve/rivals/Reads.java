package dev.varve.rivals;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;

/**
 * Times reads of fresh random claims and bases, in closed loops. Answers from the timed windows are
 * kept, and checked once the clock has stopped.
 */
final class Reads {
  private static final int THREADS = 8;
  private static final int COMPILING_MS = 6000;
  private static final int CHECKED_CLAIMS = 40;
  private static final int CHECKED_WORKLISTS = 2;

  /** Makes one read, and returns how to check it. */
  private interface Read {
    Runnable make(Store.Reader reader, SplittableRandom random) throws Exception;
  }

  private record Tally(long reads, List<Runnable> checks) {}

  /** The last two are the processor time of a read, in µs. */
  private record Rates(double aSecond, double client, double servers) {}

  private final Store store;
  private final Workload workload;
  private final Map<String, List<Store.Reader>> readers = new LinkedHashMap<>();
  private final ExecutorService threads = Executors.newFixedThreadPool(THREADS);
  private final SplittableRandom seeds = new SplittableRandom(2);

  Reads(Store store, Workload workload) throws Exception {
    this.store = store;
    this.workload = workload;
    for (String way : store.ways()) {
      List<Store.Reader> own = new ArrayList<>();
      for (int i = 0; i < THREADS; i++) {
        own.add(store.reader(way));
      }
      readers.put(way, own);
    }
  }

  /** Most claims are small, about 50 facts. The popular ones are large, about 700. */
  void timeClaimsAndWorklists() throws Exception {
    int claims = workload.claims.size();
    int end = workload.txs.size();
    System.out.println(
        "reads/s on one thread; on 8, reads a CPU-second (us a read in client + server)");
    for (String way : store.ways()) {
      Store.Reader first = Objects.requireNonNull(readers.get(way)).getFirst();
      for (Workload.Claim claim : workload.claims) {
        first.claim(claim.number(), Store.NOW);
      }
      window(way, claims(workload::popular, true), THREADS, COMPILING_MS, CHECKED_CLAIMS);
      time(way, "small now", claims(random -> random.nextInt(claims), false), CHECKED_CLAIMS);
      time(way, "small as-of", claims(random -> random.nextInt(claims), true), CHECKED_CLAIMS);
      time(way, "large now", claims(workload::popular, false), CHECKED_CLAIMS);
      time(way, "large as-of", claims(workload::popular, true), CHECKED_CLAIMS);
      time(
          way,
          "worklist",
          (reader, random) -> {
            long adjuster = random.nextLong(Workload.ADJUSTERS);
            int basis = random.nextInt(end);
            Collection<? extends List<?>> rows = reader.worklist(adjuster, basis);
            return () -> same(workload.worklist(adjuster, doneBy(basis)), rows);
          },
          CHECKED_WORKLISTS);
    }
  }

  /** Reads a claim as of any of its revisions. */
  void timeRevisions(List<Workload.Tx> history) throws Exception {
    Read read = claims(_ -> history.getFirst().claim(), true);
    for (String way : store.ways()) {
      window(way, read, 1, Comparison.WINDOW_MS, 2);
      Figure micros = new Figure();
      for (int i = 0; i < Comparison.WINDOWS; i++) {
        micros.add(1e6 / window(way, read, 1, Comparison.WINDOW_MS / 2, 2).aSecond());
      }
      System.out.printf("%s %d revisions: %s us%n", way, history.size() - 1, micros);
    }
  }

  /** A past basis is any transaction from the claim's first on, so that no answer is empty. */
  private Read claims(ToIntFunction<SplittableRandom> choice, boolean past) {
    String[] numbers = workload.claims.stream().map(Workload.Claim::number).toArray(String[]::new);
    int[] opened =
        workload.claims.stream().mapToInt(claim -> claim.history().getFirst().index()).toArray();
    int end = workload.txs.size();
    return (reader, random) -> {
      int claim = choice.applyAsInt(random);
      int drawn = past ? random.nextInt(opened[claim], end) : Store.NOW;
      int basis =
          past && store.position(drawn) < store.position(opened[claim]) ? opened[claim] : drawn;
      Object answer = reader.claim(numbers[claim], basis);
      return () -> same(workload.claim(claim, doneBy(basis)), reader.entities(answer));
    };
  }

  private void time(String way, String label, Read read, int checked) throws Exception {
    int warmUpMs = label.equals("worklist") ? COMPILING_MS : 2 * Comparison.WINDOW_MS;
    window(way, read, THREADS, warmUpMs, checked);
    Figure alone = new Figure();
    Figure aCore = new Figure();
    Figure client = new Figure();
    Figure servers = new Figure();
    for (int i = 0; i < Comparison.WINDOWS; i++) {
      alone.add(window(way, read, 1, Comparison.WINDOW_MS, checked).aSecond());
      Rates together = window(way, read, THREADS, Comparison.WINDOW_MS, checked / 2);
      aCore.add(1e6 / (together.client() + together.servers()));
      client.add(together.client());
      servers.add(together.servers());
    }
    System.out.printf(
        "%s %s: %s; %s (%.0f + %.0f)%n",
        way, label, alone, aCore, client.median(), servers.median());
  }

  private Rates window(String way, Read read, int threadCount, int ms, int checked)
      throws Exception {
    List<ProcessHandle> client = List.of(ProcessHandle.current());
    List<ProcessHandle> servers = store.servers(way);
    double serversStart = Commands.cpuSeconds(servers);
    double clientStart = Commands.cpuSeconds(client);
    long startNs = System.nanoTime();
    List<Future<Tally>> running = new ArrayList<>();
    for (Store.Reader reader : Objects.requireNonNull(readers.get(way)).subList(0, threadCount)) {
      SplittableRandom random = seeds.split();
      running.add(
          threads.submit(() -> loop(reader, read, random, startNs + ms * 1_000_000L, checked)));
    }
    List<Tally> tallies = new ArrayList<>();
    for (Future<Tally> tally : running) {
      tallies.add(tally.get());
    }
    double seconds = (System.nanoTime() - startNs) / 1e9;
    double clientCpu = Commands.cpuSeconds(client) - clientStart;
    double serversCpu = Commands.cpuSeconds(servers) - serversStart;
    tallies.parallelStream().forEach(tally -> tally.checks().forEach(Runnable::run));
    long reads = tallies.stream().mapToLong(Tally::reads).sum();
    return new Rates(reads / seconds, 1e6 * clientCpu / reads, 1e6 * serversCpu / reads);
  }

  /** Every answer is stored, so none can be optimized away, and the last few remain. */
  private static Tally loop(
      Store.Reader reader, Read read, SplittableRandom random, long endNs, int checked)
      throws Exception {
    Runnable[] checks = new Runnable[checked];
    long reads = 0;
    while (System.nanoTime() < endNs) {
      checks[(int) (reads++ % checked)] = read.make(reader, random);
    }
    return new Tally(reads, Arrays.stream(checks).filter(Objects::nonNull).toList());
  }

  private Predicate<Workload.Tx> doneBy(int basis) {
    return tx -> basis == Store.NOW || store.position(tx.index()) <= store.position(basis);
  }

  private static void same(
      Collection<? extends List<?>> wanted, Collection<? extends List<?>> got) {
    if (!canonical(wanted).equals(canonical(got))) {
      throw new AssertionError("wanted " + canonical(wanted) + "\nand got " + canonical(got));
    }
  }

  private static List<String> canonical(Collection<? extends List<?>> rows) {
    return rows.stream()
        .map(row -> row.stream().map(String::valueOf).sorted().toList().toString())
        .sorted()
        .toList();
  }
}

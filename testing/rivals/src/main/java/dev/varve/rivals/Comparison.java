package dev.varve.rivals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Loads the workload into one store, then times its reads and its writes. Each figure is the median
 * and range of three windows, after a warm-up.
 */
public final class Comparison {
  static final int WINDOWS = 3;
  static final int WINDOW_MS = Integer.getInteger("windowMs", 400);

  private static final int FIRST_TXS = 5000;

  private Comparison() {}

  public static void main(String[] arguments) throws IOException {
    String name = arguments[0];
    Path directory = Files.createTempDirectory("rivals-" + name);
    int status = 0;
    try (Store store = open(name, directory)) {
      // XTDB writes too slowly for more claims, and Datomic takes quadratic time to load revisions.
      run(
          name,
          store,
          Integer.getInteger("claims", name.equals("xtdb") ? 6000 : 20_000),
          Integer.getInteger(
              "revisions", name.equals("datomic") || name.equals("xtdb") ? 10_000 : 100_000));
    } catch (Exception | AssertionError e) {
      System.getLogger(name).log(System.Logger.Level.ERROR, "The comparison failed", e);
      status = 1;
    }
    Commands.run(List.of("rm", "-rf", directory.toString()));
    // Some stores leave threads behind.
    System.exit(status);
  }

  private static Store open(String name, Path directory) throws Exception {
    return switch (name) {
      case "varve" -> new VarveStore(directory);
      case "postgres" -> new PostgresStore(directory);
      case "datomic" -> new DatomicStore();
      case "xtdb" -> new XtdbStore(directory);
      default ->
          throw new IllegalArgumentException(name + " is not varve, postgres, datomic or xtdb");
    };
  }

  private static void run(String name, Store store, int claims, int revisions) throws Exception {
    String only = System.getProperty("only", "");
    Workload workload = new Workload(claims);
    Writes writes = new Writes(store, workload);
    List<Workload.Tx> load = workload.grow(6 * claims);
    long facts =
        load.stream().flatMap(tx -> tx.rows().stream()).mapToLong(Workload.Row::facts).sum();
    long emptyBytes = store.tidy();
    // PostgreSQL needs statistics of some real rows to plan its writes well.
    int first = Math.min(FIRST_TXS, load.size() / 2);
    writes.warmUp(load.subList(0, first));
    store.tidy();
    double rate = writes.pipelined(load.subList(first, load.size()));
    System.out.printf(
        "%s: %d claims, %d facts, loaded at %.0f tx/s, %.1f bytes a fact%n",
        name, claims, facts, rate, (store.tidy() - emptyBytes) / (double) facts);
    if (!only.equals("writes")) {
      Reads reads = new Reads(store, workload);
      reads.timeClaimsAndWorklists();
      for (int count : new int[] {10, revisions}) {
        List<Workload.Tx> history = workload.revised(count);
        writes.pipelined(history);
        store.tidy();
        reads.timeRevisions(history);
      }
    }
    if (!only.equals("reads")) {
      writes.time(rate);
    }
  }
}

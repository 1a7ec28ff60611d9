package dev.varve.cli;

import dev.varve.api.Connection;
import dev.varve.node.Embedded;
import dev.varve.seal.Seal;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** Seals and saves new people ten at a time, and searches after each hundred. */
public class SealCost {
  public static void main(String[] args) throws Exception {
    try (Postgres postgres = new Postgres();
        Connection varve = Embedded.open(Files.createTempDirectory("seal-cost"))) {
      postgres.set("default_transaction_isolation", "read committed");
      varve.transact(SealedStores.SCHEMA);
      Seal seal = new Seal(varve, postgres.pool(), new byte[64]);
      seal.erasures().init(Duration.ZERO);
      int people = Integer.parseInt(args[0]);
      boolean searches = args.length > 1;
      List<Long> seals = new ArrayList<>();
      List<Long> finds = new ArrayList<>();
      List<Object> batch = new ArrayList<>();
      for (int n = 1; n <= people; n++) {
        long began = System.nanoTime();
        batch.addAll(SealedStores.party(seal, UUID.randomUUID(), "Name " + n));
        seals.add(System.nanoTime() - began);
        if (n % 10 == 0) {
          varve.transact(List.copyOf(batch));
          batch.clear();
        }
        if (searches && n % 100 == 0) {
          began = System.nanoTime();
          if (seal.find(varve.db(), "party/name", "Name " + n).size() != 1) throw new AssertionError();
          finds.add(System.nanoTime() - began);
        }
      }
      print("seal", seals);
      if (searches) print("find", finds);
      System.out.println("processor " + ProcessHandle.current().info().totalCpuDuration().orElseThrow());
    }
    System.exit(0);
  }

  static void print(String name, List<Long> ns) {
    long[] sorted = ns.stream().mapToLong(Long::longValue).sorted().toArray();
    double mean = ns.stream().mapToLong(Long::longValue).average().orElseThrow();
    System.out.printf("%s ms: median %.2f, mean %.2f, most %.0f%n", name, sorted[sorted.length / 2] / 1e6, mean / 1e6, sorted[sorted.length - 1] / 1e6);
  }
}

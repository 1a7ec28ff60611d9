package dev.varve.relay;

import dev.varve.db.TieredDb;
import dev.varve.index.root.StoredReader;
import dev.varve.index.run.Runs;
import dev.varve.index.run.format.PackedDatoms;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.ClusterFile;
import dev.varve.runtime.Credentials;
import dev.varve.runtime.Host;
import dev.varve.runtime.system.SystemHost;
import dev.varve.storage.tail.TailClient;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import org.roaringbitmap.RoaringBitmap;

/** Loads every family of a running cluster several times, as a relay does. Takes DIR and TIMES. */
final class LoadCost {
  static void main(String[] args) {
    Cluster cluster = ClusterFile.read(Path.of(args[0], "cluster.json"));
    Credentials own = Credentials.load(Path.of(args[0], "credentials", "peer.pem"));
    RelayConfig config = RelayConfig.forHeap(1L << 30);
    try (Host host = SystemHost.start("peer", cluster, null, null, own)) {
      StoredReader stored =
          StoredReader.of(host, cluster, new TailClient(host, cluster), config.runs());
      Runs runs = stored.newest().join().runs();
      FamilyStore store = new FamilyStore(new Pages(1L << 30, null), 1 << 28, 1 << 20);
      TieredDb tiered = new TieredDb(host, runs, stored::newestRuns, config.db());
      RelayDb db = new RelayDb(tiered, store, null, host.metrics());
      for (int round = 0; round < Integer.parseInt(args[1]); round++) {
        store.clear();
        load(runs, db);
      }
    }
  }

  private static void load(Runs runs, RelayDb db) {
    long threadNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    long processNs = processNs();
    long[] bytes = {0};
    RoaringBitmap left = db.lacking(runs.familiesAfter(0));
    while (!left.isEmpty()) {
      RoaringBitmap some = left.limit(512);
      left.andNot(some);
      runs.families(
          some,
          runs.indexedT(),
          1 << 16,
          (_, datoms) -> {
            if (datoms != null) {
              FamilyRecord whole = FamilyRecord.of(PackedDatoms.of(datoms), runs.schema());
              bytes[0] += whole.header().unpackedBytes();
              db.offer(whole, runs.indexedT(), RelayDb.Reason.RECENT);
            }
          });
    }
    System.out.printf(
        "%d families, %d MB unpacked and %d packed. Seconds a GB: thread %.1f, process %.1f%n",
        db.families.size(),
        bytes[0] / 1_000_000,
        db.families.usedBytes() / 1_000_000,
        (double) (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - threadNs)
            / bytes[0],
        (double) (processNs() - processNs) / bytes[0]);
  }

  private static long processNs() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }
}

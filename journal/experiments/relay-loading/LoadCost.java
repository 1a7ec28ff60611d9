import dev.varve.db.TieredDb;
import dev.varve.relay.*;
import dev.varve.relay.store.*;
import dev.varve.index.root.StoredReader;
import dev.varve.index.run.Runs;
import dev.varve.index.run.format.PackedDatoms;
import dev.varve.runtime.*;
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
      var root = stored.newest().join();
      Runs runs = root.runs();
      FamilyStore store = new FamilyStore(new Pages(1L << 30), 1 << 28, 1 << 20);
      TieredDb tiered = new TieredDb(host, runs, stored::newestRuns, config.db());
      RelayDb db = new RelayDb(tiered, store, host);
      for (int round = 0; round < Integer.parseInt(args[1]); round++) {
        store.clear();
        load(runs, db);
      }
    }
  }

  private static void load(Runs runs, RelayDb db) {
    long threadNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    long processNs = processNs();
    long startNs = System.nanoTime();
    long[] sums = {0, 0};
    RoaringBitmap left = db.lacking(runs.familiesAfter(0), RelayDb.Reason.RECENT);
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
              sums[0] += whole.header().unpackedBytes();
              sums[1] += datoms.size();
              db.offer(whole, runs.indexedT(), RelayDb.Reason.RECENT);
            }
          });
    }
    System.out.printf(
        "%d families, %d datoms, %d MB unpacked and %d packed, in %.1f s. ns a datom: thread %.0f, process %.0f%n",
        db.families.size(), sums[1],
        sums[0] / 1_000_000,
        db.families.usedBytes() / 1_000_000, (System.nanoTime() - startNs) / 1e9,
        (double) (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - threadNs) / sums[1],
        (double) (processNs() - processNs) / sums[1]);
  }

  private static long processNs() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }
}

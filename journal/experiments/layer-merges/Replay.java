package dev.varve.relay.store;

import dev.varve.api.*;
import dev.varve.db.*;
import dev.varve.db.history.*;
import dev.varve.index.run.format.PackedDatoms;
import dev.varve.model.*;
import dev.varve.peer.*;
import java.util.*;
import java.util.stream.*;

/** Replays the lives of closed claims into a store, and reads each after every write. Takes a running cluster's folder. */
public class Replay {
  public static void main(String[] arguments) {
    List<PackedDatoms> writes = new ArrayList<>();
    Schema schema;
    try (Connection connection = Varve.connect(java.nio.file.Path.of(arguments[0]))) {
      Snapshot db = (Snapshot) WholeDb.of((Peer) connection, Basis.NEWEST);
      schema = db.schema();
      List<?> claims = new ArrayList<>((List<?>) connection.db().query("[:find [?c ...] :where [?c :claim/status :status/closed]]"));
      Collections.shuffle(claims, new Random(1));
      for (Object e : claims.subList(0, 2000)) {
        db.historyOf((Long) e).changes(Scan.all(Index.EAVT), -1, Long.MAX_VALUE).stream()
            .collect(Collectors.groupingBy(Datom::t)).values().forEach(some -> writes.add(PackedDatoms.byEntity(some)));
      }
    }
    writes.sort(Comparator.comparingLong(some -> some.stamp(0)));
    var clock = java.lang.management.ManagementFactory.getThreadMXBean();
    for (int turn = 0; turn < 20; turn++) {
      FamilyRecord.MODE = turn % 4;
      long[] ns = new long[2];
      long bytes = 0, layers = 0;
      for (int reads = 0; reads < 2; reads++) {
        FamilyStore store = new FamilyStore(new Pages(1 << 28), 1 << 28, 1 << 20);
        long startNs = clock.getCurrentThreadCpuTime();
        for (PackedDatoms write : writes) {
          FamilyHeader header = store.append(write, 0, write.size(), schema, true);
          if (reads == 1) {
            bytes += header.bytes();
            layers += store.read(header.family()).layers().size();
          }
        }
        ns[reads] = clock.getCurrentThreadCpuTime() - startNs;
      }
      double n = writes.size();
      System.out.printf("mode %d: write %.1f us, unpack %.1f us, %.0f bytes, %.2f layers%n", turn % 4, ns[0] / n / 1e3, (ns[1] - ns[0]) / n / 1e3, bytes / n, layers / n);
    }
  }
}

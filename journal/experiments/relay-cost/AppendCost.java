package dev.varve.relay;

import dev.varve.index.run.format.PackedDatoms;
import dev.varve.model.*;
import java.lang.management.ManagementFactory;
import java.util.*;
import java.util.stream.*;

/** Appends to 15,000 open families of 60 writes each, and prints the processor time for one write. */
public class AppendCost {
  public static void main(String[] arguments) {
    FamilyStore store = new FamilyStore(new Pages(Long.parseLong(arguments[0]) << 20, null), 1 << 28, 1 << 20);
    Random random = new Random(1);
    String[] texts = Stream.generate(() -> new java.math.BigInteger(500 + random.nextInt(2000), random).toString(32)).limit(999).toArray(String[]::new);
    long[] open = LongStream.rangeClosed(1, 15_000).toArray();
    long next = open.length + 1L;
    long before = 0;
    for (long t = 1; t <= 1_200_000; t++) {
      if (t == 700_000) {
        before = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      }
      int place = random.nextInt(open.length);
      open[place] = random.nextInt(60) == 0 ? next++ : open[place];
      Datom datom = new Datom(Ids.of(open[place], (int) (t % 5)), BuiltIns.TX_REASON, texts[random.nextInt(999)], t, true);
      store.append(PackedDatoms.of(List.of(datom)), 0, 1, Schema.BUILT_IN, true);
    }
    double us = (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - before) / 500e6;
    double runs = LongStream.of(open).mapToObj(family -> store.read(family, FamilyStore.Held::runCount)).filter(Objects::nonNull).mapToInt(n -> n).average().orElseThrow();
    System.out.printf("%.2f us, %.2f runs a family, %d families%n", us, runs, store.size());
  }
}

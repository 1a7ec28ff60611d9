package dev.varve.tx.cache;

import dev.varve.model.Ids;
import java.lang.reflect.Constructor;
import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.function.LongPredicate;

/** Times a put into full hints of a 16 GiB writer, with 4 million families kept. Run it on either version's jar, with ZGC. */
public class Puts {
  public static void main(String[] args) throws Exception {
    long limit = 6L << 30;
    Families families = new Families(limit * 5 / 8);
    for (int id = 1; id < 4_000_000; id++) families.put(new Family(id, new BitSet()));
    Constructor<?> make = HolderHints.class.getDeclaredConstructors()[0];
    java.util.concurrent.Executor here = Runnable::run;
    HolderHints hints;
    if (make.getParameterCount() == 2) hints = (HolderHints) make.newInstance(limit * 3 / 16, here);
    else {
      var has = java.lang.invoke.MethodHandles.lookup().unreflect(Families.class.getDeclaredMethod("probablyHas", long.class)).bindTo(families);
      hints = (HolderHints) make.newInstance(limit * 3 / 16, here, java.lang.invoke.MethodHandleProxies.asInterfaceInstance(LongPredicate.class, has));
    }
    SplittableRandom random = new SplittableRandom(1);
    var hashes = new com.carrotsearch.hppc.LongArrayList();
    for (int round = 0; round < 6; round++) {
      long startNs = System.nanoTime();
      for (int i = 0; i < 100_000; i++) {
        hashes.elementsCount = 0;
        for (int j = 0; j < 400; j++) hashes.add(random.nextLong());
        Table.use(hints.touchNewest(hashes));
        for (int j = 0; j < 400; j++) hints.put(hashes.get(j), Ids.of(1 + random.nextInt(8_000_000), random.nextInt(50)));
      }
      System.out.print((System.nanoTime() - startNs) / 40_000_000 + " ");
    }
    System.out.println("ns a put, for each 40 million");
  }
}

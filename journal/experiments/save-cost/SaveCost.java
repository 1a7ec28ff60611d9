package dev.varve.tx.cache;

import dev.varve.linux.DirectoryDisk;
import dev.varve.model.ByteWriter;
import dev.varve.runtime.Contents;
import dev.varve.transactor.Folder;
import dev.varve.tx.Empty;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** Saves 500,000 made-up families again and again. It starts from the folder's file, if any. */
public class SaveCost {
  static final int FAMILIES = 500_000;
  static final AtomicLong late = new AtomicLong();
  static final AtomicLong locked = new AtomicLong();
  static volatile byte[] garbage;

  public static void main(String[] args) throws Exception {
    Folder folder = new Folder(DirectoryDisk.forWriting(Path.of(args[0])));
    CurrentValueCache present = Empty.withFamilies(FAMILIES);
    Families families = present.cut().families();
    Random random = new Random();
    if (Files.exists(Path.of(args[0], "present"))) {
      try (var backlog = present.backlog()) {
        Replay replay = CurrentValueFile.read(present, Folder.DATABASE, 0, folder.source());
        replay.apply(present.lastFrame());
        backlog.install(replay);
      }
      families = present.cut().families();
    } else {
      fill(families);
    }
    Families all = families;
    Thread.ofPlatform().daemon().start(() -> tick(all));
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    for (int round = 0; round < Integer.parseInt(args[1]); round++) {
      for (int i = 0; i < 75_000; i++) {
        all.get(1 + random.nextInt(FAMILIES)).change();
      }
      late.set(0);
      Thread.sleep(2500);
      long idle = late.getAndSet(0);
      locked.set(0);
      long start = System.nanoTime();
      long cpu = threads.getCurrentThreadCpuTime();
      long allocated = threads.getCurrentThreadAllocatedBytes();
      long heap = Runtime.getRuntime().totalMemory();
      long bytes = folder.save(present);
      System.out.printf(
          "wrote %d MB in %d ms, %d of processor; allocated %d MB, heap %d +%d MB;"
              + " timer late %d ms (idle %d), lock %d ms%n",
          bytes >> 20,
          (System.nanoTime() - start) / 1_000_000,
          (threads.getCurrentThreadCpuTime() - cpu) / 1_000_000,
          (threads.getCurrentThreadAllocatedBytes() - allocated) >> 20,
          heap >> 20,
          (Runtime.getRuntime().totalMemory() - heap) >> 20,
          late.get() / 1_000_000,
          idle / 1_000_000,
          locked.get() / 1_000_000);
    }
    System.exit(0);
  }

  static void fill(Families families) {
    byte[] record = new ByteWriter().writeByte(0).writeBytes(new byte[1600]).toArray();
    Chunk chunk = new Chunk(0);
    chunk.contents = Contents.of(record);
    int checksum = Chunk.checksumOf(record, 0, record.length);
    var place = new Chunk.Place(chunk, 0, record.length, checksum, new long[0]);
    BitSet kept = BitSet.valueOf(new long[] {0, -1, -1});
    for (int id = 1; id <= FAMILIES; id++) {
      Family family = new Family(new Family.Saved(id, kept, kept, 1, 1, 2, place));
      family.change();
      families.put(family);
    }
  }

  /** Stands for the serial stage: it takes families' locks, and makes 60 MB of garbage a second. */
  static void tick(Families families) {
    Random random = new Random();
    while (true) {
      long start = System.nanoTime();
      families.get(1 + random.nextInt(FAMILIES)).nextMember();
      locked.accumulateAndGet(System.nanoTime() - start, Math::max);
      garbage = new byte[20_000];
      LockSupport.parkNanos(280_000);
      late.accumulateAndGet(System.nanoTime() - start, Math::max);
    }
  }
}

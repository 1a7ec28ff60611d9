package dev.varve.relay;
import dev.varve.linux.*; import dev.varve.runtime.*; import dev.varve.runtime.disk.*; import dev.varve.model.codec.*; import dev.varve.feed.*;
import java.nio.file.*; import java.util.*; import java.io.*;
public class Phases {
  public static void main(String[] a) throws Exception {
    Path dir = Path.of(a[0]); Files.createDirectories(dir);
    if (a.length > 1) {
      Random r = new Random(1); byte[] noise = new byte[4000]; r.nextBytes(noise);
      try (var out = new DataOutputStream(new FileOutputStream(dir.resolve("families").toFile()))) {
        out.writeInt(0x56524C59); out.writeInt(1);
        for (long f = Long.parseLong(a[1]); f > 0; ) {
          ByteWriter w = new ByteWriter(1<<21);
          for (; f > 0 && w.size() < 1 << 20; f--) {
            int n = 100 + r.nextInt(1900);
            var p = new FamilyHeader.Part(n, 50, 2*n, 1, 2, 0, 0);
            new FamilyHeader(f, List.of(p, p), List.of(new FamilyHeader.Name(1, 1), new FamilyHeader.Name(2, 1)), List.of(r.nextLong())).write(w.writeVarLong(2));
            w.writeRaw(noise, 0, 2*n);
          }
          ByteWriter c = new ByteWriter();
          Codec.of(CacheChunk.class).write(c, new CacheChunk(new UUID(0,1), 2, 1, 2, 0, f == 0 ? 0 : f + 1, w.toArray()));
          out.writeInt(c.size()); out.writeInt(Cell.checksum(c.buffer(), 0, c.size())); out.write(c.buffer(), 0, c.size());
        }
      }
      return;
    }
    long bytes = 4L << 30;
    try (var disk = DirectoryDisk.forReading(dir); var m = MappedFile.Factory.in(new SystemSharedMemory()).create(CacheFile.FORMAT, UUID.randomUUID(), "stall", bytes, null)) {
      FamilyStore store = new FamilyStore(new Pages(bytes, new SharedCache(m, () -> 0, new Metrics())), 1L << 30, 1 << 20);
      Host host = new dev.varve.runtime.system.SystemHost("r", null, java.time.InstantSource.system(), h -> null); long s = System.nanoTime(); {
      var src = SavedCache.read(disk.open("families")); long read = 0, put = 0;
      if (!Boolean.getBoolean("serial")) { var p = new ChunkPrefetcher(host, src, store); while (true) { long t0 = System.nanoTime(); var c = p.next(); if (c == null) break; long t1 = System.nanoTime(); c.puts().forEach(Runnable::run); read += t1 - t0; put += System.nanoTime() - t1; } } else
      for (long b = CacheChunk.TOP; b > 0; ) { long t0 = System.nanoTime(); var c = src.below(b); long t1 = System.nanoTime(); c.forEach(store::put); b = c.below(); read += t1 - t0; put += System.nanoTime() - t1; }
      System.out.printf("%d families %d MiB read %d ms put %d ms%n", store.size(), store.usedBytes() >> 20, read / 1000000, put / 1000000); }
    }
 System.exit(0);
  }
}

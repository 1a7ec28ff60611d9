package dev.varve.bench;

import dev.varve.bench.floor.Servers;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * Crowd CLUSTER LATE_SECONDS: 507 peers of the yardstick in one process, which make 3,000 writes a
 * second and send a failed one again, as drivers do. They come up late, and owe what was due.
 */
public final class Crowd {
  public static void main(String[] arguments) throws InterruptedException {
    Path cluster = Path.of(arguments[0]);
    List<Servers> peers =
        Stream.generate(() ->
                FloorCommand.servers(
                    cluster.resolve("cluster.json"), cluster.resolve("credentials/peer.pem")))
            .limit(507)
            .toList();
    LongAdder saved = new LongAdder();
    LongAdder failed = new LongAdder();
    long startNs = System.nanoTime() - Long.parseLong(arguments[1]) * 1_000_000_000;
    Thread.ofPlatform()
        .daemon()
        .start(() -> {
          for (long write = 0; ; write++) {
            LockSupport.parkNanos(startNs + write * 1_000_000 / 3 - System.nanoTime());
            Servers peer = peers.get((int) (write % peers.size()));
            Thread.startVirtualThread(() -> {
              for (long restNs = 50_000_000; ; restNs = Math.min(2 * restNs, 1_000_000_000)) {
                try {
                  peer.commits().commit();
                  saved.increment();
                  return;
                } catch (RuntimeException e) {
                  failed.increment();
                  LockSupport.parkNanos(restNs);
                }
              }
            });
          }
        });
    for (int second = 5; second <= 60; second += 5) {
      Thread.sleep(5000);
      System.out.printf(
          "%d s: %d saved and %d failed a second%n",
          second, saved.sumThenReset() / 5, failed.sumThenReset() / 5);
    }
    System.exit(0);
  }
}

package dev.varve.bench.replay;

import com.sun.management.OperatingSystemMXBean;
import dev.varve.node.CertificateAuthority;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Credentials;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.Rpc;
import dev.varve.runtime.SystemHost;
import java.lang.management.ManagementFactory;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * What a call to a cache in another process costs before any look-up: 36 hosts ask a 37th for 3 KB
 * over TLS on loopback, 200 times a second each. They share a JVM, whose processor time is counted.
 *
 * <pre>
 * Hop EMPTY_DIR
 * </pre>
 */
public final class Hop {
  static final Rpc<byte[], byte[]> READ = Rpc.open("read", byte[].class, byte[].class);

  public static void main(String[] args) throws Exception {
    Path dir = Path.of(args[0]);
    CertificateAuthority authority = CertificateAuthority.create();
    authority.issue("cache", Role.STORAGE, dir.resolve("cache.pem"));
    authority.issue("peer", Role.PEER, dir.resolve("peer.pem"));
    Address address;
    try (ServerSocket free = new ServerSocket(0)) {
      address = new Address("127.0.0.1", free.getLocalPort());
    }
    Cluster cluster = new Cluster(UUID.randomUUID(),
        List.of(new Cluster.Node("cache", Role.STORAGE, address, new Address("127.0.0.1", 1), true, true)));
    SystemHost.start("cache", cluster, address, null, Credentials.load(dir.resolve("cache.pem")))
        .network().serve(READ, (_, _) -> CompletableFuture.completedFuture(new byte[3000]));
    Histogram waitsUs = new ConcurrentHistogram(3);
    for (int i = 0; i < 36; i++) {
      Host peer = SystemHost.start("peer", cluster, null, null, Credentials.load(dir.resolve("peer.pem")));
      Thread.startVirtualThread(() -> {
        while (true) {
          LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(10_000_000));
          long startNs = System.nanoTime();
          peer.await(peer.network().call(address, READ, new byte[120], Duration.ofSeconds(20)));
          waitsUs.recordValue((System.nanoTime() - startNs) / 1000);
        }
      });
    }
    OperatingSystemMXBean system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    Thread.sleep(30_000);
    for (int window = 0; window < 3; window++) {
      waitsUs.reset();
      long startNs = system.getProcessCpuTime();
      Thread.sleep(5000);
      System.out.printf("%d calls/s, %.0f us of CPU a call, p50 %d us, p99 %d us%n", waitsUs.getTotalCount() / 5,
          (system.getProcessCpuTime() - startNs) / 1e3 / waitsUs.getTotalCount(),
          waitsUs.getValueAtPercentile(50), waitsUs.getValueAtPercentile(99));
    }
    System.exit(0);
  }
}

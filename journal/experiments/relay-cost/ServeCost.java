import dev.varve.node.CertificateAuthority;
import dev.varve.runtime.*;
import dev.varve.runtime.system.SystemHost;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.CompletableFuture;

/** Makes about 1,500 calls a second for 4 KB each, and prints the serving side's processor time for one. */
public class ServeCost {
  static final Rpc<Integer, byte[]> BYTES = Rpc.open("bytes", Integer.class, byte[].class);

  public static void main(String[] arguments) throws Exception {
    var authority = CertificateAuthority.create();
    var cluster = new Cluster(UUID.randomUUID(), List.of());
    var revoked = Revocations.beside(Files.createTempDirectory("calls").resolve("cluster.json"));
    var address = new Address("127.0.0.1", Integer.parseInt(arguments[0]), "relay");
    try (Host relay = SystemHost.start("relay", cluster, address, null, authority.issue("relay", Role.RELAY, List.of()), revoked);
        Host peer = SystemHost.start("peer", cluster, null, null, authority.issue("peer", Role.PEER, List.of()), revoked)) {
      relay.network().serve(BYTES, (_, size) -> CompletableFuture.completedFuture(new byte[size]));
      long before = 0;
      for (int call = -60_000; call < 6000; call++) {
        if (call == 0) {
          before = ns("relay-");
        }
        peer.exchange(address, BYTES, 1000 + Math.floorMod(call * 7919, 6000), Duration.ofSeconds(30), () -> true);
        if (call > -2000) {
          java.util.concurrent.locks.LockSupport.parkNanos(500_000);
        }
      }
      System.out.printf("%.1f us%n", (ns("relay-") - before) / 6e6);
    }
  }

  static long ns(String prefix) {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith(prefix))
        .mapToLong(thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()))
        .sum();
  }
}

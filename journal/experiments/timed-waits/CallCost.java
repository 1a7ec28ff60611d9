import dev.varve.node.CertificateAuthority;
import dev.varve.runtime.*;
import dev.varve.runtime.system.SystemHost;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.CompletableFuture;

/** Makes 120 calls a second for 4 KB each, and prints the calling side's processor time for one. */
public class CallCost {
  static final Rpc<Integer, byte[]> BYTES = Rpc.open("bytes", Integer.class, byte[].class);

  public static void main(String[] arguments) throws Exception {
    var authority = CertificateAuthority.create();
    var cluster = new Cluster(UUID.randomUUID(), List.of());
    var revoked = Revocations.beside(Files.createTempDirectory("calls").resolve("cluster.json"));
    var address = new Address("127.0.0.1", Integer.parseInt(arguments[0]), "relay");
    try (Host relay = SystemHost.start("relay", cluster, address, null, authority.issue("relay", Role.RELAY, List.of()), revoked);
        Host peer = SystemHost.start("peer", cluster, null, null, authority.issue("peer", Role.PEER, List.of()), revoked)) {
      relay.network().serve(BYTES, (_, size) -> CompletableFuture.completedFuture(new byte[size]));
      long caller = 0;
      long others = 0;
      for (int call = -3000; call < 3000; call++) {
        if (call == 0) {
          caller = ns("main");
          others = ns("peer-");
        }
        peer.exchange(address, BYTES, 4000, Duration.ofSeconds(30), () -> true);
        Thread.sleep(8);
      }
      System.out.printf("caller %d us, others %d us%n", (ns("main") - caller) / 3_000_000, (ns("peer-") - others) / 3_000_000);
    }
  }

  static long ns(String prefix) {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith(prefix))
        .mapToLong(thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()))
        .sum();
  }
}

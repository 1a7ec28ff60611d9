import dev.varve.node.CertificateAuthority;
import dev.varve.runtime.*;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.CompletableFuture;

/** The CPU that a fresh JVM's network threads spend on their first calls, both ends together. */
public class ColdTls {
  static long networkCpuNs() {
    var threads = ManagementFactory.getThreadMXBean();
    long sum = 0;
    for (var info : threads.getThreadInfo(threads.getAllThreadIds()))
      if (info != null && info.getThreadName().endsWith("-network")) sum += threads.getThreadCpuTime(info.getThreadId());
    return sum;
  }

  public static void main(String[] args) {
    var authority = CertificateAuthority.create();
    var cluster = new Cluster(UUID.randomUUID(), List.of());
    var address = new Address("127.0.0.1", Integer.parseInt(args[0]));
    var rpc = Rpc.open("get", Integer.class, byte[].class);
    Host server = SystemHost.start("s", cluster, address, null, authority.issue("s", Role.STORAGE, List.of()));
    server.network().serve(rpc, (who, size) -> CompletableFuture.completedFuture(new byte[size]));
    Host peer = SystemHost.start("p", cluster, null, null, authority.issue("p", Role.PEER, List.of()));
    int[][] phases = {{1, 1}, {200, 42_000}, {800, 42_000}, {8000, 42_000}, {30_000, 500}, {30_000, 500}, {4000, 42_000}};
    for (int[] phase : phases) {
      long before = networkCpuNs();
      for (int i = 0; i < phase[0]; i++) peer.await(peer.network().call(address, rpc, phase[1], Duration.ofSeconds(60)));
      System.out.printf("%d x %d B: %d us | ", phase[0], phase[1], (networkCpuNs() - before) / 1000 / phase[0]);
    }
    System.out.println("process " + ProcessHandle.current().info().totalCpuDuration().get().toMillis() + " ms");
    System.exit(0);
  }
}

import dev.varve.api.*;
import dev.varve.model.Index;
import dev.varve.peer.Varve;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.net.http.*;
import java.nio.file.*;
import java.util.*;

/**
 * Reads claims at random through one relay, half of them as of a moment since their birth, and
 * prints what a read costs. It takes the cluster's folder, and the relay's process id and URL.
 */
public class Claims {
  public static void main(String[] args) throws Exception {
    Path dir = Path.of(args[0]);
    Connection peer = Varve.connect(dir);
    Path list = dir.resolveSibling("claims.txt");
    if (!Files.exists(list)) {
      List<String> lines = new ArrayList<>();
      peer.db().datoms(Index.AVET, ":claim/number").forEach(f -> lines.add(f.t() + " " + f.v()));
      Files.write(list, lines);
      System.exit(0);
    }
    List<String[]> claims = Files.lines(list).map(line -> line.split(" ")).toList();
    ProcessHandle relay = ProcessHandle.of(Long.parseLong(args[1])).orElseThrow();
    Random random = new Random(1);
    long newest = peer.db().t();
    for (int reads : System.getenv("FIRST") != null ? new int[] {5_000} : new int[] {5_000, 25_000, 15_000}) {
      long relayNs = relay.info().totalCpuDuration().orElseThrow().toNanos();
      long servingNs = servingNs(args[1]);
      double bytes = sent(dir, args[2]);
      long peerNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      for (int i = 0; i < reads; i++) {
        String[] claim = claims.get(random.nextInt(claims.size()));
        long t = i % 2 == 0 ? newest : random.nextLong(Long.parseLong(claim[0]), newest + 1);
        if (!peer.db().asOf(t).pull("[*]", List.of(":claim/number", claim[1])).containsValue(claim[1])) {
          throw new AssertionError(claim[1]);
        }
      }
      peerNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - peerNs;
      relayNs = relay.info().totalCpuDuration().orElseThrow().toNanos() - relayNs;
      System.out.printf("%d reads: relay %d us (network threads %d), peer %d us, %.0f bytes; ", reads,
          relayNs / reads / 1000, (servingNs(args[1]) - servingNs) / reads / 1000,
          peerNs / reads / 1000, (sent(dir, args[2]) - bytes) / reads);
    }
    System.out.println();
    System.exit(0);
  }

  static long servingNs(String pid) throws Exception {
    long ns = 0;
    for (Path task : Files.list(Path.of("/proc", pid, "task")).toList()) {
      try {
        if (Files.readString(task.resolve("comm")).contains("network")) {
          ns += Long.parseLong(Files.readString(task.resolve("schedstat")).split(" ")[0]);
        }
      } catch (java.io.IOException _) {
        // The thread has ended.
      }
    }
    return ns;
  }

  static double sent(Path dir, String url) throws Exception {
    HttpRequest request = HttpRequest.newBuilder(URI.create(url + "/metrics"))
        .header("Authorization", "Bearer " + Files.readString(dir.resolve("token")).strip()).build();
    return HttpClient.newHttpClient().send(request, HttpResponse.BodyHandlers.ofLines()).body()
        .filter(line -> line.startsWith("varve_network_sent_bytes_total"))
        .mapToDouble(line -> Double.parseDouble(line.split(" ")[1])).sum();
  }
}

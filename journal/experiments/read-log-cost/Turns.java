package dev.varve.rivals;

import java.net.URI;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;

/**
 * Turns DIR small,large CONNECTIONS WARM TURNS NAME:PORT[:each]…: reads each peer in turn, for half a second at a time.
 * DIR/NAME.pid has its pid. With :each, connection N has the token in DIR/token-N.
 */
public class Turns {
  public static void main(String[] a) throws Exception {
    String token = Files.readString(Path.of(a[0], "token")).strip();
    Workload workload = new Workload(5000);
    workload.grow(30000);
    int threads = Integer.parseInt(a[2]), warm = Integer.parseInt(a[3]), turns = Integer.parseInt(a[4]);
    var pool = Executors.newFixedThreadPool(threads);
    var readers = new LinkedHashMap<String, List<HttpReader>>();
    for (String peer : Arrays.copyOfRange(a, 5, a.length)) {
      var own = new ArrayList<HttpReader>();
      for (int i = 0; i < threads; i++) own.add(new HttpReader(URI.create("http://127.0.0.1:" + peer.split(":")[1]),
          peer.endsWith(":each") ? Files.readString(Path.of(a[0], "token-" + i)).strip() : token, null));
      readers.put(peer, own);
    }
    for (String kind : a[1].split(",")) {
      var figures = new LinkedHashMap<String, List<double[]>>();
      for (int turn = -warm; turn < turns; turn++) {
        for (var peer : readers.entrySet()) {
          long pid = Long.parseLong(Files.readString(Path.of(a[0], peer.getKey().split(":")[0] + ".pid")).strip());
          double server = micros(pid), client = micros(ProcessHandle.current().pid());
          long end = System.nanoTime() + 500_000_000, reads = 0;
          var running = new ArrayList<Future<Long>>();
          for (var reader : peer.getValue()) {
            running.add(pool.submit(() -> {
              long n = 0;
              for (var r = ThreadLocalRandom.current(); System.nanoTime() < end; n++)
                reader.claim(workload.claims.get(kind.equals("small") ? r.nextInt(5000) : workload.popular(r)).number(), Store.NOW);
              return n;
            }));
          }
          for (var one : running) reads += one.get();
          if (turn >= 0) figures.computeIfAbsent(peer.getKey(), _ -> new ArrayList<>()).add(new double[] {
            (micros(ProcessHandle.current().pid()) - client) / reads, (micros(pid) - server) / reads, 2.0 * reads});
        }
      }
      figures.forEach((name, all) -> {
        System.out.printf("%-6s %-8s", kind, name);
        for (int i = 0; i < 3; i++) {
          int column = i;
          double[] v = all.stream().mapToDouble(row -> row[column]).sorted().toArray();
          System.out.printf("  %s %.0f (%.0f-%.0f)", List.of("client", "peer", "a second").get(i), v[v.length / 2], v[0], v[v.length - 1]);
        }
        System.out.println();
      });
    }
    System.exit(0);
  }

  static double micros(long pid) {
    return ProcessHandle.of(pid).orElseThrow().info().totalCpuDuration().orElseThrow().toNanos() / 1e3;
  }
}

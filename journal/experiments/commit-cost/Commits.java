import dev.varve.api.Connection;
import dev.varve.model.*;
import dev.varve.peer.Varve;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.nio.file.*;
import java.time.Instant;
import java.util.*;

/** Commits CLUSTER COUNT: commits about 22 facts at a time from 8 threads, and says what this process spent. */
public class Commits {
  public static void main(String[] args) throws Exception {
    Connection connection = Varve.connect(Path.of(args[0]));
    String[] types = {"string", "long", "bigdec", "instant", "keyword", "uuid"};
    List<Object> schema = new ArrayList<>();
    for (int a = 0; a < 12; a++) {
      schema.add(Map.of("db/ident", "payment/field" + a, "db/valueType", types[a % 6], "db/cardinality", "one"));
    }
    schema.add(Map.of("db/ident", "claim/parts", "db/valueType", "ref", "db/cardinality", "many", "db/isComponent", true));
    connection.transact(TxRequest.of(schema));
    Random random = new Random();
    List<List<Object>> all = new ArrayList<>();
    for (int n = 0; n < 500; n++) {
      List<Object> parts = new ArrayList<>();
      for (int p = 0; p < 1 + n % 3; p++) parts.add(entity(random));
      Map<String, Object> claim = entity(random);
      claim.put("db/id", "claim");
      claim.put("claim/parts", parts);
      all.add(List.of(claim, List.of("db/add", "other", "payment/field1", random.nextLong(99))));
    }
    var memory = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    int count = Integer.parseInt(args[1]);
    String run = "k" + random.nextLong();
    double[] first = times();
    for (int half = 0; half < 2; half++) {
      long bytes = memory.getTotalThreadAllocatedBytes();
      double[] before = times();
      List<Thread> threads = new ArrayList<>();
      for (int i = 0; i < 8; i++) {
        String prefix = run + half + i + "-";
        threads.add(Thread.ofPlatform().start(() -> {
          for (int n = 0; n < count / 16; n++) commit(connection, all.get(n % all.size()), prefix.concat(Integer.toString(n)));
        }));
      }
      for (Thread thread : threads) thread.join();
      double[] after = times();
      if (half == 1) {
        System.out.printf("compiling %.0f ms, all else %.0f ms; second half: %.1f us and %d bytes a commit%n", after[0] - first[0], after[1] - first[1],
            (after[1] - before[1]) * 2000 / count, (memory.getTotalThreadAllocatedBytes() - bytes) * 2 / count);
      }
    }
    System.exit(0);
  }

  static void commit(Connection connection, List<Object> data, String key) {
    while (true) {
      try {
        connection.transact(new TxRequest(data, key, "adjuster-17", null));
        return;
      } catch (VarveException e) {
        System.err.println(e);
      }
    }
  }

  static Map<String, Object> entity(Random random) {
    Map<String, Object> entity = new HashMap<>();
    for (int a = 0; a < 12; a++) {
      if (a == 0 || random.nextBoolean()) {
        entity.put("payment/field" + a, switch (a % 6) {
          case 0 -> "some words of text " + random.nextInt(100_000);
          case 1 -> random.nextLong(1_000_000);
          case 2 -> BigDecimal.valueOf(random.nextInt(1_000_000), 2);
          case 3 -> Instant.ofEpochSecond(random.nextInt(1 << 30));
          case 4 -> new Keyword("status/open");
          default -> UUID.randomUUID();
        });
      }
    }
    return entity;
  }

  /** Returns the milliseconds of the compilers, and of the rest. */
  static double[] times() throws Exception {
    double compiling = 0;
    for (var task : new java.io.File("/proc/self/task").listFiles()) {
      try {
        if (Files.readString(task.toPath().resolve("comm")).contains("CompilerThre")) {
          compiling += Long.parseLong(Files.readString(task.toPath().resolve("schedstat")).split(" ")[0]) / 1e6;
        }
      } catch (java.io.IOException ended) {}
    }
    var system = (com.sun.management.OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    return new double[] {compiling, system.getProcessCpuTime() / 1e6 - compiling};
  }
}

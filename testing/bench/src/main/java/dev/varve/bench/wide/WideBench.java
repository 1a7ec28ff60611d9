package dev.varve.bench.wide;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.api.Export;
import dev.varve.bench.LocalCluster;
import dev.varve.model.VarveException;
import dev.varve.model.merkle.PublicKey;
import dev.varve.peer.Varve;
import dev.varve.runtime.ClusterFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.function.ToDoubleFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;

/** The {@code bench wide} command. A wrong answer ends it, and a refusal is printed in its cell. */
@CommandLine.Command(
    name = "wide",
    description = "Time every feature through Java, HTTP and the command line, on a new cluster.")
public final class WideBench implements Callable<Integer> {
  private static final int LEAST_TIMES = 3;
  private static final double SLOW_MS = 2500;
  private static final int WARM_UP_ROUNDS = 150;
  private static final long SMALL_NS = 600_000_000;

  @CommandLine.Option(names = "--claims", description = "Small claims, and notes of the giant one.")
  int claims = 20_000;

  @CommandLine.Option(
      names = "--only",
      description = "Run the cases whose names hold this pattern.")
  Pattern only = Pattern.compile("");

  @CommandLine.Option(names = "--ways", split = ",", description = "Which ways of calling.")
  List<String> wayNames = List.of("java", "http", "command");

  @CommandLine.Option(names = "--dir", description = "A folder that does not exist yet.")
  Path dir = Path.of("scratch/wide");

  private final SplittableRandom random = new SplittableRandom();

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    Book book = new Book(claims);
    Files.createDirectories(dir.toAbsolutePath().resolveSibling("."));
    Path file = Files.createDirectory(dir).resolve("book.jsonl");
    long transactions = book.write(file);
    try (LocalCluster cluster = cluster("cluster")) {
      cluster.varve("up", "--port", "0", "--peers", "1", "--importing");
      timeCommand(cluster, "import", "--key", "wide", file.toString());
      cluster.varve("import", "--finish");
      try (Connection connection = Varve.connect(cluster.dir())) {
        check("import", transactions, connection.db(Basis.NEWEST.synced()).t());
        timeCalls(book, cluster, connection);
      }
      if (only.matcher("verify backup restore").find()) {
        timeCommand(cluster, "verify");
        String backup = dir.resolve("backup").toString();
        timeCommand(cluster, "backup", "--to", backup);
        try (LocalCluster restored = cluster("restored")) {
          timeCommand(restored, "restore", "--from", backup, "--port", "0");
          restored.varve("up");
          Cases.Call giant = Cases.pull(Book.GIANT, "[*]", Marks.of(0, claims));
          Way way = new Way.Command(restored, dir.resolve("request.json"));
          Map<String, Object> fields = new LinkedHashMap<>(giant.fields());
          fields.put("db", ClusterFile.read(restored.dir().resolve("cluster.json")).database());
          check("restore", giant.marks(), Marks.in(way.call(giant.name(), fields)));
        }
      }
    }
    return 0;
  }

  static void check(String label, Object wanted, @Nullable Object got) {
    if (!wanted.equals(got)) {
      throw new AssertionError(label + ": wanted " + wanted + " and got " + got);
    }
  }

  private void timeCalls(Book book, LocalCluster cluster, Connection connection)
      throws IOException, InterruptedException, ExecutionException {
    Map<String, Way> ways = new LinkedHashMap<>();
    ways.put("java", new JavaWay(connection));
    ways.put(
        "http",
        new Way.Http(
            cluster.peerUrls().getFirst(),
            Files.readString(cluster.dir().resolve("token")).strip()));
    ways.put("command", new Way.Command(cluster, dir.resolve("request.json")));
    ways.keySet().retainAll(wayNames);
    PublicKey key =
        PublicKey.parse(Files.readString(cluster.dir().resolve("credentials/checkpoint.pub")));
    for (Way way : ways.values()) {
      for (int i = 0; i < WARM_UP_ROUNDS && !(way instanceof Way.Command); i++) {
        for (Cases.Case one : Cases.of(book)) {
          Cases.Call call = one.small().apply(i);
          if (!List.of("entity", "export").contains(call.name())) {
            time(way, call, connection, key);
          }
        }
      }
    }
    System.out.println("Median ms, small and large (the first large), through " + ways.keySet());
    for (Cases.Case one : Cases.of(book)) {
      if (only.matcher(one.label()).find()) {
        System.out.printf("%-16s", one.label());
        for (Way way : ways.values()) {
          boolean exists = way instanceof JavaWay || !one.label().equals("entity");
          System.out.printf(
              " | %-24s", exists ? cell(one, call -> time(way, call, connection, key)) : "");
        }
        System.out.println();
      }
    }
    ways.remove("command");
    for (Map.Entry<String, Way> way : ways.entrySet()) {
      if (only.matcher("swaps sweep").find()) {
        System.out.printf(
            "%s: a contended swap %.1f; read p99 alone %.2f, beside a sweep %.2f%n",
            way.getKey(),
            Crowds.swaps(way.getValue(), connection),
            Crowds.readsBeside(0, way.getValue(), book),
            Crowds.readsBeside(4, way.getValue(), book));
      }
    }
  }

  private String cell(Cases.Case one, ToDoubleFunction<Cases.Call> timer) {
    List<Double> small = new ArrayList<>();
    List<Double> large = new ArrayList<>();
    try {
      for (long endNs = System.nanoTime() + SMALL_NS;
          small.size() < LEAST_TIMES || System.nanoTime() < endNs; ) {
        small.add(timer.applyAsDouble(one.small().apply(random.nextInt(claims))));
      }
      while (large.isEmpty() || (large.size() < LEAST_TIMES && large.getLast() < SLOW_MS)) {
        large.add(timer.applyAsDouble(one.large().get()));
      }
      return "%s %s (%s)".formatted(median(small), median(large), median(large.subList(0, 1)));
    } catch (VarveException | UncheckedIOException e) {
      return median(small) + " refused: " + String.valueOf(e.getMessage()).strip();
    }
  }

  /** Checking an export's proofs is part of its time. */
  private static double time(Way way, Cases.Call call, Connection connection, PublicKey key) {
    boolean write = call.name().equals("transact");
    long beforeT = write ? connection.db(Basis.NEWEST.synced()).t() : 0;
    long startNs = System.nanoTime();
    Object answer;
    try {
      answer = way.call(call.name(), call.fields());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    answer = answer instanceof Export export ? export.check(key).changes() : answer;
    double ms = (System.nanoTime() - startNs) / 1e6;
    if (write) {
      answer = connection.log(beforeT + 1, connection.db(Basis.NEWEST.synced()).t());
    }
    check(call.name(), call.marks(), Marks.in(answer));
    return ms;
  }

  private static String median(List<Double> times) {
    double ms = times.stream().sorted().skip(times.size() / 2).findFirst().orElse(0.0);
    return new BigDecimal(ms).round(new MathContext(2)).toPlainString();
  }

  private static void timeCommand(LocalCluster cluster, String verb, String... flags)
      throws IOException {
    long startNs = System.nanoTime();
    cluster.varve(verb, flags);
    System.out.printf("%s: %.1f s%n", verb, (System.nanoTime() - startNs) / 1e9);
  }

  private LocalCluster cluster(String name) {
    return new LocalCluster(Path.of(System.getProperty("varve.bin"), "varve"), dir.resolve(name));
  }
}

package dev.varve.bench.log;

import dev.varve.bench.replay.Recording;
import dev.varve.bench.replay.Shape;
import dev.varve.linux.DirectoryDisk;
import dev.varve.model.Batch;
import dev.varve.model.Frame;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
import dev.varve.node.CertificateAuthority;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.ClusterFile;
import dev.varve.runtime.Credentials;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import dev.varve.runtime.system.SystemHost;
import dev.varve.storage.LogStore;
import dev.varve.storage.LogWriter;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * Three log nodes, each a process, and one writer, over TLS on loopback. The writer appends the
 * standard load's own transactions, whose frames are made beforehand, and batches as the transactor
 * does: whatever is due, up to about 1 MB, with four batches in flight. A wait counts from when the
 * transaction was due. Everything is read back and checked.
 *
 * <pre>
 * LogBench DIR [CONTENDER_CLASS...]    each in turn. DIR is left with 1 GB for each
 * </pre>
 */
public final class LogBench {
  private static final int IN_FLIGHT = 4;
  private static final int BATCH_FRAMES = 2000;
  private static final int BULK_FRAMES = 300_000;
  private static final Shape LOAD = new Shape(20_000, 3000, 0, 67);
  private static final String SERVE = "--serve";

  private final Host host;
  private final LogStore log;
  private final LogWriter writer;
  private final List<Frame> load;
  private int t;

  private LogBench(Host host, LogStore log, List<Frame> load) {
    this.host = host;
    this.log = log;
    this.load = load;
    this.writer = acquire("first");
  }

  public static void main(String[] args) throws Exception {
    Path dir = Path.of(args[0]);
    List<String> types =
        args.length > 1
            ? List.of(args).subList(1, args.length)
            : List.of(Contender.Quorum.class.getName());
    if (types.getFirst().equals(SERVE)) {
      serve(dir, contender(args[2]), args[3]);
      return;
    }
    List<Frame> load = Recording.make(LOAD).frames();
    for (String type : types) {
      System.out.println(type);
      run(Files.createTempDirectory(Files.createDirectories(dir), "run"), type, load);
    }
  }

  private static Contender contender(String type) throws ReflectiveOperationException {
    return Class.forName(type).asSubclass(Contender.class).getConstructor().newInstance();
  }

  private static void run(Path dir, String type, List<Frame> load)
      throws IOException, ReflectiveOperationException {
    Contender contender = contender(type);
    Cluster cluster = create(dir);
    Map<String, Process> nodes = new TreeMap<>();
    try (Host host = host(dir, cluster, "driver", null)) {
      for (Cluster.Node node : cluster.nodes()) {
        nodes.put(node.name(), launch(dir, type, node.name()));
      }
      LogBench bench = new LogBench(host, contender.connect(host, cluster), load);
      bench.write(20_000, 100_000);
      System.out.println("3,000 tx/s:   " + bench.write(3000, 30_000));
      System.out.println("30,000 tx/s:  " + bench.write(30_000, 150_000));
      System.out.println("flat out:     " + bench.write(Integer.MAX_VALUE, BULK_FRAMES));
      bench.write(3000, 3000);
      Process victim = Objects.requireNonNull(nodes.get(contender.weakestPoint()));
      host.schedule(Duration.ofMillis(500), victim::destroyForcibly);
      System.out.println("node killed:  " + bench.write(3000, 15_000));
      System.out.println("writer quiet: " + bench.failOver());
      System.out.println("read back:    " + bench.readBack());
    } finally {
      nodes.values().forEach(Process::destroyForcibly);
    }
  }

  private static Cluster create(Path dir) throws IOException {
    CertificateAuthority authority = CertificateAuthority.create();
    authority.issue("driver", Role.ADMIN, dir.resolve("driver.pem"));
    List<Cluster.Node> nodes = new ArrayList<>();
    for (String name : List.of("s1", "s2", "s3")) {
      authority.issue(name, Role.STORAGE, dir.resolve(name + ".pem"));
      try (ServerSocket free = new ServerSocket(0)) {
        Address address = new Address("127.0.0.1", free.getLocalPort());
        Address unused = new Address(address.host(), nodes.size() + 1);
        nodes.add(new Cluster.Node(name, Role.STORAGE, address, unused, true, true));
      }
    }
    Cluster cluster = new Cluster(UUID.randomUUID(), nodes);
    ClusterFile.write(dir.resolve("cluster.json"), cluster);
    return cluster;
  }

  private static Process launch(Path dir, String type, String name) throws IOException {
    return new ProcessBuilder(
            ProcessHandle.current().info().command().orElseThrow(),
            "-Xmx3g",
            "-XX:ActiveProcessorCount=4",
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            System.getProperty("java.class.path"),
            LogBench.class.getName(),
            dir.toString(),
            SERVE,
            type,
            name)
        .redirectErrorStream(true)
        .redirectOutput(dir.resolve(name + ".out").toFile())
        .start();
  }

  private static void serve(Path dir, Contender contender, String name) throws IOException {
    Cluster cluster = ClusterFile.read(dir.resolve("cluster.json"));
    try (Host host = host(dir, cluster, name, cluster.node(name).address())) {
      contender.serve(host, cluster);
      // The pipe closes when the driver ends.
      System.in.readAllBytes();
    }
  }

  private static Host host(Path dir, Cluster cluster, String name, @Nullable Address listen) {
    Credentials credentials = Credentials.load(dir.resolve(name + ".pem"));
    return SystemHost.start(
        name, cluster, listen, DirectoryDisk.forWriting(dir.resolve(name)), credentials);
  }

  private LogWriter acquire(String name) {
    for (int attempt = 0; ; attempt++) {
      try {
        return host.await(log.acquire(name, false));
      } catch (VarveException e) {
        if (attempt == 300) {
          throw e;
        }
        host.await(host.delay(Duration.ofMillis(100)));
      }
    }
  }

  private String write(int rate, int count) {
    Histogram waitsUs = new ConcurrentHistogram(3);
    Semaphore slots = new Semaphore(IN_FLIGHT);
    CompletableFuture<?> last = Unit.done();
    long startNs = System.nanoTime();
    double gapNs = 1e9 / rate;
    for (int sent = 0; sent < count; ) {
      slots.acquireUninterruptibly();
      LockSupport.parkNanos(startNs + (long) (sent * gapNs) - System.nanoTime());
      long due = (long) ((System.nanoTime() - startNs) / gapNs) + 1;
      int from = sent;
      int to = Math.clamp(due, from + 1, Math.min(count, from + BATCH_FRAMES));
      List<Frame> frames = load.subList(t, t + to - from);
      t += frames.size();
      sent = to;
      last =
          writer
              .append(new Batch(frames, new Position(t, frames.getLast().instantMicros(), true)))
              .whenComplete((_, _) -> {
                long elapsedNs = System.nanoTime() - startNs;
                for (int i = from; i < to; i++) {
                  waitsUs.recordValue(Math.max(0, elapsedNs - (long) (i * gapNs)) / 1000);
                }
                slots.release();
              });
    }
    host.await(last);
    slots.acquireUninterruptibly(IN_FLIGHT);
    double perSecond = 1e9 * count / (System.nanoTime() - startNs);
    String speed =
        String.format(
            Locale.ROOT,
            "%.0f tx/s, %.0f MB/s",
            perSecond,
            perSecond * meanBytes(t - count, t) / 1e6);
    return rate == Integer.MAX_VALUE
        ? speed
        : String.format(
            Locale.ROOT,
            "%s, p50 %.2f ms, p99 %.2f ms, worst %.0f ms",
            speed,
            waitsUs.getValueAtPercentile(50) / 1e3,
            waitsUs.getValueAtPercentile(99) / 1e3,
            waitsUs.getMaxValue() / 1e3);
  }

  private String failOver() {
    long startNs = System.nanoTime();
    try (LogWriter successor = acquire("second")) {
      check(successor.start().t() == t);
      return "replaced after " + (System.nanoTime() - startNs) / 1_000_000 + " ms";
    }
  }

  private String readBack() {
    long startNs = System.nanoTime();
    for (int next = 0; next < t; ) {
      List<Frame> frames = host.await(log.read(next, 4 << 20)).frames();
      check(!frames.isEmpty());
      for (Frame frame : frames) {
        check(frame.equals(load.get(next++)));
      }
    }
    double megabytesPerSecond = 1e3 * t * meanBytes(0, t) / (System.nanoTime() - startNs);
    return String.format(
        Locale.ROOT, "%d transactions, all right, %.0f MB/s", t, megabytesPerSecond);
  }

  private double meanBytes(int from, int to) {
    return load.subList(from, to).stream()
        .mapToInt(frame -> frame.bytes().length)
        .average()
        .orElseThrow();
  }

  private static void check(boolean right) {
    if (!right) {
      throw new IllegalStateException("the log gave a wrong answer");
    }
  }
}

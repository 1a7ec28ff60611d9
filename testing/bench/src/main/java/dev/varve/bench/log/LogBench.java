package dev.varve.bench.log;

import dev.varve.model.Batch;
import dev.varve.model.Frame;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
import dev.varve.model.codec.ByteWriter;
import dev.varve.node.CertificateAuthority;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.ClusterFile;
import dev.varve.runtime.Credentials;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.SystemHost;
import dev.varve.runtime.Unit;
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
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * Three log nodes, each a process, and one writer, over TLS on loopback. The writer batches as the
 * transactor does: whatever is due, up to 1 MB, with four batches in flight. A wait counts from
 * when the transaction was due. Everything is read back and checked.
 *
 * <pre>
 * LogBench DIR [CONTENDER_CLASS]    DIR must not exist, and is left with up to 4 GB
 * </pre>
 */
public final class LogBench {
  private static final int IN_FLIGHT = 4;
  private static final int BATCH_FRAMES = 2000;
  private static final int FRAME_BYTES = 500;
  private static final int BULK_FRAMES = 1_500_000;

  private final Host host;
  private final LogStore log;
  private final LogWriter writer;
  private final byte[] noise = new byte[1 << 20];
  private long t;

  private LogBench(Host host, LogStore log) {
    this.host = host;
    this.log = log;
    this.writer = acquire("first");
    new SplittableRandom().nextBytes(noise);
  }

  public static void main(String[] args) throws Exception {
    Path dir = Path.of(args[0]);
    String type = args.length > 1 ? args[1] : Contender.Quorum.class.getName();
    Contender contender =
        Class.forName(type).asSubclass(Contender.class).getConstructor().newInstance();
    if (args.length > 2) {
      serve(dir, contender, args[2]);
      return;
    }
    Cluster cluster = create(dir);
    Map<String, Process> nodes = new TreeMap<>();
    try (Host host = host(dir, cluster, "driver", null)) {
      for (Cluster.Node node : cluster.nodes()) {
        nodes.put(node.name(), launch(dir, type, node.name()));
      }
      LogBench bench = new LogBench(host, contender.connect(host, cluster));
      bench.write(20_000, 100_000);
      System.out.println("3,000 tx/s:   " + bench.write(3000, 15_000));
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
    Files.createDirectory(dir);
    CertificateAuthority authority = CertificateAuthority.create();
    authority.issue("driver", Role.TRANSACTOR, dir.resolve("driver.pem"));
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
    return SystemHost.start(name, cluster, listen, dir.resolve(name), credentials);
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
      List<Frame> frames =
          LongStream.rangeClosed(t + 1, t + to - from).mapToObj(this::frame).toList();
      t += frames.size();
      sent = to;
      last =
          writer
              .append(new Batch(frames, new Position(t, t, true)))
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
            Locale.ROOT, "%.0f tx/s, %.0f MB/s", perSecond, perSecond * FRAME_BYTES / 1e6);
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
    for (long next = 1; next <= t; ) {
      List<Frame> frames = host.await(log.read(next - 1, 4 << 20)).frames();
      check(!frames.isEmpty());
      for (Frame frame : frames) {
        check(frame.equals(frame(next++)));
      }
    }
    double megabytesPerSecond = 1e3 * t * FRAME_BYTES / (System.nanoTime() - startNs);
    return String.format(
        Locale.ROOT, "%d transactions, all right, %.0f MB/s", t, megabytesPerSecond);
  }

  /** The log reads only a frame's header, so noise stands for its datoms. */
  private Frame frame(long number) {
    ByteWriter out = new ByteWriter(FRAME_BYTES).writeByte(1).writeVarLong(number);
    out.writeLong(number).writeLong(0).writeVarLong(0);
    int from = (int) (number * 7919 % (noise.length - FRAME_BYTES));
    return new Frame(out.writeRaw(noise, from, FRAME_BYTES - out.size()).buffer());
  }

  private static void check(boolean right) {
    if (!right) {
      throw new IllegalStateException("the log gave a wrong answer");
    }
  }
}

package dev.varve.bench.segments;

import dev.varve.linux.DirectoryDisk;
import dev.varve.node.CertificateAuthority;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Credentials;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import dev.varve.runtime.system.SystemHost;
import dev.varve.segments.SegmentConfig;
import dev.varve.segments.SegmentNode;
import dev.varve.storage.Block;
import dev.varve.storage.BlockRequest;
import dev.varve.storage.Refs;
import dev.varve.storage.SegmentId;
import dev.varve.storage.SegmentReader;
import dev.varve.storage.segment.SegmentClient;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * Open-loop reads of one segment node over TLS on loopback. Each read asks for one 4 KB block in
 * each of nine runs of a random shard, as a cold claim does, and checks what comes back.
 *
 * <pre>
 * SegmentReadBench serve DIR PORT                 the node, in a process that can be pinned
 * SegmentReadBench fill  DIR PORT                 stores 900 segments of 2 MB
 * SegmentReadBench read  DIR PORT SECONDS RATE... prints a line for each rate
 * </pre>
 *
 * <p>The warm-up touches one shard, so files dropped from the page cache beforehand stay cold.
 */
public final class SegmentReadBench {
  private static final int SHARDS = 100;
  private static final int RUNS = 9;
  private static final int BLOCKS = 512;
  private static final int BLOCK_BYTES = 4096;

  private final SegmentClient client;
  private final ProcessHandle node;
  private final SplittableRandom random = new SplittableRandom();

  private SegmentReadBench(SegmentClient client, ProcessHandle node) {
    this.client = client;
    this.node = node;
  }

  public static void main(String[] args) throws IOException {
    Path dir = Files.createDirectories(Path.of(args[1]));
    Address address = new Address("127.0.0.1", Integer.parseInt(args[2]));
    Cluster cluster =
        new Cluster(
            new UUID(0, 1),
            List.of(new Cluster.Node("s", Role.STORAGE, address, address, false, true)));
    if (args[0].equals("serve")) {
      serve(dir, cluster, address);
      return;
    }
    Credentials credentials = Credentials.load(dir.resolve("driver.pem"));
    try (Host host = SystemHost.start("driver", cluster, null, null, credentials)) {
      long pid = Long.parseLong(Files.readString(dir.resolve("pid")));
      var bench =
          new SegmentReadBench(
              new SegmentClient(host, cluster, new NoRefs()), ProcessHandle.of(pid).orElseThrow());
      if (args[0].equals("fill")) {
        bench.fill();
        return;
      }
      bench.read(1000, 2, 1);
      bench.read(4000, 4, 1);
      for (int i = 4; i < args.length; i++) {
        System.out.println(
            bench.read(Integer.parseInt(args[i]), Integer.parseInt(args[3]), SHARDS));
      }
    }
  }

  private static void serve(Path dir, Cluster cluster, Address address) throws IOException {
    CertificateAuthority authority = CertificateAuthority.create();
    authority.issue("driver", Role.INDEXER, dir.resolve("driver.pem"));
    Files.writeString(dir.resolve("pid"), Long.toString(ProcessHandle.current().pid()));
    Credentials credentials = authority.issue("s", Role.STORAGE, List.of());
    Host host =
        SystemHost.start(
            "s", cluster, address, DirectoryDisk.forWriting(dir.resolve("s")), credentials);
    SegmentNode.start(host, cluster, new NoRefs(), SegmentConfig.defaults());
    host.await(new CompletableFuture<Unit>());
  }

  private void fill() {
    long startNs = System.nanoTime();
    for (int shard = 0; shard < SHARDS; shard++) {
      List<CompletableFuture<Unit>> puts = new ArrayList<>();
      for (int run = 0; run < RUNS; run++) {
        List<Block> blocks = new ArrayList<>();
        for (int number = 0; number < BLOCKS; number++) {
          byte[] payload = new byte[BLOCK_BYTES];
          random.nextBytes(payload);
          ByteBuffer.wrap(payload).putInt(stamp(shard, run, number));
          blocks.add(new Block(number, key(shard, number, 0), key(shard, number, 9), payload));
        }
        puts.add(client.put(id(shard, run), blocks));
      }
      Unit.all(puts).join();
    }
    double bytes = (double) SHARDS * RUNS * BLOCKS * BLOCK_BYTES;
    System.out.printf(
        Locale.ROOT, "stored %.0f MB/s%n", 1e3 * bytes / (System.nanoTime() - startNs));
  }

  private String read(int rate, int seconds, int shards) {
    Histogram waitsUs = new ConcurrentHistogram(3);
    LongAdder failures = new LongAdder();
    LongAdder wrong = new LongAdder();
    List<CompletableFuture<?>> reads = new ArrayList<>();
    Duration cpuBefore = node.info().totalCpuDuration().orElseThrow();
    long startNs = System.nanoTime();
    for (int i = 0; i < rate * seconds; i++) {
      long dueNs = startNs + i * 1_000_000_000L / rate;
      while (System.nanoTime() < dueNs) {
        LockSupport.parkNanos(dueNs - System.nanoTime());
      }
      reads.add(
          readOne(random.nextInt(shards), random.nextInt(BLOCKS))
              .handle((right, failure) -> {
                waitsUs.recordValue((System.nanoTime() - dueNs) / 1000);
                failures.add(failure == null ? 0 : 1);
                wrong.add(failure == null && !right ? 1 : 0);
                return Unit.UNIT;
              }));
    }
    Unit.all(reads).join();
    double achieved = 1e9 * reads.size() / (System.nanoTime() - startNs);
    Duration cpu = node.info().totalCpuDuration().orElseThrow().minus(cpuBefore);
    return String.format(
        Locale.ROOT,
        "%d reads/s offered, %.0f done: p50 %d us, p99 %d us, node CPU %d us a read, %d failed, %d wrong",
        rate,
        achieved,
        waitsUs.getValueAtPercentile(50),
        waitsUs.getValueAtPercentile(99),
        cpu.toNanos() / 1000 / reads.size(),
        failures.sum(),
        wrong.sum());
  }

  private CompletableFuture<Boolean> readOne(int shard, int number) {
    List<BlockRequest> requests = new ArrayList<>();
    for (int run = 0; run < RUNS; run++) {
      requests.add(
          new BlockRequest(
              id(shard, run), key(shard, number, 3), key(shard, number, 4), 0, 1 << 16));
    }
    return client
        .read(requests, SegmentReader.Priority.SHORT)
        .thenApply(replies ->
            IntStream.range(0, RUNS)
                .allMatch(run -> {
                  List<Block> blocks = replies.get(run).blocks();
                  return blocks.size() == 1
                      && ByteBuffer.wrap(blocks.getFirst().payload()).getInt()
                          == stamp(shard, run, number);
                }));
  }

  private static SegmentId id(int shard, int run) {
    return new SegmentId(new SegmentId.Job(1, run), shard, shard);
  }

  private static byte[] key(int shard, int block, int member) {
    return ByteBuffer.allocate(16).putLong((long) shard * BLOCKS + block).putLong(member).array();
  }

  private static int stamp(int shard, int run, int number) {
    return (shard * RUNS + run) * BLOCKS + number;
  }

  /** The keeper list never changes here. */
  private static final class NoRefs implements Refs {
    @Override
    public CompletableFuture<Boolean> replace(String name, Ref expected, byte[] bytes) {
      return compareAndSet(name, expected.version(), bytes);
    }

    @Override
    public CompletableFuture<Ref> peek(String name) {
      return read(name);
    }

    @Override
    public CompletableFuture<Ref> read(String name) {
      return CompletableFuture.completedFuture(Ref.ABSENT);
    }

    @Override
    public CompletableFuture<Boolean> compareAndSet(
        String name, long expectedVersion, byte[] bytes) {
      return CompletableFuture.completedFuture(false);
    }
  }
}

package dev.varve.bench;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.model.VarveException;
import dev.varve.oracle.Dice;
import dev.varve.oracle.load.Claim;
import dev.varve.oracle.load.ClaimsSchema;
import dev.varve.oracle.load.Readers;
import dev.varve.oracle.load.StandardLoad;
import dev.varve.oracle.load.Write;
import dev.varve.peer.Peer;
import dev.varve.peer.PeerConfig;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.ClusterFile;
import dev.varve.runtime.Credentials;
import dev.varve.runtime.Era;
import dev.varve.runtime.Host;
import dev.varve.runtime.Revocations;
import dev.varve.runtime.Role;
import dev.varve.runtime.system.SystemHost;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine;

/**
 * The standard load from many peers in one JVM, so that a few cores can keep a relay busy. Relays
 * of different builds take turns on one core. With -Dwhole=true claims are built and checked.
 * Otherwise the same families are fetched, and one value is pulled.
 *
 * <pre>
 * ManyPeers DIR write RATE                                  until DIR/stop exists
 * ManyPeers DIR read RATE PEERS SECONDS ROUNDS RELAY...
 * </pre>
 */
public final class ManyPeers {
  private static final InetSocketAddress WRITES = new InetSocketAddress("127.0.0.1", 22900);
  private static final boolean WHOLE = Boolean.getBoolean("whole");
  private static final LongAdder ANSWERED = new LongAdder();
  private static final LongAdder FAILED = new LongAdder();

  private static volatile boolean reading;
  private static Path dir;
  private static StandardLoad load;
  private static Checker checker;
  private static Readers readers;
  private static volatile long[] lastWrite;

  public static void main(String[] args) throws Exception {
    dir = Path.of(args[0]);
    boolean writes = args[1].equals("write");
    Connection first = connect(writes ? "" : args[6]);
    StoreSize size = new StoreSize();
    new CommandLine(size).parseArgs(System.getProperty("size").split(","));
    load = StandardLoad.of(Preload.imported(first.db(Patience.SYNCED), size.scale()));
    checker = new Checker(load, _ -> {}, 16);
    readers = load.readers().uniformClosed();
    long t = first.db(Patience.SYNCED).t();
    lastWrite = new long[] {load.past().ticksAt(t) - 1000, t};
    if (writes) {
      write(first, load.past().ticksAt(t), Integer.parseInt(args[2]));
      System.exit(0);
    }
    first.close();
    Thread.ofPlatform().daemon().start(ManyPeers::listen);
    Map<String, List<Connection>> peers = new LinkedHashMap<>();
    for (String relay : List.of(args).subList(6, args.length)) {
      peers.put(relay, new ArrayList<>());
      // For ../news/remedies.patch.
      System.setProperty("news", System.getProperty("news." + relay, "all"));
      for (int i = 0; i < Integer.parseInt(args[3]); i++) {
        peers.get(relay).add(connect(relay));
      }
    }
    for (int round = 0; round < Integer.parseInt(args[5]); round++) {
      for (String relay : peers.keySet()) {
        turn(relay, peers.get(relay), Double.parseDouble(args[2]), Integer.parseInt(args[4]));
      }
    }
    for (int round = 0; round < Integer.getInteger("idleRounds", 0); round++) {
      for (String relay : peers.keySet()) {
        turn(relay, peers.get(relay), 0, Integer.parseInt(args[4]));
      }
    }
    System.exit(0);
  }

  private static Connection connect(String relay) {
    Path file = dir.resolve("cluster.json");
    Cluster all = ClusterFile.read(file);
    Cluster cluster =
        new Cluster(
            all.database(),
            all.nodes().stream()
                .filter(node -> node.role() != Role.RELAY || node.name().equals(relay))
                .toList());
    Credentials own = Credentials.load(dir.resolve("credentials/peer.pem"));
    Host host =
        SystemHost.start("p" + relay, cluster, null, null, own, Revocations.beside(file), Era.first());
    long cacheBytes = Long.getLong("cacheMiB", 8) << 20;
    return Peer.start(host, cluster, PeerConfig.defaults().withCacheBytes(cacheBytes), host::close);
  }

  private static void write(Connection connection, long tick, int rate) throws Exception {
    Target target = new EmbeddedTarget(connection);
    DatagramChannel out = DatagramChannel.open();
    Map<Claim, CompletableFuture<Void>> last = new HashMap<>();
    ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    Semaphore room = new Semaphore(256);
    for (long dueNs = System.nanoTime(); !Files.exists(dir.resolve("stop")); tick++) {
      dueNs += 1_000_000_000L / rate;
      // Bursts spare the log's cores.
      if (tick % (rate / 200) == 0) {
        LockSupport.parkNanos(dueNs - System.nanoTime());
      }
      dueNs = Math.max(dueNs, System.nanoTime() - 200_000_000L);
      room.acquire();
      long own = tick;
      Write write = load.schedule().at(tick);
      Runnable send =
          () -> {
            long t = Patience.get(() -> target.transact(load.stories().transaction(write))).t();
            room.release();
            try {
              out.send(ByteBuffer.allocate(16).putLong(own).putLong(t).flip(), WRITES);
            } catch (IOException e) {
              throw new IllegalStateException(e);
            }
          };
      last.put(
          write.claim(),
          last.getOrDefault(write.claim(), CompletableFuture.completedFuture(null))
              .thenRunAsync(send, threads));
    }
    room.acquire(256);
  }

  private static void listen() {
    try (DatagramChannel in = DatagramChannel.open().bind(WRITES)) {
      for (ByteBuffer bytes = ByteBuffer.allocate(16); ; ) {
        in.receive(bytes.clear());
        lastWrite = new long[] {bytes.getLong(0), bytes.getLong(8)};
      }
    } catch (IOException e) {
      throw new IllegalStateException(e);
    }
  }

  private static void turn(String relay, List<Connection> peers, double rate, int seconds)
      throws Exception {
    String pid = Files.readString(dir.resolve("run/" + relay + ".pid")).strip();
    pin(pid, System.getProperty("core"));
    reading = true;
    List<Thread> threads = new ArrayList<>();
    for (int i = 0; rate > 0 && i < peers.size(); i++) {
      Connection peer = peers.get(i);
      threads.add(
          Thread.ofPlatform().name("reader").start(() -> read(peer, rate / peers.size())));
    }
    Thread.sleep(1000);
    double[] before = figures(relay, pid, peers);
    Thread.sleep(seconds * 1000L);
    double[] spent = figures(relay, pid, peers);
    for (int i = 0; i < spent.length; i++) {
      spent[i] -= before[i];
    }
    double each = rate > 0 ? spent[0] : (double) seconds * peers.size();
    System.out.printf(
        "%s: %.0f reads/s, %.0f tx/s, %.0f failed. %s: relay %.1f us (network %.1f, follower %.1f,"
            + " collector %.1f) and compiling %.1f, peer %.0f us reading and %.1f beside,"
            + " %.3f calls, %.3f polls, %.0f B in, %.0f out, %.2f hashes, %.4f gaps, %.2f wakings%n",
        relay, spent[0] / seconds, spent[1] / seconds, spent[2],
        rate > 0 ? "A read" : "A peer's second",
        (spent[3] - spent[7]) / each, spent[4] / each, spent[5] / each, spent[6] / each,
        spent[7] / each, spent[8] / each, spent[9] / each, spent[10] / each, spent[11] / each,
        spent[12] / each, spent[13] / each, spent[14] / each, spent[15] / each, spent[16] / each);
    reading = false;
    for (Thread thread : threads) {
      thread.join();
    }
    pin(pid, System.getProperty("otherCores"));
  }

  private static void read(Connection peer, double rate) {
    Target target = new EmbeddedTarget(peer);
    for (long dueNs = System.nanoTime(); reading; ) {
      dueNs += (long) (1e9 / rate * ThreadLocalRandom.current().nextExponential());
      LockSupport.parkNanos(dueNs - System.nanoTime());
      try {
        readOnce(peer, target, new Dice(ThreadLocalRandom.current().nextLong()));
        ANSWERED.increment();
      } catch (VarveException e) {
        FAILED.increment();
      }
    }
  }

  private static void readOnce(Connection peer, Target target, Dice dice) {
    long[] written = lastWrite;
    long ticks = written[0] - 1000;
    Claim claim = readers.claim(dice, ticks);
    double moment = dice.fraction();
    double kind = moment < 0.1 ? 1 : 0.9 * dice.fraction();
    Basis basis = Basis.NEWEST;
    if (moment < 0.1) {
      claim = load.schedule().at(written[0]).claim();
      basis = basis.atLeast(written[1]);
    } else if (moment < 0.5) {
      long tick = readers.tickInLife(dice, claim, ticks);
      long t = load.past().tOf(tick);
      boolean byDate = moment < 0.3 && tick < load.scale().pastTicks();
      basis = byDate ? basis.asOf(load.past().instant(t)) : basis.asOf(t);
    }
    if (kind < 0.1) {
      Question question = dice.pick(List.of(Question.values()));
      target.query(question.edn, question.argument(load.people(), claim), basis);
    } else if (kind < 0.15) {
      target.history(claim, basis);
    } else if (WHOLE) {
      checker.checkClaim(claim, basis, target.pull(claim, basis));
    } else {
      peer.db(basis).pull("[:" + ClaimsSchema.VERSION + "]", claim.lookupRef());
    }
  }

  private static double[] figures(String relay, String pid, List<Connection> peers) throws IOException {
    double[] sums = new double[17];
    sums[0] = ANSWERED.sum();
    sums[1] = lastWrite[1];
    sums[2] = FAILED.sum();
    sums[3] = ProcessHandle.of(Long.parseLong(pid)).get().info().totalCpuDuration().get().toNanos() / 1e3;
    try (var tasks = Files.list(Path.of("/proc", pid, "task"))) {
      for (Path task : tasks.toList()) {
        try {
          String name = Files.readString(task.resolve("comm"));
          int place =
              name.contains("-netw") ? 4
                  : name.contains("-follo") ? 5
                  : name.matches("(?s)(Z|G1|GC).*") ? 6
                  : name.contains("Compiler") ? 7 : -1;
          if (place > 0) {
            sums[place] += Long.parseLong(Files.readString(task.resolve("schedstat")).split(" ")[0]) / 1e3;
          }
        } catch (IOException ignored) {
          // The thread has ended.
        }
      }
    }
    try (var tasks = Files.list(Path.of("/proc/self/task"))) {
      for (Path task : tasks.toList()) {
        try {
          if (Files.readString(task.resolve("comm")).startsWith("p" + relay)) {
            String status = Files.readString(task.resolve("status"));
            sums[16] += Long.parseLong(status.split("\nvoluntary_ctxt_switches:")[1].split("\n")[0].strip());
          }
        } catch (IOException ignored) {
          // The thread has ended.
        }
      }
    }
    var bean = ManagementFactory.getThreadMXBean();
    for (var thread : bean.getThreadInfo(bean.getAllThreadIds())) {
      if (thread != null && thread.getThreadName().matches("reader|p" + relay + "-.*")) {
        sums[thread.getThreadName().equals("reader") ? 8 : 9] += bean.getThreadCpuTime(thread.getThreadId()) / 1e3;
      }
    }
    List<String> names =
        List.of("peer_relay_calls", "peer_news_polls", "network_received_bytes", "network_sent_bytes",
            "peer_news_hashes", "peer_news_gaps");
    for (Connection peer : peers) {
      Map<String, Double> metrics = peer.metrics();
      for (int i = 0; i < names.size(); i++) {
        sums[10 + i] += metrics.getOrDefault("varve_" + names.get(i) + "_total", 0.0);
      }
    }
    return sums;
  }

  private static void pin(String pid, String cores) throws Exception {
    for (int pass = 0; pass < 2; pass++) {
      new ProcessBuilder("taskset", "-acp", cores, pid)
          .redirectOutput(ProcessBuilder.Redirect.DISCARD)
          .start()
          .waitFor();
    }
  }
}

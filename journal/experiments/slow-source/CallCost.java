package dev.varve.peer.relayed;

import dev.varve.feed.*;
import dev.varve.model.Position;
import dev.varve.node.CertificateAuthority;
import dev.varve.runtime.*;
import dev.varve.runtime.system.SystemHost;
import java.lang.management.ManagementFactory;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.CompletableFuture;

/**
 * "serve FOLDER" stands for a relay. "call FOLDER BYTES" makes 160 calls a second to it, and prints
 * the processor time of each step of its start, and of a call. For 35644b19, swap the lines that
 * end in "new" for those that start with "old".
 */
public class CallCost {
  static final Rpc<Timed<Integer>, byte[]> BYTES = Timed.of(Rpc.open("bytes", Integer.class, byte[].class));
  static final Address AT = new Address("127.0.0.1", 23980, "relay");
  static final Cluster CLUSTER = new Cluster(new UUID(1, 1), List.of(new Cluster.Node("relay", Role.RELAY, AT, AT, false, false)));
  static long lastMs;

  public static void main(String[] arguments) throws Exception {
    Path pem = Path.of(arguments[1], "peer.pem");
    if (arguments[0].equals("serve")) {
      var authority = CertificateAuthority.create();
      Files.writeString(pem, authority.issue("peer", Role.PEER, List.of()).toPem());
      Host relay = SystemHost.start("relay", CLUSTER, AT, null, authority.issue("relay", Role.RELAY, List.of()));
      relay.network().serve(BYTES, (who, call) -> CompletableFuture.completedFuture(new byte[call.request()]));
      relay.network().serve(RelayLoad.ASK, (who, goal) -> CompletableFuture.completedFuture(new RelayLoad(System.nanoTime(), true, true, 0)));
      Thread.sleep(75_000);
      return;
    }
    int bytes = Integer.parseInt(arguments[2]);
    step("JVM");
    Credentials own = Credentials.load(pem);
    step("credentials");
    io.netty.handler.ssl.OpenSsl.isAvailable();
    step("BoringSSL");
    Host peer = SystemHost.start("peer", CLUSTER, null, null, own);
    step("host");
    peer.await(peer.network().call(AT, RelayLoad.ASK, Position.start(false), Duration.ofSeconds(20)));
    step("first connection");
    peer.await(peer.network().callApart(AT, RelayLoad.ASK, Position.start(false), Duration.ofSeconds(20)));
    step("second");
    java.util.function.Supplier<Position> now = () -> new Position(1, System.nanoTime() / 1000, true);
    Relays relays = new Relays(peer, CLUSTER, null, now); relays.start(); // new
    // old Relays relays = new Relays(peer, CLUSTER, now); new LagDetector(peer, null, relays).watch(now, () -> false); peer.newLoop("probes").every(Duration.ofMillis(500), relays::probe);
    var threads = ManagementFactory.getThreadMXBean();
    var compiler = ManagementFactory.getCompilationMXBean();
    long compiledMs = compiler.getTotalCompilationTime();
    Random random = new Random();
    for (int round = 0; round < 3; round++) {
      long inCalls = 0;
      long others = othersNs();
      for (int i = 0; i < 3000; i++) {
        long before = threads.getCurrentThreadCpuTime();
        peer.limited(Duration.ofSeconds(5), null, () ->
            relays.read(Timed.Priority.CLAIM, BYTES, bytes, reply -> reply, () -> null)); // new
            // old ReadLimiter.of(peer).admit(() -> relays.read(via -> via.call(Timed.Priority.CLAIM, BYTES, bytes), () -> null)));
        inCalls += threads.getCurrentThreadCpuTime() - before;
        Thread.sleep(1 + random.nextInt(11));
      }
      System.out.printf("| %d us + %d ", inCalls / 3_000_000, (othersNs() - others) / 3_000_000);
    }
    System.out.println("| compiling " + (compiler.getTotalCompilationTime() - compiledMs) + " ms");
  }

  static void step(String name) {
    long ms = ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis();
    System.out.print(name + " " + (ms - lastMs) + ", ");
    lastMs = ms;
  }

  static long othersNs() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith("peer-"))
        .mapToLong(thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()))
        .sum();
  }
}

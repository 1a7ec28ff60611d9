package dev.varve.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Credentials;
import dev.varve.runtime.Host;
import dev.varve.runtime.Line;
import dev.varve.runtime.Network;
import dev.varve.runtime.Revocations;
import dev.varve.runtime.Role;
import dev.varve.runtime.Rpc;
import dev.varve.runtime.Unit;
import dev.varve.runtime.system.SystemHost;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@link Line}s over TLS, on the connections that a calling thread uses itself. */
@Timeout(120)
class ExchangeTest {
  private static final Rpc<String, String> ECHO = Rpc.open("echo", String.class, String.class);
  private static final Rpc<Integer, byte[]> BYTES = Rpc.open("bytes", Integer.class, byte[].class);
  private static final Rpc<String, String> HELD = Rpc.open("held", String.class, String.class);
  private static final Duration PATIENT = Duration.ofMinutes(1);

  private final CertificateAuthority authority = CertificateAuthority.create();
  private final Credentials serverKeys = authority.issue("relay", Role.RELAY, List.of());
  private final Credentials peerKeys = authority.issue("peer", Role.PEER, List.of());
  private final Cluster cluster = new Cluster(UUID.randomUUID(), List.of());
  private final List<Host> hosts = new ArrayList<>();
  private final AtomicInteger heldCalls = new AtomicInteger();
  private final CompletableFuture<Unit> holding = new CompletableFuture<>();
  private final CompletableFuture<Unit> released = new CompletableFuture<>();
  private Revocations serverRefuses;
  private Revocations peerRefuses;
  private Address address;
  private Host server;
  private Host peer;
  private Line.Pool lines;

  @BeforeEach
  void connect(@TempDir Path directory) throws IOException {
    try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = new Address("127.0.0.1", free.getLocalPort(), "relay");
    }
    serverRefuses = Revocations.beside(directory.resolve("cluster.json"));
    peerRefuses = Revocations.beside(directory.resolve("cluster.json"));
    server = serve(serverKeys);
    peer = SystemHost.start("peer", cluster, null, null, peerKeys, peerRefuses);
    hosts.add(peer);
    lines = peer.network().lines(peer, address, Line.Kind.CLAIMS);
    awaitOwnConnection();
  }

  @AfterEach
  void close() {
    released.complete(Unit.UNIT);
    hosts.forEach(Host::close);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 16_370, 16_384, 65_536, 20 << 20})
  void aReplyOfAnySizeArrivesWholeAndSoDoesTheNext(int size) {
    assertThat(Arrays.equals(onOwnConnection(BYTES, size), bytes(size))).isTrue();
    assertThat(onOwnConnection(ECHO, "next")).isEqualTo("next");
  }

  @Test
  void aReplyPastTheLimitIsRefusedAndTheConnectionStays() {
    assertFails(() -> exchange(BYTES, Network.MAX_MESSAGE), ErrorCode.TOO_LARGE, "would take");
    assertThat(onOwnConnection(ECHO, "next")).isEqualTo("next");
  }

  @Test
  void aLargeRequestArrivesWhole() {
    String text = "x".repeat(20 << 20);
    assertThat(onOwnConnection(ECHO, text).equals(text)).isTrue();
  }

  @Test
  void manyThreadsEachGetTheirOwnReplies() throws Exception {
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      List<Future<?>> callers = new ArrayList<>();
      for (int thread = 0; thread < 12; thread++) {
        String name = thread + " says ";
        callers.add(
            threads.submit(() -> {
              for (int i = 0; i < 200; i++) {
                assertThat(exchange(ECHO, name + i)).isEqualTo(name + i);
              }
            }));
      }
      for (Future<?> caller : callers) {
        caller.get();
      }
    }
  }

  @Test
  void anIdleConnectionThatBrokeCostsNoFailure() {
    server.close();
    serve(serverKeys);
    // The shared connection has broken too, and its thread may not have seen that yet.
    while (catchThrowable(() -> peer.await(peer.network().call(address, ECHO, "", PATIENT)))
        != null) {
      rest();
    }
    assertThat(exchange(ECHO, "again")).isEqualTo("again");
    awaitOwnConnection();
  }

  @Test
  void anotherNodeThatTakesTheAddressIsSentNothing() {
    server.close();
    serve(authority.issue("other", Role.RELAY, List.of()));
    assertNothingIsSent("other answers at");
  }

  @Test
  void aServerThatIsRevokedIsSentNothingOnAnOpenConnection() {
    peerRefuses.addAll(List.of(Revocations.entry(serverKeys)));
    assertNothingIsSent("have been revoked");
  }

  @Test
  void aPeerThatIsRevokedIsNotServedOnAnOpenConnection() {
    serverRefuses.addAll(List.of(Revocations.entry(peerKeys)));
    assertNothingIsSent("refuses these credentials");
  }

  @ParameterizedTest(name = "virtual: {0}")
  @ValueSource(booleans = {false, true})
  void aCallThatIsCutIsNotSentAgainAndItsLateReplyAnswersNoOther(boolean virtual)
      throws InterruptedException {
    CompletableFuture<String> reply = new CompletableFuture<>();
    try (Line line = lines.take()) {
      assertThat(isOwn(line)).isTrue();
      Thread caller =
          (virtual ? Thread.ofVirtual() : Thread.ofPlatform())
              .start(() -> reply.complete(line.call(HELD, "late")));
      peer.await(holding);
      line.cut();
      caller.join();
    }
    assertThat(reply).isCompletedWithValue(null);
    assertThat(heldCalls).hasValue(1);

    released.complete(Unit.UNIT);
    assertThat(exchange(HELD, "next")).isEqualTo("next");
    awaitOwnConnection();
  }

  @Test
  void aLineThatIsCutAfterItsReplyIsNotUsedAgain() {
    try (Line line = lines.take()) {
      assertThat(line.call(ECHO, "first")).isEqualTo("first");
      line.cut();
    }
    try (Line line = lines.take()) {
      assertThat(line.call(ECHO, "next")).isEqualTo("next");
    }
  }

  /** Interrupting a virtual thread closes the socket that it is reading. */
  @ParameterizedTest(name = "virtual: {0}")
  @ValueSource(booleans = {false, true})
  void anInterruptEndsOnlyThatCallAndStaysSet(boolean virtual) throws InterruptedException {
    CompletableFuture<Throwable> failure = new CompletableFuture<>();
    CompletableFuture<Boolean> stillInterrupted = new CompletableFuture<>();
    Thread caller =
        (virtual ? Thread.ofVirtual() : Thread.ofPlatform())
            .start(() -> {
              failure.complete(catchThrowable(() -> exchange(HELD, "")));
              stillInterrupted.complete(Thread.currentThread().isInterrupted());
            });
    peer.await(holding);
    caller.interrupt();
    caller.join();

    assertThat(VarveException.from(failure.join()).code()).isEqualTo(ErrorCode.TIMEOUT);
    assertThat(stillInterrupted).isCompletedWithValue(true);
    assertThat(peer.await(peer.network().call(address, ECHO, "next", PATIENT))).isEqualTo("next");
    assertThat(heldCalls).hasValue(1);
    awaitOwnConnection();
  }

  @Test
  void closingTheHostEndsAWait() throws InterruptedException {
    CompletableFuture<Throwable> failure = new CompletableFuture<>();
    Thread caller =
        Thread.ofPlatform().start(() -> failure.complete(catchThrowable(() -> exchange(HELD, ""))));
    peer.await(holding);
    peer.close();
    caller.join();
    assertThat(failure.join()).isInstanceOf(VarveException.class);
  }

  /** Goes on for long enough that new connections are tried in the background too. */
  private void assertNothingIsSent(String reason) {
    released.complete(Unit.UNIT);
    List<String> failures = new ArrayList<>();
    while (failures.size() < 25 || !failures.getLast().contains(reason)) {
      Throwable failure = catchThrowable(() -> exchange(HELD, ""));
      assertThat(failure).isInstanceOf(VarveException.class);
      failures.add(String.valueOf(failure.getMessage()));
      rest();
    }
    assertThat(heldCalls).hasValue(0);
  }

  /** Leaves an idle connection, which the next exchange will take. */
  private void awaitOwnConnection() {
    while (true) {
      try (Line line = lines.take()) {
        if (isOwn(line) && "own".equals(line.call(ECHO, "own"))) {
          return;
        }
      }
      rest();
    }
  }

  private static boolean isOwn(Line line) {
    return line.getClass().getName().contains("LinePool");
  }

  private <Q, R> R onOwnConnection(Rpc<Q, R> rpc, Q request) {
    try (Line line = lines.take()) {
      assertThat(isOwn(line)).isTrue();
      return line.call(rpc, request);
    }
  }

  private void rest() {
    peer.await(peer.delay(Duration.ofMillis(20)));
  }

  private <Q, R> R exchange(Rpc<Q, R> rpc, Q request) {
    R reply = null;
    while (reply == null) {
      try (Line line = lines.take()) {
        reply = line.call(rpc, request);
      }
    }
    return reply;
  }

  private Host serve(Credentials keys) {
    Host host = SystemHost.start("relay", cluster, address, null, keys, serverRefuses);
    hosts.add(host);
    host.network().serve(ECHO, (_, text) -> CompletableFuture.completedFuture(text));
    host.network().serve(BYTES, (_, size) -> CompletableFuture.completedFuture(bytes(size)));
    host.network()
        .serve(
            HELD,
            (_, text) -> {
              heldCalls.incrementAndGet();
              holding.complete(Unit.UNIT);
              return released.thenApply(_ -> text);
            });
    return host;
  }

  private static byte[] bytes(int size) {
    byte[] bytes = new byte[size];
    new Random(size).nextBytes(bytes);
    return bytes;
  }

  private static void assertFails(Runnable action, ErrorCode code, String message) {
    assertThatThrownBy(action::run)
        .hasMessageContaining(message)
        .isInstanceOfSatisfying(VarveException.class, e -> assertThat(e.code()).isEqualTo(code));
  }
}

package dev.varve.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.varve.linux.DirectoryDisk;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.AccessVersion;
import dev.varve.runtime.Acquaintances;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Credentials;
import dev.varve.runtime.Era;
import dev.varve.runtime.Host;
import dev.varve.runtime.Line;
import dev.varve.runtime.Refusal;
import dev.varve.runtime.Revocations;
import dev.varve.runtime.Role;
import dev.varve.runtime.Rpc;
import dev.varve.runtime.SmallFiles;
import dev.varve.runtime.Unit;
import dev.varve.runtime.system.LocalNetwork;
import dev.varve.runtime.system.SystemHost;
import dev.varve.storage.tail.Group;
import dev.varve.storage.tail.Growth;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class TlsNetworkTest {
  private static final Rpc<String, String> WHO = Rpc.open("who", String.class, String.class);
  private static final Rpc<Unit, Unit> APPEND =
      Rpc.restricted("append", Unit.class, Unit.class, Role.TRANSACTOR);
  private static final Rpc<Unit, Unit> HANG = Rpc.open("hang", Unit.class, Unit.class);
  private static final Rpc<byte[], byte[]> ECHO = Rpc.open("echo", byte[].class, byte[].class);
  private static final Duration PATIENT = Duration.ofSeconds(30);

  private final CertificateAuthority authority = CertificateAuthority.create();
  private final Cluster cluster = new Cluster(UUID.randomUUID(), List.of());
  private final List<Host> hosts = new ArrayList<>();
  private final CompletableFuture<Unit> hanging = new CompletableFuture<>();
  private Address address;
  private Host server;

  @BeforeEach
  void serve() throws IOException {
    try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = new Address("127.0.0.1", free.getLocalPort(), "server");
    }
    server = serve(Role.STORAGE);
  }

  @AfterEach
  void close() {
    hosts.forEach(Host::close);
  }

  @Test
  void theCallerIsWhoItsCertificateSays(@TempDir Path directory) {
    authority.save(directory.resolve("authority.pem"));
    CertificateAuthority.load(directory.resolve("authority.pem"))
        .issue("claims, east", Role.PEER, directory.resolve("peer.pem"));
    Host peer =
        track(
            SystemHost.start(
                "anything", cluster, null, null, Credentials.load(directory.resolve("peer.pem"))));
    assertThat(call(peer, WHO, "hello")).isEqualTo("hello claims, east PEER");
  }

  @Test
  void largeMessagesArriveWhole() {
    byte[] bytes = new byte[20 << 20];
    new Random(1).nextBytes(bytes);
    assertThat(Arrays.equals(call(client(Role.PEER), ECHO, bytes), bytes)).isTrue();
  }

  @Test
  @Timeout(120)
  void largeAndSmallCallsOfManyThreadsShareAConnection() {
    Host peer = client(Role.PEER);
    List<CompletableFuture<Boolean>> callers = new ArrayList<>();
    for (int i = 0; i < 8; i++) {
      Random random = new Random(i);
      callers.add(
          peer.spawnHeavy(
              "caller",
              () -> {
                boolean right = true;
                for (int call = 0; call < 200; call++) {
                  byte[] bytes = new byte[random.nextInt(1 << random.nextInt(22))];
                  random.nextBytes(bytes);
                  right &= Arrays.equals(call(peer, ECHO, bytes), bytes);
                }
                return right;
              }));
    }
    assertThat(callers).allMatch(peer::await);
  }

  @Test
  @Timeout(120)
  void aServerThatStopsReadingHoldsUpNoCallerAndNoTimeOut() {
    Host peer = client(Role.PEER);
    CompletableFuture<Unit> resumed = new CompletableFuture<>();
    server
        .network()
        .serve(
            HANG,
            (_, _) -> {
              hanging.complete(Unit.UNIT);
              return CompletableFuture.completedFuture(resumed.join());
            });
    peer.network().call(address, HANG, Unit.UNIT, Duration.ofDays(1));
    peer.await(hanging);

    CompletableFuture<byte[]> large =
        peer.network().call(address, ECHO, new byte[30 << 20], Duration.ofDays(1));
    assertFails(
        () -> peer.await(peer.network().call(address, WHO, "", Duration.ofMillis(20))),
        ErrorCode.UNKNOWN_OUTCOME,
        "nothing came within 20 ms");
    resumed.complete(Unit.UNIT);
    assertThat(peer.await(large).length).isEqualTo(30 << 20);
  }

  @Test
  @Timeout(120)
  void aHandshakeThatIsNeverAnsweredIsGivenUpAndTheNextCallConnectsAnew() throws IOException {
    Host peer = client(Role.PEER);
    CompletableFuture<String> lost;
    Socket mute;
    try (ServerSocket listener = listenInSilence()) {
      lost = peer.network().call(address, WHO, "", Duration.ofDays(1));
      mute = listener.accept();
    }
    try (mute) {
      assertFails(() -> peer.await(lost), ErrorCode.UNAVAILABLE, "handshake timed out");
      assertThat(mute.getInputStream().readAllBytes()).as("up to the hang-up").isNotEmpty();
    }
    assertReachesANewServer(peer);
  }

  @Test
  @Timeout(120)
  void aConnectionThatIsNeverAcceptedIsGivenUpAndTheNextCallConnectsAnew() throws IOException {
    Host peer = client(Role.PEER);
    // Linux queues one connection more than the backlog, and then drops the attempts.
    try (ServerSocket _ = listenInSilence();
        Socket _ = new Socket(address.host(), address.port());
        Socket _ = new Socket(address.host(), address.port())) {
      assertFails(
          () -> peer.await(peer.network().call(address, WHO, "", Duration.ofDays(1))),
          ErrorCode.UNAVAILABLE,
          "connection timed out");
    }
    assertReachesANewServer(peer);
  }

  @Test
  void anInterruptedCallerBreaksNoConnection() {
    Host peer = client(Role.PEER);
    call(peer, WHO, "");
    Thread.currentThread().interrupt();
    CompletableFuture<String> sent = peer.network().call(address, WHO, "", PATIENT);
    assertThat(Thread.interrupted()).isTrue();
    assertThat(peer.await(sent)).isEqualTo(" client PEER");
  }

  @Test
  void aPeerMayNotMakeATransactorsCall() {
    assertThat(call(client(Role.TRANSACTOR), APPEND, Unit.UNIT)).isEqualTo(Unit.UNIT);
    assertFails(
        () -> call(client(Role.PEER), APPEND, Unit.UNIT),
        ErrorCode.FORBIDDEN,
        "a peer may not call append");
  }

  @Test
  void anotherAuthoritysCertificateIsRefused() {
    Credentials foreign = CertificateAuthority.create().issue("stranger", Role.ADMIN, List.of());
    Credentials trusting =
        new Credentials(
            foreign.certificate(),
            authority.issue("x", Role.PEER, List.of()).authority(),
            foreign.key());
    assertFails(
        () -> call(track(SystemHost.start("stranger", cluster, null, null, trusting)), WHO, ""),
        ErrorCode.UNAVAILABLE,
        "cannot reach");
  }

  @Test
  @Timeout(120)
  void aRevokedCertificateLosesItsConnectionAndIsToldWhy(@TempDir Path directory)
      throws IOException {
    Path clusterFile = directory.resolve("cluster.json");
    Path list = directory.resolve(Revocations.FILE);
    server.close();
    server =
        serve(authority.issue("server", Role.STORAGE, List.of()), Revocations.beside(clusterFile));
    Credentials leaked = authority.issue("client", Role.PEER, List.of());
    Host thief = track(SystemHost.start("thief", cluster, null, null, leaked));
    assertThat(call(thief, WHO, "")).isEqualTo(" client PEER");

    SmallFiles.publish(list, Revocations.text(List.of(Revocations.entry(leaked))));
    while (catchThrowable(() -> call(thief, WHO, "")) == null) {
      thief.await(thief.delay(Duration.ofMillis(20)));
    }
    assertFails(() -> call(thief, WHO, ""), ErrorCode.UNAVAILABLE, "refuses these credentials");
    assertThat(call(client(Role.PEER), WHO, "")).isEqualTo(" client PEER");
    assertFails(
        () ->
            SystemHost.start("again", cluster, null, null, leaked, Revocations.beside(clusterFile)),
        ErrorCode.UNAUTHORIZED,
        "have been revoked");

    Files.writeString(list, "");
    thief.await(thief.delay(Revocations.RELOAD.multipliedBy(2)));
    assertFails(() -> call(thief, WHO, ""), ErrorCode.UNAVAILABLE, "refuses these credentials");
    assertFails(() -> Revocations.beside(clusterFile), ErrorCode.INVALID, "does not begin with");
  }

  @Test
  void aHandlerSeesThatItsCallerHasBeenRevokedSince(@TempDir Path directory) {
    server.close();
    Revocations revoked = Revocations.beside(directory.resolve("cluster.json"));
    server = serve(authority.issue("server", Role.STORAGE, List.of()), revoked);
    List<BooleanSupplier> callers = new CopyOnWriteArrayList<>();
    server
        .network()
        .serve(
            WHO,
            (caller, text) -> {
              callers.add(caller.isRevoked());
              return CompletableFuture.completedFuture(text);
            });
    Credentials leaked = authority.issue("client", Role.PEER, List.of());
    call(track(SystemHost.start("client", cluster, null, null, leaked)), WHO, "");
    call(client(Role.PEER), WHO, "");
    assertThat(callers).map(BooleanSupplier::getAsBoolean).containsExactly(false, false);
    server.network().refuse(List.of(Revocations.entry(leaked)));
    assertThat(callers).map(BooleanSupplier::getAsBoolean).containsExactly(true, false);
  }

  @Test
  void aCallThatWaitsThroughItsCallersRevocationIsNotAnswered(@TempDir Path directory) {
    server.close();
    Revocations revoked = Revocations.beside(directory.resolve("cluster.json"));
    server = serve(authority.issue("server", Role.STORAGE, List.of()), revoked);
    Credentials leaked = authority.issue("client", Role.PEER, List.of());
    server
        .network()
        .serve(
            WHO,
            (_, _) -> {
              revoked.addAll(List.of(Revocations.entry(leaked)));
              return CompletableFuture.completedFuture("a newer fact");
            });
    Host thief = track(SystemHost.start("client", cluster, null, null, leaked));
    assertFails(() -> call(thief, WHO, ""), ErrorCode.UNKNOWN_OUTCOME, "connection closed");
  }

  @Test
  void theAccessVersionGoesWithRepliesAndAheadOfRequestsButNotFromAPeer() {
    AccessVersion.of(server).hear(2);
    Host peer = client(Role.PEER);
    call(peer, WHO, "");
    assertThat(AccessVersion.of(peer).heard()).isEqualTo(2);
    AccessVersion.of(peer).hear(99);
    call(peer, WHO, "");
    assertThat(AccessVersion.of(server).heard()).isEqualTo(2);

    Host writer = client(Role.TRANSACTOR);
    for (long version = 3; version <= 4; version++) {
      AccessVersion.of(writer).hear(version);
      call(writer, APPEND, Unit.UNIT);
      assertThat(AccessVersion.of(server).heard()).isEqualTo(version);
    }
  }

  @Test
  void aNodeOnlyHelpsTheGroupToFormUntilItKnowsWhoIsRevoked(@TempDir Path directory) {
    Revocations revoked = Revocations.awaitingCluster(directory.resolve("cluster.json"));
    server.close();
    server = serve(authority.issue("server", Role.STORAGE, List.of()), revoked);
    Credentials leaked = authority.issue("client", Role.ADMIN, List.of());
    Host thief = track(SystemHost.start("thief", cluster, null, null, leaked));
    assertFails(() -> call(thief, WHO, ""), ErrorCode.UNAVAILABLE, "has not yet heard");
    Host storage = client(Role.STORAGE);
    assertFails(() -> call(storage, WHO, ""), ErrorCode.UNAVAILABLE, "has not yet heard");
    Rpc<String, String> probe = Rpc.open("log.probe", String.class, String.class);
    server.network().serve(probe, (caller, _) -> CompletableFuture.completedFuture(caller.name()));
    assertThat(call(storage, probe, "")).isEqualTo("client");
    assertFails(() -> call(thief, probe, ""), ErrorCode.UNAVAILABLE, "has not yet heard");
    Growth.Known known = new Growth.Known(new Group(0, List.of(), List.of()), List.of("retired"));
    server.network().serve(Growth.KNOWN, (_, _) -> CompletableFuture.completedFuture(known));
    assertThat(call(storage, Growth.KNOWN, Unit.UNIT)).isEqualTo(known);
    Credentials fresh = authority.issue(Revocations.RECOVERY, Role.ADMIN, List.of());
    assertThat(call(track(SystemHost.start("operator", cluster, null, null, fresh)), WHO, ""))
        .isEqualTo(" (recovery) ADMIN");

    server.network().refuse(List.of(Revocations.entry(leaked)));
    revoked.complete();
    assertThat(catchThrowable(() -> call(thief, WHO, ""))).isNotNull();
    assertThat(call(client(Role.PEER), WHO, "")).isEqualTo(" client PEER");
  }

  @Test
  void aRevokedServerIsSentNothing(@TempDir Path directory) throws IOException {
    Path clusterFile = directory.resolve("cluster.json");
    Credentials leaked = authority.issue("server", Role.STORAGE, List.of());
    server.close();
    serve(leaked, Revocations.NONE);
    Files.writeString(
        directory.resolve(Revocations.FILE), Revocations.text(List.of(Revocations.entry(leaked))));
    Credentials own = authority.issue("client", Role.PEER, List.of());
    Host peer =
        track(
            SystemHost.start("client", cluster, null, null, own, Revocations.beside(clusterFile)));
    assertFails(
        () -> call(peer, HANG, Unit.UNIT),
        ErrorCode.UNAVAILABLE,
        "the credentials of server have been revoked");
    assertThat(hanging).isNotDone();
  }

  @Test
  void plainTextGetsNoAnswer() throws IOException {
    try (Socket socket = new Socket(address.host(), address.port())) {
      socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.UTF_8));
      assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.ISO_8859_1))
          .doesNotContain("VRVE");
    }
  }

  @Test
  void anotherDatabaseIsRefused() {
    Host old =
        track(
            SystemHost.start(
                "old",
                new Cluster(UUID.randomUUID(), List.of()),
                null,
                null,
                authority.issue("old", Role.PEER, List.of())));
    assertFails(
        () -> call(old, WHO, ""),
        ErrorCode.UNAVAILABLE,
        "it belongs to database " + cluster.database());
  }

  @Test
  void aPeerCannotPoseAsAServer() {
    server.close();
    serve(Role.PEER);
    assertFails(
        () -> call(client(Role.TRANSACTOR), WHO, ""),
        ErrorCode.UNAVAILABLE,
        "holds a peer's credentials");
  }

  @Test
  void onlyARequestThatWasSentHasAnUnknownOutcome() {
    Host peer = client(Role.PEER);
    CompletableFuture<Unit> sent = peer.network().call(address, HANG, Unit.UNIT, PATIENT);
    peer.await(hanging);
    server.close();
    assertFails(() -> peer.await(sent), ErrorCode.UNKNOWN_OUTCOME, "no reply to hang");
    assertFails(() -> call(peer, WHO, ""), ErrorCode.UNAVAILABLE, "cannot reach");
  }

  @Test
  void aSentCallHasFailedAsUnknownByTheTimeItsHostHasClosed() {
    Host peer = client(Role.PEER);
    CompletableFuture<Unit> sent = peer.network().call(address, HANG, Unit.UNIT, PATIENT);
    CompletableFuture<Unit> slowlyPassedOn =
        sent.whenComplete((_, _) -> server.await(server.delay(Duration.ofMillis(100))));
    peer.await(hanging);
    peer.close();
    assertThat(VarveException.from(slowlyPassedOn.exceptionNow()).code())
        .isEqualTo(ErrorCode.UNKNOWN_OUTCOME);
  }

  @Test
  void anotherNodeAtTheAddressIsSentNothing() {
    Host peer = client(Role.PEER);
    assertThat(call(peer, WHO, "")).isEqualTo(" client PEER");
    assertThatThrownBy(
            () -> peer.await(peer.network().call(address.of("other"), HANG, Unit.UNIT, PATIENT)))
        .hasMessageContaining("server answers at " + address + ", not other")
        .matches(failure -> VarveException.from(failure).code() == ErrorCode.UNAVAILABLE)
        .matches(failure -> !Refusal.caused(failure));
    assertFails(
        () -> peer.await(peer.network().call(address.place(), HANG, Unit.UNIT, PATIENT)),
        ErrorCode.UNAVAILABLE,
        "must name the node");
    assertThat(hanging).isNotDone();
  }

  @Test
  void aHostNameIsLookedUp() {
    address = new Address("localhost", address.port(), "server");
    assertThat(call(client(Role.PEER), WHO, "")).isEqualTo(" client PEER");
  }

  @Test
  void aClosedPortIsARefusal() {
    server.close();
    assertThat(catchThrowable(() -> call(client(Role.PEER), WHO, ""))).matches(Refusal::caused);
  }

  @Test
  void aProxyThatHangsUpIsARefusal() throws IOException {
    server.close();
    try (ServerSocket proxy =
        new ServerSocket(address.port(), 1, InetAddress.getLoopbackAddress())) {
      Host peer = client(Role.PEER);
      CompletableFuture<String> sent = peer.network().call(address, WHO, "", PATIENT);
      proxy.accept().close();
      assertThat(catchThrowable(() -> peer.await(sent))).matches(Refusal::caused);
    }
  }

  @Test
  void aHandshakeThatIsNeverAnsweredIsNoRefusal() throws IOException {
    server.close();
    try (ServerSocket _ = new ServerSocket(address.port(), 1, InetAddress.getLoopbackAddress())) {
      Host peer = client(Role.PEER);
      assertThatThrownBy(
              () -> peer.await(peer.network().call(address, WHO, "", Duration.ofMillis(100))))
          .hasMessageContaining("cannot reach")
          .matches(failure -> !Refusal.caused(failure));
    }
  }

  @Test
  void oneHostAtATimeUsesADirectory(@TempDir Path directory) throws IOException {
    LocalNetwork network = new LocalNetwork();
    try (Host first =
        network.host("a", Role.STORAGE, address, DirectoryDisk.forWriting(directory))) {
      first.disk().replace("log/meta", new byte[] {7});
      assertThat(
              PosixFilePermissions.toString(
                  Files.getPosixFilePermissions(directory.resolve("log"))))
          .isEqualTo("rwx------");
      assertFails(
          () -> network.host("b", Role.STORAGE, address, DirectoryDisk.forWriting(directory)),
          ErrorCode.INVALID,
          "already open");
    }
    assertThat(
            track(network.host("b", Role.STORAGE, address, DirectoryDisk.forWriting(directory)))
                .disk()
                .readAll("log/meta"))
        .containsExactly(7);
  }

  /** Moves the address under test to a socket that answers nothing. */
  private ServerSocket listenInSilence() throws IOException {
    ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    address = new Address("127.0.0.1", listener.getLocalPort(), "server");
    return listener;
  }

  private void assertReachesANewServer(Host peer) {
    serve(Role.STORAGE);
    // After a failed attempt, the next waits for a moment.
    peer.await(peer.delay(Duration.ofMillis(100)));
    assertThat(call(peer, WHO, "")).isEqualTo(" client PEER");
  }

  @Test
  void aClientLearnsItsDatabaseOnceThereIsOneAndThenCallsNoMemberOfAnother() {
    Credentials own = authority.issue("client", Role.PEER, List.of());
    Host peer =
        track(SystemHost.start("client", cluster, null, null, own, Revocations.NONE, Era.first()));
    Acquaintances known = Acquaintances.of(peer);
    call(peer, WHO, "");
    Acquaintances.of(server).belongTo(new UUID(1, 1));
    assertThat(isAnswered(peer)).isFalse();
    call(peer, WHO, "");
    assertThat(known.origin()).isEqualTo(new UUID(1, 1));

    server.close();
    Acquaintances.of(serve(Role.STORAGE)).belongTo(new UUID(2, 2));
    while (!known.isStranger("server")) {
      assertThat(isAnswered(peer)).isFalse();
    }
  }

  @Test
  void aConnectionEndsWhenEitherEndTurnsOutToBeOfAnotherDatabase() {
    Host early = client(Role.INDEXER);
    Acquaintances.of(early).belongTo(new UUID(1, 1));
    call(early, WHO, "");
    Acquaintances.of(server).belongTo(new UUID(2, 2));
    assertThat(isAnswered(early)).isFalse();

    Host caller = client(Role.PEER);
    call(caller, WHO, "");
    Acquaintances.of(caller).belongTo(new UUID(1, 1));
    assertThat(isAnswered(caller)).isFalse();
  }

  private boolean isAnswered(Host from) {
    return from.await(from.network().call(address, WHO, "", PATIENT).handle((_, e) -> e == null));
  }

  @Test
  @Timeout(60)
  void aRelayAnswersClaimsOnLoopsThatNoListHolds() {
    server.close();
    Host relay = serve(Role.RELAY);
    Host peer =
        track(
            SystemHost.start(
                "peer",
                cluster,
                null,
                null,
                authority.issue("peer", Role.PEER, List.of()),
                Revocations.NONE));
    Rpc<Unit, String> thread = Rpc.open("test.thread", Unit.class, String.class);
    relay
        .network()
        .serve(
            thread, (_, _) -> CompletableFuture.completedFuture(Thread.currentThread().getName()));
    Line.Pool claims = peer.network().lines(peer, address, Line.Kind.CLAIMS);
    // A pool's first calls share a connection, while one of their own is being opened.
    for (String name = ""; !"server-claims".equals(name); ) {
      try (Line line = claims.take()) {
        name = line.call(thread, Unit.UNIT);
      }
    }
    Rpc<Unit, Unit> list = Rpc.open("test.list", Unit.class, Unit.class);
    CompletableFuture<Unit> released = new CompletableFuture<>();
    CompletableFuture<String> holder = new CompletableFuture<>();
    relay
        .network()
        .serve(
            list,
            (_, _) -> {
              holder.complete(Thread.currentThread().getName());
              return CompletableFuture.completedFuture(released.join());
            });
    CompletableFuture<Unit> listed =
        peer.network().call(address, list, Unit.UNIT, Duration.ofMinutes(1));

    try (Line line = claims.take()) {
      assertThat(holder.join()).isEqualTo("server-network");
      assertThat(line.call(ECHO, new byte[1 << 20])).hasSize(1 << 20);
      assertThat(listed).isNotDone();
    } finally {
      released.complete(Unit.UNIT);
    }
  }

  private Host serve(Role role) {
    return serve(authority.issue("server", role, List.of()), Revocations.NONE);
  }

  private Host serve(Credentials credentials, Revocations revoked) {
    Host host = track(SystemHost.start("server", cluster, address, null, credentials, revoked));
    host.network()
        .serve(
            WHO,
            (caller, text) ->
                CompletableFuture.completedFuture(
                    text + " " + caller.name() + " " + caller.role()));
    host.network().serve(APPEND, (_, _) -> Unit.done());
    host.network().serve(ECHO, (_, bytes) -> CompletableFuture.completedFuture(bytes));
    host.network()
        .serve(
            HANG,
            (_, _) -> {
              hanging.complete(Unit.UNIT);
              return new CompletableFuture<>();
            });
    return host;
  }

  private Host client(Role role) {
    return track(
        SystemHost.start(
            "client", cluster, null, null, authority.issue("client", role, List.of())));
  }

  private Host track(Host host) {
    hosts.add(host);
    return host;
  }

  private <Q, R> R call(Host from, Rpc<Q, R> rpc, Q request) {
    return from.await(from.network().call(address, rpc, request, PATIENT));
  }

  private static void assertFails(Runnable action, ErrorCode code, String message) {
    assertThatThrownBy(action::run)
        .hasMessageContaining(message)
        .isInstanceOfSatisfying(VarveException.class, e -> assertThat(e.code()).isEqualTo(code));
  }
}

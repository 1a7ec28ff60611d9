package dev.varve.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.node.CertificateAuthority;
import dev.varve.runtime.system.SystemHost;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;

/** It is in this module for the sake of the certificate authority. */
class FavorTest {
  private static final Rpc<Unit, Unit> PING = Rpc.open("ping", Unit.class, Unit.class);

  private final Set<Thread> favored = ConcurrentHashMap.newKeySet();

  @Test
  void aTransactorFavorsTheThreadsThatCarryACommit() throws IOException {
    Address address;
    try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = new Address("127.0.0.1", free.getLocalPort(), "writer");
    }
    Credentials own = CertificateAuthority.create().issue("writer", Role.TRANSACTOR, List.of());
    Cluster cluster = new Cluster(UUID.randomUUID(), List.of());
    Runnable favor = () -> favored.add(Thread.currentThread());
    try (Host host =
        SystemHost.start("writer", cluster, address, null, own, Revocations.NONE, Era.ANY, favor)) {
      CompletableFuture<Thread> server = new CompletableFuture<>();
      CompletableFuture<Unit> reply = new CompletableFuture<>();
      host.network()
          .serve(
              PING,
              (_, _) -> {
                server.complete(Thread.currentThread());
                return reply;
              });
      CompletableFuture<Thread> receiver =
          host.network()
              .call(address, PING, Unit.UNIT, Duration.ofSeconds(100))
              .thenApply(_ -> Thread.currentThread());
      reply.complete(Unit.UNIT);
      CompletableFuture<Thread> strand = new CompletableFuture<>();
      host.newStrand("steps").executeBlocking(() -> strand.complete(Thread.currentThread()));

      List<Thread> carriers =
          List.of(receiver, server, strand).stream().map(CompletableFuture::join).toList();
      assertThat(favored).containsAll(carriers);
    }
  }
}

package dev.varve.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.node.CertificateAuthority;
import dev.varve.runtime.net.Greeting;
import dev.varve.runtime.net.TlsNetwork;
import dev.varve.runtime.system.SystemHost;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** It is in this module for the sake of the certificate authority. */
class KeyRenewalTest {
  private static final Rpc<byte[], byte[]> ECHO = Rpc.open("echo", byte[].class, byte[].class);
  private static final Rpc<Unit, String> SLOW = Rpc.open("slow", Unit.class, String.class);
  private static final Duration PATIENT = Duration.ofSeconds(100);

  @Test
  @Timeout(120)
  void aWornConnectionIsReplacedAndNoCallFails() throws IOException {
    CertificateAuthority authority = CertificateAuthority.create();
    Cluster cluster = new Cluster(UUID.randomUUID(), List.of());
    Address address;
    try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = new Address("127.0.0.1", free.getLocalPort(), "server");
    }
    Credentials serving = authority.issue("server", Role.STORAGE, List.of());
    Credentials calling = authority.issue("client", Role.PEER, List.of());
    try (Host server = SystemHost.start("server", cluster, address, null, serving);
        Host client =
            new SystemHost(
                "client",
                null,
                InstantSource.system(),
                host ->
                    new TlsNetwork(
                        host,
                        new Greeting(cluster.database(), Era.ANY, Acquaintances.of(host)),
                        null,
                        calling,
                        Revocations.NONE,
                        1 << 20))) {
      CompletableFuture<String> late = new CompletableFuture<>();
      server.network().serve(SLOW, (_, _) -> late);
      server.network().serve(ECHO, (_, bytes) -> CompletableFuture.completedFuture(bytes));
      CompletableFuture<String> begunFirst =
          client.network().call(address, SLOW, Unit.UNIT, PATIENT);
      byte[] message = new byte[50_000];
      while (client.metrics().counts().get("network_key_renewals") < 5) {
        message[0]++;
        assertThat(client.await(client.network().call(address, ECHO, message, PATIENT)))
            .isEqualTo(message);
      }
      late.complete("answered on the first connection");
      assertThat(client.await(begunFirst)).isEqualTo("answered on the first connection");
    }
  }
}

package dev.varve.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.node.CertificateAuthority;
import dev.varve.runtime.system.SystemHost;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** It is in this module for the sake of the certificate authority. */
class SlowLinkTest {
  private static final Rpc<Long, byte[]> ZEROS = Rpc.open("zeros", Long.class, byte[].class);
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  @Test
  @Timeout(120)
  void aLargeReplyThatIsMovingIsNotGivenUp() throws IOException {
    CertificateAuthority authority = CertificateAuthority.create();
    Cluster cluster = new Cluster(UUID.randomUUID(), List.of());
    Address address;
    try (ServerSocket free = new ServerSocket(0, 1, LOOPBACK)) {
      address = new Address("127.0.0.1", free.getLocalPort(), "server");
    }
    Credentials serving = authority.issue("server", Role.STORAGE, List.of());
    Credentials calling = authority.issue("client", Role.PEER, List.of());
    try (Host server = SystemHost.start("server", cluster, address, null, serving);
        Host client = SystemHost.start("client", cluster, null, null, calling);
        ServerSocket link = new ServerSocket(0, 1, LOOPBACK)) {
      server
          .network()
          .serve(ZEROS, (_, size) -> CompletableFuture.completedFuture(new byte[size.intValue()]));
      Address far = new Address("127.0.0.1", link.getLocalPort(), "server");
      CompletableFuture<byte[]> first =
          client.network().call(far, ZEROS, 1L, Duration.ofSeconds(100));
      try (Socket near = link.accept();
          Socket onward = new Socket(LOOPBACK, address.port())) {
        trickle(near, onward);
        trickle(onward, near);
        client.await(first);
        assertThat(
                client.await(client.network().call(far, ZEROS, 4_000_000L, Duration.ofSeconds(3))))
            .hasSize(4_000_000);
      }
    }
  }

  /** Copies at most 1 MB a second. */
  private static void trickle(Socket from, Socket to) {
    Thread.ofPlatform()
        .daemon()
        .start(() -> {
          byte[] bytes = new byte[20_000];
          try {
            for (int size; (size = from.getInputStream().read(bytes)) > 0; ) {
              to.getOutputStream().write(bytes, 0, size);
              Thread.sleep(20);
            }
          } catch (IOException | InterruptedException _) {
            // The test has closed the sockets.
          }
        });
  }
}

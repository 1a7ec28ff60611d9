package dev.varve.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.node.CertificateAuthority;
import dev.varve.runtime.Acquaintances;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Credentials;
import dev.varve.runtime.Era;
import dev.varve.runtime.Host;
import dev.varve.runtime.Line;
import dev.varve.runtime.Revocations;
import dev.varve.runtime.Role;
import dev.varve.runtime.Rpc;
import dev.varve.runtime.system.SystemHost;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLServerSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Both kinds of session. It is in this module for the sake of the certificate authority. */
@Timeout(120)
class TlsSessionTest {
  private static final Rpc<byte[], byte[]> ECHO = Rpc.open("echo", byte[].class, byte[].class);

  private final CertificateAuthority authority = CertificateAuthority.create();
  private final Credentials serving = authority.issue("server", Role.RELAY, List.of());
  private final Credentials calling = authority.issue("client", Role.PEER, List.of());
  private final Cluster cluster = new Cluster(UUID.randomUUID(), List.of());
  private final SystemHost client = SystemHost.start("client", cluster, null, null, calling);
  private final Address address;

  TlsSessionTest() throws IOException {
    try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = new Address("127.0.0.1", free.getLocalPort(), "server");
    }
  }

  @AfterEach
  void close() {
    client.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void messagesArriveWholeWhereverRecordsEnd(boolean boringSsl) throws IOException {
    try (Host server = SystemHost.start("server", cluster, address, null, serving);
        TlsChannel connection = connection(boringSsl)) {
      server.network().serve(ECHO, (_, bytes) -> CompletableFuture.completedFuture(bytes));
      connection.openBlocking();
      for (int around :
          new int[] {20, TlsSession.PLAIN_BYTES, 16 << 10, 4 * TlsSession.PLAIN_BYTES, 1 << 20}) {
        for (int size = around - 20; size <= around; size++) {
          byte[] sent = new byte[size];
          new Random(size).nextBytes(sent);
          ByteWriter request = TlsChannel.startRequest(new ByteWriter(), size, "echo");
          ByteReader outcome =
              new ByteReader(connection.exchange(request.writeBytes(sent), _ -> {}));
          assertThat(outcome.readVarLong()).isEqualTo(size);
          assertThat(outcome.readByte()).isZero();
          assertThat(Arrays.equals(outcome.readBytes(), sent)).as("%d bytes", size).isTrue();
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aServerOfAnotherAuthorityIsRefusedThoughItTrustsTheCaller(boolean boringSsl)
      throws IOException {
    Credentials foreign = CertificateAuthority.create().issue("server", Role.RELAY, List.of());
    Credentials trusting =
        new Credentials(foreign.certificate(), calling.authority(), foreign.key());
    try (Host _ = SystemHost.start("server", cluster, address, null, trusting);
        TlsChannel connection = connection(boringSsl)) {
      assertThatThrownBy(connection::openBlocking)
          .extracting(Wire::reason)
          .isEqualTo("the two ends hold credentials from different clusters");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anOlderVersionOfTlsIsRefused(boolean boringSsl) throws IOException {
    JdkSslContext context =
        (JdkSslContext)
            SslContextBuilder.forServer(serving.key(), serving.certificate())
                .sslProvider(SslProvider.JDK)
                .build();
    try (SSLServerSocket old =
            (SSLServerSocket)
                context
                    .context()
                    .getServerSocketFactory()
                    .createServerSocket(address.port(), 1, InetAddress.getLoopbackAddress());
        TlsChannel connection = connection(boringSsl)) {
      old.setEnabledProtocols(new String[] {"TLSv1.2"});
      CompletableFuture<Integer> firstByte =
          client.spawn(() -> {
            try (Socket socket = old.accept()) {
              return socket.getInputStream().read();
            }
          });
      assertThatThrownBy(connection::openBlocking).isInstanceOf(IOException.class);
      assertThatThrownBy(firstByte::join).hasCauseInstanceOf(SSLException.class);
    }
  }

  private TlsChannel connection(boolean boringSsl) throws IOException {
    Greeting greeting = new Greeting(cluster.database(), Era.ANY, Acquaintances.of(client));
    return new TlsChannel(
        new Connector(
            client,
            greeting,
            calling,
            Revocations.NONE,
            boringSsl ? Objects.requireNonNull(BoringSslLoader.SESSIONS) : null),
        address,
        Line.Kind.CLAIMS,
        Duration.ofSeconds(20));
  }
}

package dev.varve.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Credentials;
import dev.varve.runtime.Role;
import dev.varve.server.format.Format;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;

/** Says that it is a healthy peer, and gives set replies. It takes HTTP and HTTPS on one port. */
final class MockPeer implements Closeable {
  private static final int TLS_HANDSHAKE = 0x16;

  /** The lines of each request's head. */
  final Queue<String> heard = new ConcurrentLinkedQueue<>();

  private final ServerSocket port = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final String name;

  MockPeer(String name, UUID database, Path pem, Supplier<String> replies) throws IOException {
    this.name = name;
    String health = reply(200, "{\"name\":\"%s\",\"db\":\"%s\"}".formatted(name, database));
    Thread.startVirtualThread(() -> serve(pem, health, replies));
  }

  static String reply(int status, String json) {
    return "HTTP/1.1 %d OK\r\nConnection: close\r\nContent-Type: %s\r\nContent-Length: %d\r\n\r\n%s"
        .formatted(status, Format.JSON.mediaType(), json.length(), json);
  }

  Cluster.Node node() {
    int number = port.getLocalPort();
    return new Cluster.Node(
        name,
        Role.PEER,
        new Address("127.0.0.2", number),
        new Address("127.0.0.1", number),
        false,
        false);
  }

  @Override
  public void close() throws IOException {
    port.close();
  }

  private void serve(Path pem, String health, Supplier<String> replies) {
    while (!port.isClosed()) {
      try (Socket plain = port.accept();
          Socket call = secureIfAsked(plain, pem)) {
        BufferedReader request =
            new BufferedReader(new InputStreamReader(call.getInputStream(), US_ASCII));
        List<String> head = request.lines().takeWhile(line -> !line.isEmpty()).toList();
        heard.addAll(head);
        boolean isHealth = head.stream().anyMatch(line -> line.contains("/health"));
        if (!isHealth && !head.contains("GET /v1/token HTTP/1.1")) {
          request.readLine();
        }
        call.getOutputStream().write((isHealth ? health : replies.get()).getBytes(US_ASCII));
      } catch (IOException | UncheckedIOException _) {
        // The caller gave up, or the test has ended.
      }
    }
  }

  /** Returns the socket to talk on. A plain request loses its first letter. */
  static Socket secureIfAsked(Socket caller, Path pem) throws IOException {
    caller.setTcpNoDelay(true);
    if (caller.getInputStream().read() != TLS_HANDSHAKE) {
      return caller;
    }
    Credentials own = Credentials.load(pem);
    JdkSslContext tls =
        (JdkSslContext)
            SslContextBuilder.forServer(own.key(), own.certificate())
                .sslProvider(SslProvider.JDK)
                .build();
    return tls.context()
        .getSocketFactory()
        .createSocket(caller, new ByteArrayInputStream(new byte[] {TLS_HANDSHAKE}), true);
  }
}

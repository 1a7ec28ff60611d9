package dev.varve.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class DelayProxyTest {
  private static final Duration ROUND_TRIP = Duration.ofMillis(200);

  @Test
  void bytesArriveLateWholeAndInOrderEvenAtAReceiverThatStalls() throws Exception {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    byte[] sent = new byte[32 << 20];
    new Random(1).nextBytes(sent);
    try (ServerSocket server = new ServerSocket(0, 1, loopback)) {
      InetSocketAddress listed = new InetSocketAddress("127.0.1.2", server.getLocalPort());
      InetSocketAddress real = new InetSocketAddress(loopback, server.getLocalPort());
      try (DelayProxy _ =
              new DelayProxy(Map.of(listed, real), ROUND_TRIP, new Layout().allowed.subList(0, 1));
          Socket caller = new Socket(listed.getAddress(), listed.getPort());
          Socket called = server.accept()) {
        long startNs = System.nanoTime();
        caller.getOutputStream().write(7);
        called.getOutputStream().write(called.getInputStream().read());
        assertThat(caller.getInputStream().read()).isEqualTo(7);
        assertThat(Duration.ofNanos(System.nanoTime() - startNs))
            .isGreaterThanOrEqualTo(ROUND_TRIP);

        FutureTask<Socket> sending =
            new FutureTask<>(() -> {
              caller.getOutputStream().write(sent);
              caller.shutdownOutput();
              return caller;
            });
        Thread.ofPlatform().start(sending);
        Thread.sleep(Duration.ofSeconds(1));
        assertThat(Arrays.mismatch(called.getInputStream().readAllBytes(), sent)).isEqualTo(-1);
        sending.get();
      }
    }
  }
}

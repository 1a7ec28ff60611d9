package dev.varve.bench.floor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.node.CertificateAuthority;
import dev.varve.runtime.Role;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CommitsTest {
  private static final int BACKLOG = 100;

  @Test
  void aBacklogReachesTheWriterOnOneConnection(@TempDir Path dir) throws Exception {
    Path pem = dir.resolve("peer.pem");
    CertificateAuthority.create().issue("peer", Role.PEER, pem, "localhost");
    SSLContext tls = Servers.of(pem, List.of(), new InetSocketAddress(0), List.of()).tls();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        var listener =
            tls.getServerSocketFactory()
                .createServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Commits commits =
          new Commits(new Pool(tls, (InetSocketAddress) listener.getLocalSocketAddress()));
      List<Future<Long>> sent =
          Stream.generate(() -> threads.submit(commits::commit)).limit(BACKLOG).toList();
      try (var socket = listener.accept()) {
        // Nothing is answered until all have come.
        int bytes = BACKLOG * (13 + FloorNode.TRANSACTION_BYTES);
        assertThat(socket.getInputStream().readNBytes(bytes)).hasSize(bytes);
        Link link = new Link(socket);
        for (long t = 1; t <= BACKLOG; t++) {
          link.reply(ByteBuffer.allocate(8).putLong(t).array());
        }
        List<Long> saved = new ArrayList<>();
        for (Future<Long> commit : sent) {
          saved.add(commit.get());
        }
        assertThat(saved)
            .containsExactlyInAnyOrderElementsOf(
                LongStream.rangeClosed(1, BACKLOG).boxed().toList());
      }
    }
  }
}

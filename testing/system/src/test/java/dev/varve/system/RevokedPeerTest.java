package dev.varve.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.feed.CacheFile;
import dev.varve.node.NodeConfig;
import dev.varve.peer.PeerConfig;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class RevokedPeerTest {
  @Test
  @Timeout(120)
  void aRevokedPeerStopsReadingItsRelaysFile(@TempDir Path directory) throws Exception {
    try (TlsCluster cluster =
        new TlsCluster(directory, NodeConfig.embedded().withRelayCache(1 << 20))) {
      Connection writer = cluster.connect("writer", PeerConfig.defaults());
      Connection peer = cluster.connect("peer", PeerConfig.defaults());
      writeUntilShared(cluster, writer, 1);

      cluster.revoke("peer");
      writeUntilShared(cluster, writer, 0);

      long t = write(writer);
      double reads = cluster.figures("peer").getOrDefault("peer_shared_reads", 0.0);
      assertThat(peer.db().t()).isLessThan(t);
      assertThat(cluster.figures("peer")).containsEntry("peer_shared_reads", reads);
    }
  }

  @Test
  @Timeout(120)
  void aFileThatARevokedPeerKnowsGetsNoNewerFact(@TempDir Path directory) throws Exception {
    NodeConfig config = NodeConfig.embedded().withRelayCache(1 << 20);
    String group = Files.readAttributes(directory, PosixFileAttributes.class).group().getName();
    try (TlsCluster cluster =
        new TlsCluster(directory, config.withRelay(config.relay().withGroup(group)))) {
      // A peer knows only the file of the relay that it chose, so it is given no choice.
      cluster.stop("relay-2");
      Connection writer = cluster.connect("writer", PeerConfig.defaults());
      cluster.connect("peer", PeerConfig.defaults());
      writeUntilShared(cluster, writer, 1);
      Path folder = Path.of("/dev/shm", "varve-" + CacheFile.FORMAT + "-" + writer.info().id());
      try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, "relay-1-*");
          FileChannel held = FileChannel.open(files.iterator().next())) {
        while (!holds(held, "an earlier fact")) {
          writeAndRead(writer, "an earlier fact");
        }

        cluster.revoke("peer");
        writeAndRead(writer, "a later fact");
        assertThat(holds(held, "a later fact")).isFalse();
      }
      assertThat(Files.getPosixFilePermissions(folder))
          .doesNotContain(PosixFilePermission.GROUP_READ);
    }
  }

  private static void writeAndRead(Connection writer, String text) {
    writer.transact("[{:db/doc \"" + text + "\"}]");
    assertThat(writer.db(Basis.NEWEST.within(Duration.ofMinutes(1))).t()).isPositive();
  }

  private static boolean holds(FileChannel file, String text) throws IOException {
    byte[] bytes = Channels.newInputStream(file.position(0)).readAllBytes();
    return new String(bytes, StandardCharsets.ISO_8859_1).contains(text);
  }

  private static void writeUntilShared(TlsCluster cluster, Connection writer, double wanted) {
    while (!cluster.figures("peer").getOrDefault("peer_shared", -1.0).equals(wanted)) {
      write(writer);
    }
  }

  private static long write(Connection writer) {
    return writer.transact("[{:db/doc \"x\"}]").t();
  }
}

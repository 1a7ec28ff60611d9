package dev.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.runtime.Cluster;
import dev.varve.runtime.ClusterFile;
import dev.varve.server.Server;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FailingDiskTest {
  @Test
  void aNodeThatCannotWriteSaysSoAndHoldsUpNoCommand(@TempDir Path dir)
      throws IOException, InterruptedException {
    Shell varve = new Shell(dir);
    try {
      varve.ok("up", "--port", "0", "--transactors", "1", "--peers", "1");
      varve.ok("down", "storage-3");
      // With a file in place of its folder, the log can be written by nobody, root included.
      Path log = dir.resolve("db/storage-3/log");
      Files.move(log, dir.resolve("log"));
      Files.createFile(log);
      varve.ok("up");
      varve.ok("token add", "reader", "--role", "read");

      assertThat(varve.ok("status").out())
          .containsPattern("storage-3 +storage +\\d+ +failing")
          .containsPattern("storage-3 is failing: .*storage-3/log");
      Cluster.Node node = ClusterFile.read(dir.resolve("db/cluster.json")).node("storage-3");
      HttpURLConnection health =
          (HttpURLConnection)
              URI.create(Server.url(node.http()) + "/health")
                  .toURL()
                  .openConnection(Proxy.NO_PROXY);
      assertThat(health.getResponseCode()).isEqualTo(503);
    } finally {
      varve.run("down");
    }
  }
}

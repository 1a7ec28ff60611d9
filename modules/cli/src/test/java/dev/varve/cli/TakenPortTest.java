package dev.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.cli.directory.ClusterDir;
import dev.varve.runtime.Role;
import java.io.BufferedReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TakenPortTest {
  @Test
  void upMovesANodeWhosePortIsTakenAfterItWasChosen(@TempDir Path home) throws Exception {
    Shell varve = new Shell(home);
    ClusterDir dir = new ClusterDir(home.resolve("db"));
    Process up = varve.builder("up --port 0 --storage 1 --transactors 1 --peers 1").start();
    try (BufferedReader notes = up.errorReader();
        Socket other = new Socket()) {
      // A new cluster's peer starts only once storage runs and the database has been created.
      assertThat(notes.lines().anyMatch(line -> line.startsWith("Starting the nodes"))).isTrue();
      int chosen = dir.nodes(Role.PEER).getFirst().http().port();
      other.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), chosen));

      List<String> said = notes.lines().toList();
      assertThat(up.waitFor()).as("%s", said).isZero();
      assertThat(varve.ok("pull", ":db/doc").out()).contains("db/doc");
    } finally {
      varve.run("down");
    }
  }
}

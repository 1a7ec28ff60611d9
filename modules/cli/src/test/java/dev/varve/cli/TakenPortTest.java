package dev.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.cli.directory.ClusterDir;
import dev.varve.runtime.Role;
import java.io.BufferedReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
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

  @Test
  void upMovesARunningClustersNewPeerWhosePortIsTaken(@TempDir Path home) throws Exception {
    Shell varve = new Shell(home);
    try {
      varve.ok("up --port 0 --storage 1 --transactors 1 --peers 1");
      succeedsThoughAPortIsTaken(varve, home, "up --peers 2", Role.PEER);
    } finally {
      varve.run("down");
    }
  }

  @Test
  void restoreMovesAStorageNodeWhosePortIsTaken(@TempDir Path home) throws Exception {
    Shell varve = new Shell(home);
    try {
      varve.ok("up --port 0 --storage 1 --transactors 1 --peers 1");
      varve.ok("backup --to b");
      varve.ok("down");
      Files.move(home.resolve("db"), home.resolve("lost"));
      succeedsThoughAPortIsTaken(
          varve, home, "restore --from b --port 0 --storage 1", Role.STORAGE);
    } finally {
      varve.run("down");
    }
  }

  private static void succeedsThoughAPortIsTaken(Shell varve, Path home, String command, Role role)
      throws Exception {
    ClusterDir dir = new ClusterDir(home.resolve("db"));
    Path gate = Files.createDirectory(home.resolve("gate"));
    Path paused = gate.resolve("paused");
    Path notes = home.resolve("notes");
    try (ServerSocket other = new ServerSocket()) {
      // A node's JVM makes this file and waits until it is gone. Without the folder, none waits.
      varve.export(
          Map.of(
              "VARVE_JAVA_OPTS",
              "-XX:+UnlockDiagnosticVMOptions -XX:+PauseAtStartup -XX:PauseAtStartupFile=../gate/paused"));
      Process up = varve.builder(command).redirectError(notes.toFile()).start();
      try {
        while (!Files.exists(paused)) {
          if (up.waitFor(Duration.ofMillis(20))) {
            throw new IllegalStateException(Files.readString(notes));
          }
        }
        int chosen = dir.nodes(role).getLast().http().port();
        other.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), chosen));
      } finally {
        Files.move(gate, home.resolve("opened"));
        up.waitFor();
      }
      assertThat(up.exitValue()).as("%s", Files.readString(notes)).isZero();
    }
  }
}

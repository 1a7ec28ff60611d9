package dev.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.runtime.Address;
import dev.varve.runtime.ClusterFile;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster that {@code varve init} lays out on one machine. */
class SetUpTest {
  @TempDir Path dir;

  @BeforeEach
  void init() throws IOException, InterruptedException {
    String here = "=127.0.0.1";
    new Shell(dir)
        .ok(
            "init",
            "--port=0",
            "--storage" + here,
            "--transactors" + here,
            "--indexers" + here,
            "--relays" + here,
            "--peers" + here);
  }

  @Test
  void portZeroMeansFreeOnes() {
    assertThat(
            ClusterFile.read(dir.resolve("db/cluster.json")).nodes().stream()
                .flatMap(node -> Stream.of(node.address(), node.http()))
                .map(Address::port))
        .hasSize(10)
        .doesNotHaveDuplicates()
        .allMatch(port -> port >= 1024);
  }

  @Test
  void aNodeThatCannotLoadZstdSaysSoAndExits() throws IOException, InterruptedException {
    // Like a folder that is mounted noexec, this takes no library, and it needs no privileges.
    Path useless = Files.createFile(dir.resolve("tmp"));
    for (String role : List.of("transactor", "indexer", "relay", "peer")) {
      ProcessBuilder command = new Shell(dir).builder(role, "--name", role + "-1");
      command.command().add(1, "-Djava.io.tmpdir=" + useless);
      Process node = command.start();
      try {
        assertThat(node.waitFor(Duration.ofMinutes(1))).as(role).isTrue();
        assertThat(node.exitValue()).isNotZero();
        assertThat(new String(node.getErrorStream().readAllBytes(), StandardCharsets.UTF_8))
            .contains("cannot load zstd, which is unpacked into " + useless);
      } finally {
        node.destroyForcibly();
      }
    }
  }
}

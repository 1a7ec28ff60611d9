package dev.varve.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class FleetTest {
  private static final String COMMAND =
      """
      #!/bin/sh
      [ "$1" = down ] && exit
      echo $$ >"${4#--pid-file=}"
      exec sleep 60
      """;

  @Test
  void noPidFileOutlastsItsNode(@TempDir Path dir) throws IOException, InterruptedException {
    Path command = Files.writeString(dir.resolve("varve"), COMMAND);
    Files.setPosixFilePermissions(command, PosixFilePermissions.fromString("rwx------"));
    Files.writeString(dir.resolve("token"), "token");
    Files.writeString(
        dir.resolve("cluster.json"),
        """
        {"nodes": [{"name": "storage-1", "role": "storage", "address": "", "http": ""}]}
        """);
    Path pidFile = dir.resolve("run/storage-1.pid");

    try (Fleet fleet = new Fleet(new LocalCluster(command, dir), new Layout(), false)) {
      start(fleet, pidFile);
      fleet.kill(fleet.nodes());
      assertThat(pidFile).doesNotExist();
      start(fleet, pidFile);
    }
    assertThat(pidFile).doesNotExist();
  }

  private static void start(Fleet fleet, Path pidFile) throws IOException, InterruptedException {
    fleet.start(fleet.nodes());
    while (!Files.exists(pidFile)) {
      Thread.sleep(10);
    }
  }
}

package dev.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.cli.cluster.Members;
import dev.varve.cli.directory.ClusterDir;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MembersTest {
  @Test
  void anAdditionThatWasCutShortGoesOnWithItsNode(@TempDir Path home) throws Exception {
    Shell varve = new Shell(home);
    try {
      varve.ok("up", "--port", "0", "--storage", "1", "--transactors", "1", "--peers", "1");
      // The node is listed, and cannot be started.
      Path obstacle = Files.createDirectory(new ClusterDir(home.resolve("db")).log("storage-2"));
      assertThat(varve.run("member add").status()).isOne();
      Files.delete(obstacle);
      assertThat(varve.ok("member add").out()).contains("storage-2 has joined");
      assertThat(varve.ok("member add").out()).contains("storage-3 has joined");
      assertARemovalThatWasLostCanBeRepeated(varve, new ClusterDir(home.resolve("db")));
    } finally {
      varve.run("down");
    }
  }

  @Test
  void anHeirKeepsSegmentsThoughItsForerunnerHasDrained(@TempDir Path home) throws Exception {
    Shell varve = new Shell(home);
    try {
      varve.ok("up", "--port", "0", "--storage", "2", "--transactors", "1", "--peers", "1");
      try (Members.Admin admin = Members.Admin.of(new ClusterDir(home.resolve("db")))) {
        admin.keepers().drain("storage-2");
        admin.keepers().awaitDrain("storage-2", () -> {});
      }
      varve.ok("member replace", "storage-2");
      assertThat(varve.ok("member list").out()).containsSubsequence("SEGMENTS", "storage-3");
    } finally {
      varve.run("down");
    }
  }

  /** A recovery from an old disk leaves a retired node among the keepers, as this does. */
  private static void assertARemovalThatWasLostCanBeRepeated(Shell varve, ClusterDir dir)
      throws Exception {
    varve.ok("down", "storage-3");
    dir.retire("storage-3");
    assertThat(varve.ok("member remove", "storage-3").out()).contains("storage-3 has left");
    assertThat(varve.ok("member list").out()).doesNotContain("storage-3");
    assertThat(varve.run("member remove", "storage-3").err()).contains("has been retired");
  }
}

package dev.varve.simhost;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.runtime.Disk;
import dev.varve.runtime.Role;
import dev.varve.runtime.flow.PacedFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PacedFileTest {
  private static final int MIB = 1 << 20;

  private final SimWorld world = new SimWorld(1);
  private final SimHost host = world.host("relay", Role.RELAY);
  private final SimDisk disk = world.disk("relay");

  private interface Work {
    void run() throws IOException;
  }

  @Test
  void noSyncCoversMoreThanOneStep() {
    byte[] bytes = new byte[2 * MIB + 10];
    new Random(1).nextBytes(bytes);
    List<Long> syncedAtNs = new ArrayList<>();
    disk.watch((_, _) -> syncedAtNs.add(host.nowNs()));
    run(() -> {
      try (PacedFile file = PacedFile.create(host, "file")) {
        file.append(bytes, 5);
        file.append(bytes, bytes.length);
        file.sync();
      }
      assertThat(host.disk().readAll("file")).hasSize(5 + bytes.length).endsWith(bytes);
    });
    assertThat(Set.copyOf(syncedAtNs)).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOldFileIsFreedInSteps(boolean replaced) {
    Set<Long> sizesMib = new TreeSet<>();
    run(() -> {
      host.disk().replace("old", new byte[5 * MIB]);
      host.disk().replace("new", new byte[7]);
      try (Disk.OpenFile old = host.disk().open("old")) {
        CompletableFuture<?> done =
            start(
                replaced
                    ? () -> PacedFile.replace(host, "new", "old")
                    : () -> PacedFile.delete(host, "old"));
        while (!done.isDone()) {
          sizesMib.add(old.size() / MIB);
          host.await(host.delay(Duration.ofNanos(100_000)));
        }
        host.await(done);
      }
    });
    assertThat(sizesMib).contains(0L, 1L, 3L);
    assertThat(disk.files()).hasSize(1).containsEntry(replaced ? "old" : "new", 7);
  }

  @Test
  void thereNeedBeNoOldFile() {
    run(() -> {
      host.disk().replace("new", new byte[7]);
      PacedFile.delete(host, "old");
      PacedFile.replace(host, "new", "old");
    });
    assertThat(disk.files()).containsOnlyKeys("old");
  }

  private void run(Work work) {
    world.run(() -> host.await(start(work)));
  }

  private CompletableFuture<?> start(Work work) {
    return host.spawn(() -> {
      try {
        work.run();
        return true;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    });
  }
}

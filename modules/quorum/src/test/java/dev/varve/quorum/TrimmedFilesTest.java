package dev.varve.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.quorum.journal.JournalFormat;
import dev.varve.quorum.journal.LogFiles;
import dev.varve.runtime.Disk;
import dev.varve.simhost.SimDisk;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A member gives a trimmed file's room back after its name, so that no sync waits for that. */
class TrimmedFilesTest {
  static LongStream seeds() {
    return LongStream.range(0, 10);
  }

  private static Rig written(long seed) {
    Rig rig = new Rig(seed, 1, 0);
    rig.run(500);
    rig.write(rig.writer("a"), 1, 300);
    return rig;
  }

  @Test
  void aDeletedFileIsEmptied() throws IOException {
    Rig rig = written(1);
    Disk disk = rig.host("s1").disk();
    String oldest = JournalFormat.path(JournalFormat.files(disk).getFirst());
    try (Disk.OpenFile file = disk.open(oldest)) {
      assertThat(file.size()).isPositive();
      rig.await(rig.admin().log().trim(250));
      rig.run(100);

      assertThat(rig.world.disk("s1").files()).doesNotContainKey(oldest);
      assertThat(file.size()).isZero();
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aLossOfPowerBringsBackNoShortenedFile(long seed) {
    Rig rig = written(seed);
    SimDisk disk = rig.world.disk("s1");
    var before = disk.files();
    String oldest =
        before.keySet().stream().filter(p -> p.startsWith("log/")).findFirst().orElseThrow();
    var unused = rig.admin().log().trim(250);
    rig.world.runUntil(() -> !disk.files().containsKey(oldest));
    rig.world.runFor(Duration.ofNanos(seed * 200_000));
    rig.host("s1").powerLoss();

    disk.files()
        .forEach(
            (path, size) -> assertThat(size).isGreaterThanOrEqualTo(before.getOrDefault(path, 0)));
    rig.start("s1");
    rig.run(2_000);
    assertThat(rig.read(250)).hasSize(50);
  }

  @Test
  void aFileThatIsEmptiedAsItIsInspectedIsNotDamaged() throws IOException {
    Rig rig = written(1);
    Disk disk = rig.host("s1").disk();
    String oldest = JournalFormat.path(JournalFormat.files(disk).getFirst());
    InvocationHandler trimsMeanwhile =
        (_, method, arguments) -> {
          if (method.getName().equals("readAllUncached") && arguments[0].equals(oldest)) {
            try (Disk.LookupFile file = disk.openUncached(oldest)) {
              long size = file.size();
              rig.await(rig.admin().log().trim(250));
              rig.run(100);
              return file.read(0, (int) size);
            }
          }
          try {
            return method.invoke(disk, arguments);
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        };
    Object inspected =
        Proxy.newProxyInstance(
            Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, trimsMeanwhile);

    assertThat(LogFiles.inspect((Disk) inspected).files()).isEmpty();
    assertThat(rig.world.disk("s1").files()).doesNotContainKey(oldest);
  }
}

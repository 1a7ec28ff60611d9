package dev.varve.linux;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.runtime.SharedMemory;
import dev.varve.runtime.SharedMemory.Handle;
import dev.varve.runtime.disk.SystemSharedMemory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SystemSharedMemoryTest {
  private static final int BYTES = 128 << 10;
  private static final UUID DATABASE = UUID.randomUUID();

  private final Path root;
  private final Path folder;
  private final SystemSharedMemory memory;

  SystemSharedMemoryTest(@TempDir Path root) {
    this.root = root;
    folder = root.resolve("varve-1-" + DATABASE);
    memory = new SystemSharedMemory(root);
  }

  @Test
  void aReaderSeesWhatIsWrittenUntilTheFileIsClosed() throws IOException {
    byte[] bytes = new byte[3];
    MappedFile file = MappedFile.Factory.in(memory).create(1, DATABASE, "relay", BYTES, null);
    try (SharedMemory.Reader reader = memory.open(file.handle())) {
      assertThat(file.reserve(4096, 1)).isTrue();
      file.memory().set(JAVA_BYTE, 4096, (byte) 7);

      Thread.currentThread().interrupt();
      assertThat(reader.read(4095, bytes, 1, 2)).isTrue();
      assertThat(Thread.interrupted()).isTrue();
      assertThat(bytes).containsExactly(0, 0, 7);

      file.close();
      assertThat(reader.read(4095, bytes, 1, 2)).isFalse();
      assertThat(root).isEmptyDirectory();
    }
  }

  @Test
  void aFileIsMadeWhileTheFoldersLastOneIsRemoved() throws Exception {
    Callable<Integer> makeAndRemove =
        () -> {
          int made = 0;
          for (; made < 1000; made++) {
            Handle file = memory.createEmpty(1, DATABASE, "relay", 0, null);
            SystemSharedMemory.remove(Path.of(file.path()));
          }
          return made;
        };
    try (ExecutorService relays = Executors.newCachedThreadPool()) {
      for (Future<Integer> made : relays.invokeAll(List.of(makeAndRemove, makeAndRemove))) {
        assertThat(made.get()).isEqualTo(1000);
      }
    }
    assertThat(root).isEmptyDirectory();
  }

  @Test
  void threadsThatReadAtOnceEachGetTheirOwnPart() throws IOException {
    try (MappedFile file = MappedFile.Factory.in(memory).create(1, DATABASE, "relay", BYTES, null);
        SharedMemory.Reader reader = memory.open(file.handle())) {
      assertThat(file.reserve(0, 256)).isTrue();
      IntStream.range(0, 256).forEach(at -> file.memory().set(JAVA_BYTE, at, (byte) at));
      IntPredicate isRight =
          i -> {
            byte[] one = new byte[1];
            return reader.read(i % 256, one, 0, 1) && one[0] == (byte) i;
          };
      assertThat(IntStream.range(0, 200_000).parallel().allMatch(isRight)).isTrue();
    }
  }

  @Test
  void noInterruptFailsARead() throws Exception {
    try (MappedFile file = MappedFile.Factory.in(memory).create(1, DATABASE, "relay", BYTES, null);
        SharedMemory.Reader reader = memory.open(file.handle())) {
      byte[] bytes = new byte[100_000];
      assertThat(file.reserve(0, bytes.length)).isTrue();
      file.memory().set(JAVA_BYTE, bytes.length - 1, (byte) 7);
      FutureTask<Boolean> reads =
          new FutureTask<>(
              () -> IntStream.range(0, 5000).allMatch(_ -> reader.read(0, bytes, 0, bytes.length)));
      Thread thread = Thread.ofPlatform().start(reads);
      while (!thread.join(Duration.ofMillis(1))) {
        thread.interrupt();
      }
      assertThat(reads.get()).isTrue();
      assertThat(bytes).endsWith(0, 7);
    }
  }

  @Test
  void onlyItsUserMayReadAFileUnlessAGroupIsNamed() throws IOException {
    try (MappedFile file =
        MappedFile.Factory.in(memory).create(1, DATABASE, "relay", BYTES, null)) {
      assertThat(mode(folder)).isEqualTo("rwx------");
      assertThat(mode(Path.of(file.handle().path()))).isEqualTo("rw-------");
    }
    String group = Files.readAttributes(root, PosixFileAttributes.class).group().getName();
    try (MappedFile file =
        MappedFile.Factory.in(memory).create(1, DATABASE, "relay", BYTES, group)) {
      assertThat(mode(folder)).isEqualTo("rwx--x---");
      assertThat(mode(Path.of(file.handle().path()))).isEqualTo("rw-r-----");
    }
    assertThatThrownBy(() ->
            MappedFile.Factory.in(memory).create(1, DATABASE, "relay", BYTES, "no-such-group"))
        .hasMessageContaining("no-such-group");
    assertThat(root).isEmptyDirectory();
  }

  @Test
  void aFileThatAnotherUserCouldHaveWrittenIsNotOpened() throws IOException {
    try (MappedFile file =
        MappedFile.Factory.in(memory).create(1, DATABASE, "relay", BYTES, null)) {
      Handle handle = file.handle();
      Path path = Path.of(handle.path());
      assertRefused(new Handle(handle.path(), handle.owner() + 1));

      Path link = Files.createSymbolicLink(folder.resolve("link"), path);
      assertRefused(new Handle(link.toString(), handle.owner()));

      setMode(path, "rw-rw----");
      assertRefused(handle);
      setMode(path, "rw-------");

      setMode(folder, "rwx---rwx");
      assertRefused(handle);
      assertThatThrownBy(
              () -> MappedFile.Factory.in(memory).create(1, DATABASE, "other", BYTES, null))
          .hasMessageContaining("can change");

      Path outside = Files.createFile(root.resolve("outside"));
      assertThatThrownBy(() -> memory.open(new Handle(folder + "/../" + outside.getFileName(), 0)))
          .hasMessageContaining("is not in a folder of");
    }
  }

  @Test
  void aFileThatCannotFitIsRefusedAtTheStart() {
    assertThatThrownBy(
            () -> MappedFile.Factory.in(memory).create(1, DATABASE, "relay", 1L << 60, null))
        .hasMessageContaining("has room for");
    assertThat(root).isEmptyDirectory();
  }

  @Test
  void aSweepRemovesOnlyTheFilesThatNoProcessHolds() throws IOException {
    try (MappedFile file =
        MappedFile.Factory.in(memory).create(1, DATABASE, "relay", BYTES, null)) {
      Path left = Files.write(folder.resolve("relay-" + UUID.randomUUID()), new byte[1]);
      Path other = Files.createDirectory(root.resolve("varve-backups"));
      Path kept = Files.write(other.resolve("backup-" + DATABASE), new byte[1]);
      Path notes = Files.write(folder.resolve("notes"), new byte[1]);

      memory.sweep();

      assertThat(left).doesNotExist();
      assertThat(kept).exists();
      assertThat(notes).exists();
      assertThat(Path.of(file.handle().path())).hasSize(BYTES);
    }
  }

  private void assertRefused(Handle handle) {
    assertThatThrownBy(() -> memory.open(handle)).hasMessageContaining("can change");
  }

  private static String mode(Path path) throws IOException {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
  }

  private static void setMode(Path path, String mode) throws IOException {
    Files.setPosixFilePermissions(path, PosixFilePermissions.fromString(mode));
  }
}

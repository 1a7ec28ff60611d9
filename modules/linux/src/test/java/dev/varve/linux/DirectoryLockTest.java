package dev.varve.linux;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.runtime.Disk;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DirectoryLockTest {
  @TempDir Path directory;

  @Test
  void copyingTheFolderDoesNotDropTheLock() throws IOException {
    try (DirectoryDisk _ = DirectoryDisk.forWriting(directory)) {
      assertThat(Files.readAllBytes(directory.resolve("lock"))).isEmpty();
      assertThatThrownBy(() -> DirectoryDisk.forWriting(directory)).hasMessageContaining("in use");
      assertThatThrownBy(() -> DirectoryDisk.forReading(directory)).hasMessageContaining("in use");
      assertThat(jdkCanLock()).isFalse();
    }
    assertThat(jdkCanLock()).isTrue();
  }

  @Test
  void readersShareTheFolderAndKeepWritersOutUntilTheLastHasGone() {
    DirectoryDisk.forWriting(directory).close();
    try (DirectoryDisk _ = DirectoryDisk.forReading(directory)) {
      DirectoryDisk.forReading(directory).close();
      assertThatThrownBy(() -> DirectoryDisk.forWriting(directory)).hasMessageContaining("in use");
    }
    DirectoryDisk.forWriting(directory).close();
  }

  /** Locks as release 0.2.0 does. */
  private boolean jdkCanLock() throws IOException {
    try (FileChannel file = FileChannel.open(directory.resolve("lock"), StandardOpenOption.WRITE)) {
      return file.tryLock() != null;
    }
  }

  @Test
  void aFolderThatIsMovedIsNeitherEmptyNorMadeAgain() throws IOException {
    Path root = directory.resolve("data");
    try (DirectoryDisk disk = DirectoryDisk.forWriting(root)) {
      Files.move(root, directory.resolve("moved"));
      assertThatThrownBy(() -> disk.list("log")).hasMessageContaining("has been moved");
      assertThatThrownBy(() -> disk.create("log/1")).hasMessageContaining("has been moved");
      assertThat(root).doesNotExist();
    }
  }

  @Test
  void anOpenFileShowsThatItWasRemovedOrReplaced() throws IOException {
    try (DirectoryDisk disk = DirectoryDisk.forWriting(directory);
        Disk.OpenFile file = disk.create("log/1")) {
      file.checkInPlace();
      disk.delete("log/1");
      assertThatThrownBy(file::checkInPlace).isInstanceOf(IOException.class);
      disk.replace("log/1", new byte[0]);
      assertThatThrownBy(file::checkInPlace).hasMessageContaining("replaced");
    }
  }
}

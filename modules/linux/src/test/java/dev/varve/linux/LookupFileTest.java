package dev.varve.linux;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.runtime.Disk;
import java.io.EOFException;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class LookupFileTest {
  private final byte[] content = new byte[100_000];
  private DirectoryDisk disk;

  @BeforeEach
  void write(@TempDir Path directory) throws IOException {
    new SplittableRandom(1).nextBytes(content);
    disk = DirectoryDisk.forWriting(directory);
    disk.replace("f", content);
  }

  @AfterEach
  void close() {
    disk.close();
  }

  @Test
  void readsExactlyWhatIsAskedForEvenOnceDeleted() throws IOException {
    Disk.LookupFile file = disk.openForLookups("f");
    disk.delete("f");
    file.prefetch(4000, 9000);
    byte[] expected = Arrays.copyOfRange(content, 4000, 13_000);

    assertThat(file.size()).isEqualTo(content.length);
    assertThat(file.read(4000, 9000)).isEqualTo(expected);
    // Some file systems can never promise not to wait.
    assertThat(file.readIfCached(4000, 9000)).isIn(expected, null);
    assertThatThrownBy(() -> disk.openForLookups("f")).isInstanceOf(NoSuchFileException.class);
  }

  @Test
  void evictingLosesNoBytesWhetherOrNotTheyWereSynced() throws IOException {
    try (Disk.OpenFile file = disk.open("f")) {
      file.write(content.length, content, 0, content.length);
      file.evictBefore(file.size());

      assertThat(file.read(0, content.length)).isEqualTo(content);
      assertThat(file.read(content.length, content.length)).isEqualTo(content);
    }
  }

  @Test
  void aReadPastTheEndGivesNoBytes() throws IOException {
    Disk.LookupFile file = disk.openForLookups("f");

    assertThat(file.readIfCached(99_000, 1001)).isNull();
    assertThatThrownBy(() -> file.read(99_000, 1001)).isInstanceOf(EOFException.class);
  }

  @Test
  void aClosedFileNeverReadsTheOneThatTookItsNumber() throws IOException {
    Disk.LookupFile first = disk.openForLookups("f");
    first.close();
    Disk.LookupFile second = disk.openForLookups("f");
    first.close();

    assertThatThrownBy(() -> first.read(0, 1)).isInstanceOf(ClosedChannelException.class);
    assertThat(second.read(0, 1)).containsExactly(content[0]);
    disk.close();
    assertThatThrownBy(() -> second.readIfCached(0, 1)).isInstanceOf(ClosedChannelException.class);
  }

  @Test
  void uncachedReadsTakeAnyPositionAndLength() throws IOException {
    byte[] large = new byte[(3 << 20) + 77];
    new SplittableRandom(2).nextBytes(large);
    disk.replace("large", large);
    assertThat(disk.readAllUncached("large")).isEqualTo(large);
    try (Disk.LookupFile file = disk.openUncached("f")) {
      for (int from : new int[] {0, 1, 4095, 4096, 99_999, 100_000}) {
        for (int length : new int[] {0, 1, 4096, 9000}) {
          int to = Math.min(content.length, from + length);
          assertThat(file.read(from, to - from)).isEqualTo(Arrays.copyOfRange(content, from, to));
        }
      }
      assertThatThrownBy(() -> file.read(99_000, 1001)).isInstanceOf(EOFException.class);
    }
    assertThatThrownBy(() -> disk.openUncached("absent")).isInstanceOf(NoSuchFileException.class);
  }
}

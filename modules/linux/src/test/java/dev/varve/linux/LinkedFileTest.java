package dev.varve.linux;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.runtime.Address;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.flow.PacedFile;
import dev.varve.runtime.system.LocalNetwork;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LinkedFileTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletingAFileInStepsLeavesItsOtherNameWhole(boolean hard, @TempDir Path folder)
      throws IOException {
    Path kept = Files.writeString(folder.resolve("kept"), "content");
    DirectoryDisk disk = DirectoryDisk.forWriting(folder.resolve("data"));
    Path file = disk.path().resolve("file");
    var unused = hard ? Files.createLink(file, kept) : Files.createSymbolicLink(file, kept);
    try (Host host =
        new LocalNetwork().host("node", Role.RELAY, new Address("here", 1, "node"), disk)) {
      PacedFile.delete(host, "file");
    }

    assertThat(file).doesNotExist();
    assertThat(kept).hasContent("content");
  }
}

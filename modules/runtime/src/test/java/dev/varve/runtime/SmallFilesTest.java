package dev.varve.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SmallFilesTest {
  @Test
  void aWriteThatFailsLeavesNoDraft(@TempDir Path dir) throws IOException {
    Path blocked = Files.createDirectory(dir.resolve("key.pem"));
    assertThatIOException().isThrownBy(() -> SmallFiles.replace(blocked, "a secret"));
    assertThat(dir.toFile().list()).containsExactly("key.pem");
  }
}

package dev.varve.node;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.model.merkle.PublicKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SigningKeyTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aNewKeySignsThoughTheOldOneWasLostOrDamagedAtTheStart(boolean lost, @TempDir Path dir)
      throws IOException {
    Embedded.open(dir).close();
    if (lost) {
      Files.delete(dir.resolve(KeyFiles.SECRET));
    } else {
      Files.writeString(dir.resolve(KeyFiles.SECRET), "");
    }
    try (Connection varve = Embedded.open(dir)) {
      assertThatThrownBy(() -> varve.checkpoint(Basis.NEWEST))
          .hasMessageContaining(KeyFiles.SECRET);
      PublicKey key = KeyFiles.create(dir, varve.info().id());
      key.check(varve.checkpoint(Basis.NEWEST));
    }
  }
}

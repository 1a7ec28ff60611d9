package dev.varve.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.model.merkle.PublicKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SigningKeyTest {
  @Test
  void aRekeyThatStopsBetweenItsHalvesLeavesThemMatching(@TempDir Path dir) throws IOException {
    UUID database = UUID.randomUUID();
    KeyFiles.create(dir, database);
    Path secret = dir.resolve(KeyFiles.SECRET);
    for (int i = 0; i < 2; i++) {
      Path old = Files.move(secret, dir.resolve("old"));
      Files.createDirectory(secret);
      assertThatThrownBy(() -> KeyFiles.create(dir, database)).isInstanceOf(IOException.class);
      Files.delete(secret);
      Files.move(old, secret);
      assertThat(dir.resolve(KeyFiles.PUBLIC))
          .hasContent(KeyFiles.load(secret).publicKey().toString());
    }
    assertThat(KeyFiles.create(dir, database))
        .hasToString(KeyFiles.load(secret).publicKey().toString());
    assertThat(KeyFiles.publicKeys(dir)).hasSize(3);
  }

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

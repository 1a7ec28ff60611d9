package dev.varve.cli.imports;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.cli.client.DataFile;
import dev.varve.model.VarveException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ImportInputTest {
  private static final String FIRST = "[{\"payment/amount\": 446153}]\n";
  private static final String SECOND = "[{\"payment/amount\": 90}]\n";

  @TempDir Path dir;

  @Test
  void aFlippedBitChangesNothingOrIsRefusedBeforeAnythingIsRead() throws IOException {
    byte[] sound = gzip(FIRST, SECOND);
    int refused = 0;
    for (int bit = 16; bit < 8 * sound.length; bit++) {
      byte[] damaged = sound.clone();
      damaged[bit / 8] ^= (byte) (1 << bit % 8);
      try (ImportInput input = open(damaged)) {
        assertThat(input.read()).hasContent(FIRST + SECOND);
      } catch (VarveException e) {
        assertThat(e).hasMessageContaining("nothing was taken from it");
        refused++;
      }
    }
    assertThat(refused).isGreaterThan(4 * sound.length);
  }

  @Test
  void aFileThatIsCutShortOrHasPlainLinesAddedIsRefused() throws IOException {
    byte[] sound = gzip(FIRST, SECOND);
    for (int length = gzip(FIRST).length + 1; length < sound.length; length++) {
      byte[] cut = Arrays.copyOf(sound, length);
      assertThatThrownBy(() -> open(cut)).hasMessageContaining("cut short");
    }
    ByteArrayOutputStream added = new ByteArrayOutputStream();
    added.writeBytes(sound);
    added.writeBytes(SECOND.getBytes(StandardCharsets.UTF_8));
    assertThatThrownBy(() -> open(added.toByteArray())).hasMessageContaining("other data");
  }

  @Test
  void aGzippedPipeIsCheckedFirstToo() throws Exception {
    byte[] bytes = gzip(FIRST, SECOND);
    try (ImportInput input = piped(bytes, "sound")) {
      assertThat(input.read()).hasContent(FIRST + SECOND);
    }
    bytes[bytes.length - 6] ^= 1;
    assertThatThrownBy(() -> piped(bytes, "damaged")).hasMessageContaining("nothing was taken");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 1 << 18, 600_000})
  void aFileThatChangesAfterItWasCheckedGivesNothingNew(int length) throws IOException {
    String checked = " ".repeat(length);
    for (String changed :
        List.of(checked + "x", checked.substring(1), checked.substring(1) + "x")) {
      Path path = Files.writeString(dir.resolve("a.jsonl"), checked);
      try (ImportInput input = ImportInput.checked(new DataFile(path.toString()))) {
        assertThat(input.read().readAllBytes()).hasSize(length);
        assertThat(input.read().readAllBytes()).hasSize(length);
        Files.writeString(path, changed);
        ByteArrayOutputStream given = new ByteArrayOutputStream();
        assertThatThrownBy(() -> input.read().transferTo(given))
            .hasMessageContaining("has changed");
        assertThat(given.toString(StandardCharsets.UTF_8)).doesNotContain("x");
      }
    }
  }

  private ImportInput piped(byte[] bytes, String name) throws Exception {
    Files.write(dir.resolve("bytes"), bytes);
    assertThat(new ProcessBuilder("mkfifo", name).directory(dir.toFile()).start().waitFor())
        .isZero();
    new ProcessBuilder("cp", "bytes", name).directory(dir.toFile()).start();
    return ImportInput.checked(new DataFile(dir.resolve(name).toString()));
  }

  private ImportInput open(byte[] bytes) throws IOException {
    return ImportInput.checked(new DataFile(Files.write(dir.resolve("a.gz"), bytes).toString()));
  }

  private static byte[] gzip(String... members) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    for (String member : members) {
      try (OutputStream out = new GZIPOutputStream(bytes)) {
        out.write(member.getBytes(StandardCharsets.UTF_8));
      }
    }
    return bytes.toByteArray();
  }
}

package dev.varve.cli.backup;

import dev.varve.audit.store.EncryptedStore;
import dev.varve.audit.store.ObjectStore;
import dev.varve.model.VarveException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The key of an encrypted backup. */
final class EncryptionOption {
  private static final int DIGITS = 2 * EncryptedStore.KEY_BYTES;

  @Option(
      names = "--encryption-key",
      paramLabel = "FILE",
      description = "The backup's key, as \"openssl rand -hex 32\" writes one.")
  private @Nullable Path file;

  ObjectStore applyTo(ObjectStore store) throws IOException {
    if (file == null) {
      return store;
    }
    String text;
    try (InputStream in = Files.newInputStream(file)) {
      text = new String(in.readNBytes(1024), StandardCharsets.UTF_8).replace("\uFEFF", "").strip();
    }
    if (!text.matches("\\p{XDigit}{" + DIGITS + "}")) {
      throw VarveException.invalid(
          "%s is not a key of %d hexadecimal digits. \"openssl rand -hex 32\" makes one"
              .formatted(file, DIGITS));
    }
    return new EncryptedStore(store, HexFormat.of().parseHex(text), new SecureRandom());
  }
}

package dev.varve.node;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.model.merkle.SigningKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.UUID;

/** The files of the key that signs checkpoints. It has nothing to do with the TLS authority. */
public final class KeyFiles {
  public static final String SECRET = "checkpoint.key";
  public static final String PUBLIC = "checkpoint.pub";

  private KeyFiles() {}

  /** Makes a database's key in a directory. Only its owner can read the secret half. */
  public static void create(Path directory, UUID database) throws IOException {
    SigningKey key = SigningKey.generate(database);
    Files.writeString(
        directory.resolve(PUBLIC),
        key.publicKey() + "\n",
        StandardOpenOption.CREATE,
        StandardOpenOption.TRUNCATE_EXISTING,
        StandardOpenOption.SYNC);
    Path draft = Files.createTempFile(directory, ".draft", "");
    Files.writeString(draft, key.reveal(), StandardOpenOption.SYNC);
    Files.move(draft, directory.resolve(SECRET), StandardCopyOption.ATOMIC_MOVE);
  }

  public static SigningKey load(Path secret) {
    try {
      return SigningKey.parse(Files.readString(secret));
    } catch (IOException | VarveException e) {
      throw new VarveException(
          ErrorCode.INVALID, "cannot use " + secret + ": " + e.getMessage(), e);
    }
  }
}

package dev.varve.node;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.model.merkle.PublicKey;
import dev.varve.model.merkle.SigningKey;
import dev.varve.runtime.SmallFiles;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** The files of the key that signs checkpoints. It has nothing to do with the TLS authority. */
public final class KeyFiles {
  public static final String SECRET = "checkpoint.key";
  public static final String PUBLIC = "checkpoint.pub";

  private KeyFiles() {}

  /**
   * Makes a database's key in a directory. Only its owner can read the secret half. The public half
   * of a key that it replaces is kept as {@code checkpoint-ID.pub}, to check what that one signed.
   */
  public static PublicKey create(Path directory, UUID database) throws IOException {
    Path current = directory.resolve(PUBLIC);
    if (Files.exists(current)) {
      String old = Files.readString(current);
      SmallFiles.publish(
          directory.resolve("checkpoint-" + PublicKey.parse(old).id() + ".pub"), old);
    }
    SigningKey key = SigningKey.generate(database);
    SmallFiles.publish(current, key.publicKey() + "\n");
    SmallFiles.replace(directory.resolve(SECRET), key.reveal());
    return key.publicKey();
  }

  /** Lists the public halves in a directory, present and past. */
  public static List<Path> publicKeys(Path directory) throws IOException {
    List<Path> files = new ArrayList<>();
    try (DirectoryStream<Path> found = Files.newDirectoryStream(directory, "checkpoint{,-*}.pub")) {
      found.forEach(files::add);
    }
    return files;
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

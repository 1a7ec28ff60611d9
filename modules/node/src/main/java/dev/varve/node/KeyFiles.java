package dev.varve.node;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.model.merkle.PublicKey;
import dev.varve.model.merkle.SigningKey;
import dev.varve.runtime.SmallFiles;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/** The files of the key that signs checkpoints. It has nothing to do with the TLS authority. */
public final class KeyFiles {
  public static final String SECRET = "checkpoint.key";
  public static final String PUBLIC = "checkpoint.pub";

  /** A new secret half waits here, and counts from the moment at which its public half does. */
  private static final String NEXT = SECRET + ".next";

  private KeyFiles() {}

  /**
   * Makes a database's key in a directory. Only its owner can read the secret half. The public half
   * of a key that it replaces is kept as {@code checkpoint-ID.pub}, to check what that one signed.
   */
  public static PublicKey create(Path directory, UUID database) throws IOException {
    if (published(directory.resolve(NEXT)).isPresent()) {
      finish(directory);
    }
    Path current = directory.resolve(PUBLIC);
    if (Files.exists(current)) {
      String old = Files.readString(current);
      SmallFiles.publish(
          directory.resolve("checkpoint-" + PublicKey.parse(old).id() + ".pub"), old);
    }
    SigningKey key = SigningKey.generate(database);
    SmallFiles.replace(directory.resolve(NEXT), key.reveal());
    SmallFiles.publish(current, key.publicKey() + "\n");
    finish(directory);
    return key.publicKey();
  }

  private static void finish(Path directory) throws IOException {
    SmallFiles.replace(directory.resolve(SECRET), Files.readString(directory.resolve(NEXT)));
    Files.delete(directory.resolve(NEXT));
  }

  private static Optional<SigningKey> published(Path next) throws IOException {
    try {
      SigningKey key = SigningKey.parse(Files.readString(next));
      String current = Files.readString(next.resolveSibling(PUBLIC)).strip();
      return current.equals(key.publicKey().toString()) ? Optional.of(key) : Optional.empty();
    } catch (NoSuchFileException none) {
      return Optional.empty();
    }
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
      Optional<SigningKey> next = published(secret.resolveSibling(NEXT));
      return next.isPresent() ? next.get() : SigningKey.parse(Files.readString(secret));
    } catch (IOException | VarveException e) {
      throw new VarveException(
          ErrorCode.INVALID, "cannot use " + secret + ": " + e.getMessage(), e);
    }
  }
}

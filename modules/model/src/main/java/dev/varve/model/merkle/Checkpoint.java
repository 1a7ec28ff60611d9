package dev.varve.model.merkle;

import dev.varve.model.DatabaseInfo;
import dev.varve.model.VarveException;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A signed statement of a log's size and root hash, in the format of c2sp.org/tlog-checkpoint. It
 * means nothing until a {@link PublicKey} has checked it.
 *
 * <pre>
 * varve/DATABASE[/RECOVERED]
 * SIZE
 * base64(ROOT)
 *
 * — varve/DATABASE base64(key id, Ed25519 signature of the first three lines)
 * </pre>
 *
 * @param origin names the log
 * @param size the last transaction that it covers
 * @param signatures the lines after the empty one. Witnesses may have added theirs
 */
public record Checkpoint(String origin, long size, Hash root, List<String> signatures) {
  static final String DASH = "\u2014";
  private static final String PREFIX = "varve/";
  private static final int MAX_CHARS = 1 << 18;
  private static final Pattern TEXT =
      Pattern.compile(
          "([^\\s+]+)\n(0|[1-9]\\d{0,17})\n([A-Za-z0-9+/]{43}=)\n\n(.+)", Pattern.DOTALL);
  private static final Pattern SIGNATURE = Pattern.compile(DASH + " [^\\s+]+ [A-Za-z0-9+/]+={0,2}");

  /** Returns the name of a cluster's key, which is its checkpoints' origin until a recovery. */
  public static String origin(UUID database) {
    return PREFIX + database;
  }

  /**
   * Returns the origin of a database's checkpoints. A recovery starts another log under the same
   * key, so its identity follows the key's name.
   */
  public static String origin(DatabaseInfo database) {
    UUID stored = database.stored().id();
    return origin(stored) + (stored.equals(database.id()) ? "" : "/" + database.id());
  }

  /** Returns the identity that ends the origin. */
  public String database() {
    return origin.substring(origin.lastIndexOf('/') + 1);
  }

  /** Tells whether a signature line names the origin's key. It does not check that signature. */
  public boolean namesOwnSigner() {
    return signatures.stream().anyMatch(line -> isOf(line.split(" ", -1)[1]));
  }

  boolean isOf(String keyName) {
    return (origin + "/").startsWith(keyName + "/");
  }

  /**
   * Reads a checkpoint, undoing what editors do: a byte order mark, CRLF, blank lines around it.
   */
  public static Checkpoint parse(String text) {
    Matcher parts = TEXT.matcher(text.length() > MAX_CHARS ? "" : tidy(text));
    if (!parts.matches() || !parts.group(4).lines().allMatch(SIGNATURE.asMatchPredicate())) {
      throw VarveException.invalid(
          "this is not a checkpoint, which is a name, a size and a hash on a line each, an empty"
              + " line, and signatures that start with an em dash");
    }
    return new Checkpoint(
        parts.group(1),
        Long.parseLong(parts.group(2)),
        new Hash(Base64.getDecoder().decode(parts.group(3))),
        parts.group(4).lines().toList());
  }

  static String tidy(String text) {
    return text.replace("\uFEFF", "").replace("\r\n", "\n").strip();
  }

  /** Returns what the signatures cover. */
  String body() {
    return origin + "\n" + size + "\n" + Base64.getEncoder().encodeToString(root.bytes()) + "\n";
  }

  /** Returns the text to keep or publish. */
  @Override
  public String toString() {
    return body() + "\n" + String.join("\n", signatures) + "\n";
  }
}

package dev.varve.model.merkle;

import dev.varve.model.ByteWriter;
import dev.varve.model.VarveException;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.Signature;
import java.security.spec.X509EncodedKeySpec;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The Ed25519 key that checks a database's checkpoints, as c2sp.org/signed-note defines it. Its
 * text is {@code NAME+ID+base64(0x01 key)}, as Go's {@code sumdb/note} writes it.
 */
public final class PublicKey {
  static final String ALGORITHM = "Ed25519";
  static final int KEY_BYTES = 32;
  private static final int TYPE = 1;
  private static final int ID_BYTES = 4;
  private static final Pattern TEXT =
      Pattern.compile("([^\\s+]+)\\+([0-9a-f]{8})\\+([A-Za-z0-9+/]{44})");

  /** What RFC 8410 puts before the key's own bytes. */
  private static final byte[] X509_PREFIX = HexFormat.of().parseHex("302a300506032b6570032100");

  private final String name;
  private final byte[] key;

  PublicKey(String name, byte[] key) {
    this.name = name;
    this.key = key;
  }

  public static PublicKey parse(String text) {
    Matcher parts = TEXT.matcher(Checkpoint.tidy(text));
    if (parts.matches()) {
      PublicKey read = new PublicKey(parts.group(1), untyped(parts.group(3)));
      if (read.toString().equals(parts.group())) {
        return read;
      }
    }
    throw VarveException.invalid(
        text.contains("PRIVATE")
            ? "this is a secret key: the public one is in checkpoint.pub"
            : "this is not a public key, which is one line of the form NAME+ID+KEY");
  }

  /** Returns the name, which starts the origin of every checkpoint that it signs. */
  public String name() {
    return name;
  }

  /** Returns the eight hexadecimal digits that tell it from other keys of the same name. */
  public String id() {
    return HexFormat.of().formatHex(idBytes());
  }

  /** Tells whether a checkpoint is of this key's database, or of a recovery of that. */
  public boolean isFor(Checkpoint checkpoint) {
    return checkpoint.isOf(name);
  }

  /** Tells whether a checkpoint is of this key's log, and this key signed it. */
  public boolean signed(Checkpoint checkpoint) {
    return isFor(checkpoint) && signed(checkpoint.body(), checkpoint.signatures());
  }

  /** Throws unless a checkpoint is of this key's log, and this key signed it. */
  public void check(Checkpoint checkpoint) {
    if (!isFor(checkpoint)) {
      throw VarveException.invalid(
          "the checkpoint is of " + checkpoint.origin() + ", and the key is for " + name);
    }
    if (!signed(checkpoint)) {
      throw VarveException.corrupt(
          "the checkpoint at t = " + checkpoint.size() + " has no valid signature of " + this);
    }
  }

  /** Other keys' lines are passed over. Of this key's there must be some, and all must hold. */
  public boolean signed(String text, List<String> lines) {
    boolean found = false;
    for (String line : lines) {
      String start = Checkpoint.DASH + " " + name + " ";
      try {
        byte[] bytes =
            line.startsWith(start)
                ? Base64.getDecoder().decode(line.substring(start.length()))
                : new byte[0];
        if (bytes.length > ID_BYTES && Arrays.equals(bytes, 0, ID_BYTES, idBytes(), 0, ID_BYTES)) {
          Signature verifier = Signature.getInstance(ALGORITHM);
          byte[] encoded = new ByteWriter().writeRaw(X509_PREFIX).writeRaw(key).toArray();
          verifier.initVerify(
              KeyFactory.getInstance(ALGORITHM).generatePublic(new X509EncodedKeySpec(encoded)));
          verifier.update(text.getBytes(StandardCharsets.UTF_8));
          if (!line.equals(start + Base64.getEncoder().encodeToString(bytes))
              || !verifier.verify(bytes, ID_BYTES, bytes.length - ID_BYTES)) {
            return false;
          }
          found = true;
        }
      } catch (GeneralSecurityException | IllegalArgumentException malformed) {
        return false;
      }
    }
    return found;
  }

  byte[] idBytes() {
    byte[] named = (name + "\n").getBytes(StandardCharsets.UTF_8);
    byte[] input = new ByteWriter().writeRaw(named).writeByte(TYPE).writeRaw(key).toArray();
    return Arrays.copyOf(Hash.of(input).bytes(), ID_BYTES);
  }

  /** Writes this key's name and id, and then either half of the pair. */
  String spell(byte[] half) {
    byte[] typed = new ByteWriter().writeByte(TYPE).writeRaw(half).toArray();
    return name + "+" + id() + "+" + Base64.getEncoder().encodeToString(typed);
  }

  static byte[] untyped(String base64) {
    return Arrays.copyOfRange(Base64.getDecoder().decode(base64), 1, 1 + KEY_BYTES);
  }

  @Override
  public String toString() {
    return spell(key);
  }
}

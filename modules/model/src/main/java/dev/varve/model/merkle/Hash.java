package dev.varve.model.merkle;

import dev.varve.model.VarveException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** The hash of a leaf or a subtree. Its bytes must not be changed. */
public record Hash(byte[] bytes) {
  public static final int LENGTH = 32;

  /** The hash of the tree that has no leaves. */
  public static final Hash EMPTY = new Hash(sha256().digest());

  public Hash {
    if (bytes.length != LENGTH) {
      throw VarveException.invalid("a hash takes " + LENGTH + " bytes, not " + bytes.length);
    }
  }

  /** Returns the plain SHA-256 of some bytes, which is no node of a tree. */
  public static Hash of(byte[] content) {
    return new Hash(sha256().digest(content));
  }

  public static Hash leaf(byte[] content) {
    MessageDigest digest = sha256();
    digest.update((byte) 0);
    return new Hash(digest.digest(content));
  }

  public static Hash node(Hash left, Hash right) {
    MessageDigest digest = sha256();
    digest.update((byte) 1);
    digest.update(left.bytes);
    return new Hash(digest.digest(right.bytes));
  }

  public static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Hash that && Arrays.equals(bytes, that.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  /** Returns the bytes in hexadecimal. */
  @Override
  public String toString() {
    return HexFormat.of().formatHex(bytes);
  }
}

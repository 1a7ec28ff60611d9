package dev.varve.seal;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.crypto.tink.subtle.AesSiv;
import dev.varve.model.Bytes;
import dev.varve.model.VarveException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A key of AES-SIV (RFC 5297). That has no nonce, so a write that is sent again has the same bytes.
 *
 * <p>What it seals starts with {@code VSE}, the version 1 and the subject's UUID. Those and the
 * attribute's id, which a renaming keeps, are the associated data. The clear bytes are followed by
 * 0x80 and zeros up to a multiple of 32, which blurs their length.
 */
final class Key {
  static final int BYTES = 64;
  private static final int MAGIC = 0x56534501;
  private static final int HEADER_BYTES = 20;
  private static final int TAG_BYTES = 16;
  private static final int PADDED_TO = 32;

  private final AesSiv cipher;
  private final int length;

  Key(byte[] secret) {
    length = secret.length;
    try {
      cipher = new AesSiv(secret);
    } catch (GeneralSecurityException e) {
      throw wrongLength(secret.length);
    }
  }

  /** The cipher also takes half the length, and a store of 0.7.0 may be under such a key. */
  void requireFullLength() {
    if (length != BYTES) {
      throw wrongLength(length);
    }
  }

  private static VarveException wrongLength(int length) {
    return VarveException.invalid("a master key has " + BYTES + " bytes, not " + length);
  }

  /** Refuses a text that would not come back as it is. */
  static byte[] encode(String text) {
    if (!UTF_8.newEncoder().canEncode(text)) {
      throw VarveException.invalid("the text has half of a surrogate pair");
    }
    return text.getBytes(UTF_8);
  }

  static int sealedLength(byte[] clear) {
    return HEADER_BYTES + TAG_BYTES + paddedLength(clear);
  }

  private static int paddedLength(byte[] clear) {
    return (clear.length / PADDED_TO + 1) * PADDED_TO;
  }

  byte[] seal(UUID subject, int attribute, byte[] clear) {
    byte[] padded = Arrays.copyOf(clear, paddedLength(clear));
    padded[clear.length] = (byte) 0x80;
    byte[] bound = binding(subject, attribute);
    try {
      byte[] body = cipher.encryptDeterministically(padded, bound);
      ByteBuffer sealed = ByteBuffer.allocate(HEADER_BYTES + body.length);
      return sealed.put(bound, 0, HEADER_BYTES).put(body).array();
    } catch (GeneralSecurityException e) {
      throw VarveException.from(e);
    }
  }

  /** Returns null unless this key sealed the bytes, for that subject and attribute. */
  byte @Nullable [] open(UUID subject, int attribute, byte[] sealed) {
    byte[] body = Arrays.copyOfRange(sealed, HEADER_BYTES, sealed.length);
    try {
      byte[] padded = cipher.decryptDeterministically(body, binding(subject, attribute));
      int end = padded.length - 1;
      while (padded[end] == 0) {
        end--;
      }
      return Arrays.copyOf(padded, end);
    } catch (GeneralSecurityException e) {
      return null;
    }
  }

  static @Nullable UUID subjectOf(Bytes sealed) {
    ByteBuffer bytes = ByteBuffer.wrap(sealed.toArray());
    boolean isSealed = bytes.remaining() > HEADER_BYTES && bytes.getInt() == MAGIC;
    return isSealed ? new UUID(bytes.getLong(), bytes.getLong()) : null;
  }

  private static byte[] binding(UUID subject, int attribute) {
    ByteBuffer bytes = ByteBuffer.allocate(HEADER_BYTES + Integer.BYTES).putInt(MAGIC);
    bytes.putLong(subject.getMostSignificantBits()).putLong(subject.getLeastSignificantBits());
    return bytes.putInt(attribute).array();
  }
}

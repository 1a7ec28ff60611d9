package dev.varve.seal;

import com.google.crypto.tink.DeterministicAead;
import com.google.crypto.tink.subtle.AesSiv;
import com.google.crypto.tink.subtle.Random;
import dev.varve.model.VarveException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A key of AES-SIV (RFC 5297). That has no nonce, so a write that is sent again has the same bytes.
 * Everything is bound to an owner and a purpose, and opens under no other.
 */
final class Key {
  static final int BYTES = 64;

  private final DeterministicAead cipher;

  Key(byte[] secret) {
    try {
      cipher = new AesSiv(secret);
    } catch (GeneralSecurityException e) {
      throw VarveException.invalid("a master key has " + BYTES + " bytes, not " + secret.length);
    }
  }

  static byte[] draw() {
    return Random.randBytes(BYTES);
  }

  byte[] encrypt(UUID owner, long purpose, byte[] clear) {
    try {
      return cipher.encryptDeterministically(clear, binding(owner, purpose));
    } catch (GeneralSecurityException e) {
      throw VarveException.from(e);
    }
  }

  /** Returns null unless this key encrypted exactly those bytes, for that owner and purpose. */
  byte @Nullable [] decrypt(UUID owner, long purpose, byte[] encrypted) {
    try {
      return cipher.decryptDeterministically(encrypted, binding(owner, purpose));
    } catch (GeneralSecurityException e) {
      return null;
    }
  }

  private static byte[] binding(UUID owner, long purpose) {
    return ByteBuffer.allocate(24)
        .putLong(owner.getMostSignificantBits())
        .putLong(owner.getLeastSignificantBits())
        .putLong(purpose)
        .array();
  }
}

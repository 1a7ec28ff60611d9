package dev.varve.seal;

import com.google.crypto.tink.subtle.PrfHmacJce;
import dev.varve.model.VarveException;
import java.security.GeneralSecurityException;
import javax.crypto.spec.SecretKeySpec;

/** The key store's secret, under which values are hashed and steps are signed. */
final class Secret {
  static final int HASH_BYTES = 16;

  private final SecretKeySpec key;

  Secret(byte[] bytes) {
    key = new SecretKeySpec(bytes, "HMAC");
  }

  /** Returns the HMAC-SHA-256 of a label, a line break and a text, cut to 16 bytes. */
  byte[] hash(Object label, String text) {
    try {
      return new PrfHmacJce("HMACSHA256", key).compute(Key.encode(label + "\n" + text), HASH_BYTES);
    } catch (GeneralSecurityException e) {
      throw VarveException.from(e);
    }
  }
}

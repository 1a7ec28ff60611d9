package dev.varve.audit.store;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.varve.model.VarveException;
import dev.varve.model.merkle.Hash;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts each file with AES-256-GCM. Its name is authenticated too, so no file can stand in for
 * another.
 *
 * <pre>
 * file = "VENC" version:u8 keyId:8 nonce:12 ciphertext tag:16
 * </pre>
 *
 * <p>The key's id, the start of its SHA-256, tells a wrong key from damage.
 */
public final class EncryptedStore implements ObjectStore {
  public static final int KEY_BYTES = 32;

  private static final String MAGIC = "VENC\1";
  private static final int HEADER_BYTES = MAGIC.length() + 8;
  private static final int NONCE_BYTES = 12;
  private static final int TEXT_START = HEADER_BYTES + NONCE_BYTES;
  private static final int TAG_BYTES = 16;

  private final ObjectStore store;
  private final SecretKeySpec key;
  private final byte[] header;
  private final RandomGenerator secrets;

  /** Takes a key of {@link #KEY_BYTES} random bytes, and a secure generator for nonces. */
  public EncryptedStore(ObjectStore store, byte[] key, RandomGenerator secrets) {
    this.secrets = secrets;
    this.store = store;
    this.key = new SecretKeySpec(key, "AES");
    ByteBuffer start = ByteBuffer.allocate(HEADER_BYTES).put(MAGIC.getBytes(US_ASCII));
    this.header = start.put(Hash.of(key).bytes(), 0, start.remaining()).array();
  }

  public static boolean isEncrypted(byte[] file) {
    return startsWith(file, MAGIC);
  }

  @Override
  public byte @Nullable [] get(String name) {
    byte[] file = store.get(name);
    return file == null ? null : decrypt(name, file);
  }

  @Override
  public void put(String name, byte[] content) {
    store.put(name, encrypt(name, content));
  }

  @Override
  public boolean putIfAbsent(String name, byte[] content) {
    return store.putIfAbsent(name, encrypt(name, content));
  }

  @Override
  public List<String> list(String folder) {
    return store.list(folder);
  }

  @Override
  public void delete(String name) {
    store.delete(name);
  }

  @Override
  public boolean isLocked() {
    return store.isLocked();
  }

  private byte[] encrypt(String name, byte[] content) {
    byte[] nonce = new byte[NONCE_BYTES];
    secrets.nextBytes(nonce);
    byte[] file =
        ByteBuffer.allocate(TEXT_START + content.length + TAG_BYTES).put(header).put(nonce).array();
    try {
      cipher(Cipher.ENCRYPT_MODE, name, file).doFinal(content, 0, content.length, file, TEXT_START);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
    return file;
  }

  private byte[] decrypt(String name, byte[] file) {
    if (startsWith(file, "VBAK")) {
      throw VarveException.invalid(
          "that backup is not encrypted: leave out the key, or back up to a new place");
    }
    if (isEncrypted(file) && file.length >= TEXT_START + TAG_BYTES) {
      boolean ownKey = Arrays.equals(file, 0, HEADER_BYTES, header, 0, HEADER_BYTES);
      try {
        byte[] content =
            cipher(Cipher.DECRYPT_MODE, name, file)
                .doFinal(file, TEXT_START, file.length - TEXT_START);
        if (ownKey) {
          return content;
        }
      } catch (AEADBadTagException _) {
        if (!ownKey) {
          throw VarveException.invalid(name + " of the backup is encrypted with another key");
        }
      } catch (GeneralSecurityException e) {
        throw new IllegalStateException(e);
      }
    }
    throw VarveException.corrupt(name + " is damaged: it cannot be decrypted");
  }

  private Cipher cipher(int mode, String name, byte[] file) throws GeneralSecurityException {
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(mode, key, new GCMParameterSpec(8 * TAG_BYTES, file, HEADER_BYTES, NONCE_BYTES));
    cipher.updateAAD(name.getBytes(US_ASCII));
    return cipher;
  }

  private static boolean startsWith(byte[] file, String magic) {
    return new String(file, 0, Math.min(file.length, magic.length()), US_ASCII).equals(magic);
  }
}

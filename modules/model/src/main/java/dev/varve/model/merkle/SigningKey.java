package dev.varve.model.merkle;

import dev.varve.model.ByteWriter;
import dev.varve.model.VarveException;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.Signature;
import java.security.interfaces.EdECPrivateKey;
import java.security.spec.EdECPrivateKeySpec;
import java.security.spec.NamedParameterSpec;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.UUID;

/**
 * The secret that signs a database's checkpoints. Signatures are deterministic, so every holder
 * makes the same checkpoint for the same tree.
 *
 * <p>Its text is two lines: {@code PRIVATE+KEY+NAME+ID+base64(0x01 seed)}, and the public key.
 */
public final class SigningKey {
  private static final String PREFIX = "PRIVATE+KEY+";

  private final PublicKey publicKey;
  private final byte[] seed;

  private SigningKey(PublicKey publicKey, byte[] seed) {
    this.publicKey = publicKey;
    this.seed = seed;
  }

  public static SigningKey generate(UUID database) {
    try {
      KeyPair pair = KeyPairGenerator.getInstance(PublicKey.ALGORITHM).generateKeyPair();
      byte[] x509 = pair.getPublic().getEncoded();
      byte[] key = Arrays.copyOfRange(x509, x509.length - PublicKey.KEY_BYTES, x509.length);
      return new SigningKey(
          new PublicKey(Checkpoint.origin(database), key),
          ((EdECPrivateKey) pair.getPrivate()).getBytes().orElseThrow());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  public static SigningKey parse(String text) {
    List<String> lines = Checkpoint.tidy(text).lines().toList();
    if (lines.size() == 2 && lines.getFirst().matches("PRIVATE\\+KEY\\+\\S+\\+[A-Za-z0-9+/]{44}")) {
      String secret = lines.getFirst();
      SigningKey key =
          new SigningKey(
              PublicKey.parse(lines.getLast()),
              PublicKey.untyped(secret.substring(secret.length() - 44)));
      if (key.publicKey.signed("\n", List.of(key.signature("\n")))) {
        return key;
      }
    }
    throw VarveException.invalid("this is not a signing key, or it is damaged");
  }

  public PublicKey publicKey() {
    return publicKey;
  }

  /** Signs a tree of the database that names this key. */
  public Checkpoint sign(long size, Hash root) {
    return sign(publicKey.name(), size, root);
  }

  public Checkpoint sign(String origin, long size, Hash root) {
    String body = new Checkpoint(origin, size, root, List.of()).body();
    return new Checkpoint(origin, size, root, List.of(signature(body)));
  }

  /** Returns the text that {@link #parse} reads. */
  public String reveal() {
    return PREFIX + publicKey.spell(seed) + "\n" + publicKey + "\n";
  }

  /**
   * Returns the signature line of a note. Its first line must not be the log's origin, so that it
   * cannot pass for a checkpoint.
   */
  public String signNote(String text) {
    if (text.startsWith(publicKey.name())) {
      throw new IllegalArgumentException("only a checkpoint may start with the log's origin");
    }
    return signature(text);
  }

  String signature(String text) {
    try {
      Signature signer = Signature.getInstance(PublicKey.ALGORITHM);
      signer.initSign(
          KeyFactory.getInstance(PublicKey.ALGORITHM)
              .generatePrivate(new EdECPrivateKeySpec(NamedParameterSpec.ED25519, seed)));
      signer.update(text.getBytes(StandardCharsets.UTF_8));
      byte[] bytes =
          new ByteWriter().writeRaw(publicKey.idBytes()).writeRaw(signer.sign()).toArray();
      return Checkpoint.DASH
          + " "
          + publicKey.name()
          + " "
          + Base64.getEncoder().encodeToString(bytes);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}

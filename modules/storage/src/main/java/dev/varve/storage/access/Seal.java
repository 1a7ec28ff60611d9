package dev.varve.storage.access;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.model.codec.Codec;
import dev.varve.runtime.Credentials;
import dev.varve.runtime.Role;
import dev.varve.storage.RefReader;
import java.io.ByteArrayInputStream;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;

/**
 * An admin's signature on the lines that operators have added to the access list. Log members store
 * no proof of who set a ref, so this is what tells those lines from one that was written to a disk.
 *
 * <p>It is a ref of its own, which releases up to 0.5.0 leave alone.
 */
public record Seal(List<String> lines, byte[] certificate, byte[] signature) {
  public static final String REF = "access-seal";

  /**
   * An authority with this among its names has nodes accept only sealed lines. Each node has that
   * certificate in its own credentials, so nothing in storage can turn the check off.
   */
  public static final String REQUIRED = "urn:varve:signed-access";

  /**
   * Says the same to a node or directory that has an earlier certificate of the authority. It has
   * the form of a revocation, so that it reaches them all and is never forgotten.
   */
  public static final AccessList NO_UNSIGNED =
      new AccessList(List.of(), List.of("*unsigned read " + "e".repeat(64)), List.of());

  private static final String ALGORITHM = "SHA256withECDSA";
  private static final Codec<Seal> CODEC = Codec.of(Seal.class);

  /** Tells whether only sealed lines count. */
  public static boolean isRequired(X509Certificate authority, AccessList list) {
    return list.revokedTokens().containsAll(NO_UNSIGNED.revokedTokens()) || isRequiredBy(authority);
  }

  public static boolean isRequiredBy(X509Certificate authority) {
    try {
      Collection<List<?>> names = authority.getSubjectAlternativeNames();
      return names != null && names.stream().anyMatch(name -> name.contains(REQUIRED));
    } catch (GeneralSecurityException e) {
      throw new VarveException(ErrorCode.INVALID, "cannot read the authority's names: " + e, e);
    }
  }

  /** Returns the value for the ref. */
  public static byte[] sign(List<String> lines, UUID database, Credentials admin) {
    try {
      Signature signature = Signature.getInstance(ALGORITHM);
      signature.initSign(admin.key());
      signature.update(text(lines, database));
      return CODEC.encode(new Seal(lines, admin.certificate().getEncoded(), signature.sign()));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Returns nothing unless the signer is an admin of this cluster whose serial is not revoked. */
  public static Optional<List<String>> linesIn(
      RefReader.Ref ref, UUID database, X509Certificate authority, Predicate<BigInteger> revoked) {
    try {
      Seal seal = CODEC.decode(ref.bytes());
      X509Certificate signer =
          (X509Certificate)
              CertificateFactory.getInstance("X.509")
                  .generateCertificate(new ByteArrayInputStream(seal.certificate));
      signer.verify(authority.getPublicKey());
      Signature signature = Signature.getInstance(ALGORITHM);
      signature.initVerify(signer);
      signature.update(text(seal.lines, database));
      return signature.verify(seal.signature)
              && Credentials.holder(signer).role() == Role.ADMIN
              && !revoked.test(signer.getSerialNumber())
          ? Optional.of(seal.lines)
          : Optional.empty();
    } catch (GeneralSecurityException | VarveException unreadable) {
      return Optional.empty();
    }
  }

  private static byte[] text(List<String> lines, UUID database) {
    return ("varve-access/1\n" + database + "\n" + String.join("\n", lines))
        .getBytes(StandardCharsets.UTF_8);
  }
}

package dev.varve.runtime;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;

/**
 * What a node proves itself with: a PEM file with its certificate, the cluster authority's
 * certificate and its own elliptic-curve key, in that order. The certificate's common name is the
 * node's name, and its organisational unit is the role.
 */
public record Credentials(X509Certificate certificate, X509Certificate authority, PrivateKey key) {
  private static final String BEGIN_KEY = "-----BEGIN PRIVATE KEY-----";
  private static final String END_KEY = "-----END PRIVATE KEY-----";

  public static Credentials load(Path pem) {
    try {
      String text = Files.readString(pem);
      int begin = text.indexOf(BEGIN_KEY);
      int end = text.indexOf(END_KEY);
      if (begin < 0 || end < begin) {
        throw VarveException.invalid(pem + " holds no private key");
      }
      List<X509Certificate> chain =
          CertificateFactory.getInstance("X.509")
              .generateCertificates(
                  new ByteArrayInputStream(
                      text.substring(0, begin).getBytes(StandardCharsets.UTF_8)))
              .stream()
              .map(X509Certificate.class::cast)
              .toList();
      if (chain.isEmpty()) {
        throw VarveException.invalid(pem + " holds no certificate before its key");
      }
      byte[] key = Base64.getMimeDecoder().decode(text.substring(begin + BEGIN_KEY.length(), end));
      return new Credentials(
          chain.getFirst(),
          chain.getLast(),
          KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(key)));
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      throw new VarveException(
          ErrorCode.INVALID, "cannot read credentials from " + pem + ": " + e, e);
    }
  }

  /** Returns the text that {@link #load} reads. */
  public String toPem() throws GeneralSecurityException {
    return block("CERTIFICATE", certificate.getEncoded())
        + block("CERTIFICATE", authority.getEncoded())
        + block("PRIVATE KEY", key.getEncoded());
  }

  /** Returns who these credentials say their holder is. */
  public Network.Caller holder() {
    return holder(certificate);
  }

  @Override
  public String toString() {
    return "Credentials[" + certificate.getSubjectX500Principal() + "]";
  }

  /**
   * Checks that the holder of a certificate, met at an address, may be sent the calls for it. Every
   * connection between processes passes this before its first request.
   */
  public static void checkServer(Address meant, Network.Caller holder) {
    if (holder.role() == Role.PEER) {
      throw new VarveException(
          ErrorCode.FORBIDDEN, "it holds a peer's credentials, and peers serve no other node");
    }
    Objects.requireNonNull(meant.node(), "a call must name the node that it is for");
    meant.checkReached(holder);
  }

  /** Returns whom a certificate names. */
  public static Network.Caller holder(X509Certificate certificate) {
    String subject = certificate.getSubjectX500Principal().getName();
    try {
      Map<String, String> fields = new HashMap<>();
      for (Rdn field : new LdapName(subject).getRdns()) {
        fields.put(field.getType(), field.getValue().toString());
      }
      return new Network.Caller(
          fields.getOrDefault("CN", subject),
          Role.valueOf(fields.getOrDefault("OU", "").toUpperCase(Locale.ROOT)));
    } catch (InvalidNameException | IllegalArgumentException e) {
      throw new VarveException(
          ErrorCode.UNAUTHORIZED, "the certificate of " + subject + " names no role", e);
    }
  }

  private static String block(String label, byte[] bytes) {
    return "-----BEGIN "
        + label
        + "-----\n"
        + Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(bytes)
        + "\n-----END "
        + label
        + "-----\n";
  }
}

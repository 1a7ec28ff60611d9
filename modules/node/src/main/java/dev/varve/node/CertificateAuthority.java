package dev.varve.node;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Credentials;
import dev.varve.runtime.Role;
import dev.varve.runtime.SmallFiles;
import dev.varve.storage.access.Seal;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.CRLNumber;
import org.bouncycastle.asn1.x509.CRLReason;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v2CRLBuilder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/**
 * Signs the credentials of one cluster's nodes.
 *
 * <p>Certificates are valid at any date, because a node whose clock jumps must keep its
 * connections. They end only by being listed in {@link dev.varve.runtime.Revocations}.
 */
public final class CertificateAuthority {
  private static final Date FIRST = Date.from(Instant.EPOCH);

  /** RFC 5280's spelling of "no expiry". */
  private static final Date LAST = Date.from(Instant.parse("9999-12-31T23:59:59Z"));

  /** The place of cRLSign among a certificate's key usages. */
  private static final int CRL_SIGN = 6;

  private final Credentials own;

  private CertificateAuthority(Credentials own) {
    this.own = own;
  }

  public static CertificateAuthority create() {
    KeyPair keys = newKeys();
    X500Name name =
        new X500NameBuilder().addRDN(BCStyle.CN, "Varve authority " + UUID.randomUUID()).build();
    X509Certificate certificate = sign(name, keys, name, keys.getPublic(), newSerial(), List.of());
    return new CertificateAuthority(new Credentials(certificate, certificate, keys.getPrivate()));
  }

  public static CertificateAuthority load(Path pem) {
    return new CertificateAuthority(Credentials.load(pem));
  }

  /** Writes the authority's key to a file that only its owner can read. */
  public void save(Path pem) {
    write(own, pem);
  }

  /** Refuses what no HTTPS client could match: anything but an IP address or a name in the DNS. */
  public static void checkHost(String host) {
    if (!IPAddress.isValidIPv4(host)
        && !IPAddress.isValidIPv6(host)
        && !host.matches("(\\*\\.)?[\\w-]+(\\.[\\w-]+)*\\.?")) {
      throw VarveException.invalid(
          "\"%s\" is not a host: give a name such as db.example, in ASCII, or an IP address, with no port"
              .formatted(host));
    }
  }

  /**
   * Makes new credentials.
   *
   * @param hosts the names and addresses under which HTTPS clients will reach the holder
   */
  public Credentials issue(String name, Role role, List<String> hosts) {
    KeyPair keys = newKeys();
    X500Name subject =
        new X500NameBuilder().addRDN(BCStyle.OU, role.label()).addRDN(BCStyle.CN, name).build();
    return new Credentials(
        sign(subject, keys.getPublic(), newSerial(), hosts), own.certificate(), keys.getPrivate());
  }

  /** Writes new credentials to a file that only its owner can read. */
  public void issue(String name, Role role, Path pem, String... hosts) {
    write(issue(name, role, List.of(hosts)), pem);
  }

  /** Writes new credentials with the name, role and hosts of some old ones. */
  public void reissue(Credentials old, Path pem) {
    write(issue(old.holder().name(), old.holder().role(), hosts(old)), pem);
  }

  /**
   * Returns this authority with a certificate that has today's extensions. Its name and key stay,
   * so each of the two certificates vouches for whatever the other does.
   */
  public CertificateAuthority resigned() {
    X509Certificate old = own.certificate();
    X509Certificate certificate = sign(subject(old), old.getPublicKey(), newSerial(), List.of());
    return new CertificateAuthority(new Credentials(certificate, certificate, own.key()));
  }

  /**
   * Writes the same credentials with today's extensions. The serial number stays, so that one
   * revocation covers the old certificate and the new.
   */
  public void resign(Credentials old, Path pem) {
    X509Certificate before = old.certificate();
    try {
      before.verify(own.certificate().getPublicKey());
    } catch (GeneralSecurityException e) {
      throw new VarveException(ErrorCode.INVALID, pem + " is from another authority", e);
    }
    X509Certificate after =
        sign(subject(before), before.getPublicKey(), before.getSerialNumber(), hosts(old));
    write(new Credentials(after, own.certificate(), old.key()), pem);
  }

  /** Tells whether clients take its lists. Release 0.3.0 made authorities that lack that usage. */
  public boolean maySignLists() {
    boolean[] usage = own.certificate().getKeyUsage();
    return usage == null || usage[CRL_SIGN];
  }

  /**
   * Signs a certificate revocation list, in DER. Like a certificate, it is valid at any date. A
   * client that has two lists believes the later, so each revocation adds a second to the date.
   */
  public byte[] revocationList(Set<BigInteger> serials) {
    try {
      X509v2CRLBuilder builder =
          new X509v2CRLBuilder(
                  subject(own.certificate()), Date.from(Instant.ofEpochSecond(serials.size())))
              .setNextUpdate(LAST)
              .addExtension(
                  Extension.cRLNumber, false, new CRLNumber(BigInteger.valueOf(serials.size())))
              .addExtension(
                  Extension.authorityKeyIdentifier,
                  false,
                  new JcaX509ExtensionUtils()
                      .createAuthorityKeyIdentifier(own.certificate().getPublicKey()));
      serials.stream()
          .sorted()
          .forEach(one -> builder.addCRLEntry(one, FIRST, CRLReason.unspecified));
      return builder
          .build(new JcaContentSignerBuilder("SHA256withECDSA").build(own.key()))
          .getEncoded();
    } catch (IOException | GeneralSecurityException | OperatorCreationException e) {
      throw new IllegalStateException(e);
    }
  }

  private static X500Name subject(X509Certificate certificate) {
    return X500Name.getInstance(certificate.getSubjectX500Principal().getEncoded());
  }

  private static BigInteger newSerial() {
    return new BigInteger(127, new SecureRandom());
  }

  private static List<String> hosts(Credentials old) {
    try {
      Collection<List<?>> names = old.certificate().getSubjectAlternativeNames();
      return names == null
          ? List.of()
          : names.stream().map(name -> (String) name.getLast()).toList();
    } catch (CertificateParsingException e) {
      throw new VarveException(ErrorCode.INVALID, "cannot read the hosts of " + old + ": " + e, e);
    }
  }

  private static KeyPair newKeys() {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      return generator.generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private X509Certificate sign(
      X500Name subject, PublicKey key, BigInteger serial, List<String> hosts) {
    KeyPair keys = new KeyPair(own.certificate().getPublicKey(), own.key());
    return sign(subject(own.certificate()), keys, subject, key, serial, hosts);
  }

  /** Strict clients, such as Python 3.13, demand the key identifiers and usage of RFC 5280. */
  private static X509Certificate sign(
      X500Name issuer,
      KeyPair issuerKeys,
      X500Name subject,
      PublicKey key,
      BigInteger serial,
      List<String> hosts) {
    boolean authority = issuer.equals(subject);
    try {
      JcaX509ExtensionUtils identifiers = new JcaX509ExtensionUtils();
      X509v3CertificateBuilder builder =
          new JcaX509v3CertificateBuilder(issuer, serial, FIRST, LAST, subject, key)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(authority))
              .addExtension(
                  Extension.keyUsage,
                  true,
                  new KeyUsage(
                      authority
                          ? KeyUsage.keyCertSign | KeyUsage.cRLSign
                          : KeyUsage.digitalSignature))
              .addExtension(
                  Extension.subjectKeyIdentifier,
                  false,
                  identifiers.createSubjectKeyIdentifier(key))
              .addExtension(
                  Extension.authorityKeyIdentifier,
                  false,
                  identifiers.createAuthorityKeyIdentifier(issuerKeys.getPublic()));
      if (authority) {
        builder.addExtension(
            Extension.subjectAlternativeName,
            false,
            new GeneralNames(
                new GeneralName(GeneralName.uniformResourceIdentifier, Seal.REQUIRED)));
      } else if (!hosts.isEmpty()) {
        builder.addExtension(
            Extension.subjectAlternativeName,
            false,
            new GeneralNames(
                hosts.stream()
                    .map(host ->
                        new GeneralName(
                            IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName,
                            host))
                    .toArray(GeneralName[]::new)));
      }
      return new JcaX509CertificateConverter()
          .getCertificate(
              builder.build(
                  new JcaContentSignerBuilder("SHA256withECDSA").build(issuerKeys.getPrivate())));
    } catch (IOException | GeneralSecurityException | OperatorCreationException e) {
      throw new IllegalStateException(e);
    }
  }

  private static void write(Credentials credentials, Path pem) {
    try {
      Files.createDirectories(pem.toAbsolutePath().getParent());
      SmallFiles.replace(pem, credentials.toPem());
    } catch (IOException | GeneralSecurityException e) {
      throw new VarveException(
          ErrorCode.INVALID, "cannot write credentials to " + pem + ": " + e, e);
    }
  }
}

package dev.varve.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Credentials;
import dev.varve.runtime.Host;
import dev.varve.runtime.Revocations;
import dev.varve.runtime.Role;
import dev.varve.runtime.Rpc;
import dev.varve.runtime.Unit;
import dev.varve.runtime.system.SystemHost;
import java.io.IOException;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.cert.X509CRLHolder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateAuthorityTest {
  private static final Rpc<Unit, Unit> PING = Rpc.open("ping", Unit.class, Unit.class);
  private static final String AUTHORITY = "CN=Varve authority";

  @Test
  void newCertificatesHaveWhatStrictClientsDemand() {
    assertStrict(CertificateAuthority.create().issue("peer-1", Role.PEER, List.of("localhost")));
  }

  @Test
  void aListWithMoreRevocationsHasALaterDate() throws IOException {
    CertificateAuthority authority = CertificateAuthority.create();
    X509CRLHolder before = new X509CRLHolder(authority.revocationList(Set.of()));
    X509CRLHolder after = new X509CRLHolder(authority.revocationList(Set.of(BigInteger.TEN)));
    assertThat(after.getThisUpdate()).isAfter(before.getThisUpdate()).isInThePast();
  }

  @Test
  void reissuedCertificatesAreStrictAndWorkBesideTheOldOnes(@TempDir Path dir) throws Exception {
    KeyPair root = KeyPairGenerator.getInstance("EC").generateKeyPair();
    KeyPair keys = KeyPairGenerator.getInstance("EC").generateKeyPair();
    X509Certificate anchor = asRelease2(AUTHORITY, root, root);
    Credentials old =
        new Credentials(asRelease2("OU=storage,CN=node", keys, root), anchor, keys.getPrivate());
    Path pem = dir.resolve("pem");
    Files.writeString(pem, new Credentials(anchor, anchor, root.getPrivate()).toPem());

    CertificateAuthority.load(pem).resigned().resign(old, pem);
    Credentials reissued = Credentials.load(pem);
    assertStrict(reissued);
    assertThat(Revocations.entry(reissued)).isEqualTo(Revocations.entry(old));
    assertThat(ping(old, reissued)).isEqualTo(Unit.UNIT);
    assertThat(ping(reissued, old)).isEqualTo(Unit.UNIT);
  }

  private static void assertStrict(Credentials credentials) {
    assertThat(credentials.certificate().getNonCriticalExtensionOIDs())
        .contains(Extension.authorityKeyIdentifier.getId());
    assertThat(credentials.authority().getNonCriticalExtensionOIDs())
        .contains(Extension.subjectKeyIdentifier.getId());
    assertThat(credentials.authority().getKeyUsage()[5]).as("keyCertSign").isTrue();
  }

  private static Unit ping(Credentials from, Credentials to) throws IOException {
    Cluster cluster = new Cluster(UUID.randomUUID(), List.of());
    Address address;
    try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = new Address("127.0.0.1", free.getLocalPort(), "node");
    }
    try (Host server = SystemHost.start("node", cluster, address, null, to);
        Host client = SystemHost.start("client", cluster, null, null, from)) {
      server.network().serve(PING, (_, _) -> Unit.done());
      return client.await(client.network().call(address, PING, Unit.UNIT, Duration.ofSeconds(30)));
    }
  }

  /** Release 0.2.0 gave a certificate no key identifier and no key usage. */
  private static X509Certificate asRelease2(String subject, KeyPair keys, KeyPair signer)
      throws Exception {
    return new JcaX509CertificateConverter()
        .getCertificate(
            new JcaX509v3CertificateBuilder(
                    new X500Name(AUTHORITY),
                    BigInteger.valueOf(subject.length()),
                    Date.from(Instant.EPOCH),
                    Date.from(Instant.parse("9999-12-31T23:59:59Z")),
                    new X500Name(subject),
                    keys.getPublic())
                .addExtension(
                    Extension.basicConstraints,
                    true,
                    new BasicConstraints(subject.equals(AUTHORITY)))
                .build(new JcaContentSignerBuilder("SHA256withECDSA").build(signer.getPrivate())));
  }
}

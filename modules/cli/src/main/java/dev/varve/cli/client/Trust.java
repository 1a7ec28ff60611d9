package dev.varve.cli.client;

import dev.varve.cli.directory.ClusterDir;
import dev.varve.runtime.Revocations;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.cert.CertPathValidatorException;
import java.security.cert.Certificate;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.PKIXCertPathChecker;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.Set;
import java.util.function.Supplier;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** Whom an HTTPS call may reach: those whom the authority has certified and not revoked. */
public final class Trust {
  private final Supplier<Certificate> authority;
  private final Supplier<Revocations> revocations;
  private Set<BigInteger> refused = Set.of();
  private @Nullable SSLSocketFactory sockets;

  /** Neither is asked for before the first call over HTTPS. */
  public Trust(Supplier<Certificate> authority, Supplier<Revocations> revocations) {
    this.authority = authority;
    this.revocations = revocations;
  }

  public Trust(ClusterDir dir) {
    this(dir::authority, () -> Revocations.beside(dir.clusterFile()));
  }

  /** Connections and sessions belong to their factory, so a new one leaves them all behind. */
  public synchronized SSLSocketFactory sockets() {
    Set<BigInteger> revoked = revocations.get().serials();
    if (sockets == null || !revoked.equals(refused)) {
      sockets = refusing(revoked);
      refused = revoked;
    }
    return sockets;
  }

  private SSLSocketFactory refusing(Set<BigInteger> revoked) {
    try {
      PKIXBuilderParameters parameters =
          new PKIXBuilderParameters(
              Set.of(new TrustAnchor((X509Certificate) authority.get(), null)), null);
      parameters.setRevocationEnabled(false);
      parameters.addCertPathChecker(new NotRevoked(revoked));
      TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
      trust.init(new CertPathTrustManagerParameters(parameters));
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return context.getSocketFactory();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private static final class NotRevoked extends PKIXCertPathChecker {
    private final Set<BigInteger> revoked;

    NotRevoked(Set<BigInteger> revoked) {
      this.revoked = revoked;
    }

    @Override
    public void check(Certificate certificate, Collection<String> unresolved)
        throws CertPathValidatorException {
      if (revoked.contains(((X509Certificate) certificate).getSerialNumber())) {
        throw new CertPathValidatorException("its certificate has been revoked");
      }
    }

    @Override
    public void init(boolean forward) {}

    @Override
    public boolean isForwardCheckingSupported() {
      return false;
    }

    @Override
    public Set<String> getSupportedExtensions() {
      return Set.of();
    }
  }
}

package dev.varve.cli.directory;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.node.CertificateAuthority;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Revocations;
import dev.varve.runtime.SmallFiles;
import dev.varve.storage.RefReader;
import dev.varve.storage.Refs;
import dev.varve.storage.access.AccessList;
import dev.varve.storage.tail.TailClient;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509CRL;
import java.util.Base64;
import java.util.Set;
import java.util.function.Supplier;

/**
 * The revoked certificates as a CRL in PEM, for HTTPS clients. Only the operator's directory can
 * sign it, so the cluster keeps a copy for its nodes to serve.
 */
public record RevocationList(ClusterDir dir) {
  public Path file() {
    return dir.authorityCertificate().resolveSibling("authority.crl");
  }

  /** Returns the way in which a node gets the cluster's copy, which blocks. */
  public static Supplier<byte[]> served(Host host, Cluster cluster) {
    TailClient tail = new TailClient(host, cluster);
    return () -> {
      RefReader.Ref ref = host.await(tail.peek(AccessList.CRL_REF));
      if (ref.version() == 0) {
        throw new VarveException(
            ErrorCode.NOT_READY, "the cluster has no such list yet: run \"varve token sync\"");
      }
      return ref.bytes();
    };
  }

  /** Brings the file up to the directory's revocations, if the authority's key is here. */
  public void refresh() {
    Path key = dir.credentials("authority");
    Set<BigInteger> serials = Revocations.beside(dir.clusterFile()).serials();
    try {
      if (Files.exists(key) && !(Files.exists(file()) && lists(read(), serials))) {
        byte[] der = CertificateAuthority.load(key).revocationList(serials);
        SmallFiles.publish(
            file(),
            "-----BEGIN X509 CRL-----\n%s\n-----END X509 CRL-----\n"
                .formatted(Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(der)));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Gives the cluster the file, unless its copy already lists all that the directory does. */
  public void publish(Host admin, Refs refs) {
    refresh();
    Set<BigInteger> serials = Revocations.beside(dir.clusterFile()).serials();
    boolean done = !Files.exists(dir.credentials("authority"));
    while (!done) {
      RefReader.Ref ref = admin.await(refs.read(AccessList.CRL_REF));
      done =
          lists(ref.bytes(), serials)
              || admin.await(refs.compareAndSet(AccessList.CRL_REF, ref.version(), read()));
    }
  }

  private byte[] read() {
    try {
      return Files.readAllBytes(file());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean lists(byte[] pem, Set<BigInteger> serials) {
    try {
      return CertificateFactory.getInstance("X.509").generateCRL(new ByteArrayInputStream(pem))
              instanceof X509CRL list
          && serials.stream().allMatch(serial -> list.getRevokedCertificate(serial) != null);
    } catch (GeneralSecurityException unreadable) {
      return false;
    }
  }
}

package dev.varve.cli.directory;

import dev.varve.model.VarveException;
import dev.varve.node.CertificateAuthority;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Credentials;
import dev.varve.runtime.Role;
import dev.varve.runtime.SmallFiles;
import dev.varve.storage.access.AccessList;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Carries a lost cluster's authority and tokens over to the one that replaces it, so that
 * applications need no new secrets. The certificates of its own nodes are revoked.
 */
public record KeptCredentials(ClusterDir from) {
  public static final String OPTION = "--credentials-from";
  public static final String DESCRIPTION =
      "Keep the authority, certificates and tokens of this directory, which is the lost cluster's.";

  /** The setting that names the database whose credentials a directory has kept. */
  public static final String SETTING = "credentialsFrom";

  /** Throws unless the directory has all that it takes. */
  public KeptCredentials {
    from.cluster();
    CertificateAuthority.load(from.credentials("authority"));
  }

  /** Another cluster's credentials would lack the backup's revocations, and let strangers in. */
  public static void checkAreOf(UUID database, @Nullable String keptFrom) {
    if (keptFrom != null && !keptFrom.equals(database.toString())) {
      throw VarveException.invalid(
          "those credentials are of database %s, and the backup is of %s"
              .formatted(keptFrom, database));
    }
  }

  /** Fills a directory that is being made. */
  void copyTo(ClusterDir dir) throws IOException {
    CertificateAuthority authority = CertificateAuthority.load(from.credentials("authority"));
    authority.save(dir.credentials("authority"));
    AccessFiles access = new AccessFiles(dir);
    AccessList kept = new AccessFiles(from).read();
    access.extend(_ -> kept);
    dir.addedTokens().write(kept.tokens());
    if (Files.exists(from.adminToken())) {
      SmallFiles.replace(dir.adminToken(), Files.readString(from.adminToken()));
    }
    List<String> listed = from.cluster().nodes().stream().map(Cluster.Node::name).toList();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(from.credentials(), "*.pem")) {
      for (Path pem : files) {
        if (pem.equals(from.credentials("authority"))) {
          continue;
        }
        Credentials held = Credentials.load(pem);
        Role role = held.holder().role();
        if ((role == Role.PEER || role == Role.ADMIN) && !listed.contains(held.holder().name())) {
          SmallFiles.replace(dir.credentials().resolve(pem.getFileName()), Files.readString(pem));
        } else {
          access.revoke(held);
        }
      }
    }

    dir.set(SETTING, from.cluster().database());
  }
}

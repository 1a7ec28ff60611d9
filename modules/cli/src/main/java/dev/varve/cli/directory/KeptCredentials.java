package dev.varve.cli.directory;

import dev.varve.cli.output.Console;
import dev.varve.model.VarveException;
import dev.varve.node.CertificateAuthority;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Credentials;
import dev.varve.runtime.Role;
import dev.varve.runtime.SmallFiles;
import dev.varve.server.auth.Token;
import dev.varve.storage.access.AccessList;
import dev.varve.storage.access.Seal;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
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

  /** The setting that names the lost cluster's nodes. */
  private static final String FORMER_NODES = "formerNodes";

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

  /** Revokes the certificates that the lost nodes were given after their directory was copied. */
  public static void revokeFormerNodes(ClusterDir dir, List<String> replacements) {
    List<String> nodes =
        List.of(Objects.requireNonNullElse(dir.setting(FORMER_NODES), "").split(",", -1));
    List<String> theirs =
        replacements.stream().filter(entry -> nodes.contains(Replacements.name(entry))).toList();
    new AccessFiles(dir).extend(_ -> new AccessList(List.of(), List.of(), theirs));
  }

  /** Adds the tokens and revocations, which may have changed since the directory was made. */
  public void copyAccessTo(ClusterDir dir) {
    AccessFiles access = new AccessFiles(dir);
    AccessList all = new AccessFiles(from).read();
    // Until an older cluster's credentials are reissued, a sound line may be unsigned.
    boolean checked =
        Seal.isRequired(Credentials.load(from.credentials("authority")).authority(), all);
    List<String> unsealed = checked ? from.unsealedTokens().read() : List.of();
    unsealed.stream()
        .filter(all.tokens()::contains)
        .forEach(line ->
            Console.note(Token.parse(line).name() + " is not kept, since no admin had signed it"));
    AccessList kept =
        new AccessList(
            all.tokens().stream().filter(line -> !unsealed.contains(line)).toList(),
            all.revokedTokens(),
            all.revokedCertificates());
    // Applications keep their files, whose certificate of the authority may ask for no signatures.
    access.extend(_ -> checked ? AccessList.EMPTY : Seal.NO_UNSIGNED);
    access.adopt(kept);
    new UnfinishedRevocations(from).read().forEach(new UnfinishedRevocations(dir)::add);
  }

  /** Fills a directory that is being made. */
  void copyTo(ClusterDir dir) throws IOException {
    CertificateAuthority authority = CertificateAuthority.load(from.credentials("authority"));
    authority.resigned().save(dir.credentials("authority"));
    copyAccessTo(dir);
    AccessFiles access = new AccessFiles(dir);
    if (Files.exists(from.adminToken())) {
      SmallFiles.replace(dir.adminToken(), Files.readString(from.adminToken()));
    }
    List<String> listed = from.cluster().nodes().stream().map(Cluster.Node::name).toList();
    Set<String> nodes = new TreeSet<>(listed);
    listed.stream()
        .filter(name -> !Files.exists(from.credentials(name)))
        .forEach(name ->
            Console.note(
                "%s is missing, so the first certificate of the lost node %s is NOT revoked"
                    .formatted(from.credentials(name), name)));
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
          nodes.add(held.holder().name());
        }
      }
    }
    dir.set(FORMER_NODES, String.join(",", nodes));
    dir.set(SETTING, from.cluster().database());
  }
}

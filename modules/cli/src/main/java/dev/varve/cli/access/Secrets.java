package dev.varve.cli.access;

import dev.varve.cli.directory.AccessFiles;
import dev.varve.cli.directory.AccessSeal;
import dev.varve.cli.directory.ClusterDir;
import dev.varve.cli.directory.DirOption;
import dev.varve.cli.directory.RevocationList;
import dev.varve.cli.directory.UnfinishedRevocations;
import dev.varve.cli.output.Console;
import dev.varve.model.VarveException;
import dev.varve.node.CertificateAuthority;
import dev.varve.node.KeyFiles;
import dev.varve.quorum.QuorumClient;
import dev.varve.quorum.protocol.LogConfig;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Credentials;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.storage.Refs;
import dev.varve.storage.access.Seal;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that issue, revoke and replace a cluster's certificates and its signing key. */
public final class Secrets {
  private Secrets() {}

  @Command(
      name = "credentials",
      description =
          "Issue credentials for an unlisted node or an application; revoke or replace any.")
  public static final class Certificates implements Callable<Integer> {
    @Mixin private final DirOption dirOption = new DirOption();

    @Parameters(
        arity = "0..1",
        paramLabel = "NAME",
        description = "Recorded in the author of its transactions.")
    private String name = "";

    @Option(names = "--role", paramLabel = "ROLE", description = "Default: peer.")
    private Role role = Role.PEER;

    @Option(
        names = "--host",
        split = ",",
        paramLabel = "HOST",
        description = "The names under which HTTPS clients reach it.")
    private List<String> hosts = new ArrayList<>();

    @Option(names = "--revoke", description = "Make nodes refuse NAME's present credentials.")
    private boolean revoke;

    @Option(
        names = "--replace",
        description =
            "Revoke them, and issue new ones with the same role and, unless --host is given, the same hosts.")
    private boolean replace;

    @Option(
        names = "--reissue",
        description = "With no NAME: sign every certificate again, with the same keys.")
    private boolean reissue;

    @Override
    public Integer call() throws IOException {
      ClusterDir dir = dirOption.get();
      if (reissue != name.isEmpty() || (reissue && (revoke || replace))) {
        throw VarveException.invalid("give a NAME, or else only --reissue");
      }
      if (reissue) {
        prepareForSeals(dir);
        Console.print("Reissued " + Console.count(dir.resignCertificates(), "certificate"));
        Console.note(
            "Give HTTPS clients %s, and restart each node with its new file, in any order."
                .formatted(dir.authorityCertificate()));
        return 0;
      }
      hosts.forEach(CertificateAuthority::checkHost);
      Path pem = dir.credentials(name);
      CertificateAuthority authority = CertificateAuthority.load(dir.credentials("authority"));
      if (!revoke && !replace) {
        dir.checkNewName(name);
        authority.issue(name, role, pem, hosts.toArray(String[]::new));
        Console.print(pem.toString());
        new AccessSync(dir).announceCertificates();
        return 0;
      }
      Credentials old = Credentials.load(pem);
      if (old.certificate().equals(old.authority())) {
        throw VarveException.invalid(
            "the authority cannot be revoked: restore a backup into a new cluster");
      }
      if (name.equals("admin") && !replace) {
        throw VarveException.invalid("the commands need admin's credentials: use --replace");
      }
      new AccessFiles(dir).revoke(old);
      RevocationList list = new RevocationList(dir);
      list.refresh();
      if (replace && hosts.isEmpty()) {
        authority.reissue(old, pem);
      } else if (replace) {
        authority.issue(
            old.holder().name(), old.holder().role(), pem, hosts.toArray(String[]::new));
      }
      new AccessSync(dir)
          .shutOut(new UnfinishedRevocations.Holder(UnfinishedRevocations.Kind.CERTIFICATE, name));
      Console.print(replace ? pem.toString() : "Revoked " + name);
      Console.note(
          "HTTPS clients refuse the old certificate once they have %s, which nodes serve as /authority.crl.%s"
              .formatted(
                  list.file(),
                  authority.maySignLists()
                      ? ""
                      : " They will not take it from this authority until you run \"varve credentials --reissue\"."));
      if (replace) {
        Console.note("Restart " + name + " with the new credentials.");
      }
      return 0;
    }
  }

  /** From now on nodes refuse unsigned tokens, which must not surprise anybody. */
  private static void prepareForSeals(ClusterDir dir) {
    if (Seal.isRequiredBy(Credentials.load(dir.credentials("authority")).authority())) {
      return;
    }
    try {
      new AccessSync(dir).merge();
    } catch (VarveException e) {
      throw new VarveException(
          e.code(),
          "storage could not be asked for unsigned tokens, so nothing was reissued: %s. Start it with its present credentials, and run this again"
              .formatted(e.getMessage()),
          e);
    }
    try (Host admin = dir.admin()) {
      Refs refs = new QuorumClient(admin, dir.cluster(), LogConfig.defaults()).refs();
      List<String> problems = new AccessSeal(dir).problems(name -> admin.await(refs.read(name)));
      if (!problems.isEmpty()) {
        throw VarveException.invalid(
            "nodes with reissued credentials accept only signed tokens, so nothing was reissued:\n  "
                + String.join("\n  ", problems));
      }
      new AccessFiles(dir).extend(_ -> Seal.NO_UNSIGNED);
      AccessSync.merge(dir, admin);
    }
  }

  @Command(
      name = "rekey",
      description = "Replace the key that signs checkpoints, and print the new public key.")
  public static final class Rekey implements Callable<Integer> {
    @Mixin private final DirOption dirOption = new DirOption();

    @Override
    public Integer call() throws IOException {
      ClusterDir dir = dirOption.get();
      Path keys = dir.keys();
      Cluster cluster = dir.isEmbedded() ? dir.embedded() : dir.cluster();
      Console.print(KeyFiles.create(keys, cluster.database()).toString());
      Console.note(
          "Give auditors %s. Indexers on other machines follow once %s is copied to them."
              .formatted(keys.resolve(KeyFiles.PUBLIC), keys.resolve(KeyFiles.SECRET)));
      return 0;
    }
  }
}

package dev.varve.cli;

import dev.varve.model.VarveException;
import dev.varve.node.CertificateAuthority;
import dev.varve.node.KeyFiles;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Credentials;
import dev.varve.runtime.Revocations;
import dev.varve.runtime.Role;
import dev.varve.runtime.SmallFiles;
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
final class Secrets {
  private Secrets() {}

  @Command(
      name = "credentials",
      description =
          "Issue credentials for an unlisted node or an application; revoke or replace any.")
  static final class Certificates implements Callable<Integer> {
    @Mixin private final DirOption dirOption = new DirOption();

    @Parameters(paramLabel = "NAME", description = "Recorded in the author of its transactions.")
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
        description = "Revoke them, and issue new ones with the same role and hosts.")
    private boolean replace;

    @Override
    public Integer call() throws IOException, InterruptedException {
      ClusterDir dir = dirOption.get();
      Path pem = dir.credentials(name);
      CertificateAuthority authority = CertificateAuthority.load(dir.credentials("authority"));
      if (!revoke && !replace) {
        dir.checkNewName(name);
        authority.issue(name, role, pem, hosts.toArray(String[]::new));
        Console.print(pem.toString());
        return 0;
      }
      Credentials old = Credentials.load(pem);
      if (old.certificate().equals(old.authority())) {
        throw VarveException.invalid(
            "the authority cannot be revoked: restore a backup into a new cluster");
      }
      Path list = dir.clusterFile().resolveSibling(Revocations.FILE);
      List<String> entries = new ArrayList<>(Revocations.beside(dir.clusterFile()).read());
      entries.add(Revocations.entry(old));
      SmallFiles.publish(list, Revocations.text(entries));
      if (replace) {
        authority.reissue(old, pem);
      }
      Thread.sleep(Revocations.RELOAD);
      Console.print(replace ? pem.toString() : "Revoked " + name);
      Console.note(
          "Nodes on other machines follow once " + list + " is copied beside their cluster file.");
      if (replace) {
        Console.note("Restart " + name + " with the new credentials.");
      }
      return 0;
    }
  }

  @Command(
      name = "rekey",
      description = "Replace the key that signs checkpoints, and print the new public key.")
  static final class Rekey implements Callable<Integer> {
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

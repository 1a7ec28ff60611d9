package dev.varve.cli.directory;

import dev.varve.audit.backup.Backup;
import dev.varve.cli.output.Console;
import dev.varve.index.root.Catalog;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.node.CertificateAuthority;
import dev.varve.node.Embedded;
import dev.varve.node.KeyFiles;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.ClusterFile;
import dev.varve.runtime.Credentials;
import dev.varve.runtime.Era;
import dev.varve.runtime.Host;
import dev.varve.runtime.Revocations;
import dev.varve.runtime.Role;
import dev.varve.runtime.SmallFiles;
import dev.varve.runtime.Unit;
import dev.varve.runtime.system.SystemHost;
import dev.varve.server.auth.TokenFile;
import dev.varve.storage.tail.TailClient;
import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.GeneralSecurityException;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The directory of one cluster. Logs and pid files are outside the nodes' own folders, which may be
 * emptied or put back from a copy.
 */
public record ClusterDir(Path root) {
  /** The setting that says, until the database has been created, whether it will be importing. */
  public static final String CREATE_IMPORTING = "createImporting";

  /** The setting that names the backup of a restore that has not finished. */
  public static final String RESTORING = "restoring";

  public static final String INDEX_AFTER = "indexAfter";
  private static final String RETIRED = "retired.";
  private static final String ADMIN = "admin";

  public ClusterDir {
    root = root.toAbsolutePath().normalize();
  }

  public Path clusterFile() {
    return root.resolve("cluster.json");
  }

  public Path credentials() {
    return root.resolve("credentials");
  }

  public Path credentials(String name) {
    return credentials().resolve(name + ".pem");
  }

  /** The authority's certificate alone, for HTTPS clients. */
  public Path authorityCertificate() {
    return root.resolve("credentials").resolve("authority.crt");
  }

  /** Returns the names that "varve credentials" has given credentials in this directory. */
  List<String> unlistedHolders() {
    List<String> own =
        Stream.concat(
                Stream.of("authority", ADMIN, "peer"),
                cluster().nodes().stream().map(Cluster.Node::name))
            .toList();
    return Stream.of(Objects.requireNonNullElse(credentials().toFile().list(), new String[0]))
        .filter(file -> file.endsWith(".pem"))
        .map(file -> file.substring(0, file.lastIndexOf('.')))
        .filter(name -> !own.contains(name))
        .sorted()
        .toList();
  }

  public Certificate authority() {
    try (InputStream in = Files.newInputStream(authorityCertificate())) {
      return CertificateFactory.getInstance("X.509").generateCertificate(in);
    } catch (IOException | GeneralSecurityException e) {
      throw new VarveException(
          ErrorCode.INVALID, "cannot read " + authorityCertificate() + ": " + e, e);
    }
  }

  public Path adminToken() {
    return root.resolve("token");
  }

  public TokenFile tokens() {
    return new TokenFile(root.resolve("token-hashes"));
  }

  public TokenFile revokedTokens() {
    return new TokenFile(root.resolve("revoked-tokens"));
  }

  /** Lists the tokens that were made here by a release that records every revocation. */
  TokenFile addedTokens() {
    return new TokenFile(root.resolve("added-tokens"));
  }

  /** Lists the lines that it took from the cluster, and that no admin had signed. */
  TokenFile unsealedTokens() {
    return new TokenFile(root.resolve("unsigned-tokens"));
  }

  public Path data(String name) {
    return root.resolve(name);
  }

  public Path log(String name) {
    return root.resolve("logs").resolve(name + ".log");
  }

  public PidFile pidFile(String name) {
    return new PidFile(root.resolve("run").resolve(name + ".pid"));
  }

  public boolean exists() {
    return Files.exists(clusterFile());
  }

  /** Tells whether this is the directory of an embedded database instead. */
  public boolean isEmbedded() {
    return !exists() && Files.exists(root.resolve(Embedded.CLUSTER_FILE));
  }

  public Cluster embedded() {
    return ClusterFile.read(root.resolve(Embedded.CLUSTER_FILE));
  }

  /** Returns the folder of the keys that sign checkpoints. */
  public Path keys() {
    return isEmbedded() ? root : credentials();
  }

  /** A cluster made here would hide that database from verify and backup. */
  public void checkNotEmbedded() {
    if (isEmbedded()) {
      throw VarveException.invalid(
          root
              + " holds an embedded database, which Embedded.open opens. To serve it from a cluster, use \"varve backup\" and \"varve restore\"");
    }
  }

  public Cluster cluster() {
    checkNotEmbedded();
    if (!exists()) {
      throw VarveException.invalid(
          root + " holds no cluster: there is no cluster.json. \"varve up --dir D\" makes one");
    }
    return ClusterFile.read(clusterFile());
  }

  /** Returns the listed nodes that have not been retired. */
  public List<Cluster.Node> nodes() {
    return unretired(cluster());
  }

  public List<Cluster.Node> unretired(Cluster cluster) {
    Properties settings = settings();
    return cluster.nodes().stream()
        .filter(node -> !settings.containsKey(RETIRED + node.name()))
        .toList();
  }

  /** Leaves out the retired nodes that were no founders, so that nobody waits for them. */
  public Cluster withoutLeavers(Cluster cluster) {
    List<Cluster.Node> current = unretired(cluster);
    return new Cluster(
        cluster.database(),
        cluster.nodes().stream()
            .filter(node -> node.log() || node.segments() || current.contains(node))
            .toList());
  }

  public List<Cluster.Node> nodes(Role role) {
    return nodes().stream().filter(node -> node.role() == role).toList();
  }

  public Cluster.Node node(String name) {
    Cluster.Node node = cluster().node(name);
    if (setting(RETIRED + name) != null) {
      throw VarveException.invalid(name + " has been retired");
    }
    return node;
  }

  /** Keeps an empty database from being created on top of half a restored one. */
  public void checkNotRestoring() {
    if (setting(RESTORING) != null) {
      throw VarveException.invalid(
          "a restore into " + root + " has not finished: run \"varve restore\" again");
    }
  }

  /** Tells whether an operator has said that the whole cluster is never to run again. */
  public boolean isRetired() {
    return Files.isRegularFile(retirement());
  }

  public void checkNotRetired() {
    if (isRetired()) {
      throw VarveException.invalid(
          "this cluster is retired. If no new cluster has taken its place, delete " + retirement());
    }
  }

  private Path retirement() {
    return root.resolve(Embedded.RETIRED_FILE);
  }

  public void retire(String name) throws IOException {
    set(RETIRED + name, true);
  }

  /** Checks a name that will get credentials and, beside this directory's own, perhaps a folder. */
  public void checkNewName(String name) {
    if (!name.matches("[A-Za-z0-9][A-Za-z0-9._-]{0,63}")) {
      throw VarveException.invalid(
          "\"" + name + "\" cannot name a node: use up to 64 letters, digits and . _ -");
    }
    if (Files.exists(credentials(name)) || Files.exists(data(name))) {
      throw VarveException.invalid("the name " + name + " is taken in " + root);
    }
  }

  /** Throws if the directory has lost its cluster file, since a new cluster would ruin the rest. */
  public void checkNoRemains() {
    if (exists()) {
      return;
    }
    Backup.checkNotIn(root.toString(), name -> Files.exists(root.resolve(name)));
    Stream<Path> keys =
        Files.exists(unfinishedClusterFile())
            ? Stream.of()
            : Stream.of(
                credentials("authority"), credentials(ADMIN), keys().resolve(KeyFiles.SECRET));
    Stream<Path> stores =
        Stream.of(Objects.requireNonNullElse(root.toFile().list(), new String[0]))
            .filter(name -> name.matches(Role.STORAGE.label() + "-\\d+"))
            .map(this::data);
    Path found = Stream.concat(stores, keys).filter(Files::exists).findFirst().orElse(null);
    if (found != null) {
      throw VarveException.invalid(
          "%s has %s but no cluster.json: put that file back, or use another directory"
              .formatted(root, root.relativize(found)));
    }
  }

  /** While this exists, the keys are of a cluster that nobody has been told of. */
  private Path unfinishedClusterFile() {
    return root.resolve("cluster.json.unfinished");
  }

  /**
   * Writes a new cluster's files. The cluster file gets its name last, so a crash leaves no
   * cluster.
   */
  public void initialise(List<Cluster.Node> nodes, boolean importing) throws IOException {
    initialise(nodes, importing, null);
  }

  /** Takes the credentials to keep, or null for new ones. */
  public void initialise(
      List<Cluster.Node> nodes, boolean importing, @Nullable KeptCredentials kept)
      throws IOException {
    checkNotEmbedded();
    checkNoRemains();
    UUID database = UUID.randomUUID();
    Files.createDirectories(root);
    ClusterFile.write(unfinishedClusterFile(), new Cluster(database, nodes));
    if (kept == null) {
      newAuthority(nodes);
    } else {
      kept.copyTo(this);
      publishAuthority();
      nodes.forEach(this::issueUnlessHeld);
    }
    new AccessFiles(this).ensureAdminToken();
    set(CREATE_IMPORTING, importing);
    new Copies(this).markOriginal();
    KeyFiles.create(credentials(), database);
    Files.move(unfinishedClusterFile(), clusterFile(), StandardCopyOption.ATOMIC_MOVE);
    try (FileChannel folder = FileChannel.open(root)) {
      folder.force(true);
    }
  }

  /** Makes an authority, and credentials for commands, applications and some nodes. */
  public void newAuthority(List<Cluster.Node> nodes) throws IOException {
    CertificateAuthority authority = CertificateAuthority.create();
    authority.save(credentials("authority"));
    authority.issue(ADMIN, Role.ADMIN, credentials(ADMIN));
    authority.issue("peer", Role.PEER, credentials("peer"));
    publishAuthority();
    nodes.forEach(node -> issue(authority, node));
  }

  /** Replaces the commands' own credentials if they have been revoked. */
  public void ensureAdminCredentials() {
    if (isRevoked(Credentials.load(credentials(ADMIN)))) {
      CertificateAuthority.load(credentials("authority"))
          .issue(ADMIN, Role.ADMIN, credentials(ADMIN));
    }
  }

  private boolean isRevoked(Credentials held) {
    return Revocations.beside(clusterFile())
        .serials()
        .contains(held.certificate().getSerialNumber());
  }

  /** Signs every certificate here again, with the same keys, and returns how many there are. */
  public int resignCertificates() throws IOException {
    Path own = credentials("authority");
    CertificateAuthority authority = CertificateAuthority.load(own).resigned();
    List<Path> others;
    try (Stream<Path> files = Files.list(credentials())) {
      others = files.filter(pem -> pem.toString().endsWith(".pem") && !pem.equals(own)).toList();
    }
    authority.save(own);
    publishAuthority();
    others.forEach(pem -> authority.resign(Credentials.load(pem), pem));
    return others.size() + 1;
  }

  private void publishAuthority() throws IOException {
    try {
      String pem = Credentials.load(credentials("authority")).toPem();
      SmallFiles.publish(authorityCertificate(), pem.substring(0, pem.indexOf("-----BEGIN", 1)));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
    new RevocationList(this).refresh();
  }

  /** Writes the cluster file anew, with credentials for the nodes that it adds. */
  public Cluster update(List<Cluster.Node> nodes) {
    Cluster before = cluster();
    for (Cluster.Node node : nodes) {
      if (before.nodes().stream().noneMatch(old -> old.name().equals(node.name()))) {
        issueUnlessHeld(node);
      }
    }
    Cluster after = new Cluster(before.database(), nodes);
    if (!after.equals(before)) {
      ClusterFile.write(clusterFile(), after);
    }
    return after;
  }

  /** Starts a host that makes calls as the operator. */
  public Host admin() {
    return operator(Credentials.load(credentials(ADMIN)), Era.ANY);
  }

  /** As {@link #admin}, for work that builds on what it has saved. A recovery closes the host. */
  public Host adminUntilRecovery() {
    for (Era era = Era.first(); ; era = era.next().join()) {
      Host host = operator(Credentials.load(credentials(ADMIN)), era);
      // Any answer tells the era. If there is none, the caller's own calls will say why.
      host.await(new TailClient(host, cluster()).peek(Catalog.REF).handle((_, _) -> Unit.UNIT));
      if (!era.hasPassed()) {
        Runnable stop =
            () -> {
              Console.note(
                  "The log has been recovered, and may have lost some of this: run it again.");
              host.close();
            };
        era.next().thenRunAsync(stop, host.newLoop("era"));
        return host;
      }
      host.close();
    }
  }

  /** As {@link #admin}, and is heard by storage nodes that cannot yet tell who has been revoked. */
  public Host recoverer() {
    return operator(
        CertificateAuthority.load(credentials("authority"))
            .issue(Revocations.RECOVERY, Role.ADMIN, List.of()),
        Era.ANY);
  }

  private Host operator(Credentials credentials, Era era) {
    return SystemHost.start(
        ADMIN, cluster(), null, null, credentials, Revocations.beside(clusterFile()), era);
  }

  public @Nullable String setting(String name) {
    return settings().getProperty(name);
  }

  /** Remembers a setting, or forgets it if the value is null. */
  public void set(String name, @Nullable Object value) throws IOException {
    Path lockFile = root.resolve("settings.lock");
    // A file's lock keeps out only other processes.
    synchronized (ClusterDir.class) {
      try (FileChannel lock =
          FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
        lock.lock();
        Properties settings = settings();
        settings.compute(name, (_, _) -> value == null ? null : value.toString());
        StringWriter text = new StringWriter();
        settings.store(text, "Written by the varve command");
        SmallFiles.replace(settingsFile(), text.toString());
      }
    }
  }

  private Properties settings() {
    Properties settings = new Properties();
    if (Files.exists(settingsFile())) {
      try (Reader in = Files.newBufferedReader(settingsFile())) {
        settings.load(in);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return settings;
  }

  private Path settingsFile() {
    return root.resolve("settings.properties");
  }

  /**
   * Credentials that were written over could never be revoked, so a node takes those of its name.
   */
  private void issueUnlessHeld(Cluster.Node node) {
    Path pem = credentials(node.name());
    Credentials held = Files.exists(pem) ? Credentials.load(pem) : null;
    if (held == null || isRevoked(held)) {
      issue(CertificateAuthority.load(credentials("authority")), node);
    } else if (held.holder().role() != node.role()) {
      throw VarveException.invalid(
          "the name %1$s has credentials of another role. \"varve credentials %1$s --revoke\" frees it"
              .formatted(node.name()));
    }
  }

  private void issue(CertificateAuthority authority, Cluster.Node node) {
    authority.issue(node.name(), node.role(), credentials(node.name()), node.http().host());
  }
}

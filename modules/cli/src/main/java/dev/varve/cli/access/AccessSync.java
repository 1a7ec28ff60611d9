package dev.varve.cli.access;

import dev.varve.cli.client.Client;
import dev.varve.cli.directory.AccessFiles;
import dev.varve.cli.directory.AccessSeal;
import dev.varve.cli.directory.ClusterDir;
import dev.varve.cli.directory.Copies;
import dev.varve.cli.directory.Replacements;
import dev.varve.cli.directory.RevocationList;
import dev.varve.cli.directory.UnfinishedRevocations;
import dev.varve.cli.output.Console;
import dev.varve.index.root.Catalog;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.node.Nodes;
import dev.varve.quorum.QuorumClient;
import dev.varve.quorum.protocol.LogConfig;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Revocations;
import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import dev.varve.server.Server;
import dev.varve.server.auth.Token;
import dev.varve.storage.LogStore;
import dev.varve.storage.RefReader;
import dev.varve.storage.Refs;
import dev.varve.storage.access.AccessList;
import dev.varve.storage.access.AccessWatch;
import dev.varve.tx.protocol.TxProtocol;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Brings a directory's access list and the cluster's to the same content. */
public final class AccessSync {
  private static final Duration PATIENCE = Duration.ofSeconds(5);
  private static final Duration POLL = Duration.ofMillis(100);

  private final ClusterDir dir;
  private final Client client;
  private long version;
  private long sentNs;

  public AccessSync(ClusterDir dir) {
    this.dir = dir;
    this.client = new Client(dir);
  }

  /** The cluster's list. */
  public record Merged(AccessList list, long version) {}

  /** Merges the two lists, which needs a majority of the log group. */
  public static Merged merge(ClusterDir dir, Host admin) {
    Refs refs = new QuorumClient(admin, dir.cluster(), LogConfig.defaults()).refs();
    AccessFiles files = new AccessFiles(dir);
    while (true) {
      RefReader.Ref ref = admin.await(refs.read(AccessList.REF));
      AccessList shared = AccessList.of(ref);
      boolean resealed =
          new AccessSeal(dir).publish(admin, refs, shared, shared.merge(files.read()));
      AccessList own = files.extend(_ -> shared);
      AccessList merged = shared.merge(ref.version() == 0 ? own : files.vouchedFor(own));
      // Nodes confirm only the list's version, so a new seal raises that too.
      boolean same = ref.version() > 0 && !resealed && merged.equals(shared);
      if (same || admin.await(refs.compareAndSet(AccessList.REF, ref.version(), merged.encode()))) {
        new RevocationList(dir).publish(admin, refs);
        Replacements replacements = new Replacements(dir, admin, refs);
        replacements.publish(merged.revokedCertificates());
        new UnfinishedRevocations(dir).settle(merged, replacements);
        // A change may skip versions, so only the log group can say which it got.
        return new Merged(merged, (same ? ref : admin.await(refs.read(AccessList.REF))).version());
      }
    }
  }

  /**
   * Founds the log group of a cluster that is about to be restored, with the directory's list.
   * Until then its nodes knew of no revocation, so whatever others have put there is revoked.
   */
  public static Merged foundForRestore(ClusterDir dir, Host admin, List<String> replacements) {
    QuorumClient quorum = new QuorumClient(admin, dir.cluster(), LogConfig.defaults());
    AccessFiles files = new AccessFiles(dir);
    admin.await(quorum.found(files.read(), () -> {}));
    if (admin.await(quorum.refs().read(Catalog.REF)).version() > 0) {
      return merge(dir, admin);
    }
    List<String> foreign =
        files.foreignLines(AccessList.of(admin.await(quorum.refs().read(AccessList.REF))));
    files.revokeLines(foreign);
    Token.parseAll(foreign)
        .forEach(line ->
            Console.note(
                "Revoked "
                    + line.name()
                    + ", which was added from elsewhere before the restore had ended"));
    new Replacements(dir, admin, quorum.refs()).add(replacements);
    return merge(dir, admin);
  }

  /**
   * Sends a revocation that the directory has made, and then revokes whatever else the cluster
   * turns out to accept from that holder.
   */
  void shutOut(UnfinishedRevocations.Holder holder) {
    UnfinishedRevocations unfinished = new UnfinishedRevocations(dir);
    boolean certificate = holder.kind() == UnfinishedRevocations.Kind.CERTIFICATE;
    unfinished.add(holder);
    while (true) {
      enforce(certificate ? holder.name() : null);
      if (!unfinished.read().contains(holder)) {
        break;
      }
      if (certificate) {
        try (Host admin = dir.admin()) {
          revokeReplacements(dir, admin, holder.name());
        }
      } else {
        new AccessFiles(dir).revokeToken(holder.name());
      }
    }
    outlastOlderLists();
  }

  /**
   * Revokes, in the directory, what other copies of it have issued under a name. Returns whether
   * there is anything new to send.
   */
  public static boolean revokeReplacements(ClusterDir dir, Host admin, String name) {
    Refs refs = new QuorumClient(admin, dir.cluster(), LogConfig.defaults()).refs();
    List<String> others = new Replacements(dir, admin, refs).elsewhere(name);
    AccessFiles files = new AccessFiles(dir);
    boolean known = files.read().revokedCertificates().containsAll(others);
    files.extend(_ -> new AccessList(List.of(), List.of(), others));
    return !known;
  }

  /** As {@link #merge(ClusterDir, Host)}, and fails at once if storage is plainly not there. */
  Merged merge() {
    if (isDormant()) {
      throw new VarveException(ErrorCode.UNAVAILABLE, "no storage node answers");
    }
    try (Host admin = dir.admin()) {
      if (dir.setting(ClusterDir.CREATE_IMPORTING) != null && new Copies(dir).isOriginal()) {
        // Tokens may be added before the database is created.
        Nodes.found(admin, dir.cluster(), new AccessFiles(dir).read());
      }
      return merge(dir, admin);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Tells the cluster of the directory's certificates, so that any copy can revoke them by name.
   */
  void announceCertificates() {
    String why = "no storage node answers";
    if (client.health(dir.nodes(Role.STORAGE)).stream().anyMatch(Client.Health::isUp)) {
      try (Host admin = dir.admin()) {
        Refs refs = new QuorumClient(admin, dir.cluster(), LogConfig.defaults()).refs();
        new Replacements(dir, admin, refs)
            .publish(new AccessFiles(dir).read().revokedCertificates());
        return;
      } catch (VarveException e) {
        why = e.getMessage();
      }
    }
    Console.note(
        "Only this directory can revoke them until you run \"varve token sync\" or \"varve up\" here, since "
            + why);
  }

  /** Merges the lists if storage is there to ask, and otherwise returns why it could not. */
  Optional<String> tryMerge() {
    try {
      merge();
      return Optional.empty();
    } catch (VarveException e) {
      return Optional.of(e.getMessage());
    }
  }

  /**
   * Sends the directory's changes, and waits until each listed node that answers has them.
   *
   * @param shutOut a node that can no longer ask for them, or null
   * @return what keeps the changes from holding everywhere, or null
   */
  public @Nullable String spread(@Nullable String shutOut) {
    try {
      version = merge().version();
      sentNs = System.nanoTime();
    } catch (VarveException e) {
      return "the change is saved in %s, but has not reached the cluster: %s. Once storage is up, run \"varve token sync\". \"varve up\" and \"varve create\" send it too"
          .formatted(dir.root(), e.getMessage());
    }
    return await(dir.nodes().stream().filter(node -> !node.name().equals(shutOut)).toList());
  }

  /** As {@link #spread}, and fails unless the changes hold everywhere. */
  void enforce(@Nullable String shutOut) {
    String problem = spread(shutOut);
    if (problem != null) {
      throw new VarveException(ErrorCode.UNAVAILABLE, problem);
    }
  }

  /** As {@link #enforce}, and waits until no node that was not asked can act on an older list. */
  void enforceEverywhere() {
    enforce(null);
    outlastOlderLists();
  }

  /** Follows {@link #enforce}, for the nodes that did not answer it. */
  private void outlastOlderLists() {
    while (System.nanoTime() - sentNs < AccessWatch.TAKES_HOLD.toNanos()) {
      LockSupport.parkNanos(POLL.toNanos());
    }
    try (Host admin = dir.admin()) {
      // With the list, it tells a majority the version, and so whoever commits from then on.
      admin.await(
          AccessWatch.start(admin, dir.cluster(), Revocations.beside(dir.clusterFile())).refresh());
      shutOutSilentWriter(admin);
    }
  }

  /**
   * A writer that has not confirmed may be frozen with a call that it judged before. So unless the
   * writer is one that has, this takes the log for a moment, which ends every earlier epoch.
   */
  private void shutOutSilentWriter(Host admin) {
    LogStore log = new QuorumClient(admin, dir.cluster(), LogConfig.defaults()).log();
    long deadlineNs = System.nanoTime() + PATIENCE.toNanos();
    while (client.health(dir.nodes(Role.TRANSACTOR)).stream()
        .noneMatch(node -> hasConfirmed(node) && isWriter(admin, node.node()))) {
      // Whoever has the lease may be a standby that is taking over.
      boolean force = System.nanoTime() - deadlineNs > 0;
      try {
        admin.await(log.acquire(admin.name(), force)).close();
        return;
      } catch (VarveException e) {
        if (force) {
          throw new VarveException(
              ErrorCode.UNAVAILABLE,
              "the cluster has the change, but no writer has confirmed it, and none could be shut out: %s. Run \"varve token sync\""
                  .formatted(e.getMessage()),
              e);
        }
      }
      LockSupport.parkNanos(POLL.toNanos());
    }
  }

  /** A transactor answers this call only once the log group has confirmed its epoch. */
  private static boolean isWriter(Host admin, Cluster.Node node) {
    return admin.await(
        admin
            .network()
            .call(node.address(), TxProtocol.SYNC, Unit.UNIT, PATIENCE)
            .handle((_, failure) -> failure == null));
  }

  private boolean hasConfirmed(Client.Health node) {
    return Objects.requireNonNullElse(node.number("accessVersion"), 0L) >= version;
  }

  private @Nullable String await(List<Cluster.Node> nodes) {
    long deadlineNs = System.nanoTime() + PATIENCE.toNanos();
    while (true) {
      List<Client.Health> lacking =
          client.health(nodes).stream().filter(node -> !hasConfirmed(node)).toList();
      List<Client.Health> running = lacking.stream().filter(Client.Health::answered).toList();
      if (running.isEmpty()) {
        if (!lacking.isEmpty()) {
          Console.note(
              "No answer from "
                  + names(lacking)
                  + ". A node learns of this when it next reaches storage.");
        }
        return null;
      }
      if (System.nanoTime() - deadlineNs > 0) {
        return "the cluster has the change, but these running nodes have not confirmed it: "
            + names(running)
            + ". Stop them, or let them reach storage";
      }
      LockSupport.parkNanos(POLL.toNanos());
    }
  }

  /** A copy of the directory may be from before the database was created, so storage is asked. */
  private boolean isDormant() {
    List<Cluster.Node> stores = dir.nodes(Role.STORAGE);
    return (dir.setting(ClusterDir.CREATE_IMPORTING) != null
            || stores.stream().allMatch(node -> Server.isLoopback(node.address())))
        && client.health(stores).stream().noneMatch(Client.Health::answered);
  }

  private static String names(List<Client.Health> nodes) {
    return nodes.stream().map(node -> node.node().name()).collect(Collectors.joining(", "));
  }
}

package dev.varve.node;

import dev.varve.index.root.Catalog;
import dev.varve.index.root.StoredDatabase;
import dev.varve.index.root.StoredReader;
import dev.varve.index.run.RunConfig;
import dev.varve.indexer.Indexer;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.quorum.LogNode;
import dev.varve.quorum.QuorumClient;
import dev.varve.quorum.protocol.LogConfig;
import dev.varve.relay.Relay;
import dev.varve.relay.RelayConfig;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.segments.KeeperAdmin;
import dev.varve.segments.SegmentNode;
import dev.varve.storage.Refs;
import dev.varve.storage.access.AccessList;
import dev.varve.storage.access.RevokedTokens;
import dev.varve.storage.fitness.Fitness;
import dev.varve.storage.segment.SegmentClient;
import dev.varve.storage.tail.TailClient;
import dev.varve.transactor.Transactor;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Puts each role together from its parts. */
public final class Nodes {
  private static final Duration CREATE_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration CREATE_RETRY = Duration.ofMillis(50);

  /** A running role. Closing it stops the role gracefully and leaves its host running. */
  public interface Running extends AutoCloseable {
    @Override
    void close();
  }

  private Nodes() {}

  /** Starts a storage node, transactor, indexer or relay, without waiting for other nodes. */
  public static Running start(Host host, Cluster cluster, Role role, NodeConfig config) {
    return start(host, cluster, role, config, RevokedTokens.NONE);
  }

  /** Starts one in a cluster whose peers take tokens. */
  public static Running start(
      Host host, Cluster cluster, Role role, NodeConfig config, RevokedTokens tokens) {
    Fitness.serve(host, cluster, role);
    if (role == Role.STORAGE || role == Role.TRANSACTOR) {
      ClockWatch.start(host, cluster, role, config.log());
    }
    return switch (role) {
      case STORAGE -> storage(host, cluster, config);
      case TRANSACTOR -> {
        QuorumClient quorum = new QuorumClient(host, cluster, config.log());
        TailClient tail = new TailClient(host, cluster);
        SegmentClient segments = new SegmentClient(host, cluster, tail);
        StoredDatabase stored =
            new StoredReader(host, tail, tail, segments, config.transactorRuns());
        yield Transactor.start(
                host,
                cluster,
                quorum.log(),
                quorum.refs(),
                segments,
                stored,
                tokens,
                config.transactor())
            ::close;
      }
      case INDEXER -> {
        QuorumClient quorum = new QuorumClient(host, cluster, config.log());
        yield Indexer.start(
                host,
                cluster.nodes(Role.INDEXER).stream()
                    .filter(other -> !other.name().equals(host.name()))
                    .map(Cluster.Node::address)
                    .toList(),
                quorum.log(),
                quorum.refs(),
                new SegmentClient(host, cluster, quorum.refs()),
                config.indexer())
            ::close;
      }
      case RELAY -> {
        RelayConfig relay = config.relay();
        yield Relay.start(host, cluster, stored(host, cluster, relay.runs()), relay, config.feed())
            ::close;
      }
      case PEER, ADMIN ->
          throw new IllegalArgumentException(
              role.label() + " is not a role that runs as a node of its own");
    };
  }

  /**
   * Creates the database in storage, unless it is there already. Blocks until storage answers.
   * Until this has been done the other nodes wait, so that lost disks never pass for an empty
   * database.
   */
  public static void create(Host admin, Cluster cluster, boolean importing) {
    create(admin, cluster, importing, null, false);
  }

  /**
   * As {@link #create(Host, Cluster, boolean)}, with an access list that holds from the start.
   *
   * @param isNew whether this process drew the cluster's identity. Only then does the database
   *     share it
   */
  public static DatabaseInfo create(
      Host admin, Cluster cluster, boolean importing, @Nullable AccessList access, boolean isNew) {
    DatabaseInfo shared = new DatabaseInfo(cluster.database());
    DatabaseInfo database = isNew ? shared : shared.drawn(admin.secrets());
    Refs refs = new QuorumClient(admin, cluster, LogConfig.defaults()).refs();
    long deadlineNs = admin.nowNs() + CREATE_TIMEOUT.toNanos();
    while (true) {
      try {
        found(admin, cluster, access);
        if (cluster.hasZones()) {
          new KeeperAdmin(admin, cluster, refs).applyZones();
        }
        return admin.await(Catalog.create(refs, database, importing));
      } catch (VarveException e) {
        if (e.code() == ErrorCode.INVALID
            || e.code() == ErrorCode.FORBIDDEN
            || admin.nowNs() - deadlineNs > 0) {
          throw e;
        }
        admin.await(admin.delay(CREATE_RETRY));
      }
    }
  }

  /** Lets the log group of a database that has not been created yet begin to vote. Blocks. */
  public static void found(Host admin, Cluster cluster) {
    found(admin, cluster, null);
  }

  /** As {@link #found(Host, Cluster)}, with an access list that holds from the start. */
  public static void found(Host admin, Cluster cluster, @Nullable AccessList access) {
    QuorumClient quorum = new QuorumClient(admin, cluster, LogConfig.defaults());
    admin.await(quorum.found(access, () -> requireNoSegments(admin, cluster, quorum.refs())));
  }

  /** Keepers need not be up yet, but one that is may show that the identity is in use. */
  private static void requireNoSegments(Host admin, Cluster cluster, Refs refs) {
    if (!admin
        .await(new SegmentClient(admin, cluster, refs).jobs().exceptionally(_ -> List.of()))
        .isEmpty()) {
      throw VarveException.invalid(
          "database %s has been created before: its log members are empty, but keepers hold its segments. Start the members on their disks, or restore a backup into a new directory"
              .formatted(cluster.database()));
    }
  }

  private static StoredDatabase stored(Host host, Cluster cluster, RunConfig config) {
    return StoredReader.of(host, cluster, new TailClient(host, cluster), config);
  }

  private static Running storage(Host host, Cluster cluster, NodeConfig config) {
    LogNode.Origin origin =
        new LogNode.Origin(Catalog.REF, ref -> Catalog.decode(ref).root().database().origin());
    LogNode log = LogNode.start(host, cluster, config.log(), origin);
    SegmentNode segments =
        SegmentNode.start(
            host, cluster, new QuorumClient(host, cluster, config.log()).refs(), config.segments());
    return () -> {
      segments.close();
      log.close();
    };
  }
}

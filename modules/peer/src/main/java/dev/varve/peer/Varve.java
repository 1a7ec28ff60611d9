package dev.varve.peer;

import dev.varve.api.Connection;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.ClusterFile;
import dev.varve.runtime.Credentials;
import dev.varve.runtime.Era;
import dev.varve.runtime.Host;
import dev.varve.runtime.Revocations;
import dev.varve.runtime.system.SystemHost;
import dev.varve.storage.access.AccessWatch;
import java.nio.file.Path;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Connects an application to a cluster. */
public final class Varve {
  private Varve() {}

  /** Connects to the cluster that {@code varve up} or {@code varve init} made in a directory. */
  public static Connection connect(Path clusterDirectory) {
    return connect(clusterDirectory, (UUID) null);
  }

  /** As {@link #connect(Path)}, and {@linkplain PeerConfig#withDatabase names the database}. */
  public static Connection connect(Path clusterDirectory, @Nullable UUID database) {
    return connect(
        clusterDirectory.resolve("cluster.json"),
        clusterDirectory.resolve("credentials").resolve("peer.pem"),
        PeerConfig.defaults().withDatabase(database));
  }

  /**
   * Connects with a cluster file and a peer's credentials, whose name becomes the author of writes.
   */
  public static Connection connect(Path clusterFile, Path credentials) {
    return connect(clusterFile, credentials, PeerConfig.defaults());
  }

  /**
   * Connects, and returns once this peer can read. That needs one storage node with the log and the
   * segments' nodes, but no writer. The connection has one identity for life, so a recovery closes
   * it: its calls then fail with lost-history, and the application must connect again and
   * {@linkplain PeerConfig#withDatabase name} the new one.
   *
   * @throws VarveException unavailable, if storage did not answer in time. If the settings name
   *     another database, lost-history for an ancestor of this one, and otherwise invalid
   */
  public static Connection connect(Path clusterFile, Path credentials, PeerConfig config) {
    Cluster cluster = ClusterFile.read(clusterFile);
    Credentials own = Credentials.load(credentials);
    Revocations revoked = Revocations.beside(clusterFile);
    for (Era era = Era.first(); ; era = era.next().join()) {
      try {
        return start(cluster, own, revoked, config, era);
      } catch (VarveException e) {
        if (!era.hasPassed()) {
          throw e;
        }
      }
    }
  }

  private static Connection start(
      Cluster cluster, Credentials own, Revocations revoked, PeerConfig config, Era era) {
    Host host = SystemHost.start(own.holder().name(), cluster, null, null, own, revoked, era);
    try {
      AccessWatch access = AccessWatch.start(host, cluster, revoked);
      Peer peer = Peer.connect(host, cluster, config);
      access.passAnswersTo(peer.freshness::overhear);
      if (era.hasPassed()) {
        // It opened through a relay that had not heard yet, and then heard from the log.
        peer.close();
        throw new VarveException(ErrorCode.UNAVAILABLE, "there has been a recovery");
      }
      era.next().thenRunAsync(peer::close, host.newLoop("era"));
      return peer;
    } catch (RuntimeException e) {
      host.close();
      throw e;
    }
  }
}

package dev.varve.system;

import dev.varve.linux.DirectoryDisk;
import dev.varve.node.CertificateAuthority;
import dev.varve.node.NodeConfig;
import dev.varve.node.Nodes;
import dev.varve.peer.Peer;
import dev.varve.peer.PeerConfig;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Credentials;
import dev.varve.runtime.Host;
import dev.varve.runtime.Revocations;
import dev.varve.runtime.Role;
import dev.varve.runtime.system.SystemHost;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** A cluster in this process, on real threads, disks and TLS. For one thread at a time. */
final class TlsCluster implements AutoCloseable {
  static final List<String> RELAYS = List.of("relay-1", "relay-2");

  private static final Set<Integer> GIVEN_PORTS = ConcurrentHashMap.newKeySet();

  private record Started(Host host, Runnable stop) {}

  private final CertificateAuthority authority = CertificateAuthority.create();
  private final SequencedMap<String, Started> processes = new LinkedHashMap<>();
  private final Map<String, Credentials> issued = new HashMap<>();
  private final Revocations revoked;
  private final Path directory;
  private final NodeConfig config;
  private final Cluster cluster;

  /** Starts one storage node, transactor and indexer, and the {@link #RELAYS}. */
  TlsCluster(Path directory, NodeConfig config) {
    this.directory = directory;
    this.config = config;
    revoked = Revocations.beside(directory.resolve("cluster.json"));
    List<Cluster.Node> nodes = new ArrayList<>();
    nodes.add(node("storage", Role.STORAGE));
    nodes.add(node("transactor", Role.TRANSACTOR));
    nodes.add(node("indexer", Role.INDEXER));
    RELAYS.forEach(name -> nodes.add(node(name, Role.RELAY)));
    cluster = new Cluster(UUID.randomUUID(), nodes);
    nodes.forEach(node -> start(node.name()));
    try (Host admin = host("admin", Role.ADMIN, null, null)) {
      Nodes.create(admin, cluster, false);
    }
  }

  Peer connect(String name, PeerConfig peerConfig) {
    Host host = host(name, name.equals("writer") ? Role.ADMIN : Role.PEER, null, null);
    Peer peer = Peer.start(host, cluster, peerConfig);
    processes.put(name, new Started(host, peer::close));
    return peer;
  }

  void start(String name) {
    Cluster.Node node = cluster.node(name);
    Host host = host(name, node.role(), node.address(), node.log() ? directory : null);
    processes.put(name, new Started(host, Nodes.start(host, cluster, node.role(), config)::close));
  }

  void stop(String name) {
    Started process = Objects.requireNonNull(processes.remove(name));
    process.stop.run();
    process.host.close();
  }

  void revoke(String name) {
    revoked.addAll(List.of(Revocations.entry(Objects.requireNonNull(issued.get(name)))));
  }

  /** Returns the counters and gauges of a process since its last start. */
  Map<String, Double> figures(String name) {
    return Objects.requireNonNull(processes.get(name)).host.metrics().values();
  }

  @Override
  public void close() {
    while (!processes.isEmpty()) {
      stop(processes.lastEntry().getKey());
    }
  }

  private Host host(String name, Role role, @Nullable Address listen, @Nullable Path data) {
    Credentials credentials = authority.issue(name, role, List.of());
    issued.put(name, credentials);
    return SystemHost.start(
        name,
        cluster,
        listen,
        data == null ? null : DirectoryDisk.forWriting(data),
        credentials,
        revoked);
  }

  private static Cluster.Node node(String name, Role role) {
    boolean stores = role == Role.STORAGE;
    return new Cluster.Node(name, role, freeAddress(), freeAddress(), stores, stores);
  }

  /** The system may give a port again once it is closed, so those that were given are kept. */
  private static Address freeAddress() {
    try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      int port = free.getLocalPort();
      return GIVEN_PORTS.add(port) ? new Address("127.0.0.1", port) : freeAddress();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

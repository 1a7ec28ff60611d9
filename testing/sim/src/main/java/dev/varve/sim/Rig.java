package dev.varve.sim;

import dev.varve.model.TxResult;
import dev.varve.node.Nodes;
import dev.varve.peer.Peer;
import dev.varve.quorum.QuorumClient;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Era;
import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import dev.varve.simhost.SimHost;
import dev.varve.simhost.SimNetwork;
import dev.varve.simhost.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The processes of one cluster, with the ledger and the model that watch them. */
final class Rig {
  /** The one peer that may change the schema. The others are refused. */
  private static final String ADMIN_PEER = "p3";

  private static final Logger LOG = LoggerFactory.getLogger(Rig.class);

  /** A peer that can read, in one life of its process. */
  record Client(SimHost host, Peer peer, AtomicLong acknowledgedT) {
    /** Notes a reply in the step that gives it, and not once its caller has woken. */
    TxResult acknowledged(TxResult result) {
      acknowledgedT.accumulateAndGet(result.t(), Math::max);
      return result;
    }

    boolean isAdmin() {
      return host.name().equals(ADMIN_PEER);
    }

    /** Returns the last transaction that the peer holds. */
    long t() {
      return peer.status().position().t();
    }
  }

  final SimWorld world;
  final Setup setup;
  final Referee referee;

  /** Whether the database draws its identity, and a former group's clients outlive that group. */
  boolean isLateSeed;

  final Model model;
  final Ledger ledger;

  /** An operator's process, which no fault touches. Its clock is the true one. */
  final SimHost admin;

  final QuorumClient quorum;
  private final Map<String, SimHost> hosts = new TreeMap<>();
  private final Map<String, Nodes.Running> running = new HashMap<>();
  private final Map<String, Client> clients = new HashMap<>();
  private final List<Consumer<Client>> onConnect = new ArrayList<>();

  Rig(SimWorld world, Setup setup, Referee referee) {
    this.world = world;
    this.setup = setup;
    this.referee = referee;
    admin = world.host("admin", Role.ADMIN);
    quorum = new QuorumClient(admin, setup.cluster(), setup.nodes().log());
    model = new Model(referee);
    ledger = new Ledger(world, setup, referee, admin::wallMicros, model::apply);
  }

  /** Starts everything, and waits until every peer can read. */
  void startAll() {
    setup.everyone().forEach(this::start);
    Nodes.create(admin, setup.cluster(), setup.importing(), null, !isLateSeed);
    world.runUntil(() -> clients.size() == setup.peers().size());
  }

  /** Starts a process, in place of any earlier one. A name that is not listed is a peer's. */
  void start(String name) {
    start(name, setup.cluster());
  }

  /** As that, for a node with a cluster file of its own. */
  void start(String name, Cluster file) {
    start(name, file, Era.ANY);
  }

  /** As that, for a node that starts afresh whenever its era ends, as a real one does. */
  void start(String name, Cluster file, Era era) {
    LOG.info("starting {}", name);
    tally(name);
    clients.remove(name);
    if (setup.cluster().nodes().stream().anyMatch(node -> node.name().equals(name))) {
      Cluster.Node node = setup.cluster().node(name);
      SimHost host = world.host(node);
      hosts.put(name, host);
      SimNetwork.holdTo(host, era);
      if (era.number() >= 0) {
        era.next().thenAccept(next -> admin.schedule(Duration.ZERO, () -> start(name, file, next)));
      }
      running.put(name, Nodes.start(host, file, node.role(), setup.nodes()));
      return;
    }
    SimHost host = world.host(name, name.equals(ADMIN_PEER) ? Role.ADMIN : Role.PEER);
    hosts.put(name, host);
    spawn(
        host,
        () -> {
          Client client =
              new Client(host, Peer.start(host, setup.cluster(), setup.peer()), new AtomicLong());
          clients.put(name, client);
          onConnect.forEach(listener -> listener.accept(client));
        });
  }

  /** Ends a process as an operator would. */
  void stop(String name) {
    SimHost host = host(name);
    Nodes.Running role = running.get(name);
    spawn(
        host,
        () -> {
          if (role != null) {
            role.close();
          }
          host.kill();
        });
  }

  void powerLoss(String name) {
    host(name).powerLoss();
    // What has survived is durable, synced or not.
    world.disk(name).copy().files().forEach((path, bytes) -> ledger.durable(name, path, bytes));
  }

  /** Gives a listener every peer that can read, now and later. */
  void withEachClient(Consumer<Client> listener) {
    onConnect.add(listener);
    setup.peers().forEach(name -> listener.accept(client(name)));
  }

  SimHost host(String name) {
    return Objects.requireNonNull(hosts.get(name), name);
  }

  boolean isConnected(String name) {
    return clients.containsKey(name);
  }

  Client client(String name) {
    return Objects.requireNonNull(clients.get(name), name);
  }

  double figure(String name, String metric) {
    return host(name).metrics().values().getOrDefault(metric, 0.0);
  }

  /** Returns the live transactors or indexers that believe themselves active. */
  List<String> active(Role role) {
    String metric = role == Role.INDEXER ? "indexer_active" : "active";
    return setup.names(role).stream()
        .filter(name -> host(name).alive() && figure(name, metric) == 1)
        .toList();
  }

  /** Runs a task that must not throw. */
  CompletableFuture<Unit> spawn(SimHost host, Runnable task) {
    return host.spawn(() -> {
      try {
        task.run();
      } catch (RuntimeException e) {
        throw new AssertionError("a task on " + host.name() + " failed", e);
      }
      return Unit.UNIT;
    });
  }

  /** Adds the counters of every process to the coverage. */
  void tallyAll() {
    hosts.keySet().forEach(this::tally);
    world.network().calls().forEach((rpc, calls) -> referee.count("call " + rpc, calls));
    referee.count("log epochs", ledger.epochs());
    referee.count("log transactions", model.t());
    referee.count("simulated seconds", world.elapsed().toSeconds());
    referee.count("simulated steps", world.steps());
  }

  private void tally(String name) {
    if (hosts.containsKey(name)) {
      host(name)
          .metrics()
          .counts()
          .forEach((metric, count) -> referee.count("metric " + metric, count));
    }
  }
}

package dev.varve.quorum;

import dev.varve.model.Batch;
import dev.varve.model.Datom;
import dev.varve.model.ErrorCode;
import dev.varve.model.Frame;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
import dev.varve.quorum.admin.GroupAdmin;
import dev.varve.quorum.protocol.LogConfig;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.Rpc;
import dev.varve.runtime.Unit;
import dev.varve.simhost.SimDisk;
import dev.varve.simhost.SimHost;
import dev.varve.simhost.SimWorld;
import dev.varve.storage.LogWriter;
import dev.varve.storage.RefReader;
import dev.varve.storage.access.AccessList;
import dev.varve.storage.tail.Group;
import dev.varve.storage.tail.TailClient;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A log group and its clients in a simulated world. Nodes are s1, s2 and so on. */
public final class Rig {
  static final LogConfig SMALL = LogConfig.defaults().withSizes(8 << 10, 1 << 10, 2 << 10);

  record Revoked(AccessList list, long accessVersion) {}

  /** Until a test starts an {@code AccessWatch} on it, a member remembers no revocation. */
  private static final Rpc<Unit, Revoked> REVOKED =
      Rpc.open("access.revoked", Unit.class, Revoked.class);

  public final SimWorld world;
  public final Cluster cluster;
  private final UnaryOperator<Host> wrapper;
  private final Map<String, SimHost> hosts = new TreeMap<>();

  public Rig(long seed, int members, int spares) {
    this(seed, members, spares, UnaryOperator.identity());
  }

  /** Makes a rig in which the code under test sees each host through a wrapper. */
  Rig(long seed, int members, int spares, UnaryOperator<Host> wrapper) {
    this.wrapper = wrapper;
    world = new SimWorld(seed);
    List<Cluster.Node> nodes = new ArrayList<>();
    for (int i = 1; i <= members + spares; i++) {
      Address address = new Address("s" + i, 1);
      nodes.add(new Cluster.Node("s" + i, Role.STORAGE, address, address, i <= members, false));
    }
    cluster = new Cluster(new UUID(1, 2), nodes);
    nodes.forEach(node -> start(node.name()));
    QuorumClient founder = new QuorumClient(world.host("founder", Role.ADMIN), cluster, SMALL);
    run(10);
    await(founder.found());
  }

  /** Returns a group whose members all vote. */
  public static Rig of(int members) {
    Rig rig = new Rig(1, members, 0);
    rig.run(500);
    return rig;
  }

  /** Starts a node, or kills it and starts it again. */
  SimHost start(String name) {
    return start(name, cluster);
  }

  SimHost start(String name, Cluster file) {
    SimHost host = world.host(cluster.node(name));
    hosts.put(name, host);
    LogNode.start(wrapper.apply(host), file, SMALL);
    host.network()
        .serve(
            REVOKED, (_, _) -> CompletableFuture.completedFuture(new Revoked(AccessList.EMPTY, 0)));
    return host;
  }

  /** Returns the cluster file as it was when it had so many nodes. */
  Cluster fileOf(int nodes) {
    return new Cluster(cluster.database(), cluster.nodes().subList(0, nodes));
  }

  void startEmpty(String name) {
    host(name).kill();
    world.disk(name).wipe();
    start(name);
  }

  void startFrom(String name, SimDisk.Image image) {
    host(name).kill();
    world.disk(name).restore(image);
    start(name);
  }

  public void restartAll() {
    cluster.nodes().forEach(node -> host(node.name()).powerLoss());
    cluster.nodes().forEach(node -> start(node.name()));
  }

  public SimHost host(String name) {
    return Objects.requireNonNull(hosts.get(name));
  }

  public QuorumClient client(String name, Role role) {
    SimHost host = world.host(name, role);
    hosts.put(name, host);
    return new QuorumClient(wrapper.apply(host), cluster, SMALL);
  }

  public QuorumClient admin() {
    return client("admin", Role.ADMIN);
  }

  /** Changes the group as 0.6.0 did, with no limit on its growth. */
  CompletableFuture<Group> changeAsBefore(List<Group.Member> members) {
    GroupAdmin admin = admin().admin;
    return host("admin").spawn(() -> admin.handOver(admin.steadyGroup(), members));
  }

  /** Changes the group as this release does, or as 0.6.0 did if that is refused. */
  CompletableFuture<Group> changeByEitherRelease(List<Group.Member> members) {
    return admin()
        .changeGroup(members)
        .exceptionallyCompose(failure ->
            VarveException.from(failure).code() == ErrorCode.INVALID
                ? changeAsBefore(members)
                : CompletableFuture.failedFuture(failure));
  }

  public LogWriter writer(String name) {
    return await(client(name, Role.TRANSACTOR).log().acquire(name, true));
  }

  public List<Group.Member> members(String... names) {
    return Stream.of(names).map(n -> new Group.Member(n, cluster.node(n).address())).toList();
  }

  public <T> T await(CompletableFuture<T> future) {
    return world.await(future);
  }

  /** Returns the code with which a future fails, or null if it succeeds. */
  public @Nullable ErrorCode failure(CompletableFuture<?> future) {
    try {
      await(future);
      return null;
    } catch (VarveException e) {
      return e.code();
    }
  }

  public void run(long millis) {
    world.runFor(Duration.ofMillis(millis));
  }

  long figure(String node, String name) {
    return host(node).metrics().values().getOrDefault(name, 0.0).longValue();
  }

  boolean votes(String node) {
    return figure(node, "log_voting") == 1;
  }

  /** Appends one transaction at a time, for each t in a range. */
  public void write(LogWriter writer, long fromT, long toT) {
    for (long t = fromT; t <= toT; t++) {
      await(writer.append(batch(t, "x")));
    }
  }

  /** Returns the text of every transaction after t that a new peer can read. */
  List<String> read(long afterT) {
    TailClient tail = new TailClient(world.host("reader", Role.PEER), cluster);
    List<String> texts = new ArrayList<>();
    while (true) {
      Batch batch = await(tail.read(afterT + texts.size(), 1000));
      if (batch.frames().isEmpty()) {
        return texts;
      }
      batch.frames().forEach(frame -> texts.add((String) frame.datoms().getFirst().v()));
    }
  }

  public static Frame frame(long t, long instantMicros, String text) {
    return Frame.of(t, instantMicros, List.of(new Datom(1, 1, text, t, true)), Map.of(), 0);
  }

  static Batch batch(long t, String text) {
    return new Batch(List.of(frame(t, t, text)), new Position(t, t, true));
  }

  static byte[] bytes(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }

  static String text(RefReader.Ref ref) {
    return ref.version() + ":" + new String(ref.bytes(), StandardCharsets.UTF_8);
  }
}

package dev.varve.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Connection;
import dev.varve.audit.backup.ManifestWriter;
import dev.varve.audit.notary.Notary;
import dev.varve.audit.restore.Restore;
import dev.varve.audit.restore.RestorePoint;
import dev.varve.audit.source.DatabaseSource;
import dev.varve.audit.source.NodeMemo;
import dev.varve.audit.source.RunningSource;
import dev.varve.audit.source.StoppedSource;
import dev.varve.audit.verify.Verifier;
import dev.varve.index.log.SealedLog;
import dev.varve.index.log.StretchWriter;
import dev.varve.index.root.Catalog;
import dev.varve.index.root.Root;
import dev.varve.index.root.StoredReader;
import dev.varve.index.run.RunConfig;
import dev.varve.index.run.RunRef;
import dev.varve.index.run.write.RunWriter;
import dev.varve.indexer.Indexer;
import dev.varve.indexer.IndexerConfig;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.Position;
import dev.varve.model.Schema;
import dev.varve.model.TxRequest;
import dev.varve.model.TxResult;
import dev.varve.model.merkle.Checkpoint;
import dev.varve.model.merkle.Frontier;
import dev.varve.model.merkle.SigningKey;
import dev.varve.peer.Peer;
import dev.varve.peer.PeerConfig;
import dev.varve.quorum.LogNode;
import dev.varve.quorum.QuorumClient;
import dev.varve.quorum.journal.LogFiles;
import dev.varve.quorum.protocol.LogConfig;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Disk;
import dev.varve.runtime.Role;
import dev.varve.runtime.Rpc;
import dev.varve.runtime.Unit;
import dev.varve.segments.SegmentConfig;
import dev.varve.segments.SegmentNode;
import dev.varve.simhost.SimHost;
import dev.varve.simhost.SimWorld;
import dev.varve.storage.RefReader;
import dev.varve.storage.SegmentId;
import dev.varve.storage.SegmentStore;
import dev.varve.storage.access.AccessList;
import dev.varve.storage.fitness.Fitness;
import dev.varve.storage.segment.SegmentClient;
import dev.varve.transactor.Transactor;
import dev.varve.transactor.pipeline.TransactorConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A simulated cluster with tiny sizes, so that a few claims fill several runs and get merged. */
public final class Rig {
  static final String SCHEMA =
      """
      [{:db/ident :claim/number :db/valueType :db.type/string :db/cardinality :db.cardinality/one :db/unique :db.unique/identity}
       {:db/ident :claim/reserve :db/valueType :db.type/long :db/cardinality :db.cardinality/one :db/index true}
       {:db/ident :claim/notes :db/valueType :db.type/ref :db/cardinality :db.cardinality/many :db/isComponent true}
       {:db/ident :note/body :db/valueType :db.type/string :db/cardinality :db.cardinality/one}
       {:db/ident :note/scan :db/valueType :db.type/bytes :db/cardinality :db.cardinality/one}]\
      """;
  public static final int CLAIMS = 7;
  private static final int LEDGER_PIECE = 20;

  public final SimWorld world;
  public final Cluster cluster;
  public SigningKey key;
  public final SimHost admin;
  public final QuorumClient quorum;
  private final String name;
  private final Map<String, SimHost> hosts = new TreeMap<>();
  private @Nullable Connection peer;

  /** Starts storage alone, with no database. */
  public Rig(SimWorld world, String name) {
    this.world = world;
    this.name = name;
    List<Cluster.Node> nodes = new ArrayList<>();
    for (String node :
        List.of("storage-1", "storage-2", "storage-3", "transactor-1", "indexer-1", "indexer-2")) {
      Role role = Role.valueOf(node.substring(0, node.indexOf('-')).toUpperCase(Locale.ROOT));
      Address address = new Address(name + node, 1);
      nodes.add(
          new Cluster.Node(
              name + node, role, address, address, role == Role.STORAGE, role == Role.STORAGE));
    }
    cluster = new Cluster(new UUID(world.random().nextLong(), 0), nodes);
    key = SigningKey.generate(cluster.database());
    admin = world.host(name + "admin", Role.ADMIN);
    quorum = new QuorumClient(admin, cluster, LogConfig.defaults());
    start(Role.STORAGE);
  }

  /** Starts a live database with the schema at t = 1, and so many more transactions. */
  public static Rig withClaims(long seed, int transactions) {
    Rig rig = created(seed, false);
    rig.peer().transact(SCHEMA);
    rig.write(transactions);
    return rig;
  }

  public static Rig created(long seed, boolean importing) {
    Rig rig = new Rig(new SimWorld(seed), "");
    rig.world.runFor(Duration.ofMillis(20));
    rig.world.await(rig.quorum.found());
    rig.world.runFor(Duration.ofSeconds(2));
    rig.world.await(
        Catalog.create(rig.quorum.refs(), new DatabaseInfo(rig.cluster.database()), importing));
    rig.start(Role.TRANSACTOR, Role.INDEXER);
    return rig;
  }

  public static Rig restored(SimWorld world, RestorePoint point, String name) {
    Rig child = new Rig(world, name);
    Restore.checked(point, _ -> {}).into(child.admin, child.cluster, true, _ -> {});
    child.start(Role.TRANSACTOR, Role.INDEXER);
    return child;
  }

  /** Moves every clock past the time for which a backup keeps what it has dropped. */
  public void outlastGrace() {
    jumpClocks(ManifestWriter.GRACE.plusMinutes(1));
  }

  public void jumpClocks(Duration by) {
    Stream.concat(Stream.of(admin), hosts.values().stream()).forEach(host -> host.jumpClock(by));
  }

  public void start(Role... roles) {
    start(node -> List.of(roles).contains(node.role()));
  }

  public void start(Predicate<Cluster.Node> chosen) {
    for (Cluster.Node node : cluster.nodes()) {
      if (chosen.test(node)) {
        SimHost host = world.host(node);
        hosts.put(node.name(), host);
        Fitness.serve(host, cluster, node.role());
        QuorumClient client = new QuorumClient(host, cluster, LogConfig.defaults());
        SegmentClient segments = new SegmentClient(host, cluster, client.refs());
        if (node.role() == Role.STORAGE) {
          LogNode.start(host, cluster, LogConfig.defaults());
          SegmentNode.start(host, cluster, client.refs(), SegmentConfig.defaults());
          rememberNothing(host);
        } else if (node.role() == Role.INDEXER) {
          Indexer.start(host, client.log(), client.refs(), segments, IndexerConfig.tiny());
          Notary.start(host, cluster, () -> key, host.disk(), LEDGER_PIECE);

        } else {
          StoredReader stored =
              new StoredReader(host, client.log(), client.refs(), segments, RunConfig.defaults());
          Transactor.start(
              host,
              cluster,
              client.log(),
              client.refs(),
              new SegmentClient(host, cluster, client.refs()),
              stored,
              TransactorConfig.defaults());
        }
      }
    }
  }

  record Revoked(AccessList list, long accessVersion) {}

  /** A storage node has no memo until a test has it keep one. */
  private static void rememberNothing(SimHost host) {
    Rpc<Unit, Revoked> revoked = Rpc.open("access.revoked", Unit.class, Revoked.class);
    host.network().serve(revoked, (_, _) -> completedFuture(new Revoked(AccessList.EMPTY, 0)));
    host.network()
        .serve(NodeMemo.INSPECT, (_, _) -> completedFuture(new LogFiles.Damaged(List.of())));
  }

  public void stop(Role... roles) {
    Stream.of(roles)
        .flatMap(role -> cluster.nodes(role).stream())
        .forEach(node -> host(node.name()).powerLoss());
  }

  public SimHost host(String node) {
    return Objects.requireNonNull(hosts.get(node));
  }

  public Connection peer() {
    if (peer == null) {
      peer =
          Peer.start(
              world.host(name + "peer", Role.ADMIN),
              cluster,
              PeerConfig.defaults().withDatabase(cluster.database()));
    }
    return peer;
  }

  /** Adds a note to one claim after another, and returns the last reply. */
  public TxResult write(int transactions) {
    TxResult last = null;
    for (int i = 0; i < transactions; i++) {
      last = peer().transact(note(peer().db().t() + 1));
      admin.await(admin.delay(Duration.ofMillis(30)));
    }
    return Objects.requireNonNull(last);
  }

  public static TxRequest note(long t) {
    Object claim =
        Map.of("claim/number", "C-" + t % CLAIMS, "claim/reserve", t * 100, "db/id", "claim");
    Object note = List.of("db/add", "note", "note/body", "note " + t);
    return TxRequest.of(
            List.of(
                new TreeMap<>((Map<?, ?>) claim),
                note,
                List.of("db/add", "claim", "claim/notes", "note")))
        .withKey("key-" + t)
        .withUser("user-" + t % 3);
  }

  public static List<Object> claim(int number) {
    return List.of("claim/number", "C-" + number);
  }

  /** Lets the indexer finish, and collect what it has merged. */
  public void settle() {
    world.runFor(Duration.ofSeconds(8));
  }

  public DatabaseSource running() {
    return RunningSource.of(admin, cluster, Long.MAX_VALUE);
  }

  /** Reads copies of the storage nodes' disks as they are now, after a change to them. */
  public StoppedSource stopped(Consumer<Map<String, Disk>> change) throws IOException {
    Map<String, Disk> disks = new TreeMap<>();
    for (Cluster.Node node : cluster.nodes(Role.STORAGE)) {
      disks.put(node.name(), world.host("copy of " + node.name(), Role.ADMIN).disk());
      world.disk("copy of " + node.name()).restore(world.disk(node.name()).copy());
    }
    change.accept(disks);
    return StoppedSource.of(admin, cluster, disks);
  }

  public static List<String> problems(DatabaseSource source, Checkpoint... kept) {
    return Verifier.verify(source, List.of(kept), _ -> {}).problems();
  }

  public Catalog catalog() {
    return Catalog.decode(world.await(quorum.refs().read(Catalog.REF)));
  }

  public List<Frame> frames() {
    List<Frame> frames = new ArrayList<>();
    running().stored.replay(0, catalog().log().lastT(), frames::add);
    return frames;
  }

  /**
   * Does what someone with every credential could: publishes another log and another index, with
   * every checksum right. The indexers must be stopped.
   */
  public void forge(List<Frame> log, List<Frame> hashed, List<Frame> indexed) {
    RefReader.Ref ref = world.await(quorum.refs().read(Catalog.REF));
    Catalog old = Catalog.decode(ref);
    SegmentStore store = new SegmentClient(admin, cluster, quorum.refs());
    long epoch = old.lease().epoch();
    StretchWriter out =
        new StretchWriter(
            admin,
            store,
            IndexerConfig.tiny().stretches(),
            RunWriter.Throttle.NONE,
            new SegmentId.Job(epoch, 1_000_001),
            Frontier.EMPTY);
    log.forEach(out::add);
    SealedLog sealed = new SealedLog(List.of(out.finish()), Frontier.EMPTY.plus(hashed));
    Schema schema = Schema.BUILT_IN.with(log.getFirst().datoms());
    RunRef run =
        new RunWriter(admin, store, RunConfig.defaults())
            .write(new SegmentId.Job(epoch, 1_000_000), indexed, schema);
    Position end = new Position(log.size(), old.root().indexed().settledMicros(), true);
    Root root = new Root(old.root().database(), old.root().version() + 1, end, List.of(run));
    Catalog forged = new Catalog(root, sealed, old.liveT(), old.lease(), old.tombstones());
    assertThat(
            world.await(quorum.refs().compareAndSet(Catalog.REF, ref.version(), forged.encode())))
        .isTrue();
    world.runFor(Duration.ofSeconds(1));
  }

  /** Returns a log in which one transaction set another reserve. */
  public static List<Frame> withAnotherReserve(List<Frame> frames, int t) {
    return withAnotherValue(frames, t, t * 100L, 1L);
  }

  public static List<Frame> withAnotherValue(
      List<Frame> frames, int t, Object real, Object forged) {
    Frame old = frames.get(t - 1);
    List<Datom> datoms =
        old.datoms().stream()
            .map(d -> d.v().equals(real) ? new Datom(d.e(), d.a(), forged, t, true) : d)
            .toList();
    List<Frame> changed = new ArrayList<>(frames);
    changed.set(
        t - 1, Frame.of(t, old.instantMicros(), datoms, old.tempids(), old.requestDigest()));
    assertThat(changed).isNotEqualTo(frames);
    return changed;
  }
}

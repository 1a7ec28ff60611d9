package dev.varve.segments;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.AccessVersion;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Disk;
import dev.varve.runtime.Host;
import dev.varve.runtime.Loop;
import dev.varve.runtime.Network;
import dev.varve.runtime.Role;
import dev.varve.runtime.Rpc;
import dev.varve.runtime.Unit;
import dev.varve.storage.RefReader;
import dev.varve.storage.Refs;
import dev.varve.storage.SegmentId;
import dev.varve.storage.segment.Keepers;
import dev.varve.storage.segment.SegmentClient;
import dev.varve.storage.segment.SegmentFile;
import dev.varve.storage.segment.SegmentProtocol;
import dev.varve.storage.segment.SegmentProtocol.Answers;
import dev.varve.storage.segment.SegmentProtocol.Holding;
import dev.varve.storage.segment.SegmentProtocol.Holdings;
import dev.varve.storage.segment.SegmentProtocol.Jobs;
import dev.varve.storage.segment.SegmentProtocol.Put;
import dev.varve.storage.segment.SegmentProtocol.Read;
import dev.varve.storage.segment.SegmentProtocol.Receipt;
import dev.varve.storage.segment.SegmentProtocol.Survey;
import dev.varve.storage.tail.Group;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A storage node's segment service. It serves reads as soon as it has listed its disk, with no
 * quorum. It takes segments once a quorum has confirmed a keeper list that names it, so it can run
 * idle on any storage node until {@link KeeperAdmin} adds that node.
 */
public final class SegmentNode implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentNode.class);
  private static final int PUT_OVERHEAD_BYTES = 16 << 10;

  private final Host host;
  private final Cluster cluster;
  private final Refs refs;
  private final SegmentConfig config;
  private final ListReader lists;
  private final LocalSegmentStore localStore;
  private final Repairer repairer;
  private final BlockServer server;
  private final Balancer balancer;
  private final Scrubber scrubber;
  private final Preloader preloader;
  private final Loop loop;
  private final AtomicLong pendingPutBytes = new AtomicLong();
  private final AtomicBoolean polling = new AtomicBoolean();
  private final AtomicReference<@Nullable String> refusal = new AtomicReference<>("it is starting");
  private final CompletableFuture<Unit> firstLoad = new CompletableFuture<>();
  private final LongAdder putCount;
  private final LongAdder putBytes;
  private volatile boolean closed;

  private SegmentNode(Host host, Cluster cluster, Refs refs, SegmentConfig config) {
    this.host = host;
    this.cluster = cluster;
    this.refs = refs;
    this.config = config;
    UUID database = cluster.database();
    SegmentClient client = new SegmentClient(host, cluster, refs);
    lists = new ListReader(host, cluster, refs);
    localStore = new LocalSegmentStore(host, database, config);
    repairer = new Repairer(host, database, config, localStore, client);
    server = new BlockServer(host, config, localStore, repairer::damaged);
    balancer = new Balancer(host, cluster, config, refs, localStore, repairer, client);
    scrubber = new Scrubber(host, database, config, localStore, repairer);
    preloader = new Preloader(host, config, localStore);
    loop = host.newLoop("segment-node");
    putCount = host.metrics().counter("segment_puts", "Segments received and synced");
    putBytes = host.metrics().counter("segment_put_bytes", "Bytes of segments received and synced");
    host.metrics()
        .gauge("segment_keepers_version", "Version of the keeper list", localStore::keepersVersion);
  }

  public static SegmentNode start(Host host, Cluster cluster, Refs refs, SegmentConfig config) {
    SegmentNode node = new SegmentNode(host, cluster, refs, config);
    AccessVersion access = AccessVersion.of(host);
    node.serve(SegmentProtocol.READ, read -> node.read(read).thenCompose(access::release));
    node.serve(SegmentProtocol.PUT, node::put);
    node.serve(SegmentProtocol.PUT_SPARE, node::putSpare);
    node.serve(SegmentProtocol.SURVEY, node::survey);
    node.serve(SegmentProtocol.CHECK, node::check);
    node.serve(SegmentProtocol.JOBS, _ -> host.spawn(node::jobs));
    node.serve(
        SegmentFolder.LIST,
        _ -> host.spawn(() -> new SegmentFolder.Ids(List.copyOf(node.localStore.segments()))));
    node.serve(SegmentFolder.LIST_CHECKED, _ -> host.spawn(node::listChecked));
    node.serve(
        SegmentFolder.INSPECT,
        request -> host.spawnHeavy("inspect", () -> node.inspect(request.ids())));
    node.serve(
        SegmentFolder.INSPECT_DELETED,
        _ -> host.spawnHeavy("inspect", () -> SegmentFolder.inspectDeleted(host.disk())));
    node.serve(SegmentProtocol.ROOM, _ -> host.spawn(node.localStore::room));
    node.serveCaller(SegmentProtocol.DELETE, node::delete);
    node.serve(Neighbours.HEARTBEAT, beat -> host.spawn(() -> node.balancer.answer(beat)));
    host.metrics().watch(node::trouble);
    node.loop.execute(node::load);
    return node;
  }

  private @Nullable String trouble() {
    String why = firstLoad.isDone() ? refusal.get() : null;
    return why == null ? null : "it cannot open its segments: " + why;
  }

  private <Q, R> void serve(Rpc<Q, R> rpc, Function<Q, CompletableFuture<R>> handler) {
    serveCaller(rpc, (_, request) -> handler.apply(request));
  }

  /** Calls wait for the first attempt to list the disk: an unlisted node would look empty. */
  private <Q, R> void serveCaller(Rpc<Q, R> rpc, Network.Handler<Q, R> handler) {
    host.network()
        .serve(
            rpc,
            (caller, request) ->
                firstLoad.thenCompose(_ -> {
                  String why = closed ? "it has stopped" : refusal.get();
                  if (why != null) {
                    throw new VarveException(
                        ErrorCode.UNAVAILABLE, host.name() + " serves no segments: " + why);
                  }
                  requireAllowed(caller, request);
                  return handler.handle(caller, request);
                }));
  }

  private static void requireAllowed(Network.Caller caller, Object request) {
    if (caller.role() != Role.TRANSACTOR) {
      return;
    }
    List<SegmentId.Job> changed =
        switch (request) {
          case SegmentProtocol.Put put -> List.of(put.id().job());
          case Jobs deleted -> deleted.jobs();
          default -> List.of();
        };
    if (!changed.stream().allMatch(SegmentId.Job::holdsRefusals)) {
      throw new VarveException(
          ErrorCode.FORBIDDEN, "a transactor may change only the segments that hold refusals");
    }
  }

  private void load() {
    try {
      host.await(localStore.load());
      refusal.set(null);
      poll();
      loop.every(config.keepersPoll(), this::poll);
      loop.every(config.keepersPoll(), balancer::beat);
    } catch (VarveException e) {
      if (!e.getMessage().equals(refusal.getAndSet(e.getMessage()))) {
        LOG.error("{} cannot open its segments, and keeps trying: {}", host.name(), e.getMessage());
      }
      loop.schedule(config.keepersPoll(), this::load);
    }
    firstLoad.complete(Unit.UNIT);
  }

  /** The first list must come from a quorum, so that a restart never takes this node backwards. */
  private void poll() {
    if (polling.compareAndSet(false, true)) {
      Keepers held = localStore.keepers();
      (held == null ? confirmKeepers(0) : peekKeepers(held))
          .whenComplete((_, _) -> polling.set(false));
    }
  }

  /** Only a quorum can tell a member that lags from a list that has gone back. */
  private CompletableFuture<Unit> peekKeepers(Keepers held) {
    return refs.peek(Keepers.REF)
        .thenApply(ref -> Keepers.of(cluster, ref))
        .thenCompose(
            seen -> ListReader.follows(seen, held) ? adopt(seen, false) : confirmKeepers(0));
  }

  private CompletableFuture<Unit> confirmKeepers(long seenVersion) {
    RefReader.Ref remembered = localStore.rememberedKeepers();
    Keepers held = localStore.keepers();
    if (held == null && remembered.version() > 0) {
      held = Keepers.of(cluster, remembered);
    }
    return lists.read(held, seenVersion).thenCompose(found -> adopt(found, true));
  }

  /** Takes in the era and the generation that the log group's replies have shown. */
  private CompletableFuture<Unit> followEra(boolean byQuorum) {
    long generation = refs.generation();
    // The members may yet lose a recovery that has only begun, and this node could never go back.
    return !byQuorum && Group.beginsRecovery(generation)
        ? Unit.done()
        : localStore.enter(Group.eraAfter(refs.recoveries()), generation);
  }

  /**
   * A quorum must confirm the era before anything goes that cannot be made again. Runs can, and any
   * reply or none will do: no member votes while the log's disks are full, and deleting runs may be
   * what frees them.
   */
  private CompletableFuture<Unit> delete(Network.Caller caller, Jobs request) {
    localStore.requireAnsweringDisk();
    boolean byQuorum = request.jobs().stream().anyMatch(SegmentId.Job::isIrreplaceable);
    CompletableFuture<?> eraHeard =
        byQuorum
            ? refs.read(Keepers.REF)
            : refs.peek(Keepers.REF).exceptionally(_ -> RefReader.Ref.ABSENT);
    return eraHeard
        .thenCompose(_ -> followEra(byQuorum))
        .thenCompose(_ -> localStore.delete(request.jobs(), caller::hasMissed));
  }

  private CompletableFuture<Unit> adopt(Keepers keepers, boolean byQuorum) {
    return followEra(byQuorum).thenCompose(_ -> adoptIfNewer(keepers));
  }

  private CompletableFuture<Unit> adoptIfNewer(Keepers keepers) {
    if (keepers.version() <= localStore.keepersVersion()) {
      return Unit.done();
    }
    return localStore
        .adopt(keepers)
        .thenApply(newer -> {
          if (newer) {
            repairer.forget();
            balancer.beat();
          }
          return Unit.UNIT;
        });
  }

  /**
   * Catches up first with a caller that has seen a newer list. The founding list has no zones, so a
   * node that knows of some does not act on it without asking.
   */
  private CompletableFuture<Unit> reach(long keepersVersion) {
    long held = localStore.keepersVersion();
    return keepersVersion > held || (held == 0 && cluster.hasZones())
        ? confirmKeepers(keepersVersion)
        : Unit.done();
  }

  private RefReader.Ref keepersFor(long callersVersion) {
    Keepers keepers = localStore.keepers();
    if (keepers == null) {
      return new RefReader.Ref(SegmentProtocol.UNKNOWN_VERSION, new byte[0]);
    }
    return keepers.version() > callersVersion
        ? keepers.toRef()
        : new RefReader.Ref(keepers.version(), new byte[0]);
  }

  private CompletableFuture<Answers> read(Read read) {
    return (read.confirm() ? confirmKeepers(0) : Unit.done())
        .thenCompose(_ -> server.read(read.ranges(), read.priority()))
        .thenApply(answers -> new Answers(keepersFor(read.keepersVersion()), answers));
  }

  private CompletableFuture<Receipt> put(Put put) {
    long cost = (long) put.file().length + PUT_OVERHEAD_BYTES;
    long before = pendingPutBytes.getAndAdd(cost);
    CompletableFuture<Unit> stored =
        before > 0 && before + cost > config.pendingPutBytes()
            ? CompletableFuture.failedFuture(
                new VarveException(ErrorCode.OVERLOADED, "too many segments wait for its disk"))
            : reach(put.keepersVersion()).thenCompose(_ -> store(put));
    return stored.handle((_, thrown) -> {
      pendingPutBytes.addAndGet(-cost);
      if (thrown == null) {
        putCount.increment();
        putBytes.add(put.file().length);
        return new Receipt(keepersFor(put.keepersVersion()), null);
      }
      VarveException failure = VarveException.from(thrown);
      if (failure.code() != ErrorCode.UNAVAILABLE && failure.code() != ErrorCode.OVERLOADED) {
        throw failure;
      }
      return new Receipt(keepersFor(put.keepersVersion()), failure.getMessage());
    });
  }

  private CompletableFuture<Receipt> putSpare(Put put) {
    return host.spawn(() -> host.disk().room())
        .thenCompose(room ->
            room.freeBytes() < room.totalBytes() / 2
                ? CompletableFuture.completedFuture(
                    new Receipt(keepersFor(put.keepersVersion()), "half of its disk is used"))
                : put(put));
  }

  private CompletableFuture<Unit> store(Put put) {
    localStore.requireAnsweringDisk();
    if (put.keepersVersion() != localStore.keepersVersion() || !localStore.takesSegments()) {
      throw new VarveException(
          ErrorCode.UNAVAILABLE, "its keeper list is another, or does not name it");
    }
    return localStore.store(put.id(), put.file(), () -> isNews(put));
  }

  /** Checks a received file, and tells whether this node lacks it. */
  private boolean isNews(Put put) {
    SegmentId id = put.id();
    SegmentFile format = new SegmentFile(cluster.database(), id);
    SegmentFile.Head head = format.verify(put.file());
    if (localStore.holding(id) != Holding.SOUND) {
      return true;
    }
    SegmentFile.Head stored;
    try (Disk.OpenFile file = host.disk().open(LocalSegmentStore.path(id))) {
      stored = format.<IOException>readHead(file::read, file.size());
    } catch (IOException | VarveException damage) {
      return true;
    }
    if (stored.content() != head.content()) {
      throw VarveException.invalid(id + " is already stored with other blocks");
    }
    return false;
  }

  /**
   * A keeper deletes what another calls deleted, which must not rest on a catalog that was lost.
   */
  private CompletableFuture<Holdings> survey(Survey survey) {
    Supplier<CompletableFuture<Holdings>> look = () -> host.spawn(() -> holdings(survey));
    return reach(survey.keepersVersion())
        .thenCompose(_ -> look.get())
        .thenCompose(found ->
            found.holdings().contains(Holding.DELETED)
                ? confirmKeepers(0).thenCompose(_ -> look.get())
                : CompletableFuture.completedFuture(found));
  }

  private CompletableFuture<Holdings> check(Survey survey) {
    localStore.requireAnsweringDisk();
    return reach(survey.keepersVersion())
        .thenCompose(_ -> host.spawnHeavy("check", () -> checkedHoldings(survey)));
  }

  /** A copy that arrives meanwhile has just been checked in memory. */
  private Holdings checkedHoldings(Survey survey) {
    survey.ids().stream()
        .filter(id -> localStore.holding(id) == Holding.SOUND)
        .forEach(scrubber::scrub);
    return holdings(survey);
  }

  private Holdings holdings(Survey survey) {
    RefReader.Ref keepers = keepersFor(survey.keepersVersion());
    boolean fetch = survey.offer() && keepers.version() == survey.keepersVersion();
    if (fetch) {
      localStore.readmit(survey.ids());
    }
    List<Holding> holdings = new ArrayList<>(survey.ids().size());
    for (SegmentId id : survey.ids()) {
      holdings.add(localStore.doubts(id) ? Holding.LACKING : localStore.holding(id));
      if (fetch && holdings.getLast() == Holding.LACKING) {
        repairer.want(id);
      }
    }
    return new Holdings(keepers, holdings);
  }

  /**
   * Whatever is damaged, or has vanished while the local store lists it, is reported and then
   * mended.
   */
  private SegmentFolder.Copies inspect(List<SegmentId> ids) {
    List<SegmentFolder.Copy> copies =
        new ArrayList<>(
            new SegmentFolder(host.disk(), LocalSegmentStore.DIRECTORY, cluster.database())
                .inspect(ids));
    for (SegmentId id : ids) {
      if (localStore.has(id) && copies.stream().noneMatch(copy -> copy.id().equals(id))) {
        copies.add(new SegmentFolder.Copy(id, 0, null, LocalSegmentStore.path(id) + " is missing"));
      }
    }
    copies.stream()
        .filter(copy -> copy.hash() == null)
        .forEach(copy -> repairer.damaged(copy.id(), copy.damage()));
    return new SegmentFolder.Copies(copies);
  }

  private SegmentFolder.Ids listChecked() {
    localStore.requireAnsweringDisk();
    repairer.findVanished();
    return new SegmentFolder.Ids(List.copyOf(localStore.segments()));
  }

  private Jobs jobs() {
    return new Jobs(localStore.segments().stream().map(SegmentId::job).distinct().toList());
  }

  @Override
  public void close() {
    closed = true;
    firstLoad.complete(Unit.UNIT);
    loop.close();
    preloader.close();
    scrubber.close();
    balancer.close();
    repairer.close();
    server.close();
    localStore.close();
  }
}

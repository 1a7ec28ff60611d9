package dev.varve.sim;

import dev.varve.api.Basis;
import dev.varve.index.log.Stretch;
import dev.varve.index.refusal.KeyTable;
import dev.varve.index.refusal.RefusalRefs;
import dev.varve.index.refusal.RefusedKey;
import dev.varve.index.root.Catalog;
import dev.varve.index.run.RunRef;
import dev.varve.model.Instants;
import dev.varve.model.VarveException;
import dev.varve.quorum.admin.LogStatus;
import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import dev.varve.simhost.SimWorld;
import dev.varve.storage.segment.SegmentClient;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What must happen by itself once faults have stopped. */
final class Recovery {
  private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);
  private static final Duration LIMIT = Duration.ofSeconds(30);
  private static final Duration PAUSE = Duration.ofMillis(100);

  private final Rig rig;
  private final Writers writers;
  private final Readers readers;
  private final Operator operator;
  private final SimWorld world;
  private final SegmentClient segments;

  Recovery(Rig rig, Writers writers, Readers readers, Operator operator) {
    this.rig = rig;
    this.writers = writers;
    this.readers = readers;
    this.operator = operator;
    this.world = rig.world;
    this.segments = new SegmentClient(rig.admin, rig.setup.cluster(), rig.quorum.refs());
  }

  /** Demands that every peer writes and reads, and that indexing goes on, without some nodes. */
  long demandService(String occasion, List<String> excused) {
    Duration start = world.elapsed();
    demandWrites();
    long seconds = world.elapsed().minus(start).toSeconds();
    rig.referee.count(
        "writes within %02d s %s"
            .formatted(Math.max(1, Long.highestOneBit(seconds) * 2), occasion));
    long t = rig.ledger.shownT();
    Basis now = Basis.NEWEST.asOf(Instants.ofMicros(rig.admin.wallMicros()));
    for (String peer : rig.setup.peers()) {
      await(
          peer + " to read as of now",
          () -> readers.read("on demand", rig.client(peer), now, Question.claim(0)));
      await(peer + "'s subscription", () -> !readers.subscriptionLacks(peer, t));
    }
    for (Role role : List.of(Role.RELAY, Role.TRANSACTOR)) {
      for (String node : rig.setup.names(role)) {
        await(node + " to catch up", () -> excused.contains(node) || rig.figure(node, "t") >= t);
      }
    }
    await("the index to catch up", () -> catalog().root().indexed().t() >= t);
    return t;
  }

  void demandWrites() {
    CompletableFuture<?> written =
        Unit.all(
            rig.setup.peers().stream()
                .map(peer -> rig.spawn(rig.admin, () -> write(peer)))
                .toList());
    await("every peer to write", written::isDone);
  }

  /** Demands all of that with nobody excused, and that storage is whole again. */
  void demand() {
    writers.rest(true);
    await("the operator's commands to finish", operator::isIdle);
    long t = demandService("after faults", List.of());
    await(
        "every member to vote",
        () ->
            world.await(rig.quorum.status()).nodes().stream()
                .allMatch(
                    node -> node.state() == LogStatus.State.VOTING && node.committedT() >= t));
    await(
        "the tail to be trimmed",
        () -> operator.storage().stream().anyMatch(node -> rig.figure(node, "log_trimmed_t") >= t));
    await("three sound copies of every segment", this::isRepaired);
    writers.rest(false);
  }

  /** Reads everything from a peer that has just started, once dead jobs have been deleted. */
  void audit() {
    writers.rest(true);
    await("dead jobs to be deleted", () -> catalog().dead(world.await(segments.jobs())).isEmpty());
    readEverything();
    rig.model.judgeConflicts();
    await("the stored refusals to be read", this::hasEveryRefusal);
  }

  /** Reads them as a backup would. Returns false if a merge got in the way. */
  private boolean hasEveryRefusal() {
    Map<RefusedKey.Name, Long> lacking = writers.refusedLevels();
    try {
      RefusalRefs.Snapshot stored = RefusalRefs.snapshot(rig.admin, rig.quorum.refs()::read);
      KeyTable whole = KeyTable.plan(world.random(), 1, 1);
      Stream.concat(
              stored.journal().stream(),
              whole.gather(0, stored.tables(), rig.admin, segments).stream())
          .forEach(key ->
              lacking.computeIfPresent(
                  key.name(), (_, level) -> key.level() >= level ? null : level));
    } catch (VarveException e) {
      return false;
    }
    rig.referee.require(
        Invariant.REFUSED_MEANS_NOT_SAVED,
        lacking.isEmpty(),
        "storage has lost the refusals %s",
        lacking);
    return true;
  }

  void readEverything() {
    rig.start("auditor");
    await("a new peer to connect", () -> rig.isConnected("auditor"));
    Rig.Client auditor = rig.client("auditor");
    await(
        "a new peer to read everything",
        () ->
            readers.read("audit", auditor, Basis.NEWEST.synced(), Question.everything())
                && readers.attempt("audit", () -> readers.readLog(auditor, 1, Long.MAX_VALUE)));
    auditor.host().kill();
  }

  private void write(String peer) {
    Write write = writers.prepare(Claims.setReserve(0, rig.model.t()), true);
    while (!rig.isConnected(peer)
        || writers.send(rig.client(peer), write, Duration.ofSeconds(1)) != null) {
      world.await(rig.admin.delay(PAUSE));
    }
  }

  private Catalog catalog() {
    return Catalog.decode(world.await(rig.quorum.refs().read(Catalog.REF)));
  }

  /** Returns how the paths of the catalog's segments start. */
  List<String> listedJobs() {
    Catalog catalog = catalog();
    return Stream.concat(
            catalog.root().runs().stream().map(RunRef::job),
            catalog.log().stretches().stream().map(Stretch::job))
        .map(job -> "segments/%x-%x-".formatted(job.epoch(), job.number()))
        .toList();
  }

  /** Looks at the disks themselves: three must hold the same bytes for each file in use. */
  private boolean isRepaired() {
    List<String> jobs = listedJobs();
    Map<List<Object>, Integer> copies = new HashMap<>();
    for (String node : operator.storage()) {
      world
          .disk(node)
          .copy()
          .files()
          .forEach((path, bytes) -> {
            if (jobs.stream().anyMatch(path::startsWith)) {
              copies.merge(List.of(path, ByteBuffer.wrap(bytes)), 1, Integer::sum);
            }
          });
    }
    return !copies.isEmpty() && copies.values().stream().allMatch(count -> count >= 3);
  }

  /** Waits for a condition, which may block or fail. */
  void await(String what, BooleanSupplier done) {
    LOG.debug("waiting for {}", what);
    Duration end = world.elapsed().plus(LIMIT);
    while (!holds(done)) {
      rig.referee.require(
          Invariant.PROGRESS,
          world.elapsed().compareTo(end) < 0,
          "waited %d s for %s",
          LIMIT.toSeconds(),
          what);
      world.runFor(PAUSE);
    }
  }

  private static boolean holds(BooleanSupplier condition) {
    try {
      return condition.getAsBoolean();
    } catch (VarveException e) {
      LOG.info("not yet: {}", e.getMessage());
      return false;
    }
  }
}

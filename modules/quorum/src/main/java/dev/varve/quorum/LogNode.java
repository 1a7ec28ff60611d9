package dev.varve.quorum;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.quorum.journal.GivenUp;
import dev.varve.quorum.journal.Journal;
import dev.varve.quorum.journal.LogFiles;
import dev.varve.quorum.journal.LoneMarker;
import dev.varve.quorum.journal.Replay;
import dev.varve.quorum.journal.Store;
import dev.varve.quorum.member.Acceptor;
import dev.varve.quorum.member.Caretaker;
import dev.varve.quorum.member.OtherCopies;
import dev.varve.quorum.member.Outsiders;
import dev.varve.quorum.member.Standing;
import dev.varve.quorum.protocol.LogConfig;
import dev.varve.quorum.protocol.Mark;
import dev.varve.quorum.protocol.Protocol;
import dev.varve.quorum.protocol.Registers;
import dev.varve.runtime.AccessVersion;
import dev.varve.runtime.Acquaintances;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Loop;
import dev.varve.runtime.Network;
import dev.varve.runtime.Role;
import dev.varve.runtime.Rpc;
import dev.varve.runtime.Unit;
import dev.varve.storage.RefReader;
import dev.varve.storage.Refs;
import dev.varve.storage.access.AccessList;
import dev.varve.storage.tail.GroupView;
import dev.varve.storage.tail.Growth;
import dev.varve.storage.tail.TailProtocol;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the log tail and refs from a storage node's disk. On a node outside the group it waits to
 * be added. When the disk fails or shows damage, it stands aside and starts again from that disk.
 */
public final class LogNode implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LogNode.class);
  private static final Duration REOPEN_PAUSE = Duration.ofSeconds(1);

  /** A disk gets so many tries to come back, before what it cannot read is given up. */
  private static final int TRIES_BEFORE_SALVAGE = 5;

  private static final Set<Rpc<?, ?>> WRITES =
      Set.of(Protocol.PROMISE, Protocol.APPEND, Protocol.BEAT, Protocol.TRIM, Protocol.REF);

  /** The ref that says which database the log is of, as {@link Acquaintances#origin} does. */
  public record Origin(String ref, Function<RefReader.Ref, UUID> read) {}

  private final Host host;
  private final @Nullable Origin origin;
  private final Acquaintances acquaintances;
  private final Cluster cluster;
  private final LogConfig config;
  private final GroupView view;
  private final Loop loop;
  private final Loop diskLoop;
  private final Caretaker caretaker;
  private final LongAdder diskFailures;
  private volatile @Nullable Acceptor acceptor;
  private volatile String trouble = "it is reading its disk";

  /** Why the disk last failed, until it has taken a write again. */
  private volatile @Nullable String diskTrouble;

  private volatile long trimmedElsewhereT;
  private volatile boolean closed;
  private int failedLoads;
  private volatile OtherCopies otherCopies;
  private boolean hasVoted;

  private LogNode(Host host, Cluster cluster, LogConfig config, @Nullable Origin origin) {
    this.host = host;
    this.origin = origin;
    this.acquaintances = Acquaintances.of(host);
    this.cluster = cluster;
    this.config = config;
    this.view = GroupView.of(host, cluster);
    this.otherCopies = new OtherCopies(host, view, config);
    this.loop = host.newStrand("log");
    this.diskLoop = host.newLoop("log-disk");
    this.caretaker = new Caretaker(host, new QuorumClient(host, cluster, config).log());
    this.diskFailures =
        host.metrics().counter("log_disk_failures", "Times the log stood aside for its disk");
  }

  public static LogNode start(Host host, Cluster cluster, LogConfig config) {
    return start(host, cluster, config, null);
  }

  public static LogNode start(
      Host host, Cluster cluster, LogConfig config, @Nullable Origin origin) {
    LogNode node = new LogNode(host, cluster, config, origin);
    node.serve();
    node.exportGauges();
    node.diskLoop.execute(host::favorThisThread);
    node.diskLoop.execute(node::load);
    node.loop.every(config.tick(), node::tick);
    return node;
  }

  private void serve() {
    host.network()
        .serve(
            LogFiles.INSPECT,
            (_, _) -> host.spawnHeavy("inspect", () -> LogFiles.inspect(host.disk())));
    host.network()
        .serve(
            OtherCopies.LEGIBLE_GROUP,
            (_, _) -> CompletableFuture.completedFuture(otherCopies.legibleGroup()));
    serveLater(Protocol.FOUND, Acceptor::found);
    serveLater(
        Protocol.FIRST_ACCESS,
        (a, first) -> {
          CompletableFuture<Registers.Value> held = a.takeFirstAccess(first);
          refuseRevoked(a.store().refs());
          return held;
        });
    serveLater(Protocol.PROMISE, Acceptor::promise);
    serveLater(Protocol.APPEND, Acceptor::append);
    serveCaller(Protocol.TRIM, caller -> (a, t) -> a.trim(caller, t));
    serveLater(Protocol.REF, Acceptor::ref);
    serveLater(Protocol.POLL, Acceptor::poll);
    serveLater(Protocol.COPY, (a, afterT) -> a.reader().copy(afterT, config.copyBytes()));
    AccessVersion access = AccessVersion.of(host);
    serveCaller(
        TailProtocol.READ,
        caller -> (a, read) -> a.reader().read(read, caller.role()).thenCompose(access::release));
    serveNow(Growth.KNOWN, (a, _) -> Outsiders.namesKnownTo(view, a.store()));
    serveNow(TailProtocol.PAST, this::past);
    serveNow(Protocol.BEAT, Acceptor::beat);
    serveNow(Protocol.COPY_REF, Acceptor::copyRef);
    serveNow(Protocol.PROBE, (a, _) -> report(a));
    serveNow(TailProtocol.PEEK, (a, peek) -> a.peek(peek.name()));
    serveNow(TailProtocol.GLANCE, Acceptor::glance);
    serveAction(Protocol.WELCOME, (a, seen) -> a.standing().welcome(seen));
    serveAction(Protocol.RELEASE, Acceptor::release);
    serveAction(Protocol.SUSPECT, Acceptor::suspect);
    serveAction(Protocol.WAIVE, (a, node) -> a.standing().waive(node));
  }

  /** No former group can have run before the change that left it behind. */
  private TailProtocol.Past past(Acceptor current, TailProtocol.Belief belief) {
    if (current.store().group().generation() < belief.generation() + 2) {
      throw new VarveException(
          ErrorCode.UNAVAILABLE, host.name() + " has not heard of that change");
    }
    RefReader.Ref changed = current.store().refs().accepted(Protocol.CHANGED_REF);
    return changed.version() > 0
            && !current.store().damage().isFormer()
            && host.wallMicros() - belief.agoMicros() <= Protocol.MICROS.decode(changed.bytes())
        ? TailProtocol.Past.SERVED
        : view.past(belief.generation());
  }

  /** A journal that was just reopened looks sound until its first write fails again. */
  private Protocol.Report report(Acceptor current) {
    String cause = diskTrouble;
    if (cause != null && !current.store().hasFailed()) {
      throw new VarveException(ErrorCode.UNAVAILABLE, cause);
    }
    return current.report();
  }

  private <Q> void serveAction(Rpc<Q, Unit> rpc, BiConsumer<Acceptor, Q> action) {
    serveNow(
        rpc,
        (current, request) -> {
          action.accept(current, request);
          return Unit.UNIT;
        });
  }

  private <Q, R> void serveNow(Rpc<Q, R> rpc, BiFunction<Acceptor, Q, R> handler) {
    serveLater(rpc, handler.andThen(CompletableFuture::completedFuture));
  }

  private <Q, R> void serveLater(
      Rpc<Q, R> rpc, BiFunction<Acceptor, Q, CompletableFuture<R>> handler) {
    serveCaller(rpc, _ -> handler);
  }

  private <Q, R> void serveCaller(
      Rpc<Q, R> rpc,
      Function<Network.Caller, BiFunction<Acceptor, Q, CompletableFuture<R>>> handler) {
    boolean writes = WRITES.contains(rpc);
    host.network()
        .serve(
            rpc,
            (caller, request) -> {
              if (request instanceof Protocol.RefCall call
                  && Protocol.isOperators(call.name())
                  && caller.role() != Role.ADMIN) {
                throw new VarveException(
                    ErrorCode.FORBIDDEN,
                    "only an operator may change the log group or the access list");
              }
              // Refusing a later step could leave a value that no proposer may finish.
              if (request instanceof Protocol.Prepare call
                  && call.name().equals(Protocol.GROUP_REF)
                  && caller.isPreviousRelease()) {
                throw new VarveException(
                    ErrorCode.FORBIDDEN,
                    "0.6.0 does not limit the log group's growth: use the upgraded varve");
              }
              if (request instanceof Protocol.RefCall call
                  && caller.role() == Role.TRANSACTOR
                  && !call.name().startsWith(Refs.WRITERS)) {
                throw new VarveException(
                    ErrorCode.FORBIDDEN, "a transactor may not change the ref " + call.name());
              }
              if (request instanceof Protocol.Append append
                  && caller.role() == Role.STORAGE
                  && !append.record().isWatermark()) {
                throw new VarveException(ErrorCode.FORBIDDEN, "storage may append no transaction");
              }
              current();
              return Unit.done()
                  .thenComposeAsync(
                      _ -> handler.apply(caller).apply(admit(caller, writes), request), loop);
            });
  }

  private Acceptor admit(Network.Caller caller, boolean writes) {
    Acceptor current = current();
    UUID theirs = caller.origin();
    if (!Objects.equals(findOrigin(current), theirs) && theirs != null && writes) {
      throw new VarveException(
          ErrorCode.UNAVAILABLE, host.name() + " holds nothing of the database " + theirs);
    }
    return current;
  }

  private @Nullable UUID findOrigin(Acceptor current) {
    if (origin != null && acquaintances.origin() == null) {
      RefReader.Ref chosen = current.copyRef(origin.ref).chosen().toRef();
      if (chosen.version() > 0) {
        try {
          acquaintances.belongTo(origin.read.apply(chosen));
        } catch (VarveException illegible) {
          // Those who read the ref report that, and its next version may do.
        }
      }
    }
    return acquaintances.origin();
  }

  private Acceptor current() {
    Acceptor current = acceptor;
    if (closed || current == null) {
      throw new VarveException(
          ErrorCode.UNAVAILABLE,
          host.name() + " is not serving the log: " + (closed ? "it has closed" : trouble));
    }
    return current;
  }

  private void load() {
    try {
      GivenUp.finish(host.disk());
      // A lone member has the only copy, so it gives up nothing.
      if (failedLoads >= TRIES_BEFORE_SALVAGE
          && !LoneMarker.isSet(host.disk())
          && otherCopies.exist(Replay.membership(host.disk(), cluster))) {
        GivenUp.unreadable(host.disk());
      }
      Replay.Result disk = Replay.of(host.disk(), cluster, config);
      disk.shed(host.disk(), trimmedElsewhereT);
      failedLoads = 0;
      otherCopies = new OtherCopies(host, view, config);
      loop.execute(() -> begin(disk));
    } catch (IOException | RuntimeException e) {
      failedLoads++;
      reopenLater("its disk cannot be used: " + e.getMessage());
    }
  }

  private void begin(Replay.Result disk) {
    List<String> spoilt = disk.damage().spoilt(Mark.ORIGIN);
    if (!spoilt.isEmpty()) {
      LOG.warn("{} has damage in {}, and needs another copy", host.name(), spoilt);
    }
    long lastFile = disk.files().isEmpty() ? 0 : disk.files().getLast();
    Journal journal = new Journal(host, loop, diskLoop, lastFile, disk.states());
    journal.failed().thenAccept(failure -> reopenLater(failure.getMessage()));
    Acceptor last = acceptor;
    Standing.Seat seat = last == null ? null : last.standing().seat();
    hasVoted |= seat != null;
    if (seat != null && !seat.isKeptBy(disk)) {
      seat = null;
    }
    Store store = new Store(disk, journal, config);
    if (hasVoted && disk.damage().beganEmpty()) {
      // Otherwise members whose files all vanish would take themselves for founders.
      store.forgot();
    }
    refuseRevoked(store.refs());
    Acceptor next = new Acceptor(host, loop, config, view, store, seat);
    if (last != null) {
      next.clock().inherit(last.clock());
    }
    acceptor = next;
    journal.durable().thenRun(() -> diskTrouble = null);
    tick();
  }

  /** The group gives the whole list only once it has formed, and forming takes calls. */
  private void refuseRevoked(Registers refs) {
    RefReader.Ref own = refs.value(refs.get(AccessList.REF).chosenId()).toRef();
    host.network().refuse(AccessList.of(own).revokedCertificates());
  }

  private void reopenLater(String cause) {
    if (!closed && !cause.equals(trouble)) {
      LOG.error("{} will keep trying to open its log: {}", host.name(), cause);
    }
    trouble = cause;
    diskTrouble = cause;
    diskFailures.increment();
    diskLoop.schedule(REOPEN_PAUSE, this::load);
  }

  private void tick() {
    Acceptor current = acceptor;
    if (current != null) {
      findOrigin(current);
      current.tick();
      caretaker.tick(current.isStranded());
      trimmedElsewhereT = current.gossip().trimmedElsewhereT();
    }
  }

  private void exportGauges() {
    host.metrics().watch(() -> diskTrouble);
    host.metrics()
        .watch(() -> {
          Acceptor current = acceptor;
          return current == null ? null : current.gossip().trouble();
        });
    gauge(
        "log_member",
        "1 if this node is in the group",
        a -> a.store().group().includes(host.name()) ? 1 : 0);
    gauge("log_voting", "1 if this node votes", a -> a.standing().isVoting() ? 1 : 0);
    gauge(
        "log_founding",
        "1 if the group is still the one that founded the database",
        a -> a.store().group().generation() == 0 ? 1 : 0);
    gauge("log_epoch", "The highest epoch promised", a -> a.store().promised());
    gauge("log_committed_t", "The last committed t here", a -> a.store().chain().committed().t());
    gauge("log_trimmed_t", "The t up to which the tail is trimmed", a -> a.store().trimmedT());
    gauge("log_index_entries", "Entries in the tail's index", a -> a.store().chain().indexSize());
  }

  private void gauge(String name, String help, ToLongFunction<Acceptor> figure) {
    host.metrics()
        .gauge(
            name,
            help,
            () -> {
              Acceptor current = acceptor;
              return current == null ? 0 : (double) figure.applyAsLong(current);
            });
  }

  @Override
  public void close() {
    closed = true;
    loop.close();
    diskLoop.close();
    Acceptor current = acceptor;
    if (current != null) {
      current.store().journal().closeFile();
    }
  }
}

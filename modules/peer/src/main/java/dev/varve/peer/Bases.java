package dev.varve.peer;

import dev.varve.api.Basis;
import dev.varve.db.Db;
import dev.varve.db.Snapshot;
import dev.varve.feed.Follower;
import dev.varve.feed.Following;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.ErrorCode;
import dev.varve.model.Ids;
import dev.varve.model.Instants;
import dev.varve.model.Position;
import dev.varve.model.Schema;
import dev.varve.model.VarveException;
import dev.varve.peer.write.WriterClient;
import dev.varve.runtime.Host;
import java.time.Instant;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Waits until a peer may answer at a basis, and refuses the bases that a restore has lost. */
public final class Bases {
  final Numbering numbering;

  private final Host host;
  private final Semaphore waiting = new Semaphore(TimeLimit.MOST_WAITING);
  private final DatabaseInfo database;
  private final Following follower;
  private final WriterClient writer;
  private final AtomicLong ownT = new AtomicLong();

  Bases(
      Host host,
      DatabaseInfo database,
      Numbering numbering,
      Following follower,
      WriterClient writer) {
    this.numbering = numbering;
    this.host = host;
    this.database = database;
    this.follower = follower;
    this.writer = writer;
  }

  /** Notes a write of this peer's own, which its newest basis must include from now on. */
  void acknowledged(long t) {
    ownT.accumulateAndGet(t, Math::max);
  }

  long ownT() {
    return ownT.get();
  }

  /** Returns a view that has reached everything the basis asks for. It is not cut yet. */
  Follower.View reach(Basis basis) {
    long t =
        Math.max(
            basis.minT(),
            basis.asOfT() != null ? basis.asOfT() : basis.asOfInstant() != null ? 0 : ownT.get());
    long micros =
        basis.asOfInstant() == null ? Position.NEVER : Instants.toMicros(basis.asOfInstant());
    Position held = follower.view().position();
    if (!basis.sync() && held.t() >= t && held.settledMicros() >= micros) {
      if (basis.asOfT() == null && basis.asOfInstant() == null) {
        follower.refresh(basis.timeout());
      }
      return follower.view();
    }
    // These are counted apart from reads, which have to go on while the writer is away.
    if (!waiting.tryAcquire()) {
      throw new VarveException(
          ErrorCode.OVERLOADED,
          TimeLimit.MOST_WAITING + " calls are waiting for a newer basis on this peer: try again");
    }
    try {
      return await(basis, t, micros);
    } finally {
      waiting.release();
    }
  }

  private Follower.View await(Basis basis, long t, long micros) {
    long startNs = host.nowNs();
    Position synced =
        basis.sync() ? host.await(writer.sync(basis.timeout())) : Position.start(false);
    Position goal = synced.max(new Position(t, micros, false));
    try {
      follower.await(goal, basis.timeout().minusNanos(host.nowNs() - startNs));
    } catch (VarveException e) {
      // A read that runs out of time here is told what it lacked.
      if (host.timeLeftNs() > 0) {
        throw e;
      }
    }
    Position held = follower.position();
    if (goal.isAfter(held)) {
      throw notReady(held, goal);
    }
    return follower.view();
  }

  /**
   * Returns a view that holds the log after one transaction and up to another. Where there is no
   * end, it has this peer's own writes.
   */
  Follower.View reachLog(long afterT, long lastT) {
    Basis basis = Basis.NEWEST.raisedTo(afterT);
    return reach(Ids.isPossible(lastT) ? basis.asOf(Math.max(lastT, 0)) : basis);
  }

  /** Returns the newest value that this peer holds, without waiting for its own writes. */
  Db held() {
    return follower.view().db();
  }

  /** Returns today's schema, with every name that this peer's own writes have given. */
  Schema today() {
    return reach(Basis.NEWEST).db().schema();
  }

  /** Returns a schema without the names from past a fork that the caller does not know of. */
  Schema shared(Schema schema, @Nullable UUID named) {
    DatabaseInfo.Fork fork = database.forkFrom(numbering.forBookmarks(named));
    return fork == null ? schema : schema.asOf(fork.t());
  }

  /** An ancestor may have given a name from past its fork to something else. */
  Snapshot.LaterNames laterNames(@Nullable UUID named) {
    return (held, knows) -> {
      Schema schema = knows.test(held) ? held : today();
      if (knows.test(schema) && !knows.test(shared(schema, named))) {
        throw new VarveException(
            ErrorCode.LOST_HISTORY,
            "the request uses an attribute or an ident that was named after the fork, so it must name database "
                + database.id());
      }
      return schema;
    };
  }

  /** As the other, within a time limit. */
  void checkNotLost(Instant instant, Db db, TimeLimit time) {
    if (!numbering.forks.isEmpty()) {
      time.read(() -> {
        checkNotLost(host, database, instant, db);
        return instant;
      });
    }
  }

  /**
   * Refuses a date between a fork and its restore, unless an import has since gone on past it. Only
   * an import can date a transaction in that span. Blocks.
   *
   * @param db has settled the date
   */
  public static void checkNotLost(Host host, DatabaseInfo database, Instant instant, Db db) {
    long micros = Instants.toMicros(instant);
    for (DatabaseInfo.Fork fork : database.forks()) {
      if (micros > fork.settledMicros()
          && micros <= fork.restoredMicros()
          && host.await(db.tAt(fork.restoredMicros())) <= host.await(db.tAt(micros - 1))) {
        throw new VarveException(
            ErrorCode.LOST_HISTORY,
            Instants.format(instant)
                + " is lost: this database was restored at "
                + format(fork.restoredMicros())
                + " from a backup that ends at transaction "
                + fork.t());
      }
    }
  }

  public static VarveException notReady(Position held, Position goal) {
    if (goal.t() > held.t()) {
      return new VarveException(
          ErrorCode.NOT_READY,
          "transaction " + goal.t() + " has not been reached: this peer is at " + held.t());
    }
    String settled =
        held.settledMicros() == Position.NEVER
            ? "no date is settled"
            : "dates are settled up to " + format(held.settledMicros());
    return new VarveException(
        ErrorCode.NOT_READY,
        format(goal.settledMicros())
            + " is not settled yet: "
            + settled
            + (held.live() ? "" : " while the database is importing"));
  }

  /**
   * Refuses a basis that the named database does not share with this one, before any wait for it.
   * The newest value needs no name until it is read, since it may yet be cut at an earlier moment.
   */
  void checkShared(Basis basis, @Nullable UUID named) {
    numbering.checked(basis.minT(), named);
    if (basis.asOfT() != null) {
      numbering.checked(basis.asOfT(), named);
    } else if (basis.asOfInstant() != null) {
      numbering.checkDate(basis.asOfInstant(), named);
    } else if (named != null) {
      numbering.requireOwn(named);
    }
  }

  private static String format(long micros) {
    return Instants.format(Instants.ofMicros(micros));
  }
}

package dev.varve.quorum.protocol;

import dev.varve.model.codec.Codec;
import dev.varve.quorum.protocol.Registers.Ballot;
import dev.varve.quorum.protocol.Registers.Register;
import dev.varve.quorum.protocol.Registers.Value;
import dev.varve.quorum.protocol.Stamp.Stamped;
import dev.varve.runtime.Role;
import dev.varve.runtime.Rpc;
import dev.varve.runtime.Unit;
import dev.varve.storage.LogStore.Suspicion;
import dev.varve.storage.access.AccessList;
import dev.varve.storage.tail.Group;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The calls that an acceptor answers, besides those of {@link TailProtocol}. */
public final class Protocol {
  /** The ref in which an operator's command names each node before any cluster file does. */
  public static final String LISTED_NODES = "varve/listed-nodes";

  public static final Rpc<Unit, Report> PROBE = Rpc.open("log.probe", Unit.class, Report.class);
  public static final Rpc<Promise, Vote> PROMISE =
      Rpc.restricted("log.promise", Promise.class, Vote.class, Role.TRANSACTOR, Role.STORAGE);
  public static final Rpc<Append, Vote> APPEND =
      Rpc.restricted("log.append", Append.class, Vote.class, Role.TRANSACTOR, Role.STORAGE);
  public static final Rpc<Beat, Vote> BEAT =
      Rpc.restricted("log.beat", Beat.class, Vote.class, Role.TRANSACTOR, Role.STORAGE);
  public static final Rpc<Claim, Unit> RELEASE =
      Rpc.restricted("log.release", Claim.class, Unit.class, Role.TRANSACTOR, Role.STORAGE);
  public static final Rpc<Suspect, Unit> SUSPECT =
      Rpc.restricted("log.suspect", Suspect.class, Unit.class, Role.TRANSACTOR);
  public static final Rpc<Long, Vote> TRIM =
      Rpc.restricted("log.trim", Long.class, Vote.class, Role.INDEXER, Role.STORAGE);
  public static final Rpc<RefCall, RefVote> REF =
      Rpc.restricted(
          "ref.vote", RefCall.class, RefVote.class, Role.INDEXER, Role.STORAGE, Role.TRANSACTOR);
  public static final Rpc<Stamp, Report> POLL =
      Rpc.restricted("log.poll", Stamp.class, Report.class, Role.STORAGE);
  public static final Rpc<Long, Copy> COPY =
      Rpc.restricted("log.copy", Long.class, Copy.class, Role.STORAGE);
  public static final Rpc<String, RefCopy> COPY_REF =
      Rpc.restricted("ref.copy", String.class, RefCopy.class, Role.STORAGE);
  public static final Rpc<String, Unit> WAIVE =
      Rpc.restricted("log.waive", String.class, Unit.class);

  /** Tells one incarnation of a founder that its disk is rightly empty. */
  public static final Rpc<Long, Unit> FOUND = Rpc.restricted("log.found", Long.class, Unit.class);

  /** Gives a founder the first access list unless it has one, and returns the one that it holds. */
  public static final Rpc<Value, Value> FIRST_ACCESS =
      Rpc.restricted("log.first-access", Value.class, Value.class);

  /** Tells one incarnation of a newcomer that it began before any change could give it a vote. */
  public static final Rpc<Stamp, Unit> WELCOME =
      Rpc.restricted("log.welcome", Stamp.class, Unit.class);

  /** The ref through which changes of the group are agreed. */
  public static final String GROUP_REF = "varve/log-group";

  /** The ref that says when the last change ended, by the members' clocks. */
  public static final String CHANGED_REF = "varve/log-group-changed";

  public static final Codec<Long> MICROS = Codec.of(Long.class);
  public static final Codec<Group> GROUP = Codec.of(Group.class);

  private Protocol() {}

  /** Tells whether only an operator may change a ref. Any storage node may change the others. */
  public static boolean isOperators(String ref) {
    return ref.equals(GROUP_REF)
        || ref.equals(CHANGED_REF)
        || ref.equals(GroupHistory.REF)
        || ref.equals(LISTED_NODES)
        || ref.equals(AccessList.REF)
        || ref.equals(AccessList.CRL_REF);
  }

  /**
   * One attempt to be the writer.
   *
   * @param nonce tells apart rivals for the same epoch
   */
  public record Claim(long epoch, String writer, long nonce) {}

  /** Asks for a promise to take no append from a lower epoch. */
  public record Promise(Claim claim, boolean force) {}

  /** A standby's complaint about a writer, with the standby's own clock. */
  public record Suspect(String writer, Suspicion suspicion, long wallMicros) {}

  /**
   * News from a writer. Its reply confirms the epoch.
   *
   * @param committed null until the epoch's first record has committed
   * @param renew whether to renew the lease. A writer that hears no quorum lets it lapse
   */
  public record Beat(Claim claim, @Nullable Mark committed, boolean renew) {}

  public record Append(Beat beat, LogRecord record) {}

  public enum Verdict {
    GRANTED,
    /** A higher epoch has been promised, or for a promise, the same. */
    FENCED,
    LEASED,
    /** The record before this one is missing, or too few members' clocks are known to judge it. */
    GAP,
    CLOCK
  }

  public record Vote(Stamp stamp, Verdict verdict, long promised, Mark mark) implements Stamped {
    public boolean granted() {
      return verdict == Verdict.GRANTED;
    }
  }

  /**
   * A member's state.
   *
   * @param damage what it knows itself to have lost
   * @param tookOver whether it holds everything from before the change of the group that is under
   *     way
   * @param writer who holds the lease. Empty if it is kept for a writer not heard from yet
   * @param failure why its disk cannot be written
   */
  public record Report(
      Stamp stamp,
      long promised,
      Mark mark,
      Mark committed,
      long trimmedT,
      Map<String, Register> refs,
      Damage damage,
      boolean tookOver,
      @Nullable String writer,
      long wallMicros,
      @Nullable String failure)
      implements Stamped {}

  /**
   * Part of a member's log.
   *
   * @param mark where the whole log ends
   * @param base the end of what has been trimmed
   */
  public record Copy(Mark mark, Mark committed, Mark base, List<LogRecord> records) {}

  public record RefCopy(Register register, Value accepted, Value chosen) {}

  public sealed interface RefCall {
    String name();
  }

  public record Query(String name) implements RefCall {}

  public record Prepare(String name, Ballot ballot) implements RefCall {}

  public record Accept(String name, Ballot ballot, Value value) implements RefCall {}

  public record Learn(String name, long id) implements RefCall {}

  /**
   * A register after a call.
   *
   * @param accepted left absent in replies to {@link Accept} and {@link Learn}
   */
  public record RefVote(Stamp stamp, boolean granted, Register register, Value accepted)
      implements Stamped {}
}

package dev.varve.storage.tail;

import dev.varve.model.Batch;
import dev.varve.runtime.Rpc;
import dev.varve.runtime.Unit;
import dev.varve.storage.RefReader;
import org.jspecify.annotations.Nullable;

/** The calls that read committed data from one member of the group. */
public final class TailProtocol {
  public static final Rpc<Read, Frames> READ = Rpc.open("log.read", Read.class, Frames.class);
  public static final Rpc<Peek, Peeked> PEEK = Rpc.open("ref.peek", Peek.class, Peeked.class);

  public static final Rpc<Glance, Glanced> GLANCE =
      Rpc.open("log.glance", Glance.class, Glanced.class);

  /** Asks any node which group it knows. */
  public static final Rpc<Unit, Group> GROUP = Rpc.open("log.group", Unit.class, Group.class);

  /** Asks a member what its process knows of an earlier generation. */
  public static final Rpc<Belief, Past> PAST = Rpc.open("log.past", Belief.class, Past.class);

  /** The generation whose word a client last took, and how long ago that was. */
  public record Belief(long generation, long agoMicros) {}

  /** What a process did in a generation. */
  public enum Past {
    SERVED,
    /** It served when that generation had already passed. */
    RAN_APART,
    /** It has started since, so it cannot say what its node did. */
    UNKNOWN
  }

  /** The most that one read returns, unless a single transaction is larger. */
  public static final int MAX_READ_BYTES = 8 << 20;

  private TailProtocol() {}

  /** What one member has. */
  public interface Answer {
    Group group();

    /** Tells whether there is no point in asking another member. */
    boolean suffices();
  }

  /** See {@link LogTail#read}. */
  public record Read(long afterT, int maxBytes) {}

  /**
   * Committed transactions, or a watermark at the member's committed position.
   *
   * @param batch null if the next transaction has been trimmed
   */
  public record Frames(Group group, @Nullable Batch batch) implements Answer {
    @Override
    public boolean suffices() {
      return batch != null && !batch.frames().isEmpty();
    }
  }

  /** Asks how far the log has got, and for a ref if it has passed the version that is known. */
  public record Glance(String name, long knownVersion) {}

  /**
   * What a member knows of the log and of a ref.
   *
   * @param reachedT covers all that is acknowledged. A later writer may still replace the last few
   * @param newer null if the member has no later version of the ref
   * @param suffices whether the member votes, is in touch with a quorum of voters and knows of
   *     nothing newer
   */
  public record Glanced(Group group, long reachedT, RefReader.@Nullable Ref newer, boolean suffices)
      implements Answer {}

  /** See {@link RefReader#peek}. */
  public record Peek(String name) {}

  /**
   * A committed value.
   *
   * @param ref null if the member has none, and is catching up, so that it cannot call it absent
   * @param suffices whether the member is in touch with a quorum and knows of nothing newer
   */
  public record Peeked(Group group, RefReader.@Nullable Ref ref, boolean suffices)
      implements Answer {}
}

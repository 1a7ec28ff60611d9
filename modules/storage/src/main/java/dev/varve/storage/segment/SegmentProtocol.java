package dev.varve.storage.segment;

import dev.varve.runtime.Disk;
import dev.varve.runtime.Role;
import dev.varve.runtime.Rpc;
import dev.varve.runtime.Unit;
import dev.varve.storage.RefReader;
import dev.varve.storage.SegmentId;
import dev.varve.storage.SegmentReader;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The calls that a segment node answers. Anyone may read; peers may do nothing else. A transactor
 * may put and delete only the segments that hold refusals.
 */
public final class SegmentProtocol {
  public static final int MAX_SEGMENT_BYTES = 64 << 20;
  public static final int MAX_RANGES = 256;

  /** The version of the keeper list on a node that has not been able to read it yet. */
  public static final long UNKNOWN_VERSION = -1;

  public static final Rpc<Read, Answers> READ =
      Rpc.open("segments.read", Read.class, Answers.class);
  public static final Rpc<Put, Receipt> PUT = internal("put", Put.class, Receipt.class);

  /** As {@link #PUT}, of a second copy in one zone. It is refused once half the disk is used. */
  public static final Rpc<Put, Receipt> PUT_SPARE = internal("put-spare", Put.class, Receipt.class);

  public static final Rpc<Survey, Holdings> SURVEY =
      internal("survey", Survey.class, Holdings.class);

  /** As {@link #SURVEY}, once the node has read every byte of the copies that it calls sound. */
  public static final Rpc<Survey, Holdings> CHECK = internal("check", Survey.class, Holdings.class);

  public static final Rpc<Unit, Jobs> JOBS = internal("jobs", Unit.class, Jobs.class);

  /** Gives no free bytes once segments no longer fit, and fails while the disk is hung or dead. */
  public static final Rpc<Unit, Disk.Room> ROOM = internal("room", Unit.class, Disk.Room.class);

  public static final Rpc<Jobs, Unit> DELETE = internal("delete", Jobs.class, Unit.class);

  /**
   * A {@link BlockRequest} on the wire.
   *
   * @param toKey null for no upper end
   */
  public record Range(
      SegmentId segment, byte[] fromKey, byte @Nullable [] toKey, int firstBlock, int maxBytes) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Range that
          && segment.equals(that.segment)
          && Arrays.equals(fromKey, that.fromKey)
          && Arrays.equals(toKey, that.toKey)
          && firstBlock == that.firstBlock
          && maxBytes == that.maxBytes;
    }

    @Override
    public int hashCode() {
      int keys = Arrays.hashCode(fromKey) * 1_000_003 + Arrays.hashCode(toKey);
      return (segment.hashCode() * 1_000_003 + keys) * 31 + firstBlock;
    }
  }

  /**
   * Asks for blocks. With no ranges, it only asks whether the node is there.
   *
   * @param confirm whether the node must first read the newest keeper list from a quorum
   */
  public record Read(
      long keepersVersion, SegmentReader.Priority priority, boolean confirm, List<Range> ranges) {}

  /** How a node fared with one range. */
  public enum Outcome {
    /** These are all the blocks that match. */
    COMPLETE,
    /** The range's own limit left some out. */
    LIMITED,
    /** The node stopped early, at its limit for one reply or before a damaged block. */
    CUT,
    MISSING,
    /** The first block that matches, or the directory, is damaged. */
    DAMAGED,
    /** The segment's job has been deleted. */
    DELETED,
    /** The disk refused, which may pass. */
    UNREADABLE
  }

  /**
   * The blocks for one range, as they lie in the file.
   *
   * @param hot whether the shard is in such demand that its reads should be spread over its owners
   */
  public record Answer(Outcome outcome, boolean hot, int firstBlock, byte[] blocks) {}

  /**
   * An answer for each range.
   *
   * @param keepers the node's list after it had looked. It has bytes only if newer than the
   *     caller's
   */
  public record Answers(RefReader.Ref keepers, List<Answer> answers) {}

  public record Put(long keepersVersion, SegmentId id, byte[] file) {}

  /**
   * The reply to a put.
   *
   * @param keepers as in {@link Answers}
   * @param refusal why the node has no synced copy, or null if it has
   */
  public record Receipt(RefReader.Ref keepers, @Nullable String refusal) {}

  /**
   * Asks which segments a node has.
   *
   * @param offer whether it should fetch those that it lacks, if it has the same keeper list
   */
  public record Survey(long keepersVersion, boolean offer, List<SegmentId> ids) {}

  /** What a node has of one segment. */
  public enum Holding {
    /** A synced copy, not known to be damaged. */
    SOUND,
    LACKING,
    DELETED
  }

  /**
   * A holding for each segment.
   *
   * @param keepers the node's list before it looked, with bytes as in {@link Answers}
   */
  public record Holdings(RefReader.Ref keepers, List<Holding> holdings) {}

  public record Jobs(List<SegmentId.Job> jobs) {}

  private SegmentProtocol() {}

  private static <Q, R> Rpc<Q, R> internal(String name, Class<Q> request, Class<R> reply) {
    return Rpc.restricted(
        "segments." + name, request, reply, Role.INDEXER, Role.STORAGE, Role.TRANSACTOR);
  }
}

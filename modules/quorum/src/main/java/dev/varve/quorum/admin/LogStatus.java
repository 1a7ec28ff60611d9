package dev.varve.quorum.admin;

import dev.varve.storage.tail.Group;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The log group, as the members that answered see it.
 *
 * @param epoch the highest promised
 * @param writer who holds the lease on a quorum, if anyone
 */
public record LogStatus(
    Group group, long epoch, @Nullable String writer, long committedT, List<Node> nodes) {
  /** What a member is doing. */
  public enum State {
    VOTING,
    /** It has restarted or joined, and is catching up or waiting to hear from other members. */
    RECOVERING,
    /** It has lost something to bad bytes or an empty disk, and needs another copy. */
    DAMAGED,
    /** Its disk cannot be written. It keeps trying. */
    DISK_FAILED,
    UNREACHABLE
  }

  /**
   * One member.
   *
   * @param detail the cause of any trouble, or empty
   */
  public record Node(String name, State state, long epoch, long committedT, String detail) {}

  /** Tells whether enough members vote for writes to be possible. */
  public boolean hasQuorum() {
    return group.isQuorum(
        name -> nodes.stream().anyMatch(n -> n.name.equals(name) && n.state == State.VOTING));
  }
}

package dev.varve.quorum.protocol;

import dev.varve.storage.tail.Group;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;

/**
 * Who gave a reply, and what it then knew of the group.
 *
 * <p>A vote given before a restart may have been forgotten since. The restarted member tells enough
 * others of its new incarnation that any quorum has one who was told. Either that one voted first,
 * and the member learned the vote back from it, or its stamp shows the old vote to be stale.
 *
 * @param voting false for a node that is catching up, or is no member
 * @param incarnations the latest known of each member
 */
public record Stamp(String node, boolean voting, Group group, Map<String, Long> incarnations) {
  /** A reply with a stamp. */
  public interface Stamped {
    Stamp stamp();
  }

  public long incarnationOf(String member) {
    return incarnations.getOrDefault(member, 0L);
  }

  /** Returns, by node, the replies given in a group's generation and not known to be stale. */
  public static <R extends Stamped> Map<String, R> current(Group group, Collection<R> replies) {
    Map<String, R> current = new TreeMap<>();
    for (R reply : replies) {
      Stamp stamp = reply.stamp();
      boolean stale = stamp.group.generation() != group.generation();
      for (R other : replies) {
        stale |= other.stamp().incarnationOf(stamp.node) > stamp.incarnationOf(stamp.node);
      }
      if (!stale) {
        current.put(stamp.node, reply);
      }
    }
    return current;
  }

  /** Returns, by node, the replies that may be counted together toward a quorum. */
  public static <R extends Stamped> Map<String, R> votes(Group group, Collection<R> replies) {
    Map<String, R> votes = current(group, replies);
    votes.values().removeIf(reply -> !reply.stamp().voting);
    return votes;
  }
}

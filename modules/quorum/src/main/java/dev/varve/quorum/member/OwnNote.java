package dev.varve.quorum.member;

import dev.varve.storage.tail.Group;
import java.util.Map;
import java.util.TreeMap;

/**
 * The notes that 0.6.0 keeps among the incarnations of a group that has changed, by which it knows
 * a host that has gone back to an image with 0.5.0 on it. It ignores a member whose own note lags,
 * so this release writes that one too.
 */
final class OwnNote {
  /** After a name: the last generation in which others have seen that member run 0.6.0. */
  private static final String RAN = "/ran";

  /** The same, by the member's own journal. */
  private static final String OWN = "/own";

  private OwnNote() {}

  static Map<String, Long> of(String member, Group group) {
    return group.hasChanged() && group.includes(member)
        ? Map.of(member + OWN, group.generation())
        : Map.of();
  }

  /** Returns the incarnations alone, since a member's notes must come from its own journal. */
  static Map<String, Long> leftOutOf(Map<String, Long> heard) {
    Map<String, Long> kept = new TreeMap<>(heard);
    kept.keySet().removeIf(key -> key.endsWith(OWN) || key.endsWith(RAN));
    return kept;
  }

  /** Tells whether 0.5.0 wrote this journal on an old disk, under a later group's generation. */
  static boolean showsOldDisk(String member, Map<String, Long> journal) {
    return journal.getOrDefault(member + RAN, 0L) >= journal.getOrDefault(member + OWN, 0L) + 2;
  }
}

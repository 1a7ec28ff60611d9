package dev.varve.quorum;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Network;
import dev.varve.runtime.Role;
import dev.varve.storage.tail.Group;
import java.util.Map;
import java.util.TreeMap;

/**
 * Recognises a host that was upgraded, and has been started from an image with 0.5.0 on it. Such a
 * member takes a later generation and hides nothing, and such clients go on to the later members.
 *
 * <p>The notes are kept among the incarnations, which every release stores, spreads and merges by
 * their maximum. Only a group whose members have changed has any.
 */
final class Upgrades {
  /** After a name: the last generation in which that node is known to have run a later release. */
  private static final String RAN = "/ran";

  /** The same, by a member's own journal. No later release takes this from another member. */
  private static final String OWN = "/own";

  /** Once an indexer has been upgraded, no node may go back. */
  private static final String NO_WAY_BACK = "/indexer";

  private Upgrades() {}

  static Map<String, Long> notesOf(String member, Group group) {
    return group.hasChanged() && group.includes(member)
        ? Map.of(member + RAN, group.generation(), member + OWN, group.generation())
        : Map.of();
  }

  /** Tells whether a stamp is that of a member which keeps no notes, as 0.5.0 does. */
  static boolean lacksNotes(Stamp stamp) {
    return stamp.group().hasChanged()
        && stamp.group().includes(stamp.node())
        && stamp.incarnationOf(stamp.node() + OWN) < stamp.group().generation();
  }

  /** Leaves out what a member must know from its own journal. */
  static Map<String, Long> hearsay(String self, Map<String, Long> heard) {
    Map<String, Long> kept = new TreeMap<>(heard);
    kept.keySet().removeIf(key -> key.endsWith(OWN) || key.equals(self + RAN));
    return kept;
  }

  /** Tells whether a note is one that only 0.5.0 can have saved here. It must not be passed on. */
  static boolean isAnothersOwn(String self, String key) {
    return key.endsWith(OWN) && !key.equals(self + OWN);
  }

  /** Tells whether a journal is older than the one with which its member is known to have run. */
  static boolean wasPutBack(String member, Map<String, Long> journal, Map<String, Long> known) {
    long ran =
        Math.max(journal.getOrDefault(member + RAN, 0L), known.getOrDefault(member + RAN, 0L));
    return ran >= journal.getOrDefault(member + OWN, 0L) + 2;
  }

  /** Notes the release of a caller, and refuses one that has gone back when it no longer may. */
  static void check(Network.Caller caller, Store store, boolean writes) {
    if (!store.group().hasChanged() || caller.role() == Role.PEER || caller.role() == Role.ADMIN) {
      return;
    }
    String ran = caller.name() + RAN;
    boolean noted = store.incarnations().containsKey(ran);
    if (caller.isEarlyRelease()) {
      if (writes && noted && store.incarnations().containsKey(NO_WAY_BACK)) {
        throw new VarveException(
            ErrorCode.UNAVAILABLE,
            caller.name() + " has gone back to an earlier release: upgrade it again");
      }
    } else if (!noted && caller.role() != Role.STORAGE && !store.hasFailed()) {
      store.learnIncarnations(
          caller.role() == Role.INDEXER ? Map.of(ran, 1L, NO_WAY_BACK, 1L) : Map.of(ran, 1L));
    }
  }
}

package dev.varve.storage.segment;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.storage.Block;
import dev.varve.storage.BlockRequest;
import dev.varve.storage.segment.Keepers.Keeper;
import dev.varve.storage.segment.SegmentProtocol.Range;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The search for one range's blocks: who has been asked, what they said, and who is next. Guarded
 * by the lock of its {@link Fetcher}.
 *
 * <p>It asks the owners, then the rest of the shard's ranking, in rounds. Absence proves little: a
 * copy may move from a keeper not yet asked to one already asked, or lie on a keeper that nobody
 * asked has heard of. So a segment counts as lost only when every keeper has denied it twice under
 * one version of the list, the second time after reading that list from a quorum.
 */
final class Fetch {
  /** Why a keeper gave no blocks. */
  enum Denial {
    MISSING,
    DAMAGED,
    OVERLOADED,
    FAILED
  }

  /** What the objects of one unfinished fetch take, keys aside. */
  private static final int OVERHEAD_BYTES = 600;

  record Key(Range range, Lanes.Kind kind) {
    int heapBytes() {
      byte[] toKey = range.toKey();
      return OVERHEAD_BYTES + range.fromKey().length + (toKey == null ? 0 : toKey.length);
    }
  }

  final Key key;
  final CompletableFuture<BlockRequest.Reply> result = new CompletableFuture<>();
  final List<Block> blocks = new ArrayList<>();

  /** What is still wanted. */
  Range rest;

  /** Rises whenever the replies that are in flight stop being of use. */
  int generation;

  /** Which owner is asked first. */
  int rotation;

  int round;
  long progressNs;
  boolean confirming;
  boolean pausing;
  String lastTrouble = "no keeper has it";

  private Keepers keepers;
  private List<Keeper> owners;
  private final List<Keeper> asked = new ArrayList<>(2);
  private final List<Keeper> inFlight = new ArrayList<>(2);
  private final Map<Keeper, Denial> denials = new HashMap<>();

  Fetch(Key key, Keepers keepers, List<Keeper> owners, long nowNs) {
    this.key = key;
    this.rest = key.range;
    this.keepers = keepers;
    this.owners = owners;
    this.progressNs = nowNs;
  }

  long keepersVersion() {
    return keepers.version();
  }

  boolean owner(Keeper keeper) {
    return owners.contains(keeper);
  }

  /** Starts over if the list has changed. */
  void follow(Keepers newest) {
    if (newest.version() > keepers.version()) {
      keepers = newest;
      owners = newest.owners(rest.segment().shard());
      confirming = false;
      startOver();
    }
  }

  /** Chooses the next keeper to ask in this round, and adds the owners passed over to a set. */
  @Nullable Keeper next(Roster roster, Set<Keeper> passedOver) {
    List<Keeper> order = owners;
    if (rotation != 0) {
      order = new ArrayList<>(owners);
      Collections.rotate(order, rotation);
    }
    Keeper next = best(order, roster, passedOver);
    if (next == null && looksBeyondOwners()) {
      next = best(keepers.ranking(rest.segment().shard()), roster, passedOver);
    }
    return next;
  }

  void asking(Keeper keeper) {
    asked.add(keeper);
    inFlight.add(keeper);
  }

  List<Keeper> unaskedOwners() {
    return owners.stream().filter(owner -> !asked.contains(owner)).toList();
  }

  /** Lets one keeper take a question that has not gone to another yet, unless it has had one. */
  boolean redirect(Keeper from, Keeper to) {
    if (from.equals(to)) {
      return true;
    }
    if (asked.contains(to)) {
      return false;
    }
    asked.remove(from);
    inFlight.remove(from);
    asking(to);
    return true;
  }

  /** Tells whether some keeper's last word was that it is too busy. */
  boolean wasShed() {
    return denials.containsValue(Denial.OVERLOADED);
  }

  private @Nullable Keeper best(List<Keeper> order, Roster roster, Set<Keeper> passedOver) {
    Keeper fallback = null;
    for (Keeper keeper : order) {
      if (asked.contains(keeper)) {
        continue;
      }
      Roster.Health health = roster.health(keeper);
      if (!health.avoided()) {
        return keeper;
      }
      passedOver.add(keeper);
      if (fallback == null || (roster.health(fallback).silent() && !health.silent())) {
        fallback = keeper;
      }
    }
    return fallback;
  }

  /** Owners that are merely busy must not make every reader sweep the cluster. */
  private boolean looksBeyondOwners() {
    return !wasShed()
        && (round > 0 || confirming || denials.values().stream().anyMatch(Fetch::definite));
  }

  void denied(Keeper keeper, Denial denial) {
    inFlight.remove(keeper);
    denials.put(keeper, denial);
  }

  /** Takes in blocks that fall short of the range, and asks for the rest afresh. */
  void advance(List<Block> found, int bytes, long nowNs) {
    if (!found.isEmpty()) {
      blocks.addAll(found);
      rest =
          new Range(
              rest.segment(),
              rest.fromKey(),
              rest.toKey(),
              found.getLast().number() + 1,
              rest.maxBytes() - bytes);
    }
    progressNs = nowNs;
    round = 0;
    confirming = false;
    startOver();
  }

  void nextRound() {
    round++;
    asked.retainAll(inFlight);
  }

  /** Tells whether every keeper has said that it has no good copy. */
  boolean deniedByAll() {
    return denials.values().stream().filter(Fetch::definite).count() == keepers.all().size();
  }

  void startConfirming() {
    confirming = true;
    startOver();
  }

  VarveException loss() {
    return denials.containsValue(Denial.DAMAGED)
        ? VarveException.corrupt("every copy of " + rest.segment() + " is damaged")
        : new VarveException(ErrorCode.GONE, "no keeper has " + rest.segment());
  }

  private void startOver() {
    generation++;
    asked.clear();
    inFlight.clear();
    denials.clear();
  }

  private static boolean definite(Denial denial) {
    return denial == Denial.MISSING || denial == Denial.DAMAGED;
  }
}

package dev.varve.segments;

import dev.varve.storage.SegmentId;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The segments on this node that may lack a copy elsewhere. Thread-safe.
 *
 * <p>A segment is here from the moment that it is stored until all its owners have confirmed it.
 * When anything happens that could undo a confirmation, every segment is in doubt until a full pass
 * that began afterwards has ended.
 */
final class Shortfall {
  private final Map<SegmentId, Long> arrivedNs = new LinkedHashMap<>();
  private final Map<SegmentId, List<String>> unconfirmed = new LinkedHashMap<>();
  private final Set<SegmentId> inOneZone = new HashSet<>();
  private long doubts = 1;
  private long clearedDoubts;
  private long clearedVersion;

  synchronized void arrived(SegmentId id, long nowNs) {
    arrivedNs.put(id, nowNs);
  }

  /** Returns when each segment arrived that no pass has dealt with yet. */
  synchronized Map<SegmentId, Long> arrivals() {
    return new LinkedHashMap<>(arrivedNs);
  }

  synchronized List<SegmentId> unconfirmed() {
    return List.copyOf(unconfirmed.keySet());
  }

  /** Takes what a pass found: for each segment, the owners that did not confirm it. */
  synchronized void checked(Map<SegmentId, List<String>> lackingOwners) {
    lackingOwners.forEach((id, owners) -> {
      arrivedNs.remove(id);
      if (owners.isEmpty()) {
        unconfirmed.remove(id);
      } else {
        unconfirmed.put(id, owners);
      }
    });
  }

  /** Takes the segments of a pass, and those of them that no other zone was seen to have. */
  synchronized void checkedZones(Collection<SegmentId> ids, List<SegmentId> onlyHere) {
    ids.forEach(inOneZone::remove);
    inOneZone.addAll(onlyHere);
  }

  synchronized int inOneZone() {
    return inOneZone.size();
  }

  synchronized void doubt() {
    doubts++;
  }

  /** Returns a mark that a full pass takes as it begins, and gives to {@link #clear} as it ends. */
  synchronized long doubts() {
    return doubts;
  }

  synchronized void clear(long mark, long keepersVersion) {
    clearedVersion = keepersVersion;
    clearedDoubts = mark;
  }

  synchronized boolean isInDoubt() {
    return clearedDoubts != doubts;
  }

  synchronized int size() {
    return Math.max(arrivedNs.size() + unconfirmed.size(), isInDoubt() ? 1 : 0);
  }

  /** Counts what one owner has been offered and has not confirmed, under its keeper list. */
  synchronized int lackingOn(String owner, long keepersVersion) {
    long count = unconfirmed.values().stream().filter(owners -> owners.contains(owner)).count();
    return Math.max((int) count, isInDoubt() || keepersVersion != clearedVersion ? 1 : 0);
  }
}

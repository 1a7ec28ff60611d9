package dev.varve.segments;

import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.storage.RefReader.Ref;
import dev.varve.storage.Refs;
import dev.varve.storage.segment.Keepers;
import dev.varve.storage.segment.Keepers.Keeper;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the keeper list from a quorum, and mends it if a recovery has put it back.
 *
 * <p>Everybody takes only a higher version, and segments have moved by the lists that were lost. So
 * the ref is written forward until it is past the lost version, with the keepers and zones that it
 * lacks.
 */
final class ListReader {
  private static final Logger LOG = LoggerFactory.getLogger(ListReader.class);

  private final Host host;
  private final Cluster cluster;
  private final Refs refs;

  ListReader(Host host, Cluster cluster, Refs refs) {
    this.host = host;
    this.cluster = cluster;
    this.refs = refs;
  }

  /**
   * Returns the committed list, which is the held one or later, and of no version below one seen.
   * Both must be from before this call, so that only a recovery can make the ref older than they.
   */
  CompletableFuture<Keepers> read(@Nullable Keepers held, long seenVersion) {
    return refs.read(Keepers.REF)
        .thenCompose(ref -> {
          Keepers found = Keepers.of(cluster, ref);
          boolean heldIsLost = held != null && !follows(found, held);
          long lostVersion = Math.max(seenVersion, held == null ? 0 : held.version());
          if (!heldIsLost && found.version() >= lostVersion) {
            return CompletableFuture.completedFuture(found);
          }
          LOG.warn(
              "{} restores the keeper list, which has gone back from version {} to {}",
              host.name(),
              lostVersion,
              found.version());
          List<Keeper> wanted = held != null && heldIsLost ? held.all() : List.of();
          return host.spawn(() -> writePast(ref, lostVersion, wanted));
        });
  }

  /** Tells whether a list is the same as another, or may have come after it. */
  static boolean follows(Keepers list, Keepers earlier) {
    return list.version() > earlier.version() || list.isSameAs(earlier);
  }

  private Keepers writePast(Ref found, long lostVersion, List<Keeper> wanted) {
    Ref ref = found;
    while (true) {
      Keepers current = Keepers.of(cluster, ref);
      List<Keeper> members = merged(current, wanted);
      if (current.version() > lostVersion && members.equals(current.all())) {
        return current;
      }
      byte[] next = current.next(members).toRef().bytes();
      host.await(refs.replace(Keepers.REF, ref, next));
      ref = host.await(refs.read(Keepers.REF));
    }
  }

  /** A keeper that is left without a zone had gone before the others got theirs, so it drains. */
  private static List<Keeper> merged(Keepers current, List<Keeper> wanted) {
    Map<String, Keeper> members = new LinkedHashMap<>();
    current.all().forEach(keeper -> members.put(keeper.name(), keeper));
    for (Keeper keeper : wanted) {
      members.merge(
          keeper.name(), keeper, (now, lost) -> now.hasZone() ? now : now.in(lost.zone()));
    }
    boolean zoned = members.values().stream().anyMatch(Keeper::hasZone);
    return members.values().stream()
        .map(keeper -> zoned && !keeper.hasZone() ? keeper.drained() : keeper)
        .toList();
  }
}

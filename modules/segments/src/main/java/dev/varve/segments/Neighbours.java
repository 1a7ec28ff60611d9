package dev.varve.segments;

import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.Rpc;
import dev.varve.storage.segment.Keepers;
import dev.varve.storage.segment.Keepers.Keeper;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a keeper knows of the others, from a heartbeat to each. Thread-safe.
 *
 * <p>What a keeper once confirmed holds only for that life of its process, since it may come back
 * with any disk. So each start draws a number that names the life, and a listener hears whenever a
 * keeper restarts, falls silent or answers again.
 */
final class Neighbours {
  static final Rpc<Heartbeat, Echo> HEARTBEAT =
      Rpc.restricted("segments.heartbeat", Heartbeat.class, Echo.class, Role.STORAGE);

  private static final int MISSED_BEATS = 3;

  record Heartbeat(String keeper, long life, long keepersVersion) {}

  /**
   * The answer to a heartbeat.
   *
   * @param lacking how many of the answerer's segments the caller owns and has not confirmed. It is
   *     at least 1 until the answerer has checked them all with this life of the caller
   */
  record Echo(long life, int lacking) {}

  /** One other keeper. Times are those at which heartbeats were sent. */
  private static final class Neighbour {
    @Nullable Long life;
    boolean answers;
    long newestNs;
    long silentSinceNs;
    long keepersVersion;
    int lacking;

    Neighbour(long nowNs) {
      newestNs = nowNs;
      silentSinceNs = nowNs;
    }
  }

  private final Host host;
  private final LocalSegmentStore localStore;
  private final Duration patience;
  private final Runnable onChange;
  private final long life;
  private final Map<String, Neighbour> known = new HashMap<>();

  /** The listener runs under this object's lock, and must be quick. */
  Neighbours(Host host, SegmentConfig config, LocalSegmentStore localStore, Runnable onChange) {
    this.host = host;
    this.localStore = localStore;
    this.patience = config.keepersPoll().multipliedBy(MISSED_BEATS);
    this.onChange = onChange;
    this.life = host.random().nextLong();
  }

  long life() {
    return life;
  }

  /** Sends a heartbeat to every other keeper, if this node is one. */
  void beat() {
    Keepers keepers = localStore.keepers();
    if (keepers == null) {
      return;
    }
    Heartbeat heartbeat = new Heartbeat(host.name(), life, keepers.version());
    for (Keeper other : others(keepers)) {
      Neighbour neighbour = named(other.name());
      long sentNs = host.nowNs();
      host.network()
          .call(other.address(), HEARTBEAT, heartbeat, patience)
          .whenComplete((echo, _) -> note(neighbour, heartbeat, sentNs, echo));
    }
  }

  /** Takes another keeper's heartbeat, and tells whether it has started since it was last seen. */
  synchronized boolean hear(Heartbeat heartbeat) {
    return noteLife(named(heartbeat.keeper()), heartbeat.life());
  }

  synchronized boolean answers(Keeper keeper) {
    return named(keeper.name()).answers;
  }

  synchronized boolean isSilentFor(Keeper keeper, Duration time) {
    Neighbour neighbour = known.get(keeper.name());
    return neighbour != null
        && !neighbour.answers
        && host.nowNs() - neighbour.silentSinceNs >= time.toNanos();
  }

  /**
   * Returns the most segments that any other keeper says this one lacks. One that has not spoken
   * lately, under this list, may hold anything, and counts as 1 at least.
   */
  synchronized int lacking(Keepers keepers) {
    int most = 0;
    for (Keeper other : others(keepers)) {
      Neighbour neighbour = named(other.name());
      boolean current =
          neighbour.answers
              && neighbour.keepersVersion == keepers.version()
              && host.nowNs() - neighbour.newestNs < patience.toNanos();
      most = Math.max(most, current ? neighbour.lacking : 1);
    }
    return most;
  }

  private synchronized void note(
      Neighbour neighbour, Heartbeat heartbeat, long sentNs, @Nullable Echo echo) {
    if (sentNs - neighbour.newestNs < 0) {
      return;
    }
    if (sentNs - neighbour.newestNs > patience.toNanos()) {
      // This node stood still, and may have missed deletions.
      onChange.run();
    }
    neighbour.newestNs = sentNs;
    if (neighbour.answers != (echo != null)) {
      neighbour.answers = echo != null;
      neighbour.silentSinceNs = sentNs;
      onChange.run();
    }
    if (echo != null) {
      noteLife(neighbour, echo.life());
      neighbour.keepersVersion = heartbeat.keepersVersion();
      neighbour.lacking = echo.lacking();
    }
  }

  private boolean noteLife(Neighbour neighbour, long newLife) {
    if (neighbour.life != null && neighbour.life == newLife) {
      return false;
    }
    neighbour.life = newLife;
    onChange.run();
    return true;
  }

  private synchronized Neighbour named(String name) {
    return known.computeIfAbsent(name, _ -> new Neighbour(host.nowNs()));
  }

  private List<Keeper> others(Keepers keepers) {
    return keepers.named(host.name()).isEmpty()
        ? List.of()
        : keepers.all().stream().filter(keeper -> !keeper.name().equals(host.name())).toList();
  }
}

package dev.varve.segments;

import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Loop;
import dev.varve.runtime.Metrics;
import dev.varve.runtime.Timer;
import dev.varve.storage.Refs;
import dev.varve.storage.SegmentId;
import dev.varve.storage.segment.Keepers;
import dev.varve.storage.segment.Keepers.Keeper;
import dev.varve.storage.segment.SegmentClient;
import dev.varve.storage.segment.SegmentProtocol.Holding;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sees to it that what this node holds is on the nodes that should hold it. One rule does repair,
 * rebalancing and draining: offer each segment to its owners, who fetch what they lack, and drop a
 * copy that this node does not own once every owner has confirmed its own under the same list.
 *
 * <p>Owners never drop. A node that confirms under one list drops only under a later one, after
 * that list's owners have confirmed, so the confirmations can never form a circle.
 */
final class Balancer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Balancer.class);

  private final Host host;
  private final SegmentConfig config;
  private final Refs refs;
  private final Shelf shelf;
  private final Mender mender;
  private final SegmentClient client;
  private final Loop loop;
  private final Map<String, Long> silentSinceNs = new HashMap<>();
  private final AtomicBoolean hurried = new AtomicBoolean();
  private final AtomicInteger misplaced = new AtomicInteger();
  private final LongAdder droppedCount;
  private List<SegmentId> unconfirmed = List.of();
  private long nextFullPassNs;
  private @Nullable Timer nextPass;

  Balancer(
      Host host,
      SegmentConfig config,
      Refs refs,
      Shelf shelf,
      Mender mender,
      SegmentClient client) {
    this.host = host;
    this.config = config;
    this.refs = refs;
    this.shelf = shelf;
    this.mender = mender;
    this.client = client;
    this.loop = host.newLoop("segment-balance");
    Metrics metrics = host.metrics();
    droppedCount =
        metrics.counter("segments_handed_over", "Copies dropped once their owners had them");
    metrics.gauge(
        "segments_misplaced", "Segments held here that an owner has not confirmed", misplaced::get);
  }

  /** Makes a pass soon, leaving other keepers a moment to see the same list. */
  void hurry() {
    if (hurried.compareAndSet(false, true)) {
      loop.schedule(
          config.keepersPoll(),
          () -> {
            hurried.set(false);
            nextFullPassNs = host.nowNs();
            run();
          });
    }
  }

  private void run() {
    if (nextPass != null) {
      nextPass.cancel();
    }
    boolean settled = false;
    try {
      Keepers keepers = shelf.keepers();
      Keeper me = keepers == null ? null : keepers.named(host.name()).orElse(null);
      settled = keepers == null || me == null || pass(keepers, me);
    } catch (VarveException e) {
      LOG.warn(
          "{} could not finish checking its segments' owners: {}", host.name(), e.getMessage());
    } finally {
      long pauseNs = config.repairPause().toNanos() / (settled ? 1 : 10);
      nextPass =
          loop.schedule(
              Duration.ofNanos(host.random().nextLong(pauseNs / 2, pauseNs + 1)), this::run);
    }
  }

  /**
   * Returns whether everything is where it belongs. The quick passes between full ones look only at
   * what was not, so a dead keeper costs the others little.
   */
  private boolean pass(Keepers keepers, Keeper me) {
    shelf.damaged().forEach(mender::want);
    boolean full = unconfirmed.isEmpty() || host.nowNs() - nextFullPassNs >= 0;
    if (full) {
      nextFullPassNs = host.nowNs() + config.repairPause().toNanos();
    }
    List<SegmentId> held =
        (full ? shelf.segments() : unconfirmed).stream().filter(shelf::has).toList();
    Map<Keeper, Map<SegmentId, Holding>> replies = offer(keepers, me, held);
    Set<SegmentId.Job> deleted = new LinkedHashSet<>();
    List<SegmentId> waiting = new ArrayList<>();
    for (SegmentId id : held) {
      boolean mine = false;
      boolean confirmed = true;
      for (Keeper owner : keepers.owners(id.shard())) {
        Holding holding = replies.getOrDefault(owner, Map.of()).get(id);
        mine |= owner.equals(me);
        confirmed &= owner.equals(me) || holding == Holding.SOUND;
        if (holding == Holding.DELETED) {
          deleted.add(id.job());
        }
      }
      if (!confirmed) {
        waiting.add(id);
      } else if (!mine && host.await(shelf.drop(id, keepers.version()))) {
        droppedCount.increment();
      }
    }
    unconfirmed = waiting;
    misplaced.set(waiting.size());
    if (!deleted.isEmpty()) {
      host.await(shelf.delete(List.copyOf(deleted)));
    }
    if (me.draining() && shelf.segments().isEmpty()) {
      leave(keepers, me);
    }
    return waiting.isEmpty() && !me.draining();
  }

  /** Offers each segment to its owners, or to stand-ins for those long silent. */
  private Map<Keeper, Map<SegmentId, Holding>> offer(
      Keepers keepers, Keeper me, List<SegmentId> held) {
    Map<Long, Set<Keeper>> targets = new HashMap<>();
    Map<Keeper, List<SegmentId>> offers = new LinkedHashMap<>();
    for (SegmentId id : held) {
      for (Keeper target : targets.computeIfAbsent(id.shard(), shard -> targets(keepers, shard))) {
        offers.computeIfAbsent(target, _ -> new ArrayList<>()).add(id);
      }
    }
    offers.remove(me);
    Map<Keeper, CompletableFuture<Map<SegmentId, Holding>>> calls = new LinkedHashMap<>();
    offers.forEach((to, ids) -> calls.put(to, client.survey(to, keepers.version(), true, ids)));
    silentSinceNs.keySet().retainAll(offers.keySet().stream().map(Keeper::name).toList());
    Map<Keeper, Map<SegmentId, Holding>> replies = new HashMap<>();
    calls.forEach((keeper, call) -> {
      try {
        replies.put(keeper, host.await(call));
        silentSinceNs.remove(keeper.name());
      } catch (VarveException silent) {
        silentSinceNs.putIfAbsent(keeper.name(), host.nowNs());
      }
    });
    return replies;
  }

  private Set<Keeper> targets(Keepers keepers, long shard) {
    Set<Keeper> targets = new LinkedHashSet<>(keepers.owners(shard));
    if (targets.stream().anyMatch(this::longSilent)) {
      keepers
          .takers(shard)
          .filter(keeper -> !longSilent(keeper))
          .limit(keepers.copies())
          .forEach(targets::add);
    }
    return targets;
  }

  private boolean longSilent(Keeper keeper) {
    Long sinceNs = silentSinceNs.get(keeper.name());
    return sinceNs != null && host.nowNs() - sinceNs >= config.standInAfter().toNanos();
  }

  /** Only the drained node knows that it is empty and will stay so, so it strikes itself off. */
  private void leave(Keepers keepers, Keeper me) {
    host.await(shelf.syncDrops());
    Keepers next =
        keepers.next(keepers.all().stream().filter(keeper -> !keeper.equals(me)).toList());
    if (host.await(refs.compareAndSet(Keepers.REF, keepers.version(), next.toRef().bytes()))) {
      LOG.info("{} has handed over all its segments, and is no longer a keeper", host.name());
    }
  }

  @Override
  public void close() {
    loop.close();
  }
}

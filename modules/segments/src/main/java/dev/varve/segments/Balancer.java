package dev.varve.segments;

import dev.varve.model.VarveException;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Loop;
import dev.varve.runtime.Metrics;
import dev.varve.runtime.Timer;
import dev.varve.storage.RefReader.Ref;
import dev.varve.storage.Refs;
import dev.varve.storage.SegmentId;
import dev.varve.storage.segment.Keepers;
import dev.varve.storage.segment.Keepers.Keeper;
import dev.varve.storage.segment.SegmentClient;
import dev.varve.storage.segment.SegmentProtocol.Holding;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sees to it that what this node holds is on the nodes that should hold it. One rule does repair,
 * rebalancing and draining: offer each segment to its owners, who fetch what they lack, and drop a
 * copy that this node does not own once every owner has read and confirmed its own under the same
 * list.
 *
 * <p>Owners never drop. A node that confirms under one list drops only under a later one, after
 * that list's owners have confirmed, so the confirmations can never form a circle.
 *
 * <p>There are three kinds of pass. New segments are checked within a moment, and offered only if
 * their put has had time to finish. What an owner lacks is offered again until it is confirmed. A
 * full pass runs now and then, and at once when a keeper restarts, falls silent or answers again.
 */
final class Balancer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Balancer.class);

  /** Lets the causes of one pass gather. */
  private static final Duration MOMENT = Duration.ofMillis(50);

  private final Host host;
  private final Cluster cluster;
  private final SegmentConfig config;
  private final Refs refs;
  private final LocalSegmentStore localStore;
  private final Repairer repairer;
  private final SegmentClient client;
  private final Loop loop;
  private final Neighbours neighbours;
  private final Shortfall shortfall = new Shortfall();
  private final AtomicBoolean hurried = new AtomicBoolean();
  private final LongAdder droppedCount;
  private final Map<String, Long> unfitSinceNs = new HashMap<>();
  private long nextFullPassNs;
  private long nextOfferNs;
  private long offerPauseNs;
  private @Nullable Timer nextPass;

  Balancer(
      Host host,
      Cluster cluster,
      SegmentConfig config,
      Refs refs,
      LocalSegmentStore localStore,
      Repairer repairer,
      SegmentClient client) {
    this.host = host;
    this.cluster = cluster;
    this.config = config;
    this.refs = refs;
    this.localStore = localStore;
    this.repairer = repairer;
    this.client = client;
    this.loop = host.newLoop("segment-balance");
    this.neighbours = new Neighbours(host, config, localStore, this::doubt);
    localStore.listen(this::arrived, this::doubt);
    LatestCluster file = LatestCluster.of(host, cluster);
    Metrics metrics = host.metrics();
    droppedCount =
        metrics.counter("segments_handed_over", "Copies dropped once their owners had them");
    metrics.gauge(
        "segments_misplaced",
        "Segments held or owned here that may lack a copy; at least 1 while that is unknown",
        this::misplaced);
    metrics.gauge(
        "segments_in_one_zone",
        "Segments held here of which no other zone is known to have a copy; 0 without zones",
        () -> inOneZone(file.get()));
  }

  /** Zones that were only written into the cluster file protect nothing. */
  private int inOneZone(Cluster cluster) {
    Keepers keepers = localStore.keepers();
    return keepers != null && !keepers.hasZones() && cluster.hasZones()
        ? localStore.segments().size()
        : shortfall.inOneZone();
  }

  private int misplaced() {
    Keepers keepers = localStore.keepers();
    return keepers == null
        ? 1
        : shortfall.size() + localStore.damaged().size() + neighbours.lacking(keepers);
  }

  void beat() {
    neighbours.beat();
  }

  Neighbours.Echo answer(Neighbours.Heartbeat heartbeat) {
    if (neighbours.hear(heartbeat)) {
      neighbours.beat();
    }
    return new Neighbours.Echo(
        neighbours.life(), shortfall.lackingOn(heartbeat.keeper(), heartbeat.keepersVersion()));
  }

  private void arrived(SegmentId id) {
    shortfall.arrived(id, host.nowNs());
    hurry();
  }

  private void doubt() {
    shortfall.doubt();
    hurry();
  }

  private void hurry() {
    if (hurried.compareAndSet(false, true)) {
      loop.schedule(
          MOMENT,
          () -> {
            hurried.set(false);
            run();
          });
    }
  }

  private void run() {
    if (nextPass != null) {
      nextPass.cancel();
    }
    Duration pause = config.keepersPoll().dividedBy(4);
    try {
      long doubts = shortfall.doubts();
      Keepers keepers = localStore.keepers();
      Keeper me = keepers == null ? null : keepers.named(host.name()).orElse(null);
      if (keepers != null && me != null) {
        makeDuePasses(keepers, me, doubts);
      } else if (keepers != null) {
        shortfall.checked(withNoneLacking(shortfall.arrivals().keySet()));
        shortfall.checkedZones(shortfall.unconfirmed(), List.of());
        shortfall.checked(withNoneLacking(shortfall.unconfirmed()));
        shortfall.clear(doubts, keepers.version());
      }
    } catch (VarveException e) {
      LOG.warn(
          "{} could not finish checking its segments' owners: {}", host.name(), e.getMessage());
      pause = config.repairPause().dividedBy(10);
    } finally {
      nextPass = loop.schedule(shortfall.arrivals().isEmpty() ? pause : MOMENT, this::run);
    }
  }

  private void makeDuePasses(Keepers keepers, Keeper me, long doubts) {
    checkArrivals(keepers, me);
    long startNs = host.nowNs();
    boolean full = shortfall.isInDoubt() || startNs - nextFullPassNs >= 0;
    if (!full && startNs - nextOfferNs < 0) {
      return;
    }
    List<SegmentId> waiting = shortfall.unconfirmed();
    Set<SegmentId> ids = new LinkedHashSet<>(waiting);
    if (full) {
      long pauseNs = config.repairPause().toNanos();
      nextFullPassNs = startNs + host.random().nextLong(pauseNs / 2, pauseNs + 1);
      repairer.findVanished();
      Set<SegmentId> arrivals = shortfall.arrivals().keySet();
      localStore.segments().stream().filter(id -> !arrivals.contains(id)).forEach(ids::add);
    }
    localStore.damaged().forEach(repairer::want);
    if (full) {
      noteUnfit(keepers, !waiting.isEmpty());
    }
    shortfall.checked(pass(keepers, me, ids, true));
    if (full) {
      shortfall.clear(doubts, keepers.version());
    }
    // Passes that confirm nothing grow rare, so a dead keeper costs the others little.
    boolean moving = full || shortfall.unconfirmed().size() < waiting.size();
    long leastNs = Math.max(MOMENT.toNanos(), 10 * (host.nowNs() - startNs));
    offerPauseNs =
        Math.min(
            moving ? leastNs : 2 * offerPauseNs + leastNs, config.repairPause().toNanos() / 10);
    nextOfferNs = host.nowNs() + offerPauseNs;
    if (me.draining() && localStore.segments().isEmpty()) {
      leave(keepers, me);
    }
  }

  /** An owner that is offered a segment while the put is still on its way would fetch it too. */
  private void checkArrivals(Keepers keepers, Keeper me) {
    List<SegmentId> recent = new ArrayList<>();
    List<SegmentId> overdue = new ArrayList<>();
    long dueNs = host.nowNs() - config.keepersPoll().toNanos();
    shortfall.arrivals().forEach((id, atNs) -> (atNs - dueNs > 0 ? recent : overdue).add(id));
    Map<SegmentId, List<String>> lackingOwners = pass(keepers, me, recent, false);
    lackingOwners.values().removeIf(owners -> !owners.isEmpty());
    shortfall.checked(lackingOwners);
    shortfall.checked(pass(keepers, me, overdue, true));
  }

  /** Returns, for each segment, the other owners that have not confirmed it. */
  private Map<SegmentId, List<String>> pass(
      Keepers keepers, Keeper me, Collection<SegmentId> ids, boolean offer) {
    Map<SegmentId, List<String>> lackingOwners = withNoneLacking(ids);
    List<SegmentId> held = ids.stream().filter(localStore::has).toList();
    long era = localStore.era();
    Map<Keeper, Map<SegmentId, Holding>> replies = survey(keepers, me, held, offer);
    Set<SegmentId.Job> deleted = new LinkedHashSet<>();
    Set<Keeper> mute = new HashSet<>();
    for (SegmentId id : held) {
      List<Keeper> owners = keepers.owners(id.shard());
      List<String> lacking = new ArrayList<>(0);
      for (Keeper owner : owners) {
        Holding holding = replies.getOrDefault(owner, Map.of()).get(id);
        if (holding == Holding.DELETED) {
          deleted.add(id.job());
        }
        if (holding != Holding.SOUND && !owner.equals(me)) {
          lacking.add(owner.name());
        }
      }
      if (lacking.isEmpty() && !owners.contains(me)) {
        lacking.addAll(failingToRead(keepers, id, mute));
        if (lacking.isEmpty() && host.await(localStore.drop(id, keepers.version()))) {
          droppedCount.increment();
        }
      }
      lackingOwners.put(id, lacking);
    }
    if (offer) {
      shortfall.checkedZones(
          ids, keepers.hasZones() ? inNoOtherZone(me, held, replies) : List.of());
    }
    if (!deleted.isEmpty()) {
      host.await(localStore.delete(List.copyOf(deleted), now -> era < now));
    }
    return lackingOwners;
  }

  private static List<SegmentId> inNoOtherZone(
      Keeper me, List<SegmentId> held, Map<Keeper, Map<SegmentId, Holding>> replies) {
    Set<SegmentId> onlyHere = new LinkedHashSet<>(held);
    replies.forEach((keeper, holdings) ->
        holdings.forEach((id, holding) -> {
          if (holding != Holding.LACKING && !keeper.zone().equals(me.zone())) {
            onlyHere.remove(id);
          }
        }));
    return List.copyOf(onlyHere);
  }

  /**
   * Has a segment's owners read their copies, and names those that do not find them sound.
   *
   * @param mute gathers those that give no answer under this list, so that a pass waits only once
   */
  private List<String> failingToRead(Keepers keepers, SegmentId id, Set<Keeper> mute) {
    List<Keeper> owners = keepers.owners(id.shard());
    if (owners.stream().anyMatch(mute::contains)) {
      return owners.stream().filter(mute::contains).map(Keeper::name).toList();
    }
    Map<Keeper, CompletableFuture<Map<SegmentId, Holding>>> calls = new LinkedHashMap<>();
    owners.forEach(owner -> calls.put(owner, client.check(owner, keepers.version(), List.of(id))));
    List<String> failing = new ArrayList<>();
    calls.forEach((owner, call) -> {
      Holding holding = host.await(call.exceptionally(_ -> Map.of())).get(id);
      if (holding == null) {
        mute.add(owner);
      }
      if (holding != Holding.SOUND) {
        failing.add(owner.name());
      }
    });
    return failing;
  }

  private static Map<SegmentId, List<String>> withNoneLacking(Collection<SegmentId> ids) {
    Map<SegmentId, List<String>> lackingOwners = new LinkedHashMap<>();
    ids.forEach(id -> lackingOwners.put(id, List.of()));
    return lackingOwners;
  }

  /** Asks each segment's owners that answer, and stand-ins for those long unfit. */
  private Map<Keeper, Map<SegmentId, Holding>> survey(
      Keepers keepers, Keeper me, List<SegmentId> held, boolean offer) {
    Map<Long, Set<Keeper>> targets = new HashMap<>();
    Map<Keeper, List<SegmentId>> asks = new LinkedHashMap<>();
    for (SegmentId id : held) {
      for (Keeper target : targets.computeIfAbsent(id.shard(), shard -> targets(keepers, shard))) {
        asks.computeIfAbsent(target, _ -> new ArrayList<>()).add(id);
      }
    }
    asks.keySet().removeIf(keeper -> keeper.equals(me) || !neighbours.answers(keeper));
    Map<Keeper, CompletableFuture<Map<SegmentId, Holding>>> calls = new LinkedHashMap<>();
    asks.forEach((to, ids) -> calls.put(to, client.survey(to, keepers.version(), offer, ids)));
    Map<Keeper, Map<SegmentId, Holding>> replies = new HashMap<>();
    calls.forEach(
        (keeper, call) -> replies.put(keeper, host.await(call.exceptionally(_ -> Map.of()))));
    return replies;
  }

  private Set<Keeper> targets(Keepers keepers, long shard) {
    Set<Keeper> targets = new LinkedHashSet<>(keepers.owners(shard));
    if (targets.stream().anyMatch(this::longUnfit)) {
      targets.addAll(keepers.ownersAmong(shard, keeper -> !longUnfit(keeper)));
    }
    return targets;
  }

  /** A keeper that answers and stores nothing needs a stand-in as much as a silent one. */
  private void noteUnfit(Keepers keepers, boolean copiesAreMissing) {
    Set<String> unfit = new TreeSet<>();
    if (copiesAreMissing) {
      keepers.all().forEach(keeper -> unfit.add(keeper.name()));
      unfit.removeAll(host.await(client.takers(keepers)));
    }
    unfitSinceNs.keySet().retainAll(unfit);
    unfit.forEach(name -> unfitSinceNs.putIfAbsent(name, host.nowNs()));
  }

  private boolean longUnfit(Keeper keeper) {
    Long sinceNs = unfitSinceNs.get(keeper.name());
    return neighbours.isSilentFor(keeper, config.standInAfter())
        || (sinceNs != null && host.nowNs() - sinceNs >= config.standInAfter().toNanos());
  }

  /** Only the drained node knows that it is empty and will stay so, so it strikes itself off. */
  private void leave(Keepers keepers, Keeper me) {
    host.await(localStore.syncDrops());
    Keepers next =
        keepers.next(keepers.all().stream().filter(keeper -> !keeper.equals(me)).toList());
    Ref ref = host.await(refs.read(Keepers.REF));
    if (Keepers.of(cluster, ref).isSameAs(keepers)
        && host.await(refs.replace(Keepers.REF, ref, next.toRef().bytes()))) {
      LOG.info("{} has handed over all its segments, and is no longer a keeper", host.name());
    }
  }

  @Override
  public void close() {
    loop.close();
  }
}

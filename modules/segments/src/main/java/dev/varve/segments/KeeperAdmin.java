package dev.varve.segments;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import dev.varve.storage.Refs;
import dev.varve.storage.SegmentReader;
import dev.varve.storage.segment.Keepers;
import dev.varve.storage.segment.Keepers.Keeper;
import dev.varve.storage.segment.SegmentProtocol;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Changes which nodes keep segments, while they serve. Each call blocks until the list has changed,
 * and returns it. The keepers then move segments by themselves. Repeating a call is harmless.
 */
public final class KeeperAdmin {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration DRAIN_POLL = Duration.ofMillis(500);
  private static final Duration START_POLL = Duration.ofMillis(100);
  private static final Duration START_PATIENCE = Duration.ofSeconds(30);

  /** A draining keeper may restart in this time. */
  private static final Duration DRAIN_PATIENCE = Duration.ofSeconds(30);

  private final Host host;
  private final Cluster cluster;
  private final Refs refs;
  private final Consumer<Keepers> departureCheck;

  public KeeperAdmin(Host host, Cluster cluster, Refs refs) {
    this(host, cluster, refs, _ -> {});
  }

  private KeeperAdmin(Host host, Cluster cluster, Refs refs, Consumer<Keepers> departureCheck) {
    this.departureCheck = departureCheck;
    this.host = host;
    this.cluster = cluster;
    this.refs = refs;
  }

  /** Returns one that checks the very list that a keeper's departure would leave. */
  public KeeperAdmin checkingDepartures(Consumer<Keepers> check) {
    return new KeeperAdmin(host, cluster, refs, check);
  }

  public Keepers list() {
    return Keepers.of(cluster, host.await(refs.read(Keepers.REF)));
  }

  /** Gives every keeper the zone that the cluster file gives it. */
  public Keepers applyZones() {
    return change(members -> members.replaceAll((name, keeper) -> keeper.in(cluster.zoneOf(name))));
  }

  /**
   * Waits until a storage node that is starting takes calls. It first has to list its disk, and to
   * hear from the log group who has been revoked.
   */
  public void awaitStart(String name, Address place) {
    long startNs = host.nowNs();
    while (true) {
      Optional<String> silence = silence(place.of(name));
      if (silence.isEmpty()) {
        return;
      }
      if (host.nowNs() - startNs > START_PATIENCE.toNanos()) {
        throw new VarveException(
            ErrorCode.UNAVAILABLE, name + " has started, but takes no calls: " + silence.get());
      }
      host.await(host.delay(START_POLL));
    }
  }

  /** Makes a running storage node a keeper. For a listed one, sets its address and ends a drain. */
  public Keepers add(String name, Address place) {
    return add(name, place, name);
  }

  /** Adds a keeper, which may have the address of the one that it replaces. */
  private Keepers add(String name, Address place, String replaced) {
    Address address = place.of(name);
    for (Cluster.Node node : cluster.nodes()) {
      if (node.name().equals(name) && !node.address().equals(address)) {
        throw VarveException.invalid(
            "the cluster file puts " + name + " at " + node.address() + ": change it there");
      }
    }
    Optional<String> silence = silence(address);
    if (silence.isPresent()) {
      throw new VarveException(
          ErrorCode.UNAVAILABLE,
          "%s does not answer at %s (%s): start it first".formatted(name, address, silence.get()));
    }
    return change(members -> {
      for (Keeper other : members.values()) {
        if (other.address().place().equals(address.place())
            && !other.name().equals(name)
            && !other.name().equals(replaced)) {
          throw VarveException.invalid(address + " is the address of " + other.name());
        }
      }
      Keeper old = members.get(name);
      members.put(
          name, new Keeper(name, address, false, old != null ? old.zone() : cluster.zoneOf(name)));
    });
  }

  /**
   * Has a keeper hand over its segments. It leaves the list once it is empty, and may then stop.
   */
  public Keepers drain(String name) {
    listed(name);
    return change(members -> members.computeIfPresent(name, (_, old) -> old.drained()));
  }

  /** Strikes off a keeper that is lost. The others make up its copies from theirs. */
  public Keepers remove(String name) {
    if (silence(listed(name).address()).isEmpty()) {
      throw VarveException.invalid(name + " still answers: drain it instead, so no copy is lost");
    }
    return change(members -> members.remove(name));
  }

  /**
   * Drains a keeper if it and its disk answer, and otherwise strikes it off.
   *
   * @param beforeStrikingOff throws if the keeper may hold the last copy of anything
   */
  public Keepers release(String name, Runnable beforeStrikingOff) {
    if (canDrain(listed(name))) {
      return drain(name);
    }
    return strikeOff(name, beforeStrikingOff);
  }

  /** Waits until a keeper has left, and strikes it off if it or its disk is lost meanwhile. */
  public Keepers awaitDrain(String name, Runnable beforeStrikingOff) {
    long workedNs = host.nowNs();
    while (true) {
      Keepers list = list();
      Optional<Keeper> keeper = list.named(name).filter(Keeper::draining);
      if (keeper.isEmpty()) {
        return list;
      }
      if (canDrain(keeper.get())) {
        workedNs = host.nowNs();
      } else if (host.nowNs() - workedNs > DRAIN_PATIENCE.toNanos()) {
        return strikeOff(name, beforeStrikingOff);
      }
      host.await(host.delay(DRAIN_POLL));
    }
  }

  private Keepers strikeOff(String name, Runnable check) {
    check.run();
    return change(members -> members.remove(name));
  }

  /** A full disk can still be emptied. */
  private boolean canDrain(Keeper keeper) {
    return host.await(
        host.network()
            .call(keeper.address(), SegmentProtocol.ROOM, Unit.UNIT, PROBE_TIMEOUT)
            .handle((_, failure) -> failure == null));
  }

  /** Adds one node, then {@link #release releases} another. */
  public Keepers replace(
      String oldName, String newName, Address address, Runnable beforeStrikingOff) {
    listed(oldName);
    Keepers added = add(newName, address, oldName);
    return oldName.equals(newName) ? added : release(oldName, beforeStrikingOff);
  }

  private Keeper listed(String name) {
    Keepers keepers = list();
    return keepers
        .named(name)
        .orElseThrow(() ->
            VarveException.invalid(
                name
                    + " is not a keeper of segments: those are "
                    + keepers.all().stream().map(Keeper::name).toList()));
  }

  /** Returns why a node does not answer, or nothing if it does. */
  private Optional<String> silence(Address address) {
    var ping =
        new SegmentProtocol.Read(Long.MAX_VALUE, SegmentReader.Priority.SHORT, false, List.of());
    return host.await(
        host.network()
            .call(address, SegmentProtocol.READ, ping, PROBE_TIMEOUT)
            .handle((_, failure) ->
                Optional.ofNullable(failure).map(e -> VarveException.from(e).getMessage())));
  }

  /** Refuses a list with which no put could reach two zones. */
  private static void checkZones(Keepers list) {
    if (!list.hasZones()) {
      return;
    }
    List<Keeper> staying = list.all().stream().filter(keeper -> !keeper.draining()).toList();
    if (!staying.stream().allMatch(Keeper::hasZone)) {
      throw VarveException.invalid(
          "some keepers would have a zone and others none: give every node its zone with \"varve zones\"");
    }
    if (!list.areSafe(staying)) {
      throw VarveException.invalid(
          "every keeper would be in the zone "
              + staying.getFirst().zone()
              + ": add one in another zone first");
    }
  }

  private static long owners(Keepers list) {
    return list.all().stream().filter(keeper -> !keeper.draining()).count();
  }

  private Keepers change(Consumer<Map<String, Keeper>> edit) {
    while (true) {
      Keepers current = list();
      Map<String, Keeper> members = new LinkedHashMap<>();
      current.all().forEach(keeper -> members.put(keeper.name(), keeper));
      edit.accept(members);
      Keepers next = current.next(List.copyOf(members.values()));
      if (next.all().equals(current.all())) {
        return current;
      }
      checkZones(next);
      if (owners(next) < owners(current)) {
        departureCheck.accept(next);
      }
      if (host.await(refs.compareAndSet(Keepers.REF, current.version(), next.toRef().bytes()))) {
        return next;
      }
    }
  }
}

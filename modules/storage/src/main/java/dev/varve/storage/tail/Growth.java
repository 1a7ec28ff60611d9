package dev.varve.storage.tail;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.Rpc;
import dev.varve.runtime.Unit;
import dev.varve.storage.tail.Group.Member;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Finds out whether a group's disks and cluster files may all be from before it grew. The sign is
 * that this client's file lists storage nodes of which no member knows.
 */
public final class Growth {
  /** Asks a member which other storage nodes it knows of. */
  public static final Rpc<Unit, Known> KNOWN = Rpc.open("log.outsiders", Unit.class, Known.class);

  static final Duration TIMEOUT = Duration.ofSeconds(2);

  public record Known(Group group, List<String> names) {}

  private final Host host;
  private final GroupView view;
  private final Group group;
  private final Duration timeout;
  private final Map<String, Address> unheard = new ConcurrentSkipListMap<>();

  private Growth(Host host, GroupView view, Group group, Duration timeout) {
    this.host = host;
    this.view = view;
    this.group = group;
    this.timeout = timeout;
    // Founders are in every copy of the cluster file.
    view.cluster().nodes(Role.STORAGE).stream()
        .filter(node -> !node.log() && !node.segments() && !group.includes(node.name()))
        .forEach(node -> unheard.put(node.name(), node.address()));
  }

  /**
   * Tells whether a group is the present one, or has turned out to be a former one. It fails if
   * that cannot be found out.
   *
   * @param answering the members that have just answered for it
   */
  public static CompletableFuture<Boolean> isPresent(
      Host host, GroupView view, Group group, Predicate<String> answering, Duration timeout) {
    Growth growth = new Growth(host, view, group, timeout);
    return growth
        .askUntilCleared(
            group.everyone().stream().filter(member -> answering.test(member.name())).toList(),
            growth::askMember)
        .thenCompose(unused ->
            growth.askUntilCleared(List.copyOf(growth.unheard.entrySet()), growth::askOutsider))
        .thenApply(unused -> growth.verdict());
  }

  /**
   * Tells whether these nodes could be all that know of a later group. Most of its members are on
   * sound disks. With three or more, that is at least two nodes, and with zones they are in two. So
   * a group that outlasts the loss of a node or a zone does so here too.
   */
  public static boolean mayBeHiddenBy(Collection<String> unheard, Group group, Cluster cluster) {
    Map<String, String> zones = new HashMap<>();
    cluster.nodes().stream()
        .filter(Cluster.Node::hasZone)
        .forEach(node -> zones.put(node.name(), "@" + node.zone()));
    long domains = unheard.stream().map(name -> zones.getOrDefault(name, name)).distinct().count();
    return domains > (group.members().size() >= 3 ? 1 : 0);
  }

  private boolean isCleared() {
    return !mayBeHiddenBy(unheard.keySet(), group, view.cluster());
  }

  private boolean isFormer() {
    return view.group().generation() > group.generation();
  }

  private <T> CompletableFuture<Unit> askUntilCleared(
      List<T> nodes, Function<T, CompletableFuture<?>> ask) {
    if (isCleared()) {
      return Unit.done();
    }
    List<CompletableFuture<?>> answers = new ArrayList<>();
    nodes.forEach(node -> answers.add(ask.apply(node)));
    CompletableFuture<Unit> over = Unit.all(answers).exceptionally(unused -> Unit.UNIT);
    for (CompletableFuture<?> answer : answers) {
      answer.thenRun(() -> {
        if (isCleared()) {
          over.complete(Unit.UNIT);
        }
      });
    }
    return over;
  }

  private CompletableFuture<?> askMember(Member member) {
    return host.network()
        .call(view.address(member), KNOWN, Unit.UNIT, timeout)
        .thenAccept(known -> {
          // It may have learnt of those nodes only with their group, since it gave its answer.
          view.learn(known.group());
          if (!known.group().hasLeftBehind(group)) {
            known.names().forEach(unheard::remove);
          }
        });
  }

  private CompletableFuture<?> askOutsider(Map.Entry<String, Address> node) {
    return host.network()
        .call(node.getValue(), TailProtocol.PEEK, new TailProtocol.Peek(""), timeout)
        .thenAccept(answer -> {
          view.learn(answer.group());
          if (!isFormer()) {
            unheard.remove(node.getKey());
          }
        });
  }

  private boolean verdict() {
    if (isCleared() || isFormer()) {
      return isCleared();
    }
    throw new VarveException(
        ErrorCode.UNAVAILABLE,
        "the log members that answer have never heard of %s, so their disks may be from before the group grew: start those nodes"
            .formatted(unheard.keySet()));
  }
}

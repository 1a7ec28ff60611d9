package dev.varve.quorum;

import dev.varve.runtime.Address;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import dev.varve.storage.tail.Group;
import dev.varve.storage.tail.GroupView;
import dev.varve.storage.tail.TailProtocol;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Finds out whether a node that cannot read its journal may hold the only copy of the log. */
final class OtherCopies {
  private final Host host;
  private final GroupView view;
  private final LogConfig config;
  private final Set<String> answered = ConcurrentHashMap.newKeySet();

  OtherCopies(Host host, GroupView view, LogConfig config) {
    this.host = host;
    this.view = view;
    this.config = config;
  }

  /**
   * Tells whether the log is known to be kept elsewhere. If the journal may name a later group than
   * can be read, this asks the other nodes, and their answers count at a later call.
   */
  boolean exist(Replay.Membership read) {
    view.learn(read.group());
    if (read.isLatest()) {
      return !(read.group().isLone() && read.group().includes(host.name()));
    }
    Set<String> heard = Set.copyOf(answered);
    Group group = view.group();
    Stream.concat(group.everyone().stream(), view.outsiders(group).stream())
        .filter(node -> !node.name().equals(host.name()))
        .forEach(this::ask);
    // A majority that has not answered, this node included, may have gone on to another group.
    Predicate<String> silent = node -> !heard.contains(node);
    return !Group.isMajority(group.members(), silent) && !Group.isMajority(group.next(), silent);
  }

  /** A node that cannot open its own journal gives no report, but tells what group it knows. */
  private void ask(Group.Member node) {
    Address address = view.address(node);
    host.network()
        .call(address, Protocol.PROBE, Unit.UNIT, config.patience())
        .thenApply(report -> report.stamp().group())
        .exceptionallyCompose(
            _ -> host.network().call(address, TailProtocol.GROUP, Unit.UNIT, config.patience()))
        .thenAccept(group -> {
          view.learn(group);
          answered.add(node.name());
        });
  }
}

package dev.varve.quorum.member;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.quorum.journal.Replay;
import dev.varve.quorum.protocol.LogConfig;
import dev.varve.quorum.protocol.Protocol;
import dev.varve.runtime.Address;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.Rpc;
import dev.varve.runtime.Unit;
import dev.varve.storage.tail.Group;
import dev.varve.storage.tail.GroupView;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Finds out whether a node that cannot read its journal may hold the only copy of the log. */
public final class OtherCopies {
  /** Asks a node that cannot open its journal for the last group that it can read there. */
  public static final Rpc<Unit, Group> LEGIBLE_GROUP =
      Rpc.restricted("log.legible-group", Unit.class, Group.class, Role.STORAGE);

  private final Host host;
  private final GroupView view;
  private final LogConfig config;
  private final Set<String> witnesses = ConcurrentHashMap.newKeySet();
  private volatile boolean hasRead;

  public OtherCopies(Host host, GroupView view, LogConfig config) {
    this.host = host;
    this.view = view;
    this.config = config;
  }

  /**
   * Tells whether the log is known to be kept elsewhere. If the journal may name a later group than
   * can be read, this asks the other nodes, and their answers count at a later call.
   */
  public boolean exist(Replay.Membership read) {
    view.learn(read.group());
    hasRead = read.isRead();
    if (read.isLatest()) {
      return !(read.group().isLone() && read.group().includes(host.name()));
    }
    Set<String> heard = Set.copyOf(witnesses);
    Group group = view.group();
    Stream.concat(group.everyone().stream(), view.outsiders(group).stream())
        .filter(node -> !node.name().equals(host.name()))
        .forEach(this::ask);
    // A majority that has not answered, this node included, may have gone on to another group.
    Predicate<String> silent = node -> !heard.contains(node);
    return !Group.isMajority(group.members(), silent) && !Group.isMajority(group.next(), silent);
  }

  public Group legibleGroup() {
    if (!hasRead) {
      throw new VarveException(ErrorCode.UNAVAILABLE, host.name() + " has not read its journal");
    }
    return view.group();
  }

  /** Only a node that has read a journal of its own is a witness that the group went no further. */
  private void ask(Group.Member node) {
    Address address = view.address(node);
    host.network()
        .call(address, Protocol.PROBE, Unit.UNIT, config.patience())
        .thenAccept(report -> hear(node, report.stamp().group(), !report.damage().beganEmpty()))
        .exceptionallyCompose(_ ->
            host.network()
                .call(address, LEGIBLE_GROUP, Unit.UNIT, config.patience())
                .thenAccept(group -> hear(node, group, true)));
  }

  private void hear(Group.Member node, Group group, boolean isWitness) {
    view.learn(group);
    if (isWitness) {
      witnesses.add(node.name());
    }
  }
}

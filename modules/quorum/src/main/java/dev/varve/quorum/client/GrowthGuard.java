package dev.varve.quorum.client;

import dev.varve.quorum.client.QuorumCall.Electorate;
import dev.varve.quorum.client.QuorumCall.Outcome;
import dev.varve.quorum.protocol.Stamp;
import dev.varve.quorum.protocol.Stamp.Stamped;
import dev.varve.runtime.Host;
import dev.varve.storage.tail.Group;
import dev.varve.storage.tail.Growth;
import java.util.List;
import java.util.function.Predicate;

/** Keeps a client from counting the votes of a former group: see {@link Growth}. Thread-safe. */
public final class GrowthGuard {
  private final Electorate electorate;

  /** A quorum that has passed. While one of these incarnations votes, nothing has been put back. */
  private volatile List<Stamp> passed = List.of();

  public GrowthGuard(Electorate electorate) {
    this.electorate = electorate;
  }

  /**
   * Returns an outcome as it is, or as lost if its group has turned out to be a former one. Throws
   * if that cannot be found out. Blocks.
   */
  <R extends Stamped> Outcome<R> check(Outcome<R> outcome) {
    List<Stamp> votes = outcome.ayes().stream().map(Stamped::stamp).toList();
    if (!outcome.won() || votes.stream().anyMatch(this::hasPassed)) {
      return outcome;
    }
    Group group = outcome.group();
    Predicate<String> voted = name -> votes.stream().anyMatch(vote -> vote.node().equals(name));
    Host host = electorate.host();
    if (!host.await(
        Growth.isPresent(host, electorate.view(), group, voted, electorate.config().patience()))) {
      return new Outcome<>(false, List.of(), outcome.replies(), List.of("the group has changed"));
    }
    passed = votes;
    return outcome;
  }

  private boolean hasPassed(Stamp vote) {
    String node = vote.node();
    return passed.stream()
        .anyMatch(
            old -> old.node().equals(node) && old.incarnationOf(node) == vote.incarnationOf(node));
  }
}

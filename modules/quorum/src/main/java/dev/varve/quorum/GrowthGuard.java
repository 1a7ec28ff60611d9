package dev.varve.quorum;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.quorum.QuorumCall.Electorate;
import dev.varve.quorum.QuorumCall.Outcome;
import dev.varve.quorum.Stamp.Stamped;
import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import dev.varve.storage.tail.Group;
import dev.varve.storage.tail.Group.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;

/**
 * Keeps a client from using a group whose members' disks and cluster files are all from before it
 * grew. The sign is that this client's file lists storage nodes of which no member knows.
 * Thread-safe.
 */
final class GrowthGuard {
  private final Electorate electorate;

  /** A quorum that has passed. While one of these incarnations votes, nothing has been put back. */
  private volatile List<Stamp> passed = List.of();

  GrowthGuard(Electorate electorate) {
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
    Group group = votes.getFirst().group();
    Set<String> unheard = unheard(group, votes);
    if (unheard.size() <= Outsiders.mostUnheard(group)) {
      passed = votes;
      return outcome;
    }
    if (electorate.view().group().generation() > group.generation()) {
      return new Outcome<>(false, List.of(), outcome.replies(), List.of("the group has changed"));
    }
    throw new VarveException(
        ErrorCode.UNAVAILABLE,
        "the log members that answer have never heard of %s, so their disks may be from before the group grew: start those nodes"
            .formatted(unheard));
  }

  private boolean hasPassed(Stamp vote) {
    String node = vote.node();
    return passed.stream()
        .anyMatch(
            old -> old.node().equals(node) && old.incarnationOf(node) == vote.incarnationOf(node));
  }

  /** Returns the listed nodes that neither a voter knows of, nor say that the group is current. */
  private Set<String> unheard(Group group, List<Stamp> votes) {
    // Founders are in every copy of the cluster file.
    List<Member> later =
        electorate.view().cluster().nodes(Role.STORAGE).stream()
            .filter(node -> !node.log() && !node.segments() && !group.includes(node.name()))
            .filter(
                node -> votes.stream().noneMatch(v -> v.incarnations().containsKey(node.name())))
            .map(node -> new Member(node.name(), node.address()))
            .toList();
    Set<String> unheard = new ConcurrentSkipListSet<>(later.stream().map(Member::name).toList());
    int most = Outsiders.mostUnheard(group);
    if (unheard.size() <= most) {
      return unheard;
    }
    List<CompletableFuture<?>> answers = new ArrayList<>();
    for (Member member : group.everyone()) {
      if (votes.stream().anyMatch(vote -> vote.node().equals(member.name()))) {
        answers.add(
            electorate
                .call(member, Outsiders.KNOWN, Unit.UNIT)
                .thenApply(Outsiders::nodes)
                // A member of 0.5.0 cannot say, and is believed as that release's clients do.
                .exceptionally(failure -> Outsiders.KNOWN.isNotServed(failure) ? later : List.of())
                .thenAccept(known -> known.forEach(node -> unheard.remove(node.name()))));
      }
    }
    for (Member node : later) {
      answers.add(
          electorate
              .call(node, Protocol.PROBE, Unit.UNIT)
              .thenAccept(report -> {
                electorate.view().learn(report.stamp().group());
                if (electorate.view().group().generation() <= group.generation()) {
                  unheard.remove(node.name());
                }
              }));
    }
    CompletableFuture<Unit> decided = Unit.all(answers).exceptionally(_ -> Unit.UNIT);
    for (CompletableFuture<?> answer : answers) {
      answer.thenRun(() -> {
        if (unheard.size() <= most) {
          decided.complete(Unit.UNIT);
        }
      });
    }
    electorate.host().await(decided);
    return unheard;
  }
}

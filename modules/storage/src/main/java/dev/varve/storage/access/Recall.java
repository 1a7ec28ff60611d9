package dev.varve.storage.access;

import dev.varve.runtime.Address;
import dev.varve.runtime.Rpc;
import dev.varve.storage.tail.Group;
import dev.varve.storage.tail.GroupView;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Asks the log members what else they know to be revoked, once for each version of the access list.
 * One rewritten disk can give the group a list that lacks a revocation, but cannot make the other
 * members forget it. Thread-safe.
 *
 * <p>A member needs the answers of a quorum. It serves nobody until it has them, so one answer is
 * enough for any other node.
 */
final class Recall {
  private final String self;
  private final GroupView view;
  private final Rpc<?, ?> question;
  private final Function<Address, CompletableFuture<?>> ask;
  private volatile long recalledVersion = -1;

  /** Takes the way to put the question to a member and take in its answer. */
  Recall(
      String self,
      GroupView view,
      Rpc<?, ?> question,
      Function<Address, CompletableFuture<?>> ask) {
    this.self = self;
    this.view = view;
    this.question = question;
    this.ask = ask;
  }

  /** Tells whether enough members have answered since a version was seen. It never fails. */
  CompletableFuture<Boolean> after(long version) {
    if (version == recalledVersion) {
      return CompletableFuture.completedFuture(true);
    }
    Group group = view.group();
    Predicate<Set<String>> enough =
        names ->
            group.includes(self)
                ? group.isQuorum(name -> name.equals(self) || names.contains(name))
                : !names.isEmpty();
    Set<String> answered = ConcurrentHashMap.newKeySet();
    // With those of release 0.5.0, which remember nothing.
    Set<String> reached = ConcurrentHashMap.newKeySet();
    CompletableFuture<Boolean> outcome = new CompletableFuture<>();
    CompletableFuture<?>[] calls =
        group.everyone().stream()
            .filter(member -> !member.name().equals(self))
            .map(member ->
                ask.apply(view.address(member))
                    .whenComplete((unused, failure) -> {
                      if (failure == null || question.isNotServed(failure)) {
                        reached.add(member.name());
                      }
                      if (failure == null && answered.add(member.name()) && enough.test(answered)) {
                        outcome.complete(true);
                      }
                    }))
            .toArray(CompletableFuture<?>[]::new);
    CompletableFuture.allOf(calls)
        .whenComplete((unused, unused2) -> outcome.complete(enough.test(reached)));
    return outcome.thenApply(recalled -> {
      if (recalled) {
        recalledVersion = version;
      }
      return recalled;
    });
  }
}

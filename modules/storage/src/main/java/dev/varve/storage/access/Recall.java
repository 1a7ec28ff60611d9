package dev.varve.storage.access;

import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Rpc;
import dev.varve.runtime.Unit;
import dev.varve.storage.tail.Group;
import dev.varve.storage.tail.GroupView;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Asks the log members what else they know to be revoked, once for each version of the access list.
 * One rewritten disk can give the group a list that lacks a revocation, but cannot make the other
 * members forget it. Thread-safe.
 *
 * <p>A member serves only storage nodes until it has the answers of a quorum. So those need a
 * quorum too, and one answer is enough for any other node.
 */
public final class Recall {
  /** What a node knows to be revoked, which covers a version of the list. */
  record Revoked(AccessList list, long accessVersion) {}

  static final Rpc<Unit, Revoked> REVOKED = Rpc.open("access.revoked", Unit.class, Revoked.class);

  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** A version that enough members have answered for, and those who are to be asked again. */
  private record Recalled(long version, Set<String> silent) {}

  private final Host host;
  private final GroupView view;
  private final boolean needsQuorum;
  private final Consumer<AccessList> heard;
  private volatile Recalled recalled = new Recalled(-1, ConcurrentHashMap.newKeySet());

  /** Gives every answer to {@code heard}, on any thread. A member always needs a quorum. */
  public Recall(Host host, Cluster cluster, boolean needsQuorum, Consumer<AccessList> heard) {
    this.host = host;
    this.view = GroupView.of(host, cluster);
    this.needsQuorum = needsQuorum;
    this.heard = heard;
  }

  /**
   * Tells whether enough members have answered since a version was seen. It never fails. Each later
   * call asks the rest again without waiting, since one of them may be all that remembers.
   */
  public CompletableFuture<Boolean> after(long version) {
    Group group = view.group();
    Recalled last = recalled;
    if (version == last.version) {
      for (Group.Member member : group.everyone()) {
        if (last.silent.remove(member.name())) {
          ask(member, last.silent);
        }
      }
      return CompletableFuture.completedFuture(true);
    }
    String self = host.name();
    Predicate<Set<String>> enough =
        names ->
            (needsQuorum || group.includes(self))
                ? group.isQuorum(name -> name.equals(self) || names.contains(name))
                : !names.isEmpty();
    Set<String> silent = ConcurrentHashMap.newKeySet();
    Set<String> answered = ConcurrentHashMap.newKeySet();
    CompletableFuture<Boolean> outcome = new CompletableFuture<>();
    CompletableFuture<?>[] calls =
        group.everyone().stream()
            .filter(member -> !member.name().equals(self))
            .map(member ->
                ask(member, silent)
                    .thenRun(() -> {
                      if (answered.add(member.name()) && enough.test(answered)) {
                        outcome.complete(true);
                      }
                    }))
            .toArray(CompletableFuture<?>[]::new);
    CompletableFuture.allOf(calls)
        .whenComplete((unused, unused2) -> outcome.complete(enough.test(answered)));
    return outcome.thenApply(sufficed -> {
      if (sufficed) {
        recalled = new Recalled(version, silent);
      }
      return sufficed;
    });
  }

  /** If the member gives no answer, this notes that and fails. */
  private CompletableFuture<?> ask(Group.Member member, Set<String> silent) {
    return ask(view.address(member))
        .whenComplete((unused, failure) -> {
          if (failure != null) {
            silent.add(member.name());
          }
        });
  }

  /** Asks one node, which need not be a member. */
  CompletableFuture<Revoked> ask(Address node) {
    return host.network()
        .call(node, REVOKED, Unit.UNIT, TIMEOUT)
        .thenApply(theirs -> {
          heard.accept(theirs.list());
          return theirs;
        });
  }
}

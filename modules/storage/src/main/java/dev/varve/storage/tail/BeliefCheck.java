package dev.varve.storage.tail;

import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import dev.varve.storage.tail.TailProtocol.Past;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Finds out whether a group that a node believed, and that has been left behind, was a former one
 * at the time. The node starts afresh unless some member can deny that.
 */
final class BeliefCheck {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final Duration PAUSE = Duration.ofMillis(250);

  /** An earlier member that could deny it may be restarting, or yet to hear of the change. */
  private static final int DOUBTFUL_ROUNDS = 8;

  private final Host host;
  private final GroupView view;
  private final Group earlier;
  private final long believedNs;
  private final CompletableFuture<Unit> over = new CompletableFuture<>();
  private final Set<String> unsure = ConcurrentHashMap.newKeySet();

  BeliefCheck(Host host, GroupView view, Group earlier, long believedNs) {
    this.host = host;
    this.view = view;
    this.earlier = earlier;
    this.believedNs = believedNs;
  }

  /** Completes once the node may go on, or its era has passed. */
  CompletableFuture<Unit> over() {
    return over;
  }

  void start() {
    askAll(DOUBTFUL_ROUNDS);
  }

  private void askAll(int roundsLeft) {
    var belief = new TailProtocol.Belief(earlier.generation(), (host.nowNs() - believedNs) / 1000);
    Unit.all(
            Stream.concat(earlier.everyone().stream(), view.group().everyone().stream())
                .distinct()
                .map(member -> ask(member, belief))
                .toList())
        .thenRun(() -> {
          if (over.isDone()) {
            return;
          }
          int left = unsure.isEmpty() ? roundsLeft : roundsLeft - 1;
          if (left == 0 || earlier.everyone().stream().allMatch(m -> unsure.contains(m.name()))) {
            startAfresh();
          } else {
            host.schedule(PAUSE, () -> askAll(left));
          }
        });
  }

  private CompletableFuture<Unit> ask(Group.Member member, TailProtocol.Belief belief) {
    return host.network()
        .call(view.address(member), TailProtocol.PAST, belief, TIMEOUT)
        .handle((past, unused) -> {
          if (past == Past.RAN_APART) {
            startAfresh();
          } else if (past == Past.SERVED) {
            over.complete(Unit.UNIT);
          } else if (past == Past.UNKNOWN) {
            unsure.add(member.name());
          }
          return Unit.UNIT;
        });
  }

  private void startAfresh() {
    host.network().era().startAfresh();
    over.complete(Unit.UNIT);
  }
}

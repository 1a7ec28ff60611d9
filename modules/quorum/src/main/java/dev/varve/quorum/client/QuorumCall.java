package dev.varve.quorum.client;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.quorum.protocol.LogConfig;
import dev.varve.quorum.protocol.Protocol;
import dev.varve.quorum.protocol.Stamp;
import dev.varve.quorum.protocol.Stamp.Stamped;
import dev.varve.runtime.Host;
import dev.varve.runtime.Rpc;
import dev.varve.runtime.Unit;
import dev.varve.storage.tail.Group;
import dev.varve.storage.tail.Group.Member;
import dev.varve.storage.tail.GroupView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One question put to every member, which ends once a quorum agrees or is unlikely to. */
public final class QuorumCall<R extends Stamped> {
  /** Where the members are, and how long to wait for them. */
  public record Electorate(Host host, GroupView view, LogConfig config) {
    public <Q, R> CompletableFuture<R> call(Member member, Rpc<Q, R> rpc, Q request) {
      return host.network().call(view.address(member), rpc, request, config.patience());
    }

    /** The future fails only if the caller's role may not ask. */
    public <Q, R extends Stamped> CompletableFuture<Outcome<R>> ask(
        Rpc<Q, R> rpc, Q request, Predicate<R> agrees) {
      return ask(rpc, request, agrees, config.patience());
    }

    public <Q, R extends Stamped> CompletableFuture<Outcome<R>> ask(
        Rpc<Q, R> rpc, Q request, Predicate<R> agrees, Duration timeout) {
      QuorumCall<R> canvass = new QuorumCall<>(this, agrees);
      for (Member member : canvass.group.everyone()) {
        host.network()
            .call(view.address(member), rpc, request, timeout)
            .whenComplete((reply, failure) -> canvass.heard(member.name(), reply, failure));
      }
      return canvass.outcome;
    }

    /** Asks other nodes for the group, in case every member known here has left. */
    void askOutsiders() {
      view.inquire();
      for (Member node : view.outsiders()) {
        call(node, Protocol.PROBE, Unit.UNIT).thenAccept(r -> view.learn(r.stamp().group()));
      }
    }
  }

  /**
   * How a canvass ended.
   *
   * @param ayes the votes in favour that may be counted together
   * @param replies all that came
   * @param absences why other members did not vote
   */
  public record Outcome<R extends Stamped>(
      boolean won, List<R> ayes, List<R> replies, List<String> absences) {
    /** Returns the group in which it was won. */
    Group group() {
      return ayes.getFirst().stamp().group();
    }

    public VarveException unavailable(String what) {
      return new VarveException(
          ErrorCode.UNAVAILABLE,
          "no quorum of log nodes agreed to " + what + (absences.isEmpty() ? "" : " " + absences));
    }
  }

  private final Electorate electorate;
  private final Group group;
  private final Predicate<R> agrees;
  private final CompletableFuture<Outcome<R>> outcome = new CompletableFuture<>();
  private final List<R> replies = new ArrayList<>();
  private final List<String> absences = new ArrayList<>();
  private final Set<String> finished = new HashSet<>();

  private QuorumCall(Electorate electorate, Predicate<R> agrees) {
    this.electorate = electorate;
    this.group = electorate.view.group();
    this.agrees = agrees;
  }

  private void heard(String node, @Nullable R reply, @Nullable Throwable failure) {
    VarveException error = failure == null ? null : VarveException.from(failure);
    if (error != null && error.code() == ErrorCode.FORBIDDEN) {
      outcome.completeExceptionally(error);
    }
    if (reply != null) {
      electorate.view.learn(reply.stamp().group());
    }
    if (outcome.isDone()) {
      return;
    }
    boolean decided;
    boolean doubtful;
    synchronized (this) {
      finished.add(node);
      if (reply != null) {
        replies.add(reply);
      }
      if (reply == null || !reply.stamp().voting()) {
        absences.add(node + ": " + (error == null ? whyNotVoting(reply) : error.getMessage()));
      }
      Map<String, R> ayes = ayes();
      decided =
          group.isQuorum(ayes::containsKey)
              || finished.size() == group.everyone().size()
              || electorate.view.group().generation() > group.generation();
      doubtful =
          group.isQuorum(Stamp.votes(group, replies)::containsKey)
              || !group.isQuorum(n -> ayes.containsKey(n) || !finished.contains(n));
    }
    if (decided) {
      end();
    } else if (doubtful) {
      // A straggler may yet decide it, or name a newer group. But it may also be paused.
      electorate.host.schedule(electorate.config.tick(), this::end);
    }
  }

  private static String whyNotVoting(@Nullable Stamped reply) {
    return reply instanceof Protocol.Report report && report.failure() != null
        ? report.failure()
        : "not voting yet";
  }

  private Map<String, R> ayes() {
    Map<String, R> ayes = Stamp.votes(group, replies);
    ayes.values().removeIf(agrees.negate());
    return ayes;
  }

  private void end() {
    Outcome<R> result;
    boolean deserted;
    synchronized (this) {
      Map<String, R> ayes = ayes();
      result =
          new Outcome<>(
              group.isQuorum(ayes::containsKey),
              List.copyOf(ayes.values()),
              List.copyOf(replies),
              List.copyOf(absences));
      deserted = !result.won && replies.stream().noneMatch(reply -> reply.stamp().voting());
    }
    if (outcome.complete(result) && deserted) {
      electorate.askOutsiders();
    }
  }
}

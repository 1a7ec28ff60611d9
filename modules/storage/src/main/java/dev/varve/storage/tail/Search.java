package dev.varve.storage.tail;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Acquaintances;
import dev.varve.runtime.Host;
import dev.varve.runtime.Rpc;
import dev.varve.runtime.Timer;
import dev.varve.storage.tail.Group.Member;
import dev.varve.storage.tail.TailProtocol.Answer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Asks one member, and the others if it fails, is slow or has nothing. It ends at the first answer
 * that suffices, and otherwise gives stragglers a little time.
 */
final class Search<Q, R extends Answer> {
  private static final Duration HEDGE = Duration.ofMillis(50);
  private static final Duration WAIT_FOR_MAJORITY = Duration.ofSeconds(1);
  private static final int SLOW_BYTES_PER_MS = 20_000;
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final Host host;
  private final GroupView view;
  private final AtomicReference<Member> favourite;
  private final Rpc<Q, R> rpc;
  private final Q request;
  private final CompletableFuture<List<R>> result = new CompletableFuture<>();
  private final Set<String> asked = new HashSet<>();
  private final Map<String, R> answers = new LinkedHashMap<>();
  private final List<String> failures = new ArrayList<>();

  /**
   * Prepares a search.
   *
   * @param favourite the member to ask first. Whoever answers first becomes it
   */
  Search(Host host, GroupView view, AtomicReference<Member> favourite, Rpc<Q, R> rpc, Q request) {
    this.host = host;
    this.view = view;
    this.favourite = favourite;
    this.rpc = rpc;
    this.request = request;
  }

  /** Returns the answers, of which there is at least one. */
  CompletableFuture<List<R>> run(long expectedBytes) {
    List<Member> members = view.group().everyone();
    Member first = favourite.get();
    ask(
        List.of(
            first != null && members.contains(first)
                ? first
                : members.get(host.random().nextInt(members.size()))));
    after(HEDGE.plusMillis(expectedBytes / SLOW_BYTES_PER_MS), () -> ask(view.group().everyone()));
    after(WAIT_FOR_MAJORITY.multipliedBy(2), () -> ask(view.outsiders()));
    return result;
  }

  private void ask(List<Member> members) {
    List<Member> fresh;
    synchronized (this) {
      fresh = members.stream().filter(member -> asked.add(member.name())).toList();
    }
    for (Member member : fresh) {
      host.network()
          .call(view.address(member), rpc, request, TIMEOUT)
          .thenCompose(answer -> afterLookingBeyond(member, answer))
          .whenComplete((answer, failure) -> heard(member, answer, failure));
    }
  }

  /** A node that starts knows only the founders, so it could not tell a former group's answer. */
  private CompletableFuture<R> afterLookingBeyond(Member member, R answer) {
    if (!answer.group().includes(member.name())) {
      return CompletableFuture.completedFuture(answer);
    }
    Predicate<String> answering = member.name()::equals;
    return view.lookBeyond(answer.group(), answering, answering.and(unused -> answer.suffices()))
        .thenApply(unused -> answer);
  }

  private void heard(Member member, @Nullable R answer, @Nullable Throwable failure) {
    if (answer != null) {
      view.learn(answer.group());
    }
    boolean majority;
    boolean counted;
    synchronized (this) {
      if (answer != null && !answer.group().includes(member.name())) {
        failures.add(member.name() + ": it is not a member");
      } else if (answer != null && isAcrossARecovery(answer)) {
        failures.add(member.name() + ": it or this node has missed a recovery");
      } else if (answer != null && isOfFormerGroup(answer)) {
        failures.add(member.name() + ": it has missed a change of the group");
      } else if (answer != null) {
        if (answers.isEmpty()) {
          favourite.set(member);
        }
        answers.put(member.name(), answer);
      } else if (failure != null) {
        failures.add(member.name() + ": " + VarveException.from(failure).getMessage());
      }
      majority = view.group().isQuorum(answers::containsKey);
      counted = answers.containsKey(member.name());
    }
    if (counted
        && answer != null
        && answer.suffices()
        && answer.group().generation() == view.group().generation()) {
      finish();
    }
    if (result.isDone()) {
      return;
    }
    ask(view.group().everyone());
    if (!majority && allAnswered()) {
      ask(view.outsiders());
    }
    if (allAnswered()) {
      finish();
    } else if (counted) {
      after(majority ? HEDGE : WAIT_FOR_MAJORITY, this::finish);
    }
  }

  /** One of the two may hold transactions that were given up, whose numbers others now have. */
  private boolean isAcrossARecovery(Answer answer) {
    return answer.group().recoveries() < view.group().recoveries()
        || !host.network().era().admits(answer.group().era());
  }

  private boolean isOfFormerGroup(Answer answer) {
    return view.group().hasLeftBehind(answer.group());
  }

  private synchronized boolean allAnswered() {
    return answers.size() + failures.size() == asked.size();
  }

  private void finish() {
    List<R> found;
    String causes;
    long strangers;
    synchronized (this) {
      found =
          answers.values().stream()
              .filter(answer -> !isAcrossARecovery(answer) && !isOfFormerGroup(answer))
              .toList();
      causes = String.join("; ", failures.stream().sorted().toList());
      strangers =
          failures.isEmpty()
              ? 0
              : asked.stream().filter(Acquaintances.of(host)::isStranger).count();
    }
    if (strangers > found.size()) {
      host.network().era().startAfresh();
    }
    if (found.isEmpty()) {
      view.inquire();
      result.completeExceptionally(
          new VarveException(ErrorCode.UNAVAILABLE, "no log node answered (" + causes + ")"));
    } else if (!result.isDone()) {
      view.believe(
          Collections.min(found, Comparator.comparingLong(one -> one.group().generation()))
              .group());
      result.complete(found);
    }
  }

  private void after(Duration delay, Runnable action) {
    Timer timer = host.schedule(delay, action);
    result.whenComplete((unused, unused2) -> timer.cancel());
  }
}

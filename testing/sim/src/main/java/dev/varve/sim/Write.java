package dev.varve.sim;

import dev.varve.model.TxRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** One request, and what its senders have been told. Its user field names it in the log. */
final class Write {
  /**
   * When a call began, as the highest t that had been shown, its attempt, and its sender's role.
   */
  record Start(long t, @Nullable Long attempt, boolean isAdmin) {}

  final TxRequest request;

  /** The highest t that had been shown when it was made. */
  final long afterT;

  /**
   * The calls that may save it, numbered in the order in which they began. One leaves when it is
   * refused, or when a later one is told of a conflict.
   */
  final NavigableSet<Integer> maySave = new TreeSet<>();

  int calls;

  /** The calls that were refused or are in doubt. Only their refusal can be told to a copy. */
  final List<Start> mayBeRefused = new ArrayList<>();

  /** Its sender's count, if it is sent as over HTTP. */
  @Nullable Long attempt;

  /** Whether that attempt has been told of a conflict, so that no copy of it may be saved. */
  boolean isRefused;

  /** Calls that a client would count as unsettled. It is sent again only while there is one. */
  int callsInDoubt;

  /** Calls that have ended with an unknown outcome. */
  int unknownCalls;

  private int settledCalls;

  long savedT;

  Write(TxRequest request, long afterT) {
    this.request = request;
    this.afterT = afterT;
  }

  /** Returns the earliest t at which a call's conflict may have had its cause. */
  long earliestCause(Start call) {
    return mayBeRefused.stream()
        .filter(other -> call.attempt() != null && call.attempt().equals(other.attempt()))
        .mapToLong(Start::t)
        .reduce(call.t(), Math::min);
  }

  /**
   * Tells whether this attempt, or a higher one, can have been refused for want of the admin role.
   */
  boolean mayBeForbidden(long attempt) {
    return request.data().getFirst() instanceof List<?> first
        && first.contains("db/index")
        && mayBeRefused.stream()
            .anyMatch(
                call -> !call.isAdmin() && call.attempt() != null && call.attempt() >= attempt);
  }

  /** Notes a conflict for a call that began when so many had ended with an unknown outcome. */
  void settle(int unknownBefore) {
    callsInDoubt -= Math.max(0, unknownBefore - settledCalls);
    settledCalls = Math.max(settledCalls, unknownBefore);
  }

  @Override
  public String toString() {
    return request.toString();
  }
}

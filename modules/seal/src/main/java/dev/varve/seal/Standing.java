package dev.varve.seal;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import java.time.Instant;
import java.util.Collection;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;

/**
 * What a subject's steps add up to. It depends on nothing else, so either store can be brought up
 * to date by giving it the steps that it lacks.
 *
 * @param since when the key came into its state, or {@link Instant#EPOCH} if it has had no other
 * @param holds the matters for which the subject is held
 */
public record Standing(State state, Instant since, Set<String> holds) {
  /** A disabled key's values read as erased, but its erasure can still be cancelled. */
  public enum State {
    LIVE,
    DISABLED,
    DESTROYED
  }

  enum Action {
    HOLD,
    LIFT,
    ERASE,
    CANCEL,
    DESTROY
  }

  /** One decision. Its text, which has a line for each field, is what is stored and signed. */
  record Step(UUID subject, Instant at, Action action, String reference, String user) {
    static Step parse(String text) {
      String[] field = text.split("\n", -1);
      Instant at = Instant.parse(field[1]);
      return new Step(UUID.fromString(field[0]), at, Action.valueOf(field[2]), field[3], field[4]);
    }

    String text() {
      return subject + "\n" + at + "\n" + action + "\n" + reference + "\n" + user;
    }
  }

  static Standing of(Collection<Step> oldestFirst) {
    Standing now = new Standing(State.LIVE, Instant.EPOCH, new TreeSet<>());
    for (Step step : oldestFirst) {
      switch (step.action) {
        case HOLD -> now.holds.add(step.reference);
        case LIFT -> now.holds.remove(step.reference);
        case ERASE -> now = now.become(State.DISABLED, step);
        case CANCEL -> now = now.become(State.LIVE, step);
        case DESTROY -> now = now.become(State.DESTROYED, step);
      }
    }
    return now;
  }

  /** Tells whether a step would change anything, and throws if it is not allowed. */
  boolean needs(Step step, Instant graceBegan) {
    return switch (step.action) {
      case HOLD -> state == State.LIVE ? !holds.contains(step.reference) : refuse();
      case LIFT -> holds.contains(step.reference);
      case ERASE -> holds.isEmpty() ? state == State.LIVE : refuse();
      case CANCEL -> state != State.DESTROYED ? state == State.DISABLED : refuse();
      case DESTROY -> state == State.DISABLED && holds.isEmpty() && !since.isAfter(graceBegan);
    };
  }

  private Standing become(State next, Step step) {
    return state == State.DESTROYED ? this : new Standing(next, step.at, holds);
  }

  private boolean refuse() {
    throw new VarveException(ErrorCode.FORBIDDEN, toString());
  }

  @Override
  public String toString() {
    return switch (state) {
      case LIVE -> "the subject is " + (holds.isEmpty() ? "not held" : "held for " + holds);
      case DISABLED -> "the subject was erased at " + since + ", which can still be cancelled";
      case DESTROYED -> "the subject's key was destroyed at " + since;
    };
  }
}

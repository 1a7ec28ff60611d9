package dev.varve.seal;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.seal.Step.Action;
import java.time.Instant;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What a subject's steps add up to. It depends on nothing else, so either store can be brought up
 * to date by giving it the steps that it lacks.
 *
 * @param holds the matters for which the subject is held
 * @param steps oldest first
 */
public record Standing(State state, List<String> holds, List<Step> steps) {
  public enum State {
    LIVE,
    /** Readers get "erased", but the erasure can still be cancelled. */
    DISABLED,
    DESTROYED
  }

  static Standing of(Collection<Step> unordered) {
    List<Step> steps = unordered.stream().sorted(Comparator.comparing(Step::at)).toList();
    Set<String> holds = new TreeSet<>();
    boolean disabled = false;
    boolean destroyed = false;
    for (Step step : steps) {
      switch (step.action()) {
        case HOLD -> holds.add(step.reference());
        case LIFT -> holds.remove(step.reference());
        case ERASE -> disabled = true;
        case CANCEL -> disabled = false;
        case DESTROY -> destroyed = true;
      }
    }
    State state = destroyed ? State.DESTROYED : disabled ? State.DISABLED : State.LIVE;
    return new Standing(state, List.copyOf(holds), steps);
  }

  /** Returns the erasure for which the key is to be destroyed, if one was made by that time. */
  @Nullable Step due(Instant madeBy) {
    if (state != State.DISABLED || !holds.isEmpty()) {
      return null;
    }
    Step erasure = steps.stream().filter(step -> step.action() == Action.ERASE).toList().getLast();
    return erasure.at().isAfter(madeBy) ? null : erasure;
  }

  /** Tells whether an action would change anything, and throws if it is not allowed. */
  boolean needs(Action action, String reference, Instant graceBegan) {
    return switch (action) {
      case HOLD -> {
        refuseIf(state == State.DISABLED, "is erased: cancel that first");
        refuseIf(state == State.DESTROYED, "is erased, and its key is destroyed");
        yield !holds.contains(reference);
      }
      case LIFT -> {
        refuseIf(
            steps.stream()
                .noneMatch(
                    step -> step.action() == Action.HOLD && step.reference().equals(reference)),
            "was never held for " + reference);
        yield holds.contains(reference);
      }
      case ERASE -> {
        refuseIf(!holds.isEmpty(), "is held for " + String.join(", ", holds));
        yield state == State.LIVE;
      }
      case CANCEL -> {
        refuseIf(state == State.DESTROYED, "is erased, and its key is destroyed");
        yield state == State.DISABLED;
      }
      case DESTROY -> due(graceBegan) != null;
    };
  }

  private static void refuseIf(boolean refused, String why) {
    if (refused) {
      throw new VarveException(ErrorCode.FORBIDDEN, "the subject " + why);
    }
  }
}

package dev.varve.seal;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * What a subject's steps add up to. It depends on nothing else, so either store can be brought up
 * to date by giving it the steps that it lacks.
 *
 * @param since when the key came into its state, or {@link Instant#EPOCH} if it has had no other.
 *     For a disabled key, that is the date of the oldest request that stands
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
    /**
     * A cancellation that left another request standing. It never ends that one, even if a restore
     * brings it back beside its repeat. 0.7.0 would enable the key, so it must fail on this.
     */
    WITHDRAW,
    DESTROY
  }

  /**
   * One decision. Its text, which has a line for each field, is what is stored and signed.
   *
   * @param isRepeat whether the call found it taken already. Only a backup may know of a failed
   *     call that undid it, so the repeat is kept too, and prevails if that backup is restored
   */
  record Step(
      UUID subject, Instant at, Action action, String reference, String user, boolean isRepeat) {
    private static final int LINES = 5;

    Step(UUID subject, Instant at, Action action, String reference, String user) {
      this(subject, at, action, reference, user, false);
    }

    static Step parse(String text) {
      return parseStored(text).getFirst();
    }

    /** Reads a step, and the repeats that follow it. Earlier releases ignore those lines. */
    static List<Step> parseStored(String text) {
      String[] line = text.split("\n", -1);
      List<Step> steps = new ArrayList<>();
      for (int i = 0; i < line.length; i += LINES) {
        UUID subject = UUID.fromString(line[i]);
        Action action = Action.valueOf(line[i + 2]);
        steps.add(
            new Step(subject, Instant.parse(line[i + 1]), action, line[i + 3], line[i + 4], i > 0));
      }
      return steps;
    }

    Step repeated() {
      return new Step(subject, at, action, reference, user, true);
    }

    String text() {
      return subject + "\n" + at + "\n" + action + "\n" + reference + "\n" + user;
    }
  }

  /** A subject's steps in both stores. Either may have been restored, so only this decides. */
  record Steps(List<Step> oldestFirst) {
    static Steps of(Collection<Step> inStore, Collection<Step> inVarve) {
      return new Steps(
          Stream.concat(inStore.stream(), inVarve.stream())
              .distinct()
              .sorted(Comparator.comparing(Step::at).thenComparing(Step::text))
              .toList());
    }

    /** Returns the texts that {@link Step#parseStored} reads. */
    String[] stored() {
      List<String> texts = new ArrayList<>();
      for (Step step : oldestFirst) {
        texts.add(step.isRepeat ? texts.removeLast() + "\n" + step.text() : step.text());
      }
      return texts.toArray(String[]::new);
    }

    Standing standing() {
      Set<String> holds = new TreeSet<>();
      Instant enabled = Instant.EPOCH;
      Instant destroyed = null;
      for (Step step : oldestFirst) {
        switch (step.action) {
          case HOLD -> holds.add(step.reference);
          case LIFT -> holds.remove(step.reference);
          case CANCEL, WITHDRAW -> enabled = step.isRepeat ? enabled : step.at;
          case DESTROY -> destroyed = destroyed == null ? step.at : destroyed;
          case ERASE -> {}
        }
      }
      if (destroyed != null) {
        return new Standing(State.DESTROYED, destroyed, holds);
      }
      Collection<Instant> erased = requests().values();
      return erased.isEmpty()
          ? new Standing(State.LIVE, enabled, holds)
          : new Standing(State.DISABLED, Collections.min(erased), holds);
    }

    /** Returns the requests to erase that stand, with their dates. */
    private Map<String, Instant> requests() {
      Map<String, Instant> requests = new HashMap<>();
      for (Step step : oldestFirst) {
        if (step.action == Action.ERASE) {
          requests.merge(step.reference, step.at, (first, at) -> step.isRepeat ? first : at);
        } else if (step.action == Action.WITHDRAW
            || (step.action == Action.CANCEL && step.isRepeat)) {
          requests.remove(step.reference);
        } else if (step.action == Action.CANCEL && requests.remove(step.reference) == null) {
          // A cancellation of 0.7.0 may name anything, and enabled the key.
          requests.clear();
        }
      }
      return requests;
    }

    /** Tells whether a new step would change anything, and throws if it is not allowed. */
    boolean needs(Step step, Graces graces, Instant now) {
      Standing it = standing();
      return switch (step.action) {
        case HOLD -> it.state == State.LIVE ? !it.holds.contains(step.reference) : it.refuse();
        case LIFT -> ends(step, Action.HOLD, it.holds);
        case ERASE -> it.holds.isEmpty() ? !requests().containsKey(step.reference) : it.refuse();
        case CANCEL, WITHDRAW ->
            it.state != State.DESTROYED
                ? ends(step, Action.ERASE, requests().keySet())
                : it.refuse();
        case DESTROY -> isDue(graces, now);
      };
    }

    /** Adds a step that is needed, or a repeat. */
    Steps then(Step step) {
      boolean leavesOne = step.action == Action.CANCEL && !step.isRepeat && requests().size() > 1;
      Step taken =
          leavesOne
              ? new Step(step.subject, step.at, Action.WITHDRAW, step.reference, step.user)
              : step;
      return of(oldestFirst, List.of(taken));
    }

    /** Tells whether a sweep is to destroy the key. */
    boolean isDue(Graces graces, Instant now) {
      Standing it = standing();
      return it.state == State.DISABLED
          && it.holds.isEmpty()
          && requests().values().stream().anyMatch(erased -> graces.isOver(erased, now));
    }

    /** A step that names what has ended already is a repeat. */
    private boolean ends(Step step, Action began, Set<String> standing) {
      if (oldestFirst.stream()
          .filter(earlier -> earlier.action == began || earlier.action == step.action)
          .noneMatch(earlier -> earlier.reference.equals(step.reference))) {
        String what = began == Action.HOLD ? "hold" : "request to erase";
        throw VarveException.invalid(
            "the subject has had no %s named %s. It has %s"
                .formatted(what, step.reference, standing.isEmpty() ? "none" : standing));
      }
      return standing.contains(step.reference);
    }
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

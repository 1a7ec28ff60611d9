package dev.varve.db.pull;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import org.jspecify.annotations.Nullable;

/**
 * An entity to pull, and the way down to it from the root. One serves for each sibling in turn,
 * unless it is {@link #kept}. For one thread.
 */
final class Trail {
  /** Null for the start of a pull, which is above its roots and is no entity. */
  private final @Nullable Trail parent;

  /** 0 for a root. */
  final int depth;

  Long e;
  PullPlan plan;

  /** The selection that led here, or null under a wildcard. */
  private PullPlan.@Nullable Step via;

  /** Whether the plan recurses, and a recursion has left this entity further up. */
  private boolean repeats;

  private @Nullable Trail spare;

  Trail(@Nullable Trail parent, Long e, PullPlan plan) {
    this.parent = parent;
    this.depth = parent == null ? -1 : parent.depth + 1;
    this.e = e;
    this.plan = plan;
  }

  Trail down(Long child, PullPlan childPlan, PullPlan.@Nullable Step step) {
    Trail below = spare == null ? newSpare(child, childPlan) : spare;
    below.e = child;
    below.plan = childPlan;
    below.via = step;
    below.repeats = childPlan.recurses && isLeftByRecursion(child, step);
    return below;
  }

  private Trail newSpare(Long child, PullPlan childPlan) {
    if (depth == Pull.MAX_DEPTH) {
      throw new VarveException(
          ErrorCode.TOO_LARGE,
          "the result nests entities more than %d deep, at entity %d: limit the recursion"
              .formatted(Pull.MAX_DEPTH, child));
    }
    spare = new Trail(this, child, childPlan);
    return spare;
  }

  /** Returns this, which from now on stays as it is, with all above it. */
  @SuppressWarnings("ReferenceEquality")
  Trail kept() {
    for (Trail below = this;
        below.parent != null && below.parent.spare == below;
        below = below.parent) {
      below.parent.spare = null;
    }
    return this;
  }

  private boolean isLeftByRecursion(long entity, PullPlan.@Nullable Step step) {
    PullPlan.Step leaving = step;
    for (Trail above = this; above != null; above = above.parent) {
      if (above.e == entity && leaving != null && leaving.recursion > 0) {
        return true;
      }
      leaving = above.via;
    }
    return false;
  }

  /** Tells whether a selection gives nothing here, since its recursion has ended. */
  boolean skips(PullPlan.Step step) {
    return step.recursion > 0 && !plan.selectsId && hasExhausted(step);
  }

  /** Tells whether a selection is a recursion that has reached its limit or gone round a cycle. */
  @SuppressWarnings("ReferenceEquality")
  boolean hasExhausted(PullPlan.Step step) {
    int left = step.recursion;
    for (Trail above = this;
        left > 0 && above != null && above.plan == plan;
        above = above.parent) {
      if (repeats || (above.via == step && --left == 0)) {
        return true;
      }
    }
    return false;
  }

  /** Tells whether expanding components, and nothing else, has led back to an entity. */
  @SuppressWarnings("ReferenceEquality")
  boolean isInsideWhole(long entity) {
    for (Trail above = this; above != null; above = above.parent) {
      if (above.e == entity && above.plan.wildcard) {
        return true;
      }
      if (above.plan != PullPlan.EVERYTHING) {
        return false;
      }
    }
    return false;
  }
}

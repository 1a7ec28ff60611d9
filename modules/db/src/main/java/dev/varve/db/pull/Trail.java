package dev.varve.db.pull;

import org.jspecify.annotations.Nullable;

/**
 * An entity to pull, and the way down to it from the root.
 *
 * @param via the selection that led here, or null for the root and under a wildcard
 * @param repeats whether the plan recurses, and a recursion has left this entity further up
 */
record Trail(
    long e,
    PullPlan plan,
    PullPlan.@Nullable Step via,
    boolean repeats,
    @Nullable Trail parent,
    int depth) {
  static Trail root(long e, PullPlan plan) {
    return new Trail(e, plan, null, false, null, 0);
  }

  Trail down(long child, PullPlan childPlan, PullPlan.@Nullable Step step) {
    boolean seen = false;
    if (childPlan.recurses) {
      PullPlan.Step leaving = step;
      for (Trail above = this; above != null && !seen; above = above.parent) {
        seen = above.e == child && leaving != null && leaving.selection().recursion() > 0;
        leaving = above.via;
      }
    }
    return new Trail(child, childPlan, step, seen, this, depth + 1);
  }

  /** Tells whether a selection is a recursion that has reached its limit or gone round a cycle. */
  @SuppressWarnings("ReferenceEquality")
  boolean hasExhausted(PullPlan.Step step) {
    int left = step.selection().recursion();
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

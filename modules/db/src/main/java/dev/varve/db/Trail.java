package dev.varve.db;

import org.jspecify.annotations.Nullable;

/**
 * An entity to pull, and the way down to it from the root.
 *
 * @param via the selection that led here, or null for the root and under a wildcard
 * @param repeats whether that selection is a recursion which has led to this entity before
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

  @SuppressWarnings("ReferenceEquality") // Equal selections at two places are two recursions.
  Trail down(long child, PullPlan childPlan, PullPlan.@Nullable Step step) {
    boolean seen = false;
    if (step != null && step.selection().recursion() > 0) {
      for (Trail above = this; above != null && !seen; above = above.parent) {
        seen = above.via == step && above.e == child;
      }
    }
    return new Trail(child, childPlan, step, seen, this, depth + 1);
  }

  /** Tells whether a selection is a recursion that has reached its limit or gone round a cycle. */
  @SuppressWarnings("ReferenceEquality")
  boolean hasExhausted(PullPlan.Step step) {
    int left = step.selection().recursion();
    for (Trail above = this; left > 0 && above != null; above = above.parent) {
      if (above.via == step && (above.repeats || --left == 0)) {
        return true;
      }
    }
    return false;
  }

  /** Tells whether an entity is already being pulled with a wildcard, here or further up. */
  boolean isInsideWhole(long entity) {
    for (Trail above = this; above != null; above = above.parent) {
      if (above.e == entity && above.plan.wildcard) {
        return true;
      }
    }
    return false;
  }
}

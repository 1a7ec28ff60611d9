package dev.varve.peer;

import dev.varve.db.rights.Rights;
import dev.varve.model.VarveException;
import dev.varve.model.Viewer;
import org.jspecify.annotations.Nullable;

/**
 * The rights of one user's view, for as long as it is kept. When their lease ends they are taken
 * again. What has been worked out from them cannot follow a change, so it holds them {@link
 * #fixed}. Thread-safe.
 */
final class ViewRights {
  private record Held(@Nullable Rights rights, long judgedT, PolicyLease.Moment leaseStart) {
    Held(Viewers.Taken taken) {
      this(taken.rights(), taken.view().db().t(), taken.leaseStart());
    }

    boolean isStill(Rights later) {
      return rights != null && later.heldAt(judgedT);
    }
  }

  final Viewer viewer;

  private final Viewers viewers;
  private final boolean isFixed;
  private volatile Held held;

  ViewRights(Viewers viewers, Viewer viewer, Viewers.Taken taken) {
    this(viewers, viewer, new Held(taken), false);
  }

  private ViewRights(Viewers viewers, Viewer viewer, Held held, boolean isFixed) {
    this.viewers = viewers;
    this.viewer = viewer;
    this.held = held;
    this.isFixed = isFixed;
  }

  /** Returns the rights, or null if there is no policy. May block. */
  @Nullable Rights get(TimeLimit time) {
    return renewed(time).rights;
  }

  /** Returns the same rights, which end with their lease if they may have changed by then. */
  ViewRights fixed(TimeLimit time) {
    return isFixed ? this : new ViewRights(viewers, viewer, renewed(time), true);
  }

  /** Returns fixed rights as an unsaved transaction has changed them. */
  ViewRights imagined(@Nullable Rights after) {
    Held last = held;
    return new ViewRights(viewers, viewer, new Held(after, last.judgedT, last.leaseStart), true);
  }

  /** Tells whether these rights are certainly the same as some that were taken later. */
  boolean areStill(Rights later) {
    return held.isStill(later);
  }

  private Held renewed(TimeLimit time) {
    Held last = held;
    if (viewers.holds(last.leaseStart)) {
      return last;
    }
    Held next = new Held(viewers.take(viewer, time));
    if (isFixed) {
      if (next.rights != null && !last.isStill(next.rights)) {
        throw VarveException.invalid(
            "this read has outlasted the %d s for which rights are kept, and those of %s may have changed: start it again"
                .formatted(PolicyLease.LENGTH.toSeconds(), viewer.name()));
      }
      next = new Held(last.rights, next.judgedT, next.leaseStart);
    }
    held = next;
    return next;
  }
}
